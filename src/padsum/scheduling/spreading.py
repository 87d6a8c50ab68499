"""Spaces the openings of paced rounds that are due together (journal/decisions/spreading-rounds.md)."""

import math

# The rounds of all paced jobs open within this part of an interval. The rest is for failovers and lost rounds.
SPREAD_FRACTION = 0.7
# The load of a round is its count of contributors plus that of its holders. Openings are never slower than this.
MIN_LOAD_PER_S = 400
# Rounds open without a gap until they are this far ahead of the rate.
BURST_S = 1.0
# After any opening, a job waits for at most this part of its own interval.
MAX_DELAY_FRACTION = 0.1


class OpeningSpreader:
    """A token bucket. It never looks at a round's progress, so a stalled job delays no other."""

    def __init__(self) -> None:
        self._load_rates: dict[str, float] = {}
        self._opened_at = self._available_at = -math.inf

    def set_job(self, job_id: str, load: int, interval_s: float) -> None:
        self._load_rates[job_id] = load / interval_s if interval_s else 0.0

    def remove_job(self, job_id: str) -> None:
        self._load_rates.pop(job_id, None)

    def get_open_time(self, interval_s: float) -> float:
        """Return from when a job with `interval_s` may open a round. An unpaced job does not wait."""
        return min(self._available_at, self._opened_at + MAX_DELAY_FRACTION * interval_s)

    def record_open(self, job_id: str, load: int, interval_s: float, now: float) -> None:
        if not interval_s:
            return
        self.set_job(job_id, load, interval_s)
        rate = max(sum(self._load_rates.values()) / SPREAD_FRACTION, MIN_LOAD_PER_S)
        self._opened_at, self._available_at = now, max(self._available_at, now - BURST_S) + load / rate
