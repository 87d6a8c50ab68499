"""Whether a hospital accepts a job: the operator's signature, and the hospital's own settings and data."""

import math
import weakref
from collections.abc import Callable, Collection
from datetime import UTC, datetime

import msgspec
from cryptography import x509

from padsum.datasets.dataset import DataError, Dataset, check_patients
from padsum.datasets.earlier_imports import (
    UNCONFIRMED_NEGATIVES_MESSAGE,
    has_unconfirmed_negatives,
    has_unreported_negatives,
)
from padsum.datasets.label_alignment import describe_dropped_label
from padsum.datasets.policy import (
    describe_policy_difference,
    describe_relabeled_source,
    describe_selection_conflict,
    describe_undeclared_labels,
    describe_unlisted_source,
    has_labels_from_records,
    may_name_records,
)
from padsum.errors import PadsumError
from padsum.learning.job import DEFAULT_DATASET_NAME, JobSpec, PrivacySettings, describe_dataset
from padsum.learning.model import REPLAY_ONLY_MESSAGE, GlobalModel, compute_parameter_digest
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.progress import COST_TOLERANCE, JobProgress
from padsum.learning.signed_job import JobStatement, SignedJob
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import get_common_name, verify_operator_signature
from padsum.protocol.roster import Roster

Trust = tuple[x509.Certificate, Roster]  # The authority's certificate, and the roster that lists revoked keys.
# Values of `Dataset.importer_version`. It is also empty for a data set that is no import.
_RELEASES_WITHOUT_ATTRIBUTES = ("", "0.4.0")


class JobRefusedError(PadsumError):
    """This hospital takes no part in the job as it stands. The message names the setting."""


def verify_signature(signed_job: SignedJob | None, trust: Trust | None) -> JobStatement:
    """Return the signed statement. With `trust=None` the signature itself is not checked."""
    unsigned_error = JobRefusedError("no operator has signed the job; sign it with `padsum job update`")
    if signed_job is None:
        raise unsigned_error
    if trust is not None:
        if signed_job.signature is None:
            raise unsigned_error
        try:
            verify_operator_signature(signed_job.signature, "job", signed_job.content, *trust)
        except ProtocolError as error:
            raise JobRefusedError(str(error)) from error
    return signed_job.decode_statement()


def verify_progress(progress: JobProgress, trust: Trust | None) -> JobStatement:
    """Return the signed statement, if `progress` has its ID, revision, settings and budget."""
    statement = verify_signature(progress.signed_job, trust)
    for name in ("job_id", "revision", "job"):
        # Encodings are compared, because a trainer option may be NaN.
        if msgspec.msgpack.encode(getattr(progress, name)) != msgspec.msgpack.encode(getattr(statement, name)):
            raise JobRefusedError(f"the model's {name} differs from the one that the operator has signed")
    # A lower budget is refused too: raising it in steps would give a centering or test round more repeats.
    if not math.isclose(progress.budget, calibrate_budget(progress.job.privacy), rel_tol=COST_TOLERANCE):
        raise JobRefusedError(f"the model's budget={progress.budget:g} is not that of the signed privacy settings")
    return statement


class JobVerifier:
    """Verifies each model version, and each signature once per roster."""

    def __init__(self, trust: Trust | None) -> None:
        self.trust = trust
        self._verified_progress: JobProgress | None = None
        self._get_verified_parameters: Callable[[], object] = lambda: None
        self._first_progress: JobProgress | None = None

    def verify_statement(self, signed_job: SignedJob | None) -> JobProgress:
        """Return the progress of the signed job before its first round."""
        if self._first_progress is None or self._first_progress.signed_job != signed_job:
            statement = verify_signature(signed_job, self.trust)
            budget = calibrate_budget(statement.job.privacy)
            self._first_progress = JobProgress(
                statement.job,
                statement.job_id,
                budget,
                statement.revision,
                signed_job=signed_job,
                format_version=statement.get_model_format(),
            )
        return self._first_progress

    def verify_model(self, model: GlobalModel) -> None:
        progress, verified = model.progress, self._verified_progress
        if progress is verified and (progress.round_count or model.parameters is self._get_verified_parameters()):
            return
        is_signature_known = verified is not None and verified.signed_job == progress.signed_job
        signed_digest = verify_progress(progress, None if is_signature_known else self.trust).parameter_digest
        if signed_digest and not progress.round_count and not _has_signed_parameters(model, signed_digest):
            raise JobRefusedError("the model's initial parameters differ from those that the operator has signed")
        self._verified_progress, self._get_verified_parameters = progress, weakref.ref(model.parameters)

    def check_expiry(self, signed_job: SignedJob) -> None:
        """Call for a verified statement that this hospital has not accepted yet. A signature proves no time."""
        if self.trust is None or signed_job.signature is None:
            return
        certificate = x509.load_der_x509_certificate(signed_job.signature.certificate)
        if (expires_at := certificate.not_valid_after_utc) < datetime.now(UTC):
            raise JobRefusedError(
                f"the job is signed by {get_common_name(certificate)}, whose certificate expired on "
                f"{expires_at:%Y-%m-%d}; sign it again with `padsum job update`"
            )


def _has_signed_parameters(model: GlobalModel, signed_digest: bytes) -> bool:
    """A reused statistic has filled in the center, if the signed one is zero."""
    if model.parameter_digest == signed_digest:
        return True
    parameters = model.parameters.copy()
    if model.statistic is not None and model.job.has_center:
        parameters[: model.job.feature_count] -= model.statistic.center
    return compute_parameter_digest(parameters) == signed_digest


