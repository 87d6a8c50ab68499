"""The global model: one immutable version of a job's parameters, optimizer state and progress."""

import hashlib
import math
import secrets
from collections.abc import Mapping
from functools import cached_property
from typing import Final

import msgspec
import numpy as np
from msgspec.structs import replace

from padsum.errors import ConfigError, PadsumError, check_format_version
from padsum.learning import encoding, head, optimizers
from padsum.learning.evaluation import Evaluation, compute_label_results
from padsum.learning.feedback import CONTROL_RATE, CONTROL_RETENTION
from padsum.learning.job import JobSpec
from padsum.learning.optimizers import MAX_MAGNITUDE
from padsum.learning.privacy.accounting import calibrate_budget
from padsum.learning.progress import JobProgress
from padsum.learning.trainer import FloatArray
from padsum.masking.task import IntegerVector, Task
from padsum.protocol.model import RoundSummary

FORMAT_VERSION: Final = 1
MAX_STORED_EVALUATIONS: Final = 200
FIXED_FIELDS: Final = ("backbone", "feature_count", "labels", "trainer", "parameter_count", "control_variates")
_SIGNIFICANT_DEVIATIONS: Final = 2


class ModelError(PadsumError):
    """A serialized model or an aggregate is malformed."""


class _Versioned(msgspec.Struct, frozen=True):
    format_version: int


class _StoredModel(_Versioned, frozen=True):
    progress: JobProgress
    arrays: dict[str, memoryview]


