"""The one table of each hospital's availability (journal/decisions/quorum-scheduler.md)."""

import math
from collections import deque
from collections.abc import Collection
from enum import IntEnum
from statistics import median

import numpy as np

from padsum.scheduling.network import Floats, Indexes, Mask

# Every measured duration is summarized from this many recent samples, or averaged with the reciprocal as its weight.
SAMPLE_COUNT = 10
# If more of the cohort fails at once, that has a common cause, and says no more about the next failures.
MAX_BURST_FRACTION = 0.05


class HospitalState(IntEnum):
    """From ABSTAINING on, a hospital can hold pads."""

    REMOVED = 0  # not in the roster, has left, or would refuse the plan's policy
    ABSENT = 1  # disconnected or silent
    BUSY = 2  # connected, but catching up or still sending an earlier upload
    ABSTAINING = 3  # will send no update, or is outside the cohort
    TRAINING = 4
    READY = 5


ROW = np.dtype(
    [
        ("state", "u1"),
        # NaN unless it has been ABSENT, or a plan has claimed its update, since it was last READY.
        ("failed_at", "<f8"),
        ("claimed_at", "<f8"),
        # When it should be READY. Infinite if nothing is known.
        ("expected_at", "<f8"),
        # The opening of the last round that asked it for an update.
        ("invited_at", "<f8"),
        # As the hospital reports it.
        ("training_s", "<f4"),
        # The latest and the previous time from the opening of a round until it was READY again, and until its upload
        # had arrived. NaN before the first. A failure in between discards the sample.
        ("turnarounds_s", "<f4", 2),
        ("uploads_s", "<f4", 2),
        # The moving average over the rounds of which it was a member.
        ("failure_rate", "<f4"),
    ]
)
_NEW_ROW = np.array((HospitalState.REMOVED, np.nan, np.nan, np.inf, -np.inf, 0, np.nan, np.nan, 0), ROW)


def to_indexes(hospital_ids: Collection[int]) -> Indexes:
    return hospital_ids if isinstance(hospital_ids, np.ndarray) else np.fromiter(hospital_ids, np.intp)


def get_ids(is_selected: Mask) -> tuple[int, ...]:
    return tuple(np.flatnonzero(is_selected).tolist())


