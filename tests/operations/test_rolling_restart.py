from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from padsum.operations.client import CoordinatorsUnavailableError
from padsum.operations.maintenance import restart_coordinators
from padsum.replication.errors import ReplicationError
from padsum.replication.messages import Fault
from tests.support.statuses import create_status


class FakeClient:
    """Coordinators that restart at once. None answers poll `failed_poll_number`, and the last has `fault`."""

    def __init__(self, failed_poll_number=None, fault=None, count=3):
        self.restarted_ids, self.poll_count = [], 0
        self.coordinators = {
            key: SimpleNamespace(call=partial(self._restart_replica, key), transfer=self._move_leadership)
            for key in range(count)
        }
        self._status, self._failed_poll_number = create_status().replication, failed_poll_number
        self._replicas = [replace(self._status.replicas[min(key, 2)], coordinator_id=key) for key in range(count)]
        self._replicas[2] = replace(self._replicas[2], faults=(fault,) if fault else ())

    async def get_replica_statuses(self):
        self.poll_count += 1
        if self.poll_count == self._failed_poll_number:
            raise CoordinatorsUnavailableError("no coordinator answers")
        replicas = tuple(self._replicas)
        return {key: replace(self._status, coordinator_id=key, replicas=replicas) for key in self.coordinators}

    async def _restart_replica(self, replica_id, *_):
        self.restarted_ids.append(replica_id)
        self._replicas[replica_id] = replace(self._replicas[replica_id], incarnation="restarted")

    async def _move_leadership(self, *_):
        self._status = replace(self._status, leader_id=1)
        return 1


@pytest.mark.parametrize("failed_poll_number", range(1, 7))
async def test_restart_continues_after_a_poll_without_replies(failed_poll_number):
    client = FakeClient(failed_poll_number)
    await restart_coordinators(client, print)
    assert client.restarted_ids == [1, 2, 0]
    assert client.poll_count > failed_poll_number
    assert (await client.get_replica_statuses())[0].leader_id == 1


async def test_restart_omits_coordinators_that_are_retired_meanwhile():
    client = FakeClient(count=5)

    async def get_replica_statuses(get_statuses=client.get_replica_statuses):
        if client.restarted_ids:
            client.coordinators = {key: client.coordinators[key] for key in range(3)}
        return await get_statuses()

    client.get_replica_statuses = get_replica_statuses
    await restart_coordinators(client, print)
    assert client.restarted_ids == [1, 2, 0]


async def test_restart_reports_unavailable_coordinators_at_the_timeout():
    with pytest.raises(CoordinatorsUnavailableError):
        await restart_coordinators(FakeClient(1), print, timeout_s=0)


async def test_restart_is_refused_while_an_etcd_member_has_failed():
    client = FakeClient(fault=Fault("etcd", "its etcd member hangs"))
    with pytest.raises(ReplicationError, match="coordinator-2: its etcd member hangs"):
        await restart_coordinators(client, print, timeout_s=0)
    assert client.restarted_ids == []


@pytest.mark.parametrize("cause", ["disk", "link", "route"])
async def test_slow_coordinator_does_not_prevent_a_restart(cause):
    client = FakeClient(fault=Fault(cause, "slower than another coordinator"))
    await restart_coordinators(client, print)
    assert client.restarted_ids == [1, 2, 0]
