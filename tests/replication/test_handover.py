"""Degraded leaders and planned handovers, with real etcd members, sockets and disks."""

import asyncio
import dataclasses
import math
import os
import signal
from unittest.mock import AsyncMock, Mock

import pytest

from padsum.clock import get_monotonic_time
from padsum.config.nodes import load_operator_config
from padsum.coordinator.maintenance_requests import HandOverLeadership, RestartCoordinator
from padsum.operations import maintenance
from padsum.operations.client import OperatorClient
from padsum.replication import health
from padsum.replication.errors import ReplicationError, RestartRequestedError
from padsum.replication.machine import handover
from padsum.replication.messages import Degradation
from tests.support.replicas import close_round
from tests.support.waiting import wait_until_async


@pytest.fixture
def short_delays(monkeypatch):
    monkeypatch.setattr(health, "FAULT_DELAY_S", 0.0)
    monkeypatch.setattr(health, "SETTLING_TIME_S", 0.5)
    # All replicas and the test share one process, which is always busy.
    monkeypatch.setattr(health, "MAX_BUSY_SHARE", math.inf)
    monkeypatch.setattr(handover, "DELAYS_S", dict.fromkeys(Degradation, (0.5, 600.0)))


async def find_healthy_leader(cluster):
    await cluster.wait_until_healthy()
    replica_ids = await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    return replica_ids[0], (await cluster.find_leader())[1], replica_ids[1:]


def slow_down_link(replica):
    """The replicas share this process, its traffic counters and its cores, so the probe's inputs are replaced."""
    replica._link_probe._environment = dataclasses.replace(
        replica._environment, get_busy_time=lambda: 0.0, get_traffic_bytes=lambda: (0, 0)
    )
    return replica


async def wait_for_fault(cluster, observer_id, replica_id):
    faults = await wait_until_async(
        lambda: cluster.replicas[observer_id].get_status().replicas[replica_id].faults, "the status named a fault"
    )
    return faults[0]


async def test_handover_waits_for_the_active_round_and_carries_the_memory(cluster):
    leader_id, leadership, (_, successor_id) = await find_healthy_leader(cluster)
    leader = cluster.replicas[leader_id]
    leadership.has_active_rounds = True

    request = asyncio.create_task(leader.handle_operator_request(HandOverLeadership(successor_id)))
    await wait_until_async(lambda: leadership.is_handing_over, "the handover began")
    assert (await cluster.save_rounds(2))[0] == leader_id
    with leader.memory.attach_leader(Mock(export_scheduler_state=lambda _: b"the latest stock")):
        leadership.has_active_rounds = False
        assert await request == successor_id

    with cluster.replicas[successor_id].memory.attach_leader(successor := Mock()):
        assert successor.import_scheduler_state.call_args.args[0] == b"the latest stock"
    await cluster.assert_no_loss()
    assert cluster.saved_entries[-1].term == leadership.term + 1


async def test_leader_stays_if_its_successor_ends_or_is_unknown(cluster):
    leader_id, leadership, (successor_id, _) = await find_healthy_leader(cluster)
    leader = cluster.replicas[leader_id]
    with pytest.raises(ReplicationError, match="coordinator-7 is not a follower"):
        await leader.handle_operator_request(HandOverLeadership(7))
    leadership.has_active_rounds = True
    request = asyncio.create_task(leader.handle_operator_request(HandOverLeadership(successor_id)))
    await wait_until_async(lambda: leadership.is_handing_over, "the handover began")

    await cluster.stop(successor_id)

    with pytest.raises(ReplicationError, match="still leads"):
        await request
    await cluster.assert_no_loss()
    assert not leadership.is_lost and not leadership.is_handing_over


async def test_entry_is_committed_without_the_disk_of_the_leader_and_is_no_veto(cluster):
    leader_id, leadership, _ = await find_healthy_leader(cluster)
    leader = cluster.replicas[leader_id]
    async with leader._store.lock:
        closing = asyncio.create_task(close_round(leader, leadership))
        role = leader._machine.leader
        await wait_until_async(lambda: role.head.index == leader.state.index + 2, "both entries were committed")
        leader.observe_witness(0, role._unstored[-1][0].entry)
        await leadership.confirm()
    await closing
    await cluster.assert_no_loss()
    assert not leadership.is_lost


async def test_leader_with_a_slow_disk_hands_over_and_is_not_called_full(cluster, short_delays):
    leader_id, leadership, (follower_id, _) = await find_healthy_leader(cluster)
    cluster.write_delays_s[cluster.get_directory(leader_id)] = 0.4
    while not leadership.is_lost:
        await cluster.save_rounds(1)

    assert (await wait_for_fault(cluster, follower_id, leader_id)).cause == "disk"
    assert (await cluster.save_rounds(1))[0] != leader_id
    assert cluster.replicas[follower_id].get_status().replicas[leader_id].state == "follower"
    cluster.write_delays_s.clear()
    await cluster.assert_no_loss()


