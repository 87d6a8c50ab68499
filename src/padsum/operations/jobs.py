"""Builds, starts and updates training jobs."""

import asyncio
import contextlib
import os
import re
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.federation import Federation
from padsum.config.toml import Table, build_table, convert_table, merge_tables, parse_overrides, read_table
from padsum.coordinator.requests import JobInfo, JobNumberTakenError, JobStateError, ScheduleJob
from padsum.coordinator.status import FederationStatus
from padsum.datasets.dataset import get_job_fields, read_manifest
from padsum.errors import ConfigError
from padsum.learning.bounded_statistics import get_split_weight
from padsum.learning.job import (
    CODE_FINGERPRINT_NAMES,
    JobSpec,
    TensorRoles,
    describe_unused_settings,
    get_schedule_keys,
    remove_fingerprint,
    remove_schedule,
    set_default_label_policy,
)
from padsum.learning.model import (
    GlobalModel,
    create_model,
    generate_job_id,
    get_min_rounds,
    has_settings,
    load_model,
    sign_update,
)
from padsum.learning.plugins.failures import can_detect_failures
from padsum.learning.plugins.prediction import open_plugin
from padsum.learning.plugins.preparation import SCHEDULE_OPTION, prepare_job, set_default_duration, set_partition_count
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.progress import JobProgress
from padsum.learning.trainer import FloatArray
from padsum.learning.weights import Weights, load_weights
from padsum.operations.client import LEADER_RETRY_S, REQUEST_TIMEOUT_S, OperatorClient
from padsum.operations.results import fetch_progress
from padsum.operations.study_jobs import check_measurable, is_outdated_study, record_imports
from padsum.operations.submissions import reserve_job_id
from padsum.operations.update_records import record_update
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import JobSchedule
from padsum.protocol.operators import is_disinherited, verify_operator_signature

WarningCallback = Callable[[str], object]


class Submission(NamedTuple):
    """`notes` say how the job fits beside the others."""

    model: GlobalModel
    number: int
    is_queued: bool
    notes: list[str]


async def start_job(
    client: OperatorClient,
    job: JobSpec,
    initial_model: Path | Weights | None,
    report_warning: WarningCallback,
    is_dry_run: bool = False,
    report_submission: Callable[[Submission], object] = lambda _: None,
    caller_stack: contextlib.ExitStack | None = None,
) -> Submission:
    """Sign `job`, and start or queue it. A plug-in trainer runs here once, for its parameters.

    If an interrupted call with these arguments has started a job that is neither stopped nor outdated, return it.
    A call counts as interrupted until `report_submission` has returned, and `caller_stack` has exited normally.
    Concurrent calls may share `client`. With `is_dry_run`, the leader only checks the job.
    """

    def confirm_submission(submission: Submission, stack: contextlib.ExitStack) -> Submission:
        report_submission(submission)
        if caller_stack is not None:
            caller_stack.push(stack.pop_all())
        return submission

    weights, source = await asyncio.to_thread(_load_initial_model, initial_model)
    send_job = partial(_send_job, client, job, weights, source, report_warning, is_dry_run)
    if is_dry_run:
        return confirm_submission(await send_job(generate_job_id()), contextlib.ExitStack())
    while True:
        with contextlib.ExitStack() as stack:
            reservation = stack.enter_context(reserve_job_id(client.config, job, weights, report_warning))
            job_id = reservation.job_id
            if not reservation.is_repeated:
                await record_imports(client, job, reservation)
                return confirm_submission(await send_job(job_id), stack)
            if (info := await _find_job(client, job_id, 0)) is None:
                await record_imports(client, job, reservation)
                try:
                    return confirm_submission(await send_job(job_id), stack)
                except JobStateError as error:
                    if job_id not in str(error):
                        raise
                # The leader knows the ID from a commit that is in progress, or from a log that a recovery has lost.
                info = await _find_job(client, job_id, REQUEST_TIMEOUT_S)
            if info and info.status != "stopped" and not await is_outdated_study(client, job, info, reservation):
                report_warning(f"An interrupted command has already started this job as number {info.number}.")
                stored = await client.get_model(None, info.number)
                model = await asyncio.to_thread(load_model, stored.model)
                return confirm_submission(Submission(model, info.number, info.status == "queued", []), stack)
        if info is None:
            raise JobStateError(
                f"an interrupted command has sent this job as job_id={job_id}, which the leader does not list; "
                "check `padsum job list`, because a repetition now starts a new job"
            )


