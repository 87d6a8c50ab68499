"""An operator's requests to three coordinators in this process, of which the last has a hung disk."""

import asyncio
import contextlib
import socket
import threading

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config, load_operator_config
from padsum.coordinator.daemon import Coordinator, CoordinatorEnvironment
from padsum.coordinator.requests import GetLatestRoster
from padsum.operations.backup import _list_possible_holders
from padsum.operations.client import STATUS_TIMEOUT_S, CoordinatorsUnavailableError, OperatorClient
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.operations.recovery import describe_loss, plan_recovery
from padsum.protocol.roster import SignedRoster
from padsum.transport.tls import Address, create_server_context
from tests.support.events import EventList
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async


@contextlib.asynccontextmanager
async def start_coordinators(directory, hung_method=None):
    """Yield an OperatorClient. Coordinator 2 hangs in `hung_method` of its SegmentFiles while it opens its log."""
    released, tasks = threading.Event(), []
    with PortAllocator() as port_allocator:
        provision_federation(Federation(hospital_count=11, coordinator_count=3), directory, port_allocator)
        try:
            for key in range(3):
                config = load_coordinator_config(directory / f"coordinator-{key}")
                coordinator = Coordinator(config, EventList(), CoordinatorEnvironment())
                if key == 2 and hung_method:
                    setattr(coordinator.replica._store.segments, hung_method, released.wait)
                tasks.append(asyncio.create_task(coordinator._serve(create_server_context(config.credentials))))
            async with OperatorClient(load_operator_config(directory)) as client:
                await wait_until_async(lambda: are_all_listening(client), "all coordinators listened")
                yield client
        finally:
            for task in tasks:
                task.cancel()
            released.set()
            await asyncio.gather(*tasks, return_exceptions=True)


async def are_all_listening(client):
    with contextlib.suppress(CoordinatorsUnavailableError):
        return len(await client.call_all(GetLatestRoster(), SignedRoster)) == 3
    return False


@pytest.fixture(autouse=True)
def disable_client_timeout(monkeypatch):
    monkeypatch.setattr("padsum.coordinator.operator.ROSTER_OFFER_TIMEOUT_S", 0.0)
    monkeypatch.setattr("padsum.operations.client.REQUEST_TIMEOUT_S", 2 * WAIT_TIMEOUT_S)


@pytest.mark.parametrize(
    ("hung_method", "timeout_name"),
    [("sync_tail", "store.WRITE_TIMEOUT_S"), ("load_tail", "replica.TRANSFER_IDLE_TIMEOUT_S")],
)
async def test_recovery_and_backup_go_on_without_the_hung_log(tmp_path, monkeypatch, hung_method, timeout_name):
    monkeypatch.setattr(f"padsum.replication.{timeout_name}", 8.0)
    async with start_coordinators(tmp_path, hung_method) as client, asyncio.timeout(WAIT_TIMEOUT_S):
        plan = await plan_recovery(client)

        assert {summary.report.replica_id for summary in plan.summaries} == {0, 1}
        assert "The log of coordinator 2 could not be read" in "".join(describe_loss(plan))
        assert await _list_possible_holders(client, [bytes(32)]) == (2,)


async def test_slow_request_names_the_awaited_coordinator(tmp_path, monkeypatch, recwarn):
    def has_warned():
        return any("waiting for coordinator-2 to answer GetLogSummary" in str(item.message) for item in recwarn)

    monkeypatch.setattr("padsum.operations.client.SLOW_REPLY_S", 0.1)
    async with start_coordinators(tmp_path, "sync_tail") as client, asyncio.TaskGroup() as tasks:
        request = tasks.create_task(client.get_log_summaries())
        await wait_until_async(has_warned, "the client warned")
        request.cancel()


async def test_call_awaits_name_lookups_that_outlast_its_timeout(tmp_path, monkeypatch):
    async def resolve_name(host, port, **_):
        await asyncio.sleep(STATUS_TIMEOUT_S + 0.5)
        return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", ("127.0.0.1", port))]

    async with start_coordinators(tmp_path) as client:
        monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
        for coordinator in client.coordinators.values():
            coordinator.set_address(Address("coordinator.test", coordinator.address.port))
        assert await client.call_all(GetLatestRoster(), SignedRoster)
