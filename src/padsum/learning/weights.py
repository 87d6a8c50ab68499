"""The exported form of a model: a safetensors file with the tensor `parameters` and the job as metadata."""

import json
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import safetensors
import safetensors.numpy

from padsum.errors import PadsumError
from padsum.learning.assumptions import Prevalence, resolve_prevalences
from padsum.learning.calibration import Calibration, LabelCalibration
from padsum.learning.export.tensors import get_named_tensors, rectify_variances
from padsum.learning.head import get_parameter_count
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.trainer import FloatArray

FORMAT_VERSION: Final = "2"  # Version 1 has no calibration.
_FLAG_NAMES: Final = ("has_private_job", "is_personalized")


@dataclass(frozen=True)
class Weights:
    """The parameters after `round_count` saved rounds of `job`.

    `job.privacy.enabled` says whether a guarantee covers the parameters. With `has_private_job`, the job itself had
    privacy, but has not produced all of them. `is_personalized` marks a model fitted to one site's exact records.
    """

    job: JobSpec
    parameters: FloatArray
    round_count: int = 0
    calibration: Calibration = ()
    has_private_job: bool = False
    is_personalized: bool = False

    @property
    def job_settings(self) -> JobSpec:
        """`job` with the privacy that it has run with, for a continuation. Each start decides anew what it shares."""
        job = msgspec.structs.replace(self.job, shares_unprotected_model=msgspec.UNSET)
        return _set_privacy(job, True) if self.has_private_job else job

    def remove_privacy_claim(self) -> "Weights":
        return replace(self, job=_set_privacy(self.job, False), has_private_job=self.job_settings.privacy.enabled)

    @property
    def calibration_by_label(self) -> tuple[tuple[str, LabelCalibration], ...]:
        return tuple((label, item) for label, item in zip(self.job.labels, self.calibration, strict=False) if item)

    def assume_prevalence(self, prevalence: Prevalence) -> "Weights":
        """Return this model with its probabilities at `prevalence`, for the calibrated labels that it covers."""
        prevalences = resolve_prevalences(prevalence, self.job.labels)
        calibration = tuple(
            item.assume_prevalence(prevalences[label]) if item and label in prevalences else item
            for label, item in zip(self.job.labels, self.calibration, strict=False)
        )
        return replace(self, calibration=calibration)


def _set_privacy(job: JobSpec, is_enabled: bool) -> JobSpec:
    return msgspec.structs.replace(job, privacy=msgspec.structs.replace(job.privacy, enabled=is_enabled))


def get_weights(model: GlobalModel, best: bool = False) -> Weights:
    """Return the latest parameters, or with `best` those of the best evaluation, with their calibration if any."""
    if model.job.kind == "count":
        raise PadsumError(
            f"job {model.job.name!r} is from `padsum job count`, and has no model; `padsum report` shows its result"
        )
    if model.job.kind == "evaluation":
        given_calibration = model.job.given_calibration if model.job.calibration else ()
        return Weights(model.job, model.parameters, 0, given_calibration).remove_privacy_claim()
    progress, final = model.progress, model.progress.final_evaluation
    parameters, round_count = model.parameters, model.round_count
    is_calibrated = final is not None and final.training_count == progress.training_count
    # If noise leaves all evaluations undefined, the final rounds take the latest parameters as the best.
    if best and final is not None and is_calibrated:
        round_count = final.round_count
    elif best:
        evaluation = progress.best_evaluation
        if model.best_parameters is None or evaluation is None or progress.highest_evaluation is None:
            raise PadsumError(
                f"job {model.job.name!r} has no best version, because no evaluation has a defined AUC; omit --best"
            )
        parameters, round_count = model.best_parameters, evaluation.round_count
        is_calibrated = final is not None and final.round_count == round_count
    calibration: Calibration = ()
    if final is not None and is_calibrated:
        from padsum.learning.final.fitting import fit_calibration  # SciPy would slow every command's start.

        calibration = fit_calibration(final)
    weights = Weights(progress.effective_job, rectify_variances(model.job, parameters), round_count, calibration)
    return weights.remove_privacy_claim() if model.job.shares_unprotected_model else weights


def get_tested_weights(model: GlobalModel) -> Weights:
    """Return the version that the final evaluation is about, or else the latest."""
    progress, final = model.progress, model.progress.final_evaluation
    if final is None or final.training_count == progress.training_count:
        return get_weights(model)
    return get_weights(model, best=final.training_count is None or progress.is_best_tested)


def serialize_weights(weights: Weights) -> bytes:
    metadata = {
        "padsum_format_version": FORMAT_VERSION,
        # msgspec.json would write an infinite trainer option as null, which no job accepts.
        "job": json.dumps(msgspec.to_builtins(weights.job)),
        "round_count": str(weights.round_count),
        "calibration": msgspec.json.encode(weights.calibration).decode(),
    } | {name: "true" for name in _FLAG_NAMES if getattr(weights, name)}
    tensors = {"parameters": weights.parameters, **get_named_tensors(weights.job, weights.parameters)}
    return safetensors.numpy.save(tensors, metadata)


def load_weights(path: Path) -> Weights:
    if not path.is_file():
        raise PadsumError(f"the model {path} is not a file")
    try:
        with safetensors.safe_open(path, framework="numpy") as file:
            metadata = file.metadata() or {}
            version = metadata.get("padsum_format_version")
            if version is None:
                raise PadsumError(f"{path} is not a padsum model: its metadata lacks padsum_format_version")
            if version not in ("1", FORMAT_VERSION):
                raise PadsumError(f"{path} has padsum_format_version={version}; expected {FORMAT_VERSION}")
            job = msgspec.convert(json.loads(metadata["job"]), JobSpec)
            calibration = tuple(msgspec.json.decode(metadata.get("calibration", "[]"), type=Calibration))
            if len(calibration) not in (0, len(job.labels)):
                raise ValueError(f"it calibrates {len(calibration)} labels, but has {len(job.labels)}")
            flags = {name: metadata.get(name) == "true" for name in _FLAG_NAMES}
            weights = Weights(job, file.get_tensor("parameters"), int(metadata["round_count"]), calibration, **flags)
    except (
        OSError,
        KeyError,
        TypeError,
        ValueError,
        RecursionError,
        msgspec.DecodeError,
        safetensors.SafetensorError,
    ) as error:
        raise PadsumError(
            f"cannot read the model {path}, which `padsum export` should have written: {error}"
        ) from error
    parameters = weights.parameters
    expected_shape = (get_parameter_count(job),)
    if parameters.shape != expected_shape or parameters.dtype != np.float32 or not np.isfinite(parameters).all():
        raise PadsumError(
            f"{path} holds {parameters.dtype} {parameters.shape}; expected finite float32 {expected_shape}"
        )
    return weights
