"""Models from the log: a checkpoint, then the aggregates since."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.log_reader import LogReader, iterate_entries, iterate_entries_backwards, iterate_indexes
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec, set_default_label_policy
from padsum.learning.model import GlobalModel, create_model, create_signed_model, load_model
from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import ModelHistory, apply_step
from padsum.protocol.log import Entry, JobChanged, LogRecovered, LogState, RoundSaved
from padsum.protocol.messages import Publish
from padsum.protocol.model import Model
from padsum.replication.errors import BlobUnavailableError

# Up to this many entries before the latest checkpoint are replayed, so that the recent steps stay known.
MAX_REPLAY_COUNT = 128

ModelLoader = Callable[[bytes], Model]


class ModelStore:
    """Every replica keeps the current model, so that a new leader starts at once."""

    def __init__(self, replica: LogReader, load_model: ModelLoader = load_model) -> None:
        self.load_model = load_model
        self._replica = replica
        self._history: ModelHistory | None = None
        # The last entry that `_history` includes.
        self.entry_index = 0
        # From the last ForceRecovery request. After a restart, `padsum recover` repeats that request.
        self.accepted_loss = ModelLoss()
        self._lock = asyncio.Lock()

    async def get_history(self, state: LogState) -> ModelHistory | None:
        """Return the history that ends at `state.job.version`, or None if that has no model. It is safe to cancel."""
        async with self._lock:
            if not state.job.version.digest:
                return None
            min_index = max(state.job.checkpoint.entry_index - MAX_REPLAY_COUNT, state.pruned_index)
            if self._history is not None and min_index <= self.entry_index <= state.job.version.entry_index:
                # After a forced recovery, the history may belong to entries or blobs that the log has lost.
                with contextlib.suppress(ProtocolError, BlobUnavailableError):
                    if (
                        history := await self._replay_entries(self._history, state)
                    ).model.digest == state.job.version.digest:
                        return history
            history = await load_checkpoint(self._replica, state.job.checkpoint.digest, self.load_model)
            self.put_history(history, state.job.checkpoint.entry_index)
            return await self._replay_entries(history, state)

    async def find_recoverable_model(self) -> Model | None:
        return await find_recoverable_model(self._replica, self.load_model)

    async def is_later_model(self, digest: bytes, earlier_digest: bytes | None) -> bool:
        """Return whether the last job has logged `digest` after `earlier_digest`, since its last completed recovery."""
        digests: list[bytes] = []
        state = self._replica.state
        async for entry in iterate_entries_backwards(
            self._replica, max([1, *state.pruned_indexes.values()]), state.index
        ):
            if isinstance(body := entry.body, LogRecovered) and body.is_forced and digests:
                # `earlier_digest` may be from the request for that recovery.
                return False
            if isinstance(body, RoundSaved | JobChanged):
                if digests and digests[-1] == earlier_digest != body.model_digest:
                    break
                digests.append(body.model_digest)
                if isinstance(body, JobChanged) and body.is_new_job:
                    break
        return digest in digests and digests[-1] == earlier_digest

    async def take_history(self, state: LogState) -> ModelHistory | None:
        """Hand the history to a leader, which extends it itself."""
        history = await self.get_history(state)
        self.put_history(None, 0)
        return history

    def put_history(self, history: ModelHistory | None, entry_index: int) -> None:
        """Take back the history of a leader whose term has ended."""
        self._history, self.entry_index = history, entry_index

    async def _replay_entries(self, history: ModelHistory, state: LogState) -> ModelHistory:
        async for entry in iterate_entries(self._replica, self.entry_index + 1, state.job.version.entry_index):
            history = await _apply_entry(self._replica, history, entry, self.load_model)
            self.put_history(history, entry.index)
        return history


def copy_logged_costs(model: GlobalModel, state: LogState) -> GlobalModel:
    """Return `model` for a job change, with the costs of the rounds that were abandoned since its last one."""
    closed_round_count, costs = state.get_job(model.job_id).closed_round_count, state.privacy_costs
    return model.replace_progress(
        model.progress.charge_attempts(closed_round_count, costs.get_split_costs(model.job_id))
    )


def create_configured_model(config: CoordinatorConfig, job: JobSpec) -> GlobalModel:
    """Return the first model of `job`, from node.toml. If it is unsigned, hospitals wait for `padsum job update`."""
    if (signed_job := config.load_signed_job()) is not None:
        # The signature of an earlier release covers other initial parameters, so the job needs a new one.
        with contextlib.suppress(ConfigError):
            return create_signed_model(signed_job)
    return create_model(set_default_label_policy(job))


async def load_checkpoint(log: LogReader, digest: bytes, load_model: ModelLoader) -> ModelHistory:
    if not digest:
        raise BlobUnavailableError("a recovery has discarded the job, because no model of it remained")
    return ModelHistory(load_model(await log.read_blob(digest)))


async def replay_entries(
    log: LogReader, history: ModelHistory, indexes: Iterable[int], load_model: ModelLoader
) -> ModelHistory:
    async for entry in iterate_indexes(log, indexes):
        history = await _apply_entry(log, history, entry, load_model)
    return history


async def find_recoverable_model(
    log: LogReader, load_model: ModelLoader, last_index: int | None = None
) -> Model | None:
    """Return the last model that the available blobs give, of the job at `last_index` or else of the latest one."""
    last_index = last_index or log.state.index
    async for entry in iterate_entries_backwards(log, max([1, *log.state.pruned_indexes.values()]), last_index):
        body, history = entry.body, None
        if isinstance(body, JobChanged) or (isinstance(body, RoundSaved) and body.has_checkpoint):
            with contextlib.suppress(BlobUnavailableError):
                history = await load_checkpoint(log, body.model_digest, load_model)
                async for later_entry in iterate_entries(log, entry.index + 1, last_index):
                    history = await _apply_entry(log, history, later_entry, load_model)
            if history is not None or (isinstance(body, JobChanged) and body.is_new_job):
                return None if history is None else history.model
    return None


async def _apply_entry(log: LogReader, history: ModelHistory, entry: Entry, load_model: ModelLoader) -> ModelHistory:
    body = entry.body
    if isinstance(body, JobChanged) and body.model_digest != history.model.digest:
        return await load_checkpoint(log, body.model_digest, load_model)
    if isinstance(body, RoundSaved):
        step = Publish(entry, await log.read_blob(body.aggregate_digest))
        history.append(step, await asyncio.to_thread(apply_step, history.model, step))
    return history
