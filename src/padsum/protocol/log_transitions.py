"""The rules by which each entry of the round log changes its state."""

from collections.abc import Set
from itertools import accumulate
from typing import cast

from msgspec.structs import asdict, replace

from padsum.legacy.entries import IMPLICIT_RESERVATION_COUNT
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.costs import LOST_COSTS_CLUSTER_VERSION, JobCosts, PrivacyCosts
from padsum.protocol.errors import LogError
from padsum.protocol.log import (
    MAX_ENDED_JOB_COUNT,
    MAX_ENDED_MODEL_BYTES,
    AggregatesPruned,
    Body,
    CostsArchived,
    CostsMigrated,
    Entry,
    JobArchived,
    JobChanged,
    JobSchedule,
    JobScheduled,
    JobState,
    LogRecovered,
    LogState,
    ModelVersion,
    ReplicasChanged,
    RestrictionsChanged,
    RosterChanged,
    RoundAbandoned,
    RoundClosed,
    RoundSaved,
    RoundsReserved,
    TermStarted,
    VotersChanged,
)
from padsum.protocol.roster import Roster
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT

MAX_JOB_IMPORT_COUNT = 16
# Before this cluster version, only a submission evicts ended jobs, and their costs stay in the state.
EVICTION_CLUSTER_VERSION = 2


def apply_entry(state: LogState, entry: Entry) -> LogState:
    """Return the state after `entry`. Raise LogError if it breaks the hash chain or the order of a round's states."""
    if entry.index != state.index + 1 or entry.previous_hash != state.head_hash:
        raise LogError(f"entry index={entry.index} does not extend the log at index={state.index}")
    return apply_body(state, entry)


def apply_body(state: LogState, entry: Entry) -> LogState:
    """Like `apply_entry`, for a reader that skips the entries of replication and so cannot follow the hash chain."""
    state = replace(state, index=entry.index, head_hash=entry.entry_hash)
    match body := entry.body:
        case RoundsReserved():
            return _apply_reservation(state, entry, body)
        case RoundClosed():
            return _apply_closed_round(state, entry, body)
        case RoundSaved():
            return _apply_saved_round(_add_senders(state, body), entry, body)
        case RoundAbandoned():
            return _apply_abandoned_round(_add_senders(state, body), entry, body)
        case JobChanged():
            return _evict_closed_jobs(_apply_job_change(state, entry, body), body.job_id)
        case JobScheduled():
            return _evict_closed_jobs(_apply_schedule(state, entry, body), body.job_id)
        case CostsMigrated(costs):
            return replace(state, privacy_costs=_add_costs(state, costs))
        case CostsArchived():
            return _apply_archived_costs(state, entry, body)
        case RosterChanged(signed_roster):
            for job in state.jobs.values():
                _require_no_round(job, body)
            if state.signed_roster is not None and signed_roster.roster.version <= state.signed_roster.roster.version:
                raise LogError(f"roster version={signed_roster.roster.version} is not newer than the committed one")
            witness_entry = state.witness_entry if state.signed_roster is None else entry
            costs = _add_lost_members(state, signed_roster.roster.hospital_ids)
            return replace(state, signed_roster=signed_roster, witness_entry=witness_entry, privacy_costs=costs)
        case RestrictionsChanged(changes):
            restrictions = {**(state.restrictions or {}), **changes}
            return replace(state, restrictions={key: item for key, item in restrictions.items() if item is not None})
        case LogRecovered():
            return _apply_recovery(state, entry, body)
        case ReplicasChanged(replica_counts):
            return replace(state, replica_counts=replica_counts)
        case TermStarted() | VotersChanged() | JobArchived():
            return state
        case AggregatesPruned():
            return _apply_prune(state, body)


def _apply_prune(state: LogState, body: AggregatesPruned) -> LogState:
    first_index = state.pruned_indexes.get(body.job_id, 0)
    last_index = state.jobs[body.job_id].checkpoint.entry_index if body.job_id in state.jobs else state.index
    if not first_index <= body.checkpoint_index <= last_index:
        raise LogError(f"checkpoint_index={body.checkpoint_index} is outside {first_index}..{last_index}")
    return replace(
        state,
        pruned_indexes=state.pruned_indexes | {body.job_id: body.checkpoint_index},
        pruned_round_id=max(state.pruned_round_id, body.checkpoint_round_id),
    )