async def _find_job(client: OperatorClient, job_id: str, timeout_s: float) -> JobInfo | None:
    deadline = get_monotonic_time() + timeout_s
    while True:
        info = next((info for info in await client.list_jobs() if info.job_id == job_id), None)
        if info is not None or get_monotonic_time() >= deadline:
            return info
        await asyncio.sleep(LEADER_RETRY_S)


async def _send_job(
    client: OperatorClient,
    job: JobSpec,
    weights: Weights | None,
    source: str,
    report_warning: WarningCallback,
    is_dry_run: bool,
    job_id: str,
) -> Submission:
    signer = client.config.load_signer()
    roster = await client.get_roster()
    job = _inherit_trainer_options(job, weights, source, report_warning)
    job = _remove_outgrown_partition_count(job, weights, job.hospital_ids or roster.hospital_ids)
    job = set_partition_count(set_default_label_policy(job), roster.next_hospital_id)
    check_measurable(job, len(job.hospital_ids or roster.hospitals))
    if warning := describe_unused_settings(job):
        report_warning(warning)
    if job.has_plugin and job.privacy.enabled:
        job = _prepare_private_plugin(job, await client.get_status(), report_warning)
    job = _record_initial_privacy(job, weights, source, roster.cluster_version, report_warning)
    job, parameters = await asyncio.to_thread(_load_initial_parameters, job, weights, source)
    if job.kind == "training" and SCHEDULE_OPTION in job.trainer_options and roster.cluster_version < 2:
        report_warning(
            "Hospitals of 0.5.0 ignore the ServerApp's schedule, and train with its first values in every round. "
            "`padsum cluster-version` lists them."
        )
    schedule = JobSchedule(**get_schedule_keys(job))
    while True:
        number = 1 if is_dry_run else await client.reserve_job_number()
        model = await asyncio.to_thread(
            create_model, job, parameters, signer, number, weights is not None, roster.cluster_version, job_id
        )
        # A new leader does not know its predecessor's reservations.
        with contextlib.suppress(JobNumberTakenError):
            started = await client.start_job(model.serialize(), schedule, is_dry_run)
            break
    for warning in started.warnings:
        report_warning(warning)
    model = await asyncio.to_thread(load_model, started.model) if started.model else model
    return Submission(model, number, started.status == "queued", started.notes)


def _inherit_trainer_options(
    job: JobSpec, weights: Weights | None, source: str, report_warning: WarningCallback
) -> JobSpec:
    """A plug-in's options can decide what its parameters mean, so those that `job` omits are the model's."""
    if weights is None or not job.has_plugin or job.trainer != weights.job.trainer:
        return job
    own_keys = job.trainer_options.keys() | {SCHEDULE_OPTION}  # `prepare_job` records the schedule anew.
    omitted_options = {key: value for key, value in weights.job.trainer_options.items() if key not in own_keys}
    paths = {key: value for key, value in omitted_options.items() if _may_be_path(value)}
    options = {key: value for key, value in omitted_options.items() if key not in paths}
    if options:
        report_warning(f"The job takes trainer_options {options} from {source}.")
    if paths:
        report_warning(
            f"The job does not take trainer_options {paths} from {source}, since they may name files or code; "
            "set those that the plug-in needs."
        )
    return replace(job, trainer_options=options | job.trainer_options)


