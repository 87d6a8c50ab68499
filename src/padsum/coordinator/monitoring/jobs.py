"""The part of the status that concerns one job."""

import time
from functools import lru_cache

from msgspec.structs import replace

from padsum.coordinator.lost_starts import describe_awaited_hospitals, find_reported_budget, may_have_run
from padsum.coordinator.status import FederationStatus, JobReport, Validation
from padsum.formatting import format_ids
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.protocol.costs import JobCosts
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import LogState
from padsum.protocol.messages import MAX_JOB_COUNT

# Its bisection takes about a millisecond, and most jobs' costs are the same as in the last status.
_compute_cached_epsilon = lru_cache(maxsize=MAX_JOB_COUNT)(compute_epsilon)


def choose_default_job(state: LogState) -> str:
    """Return the ID of the latest running job, or else of the latest unfinished one, or else of the latest."""
    return max(
        reversed(state.jobs), key=lambda key: (state.jobs[key].is_running, not state.jobs[key].is_ended), default=""
    )


def describe_job(
    status: FederationStatus, state: LogState, job_id: str, model_wall_time: float | None
) -> FederationStatus:
    """Return `status` with the fields of this job that follow from the log."""
    job, wall_time = state.get_job(job_id), time.time()
    changed_times = [
        item for item in (job.version_entry and job.version_entry.wall_time, job.scheduled_wall_time) if item
    ]
    return replace(
        status,
        job_id=job_id,
        job_status=job.status,
        version_round_id=job.version.round_id,
        closed_round_count=job.closed_round_count,
        round_interval_s=status.round_interval_s if job.interval_s is None else job.interval_s,
        version_age_s=max(wall_time - max(changed_times), 0) if changed_times else None,
        model_age_s=None if model_wall_time is None else max(wall_time - model_wall_time, 0),
    )


def add_progress(status: FederationStatus, leader: Leader, now: float) -> FederationStatus:
    """Return a result of `describe_job` with what only the leader knows of that job."""
    history = (job := leader.get_job(status.job_id)).history
    status = replace(
        status, field_bits=job.field_bits, is_job_finished=history is not None and history.model.is_finished
    )
    if history is not None and isinstance(history.model, GlobalModel):
        progress, costs = history.model.progress, leader.state.privacy_costs
        privacy = progress.job.privacy
        is_epsilon_bound = costs.jobs.get(progress.job_id, JobCosts()).state == "lost"
        is_epsilon_bound |= may_have_run(leader, status.policy, progress.job_id)
        lost_budget = max(progress.budget, find_reported_budget(leader, progress)) if is_epsilon_bound else 0.0
        job_cost = max(costs.get_job_cost(progress.job_id), lost_budget)
        epsilon = _compute_cached_epsilon(job_cost, privacy.delta) if privacy.enabled else None
        status = replace(status, job=progress, epsilon=epsilon, is_epsilon_bound=is_epsilon_bound)
    if status.replication.waiting_for:
        return status
    cause, reason = _describe_wait(status, leader, now)
    return replace(status, waiting_cause=cause, waiting_for=reason)


def build_report(status: FederationStatus, state: LogState, leader: Leader | None, now: float) -> JobReport:
    """Summarize the job that `status` describes."""
    job, progress = state.get_job(status.job_id), status.job
    report = JobReport(
        job_id=status.job_id,
        number=job.number,
        name=progress.job.name if progress else job.name,
        state="finished" if job.is_finished else str(status.job_state),
        hospital_ids=job.cohort_ids,
        interval_s=status.round_interval_s,
        weight=job.weight,
        saved_round_count=job.saved_round_count,
        waiting_cause=status.waiting_cause,
        waiting_for=status.waiting_for,
        epsilon=status.epsilon,
    )
    if progress is not None:
        report = replace(
            report,
            round_count=progress.round_count,
            remaining_round_count=progress.remaining_round_count,
            rejected_sum_count=progress.rejected_sums.count if progress.rejected_sums else 0,
            clipped_fraction=progress.clipped_fraction,
        )
        for latest in progress.evaluations[-1:]:
            validation = Validation(latest.mean_auc, latest.standard_error, latest.defined_label_count)
            report = replace(report, validation=validation)
    if leader is None or not job.is_running:
        return report
    if status.job_id not in leader.jobs:
        # No intervals are counted without the job's model, but any span of two contains a whole one.
        return replace(report, is_late=0 < 2 * status.round_interval_s < (status.version_age_s or 0))
    standing, wait = leader.get_standing(status.job_id, now), leader.jobs[status.job_id].wait
    return replace(
        report,
        is_late=standing.is_late,
        is_computing=wait is not None and wait.is_computing,
        on_time_interval_count=standing.on_time_interval_count,
        interval_count=standing.interval_count,
        key_share=standing.key_share,
    )


def _describe_wait(status: FederationStatus, leader: Leader, now: float) -> tuple[str, str]:
    if leader.storage_problem:
        return "replication", leader.storage_problem
    oldest = leader.get_job(status.job_id).round
    if oldest and oldest.closed_phase and (count := oldest.missing_witness_count):
        reason = f"round {oldest.plan.round_id} is saved once {count} more hospitals have stored its close"
        if unanswered_ids := oldest.closed_phase.witnesses.get_unanswered_ids():
            reason += f"; connected without an acknowledgement: {format_ids('hospital', unanswered_ids)}"
        return "round", reason
    if rounds := [item for item in status.active_rounds if item.job_id == status.job_id]:
        return "round", ", ".join(f"round {item.round_id} is {item.phase}" for item in rounds)
    if status.job_state is None:
        return "job", "no job has been started; run `padsum job start`"
    if status.job_state == "queued":
        if reason := describe_awaited_hospitals(leader, status.policy, status.job_id):
            return "job", reason
        return "job", "the job is queued until another ends; rounds.max_active_jobs sets the limit"
    if status.job_state == "paused" and (problem := leader.get_job(status.job_id).model_problem):
        return "job", f"the job is paused, because {problem}; `padsum job resume` tries again"
    if status.job_state != "running":
        return "job", "the job has finished" if status.is_job_finished else f"the job is {status.job_state}"
    if (job := leader.jobs.get(status.job_id)) is None:
        return "job", "the leader has not loaded the job's model"
    if job.wait is None:
        return "round", "the next round is opening"
    return job.wait.cause.value, job.wait.get_reason(now)
