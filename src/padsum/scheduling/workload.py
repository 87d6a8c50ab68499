"""The rounds that several jobs get from one key network (journal/decisions/holder-prices.md).

The real allocator and planners run on modelled links, which shows what a mean round of each job takes from each pool.
The pools' rates are then shared as the allocator does. To keep that run short for any mix, each job's rounds are made
smaller or larger, and correspondingly more or less frequent, so that each job has a few per CYCLE_S.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from padsum.masking.policy import Policy
from padsum.scheduling.admission import JobDemand, KeyLoad, build_empty_network, compute_paced_load, estimate_demand
from padsum.scheduling.budget import Conditions
from padsum.scheduling.capacity import SharedCapacity
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.network import Floats, Indexes, Network
from padsum.scheduling.reservations import KeyDemand, KeyPools
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.shares import compute_served_fractions
from padsum.scheduling.simulation import Dropouts, Environment, SimulatedJob, SimulatedRound, Simulation

CYCLE_S = 8.0
ROUND_S = CYCLE_S / 12
UNPACED_ROUNDS_PER_CYCLE = 3
# A job whose simulated rounds take more of the time is simulated again with larger ones.
MAX_BUSY_FRACTION = 0.9
# Large mixes average over many rounds in each cycle, so they need fewer cycles. The first third is a warm-up.
SIMULATED_UPDATE_COUNT = 6000
MIN_CYCLE_COUNT, MAX_CYCLE_COUNT = 3, 18
# Paced jobs are simulated at no more than this utilization, at which all get their rounds. Without unpaced jobs they
# are simulated at no less either, since they would otherwise spend the surplus on spares.
PACED_UTILIZATION = 0.8
# The rates and the pads are scaled to this median link rate, at which whole bytes do not matter.
SIMULATED_RATE = 1e7


@dataclass(frozen=True, eq=False)
class WorkloadJob:
    """`first_sizer` is for the wider field of a leader's first round. Key is usable for `usable_lifetime_s`."""

    name: str
    value_count: int
    sizer: PadSizer
    first_sizer: PadSizer
    usable_lifetime_s: float
    cohort_ids: Sequence[int]
    interval_s: float
    weight: float


@dataclass(frozen=True)
class JobForecast:
    """Means over the job's rounds. With all key to itself, it could have one per `period_s`."""

    period_s: float
    rounds_per_s: float
    saved_fraction: float
    participant_count: float
    holder_count: float
    round_bytes: float


@dataclass(frozen=True)
class Forecast:
    """`jobs` lacks those whose round never fits. The loads, of the busiest link and each group, descend."""

    jobs: dict[WorkloadJob, JobForecast]
    paced_loads: list[KeyLoad]
    loads: list[KeyLoad]


@dataclass(frozen=True)
class Workload:
    """`rates` is the symmetric matrix of the links' rates."""

    rates: Floats
    capacity: SharedCapacity
    policy: Policy
    conditions: Conditions
    jobs: Sequence[WorkloadJob]

    @property
    def hub_count(self) -> int:
        hub_count = int(np.flatnonzero(np.triu(self.rates).any(axis=1)).max(initial=0)) + 1
        return hub_count + (hub_count == len(self.rates) - 1)

    def build_network(self, usable_lifetime_s: float) -> Network:
        ids = range(len(self.rates))
        network = build_empty_network(
            ids, self.rates[:, : self.hub_count], self.capacity.list_groups(ids), usable_lifetime_s
        )
        return replace(network, is_split=network.rates > 0) if self.conditions.has_split_pools else network