def _may_be_path(value: object) -> bool:
    """The plug-in runs here with its options, and a model file must not choose a file or URL for it to load."""
    return isinstance(value, str) and (not re.fullmatch(r"[\w-]*", value) or os.path.lexists(value))


def _remove_outgrown_partition_count(job: JobSpec, weights: Weights | None, cohort_ids: Collection[int]) -> JobSpec:
    """A Flower model's num-partitions is from the roster that has trained it, and may lack this cohort's IDs."""
    options = dict(job.trainer_options)
    count = options.pop("num-partitions", None)
    is_inherited = job.has_flower_client and weights and weights.job.trainer_options.get("num-partitions") == count
    if is_inherited and isinstance(count, int) and any(key >= count for key in cohort_ids):
        return replace(job, trainer_options=options)
    return job


def _prepare_private_plugin(job: JobSpec, status: FederationStatus, report_warning: WarningCallback) -> JobSpec:
    training_budget = calibrate_budget(job.privacy) * get_split_weight(job, "train") ** 2
    cohort_size = len(job.hospital_ids or status.hospitals)
    if job.kind == "training" and not can_detect_failures(job, training_budget, cohort_size):
        report_warning(
            f"With epsilon={job.privacy.epsilon:g} and {cohort_size} hospitals, the noise can hide that the "
            "plug-in fails everywhere. Have a site check its own `padsum status` after the first round."
        )
    interval_s = get_schedule_keys(job).get("interval_s")
    return set_default_duration(job, status.round_interval_s if interval_s is None else interval_s)


async def update_job(
    client: OperatorClient,
    job_path: Path | None,
    assignments: list[str] | None,
    report_warning: WarningCallback,
    review_unsigned: Callable[[JobSpec], object],
    job_reference: str | None = None,
) -> JobProgress:
    """Sign the next revision of a job. Without changes, this only replaces the signature.

    A change of `interval_s` or `weight` alone needs no revision. The settings of an unsigned job rest on the leader's
    word, so `review_unsigned` gets them first and may raise.
    """
    progress = await fetch_progress(client, job_reference)
    job = build_job(job_path, assignments, base_job=progress.job)
    schedule_keys, job = get_schedule_keys(job), remove_schedule(job)
    if not (schedule_keys and has_settings(progress, job)):
        progress = await _sign_revision(client, progress, job, report_warning, review_unsigned)
    if schedule_keys:
        request = replace(ScheduleJob(progress.job_id), **schedule_keys)
        for warning in await client.call_leader(request, list[str]):
            report_warning(warning)
    return progress


async def _sign_revision(
    client: OperatorClient,
    progress: JobProgress,
    job: JobSpec,
    report_warning: WarningCallback,
    review_unsigned: Callable[[JobSpec], object],
) -> JobProgress:
    signer = client.config.load_signer()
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
    for warning in await client.update_job(signed_job):
        report_warning(warning)
    revision = signed_job.decode_statement().revision
    progress = replace(progress, job=job, revision=revision, signed_job=signed_job)
    record_update(client.config, progress, report_warning)
    return replace(progress, budget=calibrate_budget(job.privacy))


def _has_operator_signature(client: OperatorClient, progress: JobProgress) -> bool:
    """Raise if the leader reports other settings than were signed: an update would sign the reported ones."""
    if (signed := progress.signed_job) is None or signed.signature is None:
        return False
    # The job of a revoked operator is signed again by an update.
    roster = replace(client.signed_roster.roster, revoked_keys=())
    if is_disinherited(signed.signature, roster):
        return False
    verify_operator_signature(
        signed.signature, "job", signed.content, client.config.load_authority_certificate(), roster
    )
    if signed.decode_statement().job != progress.job:
        raise ProtocolError(
            f"the leader reports settings of job_id={progress.job_id} that its signature does not cover"
        )
    return True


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
    return convert_table(merge_tables(table, read_job_keys(job_path, assignments)), JobSpec, job_path or "the job")


