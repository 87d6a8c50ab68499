"""Computes the report of `padsum plan` for cohorts, capacity groups or several jobs."""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from padsum.bench.job_report import UNIT_VALUE_COUNT
from padsum.errors import ConfigError
from padsum.formatting import MAX_NAMED_COUNT
from padsum.learning.job import JobSpec
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.masking.policy import Policy
from padsum.scheduling.admission import MIN_COHORT_FRACTION, KeyLoad
from padsum.scheduling.network import LIMITING_UTILIZATION
from padsum.scheduling.workload import Forecast, Workload, WorkloadJob, forecast_workload, scale_capacity

UPGRADE_FACTOR = 2
# A smaller gain is within the noise of the simulation.
MIN_UPGRADE_GAIN = 0.03


class JobPlan(msgspec.Struct, frozen=True):
    """`is_on_time` is None for an unpaced job. The other optional fields are None if no round of the job can fit."""

    name: str
    value_count: int
    cohort_size: int
    interval_s: float
    hospitals_without_budget: list[int]
    is_on_time: bool | None
    weighted_updates_per_hour: float = 0.0
    rounds_per_hour: float = 0.0
    fastest_cadence_s: float | None = None
    key_bytes_per_round: float | None = None
    mean_participants: float | None = None
    mean_holders: float | None = None


class Limit(msgspec.Struct, frozen=True):
    name: str
    utilization: float


class Upgrade(msgspec.Struct, frozen=True):
    """The result of multiplying the rate of `name` by `factor`."""

    name: str
    factor: float
    weighted_updates_per_hour: float
    paced_utilization: float


class WorkloadReport(msgspec.Struct, frozen=True):
    """`limits` are the busiest pools with all jobs, and `paced_limit` is the busiest for the paced jobs' demand."""

    hospital_count: int
    policy: Policy
    jobs: list[JobPlan]
    weighted_updates_per_hour: float
    paced_limit: Limit | None
    limits: list[Limit]
    upgrades: list[Upgrade]


def build_workload_report(workload: Workload, specs: Sequence[JobSpec], lifetime_cost: float) -> WorkloadReport:
    """`specs` has the settings of each job of `workload`. Each hospital may spend `lifetime_cost` on them."""
    for job in workload.jobs:
        if len(job.cohort_ids) < workload.policy.min_participants:
            raise ConfigError(
                f"the cohort of {job.name!r} has {len(job.cohort_ids)} hospitals, fewer than "
                f"min_participants={workload.policy.min_participants}"
            )
    forecast = forecast_workload(workload)
    remaining_costs, jobs = np.full(len(workload.rates), lifetime_cost), []
    for job, spec in zip(workload.jobs, specs, strict=True):
        cost = compute_cost_limit(spec.privacy.epsilon, spec.privacy.delta) if spec.privacy.enabled else 0.0
        cohort_ids = np.array(job.cohort_ids)
        has_budget = remaining_costs[cohort_ids] >= cost
        remaining_costs[cohort_ids[has_budget]] -= cost
        jobs.append(_describe_job(workload, job, forecast, cohort_ids[~has_budget].tolist()))
    return WorkloadReport(
        hospital_count=len(workload.rates),
        policy=workload.policy,
        jobs=jobs,
        weighted_updates_per_hour=_sum_updates(forecast),
        paced_limit=_describe_load(forecast.paced_loads[0]) if _get_paced_utilization(forecast) else None,
        limits=list(map(_describe_load, _select_limiting(forecast))),
        upgrades=_recommend_upgrades(workload, forecast),
    )


def _describe_job(workload: Workload, job: WorkloadJob, forecast: Forecast, short_ids: list[int]) -> JobPlan:
    is_on_time = False if job.interval_s else None
    plan = JobPlan(job.name, job.value_count, len(job.cohort_ids), job.interval_s, short_ids, is_on_time)
    if (item := forecast.jobs.get(job)) is None:
        return plan
    if job.interval_s:
        outages, dropout_count = workload.conditions.outages, workload.conditions.dropout_count
        eligible_count = len(job.cohort_ids) * (1 - (outages.time_fraction if outages else 0)) - dropout_count
        has_cohort = item.participant_count >= MIN_COHORT_FRACTION * eligible_count
        is_on_time = has_cohort and item.saved_fraction > 0 and item.rounds_per_s >= 1 / job.interval_s
    return msgspec.structs.replace(
        plan,
        is_on_time=is_on_time,
        weighted_updates_per_hour=_count_updates(job, forecast),
        rounds_per_hour=3600 * item.rounds_per_s,
        fastest_cadence_s=item.period_s,
        key_bytes_per_round=item.round_bytes,
        mean_participants=item.participant_count,
        mean_holders=item.holder_count,
    )


def _describe_load(load: KeyLoad) -> Limit:
    return Limit(load.description, load.utilization)


def _count_updates(job: WorkloadJob, forecast: Forecast) -> float:
    item = forecast.jobs[job]
    return 3600 * item.rounds_per_s * item.saved_fraction * item.participant_count * job.value_count / UNIT_VALUE_COUNT


def _sum_updates(forecast: Forecast) -> float:
    return sum(_count_updates(job, forecast) for job in forecast.jobs)


def _get_paced_utilization(forecast: Forecast) -> float:
    return max((load.utilization for load in forecast.paced_loads), default=0.0)


def _select_limiting(forecast: Forecast) -> list[KeyLoad]:
    return [load for load in forecast.loads if load.utilization >= LIMITING_UTILIZATION * forecast.loads[0].utilization]


def _recommend_upgrades(workload: Workload, forecast: Forecast) -> list[Upgrade]:
    """Simulate the busiest trunks, all devices or all links at a higher rate. Return what gains, the best first."""
    capacity = workload.capacity
    trunks = capacity.list_groups(())
    candidates: dict[str, Workload] = {}
    for load in forecast.loads:
        if len(candidates) == MAX_NAMED_COUNT or UPGRADE_FACTOR * load.utilization < forecast.loads[0].utilization:
            break
        if load.group is None:
            candidates["all links"] = replace(workload, rates=UPGRADE_FACTOR * workload.rates)
        else:
            is_device = load.group not in trunks
            factors = [UPGRADE_FACTOR if trunk == load.group else 1 for trunk in trunks]
            upgraded = scale_capacity(capacity, UPGRADE_FACTOR if is_device else 1, factors)
            candidates["all devices" if is_device else load.description] = replace(workload, capacity=upgraded)
    upgrades = []
    for name, candidate in candidates.items():
        result = forecast_workload(candidate)
        upgrades.append(Upgrade(name, UPGRADE_FACTOR, _sum_updates(result), _get_paced_utilization(result)))

    def compute_gains(upgrade: Upgrade) -> tuple[float, ...]:
        """Return the gain in updates, and then that in the paced jobs' margin."""
        update_gain = upgrade.weighted_updates_per_hour / max(_sum_updates(forecast), 1e-30) - 1
        paced_gain = _get_paced_utilization(forecast) / max(upgrade.paced_utilization, 1e-30) - 1
        if update_gain <= -MIN_UPGRADE_GAIN:
            return ()
        return tuple(gain if gain >= MIN_UPGRADE_GAIN else 0.0 for gain in (update_gain, paced_gain))

    return sorted((item for item in upgrades if any(compute_gains(item))), key=compute_gains, reverse=True)
