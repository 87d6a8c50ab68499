"""The weight of a hospital's patients in the final evaluation, which limits what two sums reveal about the hospital."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.final.statistic import COLUMN_WEIGHTS, COUNT, PREVALENCE_COUNT, SQUARED_COUNT
from padsum.learning.job import JobSpec
from padsum.learning.privacy.hospital_bound import compute_patient_weight, get_max_weight
from padsum.learning.progress import RoundKind

# A repeated test round gets little budget, but a repeated calibration round need not, so its limit is lower.
_MAX_WEIGHTS: Final = {"calibration": 10.0, "test": 25.0}


def get_max_class_weight(job: JobSpec, kind: RoundKind) -> float:
    """Return the largest total weight of a hospital's positives, or negatives, for one label."""
    if job.hospital_level == "off":
        return get_max_weight(job, "evaluation")
    return math.sqrt(0.5) if job.hospital_level == "vector" else _MAX_WEIGHTS[kind] * math.sqrt(len(job.labels))


def weight_rows(rows: NDArray[np.float64], max_weight: float) -> NDArray[np.float64]:
    """Return the vector for the result of `build_rows`. Its norm is at most sqrt(2) * `max_weight`."""
    factors = np.empty_like(rows)
    for label_index, class_value in np.ndindex(rows.shape[:2]):
        counts, row = rows[label_index, :, COUNT].tolist(), factors[label_index, class_value]
        row[:] = compute_patient_weight(counts[class_value], max_weight)
        row[SQUARED_COUNT] **= 2
        row[PREVALENCE_COUNT] = compute_patient_weight(sum(counts), max_weight)
    return (rows * factors * COLUMN_WEIGHTS).ravel() / math.sqrt(len(rows))
