"""Releases old aggregates behind a checkpoint. Each replica deletes its files once the entry is committed."""

import asyncio
import functools
import logging

from padsum.protocol.log import AggregatesPruned, RoundClosed, RoundSaved, get_blob_digests
from padsum.replication.errors import ReplicationError
from padsum.replication.leadership import Leadership
from padsum.replication.node import Node
from padsum.replication.store import ReplicaStore

READ_BATCH_COUNT = 256
DELETE_BATCH_COUNT = 128
# The digests of this many entries are held in memory during a prune.
PRUNE_BATCH_COUNT = 300_000
RETRY_INTERVAL_S = 10.0

logger = logging.getLogger(__name__)


async def prune_aggregates(store: ReplicaStore, leadership: Leadership, before_round_id: int) -> int:
    """Prune up to the latest checkpoint that is not after `before_round_id`, and return `state.pruned_round_id`."""
    end_index = store.state.checkpoint.entry_index + 1
    while end_index > (lowest_index := store.state.pruned_index + 1):
        first_index = max(end_index - READ_BATCH_COUNT, lowest_index)
        for record in reversed(await store.read_records(first_index, end_index - first_index)):
            body = record.entry.body
            if isinstance(body, RoundSaved) and body.has_checkpoint and body.round_id <= before_round_id:
                await leadership.commit(AggregatesPruned(record.entry.index, body.round_id))
                return store.state.pruned_round_id
        end_index = first_index
    return store.state.pruned_round_id


async def delete_pruned_blobs(node: Node) -> None:
    store = node.store
    while True:
        await store.changed.wait_until(lambda: store.progress.pruned_index < store.pruned_index)
        try:
            await _delete_batch(store, min(store.pruned_index, store.progress.pruned_index + PRUNE_BATCH_COUNT))
        except ReplicationError as error:
            logger.warning("cannot delete pruned aggregates: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_S)


async def _delete_batch(store: ReplicaStore, end_index: int) -> None:
    """Delete the blobs of the entries before `end_index`, except those that a kept entry names too."""
    digests = {
        digest
        async for entry in store.iterate_entries(store.progress.pruned_index, end_index)
        if not isinstance(entry.body, RoundClosed)
        for digest in get_blob_digests(entry.body)
    }
    scanned_index = store.pruned_index

    async def keep_named_blobs() -> None:
        nonlocal scanned_index
        first_index, scanned_index = scanned_index, store.state.index + 1
        async for entry in store.iterate_entries(first_index, store.head_state.index + 1):
            digests.difference_update(get_blob_digests(entry.body))

    await keep_named_blobs()
    while digests:
        async with store.lock:
            await keep_named_blobs()
            batch = [digests.pop() for _ in range(min(len(digests), DELETE_BATCH_COUNT))]
            await store.run_write(functools.partial(store.blobs.delete, batch))
    async with store.lock:
        await store.save_progress(pruned_index=end_index)
