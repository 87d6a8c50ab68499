"""Releases old aggregates behind a checkpoint. Each replica deletes its files once the entry is committed."""

from padsum.coordinator.replication.leadership import Leadership
from padsum.coordinator.replication.store import ReplicaStore
from padsum.protocol.log import AggregatesPruned, RoundSaved

READ_BATCH_COUNT = 256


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
