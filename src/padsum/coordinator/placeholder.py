"""The stopped job that follows one without any model, and carries the privacy costs over to the next job."""

import contextlib
import secrets
from collections.abc import Awaitable, Callable, Sequence

from padsum.coordinator.archive import Archive
from padsum.coordinator.requests import JobInfo
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, compute_parameter_digest, create_model, create_signed_model
from padsum.learning.progress import JobProgress
from padsum.learning.signed_job import JobStatement, sign_statement
from padsum.replication.errors import BlobUnavailableError
from padsum.transport.rpc import RemoteError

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
    if (earlier := await find_latest_progress((await archive.list_jobs())[:-1], archive.get_progress)) is None:
        return model
    costs = earlier.list_logged_costs()
    costs[earlier.job_id] = earlier.get_patient_costs(costs[earlier.job_id])
    return model.replace_progress(model.progress.merge_costs(costs).merge_costs(earlier.lost_costs))


async def find_latest_progress(
    jobs: Sequence[JobInfo], get_progress: Callable[[int], Awaitable[JobProgress]]
) -> JobProgress | None:
    """Return the progress of the last of `jobs` whose model is readable, with its unsaved rounds charged."""
    for job in reversed(jobs):
        # An operator receives BlobUnavailableError as a RemoteError. PrunedError is a subclass of the latter.
        with contextlib.suppress(BlobUnavailableError, RemoteError):
            progress = await get_progress(job.number)
            return progress.charge_unsaved_rounds(progress.logged_closed_count)
    return None
