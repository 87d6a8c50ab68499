"""What a job's scheduler has measured, for its successor. It is advice only: no round's safety depends on it."""

from typing import Annotated, Literal

import msgspec
import numpy as np

from padsum.errors import PadsumError
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.failures import RoundFailures
from padsum.scheduling.scheduler import Scheduler

Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
# The columns of the availability table that outlast a session.
MEASUREMENTS = np.dtype(
    [
        ("hospital_id", "<u4"),
        ("training_s", "<f4"),
        ("turnarounds_s", "<f4", 2),
        ("uploads_s", "<f4", 2),
        ("failure_rate", "<f4"),
    ]
)


class SchedulerStateError(PadsumError):
    """The exported measurements are malformed, or of another format."""


class SchedulerState(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    rows: bytes
    # For how long each hospital has been missing, as little-endian float32. NaN if it is not.
    absences_s: bytes
    outages_s: list[Seconds]
    rounds: list[RoundFailures]
    collections_s: list[Seconds]
    confirmations_s: list[Seconds]
    durations_s: list[Seconds]
    cycle_s: Seconds
    ready_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)]
    period_s: Seconds
    required_pad_bytes: Annotated[int, msgspec.Meta(ge=0)]


def export_scheduler_state(scheduler: Scheduler, now: float) -> SchedulerState:
    table = scheduler.availability
    source = table.rows[list(table.member_ids)]
    rows = np.zeros(len(source), MEASUREMENTS)
    rows["hospital_id"] = table.member_ids
    for name in (MEASUREMENTS.names or ())[1:]:
        rows[name] = source[name]
    return SchedulerState(
        format_version=1,
        rows=rows.tobytes(),
        absences_s=(now - source["failed_at"]).astype("<f4").tobytes(),
        outages_s=list(table.outages_s),
        rounds=list(scheduler.failures.rounds),
        collections_s=list(scheduler.overlap.collections_s),
        confirmations_s=list(scheduler.overlap.confirmations_s),
        durations_s=list(scheduler.overlap.durations_s),
        cycle_s=float(scheduler.quorum.cycle_s),
        ready_fraction=float(scheduler.quorum.ready_fraction),
        period_s=float(scheduler.period_s),
        required_pad_bytes=int(scheduler.required_pad_bytes),
    )


def import_scheduler_state(scheduler: Scheduler, memory: SchedulerState, exported_at: float) -> None:
    """Call this before the first round. Hospitals that had long been missing are then not awaited."""
    count = len(memory.rows) // MEASUREMENTS.itemsize
    if (len(memory.rows), len(memory.absences_s)) != (count * MEASUREMENTS.itemsize, count * 4):
        raise SchedulerStateError(f"the exported availability table does not have row_count={count} whole rows")
    table, rows = scheduler.availability, np.frombuffer(memory.rows, MEASUREMENTS)
    is_member = np.isin(rows["hospital_id"], table.member_ids)
    ids = rows["hospital_id"][is_member]
    for name in (MEASUREMENTS.names or ())[1:]:
        table.rows[name][ids] = rows[name][is_member]
    failed_at = exported_at - np.frombuffer(memory.absences_s, "<f4")[is_member].astype(float)
    table.rows["failed_at"][ids] = np.fmin(table.rows["failed_at"][ids], failed_at)
    table.outages_s.extend(memory.outages_s)
    scheduler.failures.rounds.extend(memory.rounds)
    scheduler.overlap.collections_s.extend(memory.collections_s)
    scheduler.overlap.confirmations_s.extend(memory.confirmations_s)
    scheduler.overlap.durations_s.extend(memory.durations_s)
    scheduler.quorum.cycle_s, scheduler.quorum.ready_fraction = memory.cycle_s, memory.ready_fraction
    scheduler.quorum.sample_count = max(len(memory.durations_s), 1)
    scheduler.period_s, scheduler.required_pad_bytes = memory.period_s, memory.required_pad_bytes


def inherit_failures(scheduler: Scheduler, donor: Scheduler) -> None:
    """Give a new job what another knows of the hospitals' failures. Its durations and its key are its own."""
    rows, donor_rows = scheduler.availability.rows, donor.availability.rows
    ids = list(set(scheduler.availability.member_ids).intersection(donor.availability.member_ids))
    rows["failure_rate"][ids] = donor_rows["failure_rate"][ids]
    absent_ids = np.array(ids, np.intp)[donor_rows["state"][ids] == HospitalState.ABSENT]
    rows["failed_at"][absent_ids] = np.fmin(rows["failed_at"][absent_ids], donor_rows["failed_at"][absent_ids])
    scheduler.availability.outages_s.extend(donor.availability.outages_s)
    scheduler.failures.rounds.extend(donor.failures.rounds)
