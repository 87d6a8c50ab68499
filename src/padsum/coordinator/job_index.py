"""Where each job lies in the round log, and the timeline of the latest one.

The file is a cache: a missing or outdated one is rebuilt from the log.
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
from padsum.learning.encoding import get_weight_limit
from padsum.learning.model import GlobalModel, load_model
from padsum.learning.progress import JobProgress
from padsum.protocol.history import ModelHistory
from padsum.protocol.log import Entry, JobArchived, JobChanged, RoundAbandoned, RoundSaved
from padsum.protocol.weights import PROBE_LIMIT
from padsum.storage import FileWriter, write_durably

FORMAT_VERSION = 2
FILE_NAME = "jobs.json"
# A restart reads at most this many entries again.
SAVE_INTERVAL_ENTRY_COUNT = 512


class _IndexFile(msgspec.Struct, frozen=True):
    """`jobs` describes the log up to the entry with `index` and `entry_hash`."""

    format_version: int = FORMAT_VERSION
    index: int = 0
    entry_hash: bytes = b""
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
                content = _IndexFile()
            jobs, timeline, entry = list(content.jobs), content.timeline.copy(), None
            async for entry in iterate_entries(self._log, content.index + 1, self._log.state.index):
                _apply_entry(jobs, entry)
                if jobs:
                    timeline = await self._extend_timeline(timeline, jobs[-1], entry)
            if entry is not None:
                content = replace(content, index=entry.index, entry_hash=entry.entry_hash, timeline=timeline)
            self._content = replace(content, jobs=tuple([await self._read_settings(job) for job in jobs]))
            return self._content.jobs

    async def get_timeline(self) -> tuple[tuple[JobInfo, ...], Timeline]:
        """Return all jobs, and the timeline of the last one."""
        return await self.list_jobs(), self._content.timeline

    async def save_file(self, min_entry_count: int = SAVE_INTERVAL_ENTRY_COUNT) -> None:
        """Update the file if it is at least `min_entry_count` entries behind the log."""
        if abs(self._log.state.index - self._saved_content.index) >= min_entry_count:
            await self.list_jobs()
            self._saved_content = self._content
            await asyncio.to_thread(self._write_file, self._path, msgspec.json.encode(self._content))

    async def _read_settings(self, job: JobInfo) -> JobInfo:
        source = (
            (job.archived_digest, self._log.state.index)
            if job.archived_digest
            else (job.settings_digest, job.settings_index)
        )
        if job.name is None and (progress := await self._load_progress(*source)):
            return replace(job, name=progress.job.name, job_id=progress.job_id, planned_round_count=progress.job.rounds)
        return job

    async def _extend_timeline(self, timeline: Timeline, job: JobInfo, entry: Entry) -> Timeline:
        body, progress = entry.body, timeline.progress
        if isinstance(body, JobChanged):
            timeline = Timeline() if body.is_new_job else timeline
            progress = await self._load_progress(body.model_digest, entry.index)
        elif isinstance(body, RoundSaved):
            if body.encoding is msgspec.UNSET:
                progress = None  # Models of format 1 charge their rounds differently.
            elif progress is None:
                progress = await self._load_progress(body.model_digest, entry.index) if body.has_checkpoint else None
            elif progress.kind == "centering":
                # The aggregate decides whether centering is repeated. The costs of later rounds follow from the log.
                progress = await self._load_progress(job.settings_digest, job.settings_index, entry.index)
            elif body.job_round_count == progress.round_count:
                progress = progress.skip_round(body.summary, get_weight_limit(body.encoding) == PROBE_LIMIT)
            else:
                progress = progress.record_round(body.summary)
        timeline.progress = progress
        if isinstance(body, RoundSaved | RoundAbandoned):
            timeline.add_round(body, entry.wall_time)
        return timeline

    async def _load_progress(self, digest: bytes, index: int, last_index: int = 0) -> JobProgress | None:
        """Load the model `digest` of entry `index`, and apply the entries up to `last_index`. None if that fails."""
        if index >= self._log.state.pruned_index:
            with contextlib.suppress(PadsumError):
                history = ModelHistory(await asyncio.to_thread(load_model, await self._log.read_blob(digest)))
                model = (await replay_entries(self._log, history, index + 1, last_index, load_model)).model
                return model.progress if isinstance(model, GlobalModel) else None
        return None


def _apply_entry(jobs: list[JobInfo], entry: Entry) -> None:
    body = entry.body
    if isinstance(body, JobChanged):
        job = JobInfo(len(jobs) + 1, entry.wall_time) if body.is_new_job or not jobs else jobs.pop()
        jobs.append(
            replace(
                job,
                name=None,
                status=body.status,
                settings_index=entry.index,
                settings_digest=body.model_digest,
                version_index=entry.index,
            )
        )
    elif isinstance(body, JobArchived):
        jobs[body.job_number - 1] = replace(jobs[body.job_number - 1], archived_digest=body.model_digest)
    elif isinstance(body, RoundSaved) and jobs:
        job = jobs[-1]
        round_count = job.round_count + 1 if body.job_round_count is msgspec.UNSET else body.job_round_count
        jobs[-1] = replace(
            job,
            round_count=round_count,
            first_round_id=job.first_round_id or (body.round_id if round_count else None),
            last_round_id=body.round_id,
            version_index=entry.index,
        )


def _read_file(path: Path) -> _IndexFile:
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        if (content := msgspec.json.decode(path.read_bytes(), type=_IndexFile)).format_version == FORMAT_VERSION:
            return content
    return _IndexFile()
