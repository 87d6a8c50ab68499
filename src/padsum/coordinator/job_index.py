"""Where each job lies in the round log, and its timeline.

Every figure is copied from a job's model, or from the entry that the leader wrote with it. The file is a cache: a
missing, damaged or outdated one is replaced by another coordinator's, or else rebuilt from the log. Only the names
and IDs of jobs whose models a prune of release 0.2.0 has deleted are nowhere else.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable, Mapping
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from padsum.coordinator.job_entries import EntryKind, EntryRow, JobEntries
from padsum.coordinator.log_reader import LogReader, iterate_entries, iterate_indexes
from padsum.coordinator.models import replay_entries
from padsum.coordinator.requests import JobInfo, NoJobError
from padsum.coordinator.timeline import Timeline
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel, load_model
from padsum.legacy.job_index import decode_indexed_jobs
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.protocol.history import ModelHistory
from padsum.protocol.log import (
    Entry,
    JobArchived,
    JobChanged,
    JobScheduled,
    LogRecovered,
    RosterChanged,
    RoundAbandoned,
    RoundSaved,
)
from padsum.replication.store import MIN_WRITE_BYTES_PER_S, WRITE_TIMEOUT_S
from padsum.storage import FileWriter, decode_with_checksum, encode_with_checksum, write_durably

FORMAT_VERSION = 5
FILE_NAME = "jobs.json"
# The file is written once it is this many entries behind the log, plus one for each SAVED_BYTES_PER_ENTRY of its size.
SAVE_INTERVAL_ENTRY_COUNT = 512
SAVED_BYTES_PER_ENTRY = 4096
# An index that is this many entries behind the log asks for a later copy, and again whenever it has read as many.
COPY_ENTRY_COUNT = 32_768
READ_TIMEOUT_S = 5.0

JobBody = RoundSaved | RoundAbandoned | JobChanged | JobScheduled
# Yields other coordinators' files that end at one of the given entry indexes.
CopyFinder = Callable[[range], AsyncGenerator[bytes, None]]


class IndexedJob(msgspec.Struct):
    """`series_id` is the job ID in its first entry. An ended job has a `timeline` only on request."""

    info: JobInfo
    series_id: str
    entries: JobEntries = msgspec.field(default_factory=JobEntries)
    timeline: Timeline | None = msgspec.field(default_factory=Timeline)
    # Whether `info` and `delta` have the settings of the job's last change.
    has_settings: bool = False
    delta: float | None = None

    @property
    def has_ended(self) -> bool:
        return self.info.is_finished or self.info.status in ("stopped", "ended")

    def needs_entry(self, entry: Entry) -> bool:
        """Return whether the last model is rebuilt from the blobs of `entry`."""
        if self.info.archived_digest or self.info.status == "ended" or entry.index < self.info.checkpoint_index:
            return False
        return bool(self.entries.list_version_indexes(entry.index, entry.index))

    def needs_archive(self, pruned_indexes: Mapping[str, int]) -> bool:
        """Return whether those prunes pass the last model, as for a discarded job or one of an earlier release."""
        return not self.info.archived_digest and self.info.version_index < pruned_indexes.get(self.series_id, 0)


class _IndexFile(msgspec.Struct):
    """Describes the log up to the entry with `index` and `entry_hash`. Its last roster is in entry `roster_index`."""

    format_version: int
    index: int = 0
    entry_hash: bytes = b""
    roster_index: int = 0
    recovery_indexes: list[int] = []
    # By job number, the model of its last JobArchived entry.
    archived_digests: dict[int, bytes] = {}
    jobs: list[IndexedJob] = []
    # By the job ID in an entry, the index in `jobs`.
    job_indexes: dict[str, int] = {}


class JobIndex:
    def __init__(self, log: LogReader, directory: Path, write_file: FileWriter = write_durably) -> None:
        self._write_file = write_file
        self._log = log
        self._path = directory / FILE_NAME
        self.find_copies: CopyFinder | None = None
        self._content = _decode_file(data := _read_file(self._path))
        self._earlier_jobs = {} if self._content.index else decode_indexed_jobs(data)
        self._write: asyncio.Task[None] | None = None
        self._saved_index, self._saved_bytes = self._content.index, 0
        self._lock = asyncio.Lock()
        self._started_read_count = self._finished_read_number = 0

    @property
    def recovery_indexes(self) -> list[int]:
        """The forced recoveries, as of the last `read_jobs`."""
        return self._content.recovery_indexes

    @property
    def archived_digests(self) -> dict[int, bytes]:
        return self._content.archived_digests

    def get_job(self, job_id: str) -> IndexedJob | None:
        """Return the job that an entry or the log's state names, as of the last `read_jobs`."""
        job_index = self._content.job_indexes.get(job_id)
        return None if job_index is None else self._content.jobs[job_index]

    def get_series_id(self, job_id: str) -> str:
        return job.series_id if (job := self.get_job(job_id)) else job_id

    async def read_jobs(self) -> list[IndexedJob]:
        """Read the entries since the previous call, and return all jobs, the oldest first.

        A cancelled call keeps its progress. The calls that arrive during one read share the next.
        """
        started_count = self._started_read_count
        async with self._lock:
            if self._finished_read_number > started_count:
                return list(self._content.jobs)
            self._started_read_count, self._finished_read_number = self._started_read_count + 1, 0
            if not await self._is_of_log(self._content):
                self._content = _IndexFile(FORMAT_VERSION)
            for last_index in range(self._content.index + COPY_ENTRY_COUNT, self._log.state.index, COPY_ENTRY_COUNT):
                if last_index > self._content.index and not await self._adopt_copy(last_index):
                    await self._read_entries(last_index)
            await self._read_entries(self._log.state.index)
            content, number = self._content, 0
            for job in content.jobs:
                await self._complete_job(job)
                if job.series_id == UNNAMED_JOB_ID or not job.info.number:
                    # A recovery can have lost jobs, whose numbers the next signed statement skips.
                    job.info = replace(job.info, number=max(job.info.number, number + 1))
                if job.series_id == UNNAMED_JOB_ID and not job.has_ended and job is not content.jobs[-1]:
                    # Up to 0.4.0, a new job replaced its predecessor. No model is left to show that it had finished.
                    job.info = replace(job.info, status="ended")
                number = max(number, job.info.number)
            self._finished_read_number = self._started_read_count
            return list(content.jobs)

    async def list_jobs(self) -> tuple[JobInfo, ...]:
        return tuple(job.info for job in await self.read_jobs())

    async def find_job(self, number: int | None) -> IndexedJob:
        """None stands for the latest job."""
        if not (jobs := await self.read_jobs()):
            raise NoJobError
        if (job := next((job for job in reversed(jobs) if number in (None, job.info.number)), None)) is None:
            raise PadsumError(f"job_number={number} is not in `padsum job list`")
        return job

    def get_cached_jobs(self, entry_hash: bytes) -> list[IndexedJob]:
        """Return the jobs without reading the log, or none unless the index ends at the entry with `entry_hash`."""
        return list(self._content.jobs) if self._content.entry_hash == entry_hash else []

    async def get_timeline(self, job_number: int | None = None) -> tuple[tuple[JobInfo, ...], Timeline]:
        """Return all jobs, and the timeline of one of them, by default the latest."""
        if not (jobs := await self.list_jobs()):
            return jobs, Timeline()
        job = await self.find_job(job_number)
        async with self._lock:
            if (timeline := job.timeline) is None:
                timeline = Timeline()
                indexes = [row.entry_index for row in job.entries.iterate_backwards(1, self._content.index)]
                async for entry in iterate_indexes(self._log, reversed(indexes)):
                    timeline.add_entry(entry, await self._read_spent_cost(entry))
                job.timeline = timeline
            return tuple(item.info for item in self._content.jobs), replace(timeline.copy(), delta=job.delta)

    async def save_file(self, min_entry_count: int | None = None) -> None:
        """Update the file if it is at least `min_entry_count` entries behind the log."""
        min_entry_count = min_entry_count or SAVE_INTERVAL_ENTRY_COUNT + self._saved_bytes // SAVED_BYTES_PER_ENTRY
        if abs(self._log.state.index - self._saved_index) >= min_entry_count:
            await self.read_jobs()
            async with self._lock:
                for job in self._content.jobs[:-1]:
                    job.timeline = None if job.has_ended else job.timeline
                index, data = self._content.index, encode_with_checksum(self._content, msgspec.json)
            await self._write_data(data)
            self._saved_index, self._saved_bytes = index, len(data)

    async def read_file(self, indexes: range) -> bytes:
        """Return the file for another coordinator, or nothing unless it is readable and ends at one of `indexes`."""
        with contextlib.suppress(OSError, TimeoutError):
            if self._saved_index in indexes:
                return await asyncio.wait_for(asyncio.to_thread(self._path.read_bytes), READ_TIMEOUT_S)
        return b""

    async def _write_data(self, data: bytes) -> None:
        """Raise TimeoutError if the disk hangs. No further write starts until that one has ended."""
        try:
            async with asyncio.timeout(timeout_s := WRITE_TIMEOUT_S + len(data) / MIN_WRITE_BYTES_PER_S):
                while self._write is not None and not self._write.done():
                    await asyncio.wait([self._write])
                write = self._write = asyncio.create_task(asyncio.to_thread(self._write_file, self._path, data))
                await asyncio.shield(write)
        except TimeoutError:
            raise TimeoutError(f"a write to {self._path} has not ended in timeout_s={timeout_s:.0f}") from None

    async def _is_of_log(self, content: _IndexFile) -> bool:
        last_entries = await self._log.read_entries(content.index, 1) if content.index else []
        return [entry.entry_hash for entry in last_entries] == [content.entry_hash]

    async def _adopt_copy(self, min_index: int) -> bool:
        """Return whether another coordinator's file, which ends at `min_index` or later, has replaced the content."""
        if self.find_copies is not None:
            async with contextlib.aclosing(self.find_copies(range(min_index, self._log.state.index + 1))) as copies:
                async for data in copies:
                    if (content := _decode_file(data)).index >= min_index and await self._is_of_log(content):
                        self._content = content
                        return True
        return False

    async def _read_entries(self, last_index: int) -> None:
        content, last_entry = self._content, None
        try:
            async for entry in iterate_entries(self._log, content.index + 1, last_index):
                spent_cost = await self._read_spent_cost(entry)
                if (job := _apply_entry(content, entry)) is not None and job.timeline is not None:
                    job.timeline.add_entry(entry, spent_cost)
                last_entry = entry
        finally:
            if last_entry is not None:
                content.index, content.entry_hash = last_entry.index, last_entry.entry_hash

    async def _complete_job(self, job: IndexedJob) -> None:
        """Add to `job` what only a model holds."""
        if not job.has_settings and (model := await self._load_model(job, job.info.checkpoint_index)):
            progress, privacy = model.progress, model.job.privacy
            number = progress.signed_job and progress.signed_job.decode_statement().job_number
            job.has_settings, job.delta = True, privacy.delta if privacy.enabled else None
            job.info = replace(
                job.info,
                number=number or job.info.number,
                name=model.job.name,
                job_id=progress.job_id,
                planned_round_count=model.job.rounds,
                statistic_key=progress.statistic_key,
            )
        if job.info.name is None and (earlier := self._earlier_jobs.get(job.info.start_wall_time)):
            job.info = replace(job.info, name=earlier.name, job_id=job.info.job_id or earlier.job_id)
        if job.info.uncounted_index and (model := await self._load_model(job, job.info.version_index)):
            if job.timeline is not None:
                job.timeline.set_progress(model.round_count, model.spent_cost)
            job.info = replace(job.info, round_count=model.round_count, uncounted_index=0)

    async def _read_spent_cost(self, entry: Entry) -> float | None:
        """Return the job's cost after a saved round. Up to 0.3.0, only a checkpoint has it."""
        if not isinstance(body := entry.body, RoundSaved):
            return None
        if body.job_spent_cost is not msgspec.UNSET:
            return body.job_spent_cost
        if body.has_checkpoint and entry.index >= self._log.state.pruned_indexes.get(body.job_id, 0):
            with contextlib.suppress(PadsumError):
                return (await asyncio.to_thread(load_model, await self._log.read_blob(body.model_digest))).spent_cost
        return None

    async def _load_model(self, job: IndexedJob, last_index: int) -> GlobalModel | None:
        """Return the archived model, or else that after entry `last_index`, from the job's last checkpoint on."""
        info = job.info
        if info.archived_digest or info.checkpoint_index >= self._log.state.pruned_indexes.get(job.series_id, 0):
            with contextlib.suppress(PadsumError):
                data = await self._log.read_blob(info.archived_digest or info.checkpoint_digest)
                history = ModelHistory(await asyncio.to_thread(load_model, data))
                if not info.archived_digest:
                    indexes = job.entries.list_version_indexes(info.checkpoint_index + 1, last_index)
                    history = await replay_entries(self._log, history, indexes, load_model)
                return history.model if isinstance(history.model, GlobalModel) else None
        return None


