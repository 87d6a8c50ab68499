"""One label's score distributions, as a calibration or test round measures them."""

from dataclasses import dataclass
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy import optimize, special  # type: ignore[import-untyped]

from padsum.learning.evaluation import MIN_WEIGHT, MIN_WEIGHT_DEVIATIONS
from padsum.learning.final.statistic import COLUMN_WEIGHTS, THRESHOLD_COUNT, FinalSum

Values: TypeAlias = NDArray[np.float64]

# The test round repeats each operating threshold, which divides its noise by the square root of this count.
OPERATING_REPEAT_COUNT: Final = 9
QUANTILE_LEVELS: Final[Values] = special.ndtr(np.linspace(-2.4, 2.4, THRESHOLD_COUNT - 2 * OPERATING_REPEAT_COUNT))


@dataclass(frozen=True)
class NoisyCurves:
    """`shares` (class, threshold) is each class's share below each threshold. Noise makes it non-monotone.

    The deviations are those of the noise. `weight_deviation` is the relative one of the divisor that `auc - 1/2` and
    `shares - 1/2` have in common; the others exclude it. `effective_counts` bounds each class's sample size from below.
    `auc` is None in a sum of model format 2.
    """

    shares: Values
    share_deviations: Values
    weight_deviation: float
    effective_counts: Values
    auc: float | None = None
    auc_deviation: float = 0.0


def decode_balanced_curves(final_sum: FinalSum) -> list[NoisyCurves | None]:
    """Return None for a label whose weight the noise could explain."""
    return decode_balanced_rows(*final_sum.decode_rows(COLUMN_WEIGHTS))


def decode_balanced_rows(rows: Values, deviations: Values) -> list[NoisyCurves | None]:
    min_weight = max(MIN_WEIGHT_DEVIATIONS * deviations[0], MIN_WEIGHT)
    return [_decode_row(row, deviations) if row[0] >= min_weight else None for row in rows]


def _decode_row(row: Values, deviations: Values) -> NoisyCurves:
    weight, auc_excess, variance_weight = row[:3].tolist()
    return NoisyCurves(
        (row[3:].reshape(2, -1) / weight + 1) / 2,
        np.full(2, deviations[3] / (2 * weight)),
        deviations[0] / weight,
        np.full(2, compute_effective_count(weight, variance_weight, deviations[2])),
        (auc_excess / weight + 1) / 2,
        deviations[1] / (2 * weight),
    )


def compute_effective_count(weight: float, squared_weight: float, deviation: float) -> float:
    """Return Kish's effective sample size, with the noisy sum of squared weights at the upper end of its range."""
    return weight * weight / min(max(squared_weight, 1e-6 * weight) + deviation, weight)


def merge_thresholds(shares: Values, thresholds: Values) -> Values:
    """Return the share below each distinct threshold, between the end points 0 and 1."""
    _, first_indices, repeat_counts = np.unique(thresholds, return_index=True, return_counts=True)
    means = np.add.reduceat(shares, first_indices, axis=-1) / repeat_counts
    return np.concatenate([np.zeros_like(means[..., :1]), means, np.ones_like(means[..., :1])], axis=-1)


def accumulate_masses(masses: Values) -> Values:
    """Return the curves of `masses` (class, bin), with the end points 0 and 1."""
    sums = np.pad(masses.cumsum(axis=1), ((0, 0), (1, 0)))
    return np.asarray(sums / sums[:, -1:])


def compute_auc(curves: Values) -> float:
    """Return the area under the ROC curve of `curves`, which have the end points 0 and 1."""
    return float(np.diff(curves[1]) @ (curves[0, :-1] + curves[0, 1:]) / 2)


def make_monotone(curves: Values) -> Values:
    result: Values = np.apply_along_axis(lambda row: optimize.isotonic_regression(row).x, -1, curves)
    return result.clip(0, 1)


def find_quantiles(curve: Values, levels: Values, edges: Values) -> Values:
    """`curve` is monotone, with the end points 0 and 1 around its values at `edges`."""
    # A small uniform part makes the curve strictly increasing, so that the quantiles depend on it continuously.
    increasing = 0.99 * curve + 0.01 * np.linspace(0, 1, len(curve))
    return np.asarray(np.interp(levels, increasing[1:-1], edges))
