"""Measures commits per second, their latency and their CPU time on three replica processes with real etcd members.

Each job commits two entries per round, each with a blob. No hospital runs, and no model is computed.
"""

import argparse
import asyncio
import cProfile
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator.replica import RoundReplica
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.protocol.log import JobChanged, RoundClosed, RoundSaved, RoundsReserved
from padsum.protocol.signing import compute_digest
from tests.support.aggregates import build_aggregate
from tests.support.events import EventList
from tests.support.replicas import HOSPITAL_IDS, serve_replica

WARM_UP_S = 12.0
JOB_ID_COUNT = 1_000_000


def build_round(job_id, round_id, values):
    """Return both entries' bodies and blobs."""
    masked_sum = round_id.to_bytes(8) + values.astype(np.int16).tobytes()
    aggregate = build_aggregate(values, round_id, HOSPITAL_IDS)
    closed = RoundClosed(round_id, bytes(32), HOSPITAL_IDS, compute_digest(masked_sum), job_id=job_id)
    saved = RoundSaved(round_id, HOSPITAL_IDS, 1, compute_digest(aggregate), bytes(32), False, job_id=job_id)
    return (closed, [masked_sum]), (saved, [aggregate])


async def run_job(leadership, job_index, value_count, interval_s, latencies_s):
    generator = np.random.default_rng(job_index)
    job_id, model, values = f"{job_index:016x}", os.urandom(100), generator.integers(-99, 99, value_count, np.int32)
    await leadership.commit(JobChanged("running", compute_digest(model), True, job_id), [model])
    due_at = time.monotonic() + generator.uniform(0, interval_s)
    for round_id in range(1 + job_index * JOB_ID_COUNT, (job_index + 1) * JOB_ID_COUNT):
        await asyncio.sleep(due_at - time.monotonic())
        due_at += interval_s
        for body, blobs in await asyncio.to_thread(build_round, job_id, round_id, values):
            started_at = time.monotonic()
            await leadership.commit(body, blobs)
            latencies_s.append(time.monotonic() - started_at)


async def run_jobs(replica, arguments, latencies_s):
    leadership = await replica.wait_for_leadership()
    await leadership.commit(RoundsReserved(1, (arguments.jobs + 1) * JOB_ID_COUNT))
    interval_s = arguments.jobs / arguments.rounds_per_s
    async with asyncio.TaskGroup() as tasks:
        for job_index in range(arguments.jobs):
            tasks.create_task(run_job(leadership, job_index, arguments.values, interval_s, latencies_s))
        if arguments.large_values:
            tasks.create_task(run_job(leadership, arguments.jobs, arguments.large_values, 2.0, []))


def read_cpu_times():
    """Return those of this process and of its etcd member."""
    return np.array([time.process_time(), sum(sum(item.cpu_times()[:2]) for item in psutil.Process().children(True))])


async def run_replica(arguments):
    config, latencies_s = load_coordinator_config(arguments.bundle), []
    replica = RoundReplica(config, EventList())
    async with asyncio.TaskGroup() as tasks:
        running = [tasks.create_task(run_jobs(replica, arguments, latencies_s))]
        running.append(tasks.create_task(serve_replica(replica, config)))
        await asyncio.sleep(WARM_UP_S)
        latencies_s.clear()
        first_index, cpu_times_s, profile = replica.state.index, read_cpu_times(), cProfile.Profile(time.thread_time)
        if arguments.profile:
            profile.enable()
        await asyncio.sleep(arguments.duration_s)
        commit_count, cpu_times_s = replica.state.index - first_index, read_cpu_times() - cpu_times_s
        result = {
            "role": (role := replica.get_status().own_replica.state),
            "commits_per_s": round(commit_count / arguments.duration_s, 1),
            "cpu_ms_per_s": np.round(1000 * cpu_times_s / arguments.duration_s, 1).tolist(),
            "cpu_ms_per_commit": np.round(1000 * cpu_times_s / commit_count, 2).tolist() if commit_count else None,
        }
        if latencies_s:
            quantiles = statistics.quantiles(latencies_s, n=100)
            result["latency_ms"] = {f"p{rank}": round(1000 * quantiles[rank - 1], 1) for rank in (50, 90, 99)}
        print(json.dumps(result), flush=True)
        if arguments.profile:
            profile.dump_stats(f"{arguments.profile}.{role}")
        await asyncio.sleep(2)
        for task in running:
            task.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=8, help="With 0, the replicas are idle.")
    parser.add_argument("--rounds-per-s", type=float, default=11, help="Of all jobs together; inf is unpaced.")
    parser.add_argument("--values", type=int, default=150_000)
    parser.add_argument("--large-values", type=int, default=0, help="Add a job of this size, with a round every 2 s.")
    parser.add_argument("--duration-s", type=float, default=15)
    parser.add_argument("--profile", type=Path, help="Write the event loop's profile to PROFILE.ROLE.")
    parser.add_argument("--bundle", type=Path, help=argparse.SUPPRESS)
    if (arguments := parser.parse_args()).bundle:
        uvloop.run(run_replica(arguments))
        return
    with tempfile.TemporaryDirectory() as directory_name, PortAllocator() as port_allocator:
        provision_federation(Federation(hospital_count=len(HOSPITAL_IDS)), Path(directory_name), port_allocator)
        command = [sys.executable, "-m", "benchmarks.commit_rate", *sys.argv[1:], "--bundle"]
        for process in [subprocess.Popen([*command, f"{directory_name}/coordinator-{key}"]) for key in range(3)]:
            process.wait()


if __name__ == "__main__":
    main()
