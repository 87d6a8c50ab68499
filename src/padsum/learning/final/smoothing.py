"""Smooth monotone curves for the metrics that are ratios, such as the AUPRC.

See journal/decisions/balanced-statistics.md.

Isotonic regression would turn noise in the negatives' flat tail into false positives. Here the probit of each curve is
a line plus small bumps, with a normal prior on the coefficients and Laplace's approximation of their posterior.
"""

from typing import Final

import numpy as np
from scipy import optimize, special  # type: ignore[import-untyped]

from padsum.learning.final.curves import NoisyCurves, Values, compute_auc

# The bumps' centers and width are in standard deviations of the thresholds.
_BUMP_CENTERS: Final = np.linspace(-2, 2, 11)
_BUMP_WIDTH: Final = 0.4
# Of the intercept, the logarithm of the slope and each bump's height.
_PRIOR_MEANS: Final = np.array([0, 0.7] + [0] * len(_BUMP_CENTERS))
_LINE_DEVIATIONS: Final = (3, 0.7)
_MIN_SHARE_DEVIATION: Final = 0.003
# Holds a given AUC to the three digits that a report prints.
_AUC_DEVIATION: Final = 0.0003


class SmoothCurves:
    """Curves are (class, edge): the share below each distinct threshold, between the end points 0 and 1.

    With `auc`, the fit is constrained to that area under the ROC curve.
    """

    def __init__(
        self, curves: NoisyCurves, thresholds: Values, bump_deviation: float, auc: float | None = None
    ) -> None:
        self._prior_deviations = np.array([*_LINE_DEVIATIONS] + [bump_deviation] * len(_BUMP_CENTERS))
        edges, edge_indices = np.unique(thresholds, return_inverse=True)
        self._positions = (edges - edges.mean()) / edges.std()
        self._bumps = np.exp(-(((self._positions - _BUMP_CENTERS[:, None]) / _BUMP_WIDTH) ** 2) / 2)
        deviations = np.hypot(curves.share_deviations, _MIN_SHARE_DEVIATION)[:, None]

        def compute_residuals(parameters: Values) -> Values:
            gain = 1 + parameters[-1] * curves.weight_deviation
            shares = 0.5 + gain * (self._compute_shares(parameters)[:, edge_indices] - 0.5)
            residuals = np.append((shares - curves.shares) / deviations, parameters)
            if auc is None:
                return residuals
            return np.append(residuals, (compute_auc(self._build_curves(parameters)) - auc) / _AUC_DEVIATION)

        fit = optimize.least_squares(compute_residuals, np.zeros(2 * len(_PRIOR_MEANS) + 1))
        self._parameters = fit.x
        self._covariance_root = np.linalg.cholesky(np.linalg.inv(fit.jac.T @ fit.jac))

    def get_mode(self) -> Values:
        return self._build_curves(self._parameters)

    def draw_curves(self, generator: np.random.Generator) -> Values:
        errors = self._covariance_root @ generator.standard_normal(len(self._parameters))
        return self._build_curves(self._parameters + errors)

    def _build_curves(self, parameters: Values) -> Values:
        return np.column_stack([np.zeros(2), np.sort(self._compute_shares(parameters)), np.ones(2)])

    def _compute_shares(self, parameters: Values) -> Values:
        """`parameters` are in deviations of their priors, and end with the error of the summed weight."""
        rows = _PRIOR_MEANS + self._prior_deviations * parameters[:-1].reshape(2, -1)
        return np.asarray(
            special.ndtr(rows[:, :1] + np.exp(rows[:, 1:2]) * self._positions + rows[:, 2:] @ self._bumps)
        )