def _apply_job_change(state: LogState, entry: Entry, body: JobChanged) -> LogState:
    if body.is_new_job or not state.jobs:
        state = _add_job(state, entry, body)
    elif body.job_id and UNNAMED_JOB_ID in state.jobs:
        # The first change after an upgrade names the only job.
        state = replace(state, jobs={body.job_id: state.jobs[UNNAMED_JOB_ID]})
    previous = _require_job(state, body.job_id)
    _require_no_round(previous, body)
    version = ModelVersion(previous.version.round_id, entry.index, body.model_digest)
    job = replace(
        previous,
        status=body.status,
        version=version,
        version_entry=entry,
        checkpoint=version,
        step_indexes=(),
        **(asdict(body.summary) if body.summary else {}),
    )
    if previous.is_finished and not job.is_ended and not state.privacy_costs.is_open(body.job_id):
        raise LogError(f"job_id={body.job_id} cannot be extended, since a later job has started")
    return replace(
        _put_job(state, body.job_id, _set_schedule(previous, job, body.schedule or job.schedule, entry)),
        last_job_number=max(state.last_job_number, job.number),
        version_entry=entry,
        privacy_costs=_change_job_costs(state, body),
    )


def _add_job(state: LogState, entry: Entry, body: JobChanged) -> LogState:
    """The job's first version follows those of all others, which a hospital of an earlier release has as one series."""
    if all(job.status is None for job in state.jobs.values()):
        state = replace(state, first_job_index=entry.index)
    unnamed_job = state.get_job(UNNAMED_JOB_ID)
    _require_no_round(unnamed_job, body)
    if body.job_id == UNNAMED_JOB_ID:
        # In releases up to 0.4.0, a job replaces its predecessor and continues its participation record.
        job = replace(unnamed_job, closed_round_count=0, import_ids={})
        return replace(state, jobs={UNNAMED_JOB_ID: job}, closed_round_count=0)
    if not body.is_new_job:
        raise LogError(f"job_id={body.job_id} is not one of {list(state.jobs)}")
    if body.job_id in state.jobs or body.job_id in state.privacy_costs.jobs:
        raise LogError(f"job_id={body.job_id} has already been started")
    round_id = state.version.round_id
    evicted_ids = {UNNAMED_JOB_ID, *_select_evicted_ids(state)}
    jobs = {job_id: job for job_id, job in state.jobs.items() if job_id not in evicted_ids}
    return replace(
        state,
        jobs=jobs | {body.job_id: JobState(version=ModelVersion(round_id), last_round_id=state.last_round_id)},
        privacy_costs=state.privacy_costs.end_jobs(evicted_ids, "closed"),
    )


def _evict_closed_jobs(state: LogState, changed_id: str) -> LogState:
    """Keep the jobs that can be extended or that a recovery has ended, and those from which `state` derives a value."""
    if not _may_evict(state):
        return state
    jobs, costs = state.jobs, state.privacy_costs.jobs
    evicted_ids = {key for key in _select_evicted_ids(state) if key in costs and costs[key].state == "closed"}
    if not evicted_ids:
        return state
    evicted_ids -= {
        changed_id,
        state.latest_job_id,
        max(jobs, key=lambda job_id: jobs[job_id].version.position),
        max(reversed(jobs), key=lambda job_id: jobs[job_id].last_round_id),
    }
    return replace(state, jobs={job_id: job for job_id, job in jobs.items() if job_id not in evicted_ids})


def _may_evict(state: LogState) -> bool:
    return state.signed_roster is not None and state.signed_roster.roster.cluster_version >= EVICTION_CLUSTER_VERSION


def list_archivable_ids(state: LogState) -> list[str]:
    """Return the jobs whose costs no entry can change, the oldest first.

    The last job stays, because a state without any costs is one of a release up to 0.4.0.
    """
    costs = list(state.privacy_costs.jobs.items())[:-1] if _may_evict(state) else []
    return [job_id for job_id, item in costs if item.state == "closed" and job_id not in state.jobs]


