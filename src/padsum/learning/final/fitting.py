"""Platt scaling and operating thresholds, from the noisy sum of the calibration round."""

from functools import lru_cache
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import optimize, special  # type: ignore[import-untyped]

from padsum.learning.calibration import LabelCalibration
from padsum.learning.final.statistic import CALIBRATION_THRESHOLDS, COUNT, PREVALENCE_COUNT, THRESHOLD_COUNT, FinalSum

TARGET_SENSITIVITY: Final = 0.9
_MIN_COUNT_DEVIATIONS: Final = 4
# The test round repeats each operating threshold, which divides its noise by the square root of this count.
_OPERATING_REPEAT_COUNT: Final = 9
_SCALE_RANGE: Final = (0.05, 20.0)


def has_both_classes(rows: NDArray[np.float64], deviations: NDArray[np.float64]) -> bool:
    """Return whether both counts in one label's `rows` exceed what the noise can explain."""
    return bool(rows[:, COUNT].min() >= max(_MIN_COUNT_DEVIATIONS * deviations[COUNT], 0.5))


def estimate_curves(rows: NDArray[np.float64], thresholds: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the share below each distinct threshold, between the end points 0 and 1. Noise makes it non-monotone."""
    _, first_indices, repeat_counts = np.unique(thresholds, return_index=True, return_counts=True)
    means = np.add.reduceat(rows[..., :COUNT], first_indices, axis=-1) / repeat_counts
    shares = (means / np.maximum(rows[..., COUNT, None], 1e-9) + 1) / 2
    return np.concatenate([np.zeros_like(shares[..., :1]), shares, np.ones_like(shares[..., :1])], axis=-1)


def make_monotone(curves: NDArray[np.float64]) -> NDArray[np.float64]:
    result: NDArray[np.float64] = np.apply_along_axis(lambda row: optimize.isotonic_regression(row).x, -1, curves)
    return result.clip(0, 1)


def estimate_prevalence(rows: NDArray[np.float64]) -> NDArray[np.float64]:
    counts = np.maximum(rows[..., PREVALENCE_COUNT], 0.5)
    prevalence: NDArray[np.float64] = counts[..., 1] / counts.sum(axis=-1)
    return prevalence


@lru_cache(maxsize=2)
def fit_calibration(validation: FinalSum) -> tuple[LabelCalibration | None, ...]:
    """Return None for a label with too few patients of either class."""
    rows, deviations = validation.decode_rows()
    return tuple(_fit_label(item) if has_both_classes(item, deviations) else None for item in rows)


def choose_test_thresholds(validation: FinalSum) -> NDArray[np.float64]:
    """Return ascending logits per label: the operating thresholds, and quantiles of the validation scores."""
    levels = special.ndtr(np.linspace(-2.4, 2.4, THRESHOLD_COUNT - 2 * _OPERATING_REPEAT_COUNT))
    label_rows = validation.decode_rows()[0]
    thresholds = np.tile(CALIBRATION_THRESHOLDS, (len(label_rows), 1))
    for label_index, calibration in enumerate(fit_calibration(validation)):
        if calibration is not None:
            curve = make_monotone(estimate_curves(label_rows[label_index], CALIBRATION_THRESHOLDS).mean(axis=0))
            operating = np.repeat(calibration.thresholds, _OPERATING_REPEAT_COUNT)
            thresholds[label_index] = np.sort([*_find_quantiles(curve, levels), *operating])
    return thresholds


def _find_quantiles(curve: NDArray[np.float64], levels: NDArray[np.float64]) -> NDArray[np.float64]:
    # A small uniform part makes the curve strictly increasing, so that the quantiles depend on it continuously.
    increasing = 0.99 * curve + 0.01 * np.linspace(0, 1, len(curve))
    return np.asarray(np.interp(levels, increasing[1:-1], CALIBRATION_THRESHOLDS))


def _fit_label(rows: NDArray[np.float64]) -> LabelCalibration:
    """Fit the likelihood ratio exp(scale * (logit - threshold)) to both curves, by least squares.

    A logistic regression on the bins would take the noise in empty bins for outliers, and flatten the slope.
    """
    edges = CALIBRATION_THRESHOLDS
    curves = estimate_curves(rows, edges)
    centers = np.concatenate([edges[:1], (edges[:-1] + edges[1:]) / 2, edges[-1:]])
    # The noise of a class's curve falls with its count.
    weights = rows[:, COUNT] / rows[:, COUNT].max()
    summations, targets = np.tri(len(centers)) * weights[:, None, None], (curves[:, 1:] * weights[:, None]).ravel()

    def compute_residuals(parameters: NDArray[np.float64]) -> NDArray[np.float64]:
        shares = special.expit(parameters[0] * (centers - parameters[1]))
        design = np.vstack([summations[0] * (1 - shares), summations[1] * shares])
        masses = optimize.nnls(design, targets, maxiter=100 * len(centers))[0]
        return np.asarray(design @ masses - targets)

    median = _find_quantiles(make_monotone(curves.mean(axis=0)), np.array([0.5]))[0]
    bounds = np.transpose([_SCALE_RANGE, (edges[0] - 1, edges[-1] + 1)])
    scale, threshold = optimize.least_squares(compute_residuals, [1.0, median], bounds=tuple(bounds)).x.tolist()
    offset = float(special.logit(estimate_prevalence(rows))) - scale * threshold
    sensitive_threshold = _find_quantiles(make_monotone(curves[1]), np.array([1 - TARGET_SENSITIVITY]))[0]
    return LabelCalibration(scale, offset, (threshold, float(sensitive_threshold)))
