"""An I/O error says nothing about a file's content, so it neither shortens the log nor releases a blob."""

import asyncio
import errno
import os
import threading
from pathlib import Path
from unittest import mock

import pytest

from padsum.coordinator.round_log import RoundStore
from padsum.protocol.log import JobChanged
from padsum.protocol.signing import compute_digest
from padsum.replication.errors import DiskReadError
from padsum.replication.unconfirmed import find_incomplete_index
from tests.replication.test_store import append_entries, build_record
from tests.support.interruptions import read_tree
from tests.support.read_errors import fail_reads
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

pytestmark = pytest.mark.usefixtures("short_segments")
MODEL = b"model"
DIGEST = compute_digest(MODEL)


async def append_model(store):
    record = build_record(store.head_state, body=JobChanged("running", DIGEST, True))
    await store.append_records([record], {DIGEST: MODEL})


@pytest.mark.parametrize("pattern", ["log", "log/*", "log/*09.log", "log/*17.log", "commit", "progress"])
async def test_store_does_not_open_while_a_file_of_its_end_is_unreadable(tmp_path, pattern):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 17)
        await store.save_commit()
        await store.save_progress(promised_generation=3)
    expected_files, store = read_tree(tmp_path), RoundStore(tmp_path)

    with fail_reads(pattern), pytest.raises(DiskReadError, match=f"cannot read {tmp_path}/.*: Input/output error"):
        await store.open()
    await store.close()

    assert read_tree(tmp_path) == expected_files


async def test_unreadable_segment_is_reported_until_it_is_read_and_is_not_damaged(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 20)
    async with RoundStore(tmp_path) as store:
        path = store.segments.get_path(1)
        with fail_reads(path.name):
            for read in (store.read_records(1, 1), store.retry_read(path)):
                with pytest.raises(DiskReadError):
                    await read
            await append_entries(store, 1)
        assert store.read_error == f"cannot read {path}: Input/output error"
        assert (store.damaged_segments, store.write_error) == (set(), None)

        await store.retry_read(path)
        assert store.read_error is None


@pytest.mark.parametrize("first_index", [1, 9])
async def test_append_after_a_repair_needs_no_read(tmp_path, first_index):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 10)
        last, data = (await store.read_records(first_index, 8))[-1].entry, store.segments.read_content(first_index)
        with fail_reads("log/*"):
            store.segments.replace_segment(first_index, last.index, last.entry_hash, data)
            await append_entries(store, 1)
    async with RoundStore(tmp_path) as store:
        assert len(await store.read_records(1, 20)) == 11


async def test_any_number_of_hung_reads_leaves_threads_for_writes(tmp_path):
    released = threading.Event()
    async with RoundStore(tmp_path) as store:
        reads = asyncio.gather(*(store.run_read(lambda: released.wait(WAIT_TIMEOUT_S)) for _ in range(10)))
        await wait_until_async(lambda: store.pending_read_s)
        await append_model(store)
        released.set()
        assert all(await reads)


async def test_peers_replace_files_with_a_bad_sector(cluster):
    def open_checked(path, *arguments, open_path=Path.open, **options):
        if path in inodes and path.stat().st_ino == inodes[path]:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_path(path, *arguments, **options)

    await cluster.save_rounds(5)
    await cluster.wait_until_healthy()
    store, blob_path = (
        cluster.replicas[0]._store,
        cluster.get_blob_path(0, cluster.saved_entries[-1].body.aggregate_digest),
    )
    contents = {path: path.read_bytes() for path in (store.segments.get_path(1), blob_path)}
    inodes = {path: path.stat().st_ino for path in contents}

    with mock.patch.object(Path, "open", open_checked):
        await wait_until_async(lambda: all(path.stat().st_ino != inode for path, inode in inodes.items()))
        await wait_until_async(lambda: store.read_error is None)
        assert {path: path.read_bytes() for path in contents} == contents


async def test_unreadable_blob_of_an_unconfirmed_entry_is_not_lost(tmp_path):
    peer_blobs = {}

    async def find_blob(digest):
        return peer_blobs.get(digest)

    async with RoundStore(tmp_path) as store:
        await append_model(store)
        with fail_reads(DIGEST.hex()):
            with pytest.raises(DiskReadError):
                await find_incomplete_index(store, 0, find_blob)
            peer_blobs[DIGEST] = MODEL
            assert await find_incomplete_index(store, 0, find_blob) is None


@pytest.mark.parametrize("pattern", ["replaced", "replaced/*"])
async def test_unreadable_replaced_entries_do_not_release_their_blobs(tmp_path, pattern):
    async with RoundStore(tmp_path) as store:
        await append_model(store)
        await store.truncate_log(0)
        with fail_reads(pattern), pytest.raises(DiskReadError):
            await store.list_replaced_digests()
        assert await store.list_replaced_digests() == {DIGEST}
