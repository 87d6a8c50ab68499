"""What orders round logs. Their work is the saved rounds and changes of all jobs, and forced recoveries."""

from padsum.protocol.log import Entry, LogRecovered, LogState, RosterChanged, RoundClosed, RoundSaved
from padsum.replication.messages import EntrySummary, Lineage
from padsum.replication.records import LogPosition


def build_lineage(
    state: LogState, head_state: LogState, missing: EntrySummary | None, has_configured_job: bool
) -> Lineage:
    """`state` is the committed one, and `head_state` includes the later entries."""
    return Lineage(
        last_model_entry=_get_work(state, has_configured_job),
        head_model_position=_get_work(head_state, has_configured_job).position,
        rank=_get_rank(state),
        last_rank=_get_rank(head_state),
        recovery=get_recovery(head_state),
        # Hospitals accept only rising versions, so the log that they have followed last has the highest saved round.
        saved_id=head_state.saved_round_id,
        missing=missing,
    )


def build_entry_summary(entry: Entry) -> EntrySummary:
    match entry.body:
        case RoundClosed(round_id) | RoundSaved(round_id) | LogRecovered(round_id):
            pass
        case _:
            round_id = 0
    return EntrySummary(LogPosition(entry.index, entry.entry_hash), entry.term, round_id, entry.wall_time)


def get_recovery(state: LogState) -> EntrySummary:
    """A state of release 0.3.0 or earlier lacks the recovery's time. That of the last version is its upper bound."""
    wall_time = state.forced_recovery_time
    if state.forced_recovery_term and not wall_time and state.version_entry is not None:
        wall_time = state.version_entry.wall_time
    return EntrySummary(LogPosition(), state.forced_recovery_term, state.last_round_id, wall_time)


def _get_rank(state: LogState) -> tuple[float, ...]:
    """Hospitals also hold closed rounds and rosters. A restored leader may repeat a roster, at a later time."""
    entry = state.witness_entry
    if entry is not None and isinstance(entry.body, RosterChanged):
        return state.closed_round_count, entry.body.signed_roster.roster.version, -entry.wall_time
    return (state.closed_round_count,)


def get_work_entry(state: LogState, has_configured_job: bool) -> Entry | None:
    """A leader starts the configured job in any empty log, so that entry is no work."""
    entry = state.version_entry
    return None if entry is None or (has_configured_job and entry.index == state.first_job_index) else entry


def _get_work(state: LogState, has_configured_job: bool) -> EntrySummary:
    entry = get_work_entry(state, has_configured_job)
    return EntrySummary() if entry is None else build_entry_summary(entry)
