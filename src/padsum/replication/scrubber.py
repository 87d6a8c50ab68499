"""Background tasks on a replica's files: verification, repair from peers, the commit marker and the free space."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import AsyncIterator, Callable
from functools import partial

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.errors import DiskReadError, DiskWriteError, ReplicationError, StoreReadError
from padsum.replication.messages import FetchSegment
from padsum.replication.peers import PeerSet
from padsum.replication.store import AnyStore
from padsum.storage import remove_temporary_files

TICK_S = 0.25
CLEANING_INTERVAL_S = 1.0
MIN_PASS_INTERVAL_S = 10.0
# A pass reads at the peak rate, and is followed by a pause that brings its average down.
PEAK_BYTES_PER_S = 50e6
AVERAGE_BYTES_PER_S = 2e6
# What a log segment counts towards the average rate. Its blobs count with their actual size.
SEGMENT_COST_BYTES = 2**20

logger = logging.getLogger(__name__)


async def _read_segment_end(store: AnyStore, first_index: int) -> tuple[int, bytes]:
    """Return the index and the hash at which a segment must end, without reading that segment."""
    last_index = first_index + store.segments.entry_count - 1
    if last_index >= store.head_state.index:
        return store.head_state.index, store.head_state.head_hash
    return last_index, await store.run_read(lambda: store.segments.read_final_hash(first_index))


async def verify_segment(store: AnyStore, first_index: int) -> AsyncIterator[int]:
    """Record in `store` the damage in one segment and in its blobs, and yield the size of each intact blob."""
    with contextlib.suppress(StoreReadError):
        async for size_bytes in iterate_verified_blobs(store, first_index):
            yield size_bytes


async def iterate_verified_blobs(store: AnyStore, first_index: int) -> AsyncIterator[int]:
    """Like `verify_segment`, but raise StoreReadError if the segment itself is damaged or unreadable."""

    def verify_files(last_index: int, last_hash: bytes, has_successor: bool) -> bool:
        """Return whether the next segment starts with a wrong state."""
        end = store.segments.verify_segment(first_index, last_index, last_hash)
        return has_successor and last_index % store.segments.entry_count == 0 and store.segments.is_header_wrong(end)

    last_index, last_hash = await _read_segment_end(store, first_index)
    if await store.run_read(partial(verify_files, last_index, last_hash, last_index < store.head_state.index)):
        store.has_wrong_header = True
    async for entry in store.iterate_entries(first_index, last_index + 1):
        for digest in store.get_needed_digests(entry):
            with contextlib.suppress(DiskReadError):
                if (size_bytes := await store.verify_blob(entry, digest)) is not None:
                    yield size_bytes


def list_segments(store: AnyStore) -> range:
    """Return the first index of each segment, the newest first."""
    return range(store.segments.get_start(store.head_state.index), 0, -store.segments.entry_count)


async def correct_headers(store: AnyStore, on_reload: Callable[[], None]) -> None:
    """Derive each segment's state from the previous segment. Only the order from the first on shows which is wrong."""
    for first_index in itertools.count(1, store.segments.entry_count):
        async with store.lock:
            if first_index > store.head_state.index:
                return
            if await store.correct_header(first_index):
                on_reload()


async def scrub_files(store: AnyStore, on_reload: Callable[[], None]) -> None:
    """Verify all files in repeated passes. `on_reload` follows a correction of the store's state."""
    with contextlib.suppress(ReplicationError):
        for directory in await store.run_read(store.blobs.list_directories):
            async with store.lock:
                await store.run_write(partial(remove_temporary_files, directory))
    while True:
        total_bytes = 0
        for first_index in list_segments(store):
            total_bytes += SEGMENT_COST_BYTES
            await asyncio.sleep(TICK_S)
            async for size_bytes in verify_segment(store, first_index):
                total_bytes += size_bytes
                await asyncio.sleep(size_bytes / PEAK_BYTES_PER_S)
            if store.has_wrong_header:
                store.has_wrong_header = False
                with contextlib.suppress(ReplicationError):
                    await correct_headers(store, on_reload)
        await asyncio.sleep(max(total_bytes / AVERAGE_BYTES_PER_S, MIN_PASS_INTERVAL_S))


