"""Jobs that measure and do not train: their settings, and the refusals that keep them from running."""

import math
import time
from contextlib import suppress
from typing import Final

from msgspec.structs import replace

from padsum.config.toml import Table, build_table, convert_table, merge_tables
from padsum.coordinator.requests import JobInfo
from padsum.coordinator.status import FederationStatus
from padsum.datasets.names import normalize_name
from padsum.errors import ConfigError
from padsum.learning.bounded_statistics import compute_max_deviation
from padsum.learning.encoding import get_noise_deviation
from padsum.learning.job import DEFAULT_MIN_CASES, DEFAULT_STUDY_EPSILON, JobKind, JobSpec
from padsum.learning.plugins.prediction import check_trainer_path
from padsum.learning.privacy.accounting import calibrate_budget, compute_epsilon
from padsum.learning.progress import JobProgress
from padsum.learning.weights import Weights
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from padsum.operations.job_list import fetch_remaining_progress
from padsum.operations.submissions import JobReservation
from padsum.protocol.costs import get_import_revision

# A repeated call gets the result of an interrupted one after a long weekend. Not every site reports a new import.
MAX_RESULT_AGE_S: Final = 4 * 86_400
# These decide a model's scores.
_MODEL_KEYS: Final = (
    "backbone",
    "feature_count",
    "labels",
    "trainer",
    "trainer_options",
    "tensor_roles",
    "parameter_count",
    "tensors",
    "calibration",
)
# These say which data it was made for, and may be changed.
_LABEL_KEYS: Final = ("label_policy", "views", "label_map")
_DATA_KEYS: Final = ("dataset", *_LABEL_KEYS)
_REFUSAL_CAUSES: Final = ("hospital_error", "hospital_refused")
_NOISE_MARGIN: Final = 1.5  # For dropouts, and for the noise that hospitals add on behalf of colluding ones.


def build_evaluation_job(weights: Weights, settings: Table) -> JobSpec:
    """Return a job that evaluates `weights`, with the job keys `settings`. A plug-in's model needs `trainer`."""
    if not weights.job.has_data:
        raise ConfigError(f"the model has backbone={weights.job.backbone!r}, so no hospital can compute its scores")
    if weights.job.has_plugin:
        check_trainer_path(weights.job, settings.get("trainer"))
    model_table = build_table(weights.job) | build_table({"calibration": weights.calibration_by_label})
    for key in settings.keys() & _MODEL_KEYS:
        if settings[key] != model_table[key]:
            raise ConfigError(
                f"job.{key}={settings[key]!r} differs from that of the model, which is evaluated as it is"
            )
    table = {key: value for key, value in model_table.items() if key in (*_MODEL_KEYS, *_DATA_KEYS, "training_s")}
    return _build_job("evaluation", table | {"name": f"evaluate-{weights.job.name}"}, settings)


def build_count_job(example_job: JobSpec, settings: Table) -> JobSpec:
    """Return a job that counts the labels of `example_job`, with the job keys `settings`. It reads no feature."""
    table = {key: value for key, value in build_table(example_job).items() if key in ("labels", *_LABEL_KEYS)}
    table |= {"name": "count", "min_cases": DEFAULT_MIN_CASES, "feature_count": 1, "parameter_count": 1}
    job = _build_job("count", table, settings)
    return replace(job, labels=tuple(map(normalize_name, job.labels)))


async def record_imports(client: OperatorClient, job: JobSpec, reservation: JobReservation) -> None:
    """Store the hospitals' imports before a study's start. The log will have only those of its participants."""
    if job.kind != "training":
        with suppress(CoordinatorsUnavailableError):
            reservation.store_revisions(_select_revisions(await client.get_status(job_id=reservation.job_id), job))


def _select_revisions(status: FederationStatus, job: JobSpec) -> dict[int, str]:
    """Return the revision of the job's data set, or an empty string, for each connected hospital of its cohort."""
    return {
        key: revisions.get(job.dataset, "")
        for key, revisions in status.dataset_revisions.items()
        if job.hospital_ids is None or key in job.hospital_ids
    }


