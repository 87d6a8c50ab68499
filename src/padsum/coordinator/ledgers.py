"""What the hospitals' privacy ledgers know of the rounds, revisions and jobs that a forced recovery has lost."""

from padsum.coordinator.requests import JobStateError
from padsum.learning.progress import JobProgress
from padsum.protocol.leader.machine import Leader
from padsum.protocol.messages import LedgerSummary


def collect_summaries(leader: Leader) -> dict[int, LedgerSummary]:
    """Return the connected hospitals' summaries by ID. Without a forced recovery the log lacks nothing."""
    if not leader.state.forced_recovery_term:
        return {}
    sessions = {member_id: leader.sessions.get_session(member_id) for member_id in leader.sessions.member_ids}
    return {key: item.status.ledger for key, item in sessions.items() if item and item.status and item.status.ledger}


def add_lost_costs(leader: Leader, progress: JobProgress) -> JobProgress:
    """Return `progress` with at least the costs that the hospitals have charged for its job."""
    costs = {key: item.costs for key, item in collect_summaries(leader).items() if item.job_id == progress.job_id}
    settled = progress.charge_unsaved_rounds(leader.state.job_closed_round_count)
    raised = settled.raise_costs(costs)
    return progress if raised == settled else raised


def check_revision(leader: Leader, progress: JobProgress, min_participants: int) -> None:
    """Raise JobStateError if so many hospitals have accepted a later revision that no round could open."""
    summaries = collect_summaries(leader).values()
    revisions = [item.revision for item in summaries if item.job_id == progress.job_id]
    later_count = sum(revision > progress.revision for revision in revisions)
    if later_count and len(leader.sessions.member_ids) - later_count < min_participants:
        raise JobStateError(
            f"a recovery has returned job {progress.job.name!r} to revision={progress.revision}, but {later_count} "
            f"hospitals have accepted up to revision={max(revisions)}; first repeat the lost changes, such as a "
            "lowered epsilon, with `padsum job update`"
        )
