"""Resolves `--job`: a job's number, ID or name."""

from collections.abc import Sequence
from typing import Protocol, TypeVar

from padsum.errors import ConfigError

MAX_LISTED_JOB_COUNT = 40


class SelectableJob(Protocol):
    @property
    def number(self) -> int | None:
        """Users see only a positive one."""

    @property
    def job_id(self) -> str | None: ...

    @property
    def name(self) -> str | None: ...

    @property
    def is_unfinished(self) -> bool:
        """Whether the job is queued, running or paused."""


Job = TypeVar("Job", bound=SelectableJob)


def select_job(jobs: Sequence[Job], reference: str | int | None) -> Job:
    """Return one of `jobs`, which has the oldest first. None stands for the only unfinished job, or else the latest."""
    if reference is None:
        if not (matches := [job for job in jobs if job.is_unfinished] or list(jobs[-1:])):
            raise ConfigError("no job has been started")
        if len(matches) > 1:
            raise ConfigError(f"{len(matches)} jobs are unfinished; choose one with --job:{_format_jobs(matches)}")
        return matches[0]
    matches = [job for job in jobs if str(reference) in ((job.number or 0) > 0 and str(job.number), job.job_id)]
    if not (matches := matches or [job for job in jobs if reference == job.name]):
        raise ConfigError(f"job={reference!r} is no number, ID or name in `padsum job list`")
    if len(matches) > 1:
        raise ConfigError(f"job={reference!r} matches several jobs; give the number or ID:{_format_jobs(matches)}")
    return matches[0]


def _format_jobs(jobs: Sequence[SelectableJob]) -> str:
    lines = [
        f"\n  {job.number if (job.number or 0) > 0 else '?':>3}  {job.job_id}  {job.name!r}"
        for job in jobs[:MAX_LISTED_JOB_COUNT]
    ]
    return "".join(lines) + "\n  `padsum job list` shows the others" * (len(jobs) > len(lines))
