"""Deletes the blobs that a prune has released, as far as this replica's own log and checkpoints replace them."""

import asyncio
import contextlib
import logging
from functools import partial

from padsum.errors import PadsumError
from padsum.replication.errors import DiskWriteError, ReplicationError
from padsum.replication.peers import PeerSet
from padsum.replication.records import ChainedEntry, LogPosition
from padsum.replication.store import READ_BATCH_COUNT, AnyStore
from padsum.replication.transfer import fetch_pruned_index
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
        await store.changed.wait_until(lambda: store.progress.pruned_index < store.pruned_index)
        indexes = store.pruned_index, store.state.pruned_index
        try:
            await delete_pruned_blobs(store)
        except ReplicationError as error:
            logger.warning("cannot delete pruned aggregates: %s", error)
        if store.progress.pruned_index >= indexes[0]:
            interval_s = MIN_RETRY_INTERVAL_S
        else:
            await store.changed.wait_until(partial(_has_other_prune, store, indexes), interval_s)
            interval_s = min(2 * interval_s, MAX_RETRY_INTERVAL_S)


def _has_other_prune(store: AnyStore, indexes: tuple[int, int]) -> bool:
    return (store.pruned_index, store.state.pruned_index) != indexes


async def _follow_peers(store: AnyStore, peers: PeerSet) -> None:
    """A replica with a full disk cannot catch up to the entry of a prune before it has deleted blobs."""
    while True:
        await asyncio.sleep(PEER_INTERVAL_S)
        for peer in peers.get_live_peers():
            if not store.has_space and peers.heartbeats[peer.replica_id].pruned_index > store.pruned_index:
                for position in dict.fromkeys(store.snapshots[index].position for index in (0, -1)):
                    with contextlib.suppress(PadsumError):
                        await _release_blobs(store, await fetch_pruned_index(peer, position), position)


async def release_shared_blobs(store: AnyStore, peers: PeerSet, checkpoint: LogPosition, majority: int) -> None:
    """Prune ahead of the commit, if a majority holds `checkpoint`. Otherwise this may be the only copy of a log."""
    holder_count = 1
    for peer in peers.get_live_peers():
        with contextlib.suppress(PadsumError):
            await fetch_pruned_index(peer, checkpoint)
            holder_count += 1
    if holder_count >= majority:
        await _release_blobs(store, checkpoint.index, checkpoint)


async def _release_blobs(store: AnyStore, pruned_index: int, position: LogPosition) -> None:
    """Prune ahead of the own log. `pruned_index` belongs to a log that contains `position`."""
    store.awaited_checkpoint_index = pruned_index
    checkpoint = await _find_intact_checkpoint(store, store.pruned_index + 1, min(pruned_index, position.index))
    if checkpoint is not None and await store.has_entry(position.index, position.entry_hash):
        store.release_blobs(checkpoint.index)


async def delete_pruned_blobs(store: AnyStore) -> None:
    """Delete up to the last intact checkpoint that `store.pruned_index` permits, and record the progress."""
    first_index = store.progress.pruned_index
    if (checkpoint := await _find_intact_checkpoint(store, first_index + 1, store.pruned_index)) is None:
        return
    position = LogPosition(checkpoint.index, checkpoint.entry_hash)
    # On a full disk this fails, and only the deletion makes room for it.
    with contextlib.suppress(DiskWriteError):
        await _save_progress(store, position, first_index)
    end_index = position.index
    while first_index < position.index:
        first_index, kept_index = await _delete_batch(store, first_index, position)
        end_index = min(end_index, kept_index)
    await _save_progress(store, position, end_index)


async def _find_intact_checkpoint(store: AnyStore, first_index: int, last_index: int) -> ChainedEntry | None:
    """Return the last such entry in that range."""
    for end_index in range(last_index + 1, first_index, -READ_BATCH_COUNT):
        start_index = max(end_index - READ_BATCH_COUNT, first_index)
        for record in reversed(await store.read_records(start_index, end_index - start_index)):
            entry: ChainedEntry = record.entry
            if store.log_format.is_checkpoint(entry) and await store.verify_blobs(entry):
                return entry
    return None


async def _require_prune(store: AnyStore, checkpoint: LogPosition) -> None:
    """The caller holds `store.lock`."""
    if store.pruned_index < checkpoint.index or not await store.has_entry(checkpoint.index, checkpoint.entry_hash):
        raise ReplicationError(f"the log that released the blobs before index={checkpoint.index} has been replaced")


async def _save_progress(store: AnyStore, checkpoint: LogPosition, pruned_index: int) -> None:
    async with store.lock:
        await _require_prune(store, checkpoint)
        await store.save_progress(checkpoint=checkpoint, pruned_index=pruned_index)


async def _delete_batch(store: AnyStore, first_index: int, checkpoint: LogPosition) -> tuple[int, int]:
    """Delete the blobs between two checkpoints, except those that a kept entry or a final result needs.

    Return the index of the later checkpoint, and the first one whose blobs have to stay for now.
    """
    log_format, digests, archive_entries = store.log_format, set[bytes](), {}
    # The entries since the last checkpoint that have a result, and those lists that end in a final result.
    chain: list[ChainedEntry] = []
    final_chains: list[list[ChainedEntry]] = []
    end_index = checkpoint.index

    def keep_blobs(entry: ChainedEntry) -> None:
        digests.difference_update(log_format.get_blob_digests(entry))
        if log_format.is_permanent(entry):
            archive_entries.update(dict.fromkeys(log_format.get_blob_digests(entry), entry))

    async for entry in store.iterate_entries(first_index, checkpoint.index + 1):
        if log_format.is_checkpoint(entry):
            if chain and log_format.is_new_series(entry):
                final_chains.append(chain)
            chain = []
            if entry.index >= min(first_index + PRUNE_BATCH_COUNT, checkpoint.index):
                end_index = entry.index
                break
        if log_format.is_permanent(entry):
            keep_blobs(entry)
        elif log_format.get_result_digest(entry) is not None:
            chain.append(entry)
            digests.update(log_format.get_blob_digests(entry))

    scanned_index = end_index

    async def keep_later_blobs() -> None:
        nonlocal scanned_index
        start_index, scanned_index = scanned_index, store.state.index + 1
        async for entry in store.iterate_entries(start_index, store.head_state.index + 1):
            keep_blobs(entry)

    await keep_later_blobs()
    kept_index = checkpoint.index
    for chain in final_chains:
        if not await _is_replaced(store, chain, archive_entries.get(log_format.get_result_digest(chain[-1]) or b"")):
            kept_index = min(kept_index, chain[0].index)
            for entry in chain:
                keep_blobs(entry)
    digests -= await store.list_replaced_digests()
    while digests:
        async with store.lock:
            await _require_prune(store, checkpoint)
            await keep_later_blobs()
            batch = [digests.pop() for _ in range(min(len(digests), DELETE_BATCH_COUNT))]
            await store.run_write(partial(store.blobs.delete_blobs, batch))
    return end_index, kept_index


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
