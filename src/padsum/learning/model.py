"""The global model: one immutable version of a job's parameters, optimizer state and progress."""

import hashlib
import secrets
from collections.abc import Collection, Iterator, Mapping
from functools import cached_property
from typing import Final

import msgspec
import numpy as np
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.errors import ConfigError, PadsumError, check_format_version
from padsum.learning import encoding, head, rounds, training_step
from padsum.learning.feature_statistic.estimate import (
    STATISTIC_NAME,
    FeatureStatistic,
    get_packed_length,
    read_statistic,
)
from padsum.learning.feature_statistic.identity import ExportedStatistic, is_same_statistic
from padsum.learning.feature_statistic.rounds import adopt_statistic
from padsum.learning.job import CODE_FINGERPRINT_NAMES, JobSpec, remove_fingerprint
from padsum.learning.optimizers import MAX_MAGNITUDE
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.progress import FORMAT_VERSION, MAX_PROBED_LIST_COUNT, JobProgress
from padsum.learning.quantizer import Quantizer
from padsum.learning.signed_job import DEFAULT_MODEL_FORMAT, JobDescription, JobStatement, SignedJob, sign_statement
from padsum.learning.trainer import FloatArray
from padsum.legacy.model import inputs, replay
from padsum.legacy.model.upgrade import upgrade_progress
from padsum.masking.policy import MIN_HONEST_PARTICIPANTS
from padsum.masking.task import IntegerVector, Task
from padsum.protocol.aggregate import widen_values
from padsum.protocol.costs import RoundCost
from padsum.protocol.model import RoundSummary
from padsum.protocol.operators import OperatorSigner
from padsum.protocol.releases import Release

FIXED_FIELDS: Final = (
    "backbone",
    "feature_count",
    "labels",
    "label_policy",
    "trainer",
    "trainer_options",
    "parameter_count",
    "control_variates",
    "tensors",
    "tensor_roles",
    "hospital_ids",
    "dataset",
    "kind",
    "shares_unprotected_model",
)
REPLAY_ONLY_MESSAGE: Final = (
    "an earlier release has started this job; export it, and continue with `padsum job start --initial-model`"
)
# A short job takes large steps, and would lose AUC to stale gradients (journal/decisions/stale-updates.md).
_ROUNDS_PER_PENDING_ROUND: Final = 100
# A further active round keeps an update, a model version and sums in memory (journal/decisions/large-models.md).
MAX_OVERLAPPING_VALUE_COUNT: Final = 2**25
_BIN32_TAG: Final = b"\xc6"  # MessagePack's type byte for binary data of 65,536 bytes or more.


class ModelError(PadsumError):
    """A serialized model or an aggregate is malformed."""


class _Versioned(msgspec.Struct, frozen=True):
    format_version: int


class _StoredModel(_Versioned, frozen=True):
    progress: JobProgress
    arrays: dict[str, memoryview]