def check_model_format(progress: JobProgress) -> None:
    if progress.is_replay_only:
        raise JobRefusedError(REPLAY_ONLY_MESSAGE)


def check_negatives(progress: JobProgress, dataset: Dataset | None) -> None:
    """Raise JobRefusedError if `dataset` may have negatives that are none for the job. No record affects that."""
    job = progress.job
    if dataset is None or not job.has_data:
        return
    if has_unconfirmed_negatives(dataset) and progress.format_version < 7:
        return  # A job that 0.5.0 could have started goes on through an upgrade.
    conflict = describe_unlisted_source(dataset.selection, job.selection, job.labels, job.kind == "count")
    if has_unreported_negatives(dataset) or (conflict and has_unconfirmed_negatives(dataset)):
        raise JobRefusedError(f"{describe_dataset(job.dataset)} {UNCONFIRMED_NEGATIVES_MESSAGE}")
    if job.label_policy and progress.format_version >= 7:  # Only a job from a data set states what its labels mean.
        conflict = conflict or describe_relabeled_source(dataset.selection, job.selection, job.labels)
    if conflict:
        raise JobRefusedError(conflict)
    # For a count, see `align_counted_labels`.
    if job.kind != "count" and (problem := describe_undeclared_labels(dataset.selection, job.labels)):
        raise JobRefusedError(f"{describe_dataset(job.dataset)} {problem}")


def get_data_fields(job: JobSpec, dataset: Dataset) -> dict[str, object]:
    """Return the values that fields of `job` must have for `dataset`. Raise if it lacks what `job` reads."""
    if job.kind == "count":
        missing_labels = [label for label in job.labels if label not in dataset.label_names]
        # A refusal would be an exact answer to the count.
        if missing_labels and not may_name_records(dataset.selection):
            raise JobRefusedError(f"job.labels has {missing_labels}, but this hospital has {list(dataset.label_names)}")
        return {}
    if job.image_size is None:
        return {"backbone": dataset.backbone, "feature_count": dataset.feature_count, "labels": dataset.label_names}
    if dataset.image_size != job.image_size:
        raise JobRefusedError(
            f"the model reads images, but the data set has image_size={dataset.image_size}; "
            f"import it with --keep-images --image-size {job.image_size}"
        )
    return {"labels": dataset.label_names}


def list_absent_attributes(job: JobSpec, dataset: Dataset) -> list[str]:
    return [name for name in job.subgroups if name not in dataset.attribute_names]


def check_compatibility(
    job: JobSpec, privacy: PrivacySettings, trainers: Collection[str], dataset: Dataset | None, trainer: object | None
) -> None:
    """`privacy` and `trainers` are what the site permits. A `trainer` object replaces the job's plug-in.

    The leader gets the error's text, so it quotes only the job, the site's settings and an import's options.
    """
    if name := job.privacy.find_weaker_key(privacy):
        job_value, own_value = (msgspec.json.encode(getattr(item, name)).decode() for item in (job.privacy, privacy))
        raise JobRefusedError(
            f"job.privacy.{name}={job_value} is weaker than this hospital's learning.privacy.{name}={own_value}"
        )
    if not trainer and job.trainer not in trainers and job.kind != "count":
        permitted = " and ".join(map(repr, trainers)) or "empty list of trainers"
        raise JobRefusedError(f"job.trainer={job.trainer!r} differs from this hospital's {permitted}")
    if dataset is None and job.dataset != DEFAULT_DATASET_NAME:
        raise JobRefusedError(
            f"this hospital has no data set for job.dataset={job.dataset!r}; see `padsum site add-dataset`"
        )
    own_values: dict[str, object] = {}
    if trainer and job.has_builtin_head:
        own_values["trainer"] = type(trainer).__name__
    if job.has_data:
        if dataset is None:
            raise JobRefusedError(
                f"the job needs features from backbone={job.backbone!r}; learning.data is not set"
                + (' (a trainer that reads its own data needs job.backbone="none")' if job.has_plugin else "")
            )
        own_values |= get_data_fields(job, dataset)
        if has_labels_from_records(dataset.selection):
            own_values.pop("labels", None)  # See `align_labels`.
    for name, value in own_values.items():
        if getattr(job, name) != value:
            is_secret = name == "labels" and dataset is not None and may_name_records(dataset.selection)
            own_text = "labels; import its data set with each of the job's as --label" if is_secret else repr(value)
            raise JobRefusedError(f"job.{name}={getattr(job, name)!r} differs from this hospital's {own_text}")
    if dataset is None or not job.has_data:
        return
    if job.label_policy and (difference := describe_policy_difference(dataset.label_policy, job.label_policy)):
        raise JobRefusedError(difference)
    if conflict := describe_selection_conflict(dataset.selection, job.selection, job.labels):
        raise JobRefusedError(conflict)
    # Any other data set has been refused unless it has each label.
    accepts_absent_labels = may_name_records if job.kind == "count" else has_labels_from_records
    if accepts_absent_labels(dataset.selection) and (problem := describe_dropped_label(dataset, job.labels)):
        raise JobRefusedError(problem)
    # A later import has an attribute if any one image has a value, which must decide no refusal.
    if dataset.importer_version in _RELEASES_WITHOUT_ATTRIBUTES and list_absent_attributes(job, dataset):
        raise JobRefusedError(
            f"job.subgroups needs the {' and '.join(job.subgroups)} of the images, not all of which "
            f"{describe_dataset(job.dataset)} has; import it again, from a table or DICOM files that have them"
        )
    if job.privacy.enabled:
        try:
            check_patients(dataset, describe_dataset(job.dataset))
        except DataError as error:
            raise JobRefusedError(str(error)) from error