async def test_leader_stays_if_all_disks_are_slow(cluster, short_delays):
    _, leadership, _ = await find_healthy_leader(cluster)
    cluster.write_delays_s |= dict.fromkeys(map(cluster.get_directory, range(3)), 0.3)

    await cluster.save_rounds(3)

    assert not leadership.is_lost
    assert all(item.health.write_latency_s >= 0.3 for item in cluster.replicas[0].get_status().replicas)


async def test_leader_hands_over_to_a_replica_that_reaches_more_hospitals(cluster, short_delays):
    leader_id, leadership, (other_id, best_id) = await find_healthy_leader(cluster)
    for key, count in ((leader_id, 27), (other_id, 28), (best_id, 40)):
        cluster.replicas[key].client_count = count

    await leadership.wait_until_lost()

    assert (await cluster.save_rounds(1))[0] == best_id
    assert "reaches 27 hospitals" in (await wait_for_fault(cluster, best_id, leader_id)).detail


async def test_term_outlasts_its_paused_etcd_member_and_then_hands_over(cluster, short_delays):
    leader_id, leadership, (follower_id, _) = await find_healthy_leader(cluster)
    leadership.has_active_rounds = True
    os.kill(process_id := cluster.replicas[leader_id]._etcd._process.pid, signal.SIGSTOP)

    await cluster.save_rounds(3)

    assert cluster.saved_entries[-1].term == leadership.term
    assert (await wait_for_fault(cluster, follower_id, leader_id)).cause == "etcd"
    leadership.has_active_rounds = False
    await leadership.wait_until_lost()
    os.kill(process_id, signal.SIGCONT)
    await cluster.assert_no_loss()


async def test_leader_with_a_slow_link_hands_over_without_waiting_for_its_round(cluster):
    leader_id, leadership, (follower_id, _) = await find_healthy_leader(cluster)
    leader = slow_down_link(cluster.replicas[leader_id])
    leadership.has_active_rounds = True

    await wait_until_async(lambda: leader._link_probe.request_probe() or leadership.is_lost, "the leader handed over")

    assert (await wait_for_fault(cluster, follower_id, leader_id)).cause == "link"
    assert (await cluster.save_rounds(1))[0] != leader_id
    await cluster.assert_no_loss()


async def test_etcd_leader_that_stays_behind_a_slow_link_is_replaced(cluster, short_delays, monkeypatch):
    leader_id, leadership, _ = await find_healthy_leader(cluster)
    etcd = cluster.replicas[leader_id]._etcd
    await wait_until_async(lambda: etcd.status and etcd.status.is_leader, "the leader's member led etcd")
    monkeypatch.setattr(etcd.client, "transfer_leadership", AsyncMock())
    probe, process = slow_down_link(cluster.replicas[leader_id])._link_probe, etcd._process
    leadership.has_active_rounds = True

    await wait_until_async(lambda: probe.request_probe() or process.poll() is not None, "the member ended")

    leadership.has_active_rounds = False
    await leadership.wait_until_lost()
    await cluster.assert_no_loss()


@pytest.mark.parametrize("has_late_heartbeats", [False, True])
async def test_requested_restart_waits_until_a_voter_that_has_just_failed_is_excluded(cluster, has_late_heartbeats):
    """Otherwise the remaining two could not prove their log complete."""

    def receive_late_heartbeats():
        peers = replica._peers
        peers.handle_tick(get_monotonic_time(), 0.0)
        for key, heartbeat in list(peers.heartbeats.items()):
            peers.receive_heartbeat(key, heartbeat)
        replica._advance_machine()

    async def stop_leader():
        await cluster.stop(leader_id)
        if has_late_heartbeats:
            asyncio.get_running_loop().call_soon(receive_late_heartbeats)

    await cluster.wait_until_healthy()
    leader_id, restarted_id, _ = await cluster.save_rounds(1)
    replica = cluster.replicas[restarted_id]
    replica.drain = stop_leader

    await replica.handle_operator_request(RestartCoordinator())

    with pytest.raises(BaseExceptionGroup) as group:
        await cluster._tasks.pop(restarted_id)
    assert group.value.subgroup(RestartRequestedError)
    assert replica._store.snapshots[0].excluded_ids == (leader_id,)
    cluster.start(restarted_id)
    await cluster.assert_no_loss()


async def test_rolling_restart_lets_the_leaders_rounds_end_before_it_asks_for_the_restart(cluster, monkeypatch):
    """The restart itself waits for them only as long as a supervisor would."""

    async def restart_coordinator(client, replica_id, *_):
        is_leader_flags.append(replica_id == cluster.replicas[replica_id].leader_id)
        return await client.get_replica_statuses()

    is_leader_flags = []
    monkeypatch.setattr(maintenance, "_restart_coordinator", restart_coordinator)
    await cluster.wait_until_healthy()
    async with OperatorClient(load_operator_config(cluster.directory)) as client:
        await maintenance.restart_coordinators(client, print)
    assert is_leader_flags == [False] * 3
