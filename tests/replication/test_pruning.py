"""A replica deletes only what its own log and checkpoints replace."""

import asyncio
import contextlib
import errno
import os
from types import SimpleNamespace

import pytest

from padsum import storage
from padsum.coordinator.round_log import RoundLogFormat
from padsum.protocol.log import (
    AggregatesPruned,
    JobArchived,
    JobChanged,
    RoundClosed,
    RoundSaved,
    get_blob_digests,
)
from padsum.protocol.signing import compute_digest
from padsum.replication import pruning
from padsum.replication.disk import Disk
from padsum.replication.errors import DiskWriteError
from padsum.replication.store import RESERVED_BYTES, ReplicaStore
from padsum.replication.transfer import copy_log
from tests.replication.test_store import LocalSource, build_record
from tests.support.replicas import HOSPITAL_IDS, build_opening
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.usefixtures("short_segments")


class Log(ReplicaStore):
    """A store that commits each entry at once, and a peer of other stores."""

    replica_id = 0

    def __init__(self, directory):
        self.disk_free_bytes, self.sent_blob_count = 2**40, 0
        disk = Disk(get_free_bytes=lambda _: self.disk_free_bytes, write_durably=self._write_if_fitting)
        super().__init__(directory, RoundLogFormat(), disk=disk)

    def _write_if_fitting(self, path, data):
        if len(data) > self.disk_free_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        storage.write_durably(path, data)

    async def call(self, request, reply_type):
        batch = await LocalSource(self).call(request, reply_type)
        self.sent_blob_count += len(batch.blobs)
        return batch

    async def commit(self, body, *blobs):
        record = build_record(self.head_state, body=body)
        await self.append_records([record], {compute_digest(blob): blob for blob in blobs})
        self.mark_committed(record.entry.index)
        return record.entry

    async def start_job(self, model=None):
        model = model or f"job after {self.head_state.head_hash}".encode()
        return await self.commit(JobChanged("running", compute_digest(model), True), model)

    async def save_round(self, has_checkpoint=False, padding=b""):
        round_id = self.state.next_round_id
        await self.commit(build_opening(round_id))
        await self.commit(RoundClosed(round_id, bytes(32), HOSPITAL_IDS, b""))
        aggregate, model = f"{self.directory.name} {round_id}".encode() + padding, self.build_model(round_id)
        body = RoundSaved(round_id, HOSPITAL_IDS, 1, *map(compute_digest, (aggregate, model)), has_checkpoint)
        return await self.commit(body, aggregate, model)

    def build_model(self, round_id):
        return f"model {self.directory.name} {round_id}".encode()

    async def prune(self, checkpoint):
        await self.commit(AggregatesPruned(checkpoint.index, checkpoint.body.round_id))
        await pruning.delete_pruned_blobs(self)

    async def copy_from(self, source):
        async def find_blob(digest):
            return None

        await copy_log(self, source, source.state.index, source.state.head_hash, find_blob)
        self.mark_committed(source.state.index)

    async def fill_disk(self, free_bytes=RESERVED_BYTES - 1):
        self.disk_free_bytes = free_bytes
        await self.probe_disk()

    def list_intact(self, entries):
        return [all(map(self.blobs.read_blob, get_blob_digests(entry.body))) for entry in entries]


def build_peers(*logs):
    return SimpleNamespace(get_live_peers=lambda: logs)


async def follow_peer(monkeypatch, log, peer):
    """Run the pruning task until it has compared its log with the peer's twice."""
    monkeypatch.setattr(pruning, "PEER_INTERVAL_S", 0.0)
    peers, calls = build_peers(peer), []
    peers.get_live_peers = lambda: calls.append(None) or [peer]
    task = asyncio.create_task(pruning.run_pruning(log, peers))
    await wait_until_async(lambda: len(calls) > 2 or task.done(), "the peer was asked")
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
    await pruning.delete_pruned_blobs(log)


@pytest.fixture
async def leader(tmp_path):
    async with Log(tmp_path / "leader") as log:
        yield log


@pytest.fixture
async def follower(tmp_path):
    async with Log(tmp_path / "follower") as log:
        yield log


@pytest.mark.parametrize("is_full", [False, True])
async def test_replica_that_missed_a_prune_keeps_its_own_model(monkeypatch, leader, follower, is_full):
    entries = [await leader.start_job(), *[await leader.save_round(index == 1) for index in range(3)]]
    await follower.copy_from(leader)
    await leader.prune(await leader.save_round(has_checkpoint=True))
    if is_full:
        await follower.fill_disk()

    await follow_peer(monkeypatch, follower, leader)

    assert follower.list_intact(entries) == [not is_full, not is_full, True, True]


async def test_prune_of_another_log_deletes_nothing_before_or_after_the_replacement(monkeypatch, leader, follower):
    await leader.start_job()
    await follower.copy_from(leader)
    lost_entries = [await follower.save_round(index == 1) for index in range(3)]
    # The other log names one of these blobs too, and prunes it.
    await leader.start_job(follower.build_model(lost_entries[1].body.round_id))
    await leader.commit(JobChanged("paused", compute_digest(b"paused"), False), b"paused")
    await leader.prune([await leader.save_round(has_checkpoint=True) for _ in range(4)][-1])
    await follower.fill_disk()

    await follow_peer(monkeypatch, follower, leader)
    await follower.fill_disk(2**40)
    await follower.copy_from(leader)
    await pruning.delete_pruned_blobs(follower)

    assert follower.progress.released_indexes == leader.state.pruned_indexes
    assert follower.list_intact(lost_entries) == [True] * 3
    assert await follower.list_replaced_digests() >= {entry.body.aggregate_digest for entry in lost_entries}


