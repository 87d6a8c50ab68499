"""Where each job lies in the round log, and the timeline of the latest one.

Every figure is copied from a job's model, or from the entry that the leader wrote with it. The file is a cache: a
missing, damaged or outdated one is rebuilt from the log.
"""

import asyncio
import contextlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from padsum.coordinator.log_reader import LogReader, iterate_entries
from padsum.coordinator.models import replay_entries
from padsum.coordinator.requests import JobInfo
from padsum.coordinator.timeline import Timeline
from padsum.errors import PadsumError
from padsum.learning.model import GlobalModel, load_model
from padsum.protocol.history import ModelHistory
from padsum.protocol.log import Entry, JobArchived, JobChanged, RosterChanged, RoundAbandoned, RoundSaved
from padsum.storage import FileWriter, decode_with_checksum, encode_with_checksum, write_durably

FORMAT_VERSION = 4
FILE_NAME = "jobs.json"
# A restart reads at most this many entries again.
SAVE_INTERVAL_ENTRY_COUNT = 512


class _IndexFile(msgspec.Struct, frozen=True):
    """Describes the log up to the entry with `index` and `entry_hash`. Its last roster is in entry `roster_index`."""

    format_version: int
    index: int = 0
    entry_hash: bytes = b""
    roster_index: int = 0
    jobs: tuple[JobInfo, ...] = ()
    timeline: Timeline = msgspec.field(default_factory=Timeline)


class JobIndex:
    def __init__(self, log: LogReader, directory: Path, write_file: FileWriter = write_durably) -> None:
        self._write_file = write_file
        self._log = log
        self._path = directory / FILE_NAME
        self._content = self._saved_content = _read_file(self._path)
        self._lock = asyncio.Lock()

    async def list_jobs(self) -> tuple[JobInfo, ...]:
        """Read the entries since the previous call, and return all jobs, the oldest first."""
        async with self._lock:
            content = self._content
            last_entries = await self._log.read_entries(content.index, 1) if content.index else []
            if [entry.entry_hash for entry in last_entries] != [content.entry_hash]:
                content = _IndexFile(FORMAT_VERSION)
            jobs, timeline, roster_index, entry = (
                list(content.jobs),
                content.timeline.copy(),
                content.roster_index,
                None,
            )
            async for entry in iterate_entries(self._log, content.index + 1, self._log.state.index):
                roster_index = entry.index if isinstance(entry.body, RosterChanged) else roster_index
                _apply_entry(jobs, entry, roster_index)
                if jobs:
                    timeline = await self._extend_timeline(timeline, jobs[-1], entry)
            if entry is not None:
                content = replace(content, index=entry.index, entry_hash=entry.entry_hash, roster_index=roster_index)
            number = 0
            for index, job in enumerate(jobs):
                job = await self._complete_job(job, timeline if job is jobs[-1] else Timeline())
                if not job.is_finished and job.status != "stopped" and index < len(jobs) - 1:
                    # A recovery has discarded the job, or no model is left to show that it has finished.
                    job = replace(job, status="ended")
                # A recovery can have lost jobs, whose numbers the next signed statement skips.
                number = max(job.number, number + 1)
                jobs[index] = replace(job, number=number)
            self._content = replace(content, jobs=tuple(jobs), timeline=timeline)
            return self._content.jobs

    def get_cached_jobs(self, entry_hash: bytes) -> tuple[JobInfo, ...]:
        """Return the jobs without reading the log, or none unless the index ends at the entry with `entry_hash`."""
        return self._content.jobs if self._content.entry_hash == entry_hash else ()

    async def get_timeline(self) -> tuple[tuple[JobInfo, ...], Timeline]:
        """Return all jobs, and the timeline of the last one."""
        return await self.list_jobs(), self._content.timeline

    async def save_file(self, min_entry_count: int = SAVE_INTERVAL_ENTRY_COUNT) -> None:
        """Update the file if it is at least `min_entry_count` entries behind the log."""
        if abs(self._log.state.index - self._saved_content.index) >= min_entry_count:
            await self.list_jobs()
            content = self._content
            await asyncio.to_thread(self._write_file, self._path, encode_with_checksum(content, msgspec.json))
            self._saved_content = content

    async def _complete_job(self, job: JobInfo, timeline: Timeline) -> JobInfo:
        """Add to `job` and its `timeline` what only a model holds."""
        if job.name is None and (model := await self._load_model(job, job.checkpoint_index)):
            progress, privacy = model.progress, model.job.privacy
            number = progress.signed_job and progress.signed_job.decode_statement().job_number
            timeline.delta = privacy.delta if privacy.enabled else None
            job = replace(
                job,
                number=number or job.number,
                name=model.job.name,
                job_id=progress.job_id,
                planned_round_count=model.job.rounds,
                statistic_key=progress.statistic_key,
            )
        if job.uncounted_index and (model := await self._load_model(job, job.version_index)):
            timeline.set_spent_cost(model.spent_cost)
            job = replace(job, round_count=model.round_count, uncounted_index=0)
        return job

    async def _extend_timeline(self, timeline: Timeline, job: JobInfo, entry: Entry) -> Timeline:
        body = entry.body
        if isinstance(body, JobChanged) and body.is_new_job:
            return Timeline()
        if isinstance(body, JobChanged) and timeline.buckets:
            timeline.changed_round_id = timeline.buckets[-1].last_round_id
        if isinstance(body, RoundSaved) and body.job_spent_cost is not msgspec.UNSET:
            timeline.spent_cost = body.job_spent_cost
        elif isinstance(body, RoundSaved):
            model = await self._load_model(job, entry.index) if body.has_checkpoint else None
            timeline.spent_cost = None if model is None else model.spent_cost
        if isinstance(body, RoundSaved | RoundAbandoned):
            timeline.add_round(body, entry.wall_time, job.round_count)
        return timeline

    async def _load_model(self, job: JobInfo, last_index: int) -> GlobalModel | None:
        """Return the archived model, or else that after entry `last_index`, from the job's last checkpoint on."""
        if job.archived_digest or job.checkpoint_index >= self._log.state.pruned_index:
            with contextlib.suppress(PadsumError):
                data = await self._log.read_blob(job.archived_digest or job.checkpoint_digest)
                history = ModelHistory(await asyncio.to_thread(load_model, data))
                if not job.archived_digest:
                    history = await replay_entries(self._log, history, job.checkpoint_index + 1, last_index, load_model)
                return history.model if isinstance(history.model, GlobalModel) else None
        return None


