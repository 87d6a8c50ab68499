"""Changes between three and five replicas, with real etcd members and disks."""

import asyncio
import contextlib
import itertools

import pytest

from padsum.config.federation import CoordinatorSpec
from padsum.coordinator.monitoring.server_problems import describe_resizing
from padsum.errors import ConfigError
from padsum.operations import resizing
from padsum.operations.authority import load_authority
from padsum.protocol.log import RosterChanged
from tests.support.replicas import HOSPITAL_IDS, commit_and_store
from tests.support.waiting import wait_until_async


def offer_roster(cluster, *replica_ids):
    roster = load_authority(cluster.directory).read_roster().roster
    for key in replica_ids or cluster.replicas:
        cluster.replicas[key].get_roster = lambda: roster


async def request_count(cluster, count):
    authority = load_authority(cluster.directory)
    if count == 3:
        resizing.request_three_coordinators(authority)
    else:
        cluster.configs += resizing.request_five_coordinators(authority, [CoordinatorSpec()] * 2)
    await cluster.save_rounds(1)
    offer_roster(cluster)
    _, leadership = await cluster.find_leader()
    await commit_and_store(leadership, RosterChanged(authority.read_roster()))


async def wait_for_count(cluster, count):
    def has_count():
        return all(cluster.replicas[key].get_status().replica_counts == (count,) for key in range(count))

    await wait_until_async(has_count, f"the log has {count} replicas")


def report_roster(cluster, hospital_ids):
    version = load_authority(cluster.directory).read_roster().roster.version
    for replica, hospital_id in itertools.product(cluster.replicas.values(), hospital_ids):
        replica.observe_roster_version(hospital_id, version)


async def grow(cluster):
    await request_count(cluster, 5)
    report_roster(cluster, HOSPITAL_IDS)
    cluster.start(3, 4)
    await wait_for_count(cluster, 5)
    await cluster.wait_until_healthy()


@contextlib.asynccontextmanager
async def connect_hospitals(cluster):
    """They hold no entry, as if they had taken part in no round."""
    task = asyncio.create_task(cluster.present_witnesses(dict.fromkeys(HOSPITAL_IDS)))
    yield
    task.cancel()


async def test_two_disks_from_when_they_were_the_only_voters_start_no_generation(cluster):
    await cluster.save_rounds(1)
    await cluster.stop(2)
    await wait_until_async(
        lambda: all(item._store.snapshots[0].excluded_ids == (2,) for item in cluster.replicas.values()),
        "2 is excluded",
    )
    await cluster.save_rounds(2)
    disk_restorers = [cluster.copy_disk(key) for key in (0, 1)]
    cluster.start(2)
    await grow(cluster)
    await cluster.save_rounds(2)
    await cluster.stop()
    for restore_disk in disk_restorers:
        restore_disk()

    cluster.start(0, 1)

    await cluster.wait_for_reason("waiting for coordinator 2 or for the hospitals")
    offer_roster(cluster)
    async with connect_hospitals(cluster):
        await cluster.wait_for_reason("a roster has 5 coordinators")
        cluster.start(2)
        offer_roster(cluster)
        await cluster.wait_for_reason("coordinators 3, 4")
    assert all(replica.leader_id is None for replica in cluster.replicas.values())
    cluster.start(3, 4)
    await cluster.assert_no_loss()


async def test_growth_waits_while_the_hospitals_without_its_roster_could_verify_an_old_log(cluster):
    report_roster(cluster, HOSPITAL_IDS)
    await request_count(cluster, 5)
    report_roster(cluster, HOSPITAL_IDS[1:])
    cluster.start(3, 4)
    leader = cluster.replicas[(await cluster.find_leader())[0]]
    await wait_until_async(
        lambda: leader.get_status().replica_counts != (3,) or not leader.get_status().awaited_ids, "3 and 4 are ready"
    )
    await cluster.save_rounds(3)
    assert leader.get_status().replica_counts == (3,)
    assert "waits until 1 more of the hospitals" in describe_resizing(leader.get_status())

    report_roster(cluster, HOSPITAL_IDS[:1])

    await wait_for_count(cluster, 5)


async def test_former_replicas_leave_etcd_although_one_is_down(cluster):
    await grow(cluster)
    await cluster.stop(4)
    await request_count(cluster, 3)
    await wait_for_count(cluster, 3)
    await wait_until_async(cluster._tasks[3].done, "replica 3 ends")
    with pytest.raises(ExceptionGroup) as raised:
        await cluster.stop(3)
    assert raised.group_contains(ConfigError, match="is retired")

    leader_id, follower_id, _ = await cluster.save_rounds(1)
    status = cluster.replicas[leader_id].get_status()
    assert len(await cluster.replicas[leader_id]._etcd.client.list_members()) == 3
    await cluster.stop(follower_id)
    await cluster.assert_no_loss()
    assert cluster.replicas[leader_id].get_status().generation == status.generation