class GlobalModel:
    """Implements protocol.task.Model. Versions share the read-only arrays that a round leaves unchanged."""

    def __init__(self, progress: JobProgress, arrays: Mapping[str, FloatArray]) -> None:
        self.progress = progress
        self._arrays = dict(sorted(arrays.items()))
        for array in self._arrays.values():
            array.flags.writeable = False

    @property
    def job(self) -> JobSpec:
        return self.progress.job

    @property
    def round_count(self) -> int:
        return self.progress.round_count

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

    @cached_property
    def task(self) -> Task:
        return encoding.build_task(self.progress)

    @cached_property
    def digest(self) -> bytes:
        return hashlib.sha256(self.serialize()).digest()

    def serialize(self) -> bytes:
        arrays = {name: array.astype("<f4", copy=False).data.cast("B") for name, array in self._arrays.items()}
        return msgspec.msgpack.encode(_StoredModel(FORMAT_VERSION, self.progress, arrays))

    def apply_aggregate(self, total: IntegerVector, summary: RoundSummary) -> "GlobalModel":
        """Return the next version. Any integers give finite parameters, and the same bits on every machine."""
        if total.shape != (self.task.length,) or summary.participant_count < 1:
            raise ModelError(
                f"an aggregate with shape={total.shape} and participant_count={summary.participant_count} "
                f"does not fit a task with length={self.task.length}"
            )
        progress = self.progress.record_round(summary)
        match self.progress.kind:
            case "centering":
                return self._apply_centering(progress, total, summary)
            case "training":
                return self._apply_training(progress, total, summary)
            case "evaluation":
                return self._apply_evaluation(progress, total, summary)

    def update_job(self, job: JobSpec) -> "GlobalModel":
        """Return this version under the changed `job`. Spent privacy budget stays spent."""
        job = _normalize_job(job)
        for name in FIXED_FIELDS:
            if getattr(job, name) != getattr(self.job, name):
                raise ConfigError(
                    f"job.{name}={getattr(job, name)!r} differs from {getattr(self.job, name)!r}; start a new job"
                )
        if job.privacy.enabled != self.job.privacy.enabled:
            raise ConfigError(f"job.privacy.enabled={job.privacy.enabled} cannot change; start a new job")
        if job.rounds <= self.round_count:
            raise ConfigError(f"job.rounds={job.rounds} does not exceed the {self.round_count} rounds already saved")
        budget = _get_budget(job)
        if job.privacy.enabled and budget <= max(self.progress.spent_costs.values(), default=0):
            raise ConfigError(f"job.privacy.epsilon={job.privacy.epsilon} is already spent")
        progress = replace(self.progress, job=job, budget=budget, revision=self.progress.revision + 1)
        if (job.bits, job.block_count) != (self.job.bits, self.job.block_count):
            progress = replace(progress, adaptive_step=0.0)
        state = _create_state(job)
        kept_names = {"parameters", "best_parameters", *state}
        return GlobalModel(progress, state | {name: self._arrays[name] for name in kept_names & set(self._arrays)})

    def _apply_centering(self, progress: JobProgress, total: IntegerVector, summary: RoundSummary) -> "GlobalModel":
        values, deviation = encoding.build_statistic_encoding(self.progress).decode_total(total)
        # A weight below the noise would amplify it, so tiny data sets get a shrunken center and smaller steps.
        weight = max(float(values[-1]) / head.COUNT_WEIGHT, 3 * deviation / head.COUNT_WEIGHT, 1.0)
        total_weight = progress.centering_weight + weight
        parameters = self.parameters.copy()
        center = parameters[: len(values) - 1]
        center_sum = center.astype(np.float64) * progress.centering_weight + values[:-1] / head.FEATURE_WEIGHT
        center[:] = np.clip(center_sum / total_weight, -1, 1)
        update_count = progress.centering_update_count + summary.participant_count
        progress = replace(progress, centering_weight=total_weight, centering_update_count=update_count)
        return GlobalModel(progress, self._arrays | {"parameters": parameters})

    def _apply_training(self, progress: JobProgress, total: IntegerVector, summary: RoundSummary) -> "GlobalModel":
        job, block = self.job, encoding.get_block(self.progress)
        quantizer = encoding.build_training_quantizer(self.progress)
        arrays = {name: self._arrays[name].copy() for name in ("parameters", *_get_state_names(job))}
        trained = arrays["parameters"][-encoding.get_trained_count(job) :][block]
        direction = total[: len(trained)].astype(np.float32)
        direction *= np.float32(quantizer.step)
        np.clip(direction, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=direction)
        if job.control_variates:
            control = arrays["control"]
            next_control = control * np.float32(CONTROL_RETENTION) + direction * np.float32(CONTROL_RATE)
            direction += control
            np.clip(next_control, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=control)
        if job.has_builtin_head:
            # The mean record weight per hospital is known from the centering rounds, so no later round reveals counts.
            scale = progress.centering_update_count / max(progress.centering_weight, 1.0)
        else:
            scale = job.get_clip_norm()
        direction *= np.float32(min(scale / summary.participant_count, 1e6))
        np.clip(direction, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=direction)
        state = {name: arrays[name][block] for name in optimizers.STATE_NAMES[job.optimizer]}
        trained += optimizers.compute_step(self.progress, direction, state)
        np.clip(trained, -MAX_MAGNITUDE, MAX_MAGNITUDE, out=trained)
        clipped_fraction = quantizer.read_clipped_fraction(total, summary.participant_count)
        adaptive_step = encoding.adapt_step(quantizer, clipped_fraction, job.bits)
        progress = replace(progress, clipped_fraction=clipped_fraction, adaptive_step=adaptive_step)
        return GlobalModel(progress, self._arrays | arrays)

    def _apply_evaluation(self, progress: JobProgress, total: IntegerVector, summary: RoundSummary) -> "GlobalModel":
        results = compute_label_results(*encoding.build_statistic_encoding(self.progress).decode_total(total))
        evaluation = Evaluation(
            summary.round_id, progress.round_count, summary.participant_count, progress.clipped_fraction, results
        )
        progress = replace(progress, evaluations=(*progress.evaluations, evaluation)[-MAX_STORED_EVALUATIONS:])
        # The highest of several noisy scores is mostly luck, so a later version wins unless it is significantly worse.
        margin = _SIGNIFICANT_DEVIATIONS * math.sqrt(2) * evaluation.standard_error
        if evaluation.mean_auc is None or evaluation.mean_auc < progress.highest_auc - margin:
            return GlobalModel(progress, self._arrays)
        highest_auc = max(progress.highest_auc, evaluation.mean_auc)
        progress = replace(progress, best_evaluation=evaluation, highest_auc=highest_auc)
        return GlobalModel(progress, self._arrays | {"best_parameters": self.parameters})


