import asyncio
import itertools
import os

import msgspec
import pytest
from msgspec.structs import replace

from padsum.coordinator.round_log import RoundStore
from padsum.protocol.log import JobChanged, TermStarted, VotersChanged, create_entry
from padsum.protocol.signing import Signer, compute_digest, generate_signing_key
from padsum.replication import segments, transfer
from padsum.replication.errors import DamagedLogError, FormatVersionError, ReplicationError
from padsum.replication.records import Ballot, LogRecord
from padsum.replication.segments import Versioned, encode_frame
from padsum.replication.transfer import copy_log, read_batch
from padsum.storage import sync_directory
from tests.support.hung_disk import block_fsync
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.usefixtures("short_segments")
SIGNER = Signer(generate_signing_key())


def build_record(state, term=1, body=None):
    entry = create_entry(state, body or TermStarted(), term, 0, 0.0, SIGNER)
    return LogRecord(entry, Ballot(1, term, entry.index), state.index)


async def append_entries(store, count, term=1):
    for _ in range(count):
        await store.append_records([build_record(store.head_state, term)], {})


class LocalSource:
    def __init__(self, store):
        self.store = store

    async def call(self, request, reply_type):
        return await read_batch(self.store, request)


async def test_write_cut_at_any_byte_leaves_log_that_opens_and_grows(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 10)
        records = await store.read_records(1, 10)
    path = store.segments.get_path(9)
    data, last_indexes = path.read_bytes(), []
    for size_bytes in [*range(0, len(data), 29), len(data)]:
        # A file system can also have extended the file with zeros.
        path.write_bytes(data[:size_bytes] + bytes(size_bytes % 2 * 4096))
        async with RoundStore(tmp_path) as store:
            last_indexes.append(store.head_state.index)
            await append_entries(store, 1, term=2)
        async with RoundStore(tmp_path) as store:
            *kept, appended = await store.read_records(1, 20)
            assert kept == records[: last_indexes[-1]]
            assert appended.entry.term == 2
    assert last_indexes == sorted(last_indexes)
    assert set(last_indexes) == {8, 9, 10}


async def test_store_stays_open_until_a_cancelled_write_has_returned(tmp_path, monkeypatch):
    """Otherwise the write could outlast the lock on the directory. A daemon exits at a deadline instead."""

    async def run_store():
        async with store:
            opened.set()
            await blocked.wait()
            await store.run_write(lambda: sync_directory(tmp_path))

    store, opened, blocked = RoundStore(tmp_path), asyncio.Event(), asyncio.Event()
    task = asyncio.create_task(run_store())
    await wait_until_async(opened.is_set)
    monkeypatch.setattr("padsum.replication.store.WRITE_TIMEOUT_S", 0.1)
    with block_fsync() as descriptors:
        blocked.set()
        await wait_until_async(lambda: descriptors)
        task.cancel()
        done, _ = await asyncio.wait([task], timeout=1.0)
    await asyncio.wait([task])
    assert not done and task.cancelled()


async def test_open_reads_only_last_segments(tmp_path, monkeypatch):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 81)
        expected_state = store.head_state
    names, read_frames = set(), segments.read_frames
    monkeypatch.setattr(segments, "read_frames", lambda path, *rest: names.add(path.name) or read_frames(path, *rest))

    async with RoundStore(tmp_path) as store:
        assert (store.head_state, store.state.index) == (expected_state, 80)

    assert names == {"000000000073.log", "000000000081.log"}


@pytest.mark.parametrize("common_count", [0, 1, 7, 8, 9, 19, 20])
async def test_copy_replaces_divergent_entries(tmp_path, common_count):
    async with RoundStore(tmp_path / "source") as source, RoundStore(tmp_path / "target") as target:
        for store in (source, target):
            await append_entries(store, common_count)
        await append_entries(target, 20 - common_count, term=2)
        await append_entries(source, 25 - common_count, term=3)

        await copy_log(target, LocalSource(source), 25, source.head_state.head_hash, None)

        async with RoundStore(tmp_path / "target") as reopened:
            assert await reopened.read_records(1, 30) == await source.read_records(1, 30)


async def test_blob_with_wrong_content_is_refused(tmp_path):
    async with RoundStore(tmp_path) as store:
        digest = compute_digest(b"model")
        record = build_record(store.state, body=JobChanged("running", digest, True))
        with pytest.raises(ReplicationError, match="another digest"):
            await store.append_records([record], {digest: b"other"})
        assert store.head_state.index == 0