class AvailabilityTable:
    """`rows` is indexed by hospital ID. It changes on events only, so that no decision loops over the hospitals."""

    def __init__(self) -> None:
        self.rows = np.zeros(0, ROW)
        # All of the roster may hold pads, but only the cohort contributes.
        self.member_ids: tuple[int, ...] = ()
        self.cohort_ids: tuple[int, ...] = ()
        self.is_in_cohort: Mask = np.zeros(0, dtype=bool)
        # Grows with every event that may change a decision.
        self.change_count = 0
        # From a failure until READY, for all hospitals together.
        self.outages_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        # How often a member of the cohort has failed while it was training or ready.
        self.failure_count = 0

    def set_members(self, member_ids: Collection[int], now: float, cohort_ids: Collection[int] | None = None) -> None:
        """Call this at the start, and after a change of the roster or job. All members are then expected soon.

        Without `cohort_ids`, all members contribute.
        """
        new_ids = to_indexes(set(member_ids).difference(self.member_ids))
        added_count = max(max(member_ids, default=-1) + 1 - len(self.rows), 0)
        self.rows = np.append(self.rows, np.repeat(_NEW_ROW, added_count))
        self.rows[to_indexes(set(self.member_ids).difference(member_ids))] = _NEW_ROW
        self.rows["state"][new_ids], self.rows["failed_at"][new_ids] = HospitalState.ABSENT, now
        self.member_ids = tuple(sorted(member_ids))
        self.cohort_ids = self.member_ids if cohort_ids is None else tuple(sorted({*member_ids} & {*cohort_ids}))
        self.is_in_cohort = np.isin(np.arange(len(self.rows)), self.cohort_ids)
        self.change_count += 1
        is_expected = self.rows["state"] > HospitalState.ABSENT
        is_expected[new_ids] = True
        self.rows["expected_at"][is_expected] = now + self.rows["training_s"][is_expected]
        self.rows["claimed_at"] = np.nan

    def set_states(self, hospital_ids: Collection[int], state: HospitalState, now: float) -> None:
        rows, ids = self.rows, to_indexes(hospital_ids)
        ids = ids[rows["state"][ids] != state]
        if not len(ids):
            return
        previous_states, failed_at = rows["state"][ids], rows["failed_at"][ids]
        rows["state"][ids] = state
        self.change_count += 1
        if state is HospitalState.READY:
            # The first connection to this leader ends no outage.
            outages_s = (now - failed_at)[np.isfinite(failed_at) & np.isfinite(rows["invited_at"][ids])]
            self.outages_s.extend(outages_s.tolist())
            ids_with_sample = ids[np.isnan(failed_at) & np.isfinite(rows["claimed_at"][ids])]
            _add_samples(rows["turnarounds_s"], ids_with_sample, now - rows["claimed_at"][ids_with_sample])
            rows["failed_at"][ids] = rows["claimed_at"][ids] = np.nan
        elif state is HospitalState.ABSENT:
            failure_count = int(np.count_nonzero(previous_states >= HospitalState.TRAINING))
            self.failure_count += min(failure_count, math.ceil(MAX_BURST_FRACTION * len(self.cohort_ids)))
            rows["failed_at"][ids] = failed_at = np.fmin(failed_at, now)
            rows["expected_at"][ids] = failed_at + median(self.outages_s or [np.inf])
        else:
            ids = ids[(previous_states != HospitalState.BUSY) & (previous_states != HospitalState.TRAINING)]
            rows["expected_at"][ids] = now + rows["training_s"][ids]

    def record_open(self, contributor_ids: Collection[int], now: float) -> None:
        rows, ids = self.rows, to_indexes(contributor_ids)
        rows["state"][ids], rows["claimed_at"][ids], rows["invited_at"][ids] = HospitalState.TRAINING, now, now
        rows["expected_at"][ids] = now + self.get_turnarounds()[ids]

    def record_end(self, contributor_ids: Collection[int], has_trained_ahead: bool, now: float) -> None:
        """A hospital may start to train only when its round has ended, so it is not late before."""
        rows, ids = self.rows, to_indexes(contributor_ids)
        ids = ids[rows["state"][ids] > HospitalState.ABSENT]
        self.change_count += 1
        if has_trained_ahead:
            rows["expected_at"][ids] = np.maximum(rows["expected_at"][ids], now)
        else:
            rows["expected_at"][ids] = now + rows["training_s"][ids]

    def record_upload(self, hospital_id: int, duration_s: float) -> None:
        if np.isnan(self.rows["failed_at"][hospital_id]):
            _add_samples(self.rows["uploads_s"], hospital_id, duration_s)

    def record_failures(self, member_ids: Collection[int], failed_ids: Collection[int], weight: float) -> None:
        ids, rates = to_indexes(member_ids), self.rows["failure_rate"]
        rates[ids] += weight * (np.isin(ids, to_indexes(failed_ids)) - rates[ids])

    def clear_uploads(self) -> None:
        self.rows["uploads_s"] = np.nan

    def select_unverifying(self, hospital_ids: Indexes) -> Mask:
        """Return which of `hospital_ids` may lack the job's model, so that MAX_UNVERIFIED_PAD_BYTES applies to them."""
        is_abstaining: Mask = self.rows["state"][hospital_ids] == HospitalState.ABSTAINING
        return is_abstaining | ~self.is_in_cohort[hospital_ids]

    def get_turnarounds(self) -> Floats:
        """Return each hospital's usual time from one update to the next. One slow sample does not count."""
        turnarounds_s: Floats = np.fmax(np.fmin(*self.rows["turnarounds_s"].T), self.rows["training_s"])
        return turnarounds_s

    def get_upload_times(self) -> Floats:
        """Return each hospital's usual upload time, or 0 if it is unknown. One slow sample does not count."""
        uploads_s: Floats = np.fmax(np.fmin(*self.rows["uploads_s"].T), 0)
        return uploads_s


def _add_samples(samples: Floats, ids: Indexes | int, values: Floats | float) -> None:
    samples[ids, 1] = samples[ids, 0]
    samples[ids, 0] = values
