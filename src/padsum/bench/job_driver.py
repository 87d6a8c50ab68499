"""Starts and stops a scenario's [[jobs]] at their times, as an operator would."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from padsum.bench import records
from padsum.bench.jobs import ScenarioJob
from padsum.bench.shims import get_true_wall_time
from padsum.clock import get_monotonic_time
from padsum.coordinator.requests import JobInfo, JobStateError
from padsum.errors import ConfigError, PadsumError
from padsum.learning.job import JobSpec
from padsum.operations.client import OperatorClient
from padsum.operations.jobs import start_job

RETRY_DELAY_S = 0.5

T = TypeVar("T")


class JobDriver:
    """`started_at` is the start of the measured interval, on the monotonic clock.

    With `may_be_restarted`, an earlier harness may have started some of the jobs.
    """

    def __init__(
        self,
        client: OperatorClient,
        started_at: float,
        may_be_restarted: bool,
        record_sample: Callable[[records.Sample], None],
        show_event: Callable[[str], None],
    ) -> None:
        self._client = client
        self._started_at = started_at
        self._may_be_restarted = may_be_restarted
        self._record_sample = record_sample
        self._show_event = show_event

    async def run_job(self, job: ScenarioJob, spec: JobSpec) -> None:
        await self._sleep_until(job.start_s)
        try:
            job_id = await self._retry_request(job, lambda is_retry: self._start_job(job, spec, is_retry))
        except (ConfigError, JobStateError) as error:
            self._record_sample(records.JobRefused(get_true_wall_time(), job.name, str(error)))
            self._show_event(f"job {job.name} was refused: {error}")
            return
        self._record_sample(records.JobStarted(get_true_wall_time(), job.name, job_id))
        if job.stop_s is not None:
            await self._sleep_until(job.stop_s)
            await self._retry_request(job, lambda _: self._stop_job(job, job_id))

    async def _sleep_until(self, elapsed_s: float) -> None:
        await asyncio.sleep(max(0.0, self._started_at + elapsed_s - get_monotonic_time()))

    async def _retry_request(self, job: ScenarioJob, send_request: Callable[[bool], Awaitable[T]]) -> T:
        """Repeat the request until a leader accepts or refuses it. Its argument: it may have taken effect before."""
        is_retry = self._may_be_restarted
        while True:
            try:
                return await send_request(is_retry)
            except (ConfigError, JobStateError):
                raise
            except PadsumError as error:
                self._show_event(f"job {job.name}: {error}; retrying")
            is_retry = True
            await asyncio.sleep(RETRY_DELAY_S)

    async def _find_job(self, name: str) -> JobInfo | None:
        return next((info for info in await self._client.list_jobs() if info.name == name), None)

    async def _start_job(self, job: ScenarioJob, spec: JobSpec, is_retry: bool) -> str:
        def show_warning(text: str) -> None:
            self._show_event(f"job {job.name}: {text}")

        if is_retry and (info := await self._find_job(job.name)) and info.job_id:
            return info.job_id
        spec = replace(spec, interval_s=job.interval_s, weight=job.weight)
        return (await start_job(self._client, spec, None, show_warning)).model.job_id

    async def _stop_job(self, job: ScenarioJob, job_id: str) -> None:
        try:
            await self._client.set_job_status("stopped", job_id)
        except JobStateError as error:
            self._show_event(f"job {job.name} was not stopped: {error}")


async def have_jobs_ended(client: OperatorClient, job_count: int) -> bool:
    """Return whether all `job_count` jobs have started and ended, and at least one has ended by finishing."""
    try:
        jobs = await client.list_jobs()
    except PadsumError:
        return False
    return sum(not job.is_unfinished for job in jobs) >= job_count and any(job.is_finished for job in jobs)
