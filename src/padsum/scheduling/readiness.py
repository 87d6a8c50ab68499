"""Whether to wait for hospitals that are training or reconnecting (journal/readiness.md)."""

from collections import defaultdict, deque
from collections.abc import Set
from dataclasses import dataclass

import numpy as np

# A wait is valued at contributors ** WAITING_EXPONENT per second of the cycle; 1 would count only updates.
WAITING_EXPONENT = 1.2
PRIOR_DELAY_S = 0.5
# A longer outage says nothing about how soon the next failed hospital returns.
MAX_RECOVERY_DELAY_S = 5.0
MIN_GRACE_S = 0.25
# A round that may miss the minimum would waste its key, so overdue hospitals get longer.
UNSAFE_GRACE_S = 5.0
UNSAFE_ROUND_VALUE = 0.25
# However short the rounds are, one waits this long to reach this fraction of the hospitals that are about to be ready.
# Otherwise a hospital that fails would always miss the next round too.
SHORT_DELAY_S = 1.3
MIN_READY_FRACTION = 0.92


@dataclass(frozen=True)
class _Absence:
    started_at: float
    is_failure: bool


class ReadinessTracker:
    """Learns how long each hospital takes from the end of a round until it is ready again."""

    def __init__(self) -> None:
        self._absences: dict[int, _Absence] = {}
        self._training_delays: defaultdict[int, deque[float]] = defaultdict(lambda: deque(maxlen=2))
        self._recovery_delays: deque[float] = deque(maxlen=32)
        self._observed_at = -np.inf

    def record_round_end(self, contributor_ids: Set[int], now: float) -> None:
        for hospital_id in contributor_ids:
            self._absences[hospital_id] = _Absence(now, is_failure=False)

    def record_failures(self, failed_ids: Set[int]) -> None:
        for hospital_id in failed_ids & self._absences.keys():
            self._absences[hospital_id] = _Absence(self._absences[hospital_id].started_at, is_failure=True)

    def observe(self, member_ids: Set[int], ready_ids: Set[int], now: float) -> None:
        for hospital_id in self._absences.keys() - member_ids:
            del self._absences[hospital_id]
        for hospital_id in self._absences.keys() & ready_ids:
            absence = self._absences.pop(hospital_id)
            delays = self._recovery_delays if absence.is_failure else self._training_delays[hospital_id]
            # Nothing is observed during a round. Taking `now` would overstate the delay of a hospital that returned
            # during one, so that it would never be waited for, and the estimate would never be corrected.
            delays.append((max(self._observed_at, absence.started_at) + now) / 2 - absence.started_at)
        for hospital_id in member_ids - ready_ids - self._absences.keys():
            self._absences[hospital_id] = _Absence(now, is_failure=False)
        self._observed_at = now

    def _predict_arrivals(self, grace_s: float, now: float) -> list[tuple[float, int]]:
        """Return (seconds until ready, hospital ID), sorted. A hospital that is long overdue is not expected."""
        recoveries = sorted(delay_s for delay_s in self._recovery_delays if delay_s <= MAX_RECOVERY_DELAY_S) or [
            PRIOR_DELAY_S
        ]
        recovery_delay_s = recoveries[3 * len(recoveries) // 4]
        arrivals = []
        for hospital_id, absence in self._absences.items():
            delay_s = min(self._training_delays[hospital_id], default=PRIOR_DELAY_S)
            if absence.is_failure:
                delay_s = max(delay_s, recovery_delay_s)
            overdue_s = now - absence.started_at - delay_s
            if overdue_s < grace_s + delay_s / 2:
                # The longer a hospital is overdue, the longer it is likely to take.
                arrivals.append((max(-overdue_s, overdue_s / 2, 0.005), hospital_id))
        return sorted(arrivals)

    def choose_delay(
        self, ready_count: int, safe_count: int, elapsed_s: float, period_s: float, now: float
    ) -> tuple[float, tuple[int, ...]]:
        """Return the best time to wait, and the hospitals that it is expected to add.

        `elapsed_s` is the time since the last round opened. Waiting is free until it reaches `period_s`, the cycle
        that key or pacing imposes anyway. A round with fewer than `safe_count` contributors may miss the minimum.
        """
        arrivals = self._predict_arrivals(UNSAFE_GRACE_S if ready_count < safe_count else MIN_GRACE_S, now)
        if not arrivals:
            return 0.0, ()
        delays = np.array([0.0] + [delay_s for delay_s, _ in arrivals])
        counts = ready_count + np.arange(len(delays))
        values = counts**WAITING_EXPONENT / np.maximum(elapsed_s + delays, max(period_s, 1e-3))
        values[counts < MIN_READY_FRACTION * counts[delays <= SHORT_DELAY_S].max()] = 0
        best = int(np.argmax(np.where(counts < safe_count, UNSAFE_ROUND_VALUE, 1) * values))
        return float(delays[best]), tuple(sorted(hospital_id for _, hospital_id in arrivals[:best]))
