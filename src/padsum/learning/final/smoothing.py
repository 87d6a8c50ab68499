"""Smooth monotone curves for the ROC plot, and for the bootstrap of the linear metrics.

See journal/decisions/balanced-statistics.md.

Isotonic regression would turn noise in the negatives' flat tail into false positives. Here the probit of each curve is
a line plus small bumps, with a normal prior on the coefficients.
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
MIN_SHARE_DEVIATION: Final = 0.003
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
        self._bumps = build_bumps(self._positions, _BUMP_CENTERS, _BUMP_WIDTH)
        deviations = np.hypot(curves.share_deviations, MIN_SHARE_DEVIATION)[:, None]

        def compute_residuals(parameters: Values) -> Values:
            gain = 1 + parameters[-1] * curves.weight_deviation
            shares = 0.5 + gain * (special.ndtr(self._compute_probits(parameters))[:, edge_indices] - 0.5)
            residuals = np.append((shares - curves.shares) / deviations, parameters)
            if auc is None:
                return residuals
            fitted_auc = compute_auc(build_curves(self._compute_probits(parameters)))
            return np.append(residuals, (fitted_auc - auc) / _AUC_DEVIATION)

        fit = optimize.least_squares(compute_residuals, np.zeros(2 * len(_PRIOR_MEANS) + 1))
        self._probits = self._compute_probits(fit.x)

    def get_mode(self) -> Values:
        return build_curves(self._probits)

    def _compute_probits(self, parameters: Values) -> Values:
        """`parameters` are in deviations of their priors: both classes', and the summed weight's error."""
        rows = _PRIOR_MEANS + self._prior_deviations * parameters[:-1].reshape(2, -1)
        return np.asarray(rows[:, :1] + np.exp(rows[:, 1:2]) * self._positions + rows[:, 2:] @ self._bumps)


def build_bumps(positions: Values, centers: Values, width: float) -> Values:
    return np.asarray(np.exp(-(((positions - centers[:, None]) / width) ** 2) / 2))


def compute_covariance_root(jacobian: Values) -> Values:
    """Return Cholesky's factor of the inverse of J'J. Forming J'J would lose the prior beside a steep curve."""
    triangle = np.linalg.qr(jacobian[:, ::-1], mode="r")
    return np.asarray(np.linalg.inv(triangle * np.sign(np.diag(triangle))[:, None])[::-1, ::-1], np.float64)


def build_curves(probits: Values) -> Values:
    return np.column_stack([np.zeros(2), np.sort(special.ndtr(probits)), np.ones(2)])
