"""Which hospitals a round waits for, and which of the ready ones it invites (journal/decisions/quorum-scheduler.md).

A round opens once its *quorum* is ready, which is a share of the roster. Below the quorum it waits for hospitals that
are connected and training, and until a deadline also for those that have just failed: every round adds failures, so
rounds that never wait become ever smaller. Above the quorum it waits only if the updates gained are worth the time.
A hospital that returns counts only net of those that will fail meanwhile (journal/decisions/waiting-under-churn.md).
"""

import math
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from padsum.scheduling.availability import SAMPLE_COUNT, AvailabilityTable, HospitalState, get_ids
from padsum.scheduling.failures import WINDOW_ROUND_COUNT
from padsum.scheduling.intervals import IntervalGrid
from padsum.scheduling.network import Mask
from padsum.scheduling.planner import MIN_PERIOD_S
from padsum.scheduling.settings import MAX_RETRY_S, MAX_ROUND_TIMEOUT_S, RoundSettings

# Wherever UP_FRACTION of the roster is connected, the lists average at least LISTED_FRACTION of it.
LISTED_FRACTION = 0.705
UP_FRACTION = 0.8
# A round is valued at participants ** SIZE_EXPONENT per second. 1 would count updates; 2 would count the sum's
# signal-to-noise ratio, since its privacy noise does not depend on its size.
SIZE_EXPONENT = 2.0
# Whatever has taken this multiple of its measured duration is overdue.
OVERDUE_FACTOR = 2.0
# A paced round has time to spare. It awaits this share of its responsive members when it opens, and again when it lists
# them, each time for up to half of what is left of its interval. That leaves a list of 90%.
PACED_READY_FRACTION = 0.95

States = NDArray[np.uint8]


@dataclass(frozen=True)
class Delay:
    """Wait for the hospitals in `is_awaited`, until `ends_at` at the latest. Decide again at `retry_at`."""

    is_awaited: Mask
    retry_at: float
    ends_at: float
    required_count: int


class ChurnMeter:
    """Measures the failures between rounds. Waiting outlasts those that rounds cause, but not these."""

    def __init__(self, table: AvailabilityTable) -> None:
        self._table = table
        # Decayed sums over the earlier samples.
        self._failure_count = self._duration_s = 0.0
        # The start of the current sample, and the table's `failure_count` then.
        self._sample: tuple[float, int] | None = None

    def start_sample(self, now: float) -> None:
        self._sample = now, self._table.failure_count

    def end_sample(self, now: float) -> None:
        """Call this at each opening."""
        decay = 1 - 1 / WINDOW_ROUND_COUNT
        self._failure_count, self._duration_s = (decay * total for total in self._get_totals(now))
        self._sample = None

    def get_rate(self, now: float) -> float:
        """Return the failures per second. The rate fades while no round waits, until one measures it again."""
        failure_count, duration_s = self._get_totals(now)
        return failure_count / (duration_s + MAX_RETRY_S)

    def _get_totals(self, now: float) -> tuple[float, float]:
        started_at, start_count = self._sample or (now, self._table.failure_count)
        return self._failure_count + self._table.failure_count - start_count, self._duration_s + now - started_at


