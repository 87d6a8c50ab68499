"""A real hospital whose leader lies: it never delivers the roster that revokes the signer of the running job."""

import asyncio
import contextlib

import msgspec
import pytest

from padsum.aggregator.daemon import AggregatorNode
from padsum.config.federation import parse_federation
from padsum.config.nodes import (
    load_aggregator_config,
    load_coordinator_config,
    load_hospital_config,
    load_key_server_config,
)
from padsum.hospital import roster_exchange
from padsum.hospital.daemon import run_hospital
from padsum.key_server.daemon import run_key_server
from padsum.keys import client
from padsum.operations.authority import load_authority
from padsum.operations.membership import replace_key
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.transport.tls import create_client_context, create_server_context
from tests.support.cluster import build_federation_table
from tests.support.events import EventList
from tests.support.lying_coordinator import LyingCoordinator
from tests.support.waiting import wait_until_async


def run_server(bundle_directory):
    if bundle_directory.name == "key-server-0":
        return run_key_server(load_key_server_config(bundle_directory), observer=EventList())
    # The lying coordinator serves only hospitals.
    config = msgspec.structs.replace(load_aggregator_config(bundle_directory), coordinator_addresses={})
    return AggregatorNode(config).run(
        create_server_context(config.credentials), create_client_context(config.credentials)
    )


@pytest.mark.parametrize("honest_name", ["key-server-0", "aggregator-0"])
async def test_hospital_refuses_the_job_of_a_revoked_operator(tmp_path, monkeypatch, honest_name):
    """It learns of the revocation only from an honest server, and accepts the job until it reaches one."""
    monkeypatch.setattr(client, "WARNING_INTERVAL_S", 0.1)
    monkeypatch.setattr(roster_exchange, "WITHHOLDING_TIMEOUT_S", 0.1)
    federation = parse_federation(build_federation_table(tmp_path, {"aggregator_count": 1}), "test federation")
    directory = tmp_path / "federation"
    async with contextlib.AsyncExitStack() as stack:

        def start_task(coroutine):
            stack.push_async_callback(asyncio.wait, [task := asyncio.create_task(coroutine)])
            stack.callback(task.cancel)

        provision_federation(federation, directory, stack.enter_context(PortAllocator()))
        (directory / "hospital-0/site.toml").write_text("metrics_port = 0\n")
        leader = LyingCoordinator(load_coordinator_config(directory / "coordinator-0"))
        start_task(leader.serve())
        bundle_roster = (roster_path := directory / "hospital-0/roster.json").read_bytes()
        signed_roster = replace_key(load_authority(directory), "operator-admin").signed_roster
        assert roster_path.read_bytes() == bundle_roster
        start_task(run_hospital(load_hospital_config(directory / "hospital-0")))
        await wait_until_async(lambda: 0 in leader.statuses and leader.statuses[0].is_ready)

        (directory / honest_name / "roster.json").write_bytes(msgspec.json.encode(signed_roster))
        start_task(run_server(directory / honest_name))

        await wait_until_async(lambda: "revoked" in leader.refusals.get(0, ""), "the hospital has left the job")