async def test_blobs_stay_until_the_damaged_checkpoint_is_repaired(leader):
    entries = [await leader.start_job(), await leader.save_round()]
    checkpoint = await leader.save_round(has_checkpoint=True)
    leader.blobs.get_path(digest := checkpoint.body.model_digest).write_bytes(b"damaged")

    await leader.prune(checkpoint)
    assert (leader.list_intact(entries), leader.damaged_blobs) == ([True, True], {digest: checkpoint})

    await leader.write_blob(checkpoint, digest, leader.build_model(checkpoint.body.round_id))
    await pruning.delete_pruned_blobs(leader)
    assert leader.list_intact(entries) == [False, False]


@pytest.mark.parametrize("batch_count", [1, 1000])
async def test_last_model_of_a_job_stays_until_its_archive_is_intact(monkeypatch, leader, batch_count):
    monkeypatch.setattr(pruning, "PRUNE_BATCH_COUNT", batch_count)
    entries = [await leader.start_job(), *[await leader.save_round(index == 0) for index in range(2)]]
    entries += [await leader.start_job(), await leader.save_round()]
    model = leader.build_model(entries[2].body.round_id)
    await leader.commit(JobArchived(1, compute_digest(b"another model")), b"another model")
    archive_entry = await leader.commit(JobArchived(1, digest := compute_digest(model)), model)
    leader.blobs.get_path(digest).unlink()

    await leader.prune(await leader.save_round(has_checkpoint=True))
    assert leader.list_intact(entries) == [False, True, True, False, False]

    await leader.write_blob(archive_entry, digest, model)
    await pruning.delete_pruned_blobs(leader)
    assert leader.list_intact([*entries, archive_entry]) == [False] * 5 + [True]
    assert leader.progress.deleted_indexes == leader.state.pruned_indexes


async def test_full_disk_is_freed_ahead_of_the_commit_only_in_a_log_that_a_majority_holds(leader, follower):
    entries = [await leader.start_job()]
    await follower.copy_from(leader)
    checkpoint = await leader.save_round(has_checkpoint=True)
    for is_shared in (False, True):
        if is_shared:
            await follower.copy_from(leader)
        await pruning.release_shared_blobs(leader, build_peers(follower), checkpoint, majority=2)
        await pruning.delete_pruned_blobs(leader)
        assert leader.list_intact(entries) == [not is_shared]
    async with Log(leader.directory) as restarted:
        assert restarted.pruned_indexes == {"": checkpoint.index}


@pytest.mark.parametrize("is_moved", [False, True], ids=["truncated", "moved away"])
async def test_progress_of_a_replaced_log_does_not_limit_the_next_prune(leader, follower, is_moved):
    await follower.start_job()
    await follower.prune([await follower.save_round(has_checkpoint=True) for _ in range(3)][-1])
    entries = [await leader.start_job(b"other"), await leader.save_round()]
    checkpoint = await leader.save_round(has_checkpoint=True)
    if is_moved:
        (follower.directory / "log").rename(follower.directory / "moved")

    async with Log(follower.directory) as restarted:
        await restarted.copy_from(leader)
        await restarted.prune(checkpoint)
        assert restarted.list_intact(entries) == [False, False]


async def test_replica_without_room_for_a_blob_stays_full_and_fetches_it_once(monkeypatch, leader, follower):
    monkeypatch.setattr("padsum.replication.store.RESERVED_BYTES", 2**20)
    await leader.start_job(bytes(3 * 2**20))
    await follower.fill_disk(2 * 2**20)

    for _ in range(3):
        with pytest.raises(DiskWriteError):
            await follower.copy_from(leader)
        await follower.probe_disk()
        assert (follower.write_error, follower.has_space, leader.sent_blob_count) == (None, False, 1)

    await follower.fill_disk(4 * 2**20)
    await follower.copy_from(leader)


async def test_full_replica_has_room_for_the_large_checkpoint_of_a_missed_prune(monkeypatch, leader, follower):
    async def copy_entries():
        with contextlib.suppress(DiskWriteError):
            await follower.copy_from(leader)
        await follower.fill_disk(10 * 2**20 - sum(path.stat().st_size for path in follower.directory.glob("blobs/*/*")))

    monkeypatch.setattr("padsum.replication.store.RESERVED_BYTES", 2**19)
    monkeypatch.setattr(leader, "build_model", lambda round_id: bytes([round_id]) * 2**20)
    await leader.start_job(bytes(2**20))
    while follower.has_space:
        await leader.save_round(padding=bytes(2**18))
        await copy_entries()
    await leader.prune(checkpoint := await leader.save_round(has_checkpoint=True))

    await follow_peer(monkeypatch, follower, leader)
    await copy_entries()

    assert follower.list_intact([checkpoint]) == [True]


async def test_pruned_entries_of_an_interrupted_copy_count_as_committed(leader, follower):
    await leader.start_job()
    await follower.copy_from(leader)
    entry = await leader.save_round()
    await leader.prune(await leader.save_round(has_checkpoint=True))

    await copy_log(follower, leader, entry.index, entry.entry_hash, None)

    assert (follower.state.index, follower.list_intact([entry])) == (entry.index, [False])
