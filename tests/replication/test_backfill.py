"""A replica votes only with the blobs of its log, and counts for a change of the replicas only with all of them."""

import contextlib
import shutil
import tarfile
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from padsum.coordinator.maintenance_requests import ForceRecovery
from padsum.coordinator.monitoring.server_problems import find_coordinator_problems
from padsum.coordinator.round_log import RoundStore
from padsum.protocol.log import RoundSaved
from padsum.replication import scrubber
from tests.replication.test_resizing import request_count, wait_for_count
from tests.support.recovery import build_permit
from tests.support.statuses import create_status
from tests.support.waiting import wait_until_async

# The replica/ directories of release 0.5.0, with segments of 8 entries. Coordinator 2 votes, and lacks 8 aggregates.
DEFERRED_COPY_PATH = Path(__file__).parents[1] / "released/0c82998-deferred-copy.tar.xz"
AWAITED_TEXT = "which may have the only intact copy"


async def replace_disk(cluster, replica_id):
    await cluster.stop(replica_id)
    cluster.wipe_disk(replica_id)
    cluster.start(replica_id)


def get_aggregate_path(cluster, replica_id, index):
    return cluster.get_blob_path(replica_id, cluster.saved_entries[index].body.aggregate_digest)


def list_held_rounds(cluster, replica_id):
    read_blob = cluster.replicas[replica_id]._store.blobs.read_blob
    return [read_blob(entry.body.aggregate_digest) is not None for entry in cluster.saved_entries]


def get_own_status(cluster, replica_id):
    return cluster.replicas[replica_id].get_status().own_replica


async def wait_until_blocked(cluster, replica_id):
    def is_blocked():
        status = get_own_status(cluster, replica_id)
        assert not status.is_voter
        return AWAITED_TEXT in (status.problem or "")

    await wait_until_async(is_blocked, f"replica {replica_id} awaited a blob")
    assert get_own_status(cluster, replica_id).deferred_entry_count
    assert not cluster.replicas[replica_id].is_caught_up


async def load_deferred_copy(cluster, tmp_path):
    await cluster.stop()
    with tarfile.open(DEFERRED_COPY_PATH) as archive:
        archive.extractall(tmp_path / "released", filter="data")
    for key in range(3):
        shutil.rmtree(cluster.get_directory(key), ignore_errors=True)
        shutil.copytree(tmp_path / f"released/coordinator-{key}", cluster.get_directory(key))
    async with RoundStore(cluster.get_directory(0)) as store:
        entries = [entry async for entry in store.iterate_entries(1, store.head_state.index + 1)]
    cluster.saved_entries = [entry for entry in entries if isinstance(entry.body, RoundSaved)]
    assert [get_aggregate_path(cluster, 2, index).exists() for index in range(21)].count(False) == 8


async def test_copy_that_the_previous_release_has_deferred_ends_before_the_vote(cluster, tmp_path):
    await load_deferred_copy(cluster, tmp_path)
    get_aggregate_path(cluster, 2, -1).write_bytes(b"")
    get_aggregate_path(cluster, 2, 5).parent.mkdir(exist_ok=True)
    get_aggregate_path(cluster, 2, 5).write_bytes(b"torn")
    for key in (0, 1):
        get_aggregate_path(cluster, key, 3 + key).write_bytes(b"damaged")
    cluster.start()

    await wait_until_async(lambda: get_own_status(cluster, 2).is_voter, "replica 2 voted")

    # The last aggregate is after the deferred range, and the scrubber's to repair.
    assert all(list_held_rounds(cluster, 2)[:-1])
    assert not cluster.replicas[2]._store.deferred_indexes
    for key in range(3):
        await wait_until_async(lambda key=key: all(list_held_rounds(cluster, key)), "the damage was repaired")
    await cluster.assert_no_loss()


async def test_deferred_copy_and_a_new_disk_wait_for_the_only_holder(cluster, tmp_path):
    await load_deferred_copy(cluster, tmp_path)
    cluster.wipe_disk(0)
    cluster.start(0, 2)
    await wait_until_blocked(cluster, 2)
    await cluster.stop(2)
    cluster.start(2)
    await wait_until_blocked(cluster, 2)
    assert not get_own_status(cluster, 0).is_voter

    cluster.start(1)

    await cluster.assert_no_loss()


async def test_replacing_each_disk_in_turn_loses_no_round(cluster):
    for replica_id in reversed(await cluster.save_rounds(12)):
        await replace_disk(cluster, replica_id)
        await wait_until_async(lambda key=replica_id: get_own_status(cluster, key).is_voter, "the new disk voted")
        assert all(list_held_rounds(cluster, replica_id))
        await cluster.wait_until_healthy()
    await cluster.assert_no_loss()


async def leave_aggregate_on_stopped_replica(cluster):
    """Only the stopped replica has the first aggregate, and another one gets a new disk. Return those two."""
    *other_ids, empty_id, stopped_id = await cluster.save_rounds(2, has_checkpoint=True)
    await cluster.wait_until_healthy()
    await cluster.stop(stopped_id)
    await wait_until_async(
        lambda: all(item._store.snapshots[0].excluded_ids for item in cluster.replicas.values()), "it was excluded"
    )
    await cluster.stop(empty_id)
    for key in other_ids:
        get_aggregate_path(cluster, key, 0).unlink()
    cluster.wipe_disk(empty_id)
    cluster.start(empty_id)
    await wait_until_blocked(cluster, empty_id)
    return stopped_id, empty_id


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
async def test_new_disk_waits_for_the_only_holder_of_an_aggregate(cluster):
    stopped_id, empty_id = await leave_aggregate_on_stopped_replica(cluster)

    cluster.start(stopped_id)

    await wait_until_async(lambda: get_own_status(cluster, empty_id).is_voter, "the new disk voted")
    assert all(list_held_rounds(cluster, empty_id))


