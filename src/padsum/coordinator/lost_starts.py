"""Decides whether a job that a recovered log has as queued may have run or changed in the entries that are lost.

Such a job never starts. Its stop marks its costs as "lost", which the status and the sites' accounts then follow as for
any job that a recovery has ended. A job that an operator has updated or stopped in those entries never starts either.
See journal/decisions/queued-jobs-after-recovery.md.
"""

from collections.abc import Set

from padsum.learning.progress import JobProgress
from padsum.masking.policy import Policy
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import CostsMigrated, JobState, LogRecovered, LogState
from padsum.protocol.log_transitions import mark_costs_lost


def is_recovered(job: JobState) -> bool:
    """Return whether the job's model has not changed since a forced recovery."""
    return job.version_entry is not None and isinstance(job.version_entry.body, LogRecovered)


def is_recovered_in_queue(job: JobState) -> bool:
    return job.status == "queued" and is_recovered(job)


def has_lost_start(leader: Leader, job_id: str, witnessed_ids: Set[str]) -> bool:
    """Return whether a hospital has an account of this queued job, or a model version, as for `witnessed_ids`."""
    if not is_recovered_in_queue(leader.state.get_job(job_id)):
        return False
    is_reported = any(job_id in report.lost_budgets for report in leader.sessions.budgets.values())
    return is_reported or job_id in witnessed_ids or job_id in leader.state.privacy_costs.jobs


def has_lost_change(leader: Leader, job_id: str) -> bool:
    """Return whether a hospital has seen a stop or a later revision of this queued job. It needs the job's model."""
    if not is_recovered_in_queue(leader.state.get_job(job_id)) or job_id not in leader.jobs:
        return False
    revisions = (report.offered_revisions.get(job_id, 0) for report in leader.sessions.budgets.values())
    return any(revision is None or revision > leader.jobs[job_id].model.revision for revision in revisions)


def must_end(leader: Leader, policy: Policy, job_id: str, witnessed_ids: Set[str]) -> bool:
    """A changed job stays queued until it is known whether it has also run, which decides its costs."""
    is_changed = has_lost_change(leader, job_id) and not count_awaited_hospitals(leader, policy, job_id)
    return is_changed or has_lost_start(leader, job_id, witnessed_ids)


def count_awaited_hospitals(leader: Leader, policy: Policy, job_id: str) -> int:
    """Return how many more members must report before the lack of a known start shows that this queued job has not run.

    The silent ones must be too few for a round, and the others enough for one, since the silent ones may refuse.
    Removed hospitals count as silent while any member is, since the roster does not tell when they were removed.
    """
    job, sessions = leader.state.get_job(job_id), leader.sessions
    if not is_recovered_in_queue(job):
        return 0
    member_ids, min_count = set(filter(job.has_member, sessions.member_ids)), policy.min_participants
    issued_count = sum(map(job.has_member, range(sessions.roster.next_hospital_id)))
    required_count = min(max(issued_count - min_count + 1, min_count), len(member_ids))
    return max(required_count - len(member_ids & sessions.budgets.keys()), 0)


def may_have_run(leader: Leader, policy: Policy, job_id: str, witnessed_ids: Set[str] = frozenset()) -> bool:
    return has_lost_start(leader, job_id, witnessed_ids) or count_awaited_hospitals(leader, policy, job_id) > 0


def describe_awaited_hospitals(leader: Leader, policy: Policy, job_id: str) -> str:
    """Return an empty string if the job awaits none."""
    if not (count := count_awaited_hospitals(leader, policy, job_id)):
        return ""
    return (
        f"job {leader.state.jobs[job_id].number} may have run in the log that `padsum recover` has given up, and waits "
        f"for {count} more of its hospitals to connect and show that it has not; start them, or run `padsum job stop`, "
        "and start it as a new job"
    )


def find_reported_budget(leader: Leader, progress: JobProgress) -> float:
    """Return the highest budget that a hospital has admitted for a revision after `progress`, or 0."""
    admissions = filter(None, (report.lost_budgets.get(progress.job_id) for report in leader.sessions.budgets.values()))
    logged_budget = leader.state.privacy_costs.jobs.get(progress.job_id, JobCosts()).reported_budget or 0.0
    return max([logged_budget, *(budget for revision, budget in admissions if revision > progress.revision)])


def build_lost_costs(state: LogState, job_id: str, budget: float = 0.0) -> CostsMigrated:
    """Return the entry that precedes the stop of a queued job that may have run.

    `budget` is that of its model, if any remains. A site that returns after the job's eviction gets no offer with it.
    """
    return CostsMigrated(mark_costs_lost(state, PrivacyCosts({job_id: JobCosts(budget=budget)})))
