"""Tiny jobs with their own cohorts and schedules, which an operator starts, pauses and stops under all faults."""

import contextlib
from unittest import mock

import msgspec

from padsum.coordinator.models import summarize_job
from padsum.errors import PadsumError
from padsum.hospital.state import read_state
from padsum.masking import task
from padsum.protocol.log import JobChanged, JobSchedule, JobScheduled
from tests.protocol.jobs import JobModel
from tests.simulation.checker import Cohort
from tests.simulation.disk import DiskPath
from tests.simulation.faults import commit_model
from tests.simulation.federation import Simulation
from tests.simulation.learning import Contributor

OPERATOR_INTERVAL_S = 0.4
MIN_JOB_COUNT, MAX_JOB_COUNT = 2, 4
# The leader serves all of them to the end, also the ended ones.
MAX_STARTED_COUNT = 24
# Within this time, a healthy hospital has read a message that the leader has sent.
DELIVERY_TIMEOUT_S = 1.0


class SeveralJobsSimulation(Simulation):
    """The operator commits what JobControl would, which needs real models; `real_jobs` runs that."""

    def __init__(self, seed, **options):
        super().__init__(seed, hospital_count=14 + seed % 3, **options)
        self.model_type, self.contributor_type = JobModel, Contributor
        self.key_rates.update({link: 2 * rate for link, rate in self.key_rates.items()})
        self._is_operator_active = True
        self._starting_terms = set()
        # With 0, all arithmetic takes as long as a training call, in which any fault can occur.
        self._min_threaded_value_count = self.generator.choice((0, task.MIN_THREADED_VALUE_COUNT))

    def run(self, run_faults=None):
        with mock.patch.object(task, "MIN_THREADED_VALUE_COUNT", self._min_threaded_value_count):
            return super().run(run_faults)

    def load_model(self, data):
        return msgspec.msgpack.decode(data, type=JobModel)

    async def continue_job(self, leadership, models):
        """`_run_operator` starts new ones."""

    def check_final_state(self, leader):
        """A holder outside the cohort sends no Status, which would say when its pads must be gone."""
        super().check_final_state(leader)
        ended_round_ids = {job_id: job.saved_round_id for job_id, job in leader.state.jobs.items()}
        self.timeline.run_until(self.timeline.now + DELIVERY_TIMEOUT_S)
        for machine in self.hospitals:
            for job_id, round_id in ended_round_ids.items():
                self.checker.check_destruction(machine.process, job_id, round_id)

    def _start_machines(self):
        super()._start_machines()
        self.timeline.schedule(OPERATOR_INTERVAL_S, None, self._run_operator)

    def _wait_for_progress(self):
        self._is_operator_active = False
        return super()._wait_for_progress()

    def _find_idle_ids(self, leader, repaired_at):
        """Return them by job. A site that an ended job lists must get its last model."""
        jobs, idle_ids = leader.state.jobs, {}
        if sum(job.is_running for job in jobs.values()) < MIN_JOB_COUNT:
            return "all"
        for job_id, job in jobs.items():
            if job.is_active:
                idle_ids[job_id] = super()._find_idle_ids(leader, repaired_at, job_id)
            elif digest := job.version.digest:
                idle_ids[job_id] = [key for key in job.included_round_ids if self._read_digest(key, job_id) != digest]
        return {job_id: ids for job_id, ids in idle_ids.items() if ids}

    def _read_digest(self, hospital_id, job_id):
        """A version that arrives on a full disk is never shown, but is stored with the next write."""
        version = read_state(DiskPath(self.hospitals[hospital_id].process, "data")).versions.get(job_id)
        return version and version.digest

    def _run_operator(self):
        """After the faults, it only resumes jobs and starts endless ones."""
        self.timeline.schedule(self.timeline.now + OPERATOR_INTERVAL_S, None, self._run_operator)
        for machine in self.coordinators:
            if machine.term is not None:
                machine.process.start(self._change_jobs(machine.term), may_return=True)

    async def _change_jobs(self, term):
        generator, jobs = self.generator, term.leader.state.jobs
        job_ids = [job_id for job_id, job in jobs.items() if job.is_active]
        action = generator.choice(("start", "start", "paused", "running", "running", "stopped", None))
        if not self._is_operator_active:
            action = "running"
        elif len(self.checker.cohorts) >= MAX_STARTED_COUNT:
            return
        with contextlib.suppress(PadsumError):
            await term.confirm()
            if len(job_ids) < (MAX_JOB_COUNT if action == "start" else MIN_JOB_COUNT):
                await self._start_job(term)
            elif action == "stopped":
                await commit_model(term, generator.choice(job_ids), "stopped")
            elif action in ("paused", "running"):
                await self._schedule_job(term, generator.choice(job_ids), action)

    async def _start_job(self, term):
        if term in self._starting_terms:
            return
        generator, hospital_ids = self.generator, range(len(self.hospitals))
        # One member may be faulty, and so be left out for an hour.
        size = generator.randint(self.policy.min_participants + 1, len(hospital_ids))
        cohort_ids, number = frozenset(generator.sample(hospital_ids, size)), len(self.checker.cohorts) + 2
        round_count = generator.choice((2, 5, 10**6)) if self._is_operator_active else 10**6
        model = JobModel((), f"{number:x}", cohort_ids, round_count)
        self.checker.cohorts[model.job_id] = Cohort(cohort_ids)
        self.log(f"OPERATOR starts {model}")
        summary = summarize_job(model, number, model.job_id)
        self._starting_terms.add(term)
        try:
            await term.commit_change(
                JobChanged("running", model.digest, True, model.job_id, summary, self._draw_schedule()), model
            )
        finally:
            self._starting_terms.remove(term)

    async def _schedule_job(self, term, job_id, status):
        if not self._is_operator_active and term.leader.state.get_job(job_id).is_running:
            return
        async with term.quiesce_job(job_id):
            if term.leader.state.get_job(job_id).is_active:
                self.log(f"OPERATOR sets {job_id=} to {status}")
                await term.commit_change(JobScheduled(job_id, status, self._draw_schedule()))

    def _draw_schedule(self):
        return JobSchedule(self.generator.choice((None, 0.0, 1.0, 3.0)), self.generator.choice((1.0, 1.0, 3.0)))