def create_model(job: JobSpec, initial_parameters: FloatArray | None = None) -> GlobalModel:
    """Return the first version of a new job. With privacy, the first call takes about a second to load SciPy.

    A plug-in job needs `initial_parameters`; a plain vector starts from zeros without them.
    """
    if job.has_builtin_head:
        parameters = head.BuiltinHead(job).get_initial_parameters()
        if initial_parameters is not None and initial_parameters.shape != parameters.shape:
            raise ConfigError(f"the initial parameters have shape={initial_parameters.shape}, not {parameters.shape}")
    elif initial_parameters is not None:
        job = replace(job, parameter_count=initial_parameters.size)
    elif job.has_plugin:
        raise ConfigError(f"job.trainer={job.trainer!r} needs initial parameters; start it with `padsum job start`")
    else:
        parameters = np.zeros(job.parameter_count, np.float32)
    if initial_parameters is not None:
        parameters = np.array(initial_parameters, np.float32).ravel()
        if not _is_bounded(parameters):
            raise ConfigError(f"the initial parameters are not all finite and within +-{MAX_MAGNITUDE:g}")
    job = _normalize_job(job)
    progress = JobProgress(job, secrets.token_hex(8), _get_budget(job))
    return GlobalModel(progress, _create_state(job) | {"parameters": parameters})


def load_model(data: bytes) -> GlobalModel:
    """Return the model that `data` serializes. Raise ModelError if it is malformed."""
    try:
        version = msgspec.msgpack.decode(data, type=_Versioned).format_version
        check_format_version("model", version, FORMAT_VERSION, ModelError)
        stored = msgspec.msgpack.decode(data, type=_StoredModel)
        arrays = {name: np.frombuffer(view, "<f4").astype(np.float32) for name, view in stored.arrays.items()}
    except (msgspec.DecodeError, ConfigError, ValueError) as error:
        raise ModelError(f"the model is malformed: {error}") from error
    job = stored.progress.job
    parameter_count = head.get_parameter_count(job)
    expected_lengths = dict.fromkeys(_get_state_names(job), encoding.get_trained_count(job))
    expected_lengths["parameters"] = parameter_count
    if stored.progress.best_evaluation is not None:
        expected_lengths["best_parameters"] = parameter_count
    lengths = {name: len(array) for name, array in arrays.items()}
    if lengths != expected_lengths:
        raise ModelError(f"the model has array lengths {lengths}; its job needs {expected_lengths}")
    if not all(_is_bounded(array, is_squared=name == "second_moment") for name, array in arrays.items()):
        raise ModelError("the model has non-finite or out-of-range values")
    return GlobalModel(stored.progress, arrays)


def _is_bounded(array: FloatArray, is_squared: bool = False) -> bool:
    return bool(np.abs(array).max() <= 2 * MAX_MAGNITUDE ** (2 if is_squared else 1))


def _normalize_job(job: JobSpec) -> JobSpec:
    """Return `job` as it is after loading (an int in a float field becomes a float), so that digests agree."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(job), type=JobSpec)


def _get_budget(job: JobSpec) -> float:
    return calibrate_budget(job.privacy) if job.privacy.enabled else 0.0


def _get_state_names(job: JobSpec) -> tuple[str, ...]:
    return optimizers.STATE_NAMES[job.optimizer] + (("control",) if job.control_variates else ())


def _create_state(job: JobSpec) -> dict[str, FloatArray]:
    return {name: np.zeros(encoding.get_trained_count(job), np.float32) for name in _get_state_names(job)}
