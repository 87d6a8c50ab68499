"""The exported form of a model: a safetensors file with the tensor `parameters` and the job as metadata."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import safetensors
import safetensors.numpy

from padsum.errors import PadsumError
from padsum.learning.export.tensors import get_named_tensors
from padsum.learning.head import get_parameter_count
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.trainer import FloatArray

FORMAT_VERSION: Final = "1"


@dataclass(frozen=True)
class Weights:
    """The parameters after `round_count` saved rounds of `job`."""

    job: JobSpec
    parameters: FloatArray
    round_count: int = 0


def get_weights(model: GlobalModel, best: bool = False) -> Weights:
    """Return the latest parameters, or with `best` those of the best evaluation."""
    if not best:
        return Weights(model.job, model.parameters, model.round_count)
    evaluation = model.progress.best_evaluation
    if model.best_parameters is None or evaluation is None or evaluation.mean_auc is None:
        raise PadsumError(f"job {model.job.name!r} has no best version, because no evaluation has a defined AUC yet")
    return Weights(model.job, model.best_parameters, evaluation.round_count)


def serialize_weights(weights: Weights) -> bytes:
    metadata = {
        "padsum_format_version": FORMAT_VERSION,
        # msgspec.json would write an infinite trainer option as null, which no job accepts.
        "job": json.dumps(msgspec.to_builtins(weights.job)),
        "round_count": str(weights.round_count),
    }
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
            if version != FORMAT_VERSION:
                raise PadsumError(f"{path} has padsum_format_version={version}; expected {FORMAT_VERSION}")
            job = msgspec.convert(json.loads(metadata["job"]), JobSpec)
            weights = Weights(job, file.get_tensor("parameters"), int(metadata["round_count"]))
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