class GlobalModel:
    """Implements protocol.model.Model. Versions share the read-only arrays that a round leaves unchanged."""

    def __init__(self, progress: JobProgress, arrays: Mapping[str, FloatArray]) -> None:
        self.progress = progress
        self._arrays = dict(sorted(arrays.items()))
        for array in self._arrays.values():
            array.flags.writeable = False
        # By pending count. The leader asks in every poll.
        self._overlaps: dict[int, bool] = {}

    @property
    def job(self) -> JobSpec:
        return self.progress.job

    @property
    def job_id(self) -> str:
        return self.progress.job_id

    @property
    def revision(self) -> int:
        return self.progress.revision

    @cached_property
    def cohort_ids(self) -> frozenset[int] | None:
        return self.job.cohort_ids

    @property
    def round_count(self) -> int:
        return self.progress.round_count

    @property
    def spent_cost(self) -> float:
        return self.progress.spent_cost

    @property
    def is_finished(self) -> bool:
        return self.progress.is_finished

    @property
    def parameters(self) -> FloatArray:
        return self._arrays["parameters"]

    @property
    def best_parameters(self) -> FloatArray | None:
        """The parameters of `progress.best_evaluation`."""
        return self._arrays.get("best_parameters")

    @property
    def statistic(self) -> FeatureStatistic | None:
        return read_statistic(self._arrays, self.job.feature_count)

    @cached_property
    def statistic_key(self) -> str:
        return self.progress.statistic_key

    def shares_statistic(self, statistic_key: str, /) -> bool:
        return is_same_statistic(self.statistic_key, statistic_key)

    @property
    def has_statistic(self) -> bool:
        return self.progress.statistic is not None

    @property
    def repeated_release(self) -> Release | None:
        return self.progress.repeated_release or None

    @property
    def packed_statistic(self) -> bytes:
        """The float32 values of `statistic`, or no bytes without one."""
        return self._arrays[STATISTIC_NAME].tobytes() if STATISTIC_NAME in self._arrays else b""

    @property
    def rejected_round_id(self) -> int | None:
        return None if self.progress.rejected_sums is None else self.progress.rejected_sums.last_round_id

    @cached_property
    def task(self) -> Task:
        return encoding.build_task(self.progress)

    @cached_property
    def digest(self) -> bytes:
        hasher = hashlib.sha256()
        for part in self.iterate_parts():
            hasher.update(part)
        return hasher.digest()

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.iterate_parts()))

    def serialize(self) -> bytes:
        return b"".join(self.iterate_parts())

    @cached_property
    def parameter_digest(self) -> bytes:
        return compute_parameter_digest(self.parameters)

    def describe_job(self) -> bytes:
        return msgspec.msgpack.encode(self.build_description())

    def build_description(self) -> JobDescription:
        progress = self.progress
        signed_job = progress.signed_job or sign_statement(_get_statement(progress), None)
        statistic_key = progress.statistic_key if progress.kind == "centering" else ""
        return JobDescription(signed_job, statistic_key, self.is_finished)

    def plan_encoding(self, honest_count: int, weight_limit: float = 1.0) -> bytes:
        if self.repeated_release is not None and weight_limit == 1:
            return self.repeated_release.encoding
        planned = encoding.plan_encoding(self.progress, honest_count)
        return msgspec.msgpack.encode(replace(planned, weight_limit=weight_limit))

    def get_round_cost(self, round_encoding: bytes, /) -> RoundCost:
        return self.progress.describe_round_cost(encoding.get_weight_limit(round_encoding))

    def build_quantizer(self, round_encoding: bytes = b"", honest_count: int | None = None) -> Quantizer:
        """Return the next round's quantizer. A hospital passes its own `honest_count`, which replaces the leader's."""
        planned = encoding.decode_encoding(round_encoding or self.plan_encoding(MIN_HONEST_PARTICIPANTS))
        return encoding.build_quantizer(
            self.progress, replace(planned, honest_count=honest_count or planned.honest_count)
        )

    def predict_deviation(self, round_encoding: bytes, participant_count: int, /) -> float:
        quantizer = self.build_quantizer(round_encoding)
        is_known = self.progress.kind == "training" and quantizer.is_noise_shared
        return quantizer.get_sum_deviation(participant_count) if is_known else 0.0

    @property
    def is_statistic_round(self) -> bool:
        return self.progress.kind != "training"

    def is_release(self, round_encoding: bytes = b"", /) -> bool:
        return self.progress.kind == "centering" and encoding.get_weight_limit(round_encoding) == 1

    def needs_probe(self, sender_ids: Collection[int], /) -> bool:
        """A sender's garbage can spoil a release for good, and no earlier sum of the job has checked a sender."""
        progress = self.progress
        if progress.kind != "centering" or progress.repeated_release:
            return False
        probed_lists = progress.probed_lists
        return len(probed_lists) < MAX_PROBED_LIST_COUNT and bool(set(sender_ids).difference(*probed_lists))

    def can_overlap(self, pending_count: int) -> bool:
        if pending_count not in self._overlaps:
            self._overlaps[pending_count] = self._decide_overlap(pending_count)
        return self._overlaps[pending_count]

    def _decide_overlap(self, pending_count: int) -> bool:
        if pending_count and self.task.length > MAX_OVERLAPPING_VALUE_COUNT:
            return False
        if self.job.clips_patients and pending_count * _ROUNDS_PER_PENDING_ROUND > self.job.rounds:
            return False
        base = self.progress
        versions = (
            replace(base, round_count=base.round_count + count, training_count=base.training_count + count)
            for count in range(pending_count + 1)
        )
        return not self.job.has_feedback and all(item.kind == "training" and not item.is_finished for item in versions)

    def apply_aggregate(self, total: IntegerVector, summary: RoundSummary) -> "GlobalModel":
        """Return the next version. Any integers give finite parameters, and the same bits on every machine."""
        self._check_aggregate(total, summary)
        quantizer = self.build_quantizer(summary.encoding)
        # A training round's sum can be large, and is converted in chunks.
        total = total if self.progress.kind == "training" else widen_values(total)
        progress, arrays = rounds.apply_round(self.progress, self._arrays, total, summary, quantizer)
        return GlobalModel(progress, {**self._arrays, **arrays})

    def replace_progress(self, progress: JobProgress) -> "GlobalModel":
        return self if progress is self.progress else GlobalModel(progress, self._arrays)

    def reuse_statistic(self, source: "GlobalModel") -> "GlobalModel":
        """Return this first version with the statistic of `source`, in place of a centering round."""
        if source.statistic is None:
            raise ModelError(f"job_id={self.job_id} cannot take a feature statistic from job_id={source.job_id}")
        return self.import_statistic(source.export_statistic())

    def export_statistic(self) -> bytes:
        """The model must have one."""
        origin, values = self.progress.statistic, self._arrays[STATISTIC_NAME].astype("<f4").tobytes()
        assert origin is not None
        return msgspec.msgpack.encode(ExportedStatistic(self.statistic_key, origin, values))

    def import_statistic(self, content: bytes) -> "GlobalModel":
        """Like `reuse_statistic`, for a result of `export_statistic`, which may come from a hospital."""
        try:
            exported = msgspec.msgpack.decode(content, type=ExportedStatistic)
        except msgspec.DecodeError as error:
            raise ModelError(f"the feature statistic is malformed: {error}") from error
        origin, feature_count = exported.origin, self.job.feature_count
        has_length = len(exported.values) == 4 * get_packed_length(feature_count, origin.direction_count)
        if self.round_count or not self.shares_statistic(exported.key) or not has_length:
            raise ModelError(f"job_id={self.job_id} cannot take a feature statistic from job_id={origin.job_id}")
        values = np.frombuffer(exported.values, "<f4").astype(np.float32)
        statistic = read_statistic({STATISTIC_NAME: values}, feature_count)
        if statistic is None or not _is_bounded(values):
            raise ModelError(f"the feature statistic of job_id={origin.job_id} has non-finite or out-of-range values")
        progress = replace(self.progress, statistic=origin, repeated_release=msgspec.UNSET)
        return GlobalModel(progress, self._arrays | adopt_statistic(self._arrays, statistic, progress.is_warm_start))

    def repeat_release(self, release: Release) -> "GlobalModel":
        """Return this first version with a centering round that computes the sum of `release` again."""
        model = self.replace_progress(replace(self.progress, repeated_release=release))
        model._check_repeated_release()
        return model

    def update_job(self, update: SignedJob | JobSpec) -> "GlobalModel":
        """Return this version under the changed job. Spent privacy budget stays spent.

        `update` is the result of `sign_update`. A plain JobSpec gives an unsigned job, which suits simulations only.
        """
        signed_job = update if isinstance(update, SignedJob) else sign_update(self.progress, update, None)
        statement = signed_job.decode_statement()
        job, revision = statement.job, statement.revision
        if statement.job_id != self.progress.job_id or revision <= self.progress.revision:
            raise ConfigError(
                f"the update is for job_id={statement.job_id} and revision={revision}, which does not follow "
                f"job_id={self.progress.job_id} and revision={self.progress.revision}; the job has changed meanwhile"
            )
        _check_update(self.progress, job)
        if (signed_format := statement.get_model_format()) != self.progress.format_version:
            raise ConfigError(
                f"the update has model_format={signed_format}; the job has {self.progress.format_version}"
            )
        if self.is_finished and has_settings(self.progress, job):
            return self.replace_progress(replace(self.progress, revision=revision, signed_job=signed_job))
        progress = replace(
            self.progress,
            job=job,
            budget=calibrate_budget(job.privacy),
            revision=revision,
            signed_job=signed_job,
        )
        has_new_layout = (job.bits, job.block_count) != (self.job.bits, self.job.block_count)
        if has_new_layout or job.privacy.enabled or job.control_variates:
            progress = replace(progress, adaptive_step=0.0)
        state = training_step.create_state(progress, self.parameters)
        # Each hospital's control variate restarts from 0 in a new revision, and "control" is their sum.
        kept_names = {"parameters", "best_parameters", STATISTIC_NAME, *state} - {"control"}
        return GlobalModel(progress, state | {name: self._arrays[name] for name in kept_names & set(self._arrays)})

    def check_consistency(self) -> None:
        """Raise ModelError unless the progress and the arrays fit the job."""
        job, final = self.job, self.progress.final_evaluation
        if job.privacy.enabled and self.progress.budget < 1e-12:
            raise ModelError(f"the model is malformed: a private job has budget={self.progress.budget}")
        self._check_format()
        self._check_repeated_release()
        sums = (final.validation, final.test, final.test and final.test.subgroups) if final else ()
        if any(item.label_count != len(job.labels) for item in sums if item):
            raise ModelError(f"the model's final evaluation does not fit its {len(job.labels)} labels")
        counts, label_count = self.progress.count_result, len(job.labels)
        if counts and not (
            len(counts.hospital_counts) in (0, label_count) and len(counts.totals) in (0, 1 + 2 * label_count)
        ):
            raise ModelError(f"the model's counts do not fit its {label_count} labels")
        lengths = {name: len(array) for name, array in self._arrays.items()}
        if lengths != (expected_lengths := self._get_expected_lengths()):
            raise ModelError(f"the model has array lengths {lengths}; its job needs {expected_lengths}")
        if job.kind == "evaluation" and (
            compute_parameter_digest(self.parameters) != _get_statement(self.progress).parameter_digest
        ):
            raise ModelError("the model's parameters differ from those that its evaluation job was signed with")
        if not all(_is_bounded(array, is_squared=name == "second_moment") for name, array in self._arrays.items()):
            raise ModelError("the model has non-finite or out-of-range values")

    def _check_format(self) -> None:
        progress = self.progress
        if progress.is_replay_only or progress.signed_job is None:
            return
        if (signed_format := _get_statement(progress).get_model_format()) != progress.format_version:
            raise ModelError(f"the model has format_version={progress.format_version}; its job has {signed_format}")

    def _check_repeated_release(self) -> None:
        if (release := self.repeated_release) is None:
            return
        planned = encoding.decode_encoding(release.encoding)
        has_noise = 1 <= planned.noise_deviation <= MAX_MAGNITUDE and planned.weight_limit == 1
        has_layout = release.is_closed and release.column_count <= self.job.feature_count
        if not (self.progress.can_restore_statistic and has_noise and has_layout):
            raise ModelError(f"job_id={self.job_id} cannot repeat the release of plan_hash={release.plan_hash.hex()}")

    def _check_aggregate(self, total: IntegerVector, summary: RoundSummary) -> None:
        if total.shape != (self.task.length,) or summary.participant_count < 1:
            raise ModelError(
                f"an aggregate with shape={total.shape} and participant_count={summary.participant_count} "
                f"does not fit a task with length={self.task.length}"
            )

    def _get_expected_lengths(self) -> dict[str, int]:
        has_best = self.progress.best_evaluation and self.job.kind == "training"
        names = ("parameters", "best_parameters") if has_best else ("parameters",)
        lengths = training_step.get_state_lengths(self.job) | dict.fromkeys(names, head.get_parameter_count(self.job))
        if (origin := self.progress.statistic) is not None:
            lengths[STATISTIC_NAME] = get_packed_length(self.job.feature_count, origin.direction_count)
        return lengths

    def iterate_parts(self) -> Iterator[bytes | memoryview]:
        """Yield the MessagePack encoding of a _StoredModel, without a copy of any large array."""
        # The last byte is the header of the empty map `arrays`, whose low bits hold the entry count.
        header = msgspec.msgpack.encode(_StoredModel(self.progress.format_version, self.progress, {}))
        yield header[:-1] + bytes([header[-1] + len(self._arrays)])
        for name, array in self._arrays.items():
            data = array.astype("<f4", copy=False).data.cast("B")
            yield msgspec.msgpack.encode(name)
            if len(data) < 1 << 16:
                yield msgspec.msgpack.encode(data)
            else:
                yield _BIN32_TAG + len(data).to_bytes(4, "big")
                yield data


