"""A replica process that saves rounds whenever it leads, and appends each saved entry to `saved.hex`."""

import asyncio
import contextlib
import sys
from pathlib import Path

import msgspec

from padsum.audit.log import AuditLog
from padsum.clock import get_monotonic_time
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator.replica import RoundReplica
from padsum.launcher.daemon import run_daemon
from padsum.replication.errors import ReplicationError
from tests.support.replicas import save_round, serve_replica


async def run_replica(config, size_bytes, interval_s):
    replica = RoundReplica(config, AuditLog(config.audit_directory))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(serve_replica(replica, config))
        with (config.bundle_directory / "saved.hex").open("ab", buffering=0) as output:
            while True:
                leadership = await replica.wait_for_leadership()
                with contextlib.suppress(ReplicationError):
                    entry = await save_round(replica, leadership, size_bytes)
                    output.write(msgspec.msgpack.encode((get_monotonic_time(), entry)).hex().encode() + b"\n")
                await asyncio.sleep(interval_s)


if __name__ == "__main__":
    config = load_coordinator_config(Path(sys.argv[1]))
    run_daemon(config.name, lambda: run_replica(config, int(sys.argv[2]), float(sys.argv[3])))
