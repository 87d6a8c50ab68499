"""A replica that is far behind copies whole segments, votes, and only then copies the blobs of the old entries.

It defers only blobs that a majority of the replicas holds without it. Each so stays on as many disks as its commit
required, and this replica is to it what a lagging follower is to a recent one (journal/decisions/long-log.md).
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from padsum.errors import PadsumError
from padsum.replication.blobs import has_digest
from padsum.replication.errors import BlobUnavailableError, ReplicationError
from padsum.replication.messages import (
    MAX_FETCHED_BLOB_COUNT,
    MAX_FETCHED_SEGMENT_COUNT,
    FetchBlobs,
    FetchSegments,
    Heartbeat,
    Report,
)
from padsum.replication.peers import PeerSet
from padsum.replication.records import ChainedEntry, LogPosition
from padsum.replication.store import AnyStore
from padsum.replication.transfer import Source, copy_log, fetch_records, prefetch_replies
from padsum.replication.unconfirmed import BlobFinder
from padsum.storage import path_exists

RETRY_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


def has_whole_history(heartbeat: Heartbeat) -> bool:
    return heartbeat.report.is_trusted and not heartbeat.status.deferred_entry_count


def find_deferrable_index(heartbeats: Iterable[Heartbeat], leader: Report, majority: int) -> int:
    """Return the last entry of the log of `leader` that `majority` of the senders have committed with all blobs."""
    indexes = sorted(
        item.report.local.committed.index
        for item in heartbeats
        if has_whole_history(item) and item.report.generation == leader.generation
    )
    return indexes[-majority] if len(indexes) >= majority else 0


async def copy_segments(
    store: AnyStore, source: Source, last_index: int, target: LogPosition, find_blob: BlobFinder
) -> None:
    """Copy full segments before the entry `last_index` without their blobs. The caller holds `store.lock`.

    The log of `source` must contain `target`.
    """
    segments = store.segments
    start = segments.get_start(store.head_state.index + 1) + segments.entry_count
    if len(first_indexes := range(start, segments.get_start(last_index + 1), segments.entry_count)) < 2:
        return
    # This fills the current segment, and replaces the entries that conflict with those of `source`.
    (record,) = await fetch_records(source, start - 1, 1, store.log_format.entry_type, target)
    await copy_log(store, source, start - 1, record.entry.entry_hash, find_blob)

    async def fetch_segments(indexes: range) -> list[tuple[bytes, bytes, bytes]]:
        """Return each segment's content, and the hashes before and after it."""
        contents, copies = await source.call(FetchSegments(indexes.start, len(indexes), target), list[bytes]), []
        for first_index, data in zip(indexes, contents or [b""], strict=False):
            # A scan takes milliseconds. A thread would hold the interpreter lock, and so delay each read of a socket.
            copies.append((data, *segments.scan_copy(first_index, data)))
            await asyncio.sleep(0)
        return copies

    replies = prefetch_replies(
        first_indexes,
        fetch_segments,
        lambda copies: (len(copies), sum(len(data) for data, _, _ in copies)),
        lambda: MAX_FETCHED_SEGMENT_COUNT,
    )
    # A segment is stored once the next one has arrived, whose header spares a replay.
    copies: list[tuple[bytes, bytes, bytes]] = []
    async with contextlib.aclosing(replies):
        async for reply in replies:
            copies = [*copies[-1:], *reply]
            contents, start_hashes, end_hashes = zip(*copies, strict=True)
            if start_hashes != (store.head_state.head_hash, *end_hashes[:-1]):
                raise ReplicationError(f"the source's segments do not extend last_index={store.head_state.index}")
            store.require_space(store.head_state.index + 1)
            if len(contents) > 1:
                await store.append_segments(contents[:-1], contents[-1])


