"""Earlier jobs, rounds, models and aggregates, from a replica or from a backup."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path

from padsum.coordinator.job_index import JobIndex
from padsum.coordinator.log_reader import LogReader, bisect_saved_rounds, iterate_entries_backwards
from padsum.coordinator.models import ModelLoader, find_recoverable_model, load_checkpoint, replay_entries
from padsum.coordinator.requests import JobInfo, NoJobError, PrunedError, RoundInfo, StoredAggregate, StoredModel
from padsum.errors import PadsumError
from padsum.learning.model import load_model
from padsum.learning.progress import JobProgress
from padsum.protocol.log import Entry, JobArchived, JobChanged, LogRecovered, RosterChanged, RoundAbandoned, RoundSaved
from padsum.protocol.model import Model
from padsum.protocol.roster import Roster
from padsum.replication.errors import BlobUnavailableError
from padsum.storage import FileWriter, write_durably

_PRUNED_HINT = "has been pruned; give this command a backup directory as DIR"


class Archive:
    def __init__(
        self,
        log: LogReader,
        index_directory: Path,
        load_model: ModelLoader = load_model,
        write_file: FileWriter = write_durably,
    ) -> None:
        self._load_model = load_model
        self._log = log
        self.job_index = JobIndex(log, index_directory, write_file)

    async def list_jobs(self) -> list[JobInfo]:
        return list(await self.job_index.list_jobs())

    async def get_rounds(self, count: int, before_index: int | None = None) -> list[RoundInfo]:
        """Return up to `count` rounds that ended before entry `before_index`, the latest first."""
        rounds: list[RoundInfo] = []
        last_index = min(before_index - 1, self._log.state.index) if before_index else self._log.state.index
        next_digest: bytes | None = None
        restored_index: int | None = None
        async for entry in iterate_entries_backwards(self._log, 1, last_index):
            if isinstance(body := entry.body, JobChanged):
                next_digest = None if body.is_new_job else body.model_digest
            elif isinstance(body, LogRecovered) and body.is_forced and next_digest:
                if restored_index is None or entry.index < restored_index:
                    restored_index = await self._find_model_index(next_digest, entry.index) or restored_index
            elif isinstance(body, RoundSaved | RoundAbandoned):
                build_info = partial(
                    RoundInfo, body.round_id, entry.index, entry.wall_time, restored_index=restored_index
                )
                next_digest, restored_index = None, None
                rounds.append(
                    build_info(tuple(body.participant_ids), body.drawn_key_bytes, None, body.job_round_count)
                    if isinstance(body, RoundSaved)
                    else build_info((), body.drawn_key_bytes, body.reason)
                )
                if len(rounds) == count:
                    break
        return rounds

    async def get_model(self, round_id: int | None = None, job_number: int | None = None) -> StoredModel:
        """Return the model after `round_id`, or else the last one of a job, by default of the latest job."""
        if round_id is not None:
            entry, _ = await self._find_saved_round(round_id)
            return StoredModel(round_id, await self._read_round_model(entry.index, round_id))
        job = await self._find_job(job_number)
        if job.archived_digest:
            return StoredModel(job.last_round_id or 0, await self._read_archived_model(job))
        try:
            return StoredModel(job.last_round_id or 0, await self.rebuild_last_model(job))
        except BlobUnavailableError as error:
            if job.checkpoint_index >= self._log.state.pruned_index:
                raise
            if (earlier := await self._read_earlier_archive(job)) is None:
                raise PrunedError(f"the model of job {job.number} {_PRUNED_HINT}") from None
            raise PrunedError(
                f"the last model of job {job.number} cannot be rebuilt: {error}; give this command a backup directory "
                f"as DIR, or export the earlier model that remains with --round {earlier.round_id}"
            ) from None

    async def rebuild_last_model(self, job: JobInfo) -> bytes:
        """Replicas keep the blobs from the job's last checkpoint on until that model is archived, also past a prune."""
        try:
            return await self._rebuild_model(job.checkpoint_index, job.version_index)
        except BlobUnavailableError:
            if (model := await self.find_recoverable_model(job)) is None or model.digest != job.version_digest:
                raise
            return model.serialize()

    async def find_recoverable_model(self, job: JobInfo) -> Model | None:
        return await find_recoverable_model(self._log, self._load_model, job.version_index)

    async def get_progress(self, job_number: int | None = None) -> JobProgress:
        return load_model((await self.get_model(job_number=job_number)).model).progress

    async def get_roster(self, entry_index: int) -> Roster:
        for entry in await self._log.read_entries(max(entry_index, 1), 1):
            if isinstance(entry.body, RosterChanged):
                return entry.body.signed_roster.roster
        raise PadsumError(f"the log has no roster at entry_index={entry_index}")

    async def get_aggregate(self, round_id: int) -> StoredAggregate:
        entry, body = await self._find_saved_round(round_id)
        if entry.index < self._log.state.pruned_index:
            raise PrunedError(f"the aggregate of round_id={round_id} {_PRUNED_HINT}")
        return StoredAggregate(body, await self._log.read_blob(body.aggregate_digest))

    async def _find_job(self, number: int | None) -> JobInfo:
        if not (jobs := await self.list_jobs()):
            raise NoJobError
        if (job := next((job for job in reversed(jobs) if number in (None, job.number)), None)) is None:
            raise PadsumError(f"job_number={number} is not in `padsum job list`")
        return job

    async def _find_model_index(self, digest: bytes, last_index: int) -> int | None:
        """Return the latest entry with the model `digest` in the job at `last_index`, up to that index."""
        async for entry in iterate_entries_backwards(self._log, 1, last_index):
            if isinstance(body := entry.body, RoundSaved | JobChanged) and body.model_digest == digest:
                return entry.index
            if isinstance(body, JobChanged) and body.is_new_job:
                break
        return None

    async def _find_saved_round(self, round_id: int) -> tuple[Entry, RoundSaved]:
        found = await bisect_saved_rounds(self._log, lambda _, body: body.round_id >= round_id)
        if found is None or found[1].round_id != round_id:
            raise PadsumError(f"round_id={round_id} is not a saved round")
        return found

    async def _read_archived_model(self, job: JobInfo) -> bytes:
        """A backup may still hold the blobs that the archived model has replaced."""
        try:
            return await self._log.read_blob(job.archived_digest)
        except BlobUnavailableError:
            with contextlib.suppress(BlobUnavailableError):
                return await self.rebuild_last_model(job)
            raise

    async def _read_round_model(self, index: int, round_id: int) -> bytes:
        with contextlib.suppress(PrunedError):
            return await self._rebuild_model(self._log.state.pruned_index, index)
        job = next((job for job in await self.list_jobs() if job.version_index >= index), None)
        earlier = None if job is None or job.archived_digest else await self._read_earlier_archive(job)
        if earlier is None or earlier.round_id != round_id:
            raise PrunedError(f"the model of round_id={round_id} {_PRUNED_HINT}")
        return earlier.model

    async def _read_earlier_archive(self, job: JobInfo) -> StoredModel | None:
        """Return the model that a prune has archived because the job's last one was unavailable."""
        async for entry in iterate_entries_backwards(self._log, job.version_index, self._log.state.index):
            if isinstance(body := entry.body, JobArchived) and body.job_number == job.number:
                progress = load_model(data := await self._log.read_blob(body.model_digest)).progress
                return StoredModel(progress.last_round_id, data) if progress.last_round_id else None
        return None

    async def _rebuild_model(self, min_index: int, index: int) -> bytes:
        """Return the serialized model after entry `index`, from a checkpoint at or after `min_index`."""
        async for entry in iterate_entries_backwards(self._log, max(min_index, 1), index):
            body = entry.body
            if isinstance(body, JobChanged) or (isinstance(body, RoundSaved) and body.has_checkpoint):
                history = await load_checkpoint(self._log, body.model_digest, self._load_model)
                return (
                    await replay_entries(self._log, history, entry.index + 1, index, self._load_model)
                ).model.serialize()
        raise PrunedError(f"the model after index={index} {_PRUNED_HINT}")


async def find_last_model(archive: Archive, job: JobInfo) -> Model | None:
    """Return the last model of `job` that remains. A read error propagates, since it does not show that none does."""
    try:
        return await asyncio.to_thread(load_model, (await archive.get_model(job_number=job.number)).model)
    except (BlobUnavailableError, PrunedError):
        return await archive.find_recoverable_model(job)
