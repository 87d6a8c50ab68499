"""The public interface between padsum and a model head.

A trainer sees parameters and examples only. Clipping, noise, quantization and masking happen outside of it.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Protocol, TypeAlias, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import MISSING_LABEL, Examples
from padsum.errors import PadsumError

__all__ = [
    "MISSING_LABEL",
    "Examples",
    "FloatArray",
    "OptionValue",
    "PredictionUnsupportedError",
    "Trainer",
    "TrainerContext",
    "TrainerError",
    "TrainerFactory",
]

FloatArray: TypeAlias = NDArray[np.float32]
OptionValue: TypeAlias = bool | int | float | str


class TrainerError(PadsumError):
    """A trainer failed to load, raised, exceeded its timeout or returned an invalid result."""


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


@runtime_checkable
class Trainer(Protocol):
    """A model head whose parameters are one flat float32 vector with the same layout at every hospital."""

    def get_initial_parameters(self) -> FloatArray:
        """Return the parameters that a job starts from, with shape (parameter_count,)."""

    def train(self, parameters: FloatArray, examples: Examples, seed: int) -> FloatArray:
        """Train locally, starting from `parameters`, and return the new parameters (not their difference).

        `seed` is in [0, 2**32) and differs between calls. Labels equal to MISSING_LABEL must not enter the loss.
        """

    def predict(self, parameters: FloatArray, features: FloatArray) -> FloatArray:
        """Return probabilities in [0, 1] with shape (len(features), len(label_names))."""


TrainerFactory: TypeAlias = Callable[[TrainerContext], Trainer]
