"""Logs the budgets of the jobs that a forced recovery has ended, so that they outlive the models and the sessions."""

import logging
from collections import Counter
from collections.abc import Callable

from padsum.coordinator.lost_starts import find_reported_budget
from padsum.coordinator.requests import ReportedUpdates
from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel
from padsum.masking.policy import Policy
from padsum.protocol.costs import LOST_COSTS_CLUSTER_VERSION, JobCosts, PrivacyCosts
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import CostsMigrated

INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


async def log_lost_budgets(term: LeaderTerm, is_log_verified: Callable[[], bool]) -> None:
    """Commit each one that exceeds the log's, until cancelled."""
    while True:
        can_commit = term.leader.sessions.roster.cluster_version >= LOST_COSTS_CLUSTER_VERSION and is_log_verified()
        if can_commit and (jobs := _collect_higher_budgets(term.leader)):
            try:
                await term.commit_change(CostsMigrated(PrivacyCosts(jobs)))
            except (OSError, PadsumError) as error:
                logger.warning("cannot log the budgets of job_ids=%s yet: %s", sorted(jobs), error)
        await term.jobs_changed.wait(INTERVAL_S)


def collect_reported_updates(leader: Leader, policy: Policy, job_id: str) -> ReportedUpdates:
    reports, job = leader.sessions.budgets, leader.state.get_job(job_id)
    counts = Counter(budget for report in reports.values() if (budget := report.updated_budgets.get(job_id)))
    confirmed = {budget for budget, count in counts.items() if count > policy.collusion_threshold}
    costs = leader.all_costs.get(job_id, JobCosts("lost"))
    # A job that a lost update has ended in the queue is closed without a round.
    may_lack_update = costs.state == "lost" or bool(leader.state.forced_recovery_term and not costs.splits)
    silent_ids = set(filter(job.has_member, leader.sessions.member_ids)) - reports.keys()
    return ReportedUpdates(confirmed, len(silent_ids) * may_lack_update, counts.keys() - confirmed)


def _collect_higher_budgets(leader: Leader) -> dict[str, JobCosts]:
    jobs = {}
    for job_id, job in leader.jobs.items():
        logged = leader.state.privacy_costs.jobs.get(job_id, JobCosts())
        if logged.state == "lost" and isinstance(job.model, GlobalModel):
            progress = job.model.progress
            costs = JobCosts("lost", progress.budget, reported_budget=find_reported_budget(leader, progress))
            if logged.raise_budgets(costs) != logged:
                jobs[job_id] = costs
    return jobs