class ReplayedModel(GlobalModel):
    """A version that an earlier release has stored. `frozen` defines its bytes and rounds; `progress` is a view."""

    def __init__(self, frozen: replay.FrozenModel) -> None:
        super().__init__(msgspec.convert(upgrade_progress(frozen.progress), JobProgress), frozen.arrays)
        self.frozen = frozen

    @cached_property
    def task(self) -> Task:
        return self.frozen.build_task()

    def apply_aggregate(self, total: IntegerVector, summary: RoundSummary) -> GlobalModel:
        self._check_aggregate(total, summary)
        frozen_summary = inputs.RoundSummary(*(getattr(summary, name) for name in inputs.RoundSummary._fields))
        return ReplayedModel(self.frozen.apply_aggregate(widen_values(total), frozen_summary))

    def replace_progress(self, progress: JobProgress) -> GlobalModel:
        return self

    def _get_expected_lengths(self) -> dict[str, int]:
        return self.frozen.get_expected_lengths()

    def iterate_parts(self) -> Iterator[bytes | memoryview]:
        yield self.frozen.serialize()


def generate_job_id() -> str:
    return secrets.token_hex(8)


def create_model(
    job: JobSpec,
    initial_parameters: FloatArray | None = None,
    signer: OperatorSigner | None = None,
    job_number: int = 1,
    is_warm_start: bool = False,
    cluster_version: int = CLUSTER_VERSION,
    job_id: str | None = None,
) -> GlobalModel:
    """Return the first version of a new job, in the latest format that the committed `cluster_version` allows.

    A plug-in job needs `initial_parameters`; a plain vector starts from zeros without them. Without `signer`, only
    simulated hospitals accept the job. `is_warm_start` says that a plug-in's `initial_parameters` are trained.
    """
    if initial_parameters is None:
        parameters = _create_default_parameters(job)
    else:
        if not job.has_builtin_head:
            job = replace(job, parameter_count=initial_parameters.size)
        elif initial_parameters.shape != (expected_shape := (head.get_parameter_count(job),)):
            raise ConfigError(f"the initial parameters have shape={initial_parameters.shape}, not {expected_shape}")
        parameters = np.array(initial_parameters, np.float32).ravel()
        if not _is_bounded(parameters):
            raise ConfigError(f"the initial parameters are not all finite and within +-{MAX_MAGNITUDE:g}")
        if job.has_builtin_head:
            is_warm_start = not np.array_equal(parameters, head.BuiltinHead(job).get_initial_parameters())
    if cluster_version < 2:
        tensors = remove_fingerprint(job.tensors, (*CODE_FINGERPRINT_NAMES, "padded_fingerprint"))
        job = replace(job, tensors=tensors, shares_unprotected_model=msgspec.UNSET)
    digest = compute_parameter_digest(parameters)
    statement = JobStatement(job_id or generate_job_id(), 0, job, digest, job_number=job_number)
    if cluster_version >= 2:
        statement = replace(statement, model_format=FORMAT_VERSION)
    return _build_first_version(sign_statement(statement, signer), parameters, is_warm_start)


