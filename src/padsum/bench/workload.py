"""A scenario as the planners see it: its links, its capacity groups, its jobs and its hospitals' failures."""

import numpy as np

from padsum.bench.jobs import ScenarioJob, list_jobs
from padsum.bench.provision import build_federation
from padsum.bench.scenario import Scenario
from padsum.bench.seeding import Stream, create_generator
from padsum.bench.synthetic import draw_link_rates
from padsum.config.federation import Federation
from padsum.config.toml import build_table, convert_table, merge_tables
from padsum.keys.job_sizes import create_workload_job
from padsum.learning.job import JobSpec, create_vector_job
from padsum.scheduling.budget import Conditions
from padsum.scheduling.network import Floats
from padsum.scheduling.simulation import Outages
from padsum.scheduling.workload import Workload

OUTAGE_ACTIONS = ("kill", "pause", "partition")


def build_scenario_federation(scenario: Scenario) -> Federation:
    return build_federation(scenario, build_table(create_vector_job(1)), f"scenario {scenario.name!r}")


def build_vector_spec(scenario: Scenario, job: ScenarioJob) -> JobSpec:
    table = merge_tables(build_table(create_vector_job(job.parameters)), scenario.job)
    return convert_table(table | {"name": job.name, "hospital_ids": job.hospital_ids}, JobSpec, f"job {job.name!r}")


def build_workload(scenario: Scenario) -> Workload:
    """All jobs count as running at once. Only repeated outages and permanent changes of link rates are modelled."""
    key, policy = scenario.key, build_scenario_federation(scenario).get_policy()
    rates = draw_link_rates(scenario)
    rates[scenario.hub_count :] = 0
    _apply_rate_faults(scenario, rates)
    dropout_count = sum(dropout.count for dropout in scenario.dropouts)
    conditions = Conditions(dropout_count, outages=_summarize_outages(scenario), has_split_pools=key.standard_only)
    jobs = [
        create_workload_job(
            build_vector_spec(scenario, job), policy, job.interval_s, job.weight, key.lifetime_s, key.standard_only
        )
        for job in list_jobs(scenario)
    ]
    return Workload(rates + rates.T, key.supply.capacity, policy, conditions, jobs)


def _apply_rate_faults(scenario: Scenario, rates: Floats) -> None:
    for fault_index, fault in enumerate(scenario.faults):
        if fault.factor is None or fault.duration_s is not None:
            continue
        generator, count = create_generator(scenario.seed, Stream.FAULT_TARGETS, fault_index, 0), fault.count or 1
        is_affected = np.zeros(rates.shape, np.bool_)
        if fault.target == "link":
            links = np.array(fault.get_links() or generator.choice(scenario.list_links(), count, replace=False))
            is_affected[links[:, 0], links[:, 1]] = True
        else:
            hospital_ids = fault.get_node_ids() or generator.choice(len(rates), count, replace=False)
            is_affected[hospital_ids] = is_affected[:, hospital_ids] = True
        rates[is_affected] *= fault.factor


def _summarize_outages(scenario: Scenario) -> Outages | None:
    outages_per_s = down_count = 0.0
    for fault in scenario.faults:
        if fault.target == "hospital" and fault.action in OUTAGE_ACTIONS and fault.repeat_every_s and fault.duration_s:
            rate = (fault.count or len(fault.get_node_ids()) or 1) / fault.repeat_every_s
            outages_per_s += rate
            down_count += rate * min(fault.duration_s, fault.repeat_every_s)
    hospital_count = scenario.federation.hospitals
    return (
        Outages(min(down_count, hospital_count - 2) / hospital_count, down_count / outages_per_s)
        if down_count
        else None
    )