def _apply_entry(content: _IndexFile, entry: Entry) -> IndexedJob | None:
    """Return the job whose round or change `entry` is."""
    match body := entry.body:
        case JobScheduled() | RoundAbandoned() if body.job_id not in content.job_indexes:
            pass
        case RoundSaved() | RoundAbandoned() | JobChanged() | JobScheduled():
            job = _select_job(content, entry, body)
            job.info = _apply_job_entry(job.info, entry, content.roster_index)
            job.has_settings &= not isinstance(body, JobChanged) or not body.model_digest
            job.entries.append(EntryRow(entry.index, job.info.last_round_id or 0, _get_kind(job, body)))
            return job
        case RosterChanged():
            content.roster_index = entry.index
        case LogRecovered(is_forced=True):
            content.recovery_indexes.append(entry.index)
        case JobArchived():
            content.archived_digests[body.job_number] = body.model_digest
            # Only the job's last model counts. Up to 0.3.0, a damaged index could make a prune archive another one.
            for job in content.jobs:
                if job.info.version_digest == body.model_digest:
                    job.info = replace(job.info, archived_digest=body.model_digest)
    return None


def _select_job(content: _IndexFile, entry: Entry, body: JobBody) -> IndexedJob:
    job_index = content.job_indexes.get(body.job_id)
    if isinstance(body, JobChanged) and (body.is_new_job or job_index is None):
        # The first change after an upgrade names the last job of the earlier release.
        job_index = None if body.is_new_job else content.job_indexes.get(UNNAMED_JOB_ID)
    if job_index is None:
        job_index = len(content.jobs)
        content.jobs.append(IndexedJob(JobInfo(0, entry.wall_time), body.job_id))
    content.job_indexes[body.job_id] = job_index
    return content.jobs[job_index]


