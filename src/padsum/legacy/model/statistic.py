"""The sum of a calibration or test round. See journal/decisions/balanced-statistics.md.

Each label has one row. With a hospital's weight w (`balancing`), it holds w, w * (2 * AUC - 1), the sum of the squared
patient weights, and w * (2 * share - 1) for the negatives' and then the positives' share below each threshold.
"""

from typing import Final

import msgspec
import numpy as np

THRESHOLD_COUNT: Final = 61
COLUMN_WEIGHTS: Final = np.sqrt([0.2, 0.25, 0.05] + [0.25 / THRESHOLD_COUNT] * (2 * THRESHOLD_COUNT))
ROW_LENGTH: Final = len(COLUMN_WEIGHTS)


class FinalSum(msgspec.Struct, frozen=True):
    """The summed vectors as little-endian float32, and the standard deviation of the noise in each value.

    A sum of model format 2 is not `is_balanced`.
    """

    round_id: int
    participant_count: int
    values: bytes
    deviation: float
    is_balanced: bool = False


class FinalEvaluation(msgspec.Struct, frozen=True):
    """The sums for the parameters after `round_count` rounds.

    `training_count` is their number of training rounds, or None if they are the job's best but not its latest.
    """

    round_count: int
    training_count: int | None
    validation: FinalSum
    test: FinalSum | None = None
