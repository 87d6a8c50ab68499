"""The estimate of each hospital's surplus of positive cases from many sums.

See journal/decisions/hospital-statistics.md.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from padsum.learning.trainer import FloatArray

DRIFT_ROUND_COUNT: Final = 10


def build_intercepts(round_count: int) -> NDArray[np.float64]:
    """Return one regressor per DRIFT_ROUND_COUNT rounds, for the drift that all hospitals' updates share."""
    indexes = np.arange(round_count) // DRIFT_ROUND_COUNT
    return np.eye(indexes[-1] + 1)[indexes]


def correlate_surplus(
    sums: FloatArray,
    lists: NDArray[np.bool_],
    exact_sums: Sequence[FloatArray],
    segment_length: int,
    surplus: NDArray[np.float64],
) -> float:
    """Return the correlation, over the hospitals, between `surplus` and its estimate from `sums` and `lists`.

    `exact_sums` has each hospital's updates before noise, summed per segment of `segment_length` rounds. From them the
    observer is given more than a real one has: by how much and in which direction a surplus moves an update in each
    segment, and the ratio of noise to signal, which is the penalty of its ridge regression.
    """
    projections, design = np.zeros(len(sums)), lists.astype(np.float64)
    for index, segment_sums in enumerate(exact_sums):
        rounds = slice(index * segment_length, (index + 1) * segment_length)
        counts = lists[rounds].sum(axis=0)
        centered = np.where(counts > 0, surplus - surplus[counts > 0].mean(), 0)
        slope = centered / np.maximum(counts, 1) @ segment_sums / max(centered @ centered, 1e-30)
        slope_norm = max(float(np.linalg.norm(slope)), 1e-30)
        projections[rounds] = sums[rounds] @ (slope / slope_norm).astype(np.float32)
        design[rounds] *= slope_norm
    intercepts = build_intercepts(len(sums))
    for array in (projections, design):
        array -= intercepts @ np.linalg.lstsq(intercepts, array, rcond=None)[0]
    penalty = np.var(projections - design @ surplus) / np.var(surplus)
    estimate = np.linalg.pinv(design.T @ design + penalty * np.eye(len(surplus))) @ design.T @ projections
    return float(np.corrcoef(estimate, surplus)[0, 1]) if lists.std(axis=0).any() and estimate.std() else 0.0
