import asyncio
from unittest import mock

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator import operator
from padsum.operations.client import STATUS_TIMEOUT_S
from padsum.operations.provision import provision_federation
from padsum.protocol.log import LogState
from tests.support.waiting import WAIT_TIMEOUT_S


async def test_status_does_not_wait_for_the_repair_of_a_segment(tmp_path):
    async def wait_for_repair(*_):
        await asyncio.Event().wait()

    provision_federation(Federation(hospital_count=12), tmp_path / "federation")
    config = load_coordinator_config(tmp_path / "federation/coordinator-0")
    replica = mock.AsyncMock(state=LogState(index=100), read_entries=wait_for_repair)
    service = operator.OperatorService(config, replica, mock.Mock(), lambda: None)
    service.status_builder.build_status = lambda *_: "status"
    assert await asyncio.wait_for(service.get_status(include_links=False), WAIT_TIMEOUT_S) == "status"
    assert operator.STATUS_READ_TIMEOUT_S < STATUS_TIMEOUT_S