@pytest.mark.parametrize("cluster", [5], indirect=True)
async def test_new_disk_votes_without_an_aggregate_that_every_replica_lacks(cluster):
    stopped_id, empty_id = await leave_aggregate_on_stopped_replica(cluster)
    cluster.wipe_disk(stopped_id)

    cluster.start(stopped_id)

    await cluster.save_rounds(1)
    await cluster.wait_until_healthy()
    await wait_until_async(lambda: not get_own_status(cluster, empty_id).deferred_entry_count, "the loss was known")
    assert get_own_status(cluster, empty_id).damaged_file_count == 1


@pytest.mark.parametrize("cluster", [5], indirect=True)
async def test_prune_ends_the_wait_for_an_aggregate(cluster):
    _, empty_id = await leave_aggregate_on_stopped_replica(cluster)

    await cluster.prune_aggregates((await cluster.find_leader())[0], cluster.saved_entries[-1].body.round_id)

    await wait_until_async(lambda: get_own_status(cluster, empty_id).is_voter, "the new disk voted")


async def test_forced_recovery_ends_the_wait_for_an_aggregate(cluster):
    _, empty_id = await leave_aggregate_on_stopped_replica(cluster)
    await cluster.wait_for_reason("which may have the only copies; `padsum recover`")

    permit = build_permit([replica._machine.view.own for replica in cluster.replicas.values()])
    for replica in cluster.replicas.values():
        await replica.handle_operator_request(ForceRecovery(permit))

    await cluster.save_rounds(1)
    assert cluster.replicas[empty_id].state.forced_recovery_term


@contextlib.contextmanager
def prevent_repairs(cluster, replica_ids, monkeypatch):
    async def find_no_blob(digest):
        return None

    with monkeypatch.context() as patch:
        for key in replica_ids:
            patch.setattr(cluster.replicas[key]._peers, "fetch_blob", find_no_blob)
        yield


@pytest.mark.parametrize("cluster", [5], indirect=True)
async def test_shrinking_waits_for_the_repair_of_an_aggregate_but_not_for_a_lost_one(cluster, monkeypatch):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    with prevent_repairs(cluster, (0, 1), monkeypatch):
        for index, replica_ids in enumerate([range(5), (0, 1)]):
            for key in replica_ids:
                get_aggregate_path(cluster, key, index).unlink()
            for key in replica_ids:
                assert not await cluster.replicas[key]._store.verify_blobs(cluster.saved_entries[index])
        await request_count(cluster, 3)
        await cluster.save_rounds(3)

        def do_only_the_damaged_replicas_wait():
            statuses = [replica.get_status() for replica in cluster.replicas.values()]
            assert all(status.replica_counts == (5,) for status in statuses)
            return any(status.awaited_ids == (0, 1) for status in statuses)

        await wait_until_async(do_only_the_damaged_replicas_wait, "the change awaited replicas 0 and 1")

    await wait_for_count(cluster, 3)
    assert all(list_held_rounds(cluster, key)[1] for key in range(3))
    with contextlib.suppress(ExceptionGroup):
        # They may have retired by now.
        await cluster.stop(3, 4)


@pytest.mark.parametrize("cluster", [5], indirect=True)
async def test_shrinking_waits_for_the_repair_of_damage_that_no_read_has_found(cluster, monkeypatch):
    monkeypatch.setattr(scrubber, "scrub_files", AsyncMock())
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    await cluster.stop()
    cluster.start()
    await cluster.assert_no_loss()
    with prevent_repairs(cluster, (0, 1), monkeypatch):
        for key in (0, 1):
            get_aggregate_path(cluster, key, 0).write_bytes(b"damaged")
        await request_count(cluster, 3)

        def do_only_the_damaged_replicas_wait():
            statuses = [replica.get_status() for replica in cluster.replicas.values()]
            assert all(5 in status.replica_counts for status in statuses)
            has_found_damage = all(get_own_status(cluster, key).damaged_file_count for key in (0, 1))
            return has_found_damage and any(status.awaited_ids == (0, 1) for status in statuses)

        await wait_until_async(do_only_the_damaged_replicas_wait, "the change awaited replicas 0 and 1")

    await wait_for_count(cluster, 3)
    assert all(all(list_held_rounds(cluster, key)) for key in range(3))
    with contextlib.suppress(ExceptionGroup):
        # They may have retired by now.
        await cluster.stop(3, 4)


@pytest.mark.parametrize("cluster", [5], indirect=True)
async def test_shrinking_completes_with_a_disk_that_is_replaced_meanwhile(cluster):
    await cluster.save_rounds(2)
    await cluster.wait_until_healthy()
    await cluster.stop(0)
    await request_count(cluster, 3)
    cluster.wipe_disk(0)

    cluster.start(0)

    await wait_for_count(cluster, 3)
    assert all(list_held_rounds(cluster, 0))
    with contextlib.suppress(ExceptionGroup):
        await cluster.stop(3, 4)


def test_status_warns_against_replacing_another_disk():
    replication = create_status().replication
    statuses = (*replication.replicas[:2], replace(replication.replicas[2], deferred_entry_count=9000))
    (problem,) = find_coordinator_problems(create_status(replication=replace(replication, replicas=statuses)))
    assert (problem.cause, problem.subject) == ("coordinator_history", "coordinator-2")
    assert "9,000 old log entries" in problem.summary
