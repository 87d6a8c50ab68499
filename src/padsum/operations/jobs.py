"""Builds, starts and updates training jobs."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.toml import Table, build_table, convert_table, merge_tables, parse_overrides, read_table
from padsum.coordinator.requests import JobStateError
from padsum.coordinator.status import FederationStatus
from padsum.datasets.dataset import get_job_fields, read_manifest
from padsum.errors import ConfigError
from padsum.formatting import format_ids
from padsum.learning.bounded_statistics import get_split_weight
from padsum.learning.job import (
    JobSpec,
    TensorRoles,
    describe_unused_settings,
    remove_fingerprint,
    set_default_label_policy,
)
from padsum.learning.model import GlobalModel, create_model, get_min_rounds, load_model, sign_update
from padsum.learning.plugins.failures import can_detect_failures
from padsum.learning.plugins.prediction import open_plugin
from padsum.learning.plugins.preparation import prepare_job, set_default_duration, set_partition_count
from padsum.learning.privacy.accounting import calibrate_budget, describe_lifetime_shortage
from padsum.learning.progress import JobProgress
from padsum.learning.trainer import FloatArray
from padsum.learning.weights import load_weights
from padsum.operations.client import OperatorClient
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import verify_operator_signature

MAX_LISTED_HOSPITAL_COUNT = 20
# A faulty hospital that reports more lost jobs than this is ignored.
MAX_LOST_COUNT = 1000

WarningCallback = Callable[[str], object]


async def start_job(
    client: OperatorClient, job: JobSpec, weights_path: Path | None, report_warning: WarningCallback
) -> GlobalModel:
    """Sign and start `job`, and return its first model. A plug-in trainer runs here once, for its parameters."""
    signer = client.config.load_signer()
    job = set_partition_count(set_default_label_policy(job), (await client.get_roster()).next_hospital_id)
    if warning := describe_unused_settings(job):
        report_warning(warning)
    if job.has_plugin and job.privacy.enabled:
        job = _prepare_private_plugin(job, await client.get_status(), report_warning)
    job, parameters = await asyncio.to_thread(_load_initial_parameters, job, weights_path)
    job_number = await _choose_job_number(client)
    model = await asyncio.to_thread(create_model, job, parameters, signer, job_number, weights_path is not None)
    await _check_lifetime_budgets(client, model.progress, report_warning)
    return await asyncio.to_thread(load_model, await client.start_job(model.serialize()))


def _prepare_private_plugin(job: JobSpec, status: FederationStatus, report_warning: WarningCallback) -> JobSpec:
    training_budget = calibrate_budget(job.privacy) * get_split_weight(job, "train") ** 2
    if not can_detect_failures(job, training_budget, len(status.hospitals)):
        report_warning(
            f"With epsilon={job.privacy.epsilon:g} and {len(status.hospitals)} hospitals, the noise can hide that the "
            "plug-in fails everywhere. Have a site check its own `padsum status` after the first round."
        )
    return set_default_duration(job, status.round_interval_s)


async def update_job(
    client: OperatorClient,
    job_path: Path | None,
    assignments: list[str] | None,
    report_warning: WarningCallback,
    review_unsigned: Callable[[JobSpec], object],
) -> JobProgress:
    """Sign the next revision of the current job. Without changes, this only replaces the signature.

    The settings of an unsigned job rest on the leader's word, so `review_unsigned` gets them first and may raise.
    """
    signer, progress = client.config.load_signer(), await client.get_progress()
    job = build_job(job_path, assignments, base_job=progress.job)
    if warning := describe_unused_settings(job):
        report_warning(warning)
    if progress.round_count < job.rounds < (min_rounds := get_min_rounds(progress, job)):
        report_warning(f"The job gets rounds={min_rounds}, so that it ends with an evaluation, calibration and test.")
        job = replace(job, rounds=min_rounds)
    if not _has_operator_signature(client, progress):
        review_unsigned(job)
    try:
        signed_job = sign_update(progress, job, signer)
    except ConfigError as error:
        raise JobStateError(str(error)) from None
    if (budget := calibrate_budget(job.privacy)) > progress.budget:
        await _check_lifetime_budgets(client, replace(progress, job=job, budget=budget), report_warning)
    await client.update_job(signed_job)
    revision = signed_job.decode_statement().revision
    return replace(progress, job=job, budget=budget, revision=revision, signed_job=signed_job)


async def _choose_job_number(client: OperatorClient) -> int:
    """Skip the numbers of the jobs that hospitals hold and a recovery has lost."""
    last_number = max((job.number for job in await client.list_jobs()), default=0)
    numbers = (report.job_number for report in (await client.get_budget_reports()).values())
    return max([last_number, *(number for number in numbers if number <= last_number + MAX_LOST_COUNT)]) + 1


def _has_operator_signature(client: OperatorClient, progress: JobProgress) -> bool:
    """Raise if the leader reports other settings than were signed: an update would sign the reported ones."""
    if (signed := progress.signed_job) is None or signed.signature is None:
        return False
    # The job of a revoked operator is signed again by an update.
    roster = replace(client.config.roster, revoked_keys=())
    verify_operator_signature(
        signed.signature, "job", signed.content, client.config.load_authority_certificate(), roster
    )
    if signed.decode_statement().job != progress.job:
        raise ProtocolError(
            f"the leader reports settings of job_id={progress.job_id} that its signature does not cover"
        )
    return True


async def _check_lifetime_budgets(
    client: OperatorClient, progress: JobProgress, report_warning: WarningCallback
) -> None:
    """Raise ConfigError if too few hospitals have the lifetime privacy budget to finish the job."""
    reports = await client.get_budget_reports()
    costs = {key: report.remaining_cost + progress.spent_cost for key, report in reports.items()}
    if not (short_ids := [key for key, cost in costs.items() if describe_lifetime_shortage(progress, cost)]):
        return
    hospitals = format_ids("hospital", short_ids, MAX_LISTED_HOSPITAL_COUNT)
    message = f"{hospitals} cannot contribute: {describe_lifetime_shortage(progress, min(costs.values()))}"
    status = await client.get_status()
    if len(status.hospitals) - len(short_ids) < status.policy.min_participants:
        raise ConfigError(message)
    report_warning(message)


def build_job(
    job_path: Path | None,
    assignments: list[str] | None,
    *,
    base_job: JobSpec | None = None,
    data_directory: Path | None = None,
) -> JobSpec:
    """Return `base_job` or the defaults, overridden in turn by the data set, the file and the assignments."""
    table = {} if base_job is None else build_table(base_job)
    if data_directory is not None:
        table |= get_job_fields(read_manifest(data_directory))
    file_table = {} if job_path is None else read_table(job_path)
    if job_path is not None and not file_table:
        raise ConfigError(f"{job_path} has no keys; omit it to use the defaults")
    table = merge_tables(table, _select_job_table(file_table, ignored_keys=_list_federation_keys(file_table)))
    table = merge_tables(table, _select_job_table(parse_overrides(assignments or ()), ignored_keys=set()))
    return convert_table(table, JobSpec, job_path or "the job")


def _list_federation_keys(table: Table) -> set[str]:
    """Return the keys that may accompany [job] in a federation file. There, `rounds` is a table, not a count."""
    keys = set(Federation.__struct_encode_fields__)
    return keys if isinstance(table.get("rounds"), dict) else keys - {"rounds"}


def _select_job_table(table: Table, ignored_keys: set[str]) -> Table:
    """Return the [job] table, or `table` itself if it has none."""
    job_table = table.get("job")
    if not isinstance(job_table, dict):
        return table
    if outside_keys := sorted(table.keys() - ignored_keys - {"job"}):
        raise ConfigError(f"keys are given both inside and outside of the [job] table: {', '.join(outside_keys)}")
    return job_table


def _load_initial_parameters(job: JobSpec, weights_path: Path | None) -> tuple[JobSpec, FloatArray | None]:
    """Return `job` with what its plug-in adds to it, and its parameters unless they are the default ones."""
    weights, parameters = None if weights_path is None else load_weights(weights_path), None
    job = replace(job, tensors=() if weights is None or job.has_flower_client else weights.job.tensors)
    if weights is not None and job.has_flower_client and job.tensor_roles == TensorRoles():
        job = replace(job, tensor_roles=weights.job.tensor_roles)
    if job.has_plugin:
        with open_plugin(job, job.trainer) as plugin:
            job, parameters = prepare_job(job, plugin)
    if weights is None:
        return job, parameters
    for name in ("backbone", "feature_count", "labels", "trainer"):
        if getattr(weights.job, name) != getattr(job, name):
            raise ConfigError(
                f"job.{name}={getattr(job, name)!r}, but {weights_path} has {getattr(weights.job, name)!r}"
            )
    has_other_size = parameters is not None and parameters.shape != weights.parameters.shape
    # Releases up to 0.3.0 guessed is_variance.
    stored_tensors, tensors = (
        tuple(replace(layout, is_variance=False) for layout in item.tensors) for item in (weights.job, job)
    )
    if has_other_size or stored_tensors not in ((), tensors, remove_fingerprint(tensors)):
        raise ConfigError(f"the tensors of job.trainer={job.trainer!r} differ from those in {weights_path}")
    return job, weights.parameters
