"""Whether to wait for hospitals that are training or reconnecting (journal/readiness.md).

Two rules apply. A *quorum* bounds the rounds that a hospital misses after a failure: every round adds failures, so
rounds that never wait become ever smaller. Above the quorum, a round waits if the updates gained are worth the time.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Set
from dataclasses import dataclass
from statistics import median, median_low

import numpy as np

from padsum.scheduling.network import Floats

# A wait is valued at contributors ** WAITING_EXPONENT per second of the cycle; 1 would count only updates.
WAITING_EXPONENT = 1.2
# Key accumulates during a wait. While key is the limit, later rounds therefore make up for most of a delay, up to a
# gap of MAX_GAP_CYCLES.
KEY_LIMITED_TIME_COST = 0.1
MAX_GAP_CYCLES = 2.0
# Every hospital downloads and applies each aggregate, however few updates it holds.
ROUND_COST_S_PER_HOSPITAL = 0.004
MAX_MISSED_ROUND_COUNT = 4
# A quorum is valued at participants ** SIZE_EXPONENT per second. 1 would count updates; 2 would count the sum's
# signal-to-noise ratio, since its privacy noise does not depend on its size.
SIZE_EXPONENT = 1.6
# Dropouts leave some key on their links.
KEY_UTILIZATION = 0.95
# Without dropouts, the quorum omits only the slowest hospitals.
SLOW_HOSPITAL_FRACTION = 0.01
# Rounds are at least this fraction of their mean interval apart. A burst would be followed by a long gap.
MIN_SPACING_FRACTION = 0.6
PRIOR_DELAY_S = 0.5
PRIOR_RECOVERY_S = 1.0
# A new leader has no cycle to compare a delay with. It gives the hospitals time to connect.
FIRST_CYCLE_S = 10.0
AVERAGING_WEIGHT = 0.2
# A longer outage says nothing about how soon the next failed hospital returns.
MAX_RECOVERY_DELAY_S = 5.0
MIN_GRACE_S = 0.25
# Overdue hospitals get longer if the round may miss the minimum, or would shrink to this fraction of the last one.
MIN_SIZE_FRACTION = 0.7
UNSAFE_GRACE_S = 5.0


@dataclass(frozen=True)
class Pace:
    """What the hospitals allow, whatever the key: rounds `min_cycle_s` apart, each of `quorum` contributors."""

    min_cycle_s: float = 0.0
    quorum: int = 0
    needs_overlap: bool = False  # a round takes longer than the dropouts need between two rounds


@dataclass
class _Absence:
    """`started_at` is the end of the round `round_id`, which is an estimate while that round is in flight."""

    started_at: float
    round_id: int | None = None
    is_failure: bool = False


class ReadinessTracker:
    """Learns how long each hospital takes from the end of a round until it is ready again. That may be negative."""

    def __init__(self) -> None:
        self.pace = Pace()
        # From the opening of a round until its dropouts are ready again.
        self.absence_s = 0.0
        self._absences: dict[int, _Absence] = {}
        self._training_delays: defaultdict[int, deque[float]] = defaultdict(lambda: deque(maxlen=2))
        self._recovery_delays: deque[float] = deque(maxlen=32)
        self._active_round_ids: set[int] = set()
        self._round_s = 0.0
        self._key_cycle_s, self._contributor_count = 0.0, 0
        self._dropout_counts: deque[int] = deque(maxlen=16)
        self._opening_times: deque[float] = deque(maxlen=12)
        self._observed_at = -math.inf

    def record_open(self, round_id: int, contributor_ids: Collection[int], key_cycle_s: float, now: float) -> None:
        self._key_cycle_s, self._contributor_count = key_cycle_s, len(contributor_ids)
        self._opening_times.append(now)
        self._active_round_ids.add(round_id)
        for hospital_id in contributor_ids:
            self._absences[hospital_id] = _Absence(now + self._round_s, round_id)

    def record_end(self, round_id: int, duration_s: float, now: float) -> None:
        self._active_round_ids.discard(round_id)
        self._round_s += (AVERAGING_WEIGHT if self._round_s else 1) * (duration_s - self._round_s)
        for absence in self._absences.values():
            if absence.round_id == round_id:
                absence.started_at = now

    def record_failures(self, failed_ids: Set[int]) -> None:
        """Record one round's failures. An absence counts once, however many rounds it affects."""
        self._dropout_counts.append(0)
        for hospital_id in failed_ids:
            absence = self._absences.get(hospital_id, _Absence(0))
            self._dropout_counts[-1] += not absence.is_failure
            absence.is_failure = True

    def observe_ready(self, member_ids: Set[int], ready_ids: Set[int], now: float) -> None:
        for hospital_id in self._absences.keys() - member_ids:
            del self._absences[hospital_id]
        for hospital_id in self._absences.keys() & ready_ids:
            absence = self._absences.pop(hospital_id)
            delays = self._recovery_delays if absence.is_failure else self._training_delays[hospital_id]
            # Nothing is observed while the leader cannot open a round. Taking `now` would overstate the delay, so that
            # the hospital would never be awaited, and the estimate would never be corrected.
            delays.append((self._observed_at + now) / 2 - absence.started_at)
        for hospital_id in member_ids - ready_ids - self._absences.keys():
            self._absences[hospital_id] = _Absence(now)
        self._observed_at = now

    def choose_delay(
        self, ready_count: int, live_count: int, safe_count: int, min_cycle_s: float, is_key_limited: bool, now: float
    ) -> tuple[float, tuple[int, ...]]:
        """Return the best time to wait, and the hospitals that it is expected to add.

        A round of fewer than `safe_count` contributors may miss the minimum. Rounds are at least `min_cycle_s` apart.
        """
        recoveries_s = sorted(delay_s for delay_s in self._recovery_delays if delay_s <= MAX_RECOVERY_DELAY_S)
        recoveries_s = recoveries_s or [PRIOR_RECOVERY_S]
        recovery_s = recoveries_s[3 * len(recoveries_s) // 4]
        safe_count = max(safe_count, int(MIN_SIZE_FRACTION * min(live_count, self._contributor_count or live_count)))
        arrivals = self._predict_arrivals(recovery_s, UNSAFE_GRACE_S if ready_count < safe_count else MIN_GRACE_S, now)
        self.pace, spacing_s = self._choose_pace(
            ready_count, [hospital_id for _, hospital_id in arrivals], recoveries_s
        )
        delays_s = np.array([0.0] + [delay_s for delay_s, _ in arrivals])
        counts = ready_count + np.arange(len(delays_s))
        time_cost = KEY_LIMITED_TIME_COST if is_key_limited else 1
        intervals_s = np.diff([*self._opening_times, now])
        # The longest interval may be an outage or a pause of the job.
        cycle_s = float(np.sort(intervals_s)[:-1].mean()) if len(intervals_s) > 1 else FIRST_CYCLE_S
        cycle_s, elapsed_s = max(cycle_s, min_cycle_s, self._key_cycle_s, 1e-3), float(intervals_s[-1:].sum())
        costs_s = np.maximum(time_cost * delays_s, delays_s - max(MAX_GAP_CYCLES * cycle_s - elapsed_s, 0))
        values = counts**WAITING_EXPONENT / (cycle_s + costs_s)
        values[counts < min(max(self.pace.quorum, safe_count), counts[-1])] = 0
        best = int(np.argmax(values))
        if not best and elapsed_s < spacing_s:
            return spacing_s - elapsed_s, tuple(sorted(hospital_id for _, hospital_id in arrivals))
        return float(delays_s[best]), tuple(sorted(hospital_id for _, hospital_id in arrivals[:best]))

    def _choose_pace(self, ready_count: int, expected_ids: list[int], recoveries_s: list[float]) -> tuple[Pace, float]:
        """Return the pace, and the least time between two rounds while hospitals are absent."""
        # A hospital that always trains much longer than the others is not part of the quorum.
        typical_s = median([self._get_training_delay(i) for i in self._training_delays] or [0])
        max_training_s = 2 * max(typical_s, MIN_GRACE_S)
        hospital_count = ready_count + sum(self._get_training_delay(i) <= max_training_s for i in expected_ids)
        dropout_count = median_low(self._dropout_counts or [0])
        if not dropout_count:
            self.absence_s = 0.0
            quorum = hospital_count - int(SLOW_HOSPITAL_FRACTION * hospital_count)
            return Pace(self._round_s / 2, quorum, needs_overlap=self._round_s > 0), 0.0
        absences_s = np.maximum(self._round_s + np.array(recoveries_s), 0)
        min_cycle_s = max(self._key_cycle_s / KEY_UTILIZATION, self._round_s / 2)
        absent_count, cycle_s = choose_absent_count(hospital_count, dropout_count, absences_s, min_cycle_s)
        self.absence_s = float(absences_s[3 * len(absences_s) // 4])
        pace = Pace(max(cycle_s, self._round_s / 2), hospital_count - absent_count, self._round_s > cycle_s)
        return pace, MIN_SPACING_FRACTION * cycle_s * (absent_count > dropout_count)

    def _get_training_delay(self, hospital_id: int) -> float:
        return min(self._training_delays[hospital_id], default=PRIOR_DELAY_S)

    def _predict_arrivals(self, recovery_s: float, grace_s: float, now: float) -> list[tuple[float, int]]:
        """Return (seconds until ready, hospital ID), sorted. A hospital that is long overdue is not expected."""
        arrivals = []
        for hospital_id, absence in self._absences.items():
            delay_s = self._get_training_delay(hospital_id)
            if absence.is_failure:
                delay_s = max(delay_s, recovery_s)
            overdue_s = now - absence.started_at - delay_s
            # A hospital that trained ahead of a round's end may not do so every time.
            is_in_round = absence.round_id in self._active_round_ids
            if is_in_round or now < absence.started_at + 1.5 * max(delay_s, MIN_GRACE_S) + grace_s:
                # The longer a hospital is overdue, the longer it is likely to take.
                arrivals.append((max(-overdue_s, overdue_s / 2, 0.005), hospital_id))
        return sorted(arrivals)


def choose_absent_count(
    hospital_count: int, dropout_count: int, absences_s: Floats, min_cycle_s: float
) -> tuple[int, float]:
    """Return how many earlier dropouts a round should open without, and the time between such rounds.

    `absences_s` are sorted samples of the time from a round's opening until one of its dropouts is ready again. A round
    that opens without j * dropout_count + k hospitals awaits all but the k slowest dropouts of the (j + 1)-th last one.
    """
    absent_counts = np.arange(dropout_count, MAX_MISSED_ROUND_COUNT * dropout_count + 1)
    missed_counts, slow_counts = np.divmod(absent_counts, dropout_count)
    quantiles = (dropout_count - slow_counts) / (dropout_count + 1)
    cycles_s = np.interp(quantiles, np.linspace(0, 1, len(absences_s)), absences_s) / (missed_counts + 1)
    # Half of a round's own dropouts fail before they upload.
    listed_counts = np.maximum(hospital_count - absent_counts - dropout_count / 2, 0)
    costs_s = np.maximum(cycles_s, min_cycle_s) + ROUND_COST_S_PER_HOSPITAL * hospital_count
    best = np.argmax(listed_counts**SIZE_EXPONENT / costs_s)
    return int(absent_counts[best]), float(cycles_s[best])