def forecast_workload(workload: Workload) -> Forecast:
    if not (demands := _estimate_demands(workload)):
        return Forecast({}, [], [])
    network = workload.build_network(CYCLE_S)
    pools = KeyPools(network)
    size_factors = _choose_size_factors(network, demands)
    rounds, duration_s = _simulate_rounds(workload, size_factors)
    # Rounds in separate regions are more frequent than one proposal predicts. Key must limit them, not ROUND_S.
    if busy_jobs := [job for job in demands if len(rounds[job]) * ROUND_S > MAX_BUSY_FRACTION * duration_s]:
        for job in busy_jobs:
            size_factors[job] *= len(rounds[job]) / (UNPACED_ROUNDS_PER_CYCLE * duration_s / CYCLE_S)
        rounds, duration_s = _simulate_rounds(workload, size_factors)
    # By job: the pools that its rounds use, and the mean bytes per round from each.
    loads: dict[WorkloadJob, tuple[Indexes, Floats]] = {}
    drawn_bytes = np.zeros_like(pools.rates)
    for job, demand in demands.items():
        pool_bytes = np.zeros_like(pools.rates)
        for key_demand in [KeyDemand(item.layout, item.pad_bytes) for item in rounds[job]] or [demand.key_demand]:
            indexes, debit_bytes = pools.list_debits(key_demand)
            pool_bytes[indexes] += debit_bytes / max(len(rounds[job]), 1)
        loads[job] = np.flatnonzero(pool_bytes), pool_bytes[pool_bytes > 0]
        drawn_bytes += pool_bytes * len(rounds[job]) * size_factors[job]
    # A slow link's single pads may exceed what it generates in so short a run.
    rates = np.maximum(pools.rates, np.maximum(drawn_bytes / duration_s, 1e-30))
    periods_s = {job: float((load / rates[indexes]).max()) for job, (indexes, load) in loads.items()}

    free_rates, forecasts = rates.copy(), {}

    def serve_jobs(asked_rates: dict[WorkloadJob, float], weights: list[float]) -> list[KeyLoad]:
        """Share `free_rates` among jobs that ask for these rounds per second. Return what they ask of the pools."""
        asked = [(loads[job][0], loads[job][1] * rate) for job, rate in asked_rates.items()]
        fractions = compute_served_fractions(asked, np.array(weights), free_rates)
        asked_bytes = np.zeros_like(rates)
        for job, (indexes, load), fraction in zip(asked_rates, asked, fractions.tolist(), strict=True):
            asked_bytes[indexes] += load
            free_rates[indexes] -= fraction * load
            forecasts[job] = _summarize_rounds(rounds[job], demands[job], periods_s[job], fraction * asked_rates[job])
        return _list_loads(network, asked_bytes / rates)

    paced_rates = {job: 1 / job.interval_s for job in loads if job.interval_s}
    paced_loads = serve_jobs(paced_rates, [job.weight for job in paced_rates])
    # Each job's mean round suits the shares that the jobs have had, since their holders avoid each other's pools.
    unpaced_rates = {job: 1 / periods_s[job] for job in loads if not job.interval_s}
    serve_jobs(
        unpaced_rates, [max(len(rounds[job]), 1) * size_factors[job] * loads[job][1].sum() for job in unpaced_rates]
    )
    return Forecast(forecasts, paced_loads, _list_loads(network, 1 - free_rates / rates))


def scale_capacity(capacity: SharedCapacity, site_factor: float, trunk_factors: Sequence[float]) -> SharedCapacity:
    trunks = tuple(
        msgspec.structs.replace(trunk, bytes_per_s=trunk.bytes_per_s * factor)
        for trunk, factor in zip(capacity.trunks, trunk_factors, strict=True)
    )
    return SharedCapacity(capacity.site_bytes_per_s and capacity.site_bytes_per_s * site_factor, trunks)


def _estimate_demands(workload: Workload) -> dict[WorkloadJob, JobDemand]:
    demands = {}
    for job in workload.jobs:
        network, settings = workload.build_network(job.usable_lifetime_s), RoundSettings(interval_s=job.interval_s)
        first_demand, demand = (
            estimate_demand(network, workload.policy, settings, sizer, job.cohort_ids)
            for sizer in (job.first_sizer, job.sizer)
        )
        if first_demand and demand:
            demands[job] = demand
    return demands


