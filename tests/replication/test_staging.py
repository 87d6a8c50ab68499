"""A large blob is replicated ahead of its entry, so that other jobs' entries do not wait for it."""

import asyncio
import io
import threading
from types import SimpleNamespace

import pytest

from padsum import storage
from padsum.coordinator.round_log import RoundLogFormat
from padsum.errors import PadsumError
from padsum.protocol.log import JobChanged, JobSchedule, JobScheduled, RoundSaved
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import StorageUnavailableError
from padsum.replication.staging import MIN_STAGED_BYTES
from padsum.replication.store import ReplicaStore
from tests.replication.test_store import build_record
from tests.support.waiting import wait_until_async

LARGE_BLOB = bytes(MIN_STAGED_BYTES)
LARGE_START = JobChanged("running", DIGEST := compute_digest(LARGE_BLOB), True, "large")


async def wait_for_copies(cluster):
    paths = [cluster.get_blob_path(key, DIGEST) for key in cluster.replicas]
    await wait_until_async(lambda: all(path.exists() for path in paths), "all replicas had the blob")
    assert all(path.read_bytes() == LARGE_BLOB for path in paths)


async def test_small_job_commits_while_every_disk_writes_a_large_blob(cluster, monkeypatch):
    def write_blocking(path, data, write_durably=storage.write_durably):
        if data == LARGE_BLOB and path.name != "probe":
            written_paths.append(path)
            may_write.wait()
        write_durably(path, data)

    written_paths, may_write = [], threading.Event()
    await cluster.stop()
    monkeypatch.setattr(storage, "write_durably", write_blocking)
    cluster.start()
    await cluster.wait_until_healthy()
    _, leadership = await cluster.find_leader()
    large = asyncio.create_task(leadership.commit(LARGE_START, [LARGE_BLOB]))
    pause = asyncio.create_task(leadership.commit(JobScheduled("large", "paused", JobSchedule())))
    try:
        await wait_until_async(lambda: len(written_paths) == 3, "all replicas wrote the blob")
        small = asyncio.create_task(leadership.commit(JobChanged("running", compute_digest(b"a"), True, "a"), [b"a"]))
        await wait_until_async(small.done, "the small job's entry was committed")
    finally:
        may_write.set()

    assert small.result().index < (await large).index < (await pause).index
    await wait_for_copies(cluster)
    assert len(written_paths) == 3


async def test_append_is_repeated_with_the_blob_if_the_staged_one_is_gone(cluster, monkeypatch):
    monkeypatch.setattr(ReplicaStore, "stage_blobs", lambda *_: asyncio.sleep(0))
    await cluster.wait_until_healthy()
    _, leadership = await cluster.find_leader()
    await leadership.commit(LARGE_START, [LARGE_BLOB])
    await wait_for_copies(cluster)


async def test_term_survives_a_large_blob_that_no_follower_can_take(cluster, monkeypatch):
    async def stage_at_leader(store, *arguments, stage_blobs=ReplicaStore.stage_blobs):
        if store is not cluster.replicas[leader_id]._store:
            raise PadsumError("no memory for a request")
        await stage_blobs(store, *arguments)

    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    monkeypatch.setattr(ReplicaStore, "stage_blobs", stage_at_leader)
    monkeypatch.setattr("padsum.replication.leadership.STAGING_RETRY_DELAYS_S", (0.0, 0.0))
    with pytest.raises(StorageUnavailableError, match="nothing was committed"):
        await leadership.commit(LARGE_START, [LARGE_BLOB])
    await leadership.commit(JobChanged("running", compute_digest(b"a"), True, "a"), [b"a"])
    assert "large" not in cluster.replicas[leader_id].state.jobs


async def test_large_blob_is_committed_after_a_reset_of_the_connections_that_stage_it(cluster, monkeypatch):
    async def reset_first_transfer(store, *arguments, stage_blobs=ReplicaStore.stage_blobs):
        stores.append(store)
        if (peer := peers.pop(store, None)) is not None:
            peer.staging.close()
            return
        await stage_blobs(store, *arguments)

    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    leader, stores = cluster.replicas[leader_id], []
    peers = {cluster.replicas[key]._store: peer for key, peer in leader._peers.by_id.items()}
    monkeypatch.setattr(ReplicaStore, "stage_blobs", reset_first_transfer)
    await leadership.commit(LARGE_START, [LARGE_BLOB])
    await wait_for_copies(cluster)
    assert not peers and stores.count(leader._store) == 1