def _apply_archived_costs(state: LogState, entry: Entry, body: CostsArchived) -> LogState:
    if body.previous_index != (last_index := state.archived_costs_index or 0):
        raise LogError(f"previous_index={body.previous_index} differs from archived_costs_index={last_index}")
    jobs, archived, archivable_ids = state.privacy_costs.jobs, body.privacy_costs.jobs, set(list_archivable_ids(state))
    if wrong_ids := [key for key, item in archived.items() if key not in archivable_ids or item != jobs[key]]:
        raise LogError(f"the archived costs of job_ids={wrong_ids} are not the final ones in the log")
    costs = PrivacyCosts({job_id: item for job_id, item in jobs.items() if job_id not in archived})
    return replace(state, privacy_costs=costs, archived_costs_index=entry.index)


def _select_evicted_ids(state: LogState) -> list[str]:
    ended_ids = [job_id for job_id, job in state.jobs.items() if job.is_ended]
    ended_ids.sort(key=lambda job_id: -state.jobs[job_id].checkpoint.entry_index)
    totals = accumulate(state.jobs[job_id].model_bytes for job_id in ended_ids[:MAX_ENDED_JOB_COUNT])
    return ended_ids[sum(total_bytes <= MAX_ENDED_MODEL_BYTES for total_bytes in totals) :]


def _change_job_costs(state: LogState, body: JobChanged) -> PrivacyCosts:
    """A finished job can be extended, and so stays open until another one starts and may need its unspent budget."""
    costs = state.privacy_costs
    if not body.job_id or body.status == "queued":
        return costs
    if state.jobs[body.job_id].status in (None, "queued"):
        if body.status != "stopped":
            active_ids = {job_id for job_id, job in state.jobs.items() if job.is_active}
            costs = costs.end_jobs(costs.jobs.keys() - active_ids, "closed")
        costs = costs.add_job(body.job_id)
    return costs.end_jobs([body.job_id], "closed") if body.status == "stopped" else costs


def _apply_schedule(state: LogState, entry: Entry, body: JobScheduled) -> LogState:
    previous = _require_job(state, body.job_id)
    if body.status == "stopped":
        _require_no_round(previous, body)
        state = replace(state, privacy_costs=state.privacy_costs.add_job(body.job_id).end_jobs([body.job_id], "closed"))
    elif body.status != previous.status and {body.status, previous.status} != {"running", "paused"}:
        raise LogError(f"JobScheduled cannot change job_id={body.job_id} from {previous.status} to {body.status}")
    job = _set_schedule(previous, replace(previous, status=body.status), body.schedule, entry)
    return replace(_put_job(state, body.job_id, job), version_entry=entry)


def _set_schedule(previous: JobState, job: JobState, schedule: JobSchedule, entry: Entry) -> JobState:
    """Return `job`, the successor of `previous`, with `schedule`. Releases up to 0.4.0 had no schedules."""
    if entry.format_version and job.is_running and (not previous.is_running or schedule.interval_s != job.interval_s):
        job = replace(job, scheduled_wall_time=entry.wall_time)
    return replace(job, interval_s=schedule.interval_s, weight=schedule.weight)


def _require_job(state: LogState, job_id: str) -> JobState:
    """An entry that names no job belongs to the only one."""
    if job_id and job_id not in state.jobs:
        raise LogError(f"job_id={job_id} is not one of {list(state.jobs)}")
    return state.get_job(job_id or state.latest_job_id)


def _put_job(state: LogState, job_id: str, job: JobState) -> LogState:
    return replace(state, jobs=state.jobs | {job_id or state.latest_job_id: job})


def _require_no_round(job: JobState, body: Body) -> None:
    if job.closed_entries:
        raise LogError(f"{type(body).__name__} cannot be appended while round_id={job.active_round_ids[0]} is active")


def _skip_round_ids(state: LogState, round_id_floor: int) -> LogState:
    jobs = {job_id: replace(job, last_round_id=round_id_floor) for job_id, job in state.jobs.items()}
    return replace(state, jobs=jobs, round_id_floor=round_id_floor)


def _apply_reservation(state: LogState, entry: Entry, body: RoundsReserved) -> LogState:
    if entry.format_version and body.first_round_id < state.next_round_id:
        raise LogError(f"first_round_id={body.first_round_id} is below next_round_id={state.next_round_id}")
    if entry.term != state.reserved_term:
        state = _skip_round_ids(state, body.first_round_id - 1)
    return replace(state, reserved_round_id=body.first_round_id + body.count - 1, reserved_term=entry.term)


