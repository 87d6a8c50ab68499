"""Jobs on a running federation. `directory` is an operator's bundle, or for results also a backup.

A `job` string is a job's number, ID or name. None stands for the only unfinished job, or else the latest.
"""

import math
import time
import warnings
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, Final

from padsum.api.calls import PathLike, call_coordinators, check_output_path, read_results
from padsum.api.models import save_model
from padsum.config.toml import build_table, convert_table, merge_tables
from padsum.coordinator.maintenance_requests import GetReplicationStatus
from padsum.coordinator.requests import JobInfo, NoJobError
from padsum.errors import PadsumError
from padsum.learning.assumptions import Prevalence
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.plugins.failures import format_advice
from padsum.learning.progress import JobProgress
from padsum.learning.weights import Weights
from padsum.operations import job_list, jobs, results
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from padsum.operations.continuation import change_job
from padsum.operations.job_selection import select_job
from padsum.protocol.log import JobStatus
from padsum.replication.messages import ReplicationStatus

_POLL_INTERVAL_S: Final = 1.0


def build_job(data: PathLike | None = None, **settings: Any) -> JobSpec:
    """Return a job with the backbone and labels of the imported data set `data`, and the job keys `settings`."""
    base_job = jobs.build_job(None, None, data_directory=None if data is None else Path(data))
    return convert_table(merge_tables(build_table(base_job), build_table(settings)), JobSpec, "the job")


def start_job(
    directory: PathLike,
    job: JobSpec,
    initial_model: PathLike | Weights | None = None,
    report_warning: jobs.WarningCallback = warnings.warn,
) -> GlobalModel:
    """Sign `job`, start or queue it, and return its first version. A plug-in runs here once, for its parameters."""
    with ExitStack() as stack:
        return submit_job(directory, job, initial_model, report_warning, stack)


def submit_job(
    directory: PathLike,
    job: JobSpec,
    initial_model: PathLike | Weights | None,
    report_warning: jobs.WarningCallback,
    stack: ExitStack,
) -> GlobalModel:
    """Like `start_job`. Unless `stack` exits normally, the next call with these arguments returns the same job."""
    weights = initial_model if isinstance(initial_model, Weights | None) else Path(initial_model)
    return call_coordinators(
        directory, lambda client: jobs.start_job(client, job, weights, report_warning, caller_stack=stack)
    ).model


def list_jobs(directory: PathLike, compared_count: int = job_list.DEFAULT_COMPARED_COUNT) -> list[dict[str, Any]]:
    """Return the objects of `padsum job list --json`."""
    return read_results(directory, lambda source: job_list.compare_jobs(source, compared_count))


def pause_job(directory: PathLike, job: str | None = None) -> None:
    set_job_status(directory, job, "paused")


def resume_job(directory: PathLike, job: str | None = None) -> None:
    set_job_status(directory, job, "running")


def stop_job(directory: PathLike, job: str | None = None) -> None:
    """End a job permanently."""
    set_job_status(directory, job, "stopped")


def set_job_status(directory: PathLike, job_reference: str | None, status: JobStatus) -> JobInfo:
    """Return the job as it was before."""

    async def set_status(client: OperatorClient, job: JobInfo) -> JobInfo:
        await client.set_job_status(status, job.job_id)
        return job

    return call_coordinators(
        directory, lambda client: change_job(client, Path(directory), job_reference, partial(set_status, client))
    )


def wait_for_job(directory: PathLike, timeout_s: float = math.inf, job: str | None = None) -> JobProgress:
    """Return a job's history once it has finished. Raise TimeoutError after `timeout_s`.

    Raise PadsumError if the job is stopped or lost, or if its plug-in fails at most hospitals.
    The coordinators must answer at the start; a later outage only delays the result.
    """
    deadline, recovery_term = time.monotonic() + timeout_s, _read_recovery_term(directory)
    if not (known_jobs := call_coordinators(directory, lambda client: client.list_jobs())):
        raise NoJobError
    return _poll_job(directory, select_job(known_jobs, job), recovery_term, deadline, timeout_s)


def _poll_job(directory: PathLike, job: JobInfo, recovery_term: int, deadline: float, timeout_s: float) -> JobProgress:
    checked_round_count = None
    while not job.is_finished:
        state = f"{job.round_count} of {job.planned_round_count} rounds"
        if job.status == "stopped":
            causes = "`padsum job stop`, a recovery or an upgrade"
            raise PadsumError(f"{causes} has stopped job {job.name!r} after {state}")
        if (remaining_s := deadline - time.monotonic()) <= 0:
            raise TimeoutError(f"job {job.name!r} has saved {state} after timeout_s={timeout_s:g}")
        if job.status == "paused" and job.round_count != checked_round_count:
            with suppress(CoordinatorsUnavailableError):
                _check_plugin(read_history(directory, str(job.number)))
                checked_round_count = job.round_count
        if job.status == "paused":
            warnings.warn(f"job {job.name!r} is paused after {state}, and waits for `padsum job resume`", stacklevel=3)
        time.sleep(min(_POLL_INTERVAL_S, remaining_s))
        try:
            known_jobs = call_coordinators(directory, lambda client: client.list_jobs())
            if matches := [item for item in known_jobs if _is_same_job(item, job)]:
                job = matches[-1]
            elif _read_recovery_term(directory) > recovery_term:
                raise PadsumError(f"a recovery has lost job {job.name!r} with job_id={job.job_id}, after {state}")
            else:
                warnings.warn(f"the coordinators have an older log without job {job.name!r}", stacklevel=3)
        except CoordinatorsUnavailableError as error:
            warnings.warn(str(error), stacklevel=3)
    _check_plugin(progress := read_history(directory, str(job.number)))
    return progress


def _is_same_job(first: JobInfo, second: JobInfo) -> bool:
    """A job of a release up to 0.4.0 has no ID while none of its models can be read."""
    if first.job_id and second.job_id:
        return first.job_id == second.job_id
    return first.start_wall_time == second.start_wall_time


def _check_plugin(progress: JobProgress) -> None:
    if (failures := progress.plugin_failures).is_detected:
        raise PadsumError(f"{failures.format_problem(progress.job)}. {format_advice(progress.is_finished)}")


def _read_recovery_term(directory: PathLike) -> int:
    """Return the term of the last forced recovery in the leader's log, or 0."""
    status = call_coordinators(directory, lambda client: client.call_leader(GetReplicationStatus(), ReplicationStatus))
    return status.recovery_term


def read_history(directory: PathLike, job: str | None = None) -> JobProgress:
    """Return the settings, counts and `evaluations` of a job."""
    return read_results(directory, lambda source: results.fetch_progress(source, job))


def fetch_model(
    directory: PathLike, job: str | None = None, *, best: bool = False, round_id: int | None = None
) -> Weights:
    """Return a job's latest version, its best one, or the one after `round_id`."""
    return read_results(directory, lambda source: results.fetch_weights(source, job, round_id, is_best=best))


def export_model(
    directory: PathLike,
    output_path: PathLike,
    job: str | None = None,
    *,
    best: bool = False,
    round_id: int | None = None,
    backbone: str | None = None,
    trainer: str | None = None,
    overwrite: bool = False,
    prevalence: Prevalence = None,
) -> Weights:
    """Call `fetch_model`, `Weights.assume_prevalence` and `save_model`."""
    check_output_path(output_path, overwrite)
    weights = fetch_model(directory, job, best=best, round_id=round_id).assume_prevalence(prevalence)
    save_model(weights, output_path, backbone=backbone, trainer=trainer, overwrite=overwrite)
    return weights
