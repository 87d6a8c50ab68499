"""The stopped job that follows one without any model, and carries the privacy costs over to the next job."""

import contextlib
import secrets

from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import PrunedError
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, compute_parameter_digest, create_model, create_signed_model
from padsum.learning.signed_job import JobStatement, sign_statement
from padsum.replication.errors import BlobUnavailableError

# No data set has this backbone, so no hospital trains the job even if coordinators run it.
PLACEHOLDER_JOB = JobSpec(
    name="placeholder", rounds=1, backbone="placeholder", feature_count=1, labels=("placeholder",), parameter_count=1
)


def build_placeholder_statement(job_id: str, revision: int) -> JobStatement:
    """It has no `job_number`, because hospitals may hold a lost job with the next one."""
    parameter_digest = compute_parameter_digest(create_model(PLACEHOLDER_JOB).parameters)
    return JobStatement(job_id, revision, PLACEHOLDER_JOB, parameter_digest, {})


async def create_placeholder_model(archive: Archive) -> GlobalModel:
    """Return an unsigned model whose `lost_costs` are the costs in the latest readable model of an earlier job.

    The hospitals' ledgers supply the later costs, as after any forced recovery.
    """
    model = create_signed_model(sign_statement(build_placeholder_statement(secrets.token_hex(8), 0), None))
    for job in reversed((await archive.list_jobs())[:-1]):
        with contextlib.suppress(BlobUnavailableError, PrunedError):
            earlier = await archive.get_progress(job.number)
            costs = earlier.charge_unsaved_rounds(earlier.logged_closed_count).list_logged_costs()
            costs[earlier.job_id] = earlier.get_patient_costs(costs[earlier.job_id])
            return model.replace_progress(model.progress.raise_costs(costs).raise_costs(earlier.lost_costs))
    return model