async def _has_new_import(client: OperatorClient, job: JobSpec, reservation: JobReservation) -> bool:
    """Compare each hospital's import with those that the study has read there, or else with that at its start."""
    status = await client.get_status(job_id=reservation.job_id)
    earlier = {key: {revision} for key, revision in reservation.load_revisions().items()}
    earlier |= {key: set(map(get_import_revision, ids)) for key, ids in status.read_import_ids.items()}
    return any(item and earlier.get(key, {item}) != {item} for key, item in _select_revisions(status, job).items())


async def is_outdated_study(client: OperatorClient, job: JobSpec, info: JobInfo, reservation: JobReservation) -> bool:
    """Return whether the result of `info`, a study with the settings `job`, is old or of other hospitals or imports."""
    if job.kind == "training" or not info.is_finished:
        return False
    rounds = await client.get_rounds(1, info.version_index + 1, info.number)
    if not rounds or time.time() - rounds[0].wall_time > MAX_RESULT_AGE_S:
        return True
    earlier_ids, current_ids = [(await client.get_roster(key)).hospital_ids for key in (info.roster_indexes[-1], None)]
    has_other_cohort = any(job.hospital_ids is None or key in job.hospital_ids for key in earlier_ids ^ current_ids)
    return has_other_cohort or await _has_new_import(client, job, reservation)


async def fetch_example_job(client: OperatorClient) -> JobSpec:
    """Return the latest job that has labels and a model left, or else the default job."""
    for job in reversed(await client.list_jobs()):
        progress = await fetch_remaining_progress(client, job)
        if progress is not None and progress.job.has_data and progress.job.kind != "count":
            return progress.job
    return JobSpec()


def _build_job(kind: JobKind, defaults: Table, settings: Table) -> JobSpec:
    table = merge_tables(defaults | {"kind": kind, "privacy": {"epsilon": DEFAULT_STUDY_EPSILON}}, settings)
    if table["kind"] != kind:
        raise ConfigError(f"job.kind={table['kind']!r}, but this command starts a job of kind={kind!r}")
    # The number of rounds follows from the keys that all kinds have.
    shared_table: Table = {key: table[key] for key in ("privacy", "trainer") if key in table}
    round_count = 1 if kind == "count" else convert_table(shared_table, JobSpec, "the job").fixed_round_count
    return convert_table({"rounds": round_count} | table, JobSpec, "the job")


def check_measurable(job: JobSpec, cohort_size: int) -> None:
    """Raise ConfigError for an evaluation whose noise would certainly hide every AUC."""
    if job.kind != "evaluation" or not job.bounds_hospital_statistics:
        return
    budget = calibrate_budget(job.privacy)
    deviation = get_noise_deviation(JobProgress(job, "0", budget))
    if (ratio := deviation / compute_max_deviation(cohort_size, len(job.labels))) >= 1:
        epsilon = compute_epsilon(budget * (ratio * _NOISE_MARGIN) ** 2, job.privacy.delta)
        raise ConfigError(
            f"the epsilon of this job covers a whole hospital, so with {cohort_size} hospitals and {len(job.labels)} "
            f"labels, privacy.epsilon={job.privacy.epsilon:g} would hide every AUC; it needs about "
            f"{math.ceil(epsilon)}, or more hospitals"
        )


def describe_blocking_refusals(status: FederationStatus, job_id: str) -> str | None:
    """Return the hospitals' reasons if the job has closed no round, and too few of its cohort would contribute."""
    job = next((item for item in status.jobs if item.job_id == job_id and item.state == "running"), None)
    if job is None or status.job_id != job_id or status.closed_round_count or not status.is_leader:
        return None
    cohort_ids = set(job.hospital_ids or (item.hospital_id for item in status.hospitals))
    problems = [
        item
        for item in status.health.problems
        if item.cause in _REFUSAL_CAUSES
        and not item.is_transient
        and job.number in (item.job_numbers or (job.number,))
        and cohort_ids.intersection(item.hospital_ids)
    ]
    willing_ids = cohort_ids.difference(*(item.hospital_ids for item in problems))
    if not problems or len(willing_ids) >= status.policy.min_participants:
        return None
    return "; ".join(item.summary for item in problems)
