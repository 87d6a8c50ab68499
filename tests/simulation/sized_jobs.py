"""A federation without faults, in which a test starts jobs of given sizes on links of a given rate."""

import itertools
from dataclasses import dataclass

import msgspec

from padsum.coordinator.models import summarize_job
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol.log import JobChanged, JobSchedule, JobScheduled
from padsum.scheduling.settings import RoundSettings
from tests.protocol.jobs import JobModel
from tests.simulation.checker import Cohort
from tests.simulation.federation import CHECK_INTERVAL_S, Simulation
from tests.simulation.learning import Contributor
from tests.simulation.test_sequences import run_until


@dataclass(frozen=True)
class SizedModel(JobModel):
    value_count: int = 6

    @property
    def task(self):
        return Task(self.job_id, self.value_count, 127)


class SizedJobsSimulation(Simulation):
    """The initial job is paused. The run ends with the test's function, and requires no progress after it."""

    def __init__(self, hospital_count, link_bytes_per_s, key_lifetime_s, timeout_s):
        super().__init__(0, hospital_count=hospital_count, aggregator_node_count=0)
        self.policy, self.settings = Policy(1, 10), RoundSettings(timeout_s=timeout_s)
        self.model_type, self.contributor_type, self.has_correct_clocks = SizedModel, Contributor, True
        self.key_rates.update(dict.fromkeys(itertools.combinations(range(hospital_count), 2), link_bytes_per_s))
        self.key_service.lifetime_s = key_lifetime_s
        self.key_service.cursors = dict.fromkeys(self.key_rates, -key_lifetime_s)

    @property
    def leader_machine(self):
        """The machine with the highest term. Its predecessor learns of that term only from a later message."""
        machines = [machine for machine in self.coordinators if machine.term]
        return max(machines, key=lambda machine: machine.term.leader.term, default=None)

    def load_model(self, data):
        return msgspec.msgpack.decode(data, type=SizedModel)

    def start_job(self, job_id, value_count, interval_s, cohort_ids=None):
        cohort_ids = frozenset(cohort_ids or range(len(self.hospitals)))
        model = SizedModel(job_id=job_id, cohort_ids=cohort_ids, value_count=value_count)
        self.checker.cohorts[job_id] = Cohort(cohort_ids)
        summary = summarize_job(model, len(self.checker.cohorts) + 1, job_id)
        self._commit_change(JobChanged("running", model.digest, True, job_id, summary, JobSchedule(interval_s)), model)

    def pause_job(self, job_id):
        leader = self.leader_machine.term.leader
        leader.quiesce_job(job_id)
        run_until(self, lambda: leader.is_job_idle(job_id))
        self._commit_change(JobScheduled(job_id, "paused", leader.state.jobs[job_id].schedule))
        leader.unquiesce_job(job_id)

    def count_rounds(self, job_id):
        return sum(self.checker.rounds[key].job_id == job_id for key in self.checker.saved_rounds)

    def wait_for_round(self, job_id, timeout_s):
        """Return whether the job saves a further round in time."""
        saved_count, deadline = self.count_rounds(job_id), self.timeline.now + timeout_s
        while self.count_rounds(job_id) == saved_count and self.timeline.now < deadline:
            self.timeline.run_until(self.timeline.now + CHECK_INTERVAL_S)
        return self.count_rounds(job_id) > saved_count

    def _commit_change(self, *arguments):
        async def commit_change():
            results.append(await self.leader_machine.term.commit_change(*arguments))

        results = []
        run_until(self, lambda: self.leader_machine)
        self.leader_machine.process.start(commit_change(), may_return=True)
        run_until(self, lambda: results)

    def _start_machines(self):
        super()._start_machines()
        run_until(self, lambda: self.leader_machine and self.leader_machine.term.leader.jobs)
        self.pause_job(SizedModel.job_id)

    def _wait_for_progress(self):
        return None