async def repair_files(store: AnyStore, peers: PeerSet) -> None:
    """Replace what readers and `scrub_files` have found damaged or unreadable, with copies that hashes confirm."""
    while True:
        await asyncio.sleep(TICK_S)
        with contextlib.suppress(ReplicationError):
            for first_index in sorted(await _retry_failed_reads(store) | store.damaged_segments, reverse=True):
                await _repair_segment(store, peers, first_index)
            for digest, entry in list(store.damaged_blobs.items()):
                if not store.get_needed_digests(entry):
                    store.damaged_blobs.pop(digest, None)
                elif (data := await peers.fetch_blob(digest)) is not None:
                    async with store.lock:
                        await store.write_blob(entry, digest, data)
                    logger.warning("repaired blob %s from a peer", digest.hex())
        if store.damaged_segments or store.damaged_blobs or store.unreadable_files:
            await asyncio.sleep(4 * TICK_S)


async def _retry_failed_reads(store: AnyStore) -> set[int]:
    """Return the first index of each segment that stays unreadable."""
    for path in list(store.unreadable_files):
        with contextlib.suppress(DiskReadError):
            await store.retry_read(path)
    first_indexes = list_segments(store) if store.unreadable_files else ()
    return {index for index in first_indexes if store.segments.get_path(index) in store.unreadable_files}


async def _repair_segment(store: AnyStore, peers: PeerSet, first_index: int) -> None:
    async with store.lock:
        # A reader that overlaps the replacement of an uncommitted entry can see damage where there is none.
        with contextlib.suppress(StoreReadError):
            if first_index <= store.head_state.index:
                end = await _read_segment_end(store, first_index)
                store.segment_end_hashes.update([end])
                await store.run_read(partial(store.segments.verify_segment, first_index, *end))
            store.damaged_segments.discard(first_index)
            return
        own_data = b""
        with contextlib.suppress(DiskReadError):
            own_data = await store.run_read(partial(store.segments.read_content, first_index))
        for peer in peers.get_live_peers():
            with contextlib.suppress(PadsumError):
                data = await peer.call(FetchSegment(first_index), bytes)
                if await _replace_segment(store, first_index, [[data], [own_data, data]]):
                    logger.warning("repaired the log segment with first_index=%d from a peer", first_index)
                    return
        if await _replace_segment(store, first_index, [[own_data]]):
            logger.warning("corrected the log segment with first_index=%d by its checksums", first_index)
            return
        # The latest records are still in memory, and those that are not committed may be on no other disk.
        with contextlib.suppress(StoreReadError):
            records = await store.read_records(first_index, store.segments.entry_count)
            if records[-1].entry.entry_hash == store.segment_end_hashes.get(records[-1].entry.index):
                await store.run_write(partial(store.segments.rewrite_segment, records))


async def _replace_segment(store: AnyStore, first_index: int, copy_sets: list[list[bytes]]) -> bool:
    """Store the first merge of one of `copy_sets` that leads to the segment's end. Return whether there is one."""
    for copies in copy_sets:
        with contextlib.suppress(StoreReadError):
            end = await _read_segment_end(store, first_index)
            data = await store.run_read(partial(store.segments.merge_copies, first_index, copies))
            await store.run_write(partial(store.segments.replace_segment, first_index, *end, data))
            store.damaged_segments.discard(first_index)
            return True
    return False


async def watch_disk(store: AnyStore, is_caught_up: Callable[[], bool], interval_s: float) -> None:
    """Record the commits, monitor the free space, and delete the transient blobs that are no longer needed."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_save_commits(store))
        tasks.create_task(_delete_staged_blobs(store))
        tasks.create_task(_watch_space(store, is_caught_up, interval_s))


async def _watch_space(store: AnyStore, is_caught_up: Callable[[], bool], interval_s: float) -> None:
    cleaned_index, cleaned_at = 0, -math.inf
    while True:
        await store.probe_disk()
        is_due = get_monotonic_time() >= cleaned_at + CLEANING_INTERVAL_S
        if (index := store.state.index) != cleaned_index and is_due and is_caught_up():
            with contextlib.suppress(ReplicationError):
                await store.delete_transient_blobs()
                cleaned_index, cleaned_at = index, get_monotonic_time()
        await asyncio.sleep(interval_s)


async def _delete_staged_blobs(store: AnyStore) -> None:
    while True:
        with contextlib.suppress(ReplicationError):
            await store.delete_staged_blobs()
        await asyncio.sleep(MIN_PASS_INTERVAL_S)


async def _save_commits(store: AnyStore) -> None:
    """A log alone does not show that its last entries are committed."""
    while True:
        await store.changed.wait_until(lambda: not store.is_commit_saved)
        with contextlib.suppress(DiskWriteError):
            if store.write_error is None:
                await store.save_commit()
                continue
        await asyncio.sleep(TICK_S)
