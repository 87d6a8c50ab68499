"""The sensitive threshold of a module that ends in a sigmoid or tanh. See journal/decisions/calibration.md.

Its scores crowd at the ends of their range, and a threshold just below that range flags every image. So the classes are
fitted, and the threshold is interpolated, before that function.
"""

from dataclasses import dataclass
from typing import Final

import numpy as np
from scipy import special  # type: ignore[import-untyped]

from padsum.learning.final.curves import NoisyCurves, Values, make_monotone
from padsum.learning.final.sensitivity import TARGET_SENSITIVITY, estimate_shares

# The typical deviation of a class's latent logits, and the prior deviations of its logarithm and of their center.
LATENT_DEVIATION: Final = 2.5
LATENT_PRIORS: Final = (0.5, 3.0)
_MAX_LATENT: Final = 99.0
_MAX_NOISE_MARGIN: Final = 0.05
_END_TOLERANCE: Final = 1e-6  # Scores below an edge this close to the range's start tie at it.
_MAX_OUTSIDE_SHARE: Final = 0.05
_SIGNIFICANT_DEVIATIONS: Final = 3


@dataclass(frozen=True)
class Squashing:
    """score = `low` + (1 - `low`) * sigmoid(latent)."""

    low: float

    def compute_latents(self, scores: Values) -> Values:
        latents = special.logit(np.clip((scores - self.low) / (1 - self.low), 0, 1))
        return np.asarray(np.clip(latents, -_MAX_LATENT, _MAX_LATENT))

    def is_refuted(self, curves: NoisyCurves, edges: Values) -> bool:
        """Return whether a class has scores below the range, or ties at its start as after a ReLU."""
        shares = make_monotone(curves.shares)[:, np.searchsorted(edges, self.low + _END_TOLERANCE) - 1]
        return bool((shares - _SIGNIFICANT_DEVIATIONS * curves.share_deviations > _MAX_OUTSIDE_SHARE).any())

    def find_threshold(self, curves: NoisyCurves, edges: Values, means: Values, deviations: Values) -> float:
        """`means` and `deviations` are those of the negatives' and the positives' latent logits."""
        latents, is_inside = self.compute_latents(edges), (edges > self.low) & (edges < 1)
        fitted_shares = special.ndtr((latents - means[:, None]) / deviations[:, None])
        shares, variances = estimate_shares(curves, fitted_shares[1])
        bounds = shares + np.minimum(np.sqrt(variances), _MAX_NOISE_MARGIN)
        # On a concave ROC curve, the positives lie above the negatives: in all, and within each bin.
        measured_shares = curves.shares[1] - _SIGNIFICANT_DEVIATIONS * curves.share_deviations[1]
        bounds = np.minimum(bounds, np.maximum(fitted_shares[0], measured_shares))
        bounds = np.where(edges < self.low + _END_TOLERANCE, fitted_shares[1], bounds)
        bounds = np.maximum.accumulate(np.concatenate([[0], bounds[is_inside], [1]]))
        level = np.interp(1 - TARGET_SENSITIVITY, bounds, np.concatenate([[0], fitted_shares[0, is_inside], [1]]))
        index = int(np.searchsorted(bounds, 1 - TARGET_SENSITIVITY))
        limits = np.concatenate([[-_MAX_LATENT], latents[is_inside], [_MAX_LATENT]])[index - 1 : index + 1]
        latent = np.clip(means[0] + deviations[0] * special.ndtri(level), *limits)
        height = (1 - self.low) * float(special.expit(latent))
        return self.low + height * (height > _END_TOLERANCE or index > 1)


SQUASHINGS: Final = (Squashing(0.0), Squashing(-1.0))


def compute_rectified_latents(scores: Values) -> Values:
    """Return the latent logits of a module that ends in a ReLU, whose ties at 0 resemble a sigmoid's crowded scores."""
    return np.where(scores < 0, -_MAX_LATENT, LATENT_DEVIATION * scores)