def create_signed_model(signed_job: SignedJob) -> GlobalModel:
    """Return the first version of a job that was signed with the default initial parameters."""
    statement = signed_job.decode_statement()
    parameters = _create_default_parameters(statement.job)
    if compute_parameter_digest(parameters) != statement.parameter_digest:
        raise ConfigError(f"job_id={statement.job_id} was signed with other initial parameters; use `padsum job start`")
    return _build_first_version(signed_job, parameters)


def sign_update(progress: JobProgress, job: JobSpec, signer: OperatorSigner | None) -> SignedJob:
    """Return the next revision of the job of `progress`, with the settings `job`, which may be unchanged."""
    _check_update(progress, job)
    return sign_statement(replace(_get_statement(progress), revision=progress.revision + 1, job=job), signer)


def get_min_rounds(progress: JobProgress, job: JobSpec) -> int:
    """Return `JobProgress.min_rounds` after an update to `job`. A new signature alone keeps the schedule."""
    if has_settings(progress, job):
        return job.rounds
    return replace(progress, job=job, format_version=FORMAT_VERSION).min_rounds


def compute_parameter_digest(parameters: FloatArray) -> bytes:
    return hashlib.sha256(parameters.astype("<f4", copy=False).data).digest()


def load_model(data: bytes | memoryview) -> GlobalModel:
    """Return the model that `data` serializes. Raise ModelError if it is malformed."""
    try:
        model = _decode_model(data)
    except (msgspec.DecodeError, ConfigError, ValueError) as error:
        raise ModelError(f"the model is malformed: {error}") from error
    model.check_consistency()
    return model


