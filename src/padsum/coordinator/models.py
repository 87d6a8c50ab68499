"""Models from the log: a checkpoint, then the aggregates since."""

import asyncio
from collections.abc import AsyncIterator

from padsum.coordinator.replica import RoundReplica
from padsum.errors import PadsumError
from padsum.learning.model import load_model
from padsum.protocol.history import ModelHistory, apply_step
from padsum.protocol.log import Entry, JobChanged, LogState, ModelVersion, RoundOpened, RoundSaved
from padsum.protocol.messages import Publish

ENTRY_BATCH_COUNT = 256
# Up to this many entries before the latest checkpoint are replayed, so that the recent steps stay known.
MAX_REPLAY_COUNT = 128


class ModelStore:
    """Every replica keeps the current model, so that a new leader starts at once."""

    def __init__(self, replica: RoundReplica) -> None:
        self._replica = replica
        self._history: ModelHistory | None = None
        self._version = ModelVersion()
        self._lock = asyncio.Lock()

    async def get_history(self, state: LogState) -> ModelHistory | None:
        """Return the history that ends at `state.version`, or None before the first job."""
        async with self._lock:
            if state.job_status is None:
                return None
            if self._version != state.version:
                history, first_index = self._history, self._version.entry_index + 1
                min_index = max(state.checkpoint.entry_index - MAX_REPLAY_COUNT, state.pruned_index)
                # A failed or cancelled replay leaves the history in between, so it is then built anew.
                self._history, self._version = None, ModelVersion()
                if history is None or not min_index < first_index <= state.version.entry_index:
                    history = await self._load_checkpoint(state.checkpoint.digest)
                    first_index = state.checkpoint.entry_index + 1
                self._history = await self._replay(history, first_index, state.version.entry_index)
                self._version = state.version
            return self._history

    async def take_history(self, state: LogState) -> ModelHistory | None:
        """Hand the history to a leader, which extends it itself."""
        history = await self.get_history(state)
        self._history, self._version = None, ModelVersion()
        return history

    async def rebuild_model(self, entry: Entry) -> bytes:
        """Return the serialized model after the saved round in `entry`."""
        for index in range(entry.index, max(self._replica.state.pruned_index - 1, 0), -ENTRY_BATCH_COUNT):
            first_index = max(index - ENTRY_BATCH_COUNT + 1, self._replica.state.pruned_index, 1)
            for candidate in reversed(await self._replica.read_entries(first_index, index - first_index + 1)):
                body = candidate.body
                if isinstance(body, JobChanged) or (isinstance(body, RoundSaved) and body.has_checkpoint):
                    history = await self._load_checkpoint(body.model_digest)
                    return (await self._replay(history, candidate.index + 1, entry.index)).model.serialize()
        raise PadsumError(f"the model of that round (log index={entry.index}) has been pruned; only a backup holds it")

    async def find_saved_round(self, round_id: int) -> Entry:
        """Return the RoundSaved entry, by bisection over the log's ascending round IDs."""
        low_index, high_index = 1, self._replica.state.index
        while high_index - low_index > ENTRY_BATCH_COUNT:
            middle_index = (low_index + high_index) // 2
            async for entry in self._iterate_entries(middle_index, high_index):
                if isinstance(entry.body, RoundOpened):
                    is_before = entry.body.plan.round_id <= round_id
                    break
            else:
                is_before = False
            low_index, high_index = (middle_index, high_index) if is_before else (low_index, middle_index)
        async for entry in self._iterate_entries(low_index, self._replica.state.index):
            if isinstance(entry.body, RoundSaved) and entry.body.round_id >= round_id:
                if entry.body.round_id == round_id:
                    return entry
                break
        raise PadsumError(f"round_id={round_id} is not a saved round")

    async def _iterate_entries(self, first_index: int, last_index: int) -> AsyncIterator[Entry]:
        for index in range(first_index, last_index + 1, ENTRY_BATCH_COUNT):
            for entry in await self._replica.read_entries(index, min(ENTRY_BATCH_COUNT, last_index + 1 - index)):
                yield entry

    async def _load_checkpoint(self, digest: bytes) -> ModelHistory:
        return ModelHistory(load_model(await self._replica.read_blob(digest)))

    async def _replay(self, history: ModelHistory, first_index: int, last_index: int) -> ModelHistory:
        async for entry in self._iterate_entries(first_index, last_index):
            body = entry.body
            if isinstance(body, JobChanged) and body.model_digest != history.model.digest:
                history = await self._load_checkpoint(body.model_digest)
            elif isinstance(body, RoundSaved):
                step = Publish(entry, await self._replica.read_blob(body.aggregate_digest))
                history.append(step, await asyncio.to_thread(apply_step, history.model, step))
        return history