def _get_kind(job: IndexedJob, body: JobBody) -> EntryKind:
    if isinstance(body, RoundSaved):
        return EntryKind.SAVED_CHECKPOINT if body.has_checkpoint else EntryKind.SAVED
    if isinstance(body, JobChanged):
        return EntryKind.CHANGED if body.job_id == job.series_id else EntryKind.UPGRADED
    return EntryKind.OTHER


def _apply_job_entry(previous: JobInfo, entry: Entry, roster_index: int) -> JobInfo:
    body = entry.body
    if isinstance(body, JobScheduled):
        return replace(previous, status=body.status, **asdict(body.schedule))
    if isinstance(body, JobChanged) and not body.model_digest:
        # A discarded job has no model, and so none that has finished.
        planned_round_count = None if previous.is_finished else previous.planned_round_count
        return replace(previous, status="ended", planned_round_count=planned_round_count)
    if isinstance(body, JobChanged):
        # After a recovery, this can be an earlier model of the job.
        job = replace(previous, status=body.status, uncounted_index=entry.index, job_id=body.job_id or previous.job_id)
        if body.summary is not None:
            job = replace(job, number=body.summary.number, name=body.summary.name, hospital_ids=body.summary.cohort_ids)
            job = _set_finished(job, body.summary.is_finished)
        if body.schedule is not None:
            job = replace(job, **asdict(body.schedule))
    elif isinstance(body, RoundSaved):
        round_count = previous.round_count + 1 if body.job_round_count is msgspec.UNSET else body.job_round_count
        job = replace(
            previous,
            round_count=round_count,
            uncounted_index=entry.index if body.job_round_count is msgspec.UNSET else 0,
            first_round_id=previous.first_round_id or (body.round_id if round_count else None),
            last_round_id=body.round_id,
            saved_round_count=previous.saved_round_count + 1,
        )
        job = _set_finished(job, True) if body.is_last else job
    else:
        return previous
    if isinstance(body, JobChanged) or body.has_checkpoint:
        job = replace(job, checkpoint_index=entry.index, checkpoint_digest=body.model_digest)
    earlier_indexes = job.roster_indexes if previous.saved_round_count else ()
    if roster_index and roster_index not in earlier_indexes and (isinstance(body, RoundSaved) or not earlier_indexes):
        job = replace(job, roster_indexes=(*earlier_indexes, roster_index))
    return replace(job, version_index=entry.index, version_digest=body.model_digest, archived_digest=b"")


def _set_finished(job: JobInfo, is_finished: bool) -> JobInfo:
    """Only a model has `planned_round_count`, and none may be available."""
    if job.is_finished == is_finished:
        return job
    return replace(job, planned_round_count=job.round_count if is_finished else None)


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError:
        return b""


def _decode_file(data: bytes) -> _IndexFile:
    with contextlib.suppress(msgspec.DecodeError):
        content = decode_with_checksum(data, _IndexFile, msgspec.json)
        if content.format_version == FORMAT_VERSION:
            return content
    return _IndexFile(FORMAT_VERSION)
