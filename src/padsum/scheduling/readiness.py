"""Which hospitals a round waits for, and which of the ready ones it invites (journal/quorum-scheduler.md).

A round opens once its *quorum* is ready, which is a share of the roster. Below the quorum it waits for hospitals that
are connected and training, and until a deadline also for those that have just failed: every round adds failures, so
rounds that never wait become ever smaller. Above the quorum it waits only if the updates gained are worth the time.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from padsum.scheduling.availability import SAMPLE_COUNT, AvailabilityTable, HospitalState
from padsum.scheduling.network import Mask
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S, RoundSettings

# Wherever UP_FRACTION of the roster is connected, the lists average at least LISTED_FRACTION of it.
LISTED_FRACTION = 0.71
UP_FRACTION = 0.8
# A round is valued at participants ** SIZE_EXPONENT per second. 1 would count updates; 2 would count the sum's
# signal-to-noise ratio, since its privacy noise does not depend on its size.
SIZE_EXPONENT = 2.0
# Whatever has taken this multiple of its measured duration is overdue.
OVERDUE_FACTOR = 2.0

States = NDArray[np.uint8]


@dataclass(frozen=True)
class Delay:
    """Wait for the hospitals in `is_awaited`, until `ends_at` at the latest. Decide again at `retry_at`."""

    is_awaited: Mask
    retry_at: float
    ends_at: float
    required_count: int


class Quorum:
    def __init__(self, table: AvailabilityTable, settings: RoundSettings) -> None:
        # The moving average of the time between two openings. Before the first, hospitals get that long to connect.
        self.cycle_s = settings.interval_s + 1.0
        # The share of the roster that must be ready. It rises while the lists are shorter than LISTED_FRACTION.
        self.ready_fraction = UP_FRACTION
        self.required_count = 0
        self._table = table
        self._settings = settings
        self._opened_at = -math.inf
        # Since when the next round, and the last one, could have opened with `min_participants`.
        self._possible_since = self._last_possible_since = math.inf

    @property
    def grace_s(self) -> float:
        """How long a round that could open waits for failed hospitals."""
        return max(OVERDUE_FACTOR * (self.cycle_s - self._settings.interval_s), self._settings.slack_s)

    def get_deadline(self, awaits_all: bool) -> float:
        """Return when the wait for failed hospitals ends or, with `awaits_all`, that for all hospitals."""
        if not awaits_all:
            return self._possible_since + self.grace_s
        turnaround_s = self._table.get_turnarounds()[self._table.rows["state"] > HospitalState.ABSENT].max(initial=0)
        timeout_s = max(self._settings.timeout_s, self._settings.interval_s, OVERDUE_FACTOR * float(turnaround_s))
        return self._possible_since + min(timeout_s, MAX_ROUND_TIMEOUT_S)

    def restart_deadline(self) -> None:
        """Call this while no round is possible. The hospitals that are ready first then await the others."""
        self._possible_since = math.inf

    def record_open(self, now: float) -> None:
        if math.isfinite(self._opened_at):
            # A longer interval is an outage or a pause of the job.
            cycle_s = min(now - self._opened_at, self.cycle_s + self.grace_s)
            self.cycle_s += (max(cycle_s, self._settings.interval_s) - self.cycle_s) / SAMPLE_COUNT
        self._opened_at, self._last_possible_since, self._possible_since = now, self._possible_since, math.inf

    def record_loss(self) -> None:
        """The round that replaces a lost one keeps its deadline."""
        self._possible_since = min(self._possible_since, self._last_possible_since)

    def record_list(self, participant_count: int) -> None:
        states = self._table.rows["state"]
        shortfall = LISTED_FRACTION - participant_count / max(_count_roster(states), 1)
        self.ready_fraction = min(max(self.ready_fraction + shortfall / SAMPLE_COUNT, LISTED_FRACTION), UP_FRACTION)

    def choose_delay(self, states: States, safe_count: int, awaits_all: bool, now: float) -> Delay | None:
        """Return what to wait for, or None. A round of fewer than `safe_count` contributors may miss the minimum."""
        self._possible_since = min(self._possible_since, now)
        rows, deadline = self._table.rows, self.get_deadline(awaits_all=False)
        ready_count = int(np.count_nonzero(states == HospitalState.READY))
        is_absent = states == HospitalState.ABSENT
        is_connected = (states == HospitalState.TRAINING) | (states == HospitalState.BUSY)
        # A hospital that has been missing for several grace periods costs no further ones.
        missing_since = np.where(is_absent, rows["failed_at"], rows["expected_at"])
        awaited_until = np.minimum(missing_since + OVERDUE_FACTOR**2 * self.grace_s, deadline)
        overdue_at = rows["expected_at"] + (OVERDUE_FACTOR - 1) * self._table.get_turnarounds()
        if awaits_all:
            overdue_at = np.full_like(overdue_at, self.get_deadline(awaits_all=True))
        awaited_until = np.where(is_connected, np.maximum(awaited_until, overdue_at), awaited_until)
        is_awaited = (is_absent | is_connected) & (now < awaited_until)
        expected_count = ready_count + int(np.count_nonzero(is_awaited))
        quorum = math.ceil(self.ready_fraction * min(_count_roster(states), expected_count / UP_FRACTION))
        self.required_count = expected_count if awaits_all else min(max(quorum, safe_count), expected_count)
        if ready_count < self.required_count:
            ends_at = awaited_until[is_awaited]
            return Delay(is_awaited, float(ends_at.min()), float(ends_at.max()), self.required_count)

        # A hospital that is late by some time is expected after as much again.
        delays_s = np.where(is_awaited, np.abs(rows["expected_at"] - now), np.inf)
        sorted_delays_s = np.append(0, np.sort(delays_s[delays_s <= deadline - now]))
        values = (ready_count + np.arange(len(sorted_delays_s))) ** SIZE_EXPONENT / (self.cycle_s + sorted_delays_s)
        if not (gained_count := int(values.argmax())):
            return None
        delay_s = float(sorted_delays_s[gained_count])
        return Delay(delays_s <= delay_s, now + delay_s, deadline, ready_count + gained_count)

    def select_contributors(self, is_ready: Mask, usual_upload_s: float, max_upload_s: float, now: float) -> Mask:
        """Return the ready hospitals to invite. A round lasts as long as its slowest upload.

        An upload that takes more than `usual_upload_s` is therefore requested only if the quorum needs it, or if the
        hospital would otherwise be in less than half of the rounds, and contribute less than half as often as its own
        times allow. Faster ones then join it. One that takes more than `max_upload_s` is not awaited, and is
        requested only to measure it again.
        """
        rows, uploads_s = self._table.rows, self._table.get_upload_times()
        own_cycles_s = rows["training_s"] + uploads_s
        is_due = is_ready & (now + usual_upload_s >= rows["invited_at"] + 2 * own_cycles_s)
        is_due &= rows["invited_at"] < self._opened_at
        quorum_s = np.sort(uploads_s[is_ready])[: self.required_count].max(initial=usual_upload_s)
        window_s = uploads_s[is_due & (uploads_s <= max_upload_s)].max(initial=quorum_s)
        is_invited: Mask = is_due | (is_ready & (uploads_s <= window_s))
        return is_invited


def _count_roster(states: States) -> int:
    """Return the number of hospitals that would contribute if they could."""
    return int(np.count_nonzero((states != HospitalState.REMOVED) & (states != HospitalState.ABSTAINING)))
