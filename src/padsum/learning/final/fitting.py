"""The likelihood ratio and the thresholds of each label, from the noisy sum of the calibration round.

Two normal distributions are fitted to the classes' curves and the AUC. Free curves would follow the noise, and give
extreme slopes (journal/decisions/calibration.md). The sensitive threshold lies in a tail, which need not be normal, so
from model format 7 on it follows the measured curve.
"""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import Final

import numpy as np
from msgspec.structs import replace
from scipy import optimize, special  # type: ignore[import-untyped]

from padsum.learning.calibration import NEUTRAL_PREVALENCE, Calibration, LabelCalibration
from padsum.learning.final import squashed, statistic, unbalanced
from padsum.learning.final.curves import (
    OPERATING_REPEAT_COUNT,
    QUANTILE_LEVELS,
    NoisyCurves,
    Values,
    decode_balanced_curves,
    find_quantiles,
    make_monotone,
    merge_thresholds,
)
from padsum.learning.final.sensitivity import TARGET_SENSITIVITY, find_sensitive_threshold
from padsum.learning.final.statistic import (
    CALIBRATION_THRESHOLDS,
    FinalEvaluation,
    FinalSum,
)

# The separation is the distance between the classes' means, in deviations. These give AUCs of 0.514 and 0.9998.
_SEPARATION_RANGE: Final = (0.05, 5.0)
# The deviations of the priors on the separation, and on the logarithm of the ratio of the classes' deviations.
_SEPARATION_PRIOR: Final = 2.0
_LOG_RATIO_PRIOR: Final = 0.25
# Of the logarithm of a deviation below 1. Noisy curves can resemble a step, and a slope that is too steep costs most.
_NARROW_PRIOR: Final = 0.5
_MISFIT: Final = 0.01  # Of a share or an AUC, since real scores are not exactly normal.
# In log posterior. To take logits for squashed scores moves the threshold little, but the reverse flags every image.
_SQUASHING_ALLOWANCE: Final = 2.0
_RECTIFIED_MARGIN: Final = 1.0
# Log likelihood ratios from -15 to 15, in place of the quantiles of a model whose scores are unknown.
_DEFAULT_LOG_RATIOS: Final = 0.3 * np.sinh(np.linspace(-4.6, 4.6, len(QUANTILE_LEVELS)))


@dataclass(frozen=True)
class _NormalClasses:
    """The distributions of the negatives' and the positives' logits.

    `measured_threshold` replaces the positives' quantile as the logit of TARGET_SENSITIVITY.
    """

    means: Values
    deviations: Values
    measured_threshold: float | None = None

    def compute_shares(self, thresholds: Values) -> Values:
        return np.asarray(special.ndtr((thresholds - self.means[:, None]) / self.deviations[:, None]))

    def build_calibration(self) -> LabelCalibration:
        deviation = math.sqrt(np.square(self.deviations).mean())
        scale = float(np.clip(np.diff(self.means)[0] / deviation, *_SEPARATION_RANGE)) / deviation
        balanced, at_target = self.compute_thresholds()
        return LabelCalibration(scale, -scale * balanced, (balanced, min(at_target, balanced)), NEUTRAL_PREVALENCE)

    def compute_quantiles(self) -> Values:
        grid = np.linspace(min(self.means - 4 * self.deviations), max(self.means + 4 * self.deviations), 401)
        return np.asarray(np.interp(QUANTILE_LEVELS, self.compute_shares(grid).mean(axis=0), grid))

    def compute_thresholds(self) -> tuple[float, float]:
        """Return the logit at which sensitivity and specificity are equal, and that of TARGET_SENSITIVITY."""
        balanced = float(self.means @ self.deviations[::-1] / self.deviations.sum())
        if self.measured_threshold is not None:
            return balanced, self.measured_threshold
        return balanced, float(self.means[1] + self.deviations[1] * special.ndtri(1 - TARGET_SENSITIVITY))


def decode_curves(final_sum: FinalSum) -> list[NoisyCurves | None]:
    if final_sum.is_auc_only:
        return [None] * int(final_sum.label_count)
    return decode_balanced_curves(final_sum) if final_sum.is_balanced else unbalanced.decode_curves(final_sum)


def fit_calibration(final: FinalEvaluation) -> tuple[LabelCalibration | None, ...]:
    """Return None for a label with too few patients of either class, or with logits beyond the measured range."""
    calibration = [item.build_calibration() if item else None for item in _fit_labels(final.validation)]
    if final.test is None or final.test.is_balanced:
        return tuple(calibration)
    pairs = zip(calibration, unbalanced.choose_test_thresholds(final.validation), strict=True)
    return tuple(item and replace(item, thresholds=operating) for item, (_, operating) in pairs)


def choose_test_thresholds(validation: FinalSum, given_calibration: Calibration = ()) -> Values:
    """Return ascending logits per label: the operating thresholds, and quantiles of the validation scores.

    The operating thresholds are those of `given_calibration`, or else fitted to `validation`.
    """
    fits = _fit_labels(validation)
    return np.array(list(map(_choose_label_thresholds, fits, given_calibration or [None] * len(fits))))


