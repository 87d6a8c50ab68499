"""Bounds the weighted updates per hour of scenarios by their key, and runs the planner on them in virtual time.

Usage: python benchmarks/key_bound.py [--spares 3] [--seeds 3] [--no-bound] [--set KEY=VALUE] SCENARIO ...

The bound is a linear program over all mixes of holder sets, for whole cohorts, without skips, faults or start-up.
Paced jobs go first, and all get the same fraction of their rounds if they do not fit. Unpaced jobs share the rest by
weight, max-min fairly in weighted updates.
"""

import argparse
import time
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from padsum.bench.job_report import UNIT_VALUE_COUNT
from padsum.bench.jobs import list_jobs
from padsum.bench.scenario import read_scenario
from padsum.bench.workload import build_workload
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import Dropouts, Environment, SimulatedJob, Simulation

TOLERANCE = 1e-6


def build_pools(workload):
    """Return the matrix pools x directed links, with the link from i to j at i * hospital_count + j, and the rates."""
    count = len(workload.rates)
    links = [tuple(link) for link in np.argwhere(1 - np.eye(count)).tolist() if min(link) < workload.hub_count]
    if workload.conditions.has_split_pools:
        pools = [([link], workload.rates[link] / 2) for link in links]
    else:
        pools = [([link, link[::-1]], workload.rates[link]) for link in links if link[0] < link[1]]
    for group in workload.capacity.list_groups(range(count)):
        pools.append(([link for link in links if group.contains_link(*link)], group.bytes_per_s))
    entries = [(row, i * count + j) for row, (members, _) in enumerate(pools) for i, j in members]
    matrix = sparse.csr_array((np.ones(len(entries)), np.transpose(entries)), (len(pools), count * count))
    return matrix, np.array([rate for _, rate in pools])


def build_job_program(workload, job, spare_count, all_hold):
    """Return one job's inequalities and equalities, its rounds, and its bytes on each directed link.

    Its variables are per second: the rounds with each holder count, those of them in which each hub holds, and the
    bytes that each sender sends to each hub. Any such values are a mix of holder sets.
    """
    hub_count, redundancy = workload.hub_count, workload.policy.collusion_threshold + spare_count
    counts = np.arange(hub_count if all_hold else min(redundancy + spare_count + 1, hub_count), hub_count + 1)
    pad_sizes = [job.sizer(len(job.cohort_ids), count, count - redundancy) for count in counts.tolist()]
    by_count, hubs = sparse.kron(sparse.eye_array(len(counts)), np.ones((1, hub_count))), sparse.eye_array(hub_count)
    inequalities = sparse.hstack([-by_count.T, sparse.eye_array(by_count.shape[1], by_count.shape[1] + hub_count)])
    equalities = sparse.block_array(
        [[-sparse.diags_array(1.0 * counts), by_count, None], [None, sparse.kron([pad_sizes], hubs), -hubs]]
    )
    variable_count, hospital_count = equalities.shape[1], len(workload.rates)
    is_sender = np.isin(np.arange(hospital_count), job.cohort_ids)
    sent_bytes = sparse.eye_array(hospital_count, variable_count, k=variable_count - hub_count)
    rounds = sparse.csr_array([1.0 * (np.arange(variable_count) < len(counts))])
    return inequalities, equalities, rounds, sparse.kron(1.0 * is_sender[:, None], sent_bytes)


def compute_bound(workload, spare_count, all_hold=False):
    """Return the paced jobs' least utilization of the busiest pool, and all jobs' weighted updates per hour."""
    jobs, (pools, pool_rates) = workload.jobs, build_pools(workload)
    *blocks, links = zip(*(build_job_program(workload, job, spare_count, all_hold) for job in jobs), strict=True)
    inequalities, equalities, rounds = map(sparse.block_diag, blocks)
    upper_limits = np.append(pool_rates, np.zeros(inequalities.shape[0]))
    inequalities = sparse.vstack([pools @ sparse.hstack(links), inequalities])

    def maximize_level(base_rates, slopes):
        """Return the highest level at which each job gets base + level * slope rounds per second, and who binds it."""
        result = linprog(
            np.append(np.zeros(rounds.shape[1]), -1),
            sparse.block_array([[-rounds, slopes[:, None]], [inequalities, None]]),
            np.append(-base_rates * (1 - TOLERANCE), upper_limits),
            sparse.hstack([equalities, np.zeros((equalities.shape[0], 1))]),
            np.zeros(equalities.shape[0]),
            method="highs-ipm",
        )
        if not result.success:
            raise RuntimeError(result.message)
        return -result.fun, -result.ineqlin.marginals[: len(jobs)] * slopes > TOLERANCE

    sizes = np.array([len(job.cohort_ids) * job.value_count / UNIT_VALUE_COUNT for job in jobs])
    rates, paced_level = np.array([1 / (job.interval_s or np.inf) for job in jobs]), np.inf
    slopes = (rates == 0) * np.array([job.weight for job in jobs]) / sizes
    if rates.any():
        paced_level, _ = maximize_level(0 * rates, rates)
        rates *= min(paced_level, 1)
    while slopes.any():
        level, is_binding = maximize_level(rates, slopes)
        rates, slopes = rates * (1 - TOLERANCE) + level * slopes, slopes * ~is_binding
    return 1 / paced_level if paced_level else np.inf, 3600 * sizes @ rates


