"""Earlier jobs, rounds, models and aggregates, from a replica or from a backup."""

import asyncio
import contextlib
import heapq
from collections.abc import Collection, Iterator
from functools import partial
from pathlib import Path
from typing import cast

from padsum.coordinator.job_index import IndexedJob, JobIndex
from padsum.coordinator.log_reader import LogReader, iterate_indexes
from padsum.coordinator.models import ModelLoader, load_checkpoint, replay_entries
from padsum.coordinator.requests import JobInfo, PrunedError, RoundInfo, StoredAggregate, StoredModel
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel, load_model
from padsum.learning.progress import JobProgress
from padsum.protocol.history import ModelHistory
from padsum.protocol.log import JobChanged, LogRecovered, RosterChanged, RoundAbandoned, RoundSaved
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

    async def get_rounds(
        self, count: int, before_index: int | None = None, job_number: int | None = None
    ) -> list[RoundInfo]:
        """Return up to `count` rounds that ended before entry `before_index`, of one job or all, the latest first."""
        last_index = min(before_index - 1, self._log.state.index) if before_index else self._log.state.index
        jobs = await self.job_index.read_jobs() if job_number is None else [await self.job_index.find_job(job_number)]
        indexes = range(last_index, 0, -1) if job_number is None else self._iterate_job_indexes(jobs[0], last_index)
        rounds: list[RoundInfo] = []
        # By series, since its next round: the model of its earliest change, and the entry to which a recovery returned.
        next_digests: dict[str, bytes] = {}
        restored_indexes: dict[str, int] = {}
        async for entry in iterate_indexes(self._log, indexes):
            if isinstance(body := entry.body, JobChanged):
                next_digests[self.job_index.get_series_id(body.job_id)] = b"" if body.is_new_job else body.model_digest
            elif isinstance(body, LogRecovered) and body.is_forced:
                started_jobs = {job.series_id: job for job in jobs if job.entries[0].entry_index < entry.index}
                for series_id, job in started_jobs.items():
                    is_restored = next_digests.get(series_id) and entry.index <= restored_indexes.get(
                        series_id, entry.index
                    )
                    if is_restored and (
                        index := await self._find_model_index(job, next_digests[series_id], entry.index)
                    ):
                        restored_indexes[series_id] = index
            elif isinstance(body, RoundSaved | RoundAbandoned):
                next_digests.pop(series_id := self.job_index.get_series_id(body.job_id), None)
                restored_index = restored_indexes.pop(series_id, None)
                build_info = partial(
                    RoundInfo,
                    body.round_id,
                    entry.index,
                    entry.wall_time,
                    restored_index=restored_index,
                    job_id=body.job_id,
                )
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
            return StoredModel(round_id, await self._read_round_model(round_id))
        job = await self.job_index.find_job(job_number)
        if (info := job.info).archived_digest:
            return StoredModel(info.last_round_id or 0, await self._read_archived_model(job))
        try:
            return StoredModel(info.last_round_id or 0, await self.rebuild_last_model(job))
        except BlobUnavailableError as error:
            if info.checkpoint_index >= self._get_pruned_index(job):
                model = await self.find_recoverable_model(job)
                if not (isinstance(model, GlobalModel) and (round_id := model.progress.last_round_id)):
                    raise
                raise BlobUnavailableError(
                    f"{error}; export the last model that remains of job {info.number} with --round {round_id}"
                ) from None
            if (earlier := await self._read_earlier_archive(job)) is None:
                raise PrunedError(f"the model of job {info.number} {_PRUNED_HINT}") from None
            raise PrunedError(
                f"the last model of job {info.number} cannot be rebuilt: {error}; give this command a backup directory "
                f"as DIR, or export the earlier model that remains with --round {earlier.round_id}"
            ) from None

    async def rebuild_last_model(self, job: IndexedJob) -> bytes:
        """Replicas keep the blobs from the job's last checkpoint on until that model is archived, also past a prune."""
        info = job.info
        try:
            return await self._rebuild_model(job, info.checkpoint_index, info.version_index)
        except BlobUnavailableError:
            model = await self.find_recoverable_model(job, info.version_index)
            if model is None or model.digest != info.version_digest:
                raise
            return model.serialize()

    async def find_recoverable_model(self, job: IndexedJob, last_index: int | None = None) -> Model | None:
        """Return the last model of `job` that the available blobs give, up to the entry `last_index`."""
        last_index = last_index or job.info.version_index
        for checkpoint in job.entries.iterate_checkpoints(self._get_pruned_index(job), last_index):
            history = None
            with contextlib.suppress(BlobUnavailableError):
                history = await self._load_checkpoint(checkpoint.entry_index)
                for index in job.entries.list_version_indexes(checkpoint.entry_index + 1, last_index):
                    history = await replay_entries(self._log, history, [index], self._load_model)
            if history is not None:
                return history.model
        return None

    async def is_later_model(self, job: IndexedJob, digest: bytes, earlier_digests: Collection[bytes]) -> bool:
        """Return whether `job` has logged `digest` after one of `earlier_digests`, since its last full recovery."""
        has_version = has_digest = False
        async for entry in iterate_indexes(self._log, self._iterate_job_indexes(job, self._log.state.index)):
            if entry.index < self._get_pruned_index(job) or (isinstance(entry.body, LogRecovered) and has_version):
                # `earlier_digests` may be from the request for that recovery.
                break
            if isinstance(body := entry.body, RoundSaved | JobChanged):
                has_version, has_digest = True, has_digest or body.model_digest == digest
                if body.model_digest in earlier_digests:
                    return has_digest and not await self._is_recovered_version(job, entry.index, body.model_digest)
        return False

    async def has_participant(self, job: IndexedJob, hospital_ids: Collection[int]) -> bool:
        """Return whether a saved round of `job` lists one of `hospital_ids`."""
        async for entry in iterate_indexes(self._log, job.entries.list_version_indexes(1, job.info.version_index)):
            if isinstance(body := entry.body, RoundSaved) and any(key in body.participant_ids for key in hospital_ids):
                return True
        return False

    async def get_progress(self, job_number: int | None = None) -> JobProgress:
        return load_model((await self.get_model(job_number=job_number)).model).progress

    async def get_roster(self, entry_index: int) -> Roster:
        for entry in await self._log.read_entries(max(entry_index, 1), 1):
            if isinstance(entry.body, RosterChanged):
                return entry.body.signed_roster.roster
        raise PadsumError(f"the log has no roster at entry_index={entry_index}")

    async def get_aggregate(self, round_id: int) -> StoredAggregate:
        job, index = await self._find_saved_round(round_id)
        if index < self._get_pruned_index(job):
            raise PrunedError(f"the aggregate of round_id={round_id} {_PRUNED_HINT}")
        body = cast(RoundSaved, await self._read_version(index))
        return StoredAggregate(body, await self._log.read_blob(body.aggregate_digest))

    def _get_pruned_index(self, job: IndexedJob) -> int:
        return self._log.state.pruned_indexes.get(job.series_id, 0)

    def _iterate_job_indexes(self, job: IndexedJob, last_index: int) -> Iterator[int]:
        """Yield the indexes of the job's entries and of the forced recoveries since its start, the latest first."""
        own_indexes = (row.entry_index for row in job.entries.iterate_backwards(1, last_index))
        indexes = range(job.entries[0].entry_index, last_index + 1)
        return heapq.merge(
            own_indexes, filter(indexes.__contains__, self.job_index.recovery_indexes[::-1]), reverse=True
        )

    async def _is_recovered_version(self, job: IndexedJob, index: int, digest: bytes) -> bool:
        """Return whether the job has had no other model than `digest` between a forced recovery and entry `index`."""
        async for entry in iterate_indexes(self._log, self._iterate_job_indexes(job, index)):
            if isinstance(entry.body, RoundSaved | JobChanged) and entry.body.model_digest != digest:
                break
            if isinstance(entry.body, LogRecovered):
                return True
        return False

    async def _find_model_index(self, job: IndexedJob, digest: bytes, last_index: int) -> int | None:
        """Return the latest entry of `job` with the model `digest`, up to `last_index`."""
        indexes = (row.entry_index for row in job.entries.iterate_backwards(1, last_index))
        async for entry in iterate_indexes(self._log, indexes):
            if isinstance(body := entry.body, RoundSaved | JobChanged) and body.model_digest == digest:
                return entry.index
        return None

    async def _find_saved_round(self, round_id: int) -> tuple[IndexedJob, int]:
        """Return the round's job, and the index of its entry."""
        for job in reversed(await self.job_index.read_jobs()):
            if (index := job.entries.find_saved_index(round_id)) is not None:
                return job, index
        raise PadsumError(f"round_id={round_id} is not a saved round")

    async def _read_archived_model(self, job: IndexedJob) -> bytes:
        """A backup may still hold the blobs that the archived model has replaced."""
        try:
            return await self._log.read_blob(job.info.archived_digest)
        except BlobUnavailableError:
            with contextlib.suppress(BlobUnavailableError):
                return await self.rebuild_last_model(job)
            raise

    async def _read_round_model(self, round_id: int) -> bytes:
        job, index = await self._find_saved_round(round_id)
        with contextlib.suppress(PrunedError):
            return await self._rebuild_model(job, self._get_pruned_index(job), index)
        earlier = None if job.info.archived_digest else await self._read_earlier_archive(job)
        if earlier is None or earlier.round_id != round_id:
            raise PrunedError(f"the model of round_id={round_id} {_PRUNED_HINT}")
        return earlier.model

    async def _read_earlier_archive(self, job: IndexedJob) -> StoredModel | None:
        """Return the model that a prune has archived because the job's last one was unavailable."""
        if not (digest := self.job_index.archived_digests.get(job.info.number)):
            return None
        progress = load_model(data := await self._log.read_blob(digest)).progress
        return StoredModel(progress.last_round_id, data) if progress.last_round_id else None

    async def _read_version(self, index: int) -> RoundSaved | JobChanged:
        for entry in await self._log.read_entries(index, 1):
            if isinstance(entry.body, RoundSaved | JobChanged):
                return entry.body
        raise PadsumError(f"the log has no model version at entry_index={index}")

    async def _load_checkpoint(self, index: int) -> ModelHistory:
        return await load_checkpoint(self._log, (await self._read_version(index)).model_digest, self._load_model)

    async def _rebuild_model(self, job: IndexedJob, min_index: int, index: int) -> bytes:
        """Return the serialized model after entry `index`, from a checkpoint at or after `min_index`."""
        for checkpoint in job.entries.iterate_checkpoints(min_index, index):
            history = await self._load_checkpoint(checkpoint.entry_index)
            indexes = job.entries.list_version_indexes(checkpoint.entry_index + 1, index)
            return (await replay_entries(self._log, history, indexes, self._load_model)).model.serialize()
        raise PrunedError(f"the model after index={index} {_PRUNED_HINT}")


async def find_last_model(archive: Archive, job: JobInfo) -> Model | None:
    """Return the last model of `job` that remains. A read error propagates, since it does not show that none does."""
    try:
        return await asyncio.to_thread(load_model, (await archive.get_model(job_number=job.number)).model)
    except (BlobUnavailableError, PrunedError):
        return await archive.find_recoverable_model(await archive.job_index.find_job(job.number))