@pytest.mark.parametrize("name", ["progress", "log/000000000001.log"])
async def test_unknown_format_version_is_refused(tmp_path, name):
    os.mkdir(tmp_path / "log")
    (tmp_path / name).write_bytes(encode_frame(Versioned(5)))
    with pytest.raises(FormatVersionError, match="format_version=5"):
        await RoundStore(tmp_path).open()


async def test_excluded_replicas_are_read_from_the_segment_header(tmp_path):
    async with RoundStore(tmp_path) as store:
        await store.append_records([build_record(store.state, body=VotersChanged((2,)))], {})
        await append_entries(store, 20)
    header = msgspec.msgpack.decode(segments.read_frames(store.segments.get_path(17))[0])
    assert header["state"]["excluded_ids"] == [2]

    async with RoundStore(tmp_path) as store:
        assert store.snapshots[0].excluded_ids == (2,)


async def test_source_without_the_target_cannot_replace_entries(tmp_path):
    async with RoundStore(tmp_path / "source") as source, RoundStore(tmp_path / "target") as target:
        await append_entries(source, 3, term=1)
        await append_entries(target, 2, term=2)
        records = await target.read_records(1, 9)

        with pytest.raises(ReplicationError, match="lacks the requested entry"):
            await copy_log(target, LocalSource(source), 4, bytes(32), None)

        assert await target.read_records(1, 9) == records


async def test_read_after_close_succeeds_so_that_it_cannot_abort_a_restart(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 3)
    assert await store.run_read((tmp_path / "log").is_dir)


async def test_copy_overlaps_its_requests_and_completes_shortened_replies(tmp_path, monkeypatch):
    class CountingSource(LocalSource):
        active_count = max_active_count = 0

        async def call(self, request, reply_type):
            self.active_count += 1
            self.max_active_count = max(self.max_active_count, self.active_count)
            await asyncio.sleep(0)
            try:
                return await super().call(request, reply_type)
            finally:
                self.active_count -= 1

    monkeypatch.setattr(transfer, "BATCH_BLOB_BYTES", 2000)
    models = [os.urandom(size_bytes) for size_bytes in [100] * 45 + [1500] * 12 + [50] * 30]
    async with RoundStore(tmp_path / "source") as store, RoundStore(tmp_path / "target") as target:
        for model in models:
            record = build_record(store.head_state, body=JobChanged("running", compute_digest(model), True))
            await store.append_records([record], {compute_digest(model): model})
        source = CountingSource(store)

        await copy_log(target, source, len(models), store.head_state.head_hash, None)

        assert await target.read_records(1, 100) == await store.read_records(1, 100)
        assert [await target.read_blob(compute_digest(model)) for model in models] == models
        assert source.max_active_count > 1


async def test_entry_of_a_cancelled_write_is_archived_before_its_replacement(tmp_path):
    def cancel_and_write(*arguments):
        loop.call_soon_threadsafe(task.cancel)
        write_records(*arguments)

    async with RoundStore(tmp_path) as store:
        loop, write_records = asyncio.get_running_loop(), store.segments.write_records
        store.segments.write_records = cancel_and_write
        record = build_record(store.state, body=JobChanged("running", digest := compute_digest(b"model"), True))
        task = asyncio.create_task(store.append_records([record], {digest: b"model"}))
        with pytest.raises(asyncio.CancelledError):
            await task

        await store.append_records([build_record(store.state, term=2)], {})

        assert await store.read_replaced_records() == [[record]]


def invert_bytes(path, offset, count):
    data = bytearray(path.read_bytes())
    data[offset : offset + count] = bytes(value ^ 255 for value in data[offset : offset + count])
    path.write_bytes(data)


async def damage_only_log(tmp_path, byte_count):
    """Damage entry 16 of 30. Return the records after it."""
    async with RoundStore(tmp_path / "source") as source:
        await append_entries(source, 30)
        records = await source.read_records(17, 14)
    path = source.segments.get_path(9)
    invert_bytes(path, path.stat().st_size - byte_count, byte_count)
    return records


async def test_entries_after_a_wrong_byte_of_the_only_log_can_be_copied(tmp_path):
    records = await damage_only_log(tmp_path, 1)
    async with RoundStore(tmp_path / "source") as source, RoundStore(tmp_path / "target") as target:
        await copy_log(target, LocalSource(source), 30, source.head_state.head_hash, None)
        assert await target.read_records(17, 14) == records