def simulate_scenario(scenario, workload, seed):
    environment = Environment(
        workload.rates,
        scenario.key.lifetime_s,
        scenario.key.initial_age_s,
        report_interval_s=0.4,
        dropouts=tuple(
            Dropouts(item.count, duration_s=item.duration_s, zipf_exponent=item.zipf_exponent)
            for item in scenario.dropouts
        ),
        outages=workload.conditions.outages,
        has_split_pools=workload.conditions.has_split_pools,
        hub_count=workload.hub_count,
        min_step_s=0.05,
        capacity=workload.capacity,
    )
    jobs = [
        SimulatedJob(
            job.name, job.sizer, job.interval_s, job.weight, job.cohort_ids, item.training_s, start_s=item.start_s
        )
        for job, item in zip(workload.jobs, list_jobs(scenario), strict=True)
    ]
    simulation, started_s = Simulation(workload.policy, RoundSettings(), jobs, environment, seed), time.process_time()
    simulation.run_until(lambda _: simulation.now >= scenario.duration_s)
    update_counts, listed_fractions, punctualities = [], [], []
    for job, simulated in zip(workload.jobs, jobs, strict=True):
        saved = [item for item in simulation.rounds if item.job_name == job.name and item.participant_ids]
        fractions = np.array([len(item.participant_ids) / len(job.cohort_ids) for item in saved])
        update_counts.append(fractions.sum() * len(job.cohort_ids) * job.value_count / UNIT_VALUE_COUNT)
        listed_fractions += fractions.tolist()
        if job.interval_s:
            indexes = (np.array([item.ended_at for item in saved]) - simulated.start_s) // job.interval_s
            interval_count = int((scenario.duration_s - simulated.start_s) // job.interval_s)
            punctualities += np.isin(range(interval_count), indexes[fractions >= 0.85]).tolist()
    layouts = [item.layout for item in simulation.rounds]
    shape = np.mean([(len(layout.holder_ids), layout.spare_count, layout.skip_limit) for layout in layouts], axis=0)
    print(
        f"  planner, seed {seed}: {sum(update_counts) * 3600 / simulation.now:,.0f}/h, "
        f"{sum(punctualities)} of {len(punctualities)} intervals with 85% of the cohort, "
        f"{np.mean(listed_fractions):.0%} listed, "
        f"{len(layouts) - len(listed_fractions)} of {len(layouts)} rounds lost, "
        f"{shape[0]:.1f} holders, {shape[1]:.1f} spares, {shape[2]:.1f} skips, "
        f"{sum(item.drawn_bytes for item in simulation.rounds) / sum(update_counts) / 1000:.0f} KB per update, "
        f"{simulation.decision_count} decisions, {time.process_time() - started_s:.0f} s of CPU",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--spares", type=int, default=3)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--no-bound", action="store_true")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    for path in arguments.paths:
        scenario = read_scenario(path, assignments=arguments.set)
        workload = build_workload(scenario)
        print(scenario.name)
        for label, all_hold in () if arguments.no_bound else (("all hold", True), ("best holders", False)):
            utilization, update_rate = compute_bound(workload, arguments.spares, all_hold)
            print(f"  bound, {label}: {update_rate:,.0f}/h, paced jobs need {utilization:.0%}", flush=True)
        for seed in range(arguments.seeds):
            simulate_scenario(scenario, workload, seed)


if __name__ == "__main__":
    main()