class ReadinessPolicy:
    def __init__(self, table: AvailabilityTable, settings: RoundSettings) -> None:
        # The moving average of the time between two openings. Before the first, hospitals get that long to connect.
        self.cycle_s, self.sample_count = settings.interval_s + 1.0, 1
        # The share of the roster that must be ready. It rises while the lists are shorter than LISTED_FRACTION.
        self.ready_fraction = UP_FRACTION
        self.required_count = 0
        # In the last decision: the contributing members that were neither disconnected, silent nor deferred.
        self._responsive_count = 0
        self.churn = ChurnMeter(table)
        # The part of `cycle_s`, and that of the current cycle, in which rounds waited only for failed hospitals after
        # the number of those had last reached a new minimum.
        self._mean_futile_wait_s = self._futile_wait_s = 0.0
        self._awaits_failed_since = self._min_failed_count = math.inf
        self._table = table
        self.settings = settings
        self._opened_at = -math.inf
        # The hospitals that have missed a whole grace period, and that no saved round has listed since.
        self._timed_out_ids: set[int] = set()
        # Since when the next round, and the last one, could have opened with `min_participants`.
        self._possible_since = self._last_possible_since = math.inf

    @property
    def grace_s(self) -> float:
        """How long a round that could open waits for failed hospitals. A futile wait does not lengthen the next one."""
        busy_s = self.cycle_s - self.settings.interval_s - self._mean_futile_wait_s
        return max(OVERDUE_FACTOR * busy_s, self.settings.straggler_timeout_s)

    def get_deadline(self, requires_full_participation: bool) -> float:
        """Return when the wait for failed hospitals ends or, with `requires_full_participation`, that for all."""
        if not requires_full_participation:
            return self._possible_since + self.grace_s
        turnaround_s = self._table.get_turnarounds()[self._table.rows["state"] > HospitalState.ABSENT].max(initial=0)
        timeout_s = max(self.settings.timeout_s, self.settings.interval_s, OVERDUE_FACTOR * float(turnaround_s))
        return self._possible_since + min(timeout_s, MAX_ROUND_TIMEOUT_S)

    def restart_deadline(self) -> None:
        """Call this while no round is possible. The hospitals that are ready first then await the others."""
        self._possible_since = self._awaits_failed_since = math.inf

    def record_open(self, min_cycle_s: float, now: float) -> None:
        """`min_cycle_s` is what the key and a round's own duration allow."""
        if now >= self.get_deadline(requires_full_participation=False):
            self._timed_out_ids.update(get_ids(self._table.rows["state"] <= HospitalState.BUSY))
        if math.isfinite(self._opened_at):
            # A much longer interval is an outage or a pause of the job.
            cycle_s = min(now - self._opened_at, max(self.cycle_s, min_cycle_s) + self.grace_s)
            self._add_failure_wait(now)
            wait_s = max(cycle_s - max(now - self._opened_at - self._futile_wait_s, min_cycle_s), 0)
            self.sample_count = min(self.sample_count + 1, SAMPLE_COUNT)
            self.cycle_s += (max(cycle_s, self.settings.interval_s) - self.cycle_s) / self.sample_count
            self._mean_futile_wait_s += (wait_s - self._mean_futile_wait_s) / self.sample_count
        self.churn.end_sample(now)
        self._futile_wait_s, self._awaits_failed_since, self._min_failed_count = 0.0, math.inf, math.inf
        self._opened_at, self._last_possible_since, self._possible_since = now, self._possible_since, math.inf

    def record_collection(self, duration_s: float) -> None:
        """No cycle is shorter than a round's uploads. This corrects the prior before a second round has opened."""
        if self.sample_count == 1:
            self.cycle_s = max(self.cycle_s, duration_s)

    def record_loss(self) -> None:
        """The round that replaces a lost one keeps its deadline."""
        self._possible_since = min(self._possible_since, self._last_possible_since)

    def record_list(self, participant_ids: Collection[int]) -> None:
        self._timed_out_ids.difference_update(participant_ids)
        states = self._table.rows["state"]
        shortfall = LISTED_FRACTION - len(participant_ids) / max(_count_roster(states), 1)
        min_fraction = LISTED_FRACTION - (UP_FRACTION - LISTED_FRACTION)
        self.ready_fraction = min(max(self.ready_fraction + shortfall / SAMPLE_COUNT, min_fraction), UP_FRACTION)

    def choose_delay(
        self,
        states: States,
        is_deferred: Mask,
        safe_count: int,
        period_s: float,
        is_key_limited: bool,
        requires_full_participation: bool,
        due_at: float,
        now: float,
    ) -> Delay | None:
        """Return what to wait for, or None. A round of fewer than `safe_count` contributors may miss the minimum.

        The links generate a round's key in `period_s`. Until then, waiting for failed hospitals costs nothing, and
        neither does waiting for training ones if recent rounds have waited for key (`is_key_limited`).
        """
        self._possible_since = min(self._possible_since, now)
        rows, deadline = self._table.rows, self.get_deadline(requires_full_participation=False)
        ready_count = int(np.count_nonzero((states == HospitalState.READY) & ~is_deferred))
        is_absent = states == HospitalState.ABSENT
        is_connected = (states == HospitalState.TRAINING) | (states == HospitalState.BUSY)
        # A hospital that has been missing for several grace periods costs no further ones.
        missing_since = np.where(is_absent, rows["failed_at"], rows["expected_at"])
        awaited_until = np.minimum(missing_since + OVERDUE_FACTOR**2 * self.grace_s, deadline)
        overdue_at = rows["expected_at"] + (OVERDUE_FACTOR - 1) * self._table.get_turnarounds()
        if requires_full_participation:
            overdue_at = np.full_like(overdue_at, self.get_deadline(requires_full_participation=True))
        awaited_until = np.where(is_connected, np.maximum(awaited_until, overdue_at), awaited_until)
        is_awaited = (is_absent | is_connected) & ~is_deferred & (now < awaited_until)
        roster_count = _count_roster(states) - int(np.count_nonzero(is_deferred))
        self._responsive_count = ready_count + int(np.count_nonzero(is_connected & ~is_deferred))
        has_failed, failure_rate = np.isfinite(rows["failed_at"]), self.churn.get_rate(now)
        self._add_failure_wait(now)

        # A hospital that is late by some time is expected after as much again.
        delays_s = np.where(is_awaited, np.abs(rows["expected_at"] - now), np.inf)
        # Spare contributors make a round safer, which is not worth a slow hospital's whole training.
        # Nor is it worth a second futile wait for the same hospital.
        is_abandoned = is_awaited & np.isin(np.arange(len(rows)), list(self._timed_out_ids))
        min_count = min(safe_count, ready_count + int(np.count_nonzero(is_awaited & ~is_abandoned))) * (now < deadline)
        expected_count = ready_count + int(np.count_nonzero(is_awaited))
        self.required_count = expected_count
        if not requires_full_participation:
            self.required_count = self._compute_quorum(roster_count, expected_count, min_count)
            returns_s = np.sort(np.where(np.isinf(delays_s), awaited_until - now, delays_s)[is_awaited & is_absent])
            returned_counts = np.arange(len(returns_s)) + 1 - failure_rate * returns_s
            connected_count = expected_count - len(returns_s)
            if connected_count + round(returned_counts.max(initial=0)) < self.required_count:
                is_awaited &= ~is_absent
                self.required_count = min(max(math.ceil(UP_FRACTION * connected_count), min_count), connected_count)
        if ready_count < self.required_count:
            if not (is_awaited & ~has_failed).any():
                self._start_failure_wait(now)
            ends_at = awaited_until[is_awaited]
            return Delay(is_awaited, float(ends_at.min()), float(ends_at.max()), self.required_count)
        is_preparing = (states == HospitalState.TRAINING) | (is_connected & np.isinf(rows["invited_at"]))
        if delay := self._await_paced_members(is_preparing & ~is_deferred, ready_count, due_at, now):
            return delay

        # An outage is as predictable as the recent ones were alike.
        delays_s = np.maximum(delays_s, is_absent * OVERDUE_FACTOR * np.std(self._table.outages_s or [0.0]))
        candidate_ids = np.flatnonzero(delays_s <= max(deadline - now, MAX_RETRY_S))
        candidate_ids = candidate_ids[np.argsort(delays_s[candidate_ids])]
        sorted_delays_s = np.append(0, delays_s[candidate_ids])
        # A round without a failed hospital lacks a holder too, and so needs more key per update.
        is_training = np.append(False, ~has_failed[candidate_ids])
        free_s = max(self._opened_at + period_s - now, 0) * (is_key_limited | ~is_training)
        costs_s = np.maximum(sorted_delays_s - free_s, 0)
        # A hospital that is still training joins the next round instead, so one that is a cycle late gains nothing.
        next_round_s = max(min(now - self._opened_at, self.cycle_s), period_s * is_key_limited, MIN_PERIOD_S)
        training_counts = np.cumsum(is_training)
        gains = np.arange(len(costs_s)) - training_counts * np.minimum(costs_s / next_round_s, 1)
        gains = np.maximum(gains - failure_rate * sorted_delays_s, 0)
        values = (ready_count + gains) ** SIZE_EXPONENT / (self.cycle_s + costs_s)
        if not (gained_count := int(values.argmax())):
            return None
        if not training_counts[gained_count]:
            self._start_failure_wait(now)
        delay_s = float(sorted_delays_s[gained_count])
        return Delay(delays_s <= delay_s, now + delay_s, max(deadline, now + delay_s), ready_count + gained_count)

    def get_short_plan_deadline(
        self, contributor_count: int, last_count: float, key_ready_at: float, grid: IntervalGrid
    ) -> float:
        """Return until when a plan with `contributor_count` is not opened, since a stock report or a link may return.

        The last round had `last_count`, so a lasting failure delays one round. An unpaced round is not delayed.
        """
        if contributor_count >= get_full_size(int(min(self._responsive_count, last_count))):
            return -math.inf
        since = max(self._possible_since, key_ready_at)
        return since + min(self.settings.straggler_timeout_s, (grid.get_end(since) - since) / 2)

    def _compute_quorum(self, roster_count: int, expected_count: int, min_count: int) -> int:
        quorum = math.ceil(self.ready_fraction * min(roster_count, expected_count / UP_FRACTION))
        return min(max(quorum, min_count), expected_count)

    def _await_paced_members(self, is_preparing: Mask, ready_count: int, due_at: float, now: float) -> Delay | None:
        """Await neither a member that will be too late, nor one that has been late for a whole interval."""
        if now >= (ends_at := due_at + self.settings.interval_s / 2):
            return None
        expected_at = self._table.rows["expected_at"]
        is_awaited = is_preparing & (expected_at < ends_at) & (expected_at >= due_at - self.settings.interval_s)
        required_count = math.ceil(PACED_READY_FRACTION * (ready_count + np.count_nonzero(is_awaited)))
        return Delay(is_awaited, ends_at, ends_at, required_count) if ready_count < required_count else None

    def _count_failed_hospitals(self) -> int:
        return int(np.count_nonzero(np.isfinite(self._table.rows["failed_at"]) & self._table.is_in_cohort))

    def _start_failure_wait(self, now: float) -> None:
        self._awaits_failed_since = now
        self._min_failed_count = min(self._min_failed_count, self._count_failed_hospitals())

    def _add_failure_wait(self, now: float) -> None:
        self._futile_wait_s += max(now - self._awaits_failed_since, 0)
        self._awaits_failed_since = math.inf
        if self._futile_wait_s and (failed_count := self._count_failed_hospitals()) < self._min_failed_count:
            self._futile_wait_s, self._min_failed_count = 0.0, failed_count

    def select_deferred(
        self, states: States, safe_count: int, usual_upload_s: float, max_upload_s: float, now: float
    ) -> Mask:
        """Return the hospitals that this round does not invite. A round lasts as long as its slowest upload.

        An upload that takes more than `usual_upload_s` is therefore requested only if the quorum needs it, or if the
        hospital would otherwise contribute less than half as often as its own times allow. Faster ones then join it.
        One that takes more than `max_upload_s` is not awaited, and is requested only to measure it again. The
        fastest `safe_count` hospitals never rest.
        """
        rows, uploads_s = self._table.rows, self._table.get_upload_times()
        if uploads_s.max(initial=0) <= usual_upload_s:
            return np.zeros(len(states), dtype=bool)
        # The reported training time may be rounded up to twice the true one. The next chance is a cycle away or more.
        due_at = rows["invited_at"] + rows["training_s"] + 2 * uploads_s - self.cycle_s - usual_upload_s
        is_due = (now >= due_at) & (states == HospitalState.READY)
        is_connected = (states > HospitalState.ABSENT) & (states != HospitalState.ABSTAINING)
        needed_count = math.ceil(UP_FRACTION * _count_roster(states))
        needed_s = np.sort(uploads_s[is_connected & (uploads_s <= max_upload_s)])[:needed_count]
        window_s = uploads_s[is_due & (uploads_s <= max_upload_s)].max(initial=needed_s.max(initial=usual_upload_s))
        window_s = np.sort(uploads_s[is_connected])[:safe_count].max(initial=window_s)
        is_deferred: Mask = ~is_due & (uploads_s > window_s)
        return is_deferred


def get_full_size(member_count: int) -> int:
    """Return how many of `member_count` hospitals a paced round spends its spare time on."""
    return round(PACED_READY_FRACTION * member_count)


def _count_roster(states: States) -> int:
    """Return the number of hospitals that would contribute if they could."""
    return int(np.count_nonzero((states != HospitalState.REMOVED) & (states != HospitalState.ABSTAINING)))
