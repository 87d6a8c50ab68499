import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from padsum.operations.maintenance import hand_over_leadership
from tests.support.statuses import create_status


async def test_handover_ends_once_the_others_have_replaced_a_leader_that_lost_power():
    status = replace(create_status().replication, coordinator_id=0, leader_id=0, waiting_for=None)
    statuses = {0: status}

    async def get_replica_statuses():
        return statuses

    async def lose_power(request, reply_type, timeout_s):
        del statuses[0]
        statuses[1] = replace(status, coordinator_id=1, leader_id=1, term=status.term + 1)
        await asyncio.sleep(timeout_s)

    coordinators = {0: SimpleNamespace(transfer=lose_power)}
    client = SimpleNamespace(coordinators=coordinators, get_replica_statuses=get_replica_statuses)
    assert await asyncio.wait_for(hand_over_leadership(client, None), 3) == (0, 1)
