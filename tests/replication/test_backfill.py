"""A replica that is far behind votes before it has the old blobs, but only while a majority holds those without it."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from padsum.coordinator.monitoring.server_problems import find_coordinator_problems
from padsum.coordinator.round_log import RoundStore
from padsum.replication import segments
from padsum.replication.backfill import Backfill, copy_segments
from padsum.replication.disk import Disk
from padsum.replication.errors import FormatVersionError, ReplicationError
from padsum.replication.scrubber import list_segments, verify_segment
from padsum.replication.segments import encode_frame, split_frames
from padsum.replication.transfer import copy_log, serve_fetch
from tests.replication.test_store import append_entries
from tests.support import replicas
from tests.support.statuses import create_status
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.usefixtures("short_segments")


@pytest.fixture(autouse=True)
def may_backfill(monkeypatch):
    """Replicas defer from two segments on, and copy no old blob until this event is set."""
    event, copy_next_blobs = asyncio.Event(), Backfill._copy_next_blobs

    async def copy_when_permitted(self):
        await event.wait()
        await copy_next_blobs(self)

    monkeypatch.setattr(replicas, "Disk", partial(Disk, min_deferred_entry_count=16))
    monkeypatch.setattr(Backfill, "_copy_next_blobs", copy_when_permitted)
    return event


async def save_history(cluster):
    """Save 10 rounds, one with a checkpoint, and 10 that the current model needs."""
    await cluster.save_rounds(10)
    await cluster.save_rounds(1, has_checkpoint=True)
    replica_ids = await cluster.save_rounds(10)
    await cluster.wait_until_healthy()
    return replica_ids


async def replace_disk(cluster, replica_id):
    await cluster.stop(replica_id)
    cluster.wipe_disk(replica_id)
    cluster.start(replica_id)
    await cluster.wait_until_healthy()


def list_held_rounds(cluster, replica_id):
    return [cluster.get_blob_path(replica_id, entry.body.aggregate_digest).exists() for entry in cluster.saved_entries]


def count_deferred_entries(cluster, replica_id):
    return cluster.replicas[replica_id].get_status().own_replica.deferred_entry_count


async def finish_backfill(cluster, replica_id, may_backfill):
    may_backfill.set()
    await wait_until_async(lambda: not count_deferred_entries(cluster, replica_id), "the backfill had ended")


async def test_empty_replica_votes_with_the_current_model_and_copies_the_rest_after_a_restart(cluster, may_backfill):
    *_, other_id, empty_id = await save_history(cluster)
    await replace_disk(cluster, empty_id)
    held = list_held_rounds(cluster, empty_id)
    assert not any(held[3:10])
    assert all(held[10:])
    assert cluster.get_blob_path(empty_id, cluster.saved_entries[10].body.model_digest).exists()
    store = cluster.replicas[empty_id]._store
    for first_index in list_segments(store):
        _ = [size_bytes async for size_bytes in verify_segment(store, first_index)]
    assert not (store.damaged_blobs or store.damaged_segments)

    await cluster.stop(empty_id)
    cluster.start(empty_id)
    await cluster.wait_until_healthy()
    assert count_deferred_entries(cluster, empty_id)
    await cluster.stop(other_id)
    await cluster.save_rounds(2)
    await finish_backfill(cluster, empty_id, may_backfill)
    await cluster.assert_no_loss()


async def test_replacing_each_disk_in_turn_loses_no_round(cluster, may_backfill):
    """The second and the third replica must not count on the first, which still lacks the old blobs."""
    leader_id, second_id, first_id = await save_history(cluster)
    await replace_disk(cluster, first_id)
    assert count_deferred_entries(cluster, first_id)
    for replica_id in (second_id, leader_id):
        await replace_disk(cluster, replica_id)
        assert all(list_held_rounds(cluster, replica_id))
    await finish_backfill(cluster, first_id, may_backfill)
    await cluster.assert_no_loss()


async def test_backfill_takes_each_blob_from_any_peer_and_omits_pruned_ones(cluster, may_backfill):
    await cluster.save_rounds(6)
    await cluster.save_rounds(1, has_checkpoint=True)
    leader_id, other_id, empty_id = await save_history(cluster)
    await replace_disk(cluster, empty_id)
    for replica_id, entry in zip((leader_id, other_id), cluster.saved_entries[8:], strict=False):
        cluster.get_blob_path(replica_id, entry.body.aggregate_digest).write_bytes(b"damaged")
    leader_id, _ = await cluster.find_leader()
    await cluster.prune_aggregates(leader_id, cluster.saved_entries[6].body.round_id)
    await wait_until_async(lambda: cluster.replicas[empty_id].state.pruned_indexes, "the prune had arrived")
    await finish_backfill(cluster, empty_id, may_backfill)
    expected = [False] * 6 + [True] * 22
    await wait_until_async(lambda: list_held_rounds(cluster, empty_id) == expected, "the pruned blobs were deleted")
    await wait_until_async(lambda: not cluster.replicas[empty_id]._store.damaged_blobs, "no blob awaited a repair")


class LocalSource:
    def __init__(self, store):
        self.store = store

    async def call(self, request, reply_type):
        return await serve_fetch(self.store, request)


async def copy_all_segments(store, source):
    await store.probe_disk()
    await copy_segments(store, LocalSource(source), source.state.index, source.snapshots[-1].position, None)


@pytest.mark.parametrize("own_count", [0, 5, 8, 19])
async def test_copied_segments_replace_a_fork_and_equal_those_of_the_source(tmp_path, own_count):
    async with RoundStore(tmp_path / "source") as source:
        await append_entries(source, 60)
        async with RoundStore(tmp_path / "copy") as store:
            await append_entries(store, own_count, term=2)
            await copy_all_segments(store, source)
            assert store.state.index == 48
        async with RoundStore(tmp_path / "copy") as store:
            assert store.deferred_indexes == range(own_count // 8 * 8 + 9, 49)
            await copy_log(store, LocalSource(source), 60, source.head_state.head_hash, None)
            assert store.head_state == source.head_state
            for first_index in list_segments(source):
                assert store.segments.read_content(first_index) == source.segments.read_content(first_index)


def flip_bit(files, other_files):
    data = bytearray(files.read_content(25))
    data[-20] ^= 1
    return data


def change_entry(files, other_files):
    """Its checksum is right, so only the hash chain shows the change."""
    records = files.read_records(25, 8)
    records[3] = replace(records[3], entry=replace(records[3].entry, wall_time=1.0))
    header_bytes = segments.FRAME_HEADER.size + len(split_frames(data := files.read_content(25))[0])
    return data[:header_bytes] + b"".join(map(encode_frame, records))


@pytest.mark.parametrize(
    "build_content",
    [
        flip_bit,
        change_entry,
        lambda files, other_files: files.read_content(25)[:-1],
        lambda files, other_files: files.read_content(25) + b"\0",
        lambda files, other_files: b"",
        lambda files, other_files: files.read_content(33),
        lambda files, other_files: other_files.read_content(25),
    ],
)
async def test_damaged_segment_is_not_stored(tmp_path, build_content):
    async with RoundStore(tmp_path / "source") as source, RoundStore(tmp_path / "other") as other:
        await append_entries(source, 60)
        await append_entries(other, 60, term=2)
        source.segments.get_path(25).write_bytes(build_content(source.segments, other.segments))
        async with RoundStore(tmp_path / "copy") as store:
            with pytest.raises(ReplicationError, match="segment"):
                await copy_all_segments(store, source)
            assert store.head_state.index < 25
            assert not store.segments.get_path(25).exists()


async def test_segment_of_a_later_format_is_refused(tmp_path, monkeypatch):
    async with RoundStore(tmp_path) as store:
        with monkeypatch.context() as patch:
            patch.setattr(segments, "FORMAT_VERSION", segments.FORMAT_VERSION + 1)
            await append_entries(store, 8)
        with pytest.raises(FormatVersionError):
            store.segments.scan_copy(1, store.segments.read_content(1))


async def test_source_refuses_segments_that_it_has_not_committed(tmp_path):
    async with RoundStore(tmp_path / "source") as source, RoundStore(tmp_path / "copy") as store:
        await append_entries(source, 32)
        await store.probe_disk()
        with pytest.raises(ReplicationError, match="has not committed the entry with index=32"):
            await copy_segments(store, LocalSource(source), 32, source.snapshots[-1].position, None)


def test_status_warns_against_replacing_another_disk():
    replication = create_status().replication
    statuses = (*replication.replicas[:2], replace(replication.replicas[2], deferred_entry_count=9000))
    (problem,) = find_coordinator_problems(create_status(replication=replace(replication, replicas=statuses)))
    assert (problem.cause, problem.subject) == ("coordinator_history", "coordinator-2")
    assert "9,000 old log entries" in problem.summary
