"""Restarts with old and empty disks. Each test ends by looking for every saved round at every replica."""

import asyncio
import contextlib
import socket

import pytest
from msgspec.structs import replace

from padsum.coordinator.maintenance_requests import ForceRecovery
from padsum.protocol.log import JobChanged
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import ReplicationError, StorageUnavailableError
from padsum.replication.machine import leader
from padsum.replication.machine.proposer import WITNESS_DELAY_S
from padsum.replication.machine.recovery import RECOVERY_JUMP
from padsum.replication.store import COMMIT_FILE_NAME
from tests.support.latest_job import get_job_state
from tests.support.recovery import build_permit
from tests.support.replicas import HOSPITAL_IDS, close_round
from tests.support.waiting import wait_until_async


@pytest.fixture
def no_exclusion(monkeypatch):
    """Replicas fail in such quick succession that no leader records an absence."""
    monkeypatch.setattr(leader, "DOWN_EXCLUSION_DELAY_S", 1e9)
    monkeypatch.setattr(leader, "SILENT_EXCLUSION_DELAY_S", 1e9)


@pytest.fixture
async def set_witnesses(cluster):
    entries_by_hospital = {}
    task = asyncio.create_task(cluster.present_witnesses(entries_by_hospital))
    yield lambda entry, hospital_ids=HOSPITAL_IDS: entries_by_hospital.update(dict.fromkeys(hospital_ids, entry))
    task.cancel()


async def force_recovery(cluster):
    """Wait until each replica accepts the request, as `padsum recover` does."""
    machines = [replica._machine for replica in cluster.replicas.values()]
    permit = build_permit([machine.view.own for machine in machines])

    def is_accepted():
        machines[:] = [machine for machine in machines if machine.permit_force(permit)]
        return not machines

    await wait_until_async(is_accepted, "all had accepted")


async def assert_replica_is_awaited(cluster, absent_id):
    await cluster.wait_for_reason(f"waiting for coordinator {absent_id}, because a restarted coordinator may have")
    await asyncio.sleep(2 * WITNESS_DELAY_S)
    assert not any(replica.is_caught_up or replica.get_status().generation for replica in cluster.replicas.values())
    cluster.start(absent_id)
    await cluster.assert_no_loss()
    assert cluster.saved_entries[-1].body.round_id < RECOVERY_JUMP