async def test_entries_after_a_destroyed_one_stay_on_their_disk_but_cannot_be_copied(tmp_path):
    records = await damage_only_log(tmp_path, 16)
    async with RoundStore(tmp_path / "source") as source, RoundStore(tmp_path / "target") as target:
        with pytest.raises(DamagedLogError, match="first_index=9"):
            await copy_log(target, LocalSource(source), 30, source.head_state.head_hash, None)
        assert source.damaged_range == (9, 16) and target.head_state.index < 16
        assert await source.read_records(17, 14) == records


@pytest.mark.parametrize("first_index", [1, 9])
async def test_any_wrong_byte_of_a_segment_is_corrected(tmp_path, first_index):
    """The headers of all frames get every offset, and their payloads every seventh."""
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 10)
        records = await store.read_records(1, 10)
        await store.save_commit(records[-1].position)
    data, last = (path := store.segments.get_path(first_index)).read_bytes(), records[: first_index + 7][-1].position
    starts = itertools.accumulate((8 + len(payload) for payload in segments.split_frames(data)[:-1]), initial=0)
    for offset in sorted({*range(0, len(data), 7), *(start + step for start in starts for step in range(8))}):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ (offset % 255 + 1)]) + data[offset + 1 :])
        async with RoundStore(tmp_path) as store:
            assert await store.read_records(1, 20) == records
            with pytest.raises(DamagedLogError):
                store.segments.verify_segment(first_index, last.index, last.entry_hash)
            assert store.segments.merge_copies(first_index, [path.read_bytes()]) == data


async def test_log_grows_after_a_corrected_frame(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 5)
    invert_bytes(path := store.segments.get_path(1), path.stat().st_size // 2, 1)

    async with RoundStore(tmp_path) as store:
        await append_entries(store, 5)
    async with RoundStore(tmp_path) as store:
        assert [record.entry.index for record in await store.read_records(1, 20)] == list(range(1, 11))


@pytest.mark.parametrize("index", [3, 5])
async def test_correction_that_no_hash_confirms_is_discarded(tmp_path, index):
    """The checksum is that of another entry, from which the frame differs in one byte."""
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 5)
        records = await store.read_records(1, 5)
        await store.save_commit(records[-1].position)
    record, path = records[index - 1], store.segments.get_path(1)
    frame, other = encode_frame(record), encode_frame(replace(record, entry=replace(record.entry, term=2)))
    path.write_bytes(path.read_bytes().replace(frame, other[:8] + frame[8:]))

    async with RoundStore(tmp_path) as store:
        assert await store.read_records(1, 5) == records[: index - 1]


async def test_cut_log_gains_from_a_longer_copy_only_its_own_entries(tmp_path):
    async with RoundStore(tmp_path) as store:
        await append_entries(store, 5)
        own_data, records = (path := store.segments.get_path(1)).read_bytes(), await store.read_records(1, 5)
        await append_entries(store, 2)
    peer_data, frame = path.read_bytes(), encode_frame(records[2])
    path.write_bytes(own_data.replace(frame, bytes(len(frame))) + bytes(4096))

    async with RoundStore(tmp_path) as store:
        assert (store.head_state.index, store.has_cut_entries) == (2, True)
        await store.restore_end(own_data[: own_data.index(frame)])
        assert store.head_state.index == 2
        await store.restore_end(peer_data)
        assert (await store.read_records(1, 9), store.has_cut_entries) == (records, False)


async def test_write_that_lacks_memory_fails_like_any_other(tmp_path):
    def write_blob():
        raise MemoryError

    async with RoundStore(tmp_path) as store:
        with pytest.raises(ReplicationError):
            await store.run_write(write_blob)
        await store.probe_disk()
        assert store.write_error is None


async def test_read_that_lacks_memory_fails_like_any_other(tmp_path):
    def read_blob():
        raise MemoryError

    async with RoundStore(tmp_path) as store:
        with pytest.raises(ReplicationError):
            await store.run_read(read_blob)


async def test_write_whose_thread_cannot_start_fails_and_never_runs_later(tmp_path, monkeypatch):
    def fail_start(_):
        raise RuntimeError("can't start new thread")

    store, calls = RoundStore(tmp_path), []
    with monkeypatch.context() as patch, pytest.raises(ReplicationError):
        patch.setattr("threading.Thread.start", fail_start)
        await store.run_write(lambda: calls.append("failed"))
    await store.run_write(lambda: calls.append("later"))
    await store.close()
    assert calls == ["later"]
