"""The jobs and models in a hospital's data directory, with the interface of `coordinator.archive.Archive`."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Any

from padsum.config.nodes import HospitalConfig
from padsum.config.site import read_consent
from padsum.coordinator.requests import JobInfo, ListedStatus, NoJobError, RoundInfo, StoredAggregate, StoredModel
from padsum.errors import ConfigError, PadsumError
from padsum.hospital.model_store import get_arrival_time, list_model_paths, list_replaced_paths, read_model
from padsum.hospital.restrictions import restore_restrictions
from padsum.hospital.status_text import format_job
from padsum.learning.model import load_model
from padsum.learning.progress import JobProgress
from padsum.operations.job_selection import select_job
from padsum.operations.site import flush_daemon, read_daemon_status

_NO_ROUNDS_MESSAGE = "a hospital keeps each job's latest and best model; single rounds need an operator's bundle"

logger = logging.getLogger(__name__)


def _number_jobs(paths: list[Path]) -> dict[int, Path]:
    """`paths` are in the order of arrival. A job loses its number if a recovery has given that to a later job."""
    numbered_paths, later_numbers = [], set()
    for handle, path in enumerate(reversed(paths), 1):
        number = None
        # One damaged file must not hide the other jobs.
        with contextlib.suppress(PadsumError):
            signed_job = load_model(read_model(path)).progress.signed_job
            number = None if signed_job is None else signed_job.decode_statement().job_number
        if number and number not in later_numbers:
            later_numbers.add(number)
            numbered_paths.append((number, path))
        else:
            numbered_paths.append((-handle, path))
        for age, replaced_path in enumerate(list_replaced_paths(path), 1):
            numbered_paths.append((-handle - age * len(paths), replaced_path))
    # Jobs may arrive in any order.
    numbered = iter(sorted(item for item in numbered_paths if item[0] > 0))
    return dict(next(numbered) if item[0] > 0 else item for item in reversed(numbered_paths))


def _has_left(config: HospitalConfig) -> bool:
    with contextlib.suppress(ConfigError):
        return restore_restrictions(config, read_consent(config.bundle_directory)).state == "left"
    return False


def find_job_id(config: HospitalConfig, job_reference: str) -> str:
    """Resolve the number, ID or name of a current job, or of one whose model the site has stored."""
    current_jobs = {job.job_id: job for job in read_daemon_status(config)[0].jobs}
    stored_jobs = [job for job in asyncio.run(SiteResults(config).list_jobs()) if job.job_id not in current_jobs]
    jobs: list[Any] = [*stored_jobs, *current_jobs.values()]
    return select_job(jobs, job_reference).job_id or ""


class SiteResults:
    """A job has the federation's number if its signed statement names one, and else a negative handle.

    A version that a recovery has given up is listed as a job of its own, whose name and ID end in `.replaced`.
    """

    def __init__(self, config: HospitalConfig) -> None:
        # The models that are already stored remain usable on a full disk.
        with contextlib.suppress(PadsumError):
            flush_daemon(config)
        self._name, self._status = config.name, read_daemon_status(config)[0]
        paths, job = list_model_paths(config.data_directory), self._status.job
        self._paths = _number_jobs(list(paths.values()))
        # After a recovery, the current job may be an earlier one than the last that has arrived.
        self._current_path = paths.get(job.job_id) if job else None
        if self._current_path is None and (job is None or _has_left(config)):
            self._current_path = next(reversed(paths.values()), None)

    @property
    def current_number(self) -> int | None:
        """The site's current job, if it has a stored model."""
        return next((number for number, path in self._paths.items() if path == self._current_path), None)

    def check_current_model(self) -> None:
        """Raise PadsumError if the site has a current job, and no model of it."""
        if self._current_path is None and (job := self._status.job) is not None:
            raise PadsumError(
                f"{self._name} has stored no model of the current job {format_job(job)}; "
                "`padsum status` gives the cause, and --job selects an earlier job"
            )

    async def list_jobs(self) -> list[JobInfo]:
        jobs = []
        for number, path in self._paths.items():
            try:
                progress = await self.get_progress(number)
            except (PadsumError, OSError) as error:
                logger.warning("a job is left out: %s", error)
                continue
            suffix = "".join(path.suffixes) if path.suffix == ".replaced" else ""
            info = JobInfo(
                number,
                get_arrival_time(path),
                progress.job.name + suffix,
                progress.job_id + suffix,
                self._get_job_status(progress.job_id + suffix),
                progress.round_count,
                progress.job.rounds,
                last_round_id=progress.last_round_id,
            )
            jobs.append(info)
        return jobs

    async def get_model(self, round_id: int | None = None, job_number: int | None = None) -> StoredModel:
        if round_id is not None:
            raise ConfigError(_NO_ROUNDS_MESSAGE)
        if (path := self._current_path if job_number is None else self._paths[job_number]) is None:
            self.check_current_model()
            raise NoJobError(f"{self._name} has received no job")
        content = read_model(path)
        return StoredModel(load_model(content).progress.last_round_id or 0, content)

    async def get_progress(self, job_number: int | None = None) -> JobProgress:
        return load_model((await self.get_model(job_number=job_number)).model).progress

    async def get_rounds(
        self, count: int, before_index: int | None = None, job_number: int | None = None
    ) -> list[RoundInfo]:
        raise ConfigError(_NO_ROUNDS_MESSAGE)

    async def get_aggregate(self, round_id: int) -> StoredAggregate:
        raise ConfigError(_NO_ROUNDS_MESSAGE)

    def _get_job_status(self, job_id: str) -> ListedStatus:
        job = next((job for job in self._status.jobs if job.job_id == job_id), None)
        if job is None or job.state == "finished":
            return "ended"
        if job.state == "paused or stopped":
            return "paused" if job.is_paused else "stopped"
        return job.state
