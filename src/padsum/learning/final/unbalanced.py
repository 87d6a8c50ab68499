"""The calibration and test sums of format 2. A test sum can be read only with the thresholds that it was made for."""

import math

import numpy as np
from scipy import optimize, special  # type: ignore[import-untyped]

from padsum.learning.final.curves import (
    OPERATING_REPEAT_COUNT,
    QUANTILE_LEVELS,
    NoisyCurves,
    Values,
    compute_effective_count,
    find_quantiles,
    make_monotone,
    merge_thresholds,
)
from padsum.learning.final.statistic import CALIBRATION_THRESHOLDS, THRESHOLD_COUNT, FinalSum
from padsum.legacy.model.histograms import FINAL_COLUMN_WEIGHTS

_COUNT, _SQUARED_COUNT = THRESHOLD_COUNT, THRESHOLD_COUNT + 1


def decode_curves(final_sum: FinalSum) -> list[NoisyCurves | None]:
    """Return None for a label whose count of either class the noise could explain."""
    rows, deviations = final_sum.decode_rows(FINAL_COLUMN_WEIGHTS)
    return [
        _decode_rows(item, deviations) if item[:, _COUNT].min() >= max(4 * deviations[_COUNT], 0.5) else None
        for item in rows.reshape(-1, 2, len(deviations))
    ]


def choose_test_thresholds(validation: FinalSum) -> list[tuple[Values, tuple[float, float] | None]]:
    """Return each label's thresholds, and the two operating thresholds among them."""
    label_counts = validation.decode_rows(FINAL_COLUMN_WEIGHTS)[0][:, _COUNT].reshape(-1, 2)
    return [
        (CALIBRATION_THRESHOLDS, None) if curves is None else _fit_thresholds(curves.shares, counts)
        for curves, counts in zip(decode_curves(validation), label_counts, strict=True)
    ]


def _decode_rows(rows: Values, deviations: Values) -> NoisyCurves:
    counts, pairs = rows[:, _COUNT], rows[:, [_COUNT, _SQUARED_COUNT]]
    return NoisyCurves(
        (rows[:, :_COUNT] / counts[:, None] + 1) / 2,
        deviations[0] / (2 * counts),
        deviations[_COUNT] / math.sqrt(counts.prod()),
        np.array([compute_effective_count(count, square, deviations[_SQUARED_COUNT]) for count, square in pairs]),
    )


def _fit_thresholds(shares: Values, counts: Values) -> tuple[Values, tuple[float, float]]:
    """Fit the likelihood ratio exp(scale * (logit - threshold)) to both curves, by least squares."""
    edges = CALIBRATION_THRESHOLDS
    curves, weights = merge_thresholds(shares, edges), counts / counts.max()
    centers = np.concatenate([edges[:1], (edges[:-1] + edges[1:]) / 2, edges[-1:]])
    summations, targets = np.tri(len(centers)) * weights[:, None, None], (curves[:, 1:] * weights[:, None]).ravel()

    def compute_residuals(parameters: Values) -> Values:
        positive_shares = special.expit(parameters[0] * (centers - parameters[1]))
        design = np.vstack([summations[0] * (1 - positive_shares), summations[1] * positive_shares])
        return np.asarray(design @ optimize.nnls(design, targets, maxiter=100 * len(centers))[0] - targets)

    mixture = make_monotone(curves.mean(axis=0))
    median, bounds = find_quantiles(mixture, np.array([0.5]), edges)[0], ((0.05, edges[0] - 1), (20.0, edges[-1] + 1))
    operating = (
        float(optimize.least_squares(compute_residuals, [1.0, median], bounds=bounds).x[1]),
        float(find_quantiles(make_monotone(curves[1]), np.array([1 - 0.9]), edges)[0]),
    )
    quantiles = find_quantiles(mixture, QUANTILE_LEVELS, edges)
    return np.sort([*quantiles, *np.repeat(operating, OPERATING_REPEAT_COUNT)]), operating
