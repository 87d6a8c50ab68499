"""Measure the batch calls of a round alone: real key server processes, and every hospital's client in this process.

Each hospital draws one pad per holder, each holder fetches its copies, and each hospital asks for its stock. Every
fetched pad is compared with the drawn one, outside the timed intervals.
"""

import argparse
import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from collections.abc import Awaitable, Iterable
from pathlib import Path
from typing import TypeVar

import psutil
import uvloop

from padsum.config.federation import Federation
from padsum.config.keys import KeySupply
from padsum.config.nodes import load_hospital_config, load_key_server_config
from padsum.heap import configure_allocator
from padsum.key_server.daemon import run_key_server
from padsum.keys import endpoint, socket_endpoint
from padsum.keys.client import KeyClient
from padsum.launcher.daemon import raise_open_file_limit
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation

Result = TypeVar("Result")

# More concurrent hospitals would only queue for this process's one core.
MAX_CONCURRENT_HOSPITALS = 8


def serve_keys(bundle_directory: Path) -> None:
    uvloop.run(run_key_server(load_key_server_config(bundle_directory)))


class Stopwatch:
    def __init__(self, servers: list[psutil.Process]) -> None:
        self._servers = servers
        self.samples: dict[str, list[tuple[float, ...]]] = {}

    def _read_clocks(self) -> tuple[float, float, float]:
        server_cpu_s = sum(sum(server.cpu_times()[:2]) for server in self._servers)
        return time.perf_counter(), time.process_time(), server_cpu_s

    async def measure_calls(self, name: str, calls: Iterable[Awaitable[Result]]) -> list[Result]:
        semaphore = asyncio.Semaphore(MAX_CONCURRENT_HOSPITALS)

        async def run_call(call: Awaitable[Result]) -> Result:
            async with semaphore:
                return await call

        before = self._read_clocks()
        results = await asyncio.gather(*map(run_call, calls))
        sample = tuple(end - start for start, end in zip(before, self._read_clocks(), strict=True))
        self.samples.setdefault(name, []).append(sample)
        return results


async def run_round(clients: list[KeyClient], round_id: int, arguments: argparse.Namespace, watch: Stopwatch) -> None:
    hospital_ids = range(len(clients))
    hub_ids = hospital_ids[: arguments.hubs]
    holder_ids = hub_ids[:: max(len(hub_ids) // arguments.holders, 1)][: arguments.holders]
    size = arguments.pad_bytes
    drawn = await watch.measure_calls(
        "draw", [client.draw_pads(round_id, holder_ids, size, 30, 120) for client in clients]
    )
    key_ids = [
        {sender_id: pads[holder_id].key_id for sender_id, pads in enumerate(drawn) if sender_id != holder_id}
        for holder_id in holder_ids
    ]
    fetched = await watch.measure_calls(
        "fetch", [clients[each].fetch_pads(round_id, ids, size) for each, ids in zip(holder_ids, key_ids, strict=True)]
    )
    await watch.measure_calls("stock", [clients[each].get_stock(hospital_ids[each + 1 :], 30) for each in hub_ids])
    for holder_id, ids, copies in zip(holder_ids, key_ids, fetched, strict=True):
        for sender_id in ids:
            if bytes(copies[sender_id]._get_material()) != bytes(drawn[sender_id][holder_id]._get_material()):
                raise RuntimeError(f"sender_id={sender_id} and holder_id={holder_id} received different pads")


async def measure_rounds(directory: Path, arguments: argparse.Namespace, servers: list[psutil.Process]) -> None:
    clients = []
    for hospital_id in range(arguments.hospitals):
        config = load_hospital_config(directory / f"hospital-{hospital_id}")
        clients.append(
            KeyClient(hospital_id, config.keys, config.credentials, config.data_directory, config.load_signer())
        )
        peer_ids = config.list_peer_ids(config.roster)
        clients[-1].set_roster(config.signed_roster, peer_ids)
        while not (await clients[-1].get_stock(peer_ids, 30))[0].all():
            await asyncio.sleep(0.5)
    await run_round(clients, 0, arguments, Stopwatch(servers))
    watch = Stopwatch(servers)
    for round_id in range(1, arguments.rounds + 1):
        await run_round(clients, round_id, arguments, watch)
    await asyncio.gather(*(client.close() for client in clients))
    print("mean ms per round      wall   clients' CPU   servers' CPU")
    for name, samples in watch.samples.items():
        wall, client_cpu, server_cpu = (1000 * statistics.mean(column) for column in zip(*samples, strict=True))
        print(f"{name:<17}{wall:10.1f}{client_cpu:15.1f}{server_cpu:15.1f}")
    print(f"largest server: {max(server.memory_info().rss for server in servers) / 2**20:.0f} MiB")
    started_at = time.process_time()
    os.urandom(1 << 26)
    print(f"os.urandom: {(1 << 26) / (time.process_time() - started_at) / 1e6:.0f} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--holders", type=int, default=40)
    parser.add_argument("--hubs", type=int)
    parser.add_argument("--shard-by", choices=("lower_id", "higher_id"))
    parser.add_argument("--key-servers", type=int, default=4)
    parser.add_argument("--pad-bytes", type=int, default=8192)
    parser.add_argument("--rounds", type=int, default=20)
    arguments = parser.parse_args()
    raise_open_file_limit()
    configure_allocator()
    # One process takes minutes for the handshakes of 1,000 hospitals, during which the first ones would time out.
    endpoint.KEEPALIVE_TIMEOUT_S = socket_endpoint.KEEPALIVE_TIMEOUT_S = 3600.0  # type: ignore[attr-defined]
    supply = KeySupply(rate_bytes_per_s=1e6, initial_age_s=100, hub_count=arguments.hubs, shard_by=arguments.shard_by)
    federation = Federation(hospital_count=arguments.hospitals, key_server_count=arguments.key_servers, key=supply)
    with tempfile.TemporaryDirectory() as temporary_directory, PortAllocator() as allocator:
        directory = Path(temporary_directory) / "federation"
        provision_federation(federation, directory, allocator)
        processes = [
            multiprocessing.Process(target=serve_keys, args=(directory / f"key-server-{index}",))
            for index in range(arguments.key_servers)
        ]
        for process in processes:
            process.start()
        try:
            uvloop.run(measure_rounds(directory, arguments, [psutil.Process(process.pid) for process in processes]))
        finally:
            for process in processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
