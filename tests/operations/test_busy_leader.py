"""An operator's status while coordinator 0 is slow to answer."""

from types import SimpleNamespace

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.operations.client import BUSY_LEADER_TIMEOUT_S, STATUS_TIMEOUT_S, OperatorClient
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.transport.rpc import RpcUnavailableError


@pytest.mark.parametrize(
    ("leader_id", "latency_s", "expected_timeouts_s", "has_leader"),
    [
        (0, 1, [STATUS_TIMEOUT_S], True),
        (0, 5, [STATUS_TIMEOUT_S, BUSY_LEADER_TIMEOUT_S], True),
        (0, 60, [STATUS_TIMEOUT_S, BUSY_LEADER_TIMEOUT_S], False),
        (None, 60, [STATUS_TIMEOUT_S], False),
    ],
)
async def test_status_awaits_a_leader_that_its_followers_name(
    tmp_path, monkeypatch, leader_id, latency_s, expected_timeouts_s, has_leader
):
    async def call_coordinator(coordinator, request, reply_type, timeout_s):
        if is_slow := coordinator is client.coordinators[0]:
            timeouts_s.append(timeout_s)
            if latency_s > timeout_s:
                raise RpcUnavailableError(f"no reply within timeout_s={timeout_s}")
        replication = SimpleNamespace(leader_id=leader_id, waiting_for=None, commit_index=1)
        return SimpleNamespace(is_leader=is_slow, replication=replication)

    timeouts_s = []
    monkeypatch.setattr("padsum.operations.client.CoordinatorClient.call", call_coordinator)
    with PortAllocator() as port_allocator:
        provision_federation(Federation(hospital_count=11, coordinator_count=3), tmp_path, port_allocator)
    async with OperatorClient(load_operator_config(tmp_path)) as client:
        assert (await client.get_status()).is_leader == has_leader
    assert timeouts_s == expected_timeouts_s