async def lose_rounds_except_at_leader(cluster):
    """Save rounds on A and B, stop A, and return B with an old disk beside the stale C. Return the ID of A."""
    await cluster.wait_until_healthy()
    a, b, c = await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    restore_disk = cluster.copy_disk(b)
    await cluster.stop(c)
    await cluster.save_rounds(4)
    await cluster.stop(a, b)
    restore_disk()
    cluster.start(b, c)
    return a


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
async def test_minority_rejoins_with_old_and_empty_disks(cluster):
    await cluster.wait_until_healthy()
    _, *follower_ids = await cluster.save_rounds(2)
    restore_disk = cluster.copy_disk(follower_ids[0])
    await cluster.save_rounds(6)
    failed_ids = follower_ids[: len(cluster.configs) // 2]
    for damage_disks in (restore_disk, lambda: [*map(cluster.wipe_disk, failed_ids)]):
        await cluster.stop(*failed_ids)
        damage_disks()
        await cluster.save_rounds(2)
        cluster.start(*failed_ids)
        await cluster.assert_no_loss()


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
async def test_restart_of_all_replicas_with_a_minority_of_empty_disks(cluster):
    replica_ids = await cluster.save_rounds(5)
    await cluster.wait_until_healthy()
    await cluster.stop()
    for key in replica_ids[: len(replica_ids) // 2]:
        cluster.wipe_disk(key)
    cluster.start()

    await cluster.assert_no_loss()

    assert cluster.saved_entries[-1].body.round_id < RECOVERY_JUMP


@pytest.mark.parametrize("witness_index", [1, -1], ids=["old hospital disks", "current hospital disks"])
async def test_round_on_stopped_replica_is_awaited(cluster, no_exclusion, set_witnesses, witness_index):
    stopped_id = await lose_rounds_except_at_leader(cluster)
    set_witnesses(cluster.saved_entries[witness_index])

    await assert_replica_is_awaited(cluster, stopped_id)


async def test_forced_recovery_reuses_no_round_id_and_keeps_replaced_entries(cluster, set_witnesses, no_exclusion):
    stopped_id = await lose_rounds_except_at_leader(cluster)
    lost_entry = cluster.saved_entries[-1]
    del cluster.saved_entries[2:]
    set_witnesses(lost_entry)
    await cluster.wait_for_reason("`padsum recover`")

    await force_recovery(cluster)
    leader_id, leadership = await cluster.find_leader()

    assert get_job_state(cluster.replicas[leader_id].state).version.round_id > lost_entry.body.round_id
    assert leadership.term > lost_entry.term
    cluster.start(stopped_id)
    await cluster.assert_no_loss()
    (archive_path,) = (cluster.get_directory(stopped_id) / "replaced").iterdir()
    assert lost_entry.signature in archive_path.read_bytes()
    assert cluster.get_blob_path(stopped_id, lost_entry.body.aggregate_digest).exists()


async def test_restart_recovers_without_replica_that_is_gone(cluster, set_witnesses):
    await cluster.wait_until_healthy()
    a, b, c = await cluster.save_rounds(1)
    await cluster.stop(c)
    await wait_until_async(
        lambda: cluster.replicas[b]._store.snapshots[0].excluded_ids == (c,), "the absence was recorded"
    )
    restore_disk = cluster.copy_disk(a)
    await cluster.save_rounds(3)

    await cluster.stop()
    restore_disk()
    cluster.start(a, b)
    await cluster.wait_for_reason("or for the hospitals")
    set_witnesses(None)
    await cluster.assert_no_loss()

    await cluster.stop(a)
    cluster.start(c)
    await cluster.wait_for_reason(f"waiting for coordinator {a}, because rounds were saved without coordinator {c}")
    cluster.start(a)
    await cluster.assert_no_loss()


@pytest.mark.parametrize("has_closed_round", [False, True])
async def test_witnesses_never_stand_in_for_absent_replica(cluster, no_exclusion, set_witnesses, has_closed_round):
    await cluster.save_rounds(3)
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    entry = (
        await close_round(cluster.replicas[leader_id], leadership) if has_closed_round else cluster.saved_entries[-1]
    )
    await cluster.stop()
    cluster.start(leader_id, (leader_id + 1) % 3)
    set_witnesses(entry)

    await assert_replica_is_awaited(cluster, (leader_id + 2) % 3)


async def test_forged_entry_and_empty_hospital_disk_are_no_veto(cluster, set_witnesses):
    await cluster.save_rounds(3)
    await cluster.stop()
    set_witnesses(None, [0])
    set_witnesses(replace(cluster.saved_entries[-1], index=1000), [1])
    cluster.start()

    await cluster.assert_no_loss()


async def test_majority_of_empty_disks_stops_rounds(cluster):
    _, *follower_ids = await cluster.save_rounds(2)
    await cluster.stop(*follower_ids)
    for key in follower_ids:
        cluster.wipe_disk(key)
    cluster.start(*follower_ids)
    await cluster.wait_for_reason("empty disks")

    await force_recovery(cluster)

    await cluster.assert_no_loss()
    assert cluster.saved_entries[-1].body.round_id > RECOVERY_JUMP


async def test_witness_stops_rounds_after_all_disks_have_gone_back(cluster):
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    restore_functions = [cluster.copy_disk(key) for key in range(3)]
    await cluster.save_rounds(1)
    await cluster.stop()
    for restore_disk in restore_functions:
        restore_disk()
    cluster.start()
    leader_id, leadership = await cluster.find_leader()

    cluster.replicas[leader_id].observe_witness(0, cluster.saved_entries.pop())

    with pytest.raises(StorageUnavailableError, match="a hospital holds"):
        await close_round(cluster.replicas[leader_id], leadership)
    with pytest.raises(StorageUnavailableError, match="a hospital holds"):
        await leadership.confirm()
    await force_recovery(cluster)
    await cluster.assert_no_loss()


async def test_coordinator_with_the_witnessed_entry_ends_the_veto(cluster, set_witnesses):
    """The disk has not recorded the entry's commit, so only the witnesses show that it matters."""
    await cluster.wait_until_healthy()
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    restore_functions = [cluster.copy_disk(key) for key in range(3)]
    leader_id, leadership = await cluster.find_leader()
    closed_entry = await close_round(cluster.replicas[leader_id], leadership)
    await cluster.stop()
    (cluster.get_directory(leader_id) / COMMIT_FILE_NAME).unlink(missing_ok=True)
    restore_intact_disk = cluster.copy_disk(leader_id)
    for restore_disk in restore_functions:
        restore_disk()
    cluster.start()
    await cluster.find_leader()
    set_witnesses(closed_entry)
    await cluster.stop(leader_id)
    await cluster.wait_for_reason("a hospital holds")

    restore_intact_disk()
    cluster.start(leader_id)

    for replica in cluster.replicas.values():
        await wait_until_async(
            lambda replica=replica: replica.state.closed_entries == (closed_entry,), "the entry was back"
        )


@pytest.mark.parametrize(("hospital_count", "is_veto"), [(1, False), (2, True)])
async def test_entry_under_an_unknown_key_is_a_veto_if_more_hospitals_hold_it_than_may_collude(
    cluster, hospital_count, is_veto
):
    await cluster.save_rounds(1)
    leader_id, leadership = await cluster.find_leader()
    entry = replace(cluster.saved_entries[-1], index=1000, signature=bytes(64))

    for hospital_id in range(hospital_count):
        cluster.replicas[leader_id].observe_witness(hospital_id, entry)

    with pytest.raises(StorageUnavailableError, match="a hospital holds") if is_veto else contextlib.nullcontext():
        await leadership.confirm()


async def test_recovery_is_refused_under_a_leader_that_can_save_rounds(cluster):
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    request = ForceRecovery(build_permit([replica._machine.view.own for replica in cluster.replicas.values()]))

    for replica in cluster.replicas.values():
        with pytest.raises(ReplicationError, match="leads, and no hospital contradicts"):
            await replica.handle_operator_request(request)


async def test_recovery_is_refused_unless_it_keeps_the_listed_log(cluster, no_exclusion, set_witnesses):
    await cluster.wait_until_healthy()
    intact_id, *restored_ids = await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    restore_functions = [cluster.copy_disk(key) for key in restored_ids]
    await cluster.save_rounds(2)
    request = ForceRecovery(build_permit([replica._machine.view.own for replica in cluster.replicas.values()]))
    await cluster.stop()
    for restore_disk in restore_functions:
        restore_disk()
    cluster.start(*restored_ids)
    set_witnesses(cluster.saved_entries[-1])
    await cluster.wait_for_reason("may have an old disk")

    for replica in cluster.replicas.values():
        await wait_until_async(lambda replica=replica: len(replica._machine.view.reports) == 2, "both were connected")
        with pytest.raises(ReplicationError, match="is not the listed one"):
            await replica.handle_operator_request(request)
        assert replica.needs_witnesses
        summary = await replica.summarize_log()
        assert summary.unknown_entries[0] == cluster.saved_entries[-1]
        assert summary.wall_time == cluster.saved_entries[0].wall_time

    cluster.start(intact_id)
    await cluster.assert_no_loss()


async def test_withdrawn_entry_is_not_committed_by_a_later_generation(cluster):
    await cluster.wait_until_healthy()
    leader_id, *follower_ids = await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    _, leadership = await cluster.find_leader()
    replica, model = cluster.replicas[leader_id], b"a model"
    index = replica.state.index
    cluster.full_directories.update(cluster.get_directory(key) for key in follower_ids)
    with pytest.raises(StorageUnavailableError):
        await leadership.commit(JobChanged("stopped", compute_digest(model), False), [model])
    cluster.full_directories.clear()
    await wait_until_async(lambda: replica.state.index > index, "another entry had replaced it")

    await cluster.stop(*follower_ids)
    cluster.start(*follower_ids)

    await cluster.assert_no_loss()
    assert get_job_state(replica.state).status == "running"


async def test_idle_leader_reports_witness_while_operators_read(cluster):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    await cluster.stop()
    for key in range(3):
        cluster.wipe_disk(key)
    cluster.start()

    async def confirm_term_repeatedly():
        while True:
            leader_id, leadership = await cluster.find_leader()
            cluster.replicas[leader_id].observe_witness(0, cluster.saved_entries[-1])
            with contextlib.suppress(ReplicationError):
                await leadership.confirm_term()
            await asyncio.sleep(0.05)

    reader = asyncio.create_task(confirm_term_repeatedly())
    try:
        await cluster.wait_for_reason("a hospital holds the signed log entry")
    finally:
        reader.cancel()


async def test_proposers_that_cannot_hear_each_other_take_turns(cluster, no_exclusion):
    await cluster.wait_until_healthy()
    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    for source_id, target_id in ((0, 1), (1, 0)):
        peer = cluster.replicas[source_id]._peers.by_id[target_id]
        for client in (peer.control, peer.transfer):
            client.address = cluster.configs[target_id].dashboard_address  # Reserved, and nothing listens there.
            client.close()
    for replica in cluster.replicas.values():
        replica._etcd.kill()

    await cluster.save_rounds(2)

    assert cluster.saved_entries[-1].term > cluster.saved_entries[0].term


async def test_status_names_cause_when_etcd_cannot_start(cluster):
    await cluster.stop()
    address = cluster.configs[0].etcd.peer_listen_address
    with socket.create_server((address.host, address.port)):
        cluster.start()
        await cluster.save_rounds(1)
        problem = await wait_until_async(
            lambda: cluster.replicas[1].get_status().replicas[0].problem, "a problem was named"
        )
        assert "address already in use" in problem
    await cluster.assert_no_loss()
