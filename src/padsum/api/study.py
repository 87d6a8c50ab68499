"""Jobs that measure and do not train. See docs/studies.md."""

import math
import time
import warnings
from contextlib import ExitStack, suppress
from typing import TYPE_CHECKING, Any, Final, cast

from padsum.api.calls import PathLike, call_coordinators
from padsum.api.federation import build_job, stop_job, submit_job, wait_for_job
from padsum.api.models import load_model
from padsum.api.reports import build_report
from padsum.config.toml import build_table
from padsum.errors import ConfigError, PadsumError
from padsum.learning.assumptions import Prevalence, resolve_prevalences
from padsum.learning.job import JobSpec
from padsum.learning.weights import Weights
from padsum.operations import study_jobs
from padsum.operations.client import CoordinatorsUnavailableError
from padsum.operations.jobs import WarningCallback

if TYPE_CHECKING:
    from padsum.learning.report.counts import Counts
    from padsum.learning.report.page import Report

_POLL_INTERVAL_S: Final = 0.5
# A hospital also refuses a job for a moment while it loads a data set.
_MIN_REFUSAL_POLL_COUNT: Final = 10


def build_evaluation_job(model: Weights | PathLike, **settings: Any) -> JobSpec:
    """Return the job of `evaluate_model`. `start_job` takes it with `initial_model=model`, and does not wait."""
    weights = model if isinstance(model, Weights) else load_model(model)
    return study_jobs.build_evaluation_job(weights, build_table(settings))


def evaluate_model(
    directory: PathLike,
    model: Weights | PathLike,
    *,
    prevalence: Prevalence = None,
    timeout_s: float = math.inf,
    report_warning: WarningCallback = warnings.warn,
    **settings: Any,
) -> "Report":
    """Measure `model` as it is, and return the result. `settings` are job keys; a plug-in's model needs `trainer`."""
    job = build_evaluation_job(model, **settings)
    prevalences = resolve_prevalences(prevalence, job.labels)
    return _run_study(directory, job, model, report_warning, timeout_s, prevalences)


def build_count_job(directory: PathLike, data: PathLike | None = None, **settings: Any) -> JobSpec:
    """Return the job of `count_cases`. `start_job` takes it, and does not wait."""
    return study_jobs.build_count_job(choose_example_job(directory, data), build_table(settings))


def choose_example_job(directory: PathLike, data: PathLike | None) -> JobSpec:
    """Return the job whose labels and their meaning a count takes by default."""
    return call_coordinators(directory, study_jobs.fetch_example_job) if data is None else build_job(data)


def count_cases(
    directory: PathLike,
    data: PathLike | None = None,
    *,
    timeout_s: float = math.inf,
    report_warning: WarningCallback = warnings.warn,
    **settings: Any,
) -> "Counts":
    """Return how many hospitals have `min_cases` cases of each label. `settings` are job keys.

    The labels are `labels`, or else those of the imported data set `data`, or else those of the latest job.
    """
    job = build_count_job(directory, data, **settings)
    return cast("Counts", _run_study(directory, job, None, report_warning, timeout_s).counts)


def _run_study(
    directory: PathLike,
    job: JobSpec,
    model: Weights | PathLike | None,
    report_warning: WarningCallback,
    timeout_s: float,
    prevalence: Prevalence = None,
) -> "Report":
    """The caller never gets the job's ID, so a repetition of a call without a result must await the same job."""
    with ExitStack() as stack:
        job_id = submit_job(directory, job, model, report_warning, stack).job_id
        try:
            return wait_for_report(directory, job_id, timeout_s, prevalence)
        except PadsumError as error:
            if not isinstance(error, CoordinatorsUnavailableError):
                stack.close()  # The error is the job's result.
            raise


def wait_for_report(directory: PathLike, job_id: str, timeout_s: float, prevalence: Prevalence = None) -> "Report":
    """Stop the job and raise ConfigError if so many hospitals refuse it that its first round cannot run."""
    started_at, refusal_count = time.monotonic(), 0
    while time.monotonic() - started_at < timeout_s:
        with suppress(CoordinatorsUnavailableError):
            status = call_coordinators(directory, lambda client: client.get_status(job_id=job_id))
            is_unfinished = any(item.job_id == job_id and item.is_unfinished for item in status.jobs)
            if status.is_leader and (status.closed_round_count or not is_unfinished):
                break
            reasons = study_jobs.describe_blocking_refusals(status, job_id)
            if (refusal_count := refusal_count + 1 if reasons else 0) >= _MIN_REFUSAL_POLL_COUNT:
                stop_job(directory, job_id)
                raise ConfigError(f"too many hospitals refuse the job, which is stopped without a round: {reasons}")
        time.sleep(_POLL_INTERVAL_S)
    wait_for_job(directory, max(timeout_s - (time.monotonic() - started_at), 0), job_id)
    return build_report(directory, job_id, prevalence=prevalence)
