"""The privacy costs of a round log, without a leader, and the continuation of a job that has ended."""

import shlex

import numpy as np

from padsum.learning.model import create_model
from padsum.protocol.costs import PrivacyCosts
from padsum.protocol.model import RoundSummary
from tests.support.cluster import run_padsum


def continue_job(output, directory):
    """Run the commands that `output` of a padsum command ends with, with their model file in `directory`."""
    for command in output.splitlines()[-1].split("&&"):
        run_padsum(*(directory / word if word.endswith(".safetensors") else word for word in shlex.split(command)[1:]))


class CostLog:
    def __init__(self):
        self.costs = PrivacyCosts()

    def start_job(self, job, **options):
        model = create_model(job, **options)
        self.costs = self.costs.end_jobs(self.costs.jobs, "closed").add_job(model.job_id)
        return model

    def close_round(self, model, participant_ids=(0, 1), encoding=b"", import_id=None):
        """`import_id` is that of hospital 0."""
        self.costs = self.costs.add_round(model.get_round_cost(encoding), participant_ids)
        if import_id is not None:
            import_ids = {*self.costs.jobs[model.job_id].import_ids.get(0, ()), import_id}
            self.costs = self.costs.add_imports(model.job_id, {0: tuple(import_ids)})

    def save_round(self, model, participant_ids=(0, 1), closed_count=1):
        """The first `closed_count - 1` rounds are abandoned."""
        for _ in range(closed_count):
            self.close_round(model, participant_ids)
        count = model.progress.closed_round_count + closed_count
        summary = RoundSummary(count, 14, count, b"", tuple(participant_ids))
        return model.apply_aggregate(np.zeros(model.task.length, np.int32), summary)

    def force_recovery(self, remaining_costs):
        self.costs = remaining_costs.end_jobs(remaining_costs.jobs, "lost")

    def start_session(self, hospital, hospital_ids=(0,)):
        """`hospital` is a Contributor or a HospitalBudget, and is returned."""
        hospital.synchronize_costs(self.costs.select_site_costs(hospital_ids))
        return hospital
