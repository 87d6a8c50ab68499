"""The leader's changes of jobs: those that operators request, the start of queued jobs, and the pause of failing ones.

A change waits only for the rounds and the other changes of its own job.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator, Set

from msgspec import UNSET
from msgspec.structs import replace

from padsum.coordinator import lost_starts, requests
from padsum.coordinator.admission import Admission
from padsum.coordinator.archive import Archive
from padsum.coordinator.cost_archive import archive_costs
from padsum.coordinator.earlier_cohorts import check_earlier_cohorts
from padsum.coordinator.last_models import serve_last_models
from padsum.coordinator.lost_budgets import log_lost_budgets
from padsum.coordinator.models import copy_logged_costs, summarize_job
from padsum.coordinator.requests import JobEndedError, JobStateError
from padsum.coordinator.restrictions import log_restrictions
from padsum.coordinator.statistics import (
    attach_statistic,
    describe_partial_release,
    list_jobs_with_source,
    supply_statistic,
)
from padsum.coordinator.term import LeaderTerm
from padsum.errors import ConfigError, PadsumError
from padsum.learning.model import GlobalModel, has_settings, load_model
from padsum.masking.policy import Policy
from padsum.protocol.log import MAX_UNFINISHED_JOB_COUNT, JobChanged, JobScheduled, JobState, JobStatus
from padsum.replication.errors import ReplicationError
from padsum.scheduling.settings import RoundSettings

RETRY_INTERVAL_S = 0.5
# A faulty hospital that reports more lost jobs than this is ignored.
MAX_LOST_COUNT = 1000

logger = logging.getLogger(__name__)


class JobControl:
    """Belongs to one term. No queued job starts until `is_log_verified`, and none that a recovery has outdated."""

    def __init__(
        self,
        term: LeaderTerm,
        archive: Archive,
        policy: Policy,
        settings: RoundSettings,
        is_log_verified: Callable[[], bool],
        collect_witnessed_ids: Callable[[], Set[str]],
    ) -> None:
        self.term = term
        self._archive, self._policy = archive, policy
        self._admission = Admission(term.leader, policy, settings)
        self._max_active_count = settings.max_active_jobs
        self._is_log_verified = is_log_verified
        self._collect_witnessed_ids = collect_witnessed_ids
        self._reserved_number = 0
        # The numbers of the jobs whose first commit this term has begun.
        self._used_numbers: set[int] = set()
        # By job ID, the status that a commit in progress gives to a new, queued or finished job.
        self._pending_statuses: dict[str, JobStatus] = {}
        # The queued jobs whose last start has failed to load a model. Later jobs pass them.
        self._unloadable_ids: set[str] = set()

    async def run(self) -> None:
        """Start or end queued jobs, pause failing ones, and share statistics, refusals and models, until cancelled."""
        changes: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(log_restrictions(self.term, self._is_log_verified))
            tasks.create_task(log_lost_budgets(self.term, self._is_log_verified))
            tasks.create_task(archive_costs(self.term, self._is_log_verified))
            tasks.create_task(serve_last_models(self.term, self._archive))
            while True:
                changes = {job_id: task for job_id, task in changes.items() if not task.done()}
                for job_id in sorted(self.term.failing_job_ids - changes.keys()):
                    changes[job_id] = tasks.create_task(_retry_change(self._pause_failing_job, job_id))
                for job_id in self._list_lost_starts():
                    if job_id not in changes:
                        changes[job_id] = tasks.create_task(_retry_change(self._end_lost_start, job_id))
                for job_id in self._list_startable_jobs():
                    if job_id not in changes:
                        changes[job_id] = tasks.create_task(_retry_change(self._start_queued_job, job_id))
                for job_id in sorted(list_jobs_with_source(self.term.leader.jobs) - changes.keys()):
                    if self.term.leader.state.get_job(job_id).is_active:
                        changes[job_id] = tasks.create_task(_retry_change(self._share_statistic, job_id))
                await self.term.jobs_changed.wait(RETRY_INTERVAL_S)

    async def reserve_number(self) -> int:
        """Skip the numbers of the jobs that hospitals hold and a recovery has lost."""
        last_number = max([job.number for job in await self._archive.list_jobs()], default=0)
        last_number = max(last_number, self.term.leader.state.last_job_number)
        reported_numbers = (report.job_number for report in self.term.leader.sessions.budgets.values())
        lost_numbers = (number for number in reported_numbers if number <= last_number + MAX_LOST_COUNT)
        self._reserved_number = max(self._reserved_number, last_number, *lost_numbers) + 1
        return self._reserved_number

    async def start_job(self, request: requests.StartJob) -> requests.StartedJob:
        model = await asyncio.to_thread(load_model, request.model)
        try:
            return await self._add_job(model, request)
        finally:
            self._admission.end_start(model.job_id)

    async def _add_job(self, model: GlobalModel, request: requests.StartJob) -> requests.StartedJob:
        signed_job = model.progress.signed_job
        number = (signed_job and signed_job.decode_statement().job_number) or await self.reserve_number()
        model = await attach_statistic(self._archive, model, self.term.leader.jobs)
        try:
            roster_ids, costs = self.term.leader.sessions.roster.hospital_ids, self.term.leader.all_costs
            await check_earlier_cohorts(model.job, roster_ids, costs, self._archive)
            warnings, notes = await self._admission.check_start(model, request.schedule)
        except ConfigError as error:
            self._reserved_number -= number == self._reserved_number and not request.is_dry_run
            raise requests.JobConfigError(str(error)) from None
        warnings += describe_partial_release(model, self.term.leader.sessions.roster.hospital_ids)
        if request.is_dry_run:
            return _build_reply(self._choose_first_status(notes), model, warnings, notes)
        summary = await asyncio.to_thread(summarize_job, model, number, model.job.name)
        logged_numbers = {job.number for job in await self._archive.list_jobs()}
        leader = self.term.leader
        if any(model.job_id in job_ids for job_ids in (leader.state.jobs, leader.all_costs, self._pending_statuses)):
            raise JobStateError(f"job_id={model.job_id} has already been started")
        if number in logged_numbers or number in self._used_numbers:
            raise requests.JobNumberTakenError(f"another job has job_number={number}")
        status = self._choose_first_status(notes)
        self._used_numbers.add(number)
        with self._hold_status(model.job_id, status):
            body = JobChanged(status, model.digest, True, model.job_id, summary, request.schedule)
            await self.term.commit_change(body, model)
        try:
            return _build_reply(status, model, warnings, notes)
        except MemoryError:
            raise PadsumError(f"job {number} has been started, but the leader has no memory for the reply") from None

    async def change_job(self, request: requests.JobChange, is_awaited: Callable[[], bool]) -> list[str]:
        """Return warnings."""
        if isinstance(request, requests.UpdateJob):
            job_id = request.signed_job.decode_statement().job_id
        else:
            job_id = self._select_job_id() if request.job_id is None else request.job_id
        is_drained = not isinstance(request, requests.ScheduleJob)
        is_halt = isinstance(request, requests.SetJobStatus) and request.status in ("paused", "stopped")
        async with self.term.quiesce_job(job_id, may_abandon=is_halt) if is_drained else self.term.lock_job(job_id):
            if not is_awaited():
                raise ReplicationError("the operator has given up while a round was active")
            match request:
                case requests.UpdateJob():
                    return await self._update_job(job_id, request)
                case requests.SetJobStatus(status):
                    await self._set_status(job_id, status)
                case requests.ScheduleJob():
                    return await self._schedule_job(job_id, request)
        return []

    def _choose_first_status(self, notes: list[str]) -> JobStatus:
        statuses = list(self._get_unfinished_statuses().values())
        if len(statuses) >= MAX_UNFINISHED_JOB_COUNT:
            raise JobStateError(f"{len(statuses)} jobs are unfinished, which is the limit; stop one first")
        if "queued" not in statuses and self._has_free_slot():
            return "running"
        position = statuses.count("queued") + 1
        notes.append(f"It has position {position} in the queue, at rounds.max_active_jobs={self._max_active_count}.")
        return "queued"

    async def _schedule_job(self, job_id: str, request: requests.ScheduleJob) -> list[str]:
        if (job := self._require_job(job_id)).status is None or job.status == "stopped":
            raise _build_stopped_error(job)
        interval_s = job.interval_s if request.interval_s is UNSET else request.interval_s
        schedule = replace(job.schedule, interval_s=interval_s, weight=request.weight or job.weight)
        await self.term.commit_change(JobScheduled(job_id, job.status, schedule))
        return await self._admission.check_schedule(job_id)

    def _select_job_id(self) -> str:
        if not (jobs := self.term.leader.state.jobs):
            raise requests.NoJobError
        if len(job_ids := [key for key, job in jobs.items() if not job.is_ended] or list(jobs)[-1:]) > 1:
            raise JobStateError(f"{len(job_ids)} jobs are unfinished, so the request needs a job_id")
        return job_ids[0]

    def _require_job(self, job_id: str) -> JobState:
        if not (job := self.term.leader.state.get_job(job_id)).version.digest:
            raise JobEndedError(f"job_id={job_id} has ended; start a new job") if job_id else requests.NoJobError
        return job

    def _get_unfinished_statuses(self) -> dict[str, JobStatus]:
        jobs = self.term.leader.state.jobs
        return {
            key: job.status for key, job in jobs.items() if job.status and not job.is_ended
        } | self._pending_statuses

    def _has_free_slot(self) -> bool:
        return sum(status != "queued" for status in self._get_unfinished_statuses().values()) < self._max_active_count

    @contextlib.contextmanager
    def _hold_status(self, job_id: str, status: JobStatus) -> Iterator[None]:
        self._pending_statuses[job_id] = status
        try:
            yield
        finally:
            # A queued job can begin to start before the request that has queued it returns.
            if self._pending_statuses.get(job_id) == status:
                del self._pending_statuses[job_id]

    def _list_startable_jobs(self) -> list[str]:
        """Return the next queued job, after those before it whose models have failed to load."""
        queued_ids = [key for key, job in self.term.leader.state.jobs.items() if job.status == "queued"]
        self._unloadable_ids.intersection_update(queued_ids)
        job_ids: list[str] = []
        for job_id in queued_ids if queued_ids and self._has_free_slot() and self._is_log_verified() else ():
            if self._may_have_run(job_id) or lost_starts.has_lost_change(self.term.leader, job_id):
                break
            job_ids.append(job_id)
            if job_id not in self._unloadable_ids:
                break
        return job_ids

    def _may_have_run(self, job_id: str) -> bool:
        return lost_starts.may_have_run(self.term.leader, self._policy, job_id, self._collect_witnessed_ids())

    def _list_lost_starts(self) -> list[str]:
        leader = self.term.leader
        job_ids = [key for key, job in leader.state.jobs.items() if lost_starts.is_recovered_in_queue(job)]
        if not job_ids or not self._is_log_verified():
            return []
        witnessed_ids = self._collect_witnessed_ids()
        return [job_id for job_id in job_ids if lost_starts.must_end(leader, self._policy, job_id, witnessed_ids)]

    async def _end_lost_start(self, job_id: str) -> None:
        async with self.term.quiesce_job(job_id):
            if job_id in self._list_lost_starts():
                await self._set_status(job_id, "stopped")
                logger.warning(
                    "stopped: the job has run or changed in the log that a recovery has lost", extra={"job_id": job_id}
                )

    async def _start_queued_job(self, job_id: str) -> None:
        async with self.term.lock_job(job_id):
            try:
                model = await self._wait_for_model(job_id)
                if model.statistic is None:
                    model = await attach_statistic(self._archive, model, self.term.leader.jobs)
            except Exception:
                self._unloadable_ids.add(job_id)
                raise
            self._unloadable_ids.discard(job_id)
            if job_id in self._list_startable_jobs():
                with self._hold_status(job_id, "running"):
                    await self._commit_version(job_id, "running", model)

    async def _share_statistic(self, job_id: str) -> None:
        async with self.term.quiesce_job(job_id):
            model, job = await self._wait_for_model(job_id), self._require_job(job_id)
            if job.status is not None and job.is_active and (changed := supply_statistic(self.term.leader.jobs, model)):
                await self._commit_version(job_id, job.status, changed)

    async def _pause_failing_job(self, job_id: str) -> None:
        async with self.term.quiesce_job(job_id):
            if job_id in self.term.failing_job_ids:
                failure = self.term.find_failure(job_id)
                await self._set_status(job_id, "paused")
                logger.error("paused: %s", failure, extra={"job_id": job_id})

    async def _set_status(self, job_id: str, status: JobStatus) -> None:
        """The model is stored only if it changes, and at a stop, after which no aggregate is needed to rebuild it."""
        job = self._require_job(job_id)
        if job.status == status == "stopped":
            return
        if job.status == "stopped":
            raise _build_stopped_error(job)
        if "queued" in (job.status, status) and status != "stopped":
            raise JobStateError(
                f"job {job.name!r} is {job.status}; queued jobs start by themselves, in order, while fewer than "
                f"rounds.max_active_jobs={self._max_active_count} are running or paused"
            )
        is_lost = job_id not in self.term.leader.state.privacy_costs.jobs and self._may_have_run(job_id)
        model = None
        try:
            model = copy_logged_costs(await self._wait_for_model(job_id), self.term.leader.state)
        except PadsumError as error:
            logger.warning("the job becomes %s without its model: %s", status, error, extra={"job_id": job_id})
        if is_lost:
            budget = 0.0 if model is None else model.progress.budget
            await self.term.commit_change(lost_starts.build_lost_costs(self.term.leader.state, job_id, budget))
        if model is not None:
            if status == "running":
                failures = model.progress.plugin_failures.reset_level()
                model = model.replace_progress(replace(model.progress, plugin_failures=failures))
            if status == "stopped" or await asyncio.to_thread(lambda: model.digest) != job.version.digest:
                await self._commit_version(job_id, status, model)
                return
        await self.term.commit_change(JobScheduled(job_id, status, job.schedule))

    async def _update_job(self, job_id: str, request: requests.UpdateJob) -> list[str]:
        job = self._require_job(job_id)
        # The update would replace the version by which the log shows that the job precedes the recovery.
        if self._may_have_run(job_id):
            reason = lost_starts.describe_awaited_hospitals(self.term.leader, self._policy, job_id)
            raise JobStateError(reason or f"job {job.name!r} has run before `padsum recover`; start a new one")
        model = copy_logged_costs(await self._wait_for_model(job_id), self.term.leader.state)
        if lost_starts.has_lost_change(self.term.leader, job_id):
            raise JobEndedError(f"job {job.name!r} was updated or stopped before `padsum recover`; start a new one")
        is_neutral = has_settings(model.progress, request.signed_job.decode_statement().job)
        if job.status is None or (job.status == "stopped" and not is_neutral):
            raise _build_stopped_error(job)
        previous, model = model, await asyncio.to_thread(model.update_job, request.signed_job)
        try:
            warnings = await self._admission.check_update(previous, model)
        except ConfigError as error:
            raise requests.JobConfigError(str(error)) from None
        if is_extended := job.is_finished and not model.is_finished:
            if not self.term.leader.state.privacy_costs.is_open(job_id):
                raise JobEndedError(f"job {job.name!r} has finished before a later job started; start a new one")
            if not self._has_free_slot():
                raise JobStateError(
                    f"job {job.name!r} has finished, and rounds.max_active_jobs={self._max_active_count} are active"
                )
        with self._hold_status(job_id, job.status) if is_extended else contextlib.nullcontext():
            await self._commit_version(job_id, job.status, model)
        return warnings

    async def _commit_version(self, job_id: str, status: JobStatus, model: GlobalModel) -> None:
        summary = await asyncio.to_thread(summarize_job, model, self._require_job(job_id).number, model.job.name)
        await self.term.commit_change(JobChanged(status, model.digest, False, model.job_id, summary), model)

    async def _wait_for_model(self, job_id: str) -> GlobalModel:
        if not isinstance(model := await self.term.load_whole_model(job_id), GlobalModel):
            raise requests.NoJobError
        return model


def _build_stopped_error(job: JobState) -> JobEndedError:
    return JobEndedError(f"{f'job {job.name!r}' if job.name else 'the job'} is stopped; start a new one")


async def _retry_change(change_job: Callable[[str], Awaitable[None]], job_id: str) -> None:
    """After a failure, delay the next attempt."""
    try:
        await change_job(job_id)
    except Exception as error:
        is_expected = isinstance(error, OSError | PadsumError)
        logger.warning("cannot change job_id=%s yet: %s", job_id, error, exc_info=not is_expected)
        await asyncio.sleep(RETRY_INTERVAL_S)


def _build_reply(status: JobStatus, model: GlobalModel, warnings: list[str], notes: list[str]) -> requests.StartedJob:
    return requests.StartedJob(status, b"" if model.statistic is None else model.serialize(), warnings, notes)
