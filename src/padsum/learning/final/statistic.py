"""The vector that a hospital sends in a calibration or test round. See journal/final-evaluation.md.

It has a row per label and class: +-1 per threshold (is the logit below it?), then three counts. One patient moves the
whole vector by at most 1.
"""

import math
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.learning.evaluation import compute_logits

THRESHOLD_COUNT: Final = 61
ROW_LENGTH: Final = THRESHOLD_COUNT + 3
# The columns of the counts: under the class's weight, under its square, and under a weight that both classes share.
COUNT, SQUARED_COUNT, PREVALENCE_COUNT = range(THRESHOLD_COUNT, ROW_LENGTH)
COLUMN_WEIGHTS: Final = np.sqrt([0.5 / THRESHOLD_COUNT] * THRESHOLD_COUNT + [0.25, 0.1, 0.15])
# From -15 to 15, in steps of 0.15 near 0.
CALIBRATION_THRESHOLDS: Final = 1.5 * np.sinh(np.linspace(-3, 3, THRESHOLD_COUNT))


class FinalSum(msgspec.Struct, frozen=True):
    """The summed vectors as little-endian float32, and the standard deviation of the noise in each value."""

    round_id: int
    participant_count: int
    values: bytes
    deviation: float

    def decode_rows(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the rows (label, class, column) and each column's noise deviation, both in weighted patients."""
        rows = np.frombuffer(self.values, "<f4").reshape(-1, 2, ROW_LENGTH)
        scales = math.sqrt(len(rows)) / COLUMN_WEIGHTS
        return rows * scales, self.deviation * scales


class FinalEvaluation(msgspec.Struct, frozen=True):
    """The sums for the parameters after `round_count` rounds.

    `training_count` is their number of training rounds, or None if they are the job's best but not its latest.
    """

    round_count: int
    training_count: int | None
    validation: FinalSum
    test: FinalSum | None = None


def build_rows(
    scores: NDArray[np.floating],
    labels: NDArray[np.int8],
    weights: NDArray[np.floating],
    thresholds: NDArray[np.float64],
) -> NDArray[np.float64]:
    """Return the rows with every patient at weight 1. `thresholds` has an ascending row of logits per label."""
    logits = compute_logits(scores)
    rows = np.empty((labels.shape[1], 2, ROW_LENGTH))
    for label_index, class_value in np.ndindex(rows.shape[:2]):
        is_selected = labels[:, label_index] == class_value
        bin_indices = np.searchsorted(thresholds[label_index], logits[is_selected, label_index], "right")
        counts = np.bincount(bin_indices, weights[is_selected], THRESHOLD_COUNT + 1).cumsum()
        rows[label_index, class_value, :COUNT] = 2 * counts[:-1] - counts[-1]
        rows[label_index, class_value, COUNT:] = counts[-1]
    return rows
