"""The threshold of a given sensitivity, from the positives' measured curve. See journal/decisions/calibration.md.

The curve's difference from a smooth fit is a Gaussian process, so the result follows the measurement as far as the
noise allows. It is lowered by one standard deviation of its sensitivity, up to a limit.
"""

from typing import Final

import numpy as np
from scipy import special  # type: ignore[import-untyped]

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
# In the low tail, the classes are taken to be at least this share as far apart as normal ones with their AUC.
_MIN_SEPARATION_SHARE: Final = 0.4
_MAX_AUC: Final = 0.99
# Scores are crowded if this share of the negatives lies within this many logits.
_MIN_JUMP: Final = 0.3
_MAX_JUMP_WIDTH: Final = 0.25
_MAX_NEGATIVE_MARGIN: Final = 0.08


def find_sensitive_threshold(curves: NoisyCurves, edges: Values, fitted_shares: Values) -> float | None:
    """Return the logit of TARGET_SENSITIVITY, or None if it is below all `edges`.

    `fitted_shares` is a smooth fit to the positives' share below each of `edges`.
    """
    free_shares, variances = estimate_shares(curves, fitted_shares)
    shares = np.minimum(free_shares, max_shares := _bound_shares(curves, edges))
    margins = np.minimum(np.sqrt(variances), np.minimum(max_shares - shares, _MAX_NOISE_MARGIN))
    indices = np.arange(len(edges))
    positions = np.linspace(0, indices[-1], indices[-1] * _SUBDIVISION_COUNT + 1)
    fractions, bin_masses = positions % 1, np.append(np.diff(shares), 0)[positions.astype(int)]
    bin_variances = bin_masses**2 * fractions * (1 - fractions) / (_BIN_CONCENTRATION + 1)
    deviations = np.sqrt(np.interp(positions, indices, margins**2) + bin_variances)
    upper_bounds = np.maximum.accumulate(np.interp(positions, indices, shares) + deviations)
    # If only the margin for strong noise is below all edges, the lowest is the threshold, and the calibration stays.
    lowest_share = max(fitted_shares[0], free_shares[0] - _OUT_OF_RANGE_DEVIATIONS * np.sqrt(variances[0]))
    if min(upper_bounds[0], lowest_share) > 1 - TARGET_SENSITIVITY:
        return None
    return float(np.interp(1 - TARGET_SENSITIVITY, upper_bounds, np.interp(positions, indices, edges)))


def _bound_shares(curves: NoisyCurves, edges: Values) -> Values:
    """Return the positives' highest plausible shares. A smooth fit would spread crowded scores below their start.

    The negatives' curve shows that start as a jump. Below it, the AUC bounds the positives' share by the negatives'.
    """
    negative_shares = make_monotone(curves.shares[0])
    jump_indices = np.flatnonzero((np.diff(negative_shares) >= _MIN_JUMP) & (np.diff(edges) <= _MAX_JUMP_WIDTH))
    is_below_jump = np.arange(len(negative_shares)) <= (jump_indices[0] if len(jump_indices) else -1)
    negative_bounds = np.minimum(negative_shares + min(curves.share_deviations[0], _MAX_NEGATIVE_MARGIN), 1)
    auc = np.clip((curves.auc or 0.5) - curves.auc_deviation, 0.5, _MAX_AUC)
    bounds = special.ndtr(special.ndtri(negative_bounds) - _MIN_SEPARATION_SHARE * np.sqrt(2) * special.ndtri(auc))
    # A measured share that is significantly higher refutes the bound.
    measured_shares = make_monotone(curves.shares[1]) - _OUT_OF_RANGE_DEVIATIONS * curves.share_deviations[1]
    return np.where(is_below_jump, np.maximum(bounds, measured_shares), np.inf)


def estimate_shares(curves: NoisyCurves, fitted_shares: Values) -> tuple[Values, Values]:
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
