"""Which members a joining etcd learner finds in the cluster."""

import pytest

from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("cluster", [5], indirect=True)
async def test_learner_finds_no_member_of_an_absent_replica(cluster):
    """etcd contacts and resolves every listed member before it starts, for longer than a learner may take."""
    await cluster.wait_until_healthy()
    leader_id, absent_id, restarted_id, *_ = await cluster.save_rounds(1)
    await cluster.stop(absent_id, restarted_id)
    await cluster.save_rounds(1)
    await wait_until_async(
        lambda: absent_id not in [peer.replica_id for peer in cluster.replicas[leader_id]._peers.get_live_peers()]
    )

    cluster.start(restarted_id)

    await cluster.wait_until_healthy()
    members = await cluster.replicas[leader_id]._etcd.client.list_members()
    assert sorted(int(member.name.split("-")[1]) for member in members) == sorted(cluster.replicas)
