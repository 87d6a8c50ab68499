"""Run a range of seeds: `python -m tests.simulation 0 20000 --jobs 10`. With one seed, print its events."""

import argparse
import gc
import logging
import multiprocessing
import sys
import time
from collections import Counter
from functools import partial

from padsum.protocol import job_errors
from tests.simulation.federation import Simulation
from tests.simulation.real_jobs import JobSimulation
from tests.simulation.recovery import RecoverySimulation
from tests.simulation.replica_changes import ReplicaChangeSimulation
from tests.simulation.several_jobs import SeveralJobsSimulation
from tests.simulation.site_records import RecordSimulation
from tests.simulation.small_federations import SmallRecoverySimulation

PROGRESS_INTERVAL = 1000


def run_seed(seed, create_simulation):
    """Return (seed, Result or the text of the failure, CPU seconds)."""
    started_at = time.process_time()
    try:
        outcome = create_simulation(seed).run()
    except Exception as error:
        outcome = f"{type(error).__name__}: {error}"
    gc.collect()
    return seed, outcome, time.process_time() - started_at


def run_seeds(seeds, job_count, create_simulation):
    counts, recovery_times, failure_count, cpu_s = Counter(), [], 0, 0.0
    # One collection per seed is much cheaper than automatic ones.
    gc.disable()
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(job_count) as pool:
        outcomes = pool.imap_unordered(partial(run_seed, create_simulation=create_simulation), seeds)
        for done_count, (seed, outcome, seed_cpu_s) in enumerate(outcomes, 1):
            cpu_s += seed_cpu_s
            if isinstance(outcome, str):
                failure_count += 1
                print(f"seed {seed}: {outcome}", flush=True)
            else:
                counts += outcome.counts
                recovery_times.append((round(outcome.recovery_time_s, 1), seed))
            if done_count % PROGRESS_INTERVAL == 0:
                print(f"{done_count} seeds, {failure_count} failures", flush=True)
    print(f"{len(seeds)} seeds, {failure_count} failures, {cpu_s / len(seeds):.2f} CPU-seconds per seed")
    print(", ".join(f"{name}={count}" for name, count in sorted(counts.items())))
    if recovery_times:
        recovery_times.sort()
        median_s = recovery_times[len(recovery_times) // 2][0]
        print(f"seconds until all progress: median {median_s}; longest, with seeds: {recovery_times[-8:]}")
    return failure_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("end_seed", type=int, nargs="?", help="the first seed that is not run")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--long", action="store_true", help="40 s of faults, and the product's polling intervals")
    parser.add_argument("--recovery", action="store_true", help="24 to 32 hospitals, and the recovery property")
    parser.add_argument(
        "--small", action="store_true", help="that property with 10 or 11, devices, slow and hung parts"
    )
    parser.add_argument("--learning", action="store_true", help="real jobs, ledgers and consent")
    parser.add_argument("--cohorts", action="store_true", help="several tiny jobs with their own cohorts")
    parser.add_argument("--replicas", action="store_true", help="new disks, unfinished copies, three or five replicas")
    parser.add_argument("--records", action="store_true", help="real jobs, new imports and a second federation")
    parser.add_argument("--cluster-version", type=int, default=Simulation.cluster_version, help="at the start")
    arguments = parser.parse_args()
    Simulation.cluster_version = arguments.cluster_version
    single_type = ReplicaChangeSimulation if arguments.replicas else Simulation
    tiny_type = SeveralJobsSimulation if arguments.cohorts else single_type
    job_type = JobSimulation if arguments.learning else tiny_type
    base_type = RecordSimulation if arguments.records else job_type
    recovery_type = RecoverySimulation if arguments.recovery else base_type
    create_simulation = partial(SmallRecoverySimulation if arguments.small else recovery_type, is_long=arguments.long)
    if arguments.end_seed is None:
        logging.basicConfig(level=logging.INFO, stream=sys.stdout, format="         %(module)s: %(message)s")
        print(create_simulation(arguments.first_seed, is_verbose=True).run())
    elif arguments.end_seed <= arguments.first_seed:
        parser.error(f"end_seed={arguments.end_seed} must exceed first_seed={arguments.first_seed}")
    else:
        sys.exit(run_seeds(range(arguments.first_seed, arguments.end_seed), arguments.jobs, create_simulation) > 0)


if __name__ == "__main__":
    # As under pytest, no boundary hides an exception.
    job_errors.FATAL_ERRORS = (Exception,)
    main()
