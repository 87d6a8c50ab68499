"""The threshold of a given sensitivity, from the positives' measured curve. See journal/decisions/calibration.md.

The curve's difference from a smooth fit is a Gaussian process, so the result follows the measurement as far as the
noise allows. It is lowered by one standard deviation of its sensitivity, up to a limit.
"""

from typing import Final

import numpy as np

from padsum.learning.final.curves import NoisyCurves, Values, make_monotone

TARGET_SENSITIVITY: Final = 0.9
# The prior deviation of the fit's error, at the median of both classes and in their far tails.
_CENTRAL_MISFIT: Final = 0.15
_TAIL_MISFIT: Final = 0.01
_CORRELATION_LENGTH: Final = 5  # In thresholds.
_MIN_SHARE_DEVIATION: Final = 1e-3
_MAX_NOISE_MARGIN: Final = 0.04  # A margin near 1 - TARGET_SENSITIVITY would flag every image.
# At this noise per share, the measured curves and the fit count equally for where the scores lie.
_UNINFORMATIVE_DEVIATION: Final = 0.2
# How a bin's mass is spread is unknown. The share below a point has the variance of a Dirichlet process with this
# concentration, which allows for scores that crowd at one end of the bin.
_BIN_CONCENTRATION: Final = 2
_SUBDIVISION_COUNT: Final = 32
_OUT_OF_RANGE_DEVIATIONS: Final = 3


def find_sensitive_threshold(curves: NoisyCurves, edges: Values, fitted_shares: Values) -> float | None:
    """Return the logit of TARGET_SENSITIVITY, or None if it is below all `edges`.

    `fitted_shares` is a smooth fit to the positives' share below each of `edges`.
    """
    shares, variances = _estimate_shares(curves, fitted_shares)
    indices = np.arange(len(edges))
    positions = np.linspace(0, indices[-1], indices[-1] * _SUBDIVISION_COUNT + 1)
    fractions, bin_masses = positions % 1, np.append(np.diff(shares), 0)[positions.astype(int)]
    bin_variances = bin_masses**2 * fractions * (1 - fractions) / (_BIN_CONCENTRATION + 1)
    deviations = np.sqrt(np.minimum(np.interp(positions, indices, variances), _MAX_NOISE_MARGIN**2) + bin_variances)
    upper_bounds = np.maximum.accumulate(np.interp(positions, indices, shares) + deviations)
    # If only the margin for strong noise is below all edges, the lowest is the threshold, and the calibration stays.
    lowest_share = max(fitted_shares[0], shares[0] - _OUT_OF_RANGE_DEVIATIONS * np.sqrt(variances[0]))
    if min(upper_bounds[0], lowest_share) > 1 - TARGET_SENSITIVITY:
        return None
    return float(np.interp(1 - TARGET_SENSITIVITY, upper_bounds, np.interp(positions, indices, edges)))


def _estimate_shares(curves: NoisyCurves, fitted_shares: Values) -> tuple[Values, Values]:
    """Return the posterior means, made monotone, and the variances of the positives' shares."""
    measured_weight = 1 / (1 + (curves.share_deviations[1] / _UNINFORMATIVE_DEVIATION) ** 2)
    mixture = measured_weight * make_monotone(curves.shares.mean(axis=0)) + (1 - measured_weight) * fitted_shares
    indices = np.arange(len(fitted_shares))
    misfits = 2 * _CENTRAL_MISFIT * np.sqrt(mixture * (1 - mixture)) + _TAIL_MISFIT
    distances = np.abs(indices[:, None] - indices) / _CORRELATION_LENGTH
    prior = np.outer(misfits, misfits) * (1 + distances) * np.exp(-distances)  # Matern's kernel of order 3/2.
    weight_errors = curves.weight_deviation * (fitted_shares - 0.5)
    share_variance = curves.share_deviations[1] ** 2 + _MIN_SHARE_DEVIATION**2
    noise = np.outer(weight_errors, weight_errors) + share_variance * np.eye(len(indices))
    gains = np.linalg.solve(prior + noise, prior).T
    shares = fitted_shares + gains @ (curves.shares[1] - fitted_shares)
    return make_monotone(shares), np.maximum(np.diag(prior - gains @ prior), 0)
