"""Times a start, commands, a failover and an empty replica's join, in a real cluster with a long synthetic log.

The synthetic jobs have no history, so this run is not checked. 1,000,000 rounds need 16 GB of disk.
"""

import argparse
import asyncio
import contextlib
import itertools
import shutil
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from benchmarks.synthetic_log import write_logs
from padsum.bench.harness import Harness
from padsum.bench.layout import RunLayout
from padsum.bench.provision import provision_local_run
from padsum.bench.scenario import FederationSection, KeySection, Scenario, TrainingSection
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator.maintenance_requests import HandOverLeadership
from padsum.errors import PadsumError
from padsum.launcher.cluster import list_daemon_names
from padsum.launcher.daemon import raise_open_file_limit
from padsum.operations.client import OperatorClient
from padsum.operations.maintenance import prune_aggregates

SCENARIO = Scenario(
    duration_s=7200,
    federation=FederationSection(hospitals=16, parameters=1000, round_interval_s=0.2),
    key=KeySection(rate_bytes_per_s=1e6),
    training=TrainingSection(duration_s=0.0),
)
POLL_INTERVAL_S = 0.1
WAIT_TIMEOUT_S = 1800


@contextlib.contextmanager
def print_duration(description):
    started_at = time.monotonic()
    yield
    print(f"{description}: {time.monotonic() - started_at:.2f} s", flush=True)


def is_healthy(status):
    return all(item.is_voter and item.state in ("leader", "follower") for item in status.replication.replicas)


class Benchmark:
    def __init__(self, harness, layout, client, arguments):
        self._nodes, self._layout, self._client, self._arguments = harness.cluster.nodes, layout, client, arguments

    async def wait_for_status(self, is_reached):
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while True:
                with contextlib.suppress(PadsumError):
                    if (status := await self._client.get_status()).is_leader and is_reached(status):
                        return status
                await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_rounds(self, round_count):
        return await self.wait_for_status(lambda status: status.saved_round_count >= round_count)

    async def time_queries(self, description):
        with print_duration(f"job list {description}"):
            jobs = await self._client.list_jobs()
        assert sum(job.round_count for job in jobs[1:]) == self._arguments.rounds
        with print_duration(f"status {description}"):
            await self._client.get_status()

    async def time_failover(self):
        status = await self.wait_for_status(is_healthy)
        with print_duration("leader kill to two saved rounds"):
            self._nodes[f"coordinator-{status.replication.leader_id}"].kill()
            await self.wait_for_rounds(status.saved_round_count + 3)

    async def time_join(self):
        """Return the ID of the follower whose disk is replaced."""
        status = await self.wait_for_status(is_healthy)
        key = next(key for key in itertools.count() if key != status.replication.leader_id)
        node, directory = self._nodes[f"coordinator-{key}"], self._layout.get_data_directory(f"coordinator-{key}")
        incarnation = status.replication.replicas[key].incarnation
        node.kill()
        directory.rename(self._layout.directory / "replaced-disk")
        started_at = time.monotonic()
        with print_duration("EMPTY REPLICA, from its launch until it votes"):
            node.start()
            joined = await self.wait_for_status(
                lambda item: is_healthy(item) and item.replication.replicas[key].incarnation != incarnation
            )
        rate = (joined.saved_round_count - status.saved_round_count) / (time.monotonic() - started_at)
        print(f"  its CPU time: {sum(psutil.Process(node.pid).cpu_times()[:2]):.1f} s; rounds/s meanwhile: {rate:.1f}")
        return key

    async def run(self):
        client, round_count = self._client, self._arguments.rounds
        with print_duration("launch to first saved round"):
            await self.wait_for_rounds(round_count + 1)
        await self.time_queries("after the start")
        await self.wait_for_rounds(round_count + 20)
        await self.time_failover()
        key = await self.time_join()
        with print_duration("handover to that replica"):
            await client.call_leader(HandOverLeadership(key), int)
        await self.time_queries("at that replica")
        with print_duration("last model of the first ended job"):
            await client.get_model(job_number=2)
        for before_round_id in (round_count // 100 + 1, round_count + 1):
            with print_duration(f"prune before round {before_round_id:,}"):
                await prune_aggregates(client, before_round_id)


def run_benchmark(layout, arguments):
    harness = Harness(layout, lambda _: None)
    with harness.cluster:
        federation = provision_local_run(SCENARIO, layout, harness.cluster.port_allocator)
        directories = [layout.get_data_directory(f"coordinator-{key}") for key in range(len(federation.coordinators))]
        config = load_coordinator_config(layout.cluster_directory / "coordinator-0")
        with print_duration(f"building {arguments.rounds:,} rounds of {arguments.jobs} jobs"):
            write_logs(directories, config, arguments.rounds, arguments.jobs, arguments.aggregate_bytes)
        size_bytes = sum(path.stat().st_size for path in (directories[0] / "replica" / "log").iterdir())
        print(
            f"log: {size_bytes / 1e6:.0f} MB; job index: {(directories[0] / 'jobs.json').stat().st_size / 1e6:.0f} MB"
        )

        async def run_nodes():
            await harness.add_proxies(federation)
            async with OperatorClient(harness.cluster.load_operator_config()) as client, asyncio.TaskGroup() as tasks:
                nodes = tasks.create_task(harness.run(list_daemon_names(layout.cluster_directory)))
                await Benchmark(harness, layout, client, arguments).run()
                nodes.cancel()

        uvloop.run(run_nodes())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=100_000)
    parser.add_argument("--jobs", type=int, default=200, help="A divisor of --rounds.")
    parser.add_argument("--aggregate-bytes", type=int, default=64)
    arguments = parser.parse_args()
    raise_open_file_limit()
    directory = Path(tempfile.mkdtemp(prefix="long-log-"))
    try:
        run_benchmark(RunLayout(directory / "run"), arguments)
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
