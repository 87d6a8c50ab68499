"""Runs mixes of jobs through the key allocator, in virtual time.

Usage: python benchmarks/job_mixes.py [--seeds 3] [--sigma 0] [MIX ...]
"""

import argparse
import time
from collections import defaultdict
from functools import partial

import numpy as np

from padsum.masking.policy import create_policy
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulation import Environment, Outages, SimulatedJob, Simulation

HOSPITAL_COUNT = 40
UNIT_VALUE_COUNT = 150_000
# name, copies, parameters, cohort size, Zipf exponent, interval_s, start_s, training_s, weight
CONSORTIUM = [
    ("network", 1, 8_000_000, 36, 0, 120, 10, 15, 1),
    ("adapter", 4, 600_000, 26, 0.8, 80, 8, 6, 1),
    ("head", 13, 150_000, 28, 1, 60, 4, 2, 1),
    ("linear", 12, 14_000, 22, 1, 20, 0, 0.5, 1),
    ("urgent", 1, 150_000, 40, 0, 0, 0, 0.2, 2),
    ("background", 1, 150_000, 40, 0, 0, 0, 0.2, 1),
]
MIXES = {
    "consortium": (490, CONSORTIUM),
    "cohorts": (180, [("study", 8, 150_000, 24, 1, 0, 0, 0.2, 1)]),
    "overload": (490, [*CONSORTIUM, ("greedy", 2, 1_500_000, 40, 0, 5, 0, 1, 1)]),
    "large_beside_small": (
        900,
        [("large", 1, 8_000_000, 40, 0, 0, 0, 15, 1), ("small", 1, 150_000, 40, 0, 0, 0, 0.2, 1)],
    ),
    "never_fits": (
        240,
        [("huge", 1, 300_000_000, 40, 0, 60, 0, 15, 1), ("small", 1, 150_000, 40, 0, 0, 0, 0.2, 1)],
    ),
    "one_cohort": (180, [("study", 32, 150_000, 16, 100, 0, 0, 0.2, 1)]),
    "jobs_128": (180, [("paced", 96, 50_000, 24, 1, 60, 0, 1, 1), ("unpaced", 32, 50_000, 24, 1, 0, 0, 1, 1)]),
}


def compute_pad_bytes(value_count, contributor_count, holder_count, stripe_count):
    """Return the pad at 6.6 bits per value, so that results do not change with the field."""
    return int(0.82 * value_count / stripe_count) + 110


def create_jobs(groups, generator):
    ranks, jobs = generator.permutation(HOSPITAL_COUNT) + 1.0, []
    for name, count, value_count, size, exponent, interval_s, start_s, training_s, weight in groups:
        for index in range(count):
            scores = generator.gumbel(size=HOSPITAL_COUNT) - exponent * np.log(ranks)
            cohort_ids, sizer = np.argsort(-scores)[:size].tolist(), partial(compute_pad_bytes, value_count)
            round_s = 0.3 + value_count / 1e6
            jobs.append(
                SimulatedJob(f"{name}-{index}", sizer, interval_s, weight, cohort_ids, training_s, round_s, start_s)
            )
    return jobs


def run_mix(name, seed, sigma):
    duration_s, groups = MIXES[name]
    generator = np.random.default_rng(seed)
    rates = np.triu(10_000 * generator.lognormal(0, sigma, (HOSPITAL_COUNT, HOSPITAL_COUNT)), 1)
    environment = Environment(rates + rates.T, outages=Outages(0.027, 10), report_interval_s=0.4, min_step_s=0.05)
    jobs = create_jobs(groups, generator)
    simulation = Simulation(create_policy(HOSPITAL_COUNT), RoundSettings(), jobs, environment, seed)
    started_s = time.process_time()
    simulation.run_until(lambda _: simulation.now >= duration_s)
    cpu_fraction = (time.process_time() - started_s) / duration_s
    rows = defaultdict(list)
    for job in jobs:
        rounds = [item for item in simulation.rounds if item.job_name == job.name and item.participant_ids]
        sizes = np.array([len(item.participant_ids) for item in rounds])
        times = np.array([item.ended_at for item in rounds]) - job.start_s
        interval_count = int((duration_s - job.start_s) // job.interval_s) if job.interval_s else 0
        rows[job.name.split("-")[0]].append(
            [
                sizes.sum() * job.sizer.args[0] / UNIT_VALUE_COUNT * 3600 / duration_s,
                np.isin(range(interval_count), times // job.interval_s).mean() if interval_count else np.nan,
                (times % job.interval_s).max(initial=0) / job.interval_s if interval_count else np.nan,
                np.diff([0, *times, duration_s - job.start_s]).max(),
                sizes.sum() / max(len(sizes), 1) / len(job.cohort_ids),
            ]
        )
    print(
        f"{name} seed={seed}: {sum(row[0] for items in rows.values() for row in items):,.0f} weighted updates/h, "
        f"{sum(not item.participant_ids for item in simulation.rounds)} of {len(simulation.rounds)} rounds lost, "
        f"{sum(item.drawn_bytes for item in simulation.rounds) / rates.sum() / duration_s:.0%} of the key used, "
        f"{simulation.decision_count / duration_s:.0f} decisions/s, {cpu_fraction:.1%} of a core"
    )
    for group, items in rows.items():
        updates, on_time, phases, gaps_s, listed = np.array(items).T
        print(
            f"  {group:10} {updates.mean():7,.0f}/h (least {updates.min():7,.0f}), intervals with a round "
            f"{on_time.mean():4.0%} (least {on_time.min():4.0%}), latest at {phases.max():4.0%} of its interval, "
            f"gap {gaps_s.max():3.0f} s, listed {listed.mean():.0%}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mixes", nargs="*", default=list(MIXES))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--sigma", type=float, default=0.0, help="of the logarithm of the links' rates")
    arguments = parser.parse_args()
    for name in arguments.mixes:
        for seed in range(arguments.seeds):
            run_mix(name, seed, arguments.sigma)


if __name__ == "__main__":
    main()