def _use_round_id(state: LogState, entry: Entry, body: RoundClosed | RoundAbandoned) -> LogState:
    """Apply the first entry of a round. An earlier release has checked its IDs by its own rule."""
    job, round_id = _require_job(state, body.job_id), body.round_id
    if any(round_id in other.active_round_ids for other in state.jobs.values() if other.closed_entries):
        raise LogError(f"round_id={round_id} is already closed")
    if not entry.format_version:
        state = replace(state, reserved_round_id=max(state.reserved_round_id, round_id + IMPLICIT_RESERVATION_COUNT))
    elif not (last_round_id := max(job.last_round_id, state.round_id_floor)) < round_id <= state.reserved_round_id:
        raise LogError(
            f"round_id={round_id} is not active, and not between last_round_id={last_round_id} "
            f"and reserved_round_id={state.reserved_round_id}"
        )
    return _put_job(state, body.job_id, replace(job, last_round_id=max(job.last_round_id, round_id)))


def _end_round(job: JobState, round_id: int) -> JobState:
    if job.active_round_ids[:1] != (round_id,):
        raise LogError(f"round_id={round_id} is not active, or not the first of {list(job.active_round_ids)}")
    return replace(job, closed_entries=job.closed_entries[1:])


def _apply_closed_round(state: LogState, entry: Entry, body: RoundClosed) -> LogState:
    if body.plan and body.plan.round_id != body.round_id:
        raise LogError(f"round_id={body.round_id} is closed with the plan of round_id={body.plan.round_id}")
    state = _use_round_id(state, entry, body)
    if body.cost:
        state = replace(state, privacy_costs=state.privacy_costs.add_round(body.cost, body.participant_ids))
    job = _require_job(state, body.job_id)
    import_ids = {
        hospital_id: (*job.import_ids.get(hospital_id, ()), import_id)[-MAX_JOB_IMPORT_COUNT:]
        for hospital_id, import_id in body.import_ids or ()
    }
    if body.cost and import_ids:
        state = replace(state, privacy_costs=state.privacy_costs.add_imports(body.cost.job_id, import_ids))
    job = replace(
        job,
        closed_entries=(*job.closed_entries, entry),
        closed_round_count=job.closed_round_count + 1,
        import_ids=job.import_ids | import_ids if import_ids else job.import_ids,
    )
    return replace(_put_job(state, body.job_id, job), closed_round_count=state.closed_round_count + 1)


def _add_senders(state: LogState, body: RoundSaved | RoundAbandoned) -> LogState:
    if not body.sender_ids:
        return state
    round_ids = dict(state.sent_round_ids or {})
    for round_id, hospital_ids in body.sender_ids.items():
        round_ids |= {key: round_id for key in hospital_ids if round_id > round_ids.get(key, 0)}
    return replace(state, sent_round_ids=round_ids)


def _apply_abandoned_round(state: LogState, entry: Entry, body: RoundAbandoned) -> LogState:
    if (job := _require_job(state, body.job_id)).closed_entries:
        job = _end_round(job, body.round_id)
    else:
        state = _use_round_id(state, entry, body)
        job = _require_job(state, body.job_id)
    return replace(
        _put_job(state, body.job_id, replace(job, abandoned_round_id=body.round_id)),
        abandoned_round_count=state.abandoned_round_count + 1,
        drawn_key_bytes=state.drawn_key_bytes + body.drawn_key_bytes,
    )


