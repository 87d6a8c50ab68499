"""How the work of a job that has ended goes on in a new job, from its last model."""

import shlex
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from padsum.coordinator.requests import JobEndedError, JobInfo, JobStateError
from padsum.formatting import format_ids
from padsum.learning.job import MIN_FINAL_JOB_ROUNDS, JobSpec, PrivacySettings
from padsum.learning.weights import load_weights
from padsum.operations.client import OperatorClient
from padsum.operations.results import find_job

Result = TypeVar("Result")


def describe_continuation(directory: Path, job: JobInfo | None, *options: str) -> str:
    """Return the commands that continue `job`, or an empty string if no model of it is known."""
    if job is None or job.planned_round_count is None:
        return ""
    path = f"job-{job.number}-{job.job_id}.safetensors"
    round_count = max(job.planned_round_count - job.round_count, min(job.planned_round_count, MIN_FINAL_JOB_ROUNDS))
    export = ["export", str(directory), "--job", str(job.number), "--output", path, "--overwrite"]
    start = ["job", "start", str(directory), "--initial-model", path, "--same-settings", f"--set=rounds={round_count}"]
    start += [f"--set=interval_s={job.interval_s!r}"] * (job.interval_s is not None)
    start += [f"--set=weight={job.weight!r}"] * (job.weight != 1)
    return (
        f"To continue job {job.number} from its last model, as a new job with a new privacy budget:\n"
        f"  padsum {shlex.join(export)} && padsum {shlex.join([*start, *options])}"
    )


async def change_job(
    client: OperatorClient, directory: Path, job_reference: str | None, change: Callable[[JobInfo], Awaitable[Result]]
) -> Result:
    """Apply `change` to a job. If that has ended and refuses it, the error names the commands that continue the job."""
    job = await find_job(client, job_reference)
    try:
        return await change(job)
    except JobStateError as error:
        if not isinstance(error, JobEndedError) and job.status != "stopped":
            raise
        job = await find_job(client, job.number)
        if job.status == "ended":
            raise
        # The export of such a job says that it has protected no hospital, which sites would refuse in a new one.
        is_unprotected = (await client.get_progress(job.number)).has_record_level_rounds
        options = [f"--set=privacy.hospital_level={PrivacySettings().hospital_level}"] * is_unprotected
        raise JobStateError(f"{error}\n{describe_continuation(directory, job, *options)}") from None


def read_job_settings(weights_path: Path) -> JobSpec:
    return load_weights(weights_path).job


async def omit_removed_hospitals(
    client: OperatorClient, job: JobSpec, report_warning: Callable[[str], object]
) -> JobSpec:
    """Remove from an inherited cohort the hospitals that the roster has lost, as the earlier job itself did.

    An ID that the federation has never issued stays, and so does a cohort without any member: the leader names both.
    """
    roster, hospital_ids = await client.get_roster(), job.hospital_ids or ()
    removed_ids = {key for key in hospital_ids if key < roster.next_hospital_id} - roster.hospital_ids
    remaining_ids = tuple(key for key in hospital_ids if key not in removed_ids)
    if not removed_ids or not remaining_ids:
        return job
    report_warning(f"The cohort omits {format_ids('hospital', removed_ids)}, which the authority has removed.")
    return replace(job, hospital_ids=remaining_ids)
