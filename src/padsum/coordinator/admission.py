"""Whether the federation can run a job. A check raises ConfigError, or returns warnings for the operator."""

import asyncio
import contextlib
from collections.abc import Iterable, Set

import numpy as np

from padsum.clock import get_monotonic_time
from padsum.coordinator.key_fit import KeyCapacity, capture_key_capacity
from padsum.errors import ConfigError
from padsum.formatting import format_ids
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.accounting import describe_lifetime_shortage
from padsum.learning.privacy.lifetime import can_select_patients
from padsum.learning.progress import JobProgress
from padsum.masking.layout import choose_round_field
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS, Policy
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import JobSchedule
from padsum.protocol.messages import BudgetReport
from padsum.scheduling.admission import JobDemand
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import RATE_SETTLING_S

MAX_LISTED_HOSPITAL_COUNT = 20
RECHECK_INTERVAL_S = 1.0


class Admission:
    def __init__(self, leader: Leader, policy: Policy, settings: RoundSettings) -> None:
        self._leader, self._policy, self._settings = leader, policy, settings
        self._key_check_lock = asyncio.Lock()
        # By job ID, between `check_start` and `end_start`. No hospital has reserved their budgets yet.
        self._starting_jobs: dict[str, JobProgress] = {}
        # By job ID, from its last check. It counts until the job has planned a round.
        self._estimated_demands: dict[str, JobDemand] = {}

    async def check_start(self, model: GlobalModel, schedule: JobSchedule) -> tuple[list[str], list[str]]:
        """Also return a note on each check that has passed."""
        job, sessions = model.job, self._leader.sessions
        roster_ids = sessions.roster.hospital_ids
        warnings, notes = check_cohort(job, roster_ids, self._policy), []
        check_cohort_differences(job, [progress.job for progress in self._list_jobs()], roster_ids)
        choose_round_field(model.task, len(cohort_ids := select_cohort(job, roster_ids)))
        if not (budget_warnings := self._check_budgets(model.progress, 0.0)) and job.privacy.enabled:
            count = len(cohort_ids & sessions.budgets.keys())
            notes.append(f"Of its {len(cohort_ids)} hospitals, {count} are connected and have the privacy budget.")
        self._starting_jobs[model.job_id] = model.progress
        if (key_warnings := await self._check_key(model.progress, schedule)) is None:
            notes.append("The key links have not shown their rates yet, so it is unknown whether the job fits.")
        elif not key_warnings:
            count = sum(item.is_running for item in self._leader.state.jobs.values())
            notes.append(f"It fits the key links{f', beside {count} running' if count else ''}.")
        return warnings + budget_warnings + (key_warnings or []), notes

    def end_start(self, job_id: str) -> None:
        self._starting_jobs.pop(job_id, None)
        for key in self._estimated_demands.keys() - self._starting_jobs.keys() - self._leader.state.jobs.keys():
            del self._estimated_demands[key]

    async def check_update(self, previous: GlobalModel, model: GlobalModel) -> list[str]:
        warnings, job = [], self._leader.state.get_job(model.job_id)
        if model.progress.budget > previous.progress.budget:
            warnings += self._check_budgets(model.progress, 0.0 if job.status == "queued" else previous.progress.budget)
        if model.job.bits > previous.job.bits or model.job.block_count < previous.job.block_count:
            warnings += await self._check_key(model.progress, job.schedule) or []
        return warnings

    async def check_schedule(self, job_id: str) -> list[str]:
        """The schedule is already committed, so this only warns."""
        for progress in self._list_jobs():
            try:
                if progress.job_id == job_id and not progress.is_finished:
                    return await self._check_key(progress, self._leader.state.get_job(job_id).schedule) or []
            except ConfigError as error:
                return [str(error)]
        return []

    def _list_jobs(self) -> list[JobProgress]:
        """Return the jobs that the leader serves, in the order of the log, and then those that are starting."""
        jobs = filter(None, map(self._leader.jobs.get, self._leader.state.jobs))
        models = (job.history and job.history.model for job in jobs)
        served_jobs = {model.job_id: model.progress for model in models if isinstance(model, GlobalModel)}
        return list((served_jobs | self._starting_jobs).values())

    async def _check_key(self, progress: JobProgress, schedule: JobSchedule) -> list[str] | None:
        """Return None if the links' capacity is unknown. While their rates settle, only a job that fits returns."""
        interval_s = self._settings.interval_s if schedule.interval_s is None else schedule.interval_s
        deadline = get_monotonic_time() + RATE_SETTLING_S
        while get_monotonic_time() < min(self._leader.stock.get_settling_time(), deadline):
            with contextlib.suppress(ConfigError):
                if (warnings := await self._check_capacity(progress, interval_s, ignores_bounds=True)) in ([], None):
                    return warnings
            await asyncio.sleep(RECHECK_INTERVAL_S)
        return await self._check_capacity(progress, interval_s, ignores_bounds=False)

    async def _check_capacity(
        self, progress: JobProgress, interval_s: float, *, ignores_bounds: bool
    ) -> list[str] | None:
        """Unless it `ignores_bounds`, a rate that is only a lower bound causes no refusal and no warning."""
        # Each check counts the earlier ones, and parallel threads would only take the GIL from the leader.
        async with self._key_check_lock:
            if (capacity := capture_key_capacity(self._leader, self._policy, self._settings)) is None:
                return None
            if ignores_bounds or not np.any(capacity.is_lower_bound):
                return await self._check_fit(capacity, progress, interval_s)
            with contextlib.suppress(ConfigError):
                if not await self._check_fit(capacity, progress, interval_s):
                    return []
            return await self._check_fit(capacity.remove_lower_bounds(), progress, interval_s) or None

    async def _check_fit(self, capacity: KeyCapacity, progress: JobProgress, interval_s: float) -> list[str]:
        other_demands = self._list_demands(progress.job_id)
        demand, warning = await asyncio.to_thread(capacity.check_fit, progress.job, interval_s, other_demands, progress)
        if demand is not None:
            self._estimated_demands[progress.job_id] = demand
        return [warning] if warning else []

    def _list_demands(self, excluded_job_id: str) -> list[JobDemand]:
        """Return those of the jobs that run or are starting."""
        state, starting_jobs = self._leader.state, self._starting_jobs
        demands = {
            job_id: demand
            for job_id, demand in self._estimated_demands.items()
            if state.get_job(job_id).is_running or (job_id in starting_jobs and job_id not in state.jobs)
        }
        for job_id, job in self._leader.jobs.items():
            if (scheduler := job.scheduler).key_demand is not None:
                demands[job_id] = JobDemand(scheduler.key_demand, scheduler.period_s, scheduler.settings.interval_s)
        return [demand for job_id, demand in demands.items() if job_id != excluded_job_id]

    def _check_budgets(self, progress: JobProgress, reserved_cost: float) -> list[str]:
        """Each member has reserved `reserved_cost` for this job already."""
        state, sessions = self._leader.state, self._leader.sessions
        cohort_ids = select_cohort(progress.job, sessions.roster.hospital_ids)
        budgets = {key: sessions.budgets[key] for key in cohort_ids & sessions.budgets.keys()}
        costs = {key: _get_remaining_cost(budget, progress.job) + reserved_cost for key, budget in budgets.items()}
        for other in self._list_jobs():
            job = state.get_job(other.job_id)
            for key in () if other.job_id == progress.job_id else select_cohort(other.job, costs.keys()):
                if _have_separate_budgets(budgets[key], progress.job, other.job):
                    continue
                if (job.status == "queued" or other.job_id in self._starting_jobs) and other.budget <= costs[key]:
                    costs[key] -= other.budget
                elif job.is_finished and not reserved_cost and state.privacy_costs.is_open(other.job_id):
                    # The start of this job releases what that one has not spent.
                    costs[key] += max(other.budget - other.spent_cost, 0.0)
        if not (short_ids := sorted(key for key, cost in costs.items() if progress.budget > max(cost, 0.0))):
            return []
        hospitals = format_ids("hospital", short_ids, MAX_LISTED_HOSPITAL_COUNT)
        message = f"{hospitals} cannot contribute: {describe_lifetime_shortage(progress, min(costs.values()))}"
        if len(cohort_ids) - len(short_ids) < self._policy.min_participants:
            raise ConfigError(message)
        return [message]