def _choose_size_factors(network: Network, demands: dict[WorkloadJob, JobDemand]) -> dict[WorkloadJob, float]:
    """Return the size of each job's simulated rounds relative to its real ones."""
    utilization = max(compute_paced_load(network, demands.values()).utilization, 1e-30)
    unpaced_weight = sum(job.weight for job in demands if not job.interval_s)
    simulated_utilization = min(utilization, PACED_UTILIZATION) if unpaced_weight else PACED_UTILIZATION
    free_s = (1 - simulated_utilization) * CYCLE_S / UNPACED_ROUNDS_PER_CYCLE
    return {
        job: simulated_utilization / utilization * CYCLE_S / job.interval_s
        if job.interval_s
        else job.weight / unpaced_weight * free_s / demand.period_s
        for job, demand in demands.items()
    }


def _simulate_rounds(
    workload: Workload, size_factors: dict[WorkloadJob, float]
) -> tuple[dict[WorkloadJob, list[SimulatedRound]], float]:
    """Return each job's rounds after the warm-up, at their real size, and the time in which they opened."""
    conditions, capacity = workload.conditions, workload.capacity
    scale = SIMULATED_RATE / float(np.median(workload.rates[workload.rates > 0]))

    def scale_sizer(sizer: PadSizer, factor: float) -> PadSizer:
        return lambda *counts: math.ceil(sizer(*counts) * factor * scale)

    environment = Environment(
        workload.rates * scale,
        lifetime_s=1e9,
        training_s=0.0,
        round_s=ROUND_S,
        report_interval_s=CYCLE_S / 8,
        dropouts=(Dropouts(conditions.dropout_count, duration_s=0.0),),
        outages=conditions.outages and replace(conditions.outages, duration_s=CYCLE_S),
        has_split_pools=conditions.has_split_pools,
        hub_count=workload.hub_count,
        min_step_s=CYCLE_S / 16,
        capacity=scale_capacity(capacity, scale, [scale] * len(capacity.trunks)),
    )
    jobs = [
        SimulatedJob(
            job.name, scale_sizer(job.sizer, factor), CYCLE_S * bool(job.interval_s), job.weight, job.cohort_ids
        )
        for job, factor in size_factors.items()
    ]
    cycle_count = SIMULATED_UPDATE_COUNT // sum(len(job.cohort_ids) for job in size_factors)
    cycle_count = min(max(cycle_count, MIN_CYCLE_COUNT), MAX_CYCLE_COUNT)
    simulation = Simulation(workload.policy, RoundSettings(), jobs, environment)
    simulation.run_until(lambda _: simulation.now >= cycle_count * CYCLE_S)
    warm_up_s = cycle_count // 3 * CYCLE_S
    rounds = {
        job: [
            replace(
                item, pad_bytes=round(item.pad_bytes / factor / scale), drawn_bytes=item.drawn_bytes / factor / scale
            )
            for item in simulation.rounds
            if item.job_name == job.name and item.opened_at >= warm_up_s
        ]
        for job, factor in size_factors.items()
    }
    return rounds, simulation.now - warm_up_s


def _summarize_rounds(
    rounds: list[SimulatedRound], demand: JobDemand, period_s: float, rounds_per_s: float
) -> JobForecast:
    if not (saved_rounds := [item for item in rounds if item.participant_ids]):
        layout, round_bytes = demand.key_demand.layout, demand.key_demand.total_bytes
        counts = len(layout.contributor_ids), len(layout.holder_ids)
        return JobForecast(period_s, rounds_per_s, 0.0 if rounds else 1.0, *counts, round_bytes)
    return JobForecast(
        period_s,
        rounds_per_s,
        saved_fraction=len(saved_rounds) / len(rounds),
        participant_count=float(np.mean([len(item.participant_ids) for item in saved_rounds])),
        holder_count=float(np.mean([len(item.layout.holder_ids) for item in rounds])),
        round_bytes=float(np.mean([item.drawn_bytes for item in rounds])),
    )


def _list_loads(network: Network, utilizations: Floats) -> list[KeyLoad]:
    link_utilizations, group_utilizations = np.split(utilizations, [network.rates.size])
    loads = [KeyLoad(float(link_utilizations.max()), None)]
    loads += map(KeyLoad, group_utilizations.tolist(), network.group_index.groups)
    return sorted(loads, key=lambda load: -load.utilization)
