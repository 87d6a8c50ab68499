"""A Script with several jobs."""

from dataclasses import dataclass, replace

import msgspec

from padsum.masking.task import Task
from padsum.protocol import log
from padsum.protocol.messages import LogHead
from padsum.protocol.round_messages import Open
from tests.protocol.scripting import Script, TrainingModel


@dataclass(frozen=True)
class JobModel(TrainingModel):
    steps: tuple[tuple[int, tuple[int, ...]], ...] = ()
    job_id: str = "0"
    cohort_ids: frozenset[int] | None = None
    planned_round_count: int = 10**6
    revision: int = 0

    @property
    def task(self):
        return Task(self.job_id, 6, 127)

    @property
    def is_finished(self):
        return len(self.steps) >= self.planned_round_count

    def serialize(self):
        return msgspec.msgpack.encode(self, order="deterministic")

    def can_overlap(self, pending_count):
        return len(self.steps) + pending_count < self.planned_round_count

    def apply_aggregate(self, total, summary):
        return replace(self, steps=(*self.steps, (summary.round_id, tuple(total.tolist()))))


class JobScript(Script):
    """Job "0" has the whole roster, and starts paused. `delivered` has (hospital ID, message), in both directions."""

    model_type = JobModel

    def __init__(self, **settings):
        self.delivered, self._round_job_ids = [], {}
        super().__init__(**settings)
        self.set_status("0", "paused")

    def load_model(self, data):
        return msgspec.msgpack.decode(data, type=self.model_type)

    def start_job(self, job_id, cohort_ids=None, status="running", interval_s=None, **fields):
        model = self.model_type(job_id=job_id, cohort_ids=cohort_ids and frozenset(cohort_ids), **fields)
        summary = log.JobSummary(len(self.state.jobs), job_id, cohort_ids and tuple(cohort_ids))
        schedule = log.JobSchedule(interval_s)
        self.commit_change(log.JobChanged(status, model.digest, True, job_id, summary, schedule), model)

    def set_status(self, job_id, status):
        self.commit_change(log.JobScheduled(job_id, status, self.state.jobs[job_id].schedule))

    def stop_job(self, job_id):
        self.leader.quiesce_job(job_id)
        self.run_until(lambda: self.leader.is_job_idle(job_id))
        model = self.leader.jobs[job_id].model
        self.commit_change(log.JobChanged("stopped", model.digest, False, job_id), model)
        self.leader.unquiesce_job(job_id)

    def save_rounds(self, count, *job_ids):
        """Run until each of `job_ids` has saved `count` more rounds."""
        counts = {job_id: self.state.jobs[job_id].saved_round_count + count for job_id in job_ids}
        self.run_until(lambda: all(self.state.jobs[key].saved_round_count >= item for key, item in counts.items()))

    def get_job_bodies(self, body_type, job_id):
        return [body for body in self.get_bodies(body_type).values() if body.job_id == job_id]

    def get_recipient_ids(self, message_type, job_id):
        return {key for key, item in self.delivered if isinstance(item, message_type) and item.job_id == job_id}

    def get_job_id(self, item):
        """Return the job of a message or a log entry's body."""
        item = item.plan if isinstance(item, Open) else item.entry.body if isinstance(item, LogHead) else item
        self._round_job_ids |= {round_id: round_.plan.job_id for round_id, round_ in self.leader.rounds.items()}
        return getattr(item, "job_id", None) or self._round_job_ids.get(getattr(item, "round_id", None), "")

    def check_saved_sums(self):
        for job_id, job in self.leader.jobs.items():
            expected_steps = [
                (body.round_id, tuple(sum(self.updates[body.round_id, key] for key in body.participant_ids).tolist()))
                for body in self.get_job_bodies(log.RoundSaved, job_id)
            ]
            assert list(job.model.steps) == expected_steps

    def _deliver_item(self, hospital_id, item):
        self.delivered.append((hospital_id, item))
        super()._deliver_item(hospital_id, item)
