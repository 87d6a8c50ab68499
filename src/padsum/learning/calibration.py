"""The map from a model's scores to calibrated probabilities."""

from collections.abc import Sequence
from typing import Final, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.learning.evaluation import compute_logits

OPERATING_POINT_NAMES: Final = ("balanced", "sensitive")


class LabelCalibration(msgspec.Struct, frozen=True):
    """probability = sigmoid(`scale` * logit + `offset`).

    `thresholds` are uncalibrated logits. On the validation split, the first maximizes sensitivity plus specificity, and
    the second has a sensitivity of 0.9.
    """

    scale: float
    offset: float
    thresholds: tuple[float, float]

    def __post_init__(self) -> None:
        if not np.isfinite([self.scale, self.offset, *self.thresholds]).all() or self.scale <= 0:
            raise ValueError(f"{self} needs finite values and a positive scale")

    def compute_probabilities(self, logits: NDArray[np.floating]) -> NDArray[np.float64]:
        return np.asarray(np.exp(-np.logaddexp(0, -(self.scale * logits + self.offset))), np.float64)


Calibration: TypeAlias = Sequence[LabelCalibration | None]  # Per label, or empty for a model that has none.
NO_CALIBRATION: Final = LabelCalibration(1.0, 0.0, (0.0, 0.0))


def calibrate_scores(scores: NDArray[np.floating], calibration: Calibration) -> NDArray[np.floating]:
    if not calibration:
        return scores
    columns = zip(calibration, compute_logits(scores).T, strict=True)
    return np.stack([(item or NO_CALIBRATION).compute_probabilities(logits) for item, logits in columns], axis=1)
