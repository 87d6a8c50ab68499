"""A replica votes only with the blobs of its log, except those that are pruned, or that every replica lacks.

A copy of the log stops before an entry whose blob only an absent replica may have, so the log itself records what is
left to do. Release 0.5.0 copied old entries without their blobs. That copy is finished here, before the vote.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from padsum.errors import PadsumError
from padsum.formatting import format_ids
from padsum.replication import scrubber
from padsum.replication.blobs import has_digest
from padsum.replication.errors import (
    BlobUnavailableError,
    DiskReadError,
    IncompleteCopyError,
    ReplicationError,
    StoreReadError,
)
from padsum.replication.messages import MAX_FETCHED_RECORD_COUNT, FetchBlob, FetchBlobs
from padsum.replication.peers import PeerSet
from padsum.replication.records import ChainedEntry, LogPosition
from padsum.replication.store import AnyStore
from padsum.replication.transfer import Source, fetch_pruned_indexes
from padsum.tasks import Notifier

RETRY_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class Backfill:
    """`get_replica_ids` returns the replicas of the newest log, and `is_shrinking` whether others are to leave."""

    def __init__(
        self,
        store: AnyStore,
        peers: PeerSet,
        get_replica_ids: Callable[[], frozenset[int]],
        is_shrinking: Callable[[], bool],
    ) -> None:
        self._store, self._peers, self._get_replica_ids = store, peers, get_replica_ids
        self._is_shrinking = is_shrinking
        # During a shrinking, the files of the entries from this index on have been read. None stands for no entry.
        self._first_verified_index: int | None = None
        # The blob at which a copy has stopped, and why.
        self._awaited: tuple[ChainedEntry, bytes] | None = None
        self._wait_reason = ""
        # The damaged blobs that no replica can supply.
        self._lost_digests: set[bytes] = set()
        self._progressed = Notifier()

    @property
    def problem(self) -> str | None:
        return None if self._awaited is None else self._wait_reason

    @property
    def is_pending(self) -> bool:
        """Whether this replica must copy further blobs before it votes."""
        return self._awaited is not None or bool(self._store.deferred_indexes)

    def count_incomplete_entries(self) -> int:
        """Count the entries with a blob that this replica lacks, and that another one may have.

        During a shrinking, each file that has not been read since counts too, because the leaving disks are deleted.
        """
        entries = [*self._list_repairable_blobs().values(), *(self._awaited or ())[:1]]
        deferred = self._store.deferred_indexes
        count = len(deferred) + len({entry.index for entry in entries if entry.index not in deferred})
        if not self._is_shrinking():
            return count
        unverified_count = (self._first_verified_index or self._store.head_state.index + 1) - 1
        return max(count, unverified_count, len(self._store.unreadable_files))

    async def verify_before_shrinking(self, wait_until: Callable[[Callable[[], bool]], Awaitable[None]]) -> None:
        """Read all files once per shrinking. The scrubber's last pass may be hours old."""
        while True:
            self._first_verified_index = None
            await wait_until(self._is_shrinking)
            first_indexes = list(reversed(scrubber.list_segments(self._store)))
            while first_indexes and self._is_shrinking():
                if first_indexes[-1] > self._store.head_state.index or await self._verify_segment(first_indexes[-1]):
                    self._first_verified_index = first_indexes.pop()
                else:
                    await asyncio.sleep(RETRY_INTERVAL_S)
            # An empty log has no segment. Later entries are verified when they are stored.
            self._first_verified_index = None if first_indexes else 1
            await wait_until(lambda: not self._is_shrinking())

    async def _verify_segment(self, first_index: int) -> bool:
        """Return whether the segment was readable, and so has named all its blobs."""
        with contextlib.suppress(StoreReadError):
            async for size_bytes in scrubber.iterate_verified_blobs(self._store, first_index):
                await asyncio.sleep(size_bytes / scrubber.PEAK_BYTES_PER_S)
            return True
        return False

    async def prepare_vote(self) -> None:
        """Raise while blobs of this replica's own log are deferred. Otherwise only delay the repetition of a copy."""
        await self._progressed.wait_until(lambda: not self.is_pending, RETRY_INTERVAL_S)
        if deferred := self._store.deferred_indexes:
            raise IncompleteCopyError(self.problem or f"the blobs from index={deferred.start} on are being copied")

    def handle_complete_copy(self) -> None:
        if not self._store.deferred_indexes:
            self._awaited = None

    async def require_blob_lost(self, entry: ChainedEntry, digest: bytes) -> None:
        """Raise IncompleteCopyError unless this replica may go on without that blob of `entry`."""
        if self._store.log_format.is_transient(entry):
            return
        holder_ids, _ = await self._find_possible_holders(entry, digest)
        if holder_ids:
            self._awaited = entry, digest
            self._wait_reason = (
                f"waiting for {format_ids('coordinator', holder_ids)}, which may have the only intact copy of an "
                f"aggregate or model of log entry {entry.index}"
            )
            raise IncompleteCopyError(self._wait_reason)

    async def run(self, correct_headers: Callable[[], Awaitable[None]]) -> None:
        """A deferred copy also has a peer's states in its segments, which `correct_headers` verifies."""
        has_correct_headers = False
        while True:
            try:
                await self._check_missing_blobs()
                if self._store.deferred_indexes and self._awaited is None and self._peers.get_live_peers():
                    if not has_correct_headers:
                        await correct_headers()
                        has_correct_headers = True
                    await self._copy_deferred_blobs()
            except ReplicationError as error:
                logger.info("cannot copy the missing blobs yet: %s", error)
            self._progressed.notify()
            await asyncio.sleep(RETRY_INTERVAL_S)

    def _list_repairable_blobs(self) -> dict[bytes, ChainedEntry]:
        is_transient = self._store.log_format.is_transient
        damaged = self._store.damaged_blobs.items()
        return {digest: entry for digest, entry in damaged if not (digest in self._lost_digests or is_transient(entry))}

    async def _check_missing_blobs(self) -> None:
        if (awaited := self._awaited) is not None:
            holder_ids, is_available = await self._find_possible_holders(*awaited)
            if (is_available or not holder_ids) and self._awaited is awaited:
                self._awaited = None
        self._lost_digests &= self._store.damaged_blobs.keys()
        for digest, entry in self._list_repairable_blobs().items():
            holder_ids, _ = await self._find_possible_holders(entry, digest)
            if holder_ids:
                return
            self._lost_digests.add(digest)

    async def _find_possible_holders(self, entry: ChainedEntry, digest: bytes) -> tuple[set[int], bool]:
        """Return the peers that may have a blob that is still needed, and whether one of them has sent it.

        Only a peer's successful read shows that it lacks the blob.
        """
        log_format, holder_ids = self._store.log_format, set(self._get_replica_ids() & self._peers.by_id.keys())
        for peer in self._peers.get_live_peers():
            with contextlib.suppress(PadsumError):
                with contextlib.suppress(BlobUnavailableError):
                    if has_digest(await peer.call(FetchBlob(digest), bytes), digest):
                        return {peer.replica_id}, True
                holder_ids.discard(peer.replica_id)
                indexes = await fetch_pruned_indexes(peer, LogPosition(entry.index, entry.entry_hash))
                if entry.index < indexes.get(log_format.get_series_id(entry), 0) and not log_format.is_permanent(entry):
                    return set(), False
        return holder_ids, False

    async def _copy_deferred_blobs(self) -> None:
        """Copy all that the live peers have. The stored range shrinks only up to the first blob that is awaited."""
        store = self._store
        for first_index in store.deferred_indexes[::MAX_FETCHED_RECORD_COUNT]:
            count = min(MAX_FETCHED_RECORD_COUNT, store.deferred_indexes.stop - first_index)
            entries = [record.entry for record in await store.read_records(first_index, count)]
            missing = await self._find_missing_blobs(entries)
            # Followers come first, which spares the leader's link.
            reports = sorted(self._peers.get_reports(), key=lambda report: report.is_leader)
            for source in self._peers.iterate_sources([report.replica_id for report in reports]):
                await self._copy_blobs(source, missing)
            with contextlib.suppress(IncompleteCopyError):
                if self._awaited is None:
                    for digest, entry in missing.items():
                        await self.require_blob_lost(entry, digest)
                    await self._save_progress(entries, missing, first_index + count)

    async def _save_progress(
        self, entries: Sequence[ChainedEntry], lost: dict[bytes, ChainedEntry], next_index: int
    ) -> None:
        store = self._store
        async with store.lock:
            if entries and not await store.has_entry(entries[-1].index, entries[-1].entry_hash):
                raise ReplicationError(f"another log has replaced the entry with index={entries[-1].index}")
            store.damaged_blobs |= lost
            stop_index = store.deferred_indexes.stop
            await store.save_progress(deferred_range=(next_index, stop_index) if next_index < stop_index else (0, 0))

    async def _find_missing_blobs(self, entries: Sequence[ChainedEntry]) -> dict[bytes, ChainedEntry]:
        """A crash during a bulk write leaves torn files, so each one is read."""
        store, missing = self._store, {}
        for entry in entries:
            for digest in store.get_needed_digests(entry):
                with contextlib.suppress(DiskReadError):
                    if await store.run_read(partial(store.blobs.verify_blob, entry, digest)) is not None:
                        continue
                missing[digest] = entry
        return missing

    async def _copy_blobs(self, source: Source, missing: dict[bytes, ChainedEntry]) -> None:
        """Store what `source` has, and remove it from `missing`."""
        store, digests = self._store, list(missing)
        while digests:
            store.require_space(missing[digests[0]].index)
            try:
                contents = await source.call(FetchBlobs(digests), list[bytes | None])
            except PadsumError:
                return
            pairs = zip(digests, contents, strict=False)
            blobs = {digest: data for digest, data in pairs if data is not None and has_digest(data, digest)}
            async with store.lock:
                # A prune may have released them meanwhile, and would not delete them again.
                items = [(missing.pop(digest), digest, data) for digest, data in blobs.items()]
                if items := [item for item in items if store.get_needed_digests(item[0])]:
                    await store.write_blobs(items)
            del digests[: max(len(contents), 1)]
