"""Deletes the blobs that a prune has released, as far as this replica's own log and checkpoints replace them."""

import asyncio
import contextlib
import logging
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

from padsum.errors import PadsumError
from padsum.replication.errors import DiskWriteError, ReplicationError
from padsum.replication.peers import PeerSet
from padsum.replication.records import ChainedEntry, LogPosition
from padsum.replication.store import READ_BATCH_COUNT, AnyStore
from padsum.replication.transfer import fetch_pruned_indexes
from padsum.storage import path_exists

DELETE_BATCH_COUNT = 128
# The digests of about this many entries are held in memory during a prune.
PRUNE_BATCH_COUNT = 300_000
# An incomplete prune reads the log again, so the interval doubles.
MIN_RETRY_INTERVAL_S = 1.0
MAX_RETRY_INTERVAL_S = 600.0
PEER_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


async def run_pruning(store: AnyStore, peers: PeerSet) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_follow_own_log(store))
        tasks.create_task(_follow_peers(store, peers))


async def _follow_own_log(store: AnyStore) -> None:
    interval_s = MIN_RETRY_INTERVAL_S
    while True:
        has_other_prune = partial(_has_other_prune, store, (store.state.pruned_indexes, store.released_indexes))
        try:
            await delete_pruned_blobs(store)
        except ReplicationError as error:
            logger.warning("cannot delete pruned aggregates: %s", error)
        if _get_undeleted_ranges(store):
            await store.changed.wait_until(has_other_prune, interval_s)
            interval_s = min(2 * interval_s, MAX_RETRY_INTERVAL_S)
        else:
            await store.changed.wait_until(has_other_prune)
            interval_s = MIN_RETRY_INTERVAL_S


def _has_other_prune(store: AnyStore, indexes: tuple[Mapping[str, int], Mapping[str, int]]) -> bool:
    return (store.state.pruned_indexes, store.released_indexes) != indexes


def _get_undeleted_ranges(store: AnyStore) -> dict[str, range]:
    """Return, by series, the indexes at which a checkpoint would permit a further deletion."""
    deleted = store.progress.deleted_indexes
    ranges = {key: range(deleted.get(key, 0) + 1, index + 1) for key, index in store.pruned_indexes.items()}
    return {key: indexes for key, indexes in ranges.items() if indexes}


async def _follow_peers(store: AnyStore, peers: PeerSet) -> None:
    """A replica with a full disk cannot catch up to the entry of a prune before it has deleted blobs."""
    while True:
        await asyncio.sleep(PEER_INTERVAL_S)
        for peer in peers.get_live_peers():
            for snapshot in () if store.has_space else (store.snapshots[0], *store.snapshots[1:][-1:]):
                with contextlib.suppress(PadsumError):
                    indexes = await fetch_pruned_indexes(peer, snapshot.position)
                    store.awaited_checkpoint_index = max([store.awaited_checkpoint_index, *indexes.values()])
                    for series_id, index in indexes.items():
                        if index > snapshot.state.index:
                            index = store.log_format.get_checkpoint_index(snapshot.state, series_id)
                        await _release_blobs(store, series_id, index, snapshot.position)


async def release_shared_blobs(store: AnyStore, peers: PeerSet, checkpoint: ChainedEntry, majority: int) -> None:
    """Prune ahead of the commit, if a majority holds `checkpoint`. Otherwise this may be the only copy of a log."""
    position, holder_count = LogPosition(checkpoint.index, checkpoint.entry_hash), 1
    for peer in peers.get_live_peers():
        with contextlib.suppress(PadsumError):
            await fetch_pruned_indexes(peer, position)
            holder_count += 1
    if holder_count >= majority:
        store.awaited_checkpoint_index = max(store.awaited_checkpoint_index, position.index)
        await _release_blobs(store, store.log_format.get_series_id(checkpoint), position.index, position)


async def _release_blobs(store: AnyStore, series_id: str, last_index: int, position: LogPosition) -> None:
    """Prune ahead of the own log. A log that contains `position` has pruned the series up to `last_index` or later."""
    indexes = range(store.get_pruned_index(series_id) + 1, last_index + 1)
    checkpoint = await _find_intact_checkpoint(store, series_id, indexes)
    if checkpoint is not None and await store.has_entry(position.index, position.entry_hash):
        store.release_blobs(series_id, checkpoint.index)


@dataclass
class _Batch:
    """The blobs up to one checkpoint of each series. `final_chains` lead from a checkpoint to a final result."""

    first_index: int
    end_indexes: dict[str, int] = field(default_factory=dict)
    digests: set[bytes] = field(default_factory=set)
    final_chains: list[list[ChainedEntry]] = field(default_factory=list)


