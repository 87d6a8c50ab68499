"""Timeouts that follow measured latencies (journal/round-timeouts.md)."""

import math
from collections.abc import Collection, Container, Iterable
from dataclasses import dataclass

QUORUM_FRACTION = 0.6
MIN_SLACK_S = 0.3
LATENCY_FACTOR = 1.5
LATENCY_DECAY = 0.7
MAX_SILENT_COUNT = 3
SLOW_SITE_PERIOD = 6


@dataclass
class _Site:
    latency_s: float = 0.0
    # Consecutive phases that ended without this site's message, and those in which it never arrived at all.
    missed_count: int = 0
    silent_count: int = 0


class LatencyHistory:
    """Each hospital's latency in one phase of the round."""

    def __init__(self, straggler_timeout_s: float, min_timeout_s: float = 0.0) -> None:
        self._straggler_timeout_s = straggler_timeout_s
        self._min_timeout_s = min_timeout_s
        self._sites: dict[int, _Site] = {}

    def record_arrival(self, hospital_id: int, latency_s: float, is_timely: bool) -> None:
        site = self._sites.setdefault(hospital_id, _Site())
        site.latency_s = max(latency_s, site.latency_s * LATENCY_DECAY)
        site.silent_count = 0
        if is_timely:
            site.missed_count = 0

    def record_miss(self, hospital_id: int, is_transferring: bool) -> None:
        site = self._sites.setdefault(hospital_id, _Site())
        site.missed_count += 1
        site.silent_count = 0 if is_transferring else site.silent_count + 1

    def get_timeout(self, hospital_id: int, default_timeout_s: float, transfer_timeout_s: float | None = None) -> float:
        """Return how long a phase waits for this hospital. `transfer_timeout_s` is set while its bytes still arrive.

        A site that is slower than `straggler_timeout_s` gets its time in one round of SLOW_SITE_PERIOD, so that it
        neither limits the round rate nor stays excluded. The same holds for a site that has stopped answering.
        """
        site = self._sites.get(hospital_id) or _Site()
        is_due = site.missed_count % SLOW_SITE_PERIOD == SLOW_SITE_PERIOD - 1
        timeout_s, usual_timeout_s = max(default_timeout_s, self._min_timeout_s), site.latency_s * LATENCY_FACTOR
        if transfer_timeout_s is not None:
            return math.inf if is_due else max(timeout_s, transfer_timeout_s, self._straggler_timeout_s)
        if is_due:
            return max(timeout_s, usual_timeout_s, self._straggler_timeout_s)
        if site.silent_count >= MAX_SILENT_COUNT:
            return 0.0
        return max(timeout_s, usual_timeout_s) if usual_timeout_s <= self._straggler_timeout_s else timeout_s


class PhaseTimer:
    """Decides when a phase stops waiting: once most hospitals have answered, the rest get as long again."""

    def __init__(self, history: LatencyHistory, awaited_ids: Iterable[int], now: float, arrival_count: int = 0) -> None:
        """`arrival_count` hospitals have answered before the phase started. They count towards the quorum."""
        self.pending_ids = set(awaited_ids)
        self._history = history
        self._started_at = now
        # When all but the stragglers should have answered.
        self.expected_end_at = math.inf
        self._arrival_count = arrival_count
        self._default_timeout_s = math.inf
        self._is_finished = False
        self._check_quorum(now)

    def record_arrival(self, hospital_id: int, now: float) -> None:
        """Late arrivals count too: they tell a slow site from a silent one."""
        if hospital_id in self.pending_ids:
            self._arrival_count += 1
            self._history.record_arrival(hospital_id, now - self._started_at, not self._is_finished)
            self.remove_hospital(hospital_id, now)

    def remove_hospital(self, hospital_id: int, now: float) -> None:
        """Stop waiting for a hospital."""
        self.pending_ids.discard(hospital_id)
        self._check_quorum(now)

    def _check_quorum(self, now: float) -> None:
        quorum = QUORUM_FRACTION * (self._arrival_count + len(self.pending_ids))
        if self._default_timeout_s == math.inf and self._arrival_count >= quorum:
            self._default_timeout_s = 2 * (now - self._started_at) + MIN_SLACK_S
            self.expected_end_at = 2 * now - self._started_at

    def get_deadline(
        self, awaited_ids: Collection[int], transferring_ids: Container[int] = (), transfer_timeout_s: float = 0.0
    ) -> float:
        if awaited_ids and self._default_timeout_s == math.inf:
            return math.inf
        default_timeout_s = self._default_timeout_s
        timeouts_s = (
            self._history.get_timeout(key, default_timeout_s, transfer_timeout_s if key in transferring_ids else None)
            for key in awaited_ids
        )
        return self._started_at + max(timeouts_s, default=0.0)

    def finish_phase(self, transferring_ids: Container[int] = ()) -> None:
        if not self._is_finished:
            self._is_finished = True
            for hospital_id in self.pending_ids:
                self._history.record_miss(hospital_id, hospital_id in transferring_ids)