async def test_large_blob_is_committed_after_repeated_resets_of_the_connections_that_stage_it(cluster, monkeypatch):
    async def reset_first_transfers(store, *arguments, stage_blobs=ReplicaStore.stage_blobs):
        stores.append(store)
        if store in peers and stores.count(store) <= 4 * len(retry_delays_s):
            peers[store].staging.close()
            return
        await stage_blobs(store, *arguments)

    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    stores, retry_delays_s = [], (0.0, 0.0, 0.0)
    peers = {cluster.replicas[key]._store: peer for key, peer in cluster.replicas[leader_id]._peers.by_id.items()}
    monkeypatch.setattr(ReplicaStore, "stage_blobs", reset_first_transfers)
    monkeypatch.setattr("padsum.replication.leadership.STAGING_RETRY_DELAYS_S", retry_delays_s)
    await leadership.commit(LARGE_START, [LARGE_BLOB])
    await wait_for_copies(cluster)


class LimitedBuffer(io.BytesIO):
    def write(self, data):
        if self.tell() + len(data) >= MIN_STAGED_BYTES:
            raise MemoryError
        return super().write(data)


@pytest.mark.parametrize("stops_follower", [False, True])
async def test_followers_report_that_they_have_no_memory_for_the_frame_of_a_large_blob(
    cluster, monkeypatch, stops_follower
):
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    monkeypatch.setattr("padsum.transport.framing.io", SimpleNamespace(BytesIO=LimitedBuffer))
    monkeypatch.setattr("padsum.replication.leadership.STAGING_RETRY_DELAYS_S", (0.01, 0.01))
    if stops_follower:
        await cluster.stop(next(key for key in cluster.replicas if key != leader_id))
    with pytest.raises(StorageUnavailableError, match="no memory to receive the request; nothing was committed"):
        await leadership.commit(LARGE_START, [LARGE_BLOB])
    await leadership.commit(JobChanged("running", compute_digest(b"a"), True, "a"), [b"a"])


async def test_start_that_would_leave_the_disks_full_is_refused(cluster, monkeypatch):
    await cluster.wait_until_healthy()
    leader_id, leadership = await cluster.find_leader()
    free_bytes = cluster.replicas[leader_id].get_status().own_replica.free_bytes
    monkeypatch.setattr("padsum.replication.store.RESERVED_BLOB_COUNT", 2 * free_bytes // len(LARGE_BLOB))
    with pytest.raises(StorageUnavailableError, match="needs free_bytes"):
        await leadership.commit(LARGE_START, [LARGE_BLOB])
    await leadership.commit(JobChanged("running", compute_digest(b"a"), True, "a"), [b"a"])


@pytest.mark.parametrize(
    ("body", "blobs"),
    [(LARGE_START, [b"other"]), (LARGE_START, []), (RoundSaved(1, (1,), 1, DIGEST, b"", False), [LARGE_BLOB])],
    ids=["wrong digest", "missing blob", "invalid aggregate"],
)
async def test_invalid_blobs_are_not_staged(tmp_path, body, blobs):
    async with ReplicaStore(tmp_path, RoundLogFormat()) as store:
        with pytest.raises(PadsumError):
            await store.stage_blobs(build_record(store.state, body=body).entry, blobs)
        assert not storage.list_directory(store.blobs.staging_directory)


async def test_staged_blob_stays_for_its_entry_but_not_past_a_restart(tmp_path):
    async with ReplicaStore(tmp_path, RoundLogFormat()) as store:
        await store.stage_blobs(build_record(store.state, body=LARGE_START).entry, [LARGE_BLOB])
        await store.delete_staged_blobs()
        assert storage.list_directory(store.blobs.staging_directory)
    async with ReplicaStore(tmp_path, RoundLogFormat()) as store:
        await store.delete_staged_blobs()
        assert not storage.list_directory(store.blobs.staging_directory)
