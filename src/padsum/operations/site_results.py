"""The jobs and models in a hospital's data directory, with the interface of `coordinator.archive.Archive`."""

from padsum.config.nodes import HospitalConfig
from padsum.coordinator.requests import JobInfo, NoJobError, RoundInfo, StoredAggregate, StoredModel
from padsum.errors import ConfigError
from padsum.hospital.model_store import get_arrival_time, get_job_number, list_model_paths, read_model
from padsum.hospital.status import read_stored_status
from padsum.learning.model import load_model
from padsum.learning.progress import JobProgress
from padsum.operations.site import flush_daemon

_NO_ROUNDS_MESSAGE = "a hospital keeps each job's latest and best model; single rounds need an operator's bundle"


class SiteResults:
    """Job numbers count the jobs that this site has seen."""

    def __init__(self, config: HospitalConfig) -> None:
        flush_daemon(config)
        self._name = config.name
        self._paths = {get_job_number(path): path for path in list_model_paths(config.data_directory).values()}
        job = read_stored_status(config).job
        self._running_job_id = job.job_id if job is not None and job.state == "running" else None

    async def list_jobs(self) -> list[JobInfo]:
        jobs = []
        for number, path in self._paths.items():
            progress = await self.get_progress(number)
            info = JobInfo(
                number,
                get_arrival_time(path),
                progress.job.name,
                progress.job_id,
                "running" if progress.job_id == self._running_job_id else "stopped",
                progress.round_count,
                progress.job.rounds,
                last_round_id=progress.last_round_id,
            )
            jobs.append(info)
        return jobs

    async def get_model(self, round_id: int | None = None, job_number: int | None = None) -> StoredModel:
        if round_id is not None:
            raise ConfigError(_NO_ROUNDS_MESSAGE)
        if not self._paths:
            raise NoJobError(f"{self._name} has received no job")
        content = read_model(self._paths[job_number or max(self._paths)])
        return StoredModel(load_model(content).progress.last_round_id or 0, content)

    async def get_progress(self, job_number: int | None = None) -> JobProgress:
        return load_model((await self.get_model(job_number=job_number)).model).progress

    async def get_rounds(self, count: int, before_index: int | None = None) -> list[RoundInfo]:
        raise ConfigError(_NO_ROUNDS_MESSAGE)

    async def get_aggregate(self, round_id: int) -> StoredAggregate:
        raise ConfigError(_NO_ROUNDS_MESSAGE)
