"""Times how fast a wiped coordinator copies a long log, while the rounds of a scenario continue.

The replicas start with the rounds of an earlier, synthetic job. That job has no history, so this run is not checked.
"""

import argparse
import asyncio
import os
import shutil
import time
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.long_log import create_finished_model, iterate_bodies
from padsum.bench.harness import Harness
from padsum.bench.layout import RunLayout
from padsum.bench.provision import provision_local_run
from padsum.bench.scenario import Fault, read_scenario
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator.models import create_configured_model
from padsum.coordinator.round_log import RoundStore
from padsum.errors import PadsumError
from padsum.launcher.cluster import list_daemon_names
from padsum.launcher.daemon import raise_open_file_limit
from padsum.operations.client import OperatorClient
from padsum.protocol.log import ENTRY_FORMAT_VERSION, Entry, JobChanged, RoundSaved
from padsum.protocol.signing import compute_digest
from padsum.replication.records import Ballot, LogRecord

WIPE_AT_S = 40.0
WARM_UP_S = 15.0
BATCH_RECORD_COUNT = 3000


async def write_log(directory, config, round_count, aggregate_bytes):
    old_model, model = create_finished_model(round_count), create_configured_model(config, config.job)
    blobs = {item.digest: item.serialize() for item in (old_model, model)}
    bodies = [*iterate_bodies(old_model, range(1, round_count + 1)), JobChanged("running", model.digest, True)]
    records = []
    async with RoundStore(directory) as store:
        entry_hash = store.head_state.head_hash
        for index, body in enumerate(bodies, 1):
            if isinstance(body, RoundSaved):
                aggregate = os.urandom(aggregate_bytes)
                body = replace(body, aggregate_digest=compute_digest(aggregate))
                blobs[body.aggregate_digest] = aggregate
            entry = Entry(index, entry_hash, 1, 0, time.time(), body, bytes(64), ENTRY_FORMAT_VERSION)
            records.append(LogRecord(entry, Ballot(1, 1, index), index - 1))
            entry_hash = entry.entry_hash
            if len(records) == BATCH_RECORD_COUNT or index == len(bodies):
                await store.append_records(records, blobs)
                records, blobs = [], {model.digest: blobs[model.digest]}
        await store.save_progress(promised_generation=1)


def copy_file(source, target):
    """Blobs never change, so the replicas can share them."""
    return os.link(source, target) if "blobs" in Path(source).parts else shutil.copy(source, target)


async def measure_catch_up(client, old_round_count, size_bytes):
    samples = []  # (time, saved rounds, whether every replica votes)
    while True:
        await asyncio.sleep(0.25)
        try:
            status = await client.get_status()
        except PadsumError:  # The status is unavailable until the first election.
            continue
        is_whole = all(item.is_voter and item.state in ("leader", "follower") for item in status.replication.replicas)
        if samples or status.saved_round_count > old_round_count:
            samples.append((time.monotonic(), status.saved_round_count, is_whole))
        first_index = next((index for index, item in enumerate(samples) if not item[2]), None)
        if first_index is not None and is_whole:
            break
    start = next(item for item in samples if item[0] >= samples[0][0] + WARM_UP_S)
    wipe, end = samples[first_index], samples[-1]
    duration_s = end[0] - wipe[0]
    print(f"copied {size_bytes / 1e6:.0f} MB in {duration_s:.1f} s: {size_bytes / 1e6 / duration_s:.1f} MB/s")
    rate_before, rate_during = (wipe[1] - start[1]) / (wipe[0] - start[0]), (end[1] - wipe[1]) / duration_s
    print(f"rounds/s: {rate_before:.2f} before, {rate_during:.2f} during")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output", type=Path, help="A new directory, which is deleted afterwards.")
    parser.add_argument("--rounds", type=int, default=100_000)
    parser.add_argument("--aggregate-bytes", type=int, default=100_000)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    wipe = Fault(at_s=WIPE_AT_S, duration_s=0.5, action="wipe_disk", target="follower")
    scenario = replace(read_scenario(arguments.scenario, assignments=arguments.set), duration_s=3600, faults=(wipe,))
    layout = RunLayout(arguments.output.absolute())
    raise_open_file_limit()
    harness = Harness(layout, lambda _: None)
    with harness.cluster:
        federation = provision_local_run(scenario, layout, harness.cluster.port_allocator)
        names = [f"coordinator-{index}" for index in range(scenario.federation.coordinators)]
        first, *others = (layout.get_data_directory(name) / "replica" for name in names)
        config = load_coordinator_config(layout.cluster_directory / names[0])
        uvloop.run(write_log(first, config, arguments.rounds, arguments.aggregate_bytes))
        for directory in others:
            shutil.copytree(first, directory, copy_function=copy_file)
        size_bytes = sum(path.stat().st_size for path in first.rglob("*") if path.is_file())
        os.sync()

        async def run_nodes():
            await harness.add_proxies(federation)
            nodes = asyncio.create_task(harness.run(list_daemon_names(layout.cluster_directory)))
            async with OperatorClient(harness.cluster.load_operator_config()) as client:
                await measure_catch_up(client, arguments.rounds, size_bytes)
            nodes.cancel()
            await asyncio.wait([nodes])

        uvloop.run(run_nodes())
    shutil.rmtree(layout.directory)


if __name__ == "__main__":
    main()
