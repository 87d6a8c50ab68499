"""Models from the log: a checkpoint, then the aggregates since."""

import asyncio
from collections.abc import Callable

from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.log_reader import LogReader, iterate_entries
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model, create_signed_model, load_model
from padsum.protocol.history import ModelHistory, apply_step
from padsum.protocol.log import JobChanged, LogState, ModelVersion, RoundSaved
from padsum.protocol.messages import Publish
from padsum.protocol.model import Model

# Up to this many entries before the latest checkpoint are replayed, so that the recent steps stay known.
MAX_REPLAY_COUNT = 128

ModelLoader = Callable[[bytes], Model]


class ModelStore:
    """Every replica keeps the current model, so that a new leader starts at once."""

    def __init__(self, replica: LogReader, load_model: ModelLoader = load_model) -> None:
        self.load_model = load_model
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
                    history = await load_checkpoint(self._replica, state.checkpoint.digest, self.load_model)
                    first_index = state.checkpoint.entry_index + 1
                self._history = await replay_entries(
                    self._replica, history, first_index, state.version.entry_index, self.load_model
                )
                self._version = state.version
            return self._history

    async def take_history(self, state: LogState) -> ModelHistory | None:
        """Hand the history to a leader, which extends it itself."""
        history = await self.get_history(state)
        self._history, self._version = None, ModelVersion()
        return history


def create_configured_model(config: CoordinatorConfig, job: JobSpec) -> GlobalModel:
    """Return the first model of `job`, from node.toml. If it is unsigned, hospitals wait for `padsum job update`."""
    signed_job = config.load_signed_job()
    return create_model(job) if signed_job is None else create_signed_model(signed_job)


async def load_checkpoint(log: LogReader, digest: bytes, load_model: ModelLoader) -> ModelHistory:
    return ModelHistory(load_model(await log.read_blob(digest)))


async def replay_entries(
    log: LogReader, history: ModelHistory, first_index: int, last_index: int, load_model: ModelLoader
) -> ModelHistory:
    async for entry in iterate_entries(log, first_index, last_index):
        body = entry.body
        if isinstance(body, JobChanged) and body.model_digest != history.model.digest:
            history = await load_checkpoint(log, body.model_digest, load_model)
        elif isinstance(body, RoundSaved):
            step = Publish(entry, await log.read_blob(body.aggregate_digest))
            history.append(step, await asyncio.to_thread(apply_step, history.model, step))
    return history