def _is_charged_per_patient(budget: BudgetReport, job: JobSpec) -> bool:
    return can_select_patients(job) and job.dataset in budget.dataset_costs


def _get_remaining_cost(budget: BudgetReport, job: JobSpec) -> float:
    return budget.dataset_costs[job.dataset] if _is_charged_per_patient(budget, job) else budget.remaining_cost


def _have_separate_budgets(budget: BudgetReport, job: JobSpec, other: JobSpec) -> bool:
    return job.dataset != other.dataset and all(_is_charged_per_patient(budget, item) for item in (job, other))


def select_cohort(job: JobSpec, roster_ids: Set[int]) -> Set[int]:
    return roster_ids & (job.cohort_ids or roster_ids)


def check_cohort(job: JobSpec, roster_ids: Set[int], policy: Policy) -> list[str]:
    if job.cohort_ids is None:
        return []
    if unknown_ids := sorted(job.cohort_ids - roster_ids):
        hospitals = format_ids("hospital", unknown_ids, MAX_LISTED_HOSPITAL_COUNT)
        raise ConfigError(f"job.hospital_ids has {hospitals}, which `padsum member list` does not show")
    size = f"job.hospital_ids has {len(job.cohort_ids)} hospitals"
    if len(job.cohort_ids) < policy.min_participants:
        raise ConfigError(f"{size}, but a round needs policy.min_participants={policy.min_participants}")
    if len(job.cohort_ids) == policy.min_participants:
        return [f"{size}, which is policy.min_participants. No round can run while one of them is absent."]
    return []


def check_cohort_differences(job: JobSpec, other_jobs: Iterable[JobSpec], roster_ids: Set[int]) -> None:
    """Without noise, the difference of two sums for one model is the sum over the hospitals that only one has.

    Hospitals enforce this themselves, also against jobs that the leader no longer serves, and the earlier members of a
    default cohort.
    """
    cohort_ids = select_cohort(job, roster_ids)
    for other in () if job.privacy.enabled else other_jobs:
        count = len(cohort_ids ^ (other.cohort_ids or roster_ids))
        if not other.privacy.enabled and 0 < count < MIN_HONEST_PARTICIPANTS:
            raise ConfigError(
                f"this job and job {other.name!r} have privacy.enabled=false, and their cohorts differ by {count} "
                f"hospitals, whose updates the two sums would reveal; use the same hospital_ids, or ones that differ "
                f"by at least {MIN_HONEST_PARTICIPANTS}"
            )