def _choose_label_thresholds(fit: _NormalClasses | None, given: LabelCalibration | None) -> Values:
    if fit is not None:
        quantiles, operating = fit.compute_quantiles(), given.thresholds if given else fit.compute_thresholds()
    elif given is not None:
        quantiles, operating = given.thresholds[0] + _DEFAULT_LOG_RATIOS / given.scale, given.thresholds
    else:
        return CALIBRATION_THRESHOLDS
    return np.sort([*quantiles, *np.repeat(operating, OPERATING_REPEAT_COUNT)])


@lru_cache(maxsize=2)
def _fit_labels(validation: FinalSum) -> tuple[_NormalClasses | None, ...]:
    # A running hospital of 0.5.0 imports this file with its own modules, which lack the names of format 7.
    has_wide_thresholds = bool(getattr(validation, "model_format", None))
    return tuple(_fit_label(curves, has_wide_thresholds) if curves else None for curves in decode_curves(validation))


def _fit_label(curves: NoisyCurves, has_wide_thresholds: bool) -> _NormalClasses | None:
    edges = statistic.get_calibration_thresholds(7) if has_wide_thresholds else CALIBRATION_THRESHOLDS
    classes, cost = _fit_classes(curves, edges)
    if not has_wide_thresholds:
        return classes  # The job's test round has measured, or will measure, at this fit's thresholds.
    if (threshold := _find_squashed_threshold(curves, edges, cost)) is None:
        threshold = find_sensitive_threshold(curves, edges, classes.compute_shares(edges)[1])
    return None if threshold is None else _NormalClasses(classes.means, classes.deviations, threshold)


def _find_squashed_threshold(curves: NoisyCurves, edges: Values, unbounded_cost: float) -> float | None:
    """Return None unless the scores look like those of a sigmoid or tanh."""
    squashings = [item for item in squashed.SQUASHINGS if not item.is_refuted(curves, edges)]
    fits = [(*_fit_classes(curves, item.compute_latents(edges), is_latent=True), item) for item in squashings]
    if not (fits := [item for item in fits if item[1] < unbounded_cost + _SQUASHING_ALLOWANCE]):
        return None
    classes, cost, squashing = min(fits, key=lambda item: item[1])
    if _fit_classes(curves, squashed.compute_rectified_latents(edges), is_latent=True)[1] < cost - _RECTIFIED_MARGIN:
        return None
    return squashing.find_threshold(curves, edges, classes.means, classes.deviations)


def _fit_classes(curves: NoisyCurves, edges: Values, is_latent: bool = False) -> tuple[_NormalClasses, float]:
    """Return the fit and its negative log posterior. Few latent `edges` are distinct, so that fit has more priors."""
    sampling_variances = 0.1 / curves.effective_counts + _MISFIT**2
    share_deviations = np.sqrt(curves.share_deviations**2 + sampling_variances)[:, None]
    auc_deviation = math.sqrt(curves.auc_deviation**2 + sampling_variances.mean())

    def build_classes(parameters: Values) -> _NormalClasses:
        center, log_deviation, separation, log_ratio, _ = parameters.tolist()
        # The curves cannot show a spread below the distance between two thresholds.
        deviation = math.hypot(math.exp(log_deviation), np.interp(center, edges, np.gradient(edges)) / 4)
        if is_latent:
            deviation = squashed.LATENT_DEVIATION * math.exp(log_deviation)
        signs = np.array([-0.5, 0.5])
        return _NormalClasses(center + signs * separation * deviation, deviation * np.exp(signs * log_ratio))

    def compute_residuals(parameters: Values) -> Values:
        classes, gain = build_classes(parameters), 1 + parameters[4] * curves.weight_deviation
        share_errors = gain * (classes.compute_shares(edges) - 0.5) + 0.5 - curves.shares
        auc = special.ndtr(np.diff(classes.means)[0] / np.linalg.norm(classes.deviations))
        auc_error = 0.0 if curves.auc is None else gain * (auc - 0.5) + 0.5 - curves.auc
        priors = np.append(min(parameters[1], 0), parameters[2:]) / [
            _NARROW_PRIOR,
            _SEPARATION_PRIOR,
            _LOG_RATIO_PRIOR,
            1,
        ]
        if is_latent:
            priors = np.append(priors[1:], parameters[[1, 0]] / squashed.LATENT_PRIORS)
        return np.concatenate([(share_errors / share_deviations).ravel(), [auc_error / auc_deviation], priors])

    start = [0.0, 0.0, 1, 0, 0]
    if not is_latent:
        mixture = make_monotone(merge_thresholds(curves.shares, edges).mean(axis=0))
        low, median, high = find_quantiles(mixture, np.array([0.25, 0.5, 0.75]), edges)
        start[:2] = median, math.log(max((high - low) / 2, 1))
    extent = np.abs(edges).max()
    limits = np.array([2 * extent, math.ceil(math.log(extent)) + 1, _SEPARATION_RANGE[1], 2, 3])
    fit = optimize.least_squares(compute_residuals, start, bounds=(-limits, limits))
    return build_classes(fit.x), float(fit.cost)
