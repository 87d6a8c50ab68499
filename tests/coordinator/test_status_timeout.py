import asyncio
from unittest import mock

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator import operator
from padsum.operations.client import STATUS_TIMEOUT_S
from padsum.operations.provision import provision_federation
from padsum.protocol.log import LogState, RoundSaved
from tests.support.waiting import WAIT_TIMEOUT_S


def create_service(directory, read_entries):
    provision_federation(Federation(hospital_count=12), directory / "federation")
    config = load_coordinator_config(directory / "federation/coordinator-0")
    replica = mock.AsyncMock(state=LogState(index=100), read_entries=read_entries)
    service = operator.OperatorService(config, replica, mock.Mock(), lambda: None)
    service.status_builder.build_status = lambda *_: "status"
    return service


async def test_status_does_not_wait_for_the_repair_of_a_segment(tmp_path):
    async def wait_for_repair(*_):
        await asyncio.Event().wait()

    service = create_service(tmp_path, wait_for_repair)
    assert await asyncio.wait_for(service.get_status(include_links=False), WAIT_TIMEOUT_S) == "status"
    assert operator.STATUS_READ_TIMEOUT_S < STATUS_TIMEOUT_S


async def test_read_that_outlasts_the_timeout_serves_a_later_status(tmp_path, monkeypatch):
    """A read that each status began anew would never end on a slow disk, and hide the rarely included hospitals."""

    async def read_slowly(first_index, count):
        await asyncio.sleep(operator.STATUS_READ_TIMEOUT_S / 2)
        bodies = {
            index: RoundSaved(index, (0, 1, 2)[: 2 + index % 2], index, b"", b"", False)
            for index in range(first_index, first_index + count)
        }
        return [mock.Mock(index=index, body=body) for index, body in bodies.items()]

    monkeypatch.setattr(operator, "STATUS_READ_TIMEOUT_S", 0.02)
    service = create_service(tmp_path, read_slowly)
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while not service.status_builder.recent_rounds.find_rarely_included("", range(3)):
            await service.get_status(include_links=False)
