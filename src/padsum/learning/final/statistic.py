"""The sum of a calibration or test round. See journal/decisions/balanced-statistics.md.

Each label has one row. With a hospital's weight w (`balancing`), it holds w, w * (2 * AUC - 1), the sum of the squared
patient weights, and w * (2 * share - 1) for the negatives' and then the positives' share below each threshold.
"""

import math
from typing import Final, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.learning import bounded_statistics
from padsum.learning.final.subgroups import SubgroupSum

THRESHOLD_COUNT: Final = 61
COLUMN_WEIGHTS: Final = np.sqrt([0.2, 0.25, 0.05] + [0.25 / THRESHOLD_COUNT] * (2 * THRESHOLD_COUNT))
ROW_LENGTH: Final = len(COLUMN_WEIGHTS)
_FORMAT2_ROW_LENGTH: Final = 2 * (THRESHOLD_COUNT + 3)
# From -15 to 15, in steps of 0.15 near 0.
CALIBRATION_THRESHOLDS: Final = 1.5 * np.sinh(np.linspace(-3, 3, THRESHOLD_COUNT))
# Up to 14, the steps stay near the spread of a rare finding's logits, since a threshold inside a wide step flags nearly
# every image.
_WIDE_MAGNITUDES: Final = np.concatenate(
    [
        (0.015, 0.18, 0.4, 0.65, 0.95, 1.3, 1.7, 2.15, 2.65, 3.2, 3.8, 4.5, 5.25, 6),
        (6.8, 7.7, 8.7, 9.8, 11, 12.4, 14, 16.5, 21, 30, 50, 90, 200, 600),
    ]
)
# Scores crowd above -1 after a tanh, and above 0 after a sigmoid. Those that tie at 0, as after a ReLU, are at the
# upper end of their step.
_WIDE_CALIBRATION_THRESHOLDS: Final = np.sort([*-_WIDE_MAGNITUDES, *_WIDE_MAGNITUDES, -2200, -0.999, 1e-9, 0.001, 0.05])


def get_calibration_thresholds(model_format: int) -> NDArray[np.float64]:
    """Return the logits at which a calibration round measures the curves."""
    return _WIDE_CALIBRATION_THRESHOLDS if model_format >= 7 else CALIBRATION_THRESHOLDS


class FinalSum(msgspec.Struct, frozen=True):
    """The summed vectors as little-endian float32, and the standard deviation of the noise in each value.

    A sum of model format 2 is not `is_balanced`, and has the rows of `unbalanced`.
    With `is_auc_only`, it has those of `bounded_statistics`, which each hospital has scaled by at most `weight`.
    From model format 7 on, a test has the plan's `honest_count`, and their `plan_weight` before the list weight.
    """

    round_id: int
    participant_count: int
    values: bytes
    deviation: float
    is_balanced: bool = True
    is_auc_only: bool = False
    weight: float = bounded_statistics.TEST_WEIGHT
    subgroups: SubgroupSum | None = None
    model_format: Literal[7] | msgspec.UnsetType = msgspec.UNSET  # Unset in earlier formats.
    plan_weight: float | msgspec.UnsetType = msgspec.UNSET
    honest_count: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def label_count(self) -> float:
        if self.is_auc_only:
            return len(self.values) / 4 / bounded_statistics.ROW_LENGTH
        return len(self.values) / 4 / (ROW_LENGTH if self.is_balanced else _FORMAT2_ROW_LENGTH)

    def estimate_aucs(self) -> list[tuple[float, float, float] | None]:
        """Return each label's AUC and the limits of its interval, for a sum with `is_auc_only`."""
        return bounded_statistics.estimate_aucs(
            np.frombuffer(self.values, "<f4"), self.deviation, self.participant_count, self.weight
        )

    def decode_rows(self, column_weights: NDArray[np.float64]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the rows and each column's noise deviation, both in weighted patients."""
        rows = np.frombuffer(self.values, "<f4").reshape(-1, len(column_weights))
        scales = math.sqrt(self.label_count) / column_weights
        return rows * scales, self.deviation * scales


class FinalEvaluation(msgspec.Struct, frozen=True):
    """The sums for the parameters after `round_count` rounds.

    `training_count` is their number of training rounds, or None if they are the job's best but not its latest.
    An evaluation job of one round has its test sum as `validation` too; no calibration follows from such a sum.
    """

    round_count: int
    training_count: int | None
    validation: FinalSum
    test: FinalSum | None = None
