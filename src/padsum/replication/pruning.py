"""Deletes the blobs that a committed entry has released."""

import asyncio
import functools
import logging

from padsum.replication.errors import ReplicationError
from padsum.replication.store import AnyStore

DELETE_BATCH_COUNT = 128
# The digests of this many entries are held in memory during a prune.
PRUNE_BATCH_COUNT = 300_000
RETRY_INTERVAL_S = 10.0

logger = logging.getLogger(__name__)


async def delete_pruned_blobs(store: AnyStore) -> None:
    while True:
        await store.changed.wait_until(lambda: store.progress.pruned_index < store.pruned_index)
        try:
            await _delete_batch(store, min(store.pruned_index, store.progress.pruned_index + PRUNE_BATCH_COUNT))
        except ReplicationError as error:
            logger.warning("cannot delete pruned aggregates: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_S)


async def _delete_batch(store: AnyStore, end_index: int) -> None:
    """Delete the blobs of the entries before `end_index`, except those that a kept entry names too."""
    digests, scanned_index = set[bytes](), end_index
    async for entry in store.iterate_entries(store.progress.pruned_index, end_index):
        if store.log_format.is_permanent(entry):
            digests.difference_update(store.log_format.get_blob_digests(entry))
        elif not store.log_format.is_transient(entry):
            digests.update(store.log_format.get_blob_digests(entry))

    async def keep_named_blobs() -> None:
        nonlocal scanned_index
        first_index, scanned_index = scanned_index, store.state.index + 1
        async for entry in store.iterate_entries(first_index, store.head_state.index + 1):
            digests.difference_update(store.log_format.get_blob_digests(entry))

    await keep_named_blobs()
    while digests:
        async with store.lock:
            await keep_named_blobs()
            batch = [digests.pop() for _ in range(min(len(digests), DELETE_BATCH_COUNT))]
            await store.run_write(functools.partial(store.blobs.delete_blobs, batch))
    async with store.lock:
        await store.save_progress(pruned_index=end_index)
