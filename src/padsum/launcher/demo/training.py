"""Runs the demo's jobs on a started cluster."""

import asyncio
import random
import time
from collections.abc import Callable, Sequence

from padsum.coordinator.requests import JobInfo
from padsum.coordinator.status import FederationStatus
from padsum.errors import PadsumError
from padsum.launcher.cluster import LOG_DIRECTORY_NAME, LocalCluster
from padsum.launcher.process import NodeProcess
from padsum.launcher.supervisor import Supervisor
from padsum.learning.job import JobSpec
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from padsum.operations.jobs import start_job

POLL_INTERVAL_S = 0.2
STALL_TIMEOUT_S = 300.0
DROPOUT_DURATION_S = 1.0

StatusCallback = Callable[[FederationStatus, Sequence[JobInfo]], None]


class Dropouts:
    """Keeps `count` random hospitals paused, and draws them again every DROPOUT_DURATION_S."""

    def __init__(self, cluster: LocalCluster, count: int, seed: int) -> None:
        self._hospitals = cluster.list_hospitals()
        self._count = count
        self._random = random.Random(seed)

    async def run(self) -> None:
        while self._count:
            paused: list[NodeProcess] = self._random.sample(self._hospitals, self._count)
            try:
                for node in paused:
                    node.pause()
                await asyncio.sleep(DROPOUT_DURATION_S)
            finally:
                for node in paused:
                    node.resume()


class Training:
    def __init__(
        self, cluster: LocalCluster, client: OperatorClient, stall_timeout_s: float, report: Callable[[str], object]
    ) -> None:
        self.job_ids: list[str] = []
        self._jobs: list[JobInfo] = []
        self._supervisor = Supervisor(cluster, report)
        self._report = report
        self._cluster = cluster
        self._client = client
        self._stall_timeout_s = stall_timeout_s

    async def start_jobs(self, jobs: Sequence[JobSpec], report_status: StatusCallback) -> None:
        """Start `jobs` once every hospital is connected, so that the first rounds include all of them."""
        await self._wait_until(
            lambda status, _: status.is_leader and count_connected_hospitals(status) == len(status.hospitals),
            report_status,
        )
        for job in jobs:
            self.job_ids.append((await start_job(self._client, job, None, self._report)).model.job_id)

    async def finish_jobs(self, dropouts: Dropouts, report_status: StatusCallback) -> FederationStatus:
        dropout_task = asyncio.create_task(dropouts.run())
        try:
            return await self._wait_until(
                lambda status, jobs: status.is_leader and not any(job.is_unfinished for job in jobs), report_status
            )
        finally:
            dropout_task.cancel()

    async def _wait_until(
        self, is_done: Callable[[FederationStatus, Sequence[JobInfo]], bool], report_status: StatusCallback
    ) -> FederationStatus:
        saved_round_count, progress_time = 0, time.monotonic()
        while True:
            # A node that the user kills comes back, to show the recovery. A crash is a fault and ends the demo.
            self._cluster.check_crashes()
            self._supervisor.restart_exited_nodes()
            try:
                status = await self._client.get_status()
                if status.is_leader and self.job_ids:
                    self._jobs = [job for job in await self._client.list_jobs() if job.job_id in self.job_ids]
            except CoordinatorsUnavailableError as error:
                reason = str(error)
            else:
                report_status(status, self._jobs)
                if status.job is not None and (failures := status.job.plugin_failures).is_detected:
                    log_directory = self._cluster.directory / LOG_DIRECTORY_NAME
                    raise PadsumError(f"{failures.format_problem(status.job.job)}. The logs are in {log_directory}")
                if job := next((job for job in self._jobs if job.status == "stopped"), None):
                    raise PadsumError(f"the job {job.name} was stopped after {job.round_count} rounds")
                if is_done(status, self._jobs):
                    return status
                reason = describe_wait(status)
                is_paused = {job.status for job in self._jobs if job.is_unfinished} == {"paused"}
                if status.saved_round_count > saved_round_count or is_paused:
                    saved_round_count, progress_time = status.saved_round_count, time.monotonic()
            if time.monotonic() - progress_time > self._stall_timeout_s:
                raise PadsumError(
                    f"no round was saved in {self._stall_timeout_s:g} s: {reason}. "
                    f"The logs are in {self._cluster.directory / LOG_DIRECTORY_NAME}"
                )
            await asyncio.sleep(POLL_INTERVAL_S)


def count_connected_hospitals(status: FederationStatus) -> int:
    return sum(hospital.state != "disconnected" for hospital in status.hospitals)


def describe_wait(status: FederationStatus) -> str:
    problems = [f"{hospital.name}: {hospital.problem}" for hospital in status.hospitals if hospital.problem]
    return "; ".join([status.waiting_for, *problems[:1]])