def _decode_model(data: bytes | memoryview) -> GlobalModel:
    version = msgspec.msgpack.decode(data, type=_Versioned).format_version
    if version in replay.FORMAT_VERSIONS:
        return ReplayedModel(replay.decode_model(bytes(data)))
    if version != DEFAULT_MODEL_FORMAT:
        check_format_version("model", version, FORMAT_VERSION, ModelError)
    stored = msgspec.msgpack.decode(data, type=_StoredModel)
    arrays = {name: np.frombuffer(view, "<f4").astype(np.float32) for name, view in stored.arrays.items()}
    return GlobalModel(stored.progress, arrays)


def has_settings(progress: JobProgress, job: JobSpec) -> bool:
    """Return whether an update to `job` only replaces the job's signature."""
    return progress.signed_job is not None and _is_equal(job, progress.job)


def _is_equal(first: object, second: object) -> bool:
    """A trainer option may be NaN, which equals itself only in its encoding."""
    return first == second or len({msgspec.msgpack.encode(item, order="sorted") for item in (first, second)}) == 1


def _check_update(progress: JobProgress, job: JobSpec) -> None:
    if progress.is_replay_only:
        raise ConfigError(REPLAY_ONLY_MESSAGE)
    if progress.is_finished and has_settings(progress, job):
        # A hospital that has missed the last model stores it only with a valid signature.
        return
    for name in FIXED_FIELDS if progress.job.kind == "training" else JobSpec.__struct_fields__:
        if not _is_equal(getattr(job, name), getattr(progress.job, name)):
            raise ConfigError(
                f"job.{name}={getattr(job, name)!r} differs from {getattr(progress.job, name)!r}; start a new job"
            )
    for name in ("enabled", "hospital_level"):
        if getattr(job.privacy, name) != getattr(progress.job.privacy, name):
            raise ConfigError(f"job.privacy.{name}={getattr(job.privacy, name)!r} cannot change; start a new job")
    if job.rounds <= progress.round_count:
        raise ConfigError(f"job.rounds={job.rounds} does not exceed the {progress.round_count} rounds already saved")
    if job.rounds < (min_rounds := get_min_rounds(progress, job)):
        raise ConfigError(f"job.rounds={job.rounds} leaves no room for the final rounds, which need {min_rounds}")
    spent_cost = max(progress.spent_costs.values(), default=0.0)
    if job.privacy.enabled and calibrate_budget(job.privacy) <= spent_cost:
        raise ConfigError(f"job.privacy.epsilon={job.privacy.epsilon} is already spent")