def _apply_entry(jobs: list[JobInfo], entry: Entry, roster_index: int) -> None:
    body = entry.body
    if isinstance(body, JobArchived):
        # Only the job's last model counts. Up to 0.3.0, a damaged index could make a prune archive another one.
        jobs[:] = [
            replace(job, archived_digest=body.model_digest) if job.version_digest == body.model_digest else job
            for job in jobs
        ]
        return
    if isinstance(body, JobChanged) and not body.model_digest:
        jobs[-1] = replace(jobs[-1], status="ended")
        return
    if isinstance(body, JobChanged):
        if body.is_new_job or not jobs:
            jobs.append(JobInfo(1, entry.wall_time))
        # After a recovery, this can be an earlier model of the job.
        job = replace(jobs[-1], name=None, status=body.status, uncounted_index=entry.index)
        job = replace(job, job_id=body.job_id or job.job_id)
    elif isinstance(body, RoundSaved) and jobs:
        job = jobs[-1]
        round_count = job.round_count + 1 if body.job_round_count is msgspec.UNSET else body.job_round_count
        job = replace(
            job,
            round_count=round_count,
            uncounted_index=entry.index if body.job_round_count is msgspec.UNSET else 0,
            first_round_id=job.first_round_id or (body.round_id if round_count else None),
            last_round_id=body.round_id,
            saved_round_count=job.saved_round_count + 1,
        )
    else:
        return
    if isinstance(body, JobChanged) or body.has_checkpoint:
        job = replace(job, checkpoint_index=entry.index, checkpoint_digest=body.model_digest)
    earlier_indexes = job.roster_indexes if jobs[-1].saved_round_count else ()
    if roster_index and roster_index not in earlier_indexes and (isinstance(body, RoundSaved) or not earlier_indexes):
        job = replace(job, roster_indexes=(*earlier_indexes, roster_index))
    jobs[-1] = replace(job, version_index=entry.index, version_digest=body.model_digest, archived_digest=b"")


def _read_file(path: Path) -> _IndexFile:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        content = decode_with_checksum(path.read_bytes(), _IndexFile, msgspec.json)
        if content.format_version == FORMAT_VERSION:
            return content
    return _IndexFile(FORMAT_VERSION)