class _Deletion:
    """One pass over the log, up to a verified checkpoint of each series in `checkpoints`."""

    def __init__(self, store: AnyStore, checkpoints: Mapping[str, ChainedEntry]) -> None:
        self._store, self._format = store, store.log_format
        self._checkpoint_indexes = {series_id: entry.index for series_id, entry in checkpoints.items()}
        self._positions = [LogPosition(entry.index, entry.entry_hash) for entry in checkpoints.values()]
        self._last_position = max(self._positions, key=attrgetter("index"))
        # The permanent entries, by the digests of their blobs.
        self._archive_entries: dict[bytes | None, ChainedEntry] = {}
        # By series, the first entry whose blobs have to stay for now.
        self._kept_indexes = dict(self._checkpoint_indexes)

    async def run(self) -> None:
        store, log_format, last_index = self._store, self._format, self._last_position.index
        # On a full disk this fails, and only the deletion makes room for it.
        with contextlib.suppress(DiskWriteError):
            await self._save_progress()
        first_indexes, scanned_index = dict(store.progress.deleted_indexes), store.progress.scanned_index
        batch = _Batch(min(first_indexes.get(key, scanned_index) for key in self._checkpoint_indexes))
        # By series, the entries since its last checkpoint that have a result.
        chains: dict[str, list[ChainedEntry]] = {}
        async for entry in store.iterate_entries(batch.first_index, last_index + 1):
            self._record_archive_entry(entry)
            if log_format.get_result_digest(entry) is None:
                continue
            series_id = log_format.get_series_id(entry)
            first_index = first_indexes.setdefault(series_id, entry.index)
            if not first_index <= entry.index <= self._checkpoint_indexes.get(series_id, 0):
                continue
            if log_format.is_checkpoint(entry):
                chain, batch.end_indexes[series_id] = chains.pop(series_id, []), entry.index
                batch.digests.update(*map(log_format.get_blob_digests, chain))
                if chain and log_format.follows_final_result(entry):
                    batch.final_chains.append(chain)
                if entry.index >= min(batch.first_index + PRUNE_BATCH_COUNT, last_index):
                    await self._delete_batch(batch)
                    batch = _Batch(entry.index)
            chains.setdefault(series_id, []).append(entry)
        await self._save_progress(
            deleted_indexes=first_indexes | self._kept_indexes, scanned_index=max(scanned_index, last_index)
        )

    def _record_archive_entry(self, entry: ChainedEntry) -> None:
        if self._format.is_permanent(entry):
            self._archive_entries.update(dict.fromkeys(self._format.get_blob_digests(entry), entry))

    async def _require_prune(self, positions: list[LogPosition]) -> None:
        """The caller holds `store.lock`."""
        store = self._store
        is_released = all(store.get_pruned_index(key) >= index for key, index in self._checkpoint_indexes.items())
        for position in positions:
            if not (is_released and await store.has_entry(position.index, position.entry_hash)):
                raise ReplicationError(f"the log that released the blobs before index={position.index} was replaced")

    async def _save_progress(self, **changes: object) -> None:
        store = self._store
        async with store.lock:
            await self._require_prune(self._positions)
            released = store.progress.released_indexes
            released = released | {
                key: max(item, released.get(key, 0)) for key, item in self._checkpoint_indexes.items()
            }
            checkpoint = max(self._last_position, store.progress.checkpoint, key=attrgetter("index"))
            await store.save_progress(checkpoint=checkpoint, released_indexes=released, **changes)

    async def _delete_batch(self, batch: _Batch) -> None:
        """Delete the blobs of `batch`, except those that a kept entry or a final result needs."""
        store, log_format, digests = self._store, self._format, batch.digests
        scanned_index = min(batch.end_indexes.values())

        async def keep_later_blobs() -> None:
            nonlocal scanned_index
            start_index, scanned_index = scanned_index, store.state.index + 1
            async for entry in store.iterate_entries(start_index, store.head_state.index + 1):
                self._record_archive_entry(entry)
                end_index = batch.end_indexes.get(log_format.get_series_id(entry), 0)
                if entry.index >= end_index or log_format.is_permanent(entry):
                    digests.difference_update(log_format.get_blob_digests(entry))

        await keep_later_blobs()
        for chain in batch.final_chains:
            if not await _is_replaced(store, chain, self._archive_entries.get(log_format.get_result_digest(chain[-1]))):
                series_id = log_format.get_series_id(chain[0])
                self._kept_indexes[series_id] = min(self._kept_indexes[series_id], chain[0].index)
                digests.difference_update(*map(log_format.get_blob_digests, chain))
        digests.difference_update(self._archive_entries, await store.list_replaced_digests())
        while digests:
            async with store.lock:
                await self._require_prune([self._last_position])
                await keep_later_blobs()
                deleted = [digests.pop() for _ in range(min(len(digests), DELETE_BATCH_COUNT))]
                await store.run_write(partial(store.blobs.delete_blobs, deleted))


async def delete_pruned_blobs(store: AnyStore) -> None:
    """Delete up to the last intact checkpoint that each series' prune permits, and record the progress."""
    checkpoints = {
        series_id: checkpoint
        for series_id, indexes in _get_undeleted_ranges(store).items()
        if (checkpoint := await _find_intact_checkpoint(store, series_id, indexes)) is not None
    }
    if checkpoints:
        await _Deletion(store, checkpoints).run()


async def _find_intact_checkpoint(store: AnyStore, series_id: str, indexes: range) -> ChainedEntry | None:
    """Return the last such entry of the series among `indexes`."""
    log_format = store.log_format
    for end_index in range(indexes.stop, indexes.start, -READ_BATCH_COUNT):
        start_index = max(end_index - READ_BATCH_COUNT, indexes.start)
        for record in reversed(await store.read_records(start_index, end_index - start_index)):
            entry: ChainedEntry = record.entry
            is_candidate = log_format.is_checkpoint(entry) and log_format.get_series_id(entry) == series_id
            if is_candidate and await store.verify_blobs(entry):
                return entry
            if is_candidate and entry.index in store.deferred_indexes:
                # The scrubber now fetches this one. Without that, each series would read the whole log in vain.
                return None
    return None


async def _is_replaced(store: AnyStore, chain: list[ChainedEntry], archive_entry: ChainedEntry | None) -> bool:
    """Return whether the result of `chain` is committed and intact as a permanent blob, or `chain` is already gone."""
    if (
        archive_entry is not None
        and archive_entry.index <= store.state.index
        and await store.verify_blobs(archive_entry)
    ):
        return True
    paths = [store.blobs.get_path(digest) for entry in chain for digest in store.log_format.get_blob_digests(entry)]
    return not await store.run_read(lambda: any(map(path_exists, paths)))