def _get_statement(progress: JobProgress) -> JobStatement:
    if progress.signed_job is None:
        statement = JobStatement(progress.job_id, progress.revision, progress.job, b"")
        return (
            replace(statement, model_format=FORMAT_VERSION) if progress.format_version == FORMAT_VERSION else statement
        )
    return progress.signed_job.decode_statement()


def _create_default_parameters(job: JobSpec) -> FloatArray:
    if job.kind == "evaluation":
        raise ConfigError(f"job.kind={job.kind!r} needs a model; start it with `padsum job evaluate DIR MODEL`")
    if job.has_builtin_head:
        return head.BuiltinHead(job).get_initial_parameters()
    if job.has_plugin:
        raise ConfigError(f"job.trainer={job.trainer!r} needs initial parameters; start it with `padsum job start`")
    return np.zeros(job.parameter_count, np.float32)


def _build_first_version(signed_job: SignedJob, parameters: FloatArray, is_warm_start: bool = False) -> GlobalModel:
    # Decoding normalizes the job (an int in a float field becomes a float), so that digests agree after loading.
    statement = signed_job.decode_statement()
    job = statement.job
    progress = JobProgress(
        job,
        statement.job_id,
        calibrate_budget(job.privacy),
        signed_job=signed_job,
        is_warm_start=is_warm_start,
        format_version=statement.get_model_format(),
    )
    return GlobalModel(progress, training_step.create_state(progress, parameters) | {"parameters": parameters})


def _is_bounded(array: FloatArray, is_squared: bool = False) -> bool:
    limit = 2 * MAX_MAGNITUDE ** (2 if is_squared else 1)
    return bool(array.min() >= -limit and array.max() <= limit)