def _apply_saved_round(state: LogState, entry: Entry, body: RoundSaved) -> LogState:
    previous = _require_job(state, body.job_id)
    job = _end_round(previous, body.round_id)
    if cast(RoundClosed, previous.closed_entries[0].body).participant_ids != body.participant_ids:
        raise LogError(f"round_id={body.round_id} was not closed with these participant_ids")
    version, saved_count = ModelVersion(body.round_id, entry.index, body.model_digest), job.saved_round_count + 1
    included_ids = {
        key: (*job.included_round_ids.get(key, ()), body.round_id)[-MAX_ACTIVE_ROUND_COUNT:]
        for key in body.participant_ids
    }
    job = replace(
        job,
        version=version,
        version_entry=entry,
        checkpoint=version if body.has_checkpoint else job.checkpoint,
        step_indexes=() if body.has_checkpoint or not entry.format_version else (*job.step_indexes, entry.index),
        is_finished=body.is_last,
        saved_round_count=saved_count,
        saved_wall_time=entry.wall_time,
        included_round_ids=job.included_round_ids | included_ids,
        included_round_counts=job.included_round_counts | dict.fromkeys(body.participant_ids, saved_count),
    )
    return replace(
        _put_job(state, body.job_id, job),
        version_entry=entry,
        saved_round_count=state.saved_round_count + 1,
        saved_round_id=max(state.saved_round_id, body.round_id),
        update_count=state.update_count + len(body.participant_ids),
        used_key_bytes=state.used_key_bytes + body.used_key_bytes,
        drawn_key_bytes=state.drawn_key_bytes + body.drawn_key_bytes + (body.lost_key_bytes or 0),
    )


def _apply_recovery(state: LogState, entry: Entry, body: LogRecovered) -> LogState:
    if body.round_id_floor < state.last_round_id:
        raise LogError(f"round_id_floor={body.round_id_floor} is below last_round_id={state.last_round_id}")
    state = replace(_skip_round_ids(state, body.round_id_floor), recovery_term=entry.term, witness_entry=entry)
    if not body.is_forced:
        return state
    # A log without a job gets a version too, since hospitals may hold those of a lost one.
    jobs = {
        job_id: replace(
            job,
            closed_entries=(),
            version=ModelVersion(body.round_id_floor, entry.index, job.version.digest),
            version_entry=entry,
        )
        for job_id, job in (state.jobs or {UNNAMED_JOB_ID: JobState(last_round_id=body.round_id_floor)}).items()
    }
    return replace(
        state,
        jobs=jobs,
        version_entry=entry,
        abandoned_round_count=state.abandoned_round_count + len(state.closed_entries),
        forced_recovery_term=entry.term,
        forced_recovery_time=max(state.forced_recovery_time, entry.wall_time),
        privacy_costs=mark_costs_lost(state, state.privacy_costs),
    )


def mark_costs_lost(state: LogState, costs: PrivacyCosts) -> PrivacyCosts:
    """A site's ledger may be as old as this log, so the log names the sites that may have had further costs."""
    if roster := _get_roster_for_lost_costs(state):
        jobs = {job_id: job for job_id, job in state.jobs.items() if job_id in costs.jobs and costs.is_open(job_id)}
        costs = costs.add_lost_cohorts({key: job.cohort_ids or roster.hospital_ids for key, job in jobs.items()})
    return costs.end_jobs(costs.jobs, "lost")


def _add_lost_members(state: LogState, hospital_ids: Set[int]) -> PrivacyCosts:
    """A roster that follows a forced recovery before any saved round may be one that the lost rounds have had.

    The hospitals of those rounds offer it at the start of their sessions. A recovery gives each job a version whose
    round ID is above all earlier ones.
    """
    costs = state.privacy_costs
    if (roster := _get_roster_for_lost_costs(state)) is None or not (new_ids := hospital_ids - roster.hospital_ids):
        return costs
    cohorts = {
        job_id: {*cohort_ids, *new_ids}
        for job_id, job in state.jobs.items()
        if isinstance(cohort_ids := costs.jobs.get(job_id, JobCosts()).lost_cohort_ids, tuple)
        if job.cohort_ids is None and state.saved_round_id <= job.version.round_id
    }
    return costs.add_lost_cohorts(cohorts)


def _add_costs(state: LogState, costs: PrivacyCosts) -> PrivacyCosts:
    jobs = costs.jobs | state.privacy_costs.jobs
    if _get_roster_for_lost_costs(state):
        jobs |= {key: jobs[key].raise_budgets(item) for key, item in costs.jobs.items() if jobs[key].state == "lost"}
    return PrivacyCosts(jobs)


def _get_roster_for_lost_costs(state: LogState) -> Roster | None:
    """Return None before LOST_COSTS_CLUSTER_VERSION."""
    roster = None if state.signed_roster is None else state.signed_roster.roster
    return roster if roster is not None and roster.cluster_version >= LOST_COSTS_CLUSTER_VERSION else None
