"""Keeps every started job's model in memory. Each job has its own task, so a large or lost model delays no other."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping

from padsum.coordinator.models import ModelStore
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.term import LeaderTerm
from padsum.errors import PadsumError
from padsum.learning.model_header import ModelHeader
from padsum.protocol.job_errors import convert_job_errors
from padsum.protocol.log import JobState, LogState, RoundClosed
from padsum.replication.errors import BlobUnavailableError, ReplicationError

RETRY_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


class ModelLoading:
    def __init__(self, replica: RoundReplica, models: ModelStore, get_wall_time: Callable[[], float]) -> None:
        self._replica, self._models, self._get_wall_time = replica, models, get_wall_time
        # By job ID, the failure of the last attempt.
        self.errors: dict[str, PadsumError] = {}

    async def follow_log(self) -> None:
        """As a follower, apply each committed round, until cancelled."""
        self._clear_errors()
        updates: dict[str, asyncio.Task[None]] = {}
        # A former leader's models can be ahead of its disk.
        index = max(self._models.entry_index, 1)
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._replica.wait_for_entry(index)
                state = self._replica.state
                started_jobs = {job_id: job for job_id, job in state.jobs.items() if job.status != "queued"}
                self._models.retain_jobs(started_jobs.keys())
                updates = {job_id: task for job_id, task in updates.items() if not task.done()}
                for job_id in started_jobs:
                    if job_id not in updates and not self._models.is_current(state, job_id):
                        updates[job_id] = tasks.create_task(self._retry_load(job_id, self._update_model))
                index = state.index + 1

    async def serve_jobs(self, term: LeaderTerm) -> None:
        """Give the leader of `term` each job that it has inherited."""

        async def serve_job(job_id: str) -> None:
            state = term.leader.state
            if (history := await self._models.get_history(state, job_id)) is not None:
                masked_sums = await self._read_masked_sums(state.get_job(job_id))
                await term.add_job(job_id, history, masked_sums, self._get_wall_time())
            # The leader extends the history itself.
            self._models.remove_job(job_id)

        async def serve_queued_job(job_id: str) -> None:
            """The leader keeps only its settings, so one whole model at a time is in memory."""
            async with queue_lock:
                await serve_job(job_id)

        self._clear_errors()
        queue_lock = asyncio.Lock()
        async with asyncio.TaskGroup() as tasks:
            for job_id, job in term.leader.state.jobs.items():
                tasks.create_task(self._retry_load(job_id, serve_queued_job if job.status == "queued" else serve_job))

    def keep_models(self, term: LeaderTerm) -> None:
        """Take back the models of a leader whose term has ended."""
        for job_id, job in term.leader.jobs.items():
            if job.history is not None and not isinstance(job.model, ModelHeader):
                self._models.put_history(job_id, job.history, term.leader.state.jobs[job_id].version.entry_index)

    async def _update_model(self, job_id: str) -> None:
        while not self._models.is_current(self._replica.state, job_id):
            await self._models.get_history(self._replica.state, job_id)

    async def _retry_load(self, job_id: str, load_model: Callable[[str], Awaitable[None]]) -> None:
        while True:
            try:
                with convert_job_errors(job_id):
                    await load_model(job_id)
                break
            except PadsumError as error:
                if str(error) != str(self.errors.get(job_id)):
                    logger.warning("cannot rebuild the current model yet: %s", error, extra={"job_id": job_id})
                self.errors[job_id] = error
                self._report_errors()
            await asyncio.sleep(RETRY_INTERVAL_S)
        if self.errors.pop(job_id, None):
            self._report_errors()

    def _clear_errors(self) -> None:
        self.errors.clear()
        self._report_errors()

    def _report_errors(self) -> None:
        """A lost model is a problem of the whole replica only while no other job can save a round."""
        state = self._replica.state
        can_save = any(job.is_running and job_id not in self.errors for job_id, job in state.jobs.items())
        self._replica.model_problem = None if can_save else next(iter(list_missing_models(state, self.errors)), None)

    async def _read_masked_sums(self, job: JobState) -> dict[int, bytes]:
        masked_sums = {}
        for entry in job.closed_entries:
            if isinstance(closed := entry.body, RoundClosed):
                try:
                    masked_sums[closed.round_id] = await self._replica.read_blob(closed.masked_sum_digest)
                except ReplicationError as error:
                    # The round was never saved, so the leader may abandon it.
                    logger.warning("the masked sum of round_id=%d is unavailable: %s", closed.round_id, error)
        return masked_sums


def list_missing_models(state: LogState, errors: Mapping[str, PadsumError]) -> list[str]:
    """Describe those of `errors` that await the operator. The model of a discontinued job is left to the repair."""
    return [
        describe_missing_model(error, job.number)
        for job_id, job in state.jobs.items()
        if isinstance(error := errors.get(job_id), BlobUnavailableError) and not state.is_job_discontinued(job_id)
    ]


def describe_missing_model(error: BlobUnavailableError, job_number: int = 0) -> str:
    return (
        f"{f'in job {job_number}, ' if job_number else ''}the current model cannot be rebuilt: {error}; start a "
        "coordinator that has that file, or copy it from a backup's blobs/ to data/replica/blobs/; `padsum job stop` "
        "ends only this job; while no other job is running, `padsum recover` returns to an earlier model instead, but "
        "ends all started jobs"
    )
