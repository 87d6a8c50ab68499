"""The timeout of a phase, which follows that phase's own answers (journal/decisions/round-timeouts.md)."""

import math
from collections.abc import Iterable

MAJORITY_FRACTION = 0.6
# One lost packet delays an answer by about this much.
MIN_STRAGGLER_TIMEOUT_S = 0.3


class PhaseTimer:
    """Once most hospitals have answered, the rest get as long again, plus MIN_STRAGGLER_TIMEOUT_S."""

    def __init__(self, awaited_ids: Iterable[int], min_timeout_s: float, now: float) -> None:
        self.pending_ids = set(awaited_ids)
        self.started_at = now
        # When all but the stragglers should have answered, and when those are overdue.
        self.expected_end_at = self.deadline = math.inf
        self._min_timeout_s = min_timeout_s
        self._arrival_count = 0
        self._check_majority(now)

    def record_arrival(self, hospital_id: int, now: float) -> None:
        if hospital_id in self.pending_ids:
            self._arrival_count += 1
            self.remove_hospital(hospital_id, now)

    def remove_hospital(self, hospital_id: int, now: float) -> None:
        """Stop waiting for a hospital."""
        self.pending_ids.discard(hospital_id)
        self._check_majority(now)

    def _check_majority(self, now: float) -> None:
        majority_count = MAJORITY_FRACTION * (self._arrival_count + len(self.pending_ids))
        if self.deadline == math.inf and self._arrival_count >= majority_count:
            self.expected_end_at = 2 * now - self.started_at
            self.deadline = max(self.expected_end_at + MIN_STRAGGLER_TIMEOUT_S, self.started_at + self._min_timeout_s)
