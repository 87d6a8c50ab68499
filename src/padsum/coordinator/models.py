"""Models from the log: a checkpoint, then the aggregates since."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Set
from weakref import WeakValueDictionary

from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.log_reader import LogReader, iterate_indexes
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.errors import ConfigError, PadsumError
from padsum.learning.job import JobSpec, set_default_label_policy
from padsum.learning.model import GlobalModel, create_model, create_signed_model, load_model
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import ModelHistory, apply_step
from padsum.protocol.log import Entry, JobChanged, JobState, JobSummary, LogState, RoundSaved
from padsum.protocol.messages import Publish
from padsum.protocol.model import Model
from padsum.replication.errors import BlobUnavailableError

# Up to this many entries before the latest checkpoint are replayed, so that the recent steps stay known.
MAX_REPLAY_COUNT = 128

ModelLoader = Callable[[bytes], Model]


class ModelStore:
    """Every replica keeps each job's current model, so that a new leader starts at once."""

    def __init__(self, replica: LogReader, load_model: ModelLoader = load_model) -> None:
        self.load_model = load_model
        self._replica = replica
        # By job ID, with the last entry that the history includes.
        self._histories: dict[str, tuple[ModelHistory, int]] = {}
        # From the last ForceRecovery request. After a restart, `padsum recover` repeats that request.
        self.accepted_loss = ModelLoss()
        self._locks = WeakValueDictionary[str, asyncio.Lock]()

    @property
    def entry_index(self) -> int:
        """The last entry that any model includes."""
        return max((entry_index for _, entry_index in self._histories.values()), default=0)

    def is_current(self, state: LogState, job_id: str) -> bool:
        """Return whether `get_history` would read nothing."""
        version, (history, entry_index) = state.get_job(job_id).version, self._histories.get(job_id, (None, 0))
        return not version.digest or (
            history is not None and (entry_index, history.model.digest) == (version.entry_index, version.digest)
        )

    async def get_history(self, state: LogState, job_id: str) -> ModelHistory | None:
        """Return the history that ends at the job's version, or None if that has no model. It is safe to cancel."""
        async with self._locks.setdefault(job_id, asyncio.Lock()):
            if not (job := state.get_job(job_id)).version.digest:
                return None
            if job_id in self._histories and self._histories[job_id][1] <= job.version.entry_index:
                # The history may precede skipped entries, such as an update that later sums depend on, or belong to
                # entries or blobs that a forced recovery has lost. Only a failure from the checkpoint on is final.
                with contextlib.suppress(PadsumError):
                    return await self._replay_entries(job_id, job)
            history = await load_checkpoint(self._replica, job.checkpoint.digest, self.load_model)
            self.put_history(job_id, history, job.checkpoint.entry_index)
            return await self._replay_entries(job_id, job)

    def put_history(self, job_id: str, history: ModelHistory, entry_index: int) -> None:
        self._histories[job_id] = history, entry_index

    def remove_job(self, job_id: str) -> None:
        self._histories.pop(job_id, None)

    def retain_jobs(self, job_ids: Set[str]) -> None:
        for job_id in self._histories.keys() - job_ids:
            self.remove_job(job_id)

    async def _replay_entries(self, job_id: str, job: JobState) -> ModelHistory:
        history, entry_index = self._histories[job_id]
        first_index = max(entry_index + 1, job.checkpoint.entry_index - MAX_REPLAY_COUNT)
        # The state lists the steps since the checkpoint, except for a job of an earlier release.
        last_index = (job.version if job_id == UNNAMED_JOB_ID else job.checkpoint).entry_index
        step_indexes = (index for index in job.step_indexes if index > max(entry_index, last_index))
        async for entry in iterate_indexes(self._replica, [*range(first_index, last_index + 1), *step_indexes]):
            if isinstance(entry.body, RoundSaved | JobChanged) and entry.body.job_id == job_id:
                history = await _apply_entry(self._replica, history, entry, self.load_model)
                self.put_history(job_id, history, entry.index)
        if history.model.digest != job.version.digest:
            raise ProtocolError(f"the entries of job_id={job_id} do not lead to its version")
        self.put_history(job_id, history, job.version.entry_index)
        return history


def summarize_job(model: Model, number: int, name: str) -> JobSummary:
    cohort_ids = None if model.cohort_ids is None else tuple(sorted(model.cohort_ids))
    return JobSummary(number, name, cohort_ids, model.is_finished, model.size_bytes)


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
    return create_model(set_default_label_policy(job), cluster_version=config.roster.cluster_version)


async def load_checkpoint(log: LogReader, digest: bytes, load_model: ModelLoader) -> ModelHistory:
    if not digest:
        raise BlobUnavailableError("a recovery has discarded the job, because no model of it remained")
    return ModelHistory(await asyncio.to_thread(_load_hashed_model, await log.read_blob(digest), load_model))


def _load_hashed_model(data: bytes, load_model: ModelLoader) -> Model:
    """The digest is cached, and would otherwise be computed on the event loop."""
    _ = (model := load_model(data)).digest
    return model


async def replay_entries(
    log: LogReader, history: ModelHistory, indexes: Iterable[int], load_model: ModelLoader
) -> ModelHistory:
    async for entry in iterate_indexes(log, indexes):
        history = await _apply_entry(log, history, entry, load_model)
    return history


async def _apply_entry(log: LogReader, history: ModelHistory, entry: Entry, load_model: ModelLoader) -> ModelHistory:
    body = entry.body
    if isinstance(body, JobChanged) and body.model_digest != history.model.digest:
        return await load_checkpoint(log, body.model_digest, load_model)
    if isinstance(body, RoundSaved):
        step = Publish(entry, await log.read_blob(body.aggregate_digest))
        history.append(step, await asyncio.to_thread(apply_step, history.model, step))
    return history
