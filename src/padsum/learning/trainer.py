"""The public interface between padsum and a model head.

A trainer sees parameters and examples only. Clipping, noise, quantization and masking happen outside of it.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeAlias, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MISSING_LABEL, Examples
from padsum.datasets.devices import CPU
from padsum.errors import PadsumError
from padsum.learning.job import JobSpec, TensorLayout, TensorRoles

__all__ = [
    "MISSING_LABEL",
    "ClipSettings",
    "Examples",
    "FloatArray",
    "GradientTrainer",
    "Inputs",
    "ModelDescription",
    "OptionValue",
    "Plugin",
    "PluginSetupError",
    "PredictionUnsupportedError",
    "Trainer",
    "TrainerContext",
    "TrainerError",
    "TrainerFactory",
    "create_context",
    "describe_plugin",
    "select_inputs",
]

FloatArray: TypeAlias = NDArray[np.float32]
Inputs: TypeAlias = NDArray[Any]  # Features, or uint8 images (count, size, size) for a model on pixels.
OptionValue: TypeAlias = bool | int | float | str


class TrainerError(PadsumError):
    """A trainer failed to load, raised, exceeded its timeout or returned an invalid result.

    The message may quote records. `summary` names only the kind of failure, and may leave the hospital.
    """

    def __init__(self, *arguments: object, summary: str = "the trainer failed") -> None:
        super().__init__(*arguments)
        self.summary = summary


class PluginSetupError(TrainerError):
    """A plug-in, or something that it needs, is not installed or not configured."""


class PredictionUnsupportedError(TrainerError):
    """The trainer can train but produces no scores, so the hospital has nothing to add to an evaluation."""


@dataclass(frozen=True)
class TrainerContext:
    """The argument of a trainer factory.

    `hospital_id` is None outside of a hospital, where a trainer only initializes a job or predicts.
    """

    feature_count: int
    label_names: tuple[str, ...]
    options: Mapping[str, OptionValue] = field(default_factory=dict)
    hospital_id: int | None = None
    tensors: tuple[TensorLayout, ...] = ()  # Those of the job, once it has started.
    parameter_count: int | None = None  # That of the job, at a hospital.
    tensor_roles: TensorRoles = field(default_factory=TensorRoles)
    device: str = CPU  # The hospital's `learning.device`.


@runtime_checkable
class Trainer(Protocol):
    """A model head whose parameters are one flat float32 vector with the same layout at every hospital."""

    def get_initial_parameters(self) -> FloatArray:
        """Return the parameters that a job starts from, with shape (parameter_count,)."""

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        """Train locally, starting from `parameters`, and return the new parameters (not their difference).

        `seed` is in [0, 2**32) and differs between calls. Labels equal to MISSING_LABEL must not enter the loss.
        A write to the arrays of `examples` lasts for this call only.
        """

    def predict(self, parameters: FloatArray, features: FloatArray) -> NDArray[np.floating]:
        """Return probabilities in [0, 1] with shape (len(features), len(label_names))."""


TrainerFactory: TypeAlias = Callable[[TrainerContext], Trainer]


@dataclass(frozen=True)
class ServerSchedule:
    """What a Flower ServerApp sends in its first `round_count` rounds, as the `text` of a job's option.

    `failure` says why later rounds are unknown, and `problem` why no job can follow this server.
    """

    text: str = ""
    round_count: int = 0
    failure: str = ""
    problem: str = ""


@dataclass(frozen=True)
class ModelDescription:
    """What a job records about its plug-in. With `image_size`, `feature_count` is that of the model's own encoder."""

    tensors: tuple[TensorLayout, ...] = ()
    feature_count: int = 0
    image_size: int | None = None
    schedule: ServerSchedule | None = None


@dataclass(frozen=True)
class ClipSettings:
    """`clip_norm` bounds an image's gradient, and `label_norm` a hospital's sum for one label.

    `statistic` has the packed float32 values of the feature statistic that whitens a gradient before it is clipped.
    """

    clip_norm: float
    label_norm: float | None = None
    statistic: bytes = field(default=b"", repr=False)


class GradientTrainer(Protocol):
    """padsum's own wrapper of a user's module. Its sums move by at most a row's weight if that row is removed."""

    def describe_model(self) -> ModelDescription: ...

    def get_initial_parameters(self) -> FloatArray: ...

    def sum_features(self, parameters: FloatArray, inputs: Inputs, weights: FloatArray) -> FloatArray:
        """Return the weighted sum of the rows' centering vectors."""

    def sum_gradients(
        self, parameters: FloatArray, inputs: Inputs, labels: NDArray[np.int8], weights: FloatArray, clip: ClipSettings
    ) -> FloatArray:
        """Return the weighted sum of the rows' negative gradients, clipped to `clip.clip_norm` and divided by it."""

    def get_failed_weight(self) -> float:
        """Return the weight of the rows that the last `sum_gradients` has skipped, since the model fails on them."""

    def predict(self, parameters: FloatArray, features: Inputs) -> NDArray[np.floating]: ...

    def compute_logits(self, parameters: FloatArray, inputs: Inputs) -> FloatArray: ...

    def serialize_onnx(self, parameters: FloatArray) -> bytes:
        """Return a graph from features, or from images in [0, 1], to logits."""


Plugin: TypeAlias = Trainer | GradientTrainer


def create_context(job: JobSpec, hospital_id: int | None = None) -> TrainerContext:
    """With `hospital_id`, `job` must have started, so that its `parameter_count` is that of its plug-in."""
    parameter_count = None if hospital_id is None else job.parameter_count
    return TrainerContext(
        job.feature_count, job.labels, job.trainer_options, hospital_id, job.tensors, parameter_count, job.tensor_roles
    )


def describe_plugin(plugin: Plugin) -> ModelDescription:
    return plugin.describe_model() if hasattr(plugin, "describe_model") else ModelDescription()


def select_inputs(job: JobSpec, examples: Examples) -> Inputs:
    return examples.features if job.image_size is None or examples.images is None else examples.images