class Backfill:
    """Copies the blobs of the store's `deferred_indexes`."""

    def __init__(self, store: AnyStore, peers: PeerSet) -> None:
        self._store, self._peers = store, peers
        # The end of `deferred_indexes` at the last `copy_current_blobs`.
        self._checked_stop_index = 0

    async def copy_current_blobs(self) -> None:
        """Copy those that a leader needs to continue. The caller holds `store.lock`, and does not vote yet."""
        store, deferred = self._store, self._store.deferred_indexes
        if deferred and deferred.stop != self._checked_stop_index:
            indexes = sorted(set(filter(deferred.__contains__, store.log_format.list_current_indexes(store.state))))
            for _, group in itertools.groupby(indexes, store.segments.get_start):
                selected = set(group)
                records = await store.read_records(min(selected), max(selected) + 1 - min(selected))
                entries = [record.entry for record in records if record.entry.index in selected]
                missing = await store.run_read(partial(self._select_absent_blobs, self._list_needed_blobs(entries)))
                await self._copy_blobs(missing, contextlib.nullcontext())
                store.damaged_blobs |= missing
        self._checked_stop_index = deferred.stop

    async def run(self, is_caught_up: Callable[[], bool]) -> None:
        store = self._store
        while True:
            await store.changed.wait_until(lambda: bool(store.deferred_indexes))
            try:
                if is_caught_up():
                    await self._copy_next_blobs()
                    continue
            except ReplicationError as error:
                logger.info("cannot copy the blobs from index=%d on yet: %s", store.deferred_indexes.start, error)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _copy_next_blobs(self) -> None:
        store, indexes = self._store, self._store.deferred_indexes[:MAX_FETCHED_BLOB_COUNT]
        entries = [record.entry for record in await store.read_records(indexes.start, len(indexes))]
        missing = self._list_needed_blobs(entries)
        if not await self._copy_blobs(missing, store.deletion_lock):
            raise BlobUnavailableError("no coordinator with the whole history answers")
        async with store.lock:
            deferred = store.deferred_indexes
            if deferred.start > store.head_state.index:
                # A shorter log has replaced the one that had those entries.
                await store.save_progress(deferred_range=(0, 0))
            elif (
                entries
                and deferred.start == indexes.start
                and await store.has_entry(entries[-1].index, entries[-1].entry_hash)
            ):
                store.damaged_blobs |= missing
                await store.save_progress(deferred_range=(entries[-1].index + 1, deferred.stop))

    def _list_needed_blobs(self, entries: Sequence[ChainedEntry]) -> dict[bytes, ChainedEntry]:
        return {digest: entry for entry in entries for digest in self._store.get_needed_digests(entry)}

    def _select_absent_blobs(self, entries: dict[bytes, ChainedEntry]) -> dict[bytes, ChainedEntry]:
        get_path, is_transient = self._store.blobs.get_path, self._store.log_format.is_transient
        return {
            digest: entry
            for digest, entry in entries.items()
            if not path_exists(get_path(digest, is_transient=is_transient(entry)))
        }

    async def _copy_blobs(
        self, missing: dict[bytes, ChainedEntry], lock: contextlib.AbstractAsyncContextManager[None]
    ) -> bool:
        """Remove from `missing` what is stored. Return whether a peer with the whole history lacks the rest too."""
        peers = self._peers
        heartbeats = [peers.heartbeats[peer.replica_id] for peer in peers.get_live_peers()]
        # Followers come first, which spares the leader's link.
        heartbeats.sort(key=lambda item: item.report.is_leader)
        has_answer = False
        for is_whole in (True, False):
            replica_ids = [item.report.replica_id for item in heartbeats if has_whole_history(item) == is_whole]
            for source in peers.iterate_sources(replica_ids):
                has_answer |= await self._copy_from_source(source, missing, lock) and is_whole
        return has_answer or not missing

    async def _copy_from_source(
        self, source: Source, missing: dict[bytes, ChainedEntry], lock: contextlib.AbstractAsyncContextManager[None]
    ) -> bool:
        """Return whether `source` has answered for each blob."""
        store, digests = self._store, list(missing)
        while digests:
            store.require_space(missing[digests[0]].index)
            try:
                contents = await source.call(FetchBlobs(digests[:MAX_FETCHED_BLOB_COUNT]), list[bytes | None])
            except PadsumError:
                return False
            pairs = zip(digests, contents, strict=False)
            blobs = {digest: data for digest, data in pairs if data is not None and has_digest(data, digest)}
            async with lock:
                # A prune may have released them meanwhile, and would not delete them again.
                items = [(missing.pop(digest), digest, data) for digest, data in blobs.items()]
                if items := [item for item in items if store.get_needed_digests(item[0])]:
                    await store.write_blobs(items)
            del digests[: max(len(contents), 1)]
        return True