def read_job_keys(job_path: Path | None, assignments: list[str] | None) -> Table:
    """Return the keys that the user gives, in the file or in the assignments."""
    file_table = {} if job_path is None else read_table(job_path)
    if job_path is not None and not file_table:
        raise ConfigError(f"{job_path} has no keys; omit it to use the defaults")
    return merge_tables(
        _select_job_table(file_table, ignored_keys=_list_federation_keys(file_table)),
        _select_job_table(parse_overrides(assignments or ()), ignored_keys=set()),
    )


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


def _load_initial_model(initial_model: Path | Weights | None) -> tuple[Weights | None, str]:
    """Return the model, and its name in messages."""
    if isinstance(initial_model, Path):
        return load_weights(initial_model), str(initial_model)
    return initial_model, "the given model"


def _record_initial_privacy(
    job: JobSpec, weights: Weights | None, source: str, cluster_version: int, report_warning: WarningCallback
) -> JobSpec:
    """Return `job` with `shares_unprotected_model` if it would otherwise claim privacy for a model that lacks it."""
    if job.shares_unprotected_model and not job.privacy.enabled and not (weights and weights.is_personalized):
        raise ConfigError(
            "job.shares_unprotected_model with privacy.enabled=false describes an exported model, not its private job; "
            "start from that model's job_settings, and set privacy there if you want none"
        )
    if weights is None or weights.job.privacy.enabled:
        return replace(job, shares_unprotected_model=UNSET)
    if weights.is_personalized and not job.shares_unprotected_model:
        raise ConfigError(
            f"{source} is from `padsum site personalize`, and can reveal that site's patients to the coordinators and "
            "the cohort, which would get it; if the site permits that, set the job key shares_unprotected_model=true"
        )
    if not (job.kind == "training" and job.privacy.enabled):
        return replace(job, shares_unprotected_model=UNSET)
    if job.shares_unprotected_model and cluster_version < 2:
        raise ConfigError("job.shares_unprotected_model=true needs cluster version 2; see `padsum cluster-version`")
    report_warning(f"No privacy guarantee is known for {source}, so none covers the whole model of this job.")
    return replace(job, shares_unprotected_model=True)


def _load_initial_parameters(job: JobSpec, weights: Weights | None, source: str) -> tuple[JobSpec, FloatArray | None]:
    """Return `job` with what its plug-in adds to it, and its parameters unless they are the default ones."""
    parameters = None
    job = replace(job, tensors=() if weights is None or job.has_flower_client else weights.job.tensors)
    if job.kind == "training":
        # Training may continue with changed code. An evaluation is about the code that the model was trained with.
        job = replace(job, tensors=remove_fingerprint(job.tensors, CODE_FINGERPRINT_NAMES))
    if weights is not None and job.has_flower_client and job.tensor_roles == TensorRoles():
        job = replace(job, tensor_roles=weights.job.tensor_roles)
    if job.has_plugin:
        with open_plugin(job, job.trainer) as plugin:
            job, parameters = prepare_job(job, plugin)
    if weights is None:
        return job, parameters
    for name in ("backbone", "feature_count", "labels", "trainer"):
        if getattr(weights.job, name) != getattr(job, name):
            raise ConfigError(f"job.{name}={getattr(job, name)!r}, but {source} has {getattr(weights.job, name)!r}")
    has_other_size = parameters is not None and parameters.shape != weights.parameters.shape
    # Releases up to 0.3.0 guessed is_variance.
    stored_tensors, tensors = (
        tuple(replace(item, is_variance=False) for item in remove_fingerprint(layouts, CODE_FINGERPRINT_NAMES))
        for layouts in (weights.job.tensors, job.tensors)
    )
    if has_other_size or stored_tensors not in ((), tensors, remove_fingerprint(tensors)):
        raise ConfigError(f"the tensors of job.trainer={job.trainer!r} differ from those in {source}")
    if job.kind == "evaluation" and job.calibration != weights.calibration_by_label:
        raise ConfigError(f"job.calibration differs from that of {source}")
    return job, weights.parameters
