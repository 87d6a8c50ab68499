"""The AUPRC and the reliability diagram, from noisy curves and their AUC (journal/bugs/auprc-missed-its-interval.md).

Both depend on the ROC curve and on positions along it, which are the model: at a latent position t, the probits of the
negatives' and the positives' shares are t + g(t) / 2 and t - g(t) / 2, with a smooth separation g. The thresholds'
positions are fitted too, and may jump, so neither ties nor the scale of the logits bend the curve.
"""

from typing import Final, NamedTuple

import numpy as np
from scipy import optimize, special  # type: ignore[import-untyped]

from padsum.learning.final.curves import (
    NoisyCurves,
    Values,
    accumulate_masses,
    compute_auc,
    make_monotone,
    merge_thresholds,
)
from padsum.learning.final.metrics import compute_auprc
from padsum.learning.final.smoothing import MIN_SHARE_DEVIATION, build_bumps, build_curves, compute_covariance_root


class _ShapePrior(NamedTuple):
    """The deviations of the separation's slope, of its change in both tails, and of each bump's height.

    The first two may have a mean.
    """

    probability: float
    slope_deviation: float
    tail_deviation: float
    bump_deviation: float
    slope_mean: float = 0.0
    tail_mean: float = 0.0


_SHAPE_PRIORS: Final = (
    _ShapePrior(0.3, 0.3, 0.15, 0.1),  # Nearly normal scores, under some monotone map.
    _ShapePrior(0.25, 0.2, 0.5, 0.2, tail_mean=1.5),  # Heavy tails, in which the classes are alike.
    _ShapePrior(0.25, 0.4, 0.5, 0.25, slope_mean=1.0),  # Obvious positives beside subtle ones.
    _ShapePrior(0.2, 0.3, 0.8, 0.3),  # Any others.
)
# With tied scores and strong noise, the priors that fit the true curve can have weights of only 0.02.
_MIN_PLAUSIBLE_WEIGHT: Final = 0.01
_DRAW_COUNT: Final = 250  # Per plausible shape.
_SEPARATION_MEAN: Final = 1.5
_SEPARATION_DEVIATION: Final = 1.5
_POSITIONS: Final = np.linspace(-6, 6, 161)
_BUMP_CENTERS: Final = np.linspace(-3, 3, 9)
_BUMP_WIDTH: Final = 0.6
_SHAPE_COUNT: Final = 3 + len(_BUMP_CENTERS)
# The logarithm of a step between two positions has a common part, smooth bumps of this deviation, and its own part.
_STEP_BUMP_COUNT: Final = 6
_STEP_BUMP_DEVIATION: Final = 0.5
_OFFSET_DEVIATION: Final = 2.0
# The extent to which the scores between two thresholds tie, and so have a straight ROC curve.
_TIE_MEAN: Final = 0.3
_TIE_DEVIATION: Final = 0.4
_MIN_AUC_DEVIATION: Final = 0.001
_MAX_ITERATION_COUNT: Final = 60
_DERIVATIVE_STEP: Final = 1e-3


class RocPosterior:
    """Plausible curves, given the noise and the sampling of patients.

    For an estimate, each prior counts by its evidence. An interval must hold under every prior that the sum does not
    rule out, since strong noise leaves their weights nearly unchanged. So the draws have a row for each of those.
    """

    def __init__(self, curves: NoisyCurves, thresholds: Values) -> None:
        self._fits = [_RocFit(curves, thresholds, prior) for prior in _SHAPE_PRIORS]
        self._weights = special.softmax([fit.log_evidence for fit in self._fits])
        indices = np.flatnonzero(self._weights > _MIN_PLAUSIBLE_WEIGHT)
        self._plausible_fits, self._plausible_weights = [self._fits[index] for index in indices], self._weights[indices]

    def compute_curves(self) -> Values:
        """Return each class's share below each distinct threshold, between the end points 0 and 1."""
        return np.asarray(np.average([fit.compute_mode() for fit in self._fits], axis=0, weights=self._weights))

    def estimate_auprc(self, prevalence: float) -> tuple[float, Values]:
        """Return the estimate and the draws."""
        generator, fits = np.random.default_rng(0), self._plausible_fits
        draws = np.array([[fit.draw_auprc(generator, prevalence) for _ in range(_DRAW_COUNT)] for fit in fits])
        return float(np.average(np.median(draws, axis=1), weights=self._plausible_weights)), draws

    def draw_curves(self) -> list[list[Values]]:
        generator = np.random.default_rng(0)
        return [[fit.draw_curves(generator) for _ in range(_DRAW_COUNT)] for fit in self._plausible_fits]


class _RocFit:
    """Laplace's approximation of the posterior.

    The parameters are in deviations of their priors: the separation's shape, the ties, the thresholds' offset and
    steps, and the summed weight's error.
    """

    def __init__(self, curves: NoisyCurves, thresholds: Values, prior: _ShapePrior) -> None:
        edges, edge_indices = np.unique(thresholds, return_inverse=True)
        self._patient_counts, self._steps = curves.effective_counts, np.diff(edges) / edges.std()
        mixture = make_monotone(merge_thresholds(curves.shares, thresholds).mean(axis=0))[1:-1]
        self._median_index = min(max(int(np.searchsorted(mixture, 0.5)), 1), len(edges) - 1)
        slope, tail = 3 * np.tanh(_POSITIONS / 3), np.expm1(-(_POSITIONS**2) / 3)
        self._mean_separation = _SEPARATION_MEAN + prior.slope_mean * slope + prior.tail_mean * tail
        self._shape_basis = np.vstack(
            [
                np.full_like(_POSITIONS, _SEPARATION_DEVIATION),
                prior.slope_deviation * slope,
                prior.tail_deviation * tail,
                prior.bump_deviation * build_bumps(_POSITIONS, _BUMP_CENTERS, _BUMP_WIDTH),
            ]
        )
        ranks, centers = np.linspace(0, 1, len(self._steps)), np.linspace(0, 1, _STEP_BUMP_COUNT)
        step_bumps = _STEP_BUMP_DEVIATION * build_bumps(ranks, centers, 1 / _STEP_BUMP_COUNT)
        self._step_basis = np.vstack([np.ones(len(ranks)), step_bumps, np.eye(len(ranks))])
        share_deviations = np.hypot(curves.share_deviations, MIN_SHARE_DEVIATION)[:, None]
        auc_deviation = np.hypot(curves.auc_deviation, _MIN_AUC_DEVIATION)

        def compute_residuals(parameters: Values) -> Values:
            gain = 1 + parameters[-1] * curves.weight_deviation
            smooth, binned, tie_share = self._build_curves(parameters)
            share_errors = 0.5 + gain * (binned[:, 1 + edge_indices] - 0.5) - curves.shares
            auc = (1 - tie_share) * compute_auc(smooth) + tie_share * compute_auc(binned)
            auc_error = 0.0 if curves.auc is None else 0.5 + gain * (auc - 0.5) - curves.auc
            return np.concatenate([(share_errors / share_deviations).ravel(), [auc_error / auc_deviation], parameters])

        start = np.zeros(_SHAPE_COUNT + len(self._step_basis) + 3)
        fit = optimize.least_squares(compute_residuals, start, ftol=1e-4, max_nfev=_MAX_ITERATION_COUNT)
        self._parameters, self._covariance_root = fit.x, compute_covariance_root(fit.jac)
        self.log_evidence = np.log(prior.probability) - fit.cost + np.log(np.diag(self._covariance_root)).sum()

    def draw_auprc(self, generator: np.random.Generator, prevalence: float) -> float:
        """The positions only decide where scores can tie, so they keep their mode. The patients are a bootstrap."""
        parameters, count = self._parameters.copy(), _SHAPE_COUNT + 1
        parameters[:count] += self._covariance_root[:count] @ generator.standard_normal(len(parameters))
        smooth, binned, tie_share = self._build_curves(parameters)
        masses = generator.standard_gamma(np.diff(smooth) * self._patient_counts[:, None] + 1e-3)
        tie_change = compute_auprc(binned, prevalence) - compute_auprc(smooth, prevalence)
        return compute_auprc(accumulate_masses(masses), prevalence) + min(max(tie_share, 0), 1) * tie_change

    def compute_mode(self) -> Values:
        return self._build_curves(self._parameters)[1]

    def draw_curves(self, generator: np.random.Generator) -> Values:
        """The draw is linear in the probits, since the errors of the steps cancel only to first order."""
        errors = self._covariance_root @ generator.standard_normal(len(self._parameters))
        probits, moved = (self._compute_probits(self._parameters + step * errors)[1] for step in (0, _DERIVATIVE_STEP))
        curves = build_curves(probits + (moved - probits) / _DERIVATIVE_STEP)
        return accumulate_masses(generator.standard_gamma(np.diff(curves) * self._patient_counts[:, None] + 1e-3))

    def _build_curves(self, parameters: Values) -> tuple[Values, Values, float]:
        """Return the curves at _POSITIONS and at the thresholds, and the extent of ties."""
        smooth, binned = map(build_curves, self._compute_probits(parameters))
        return smooth, binned, _TIE_MEAN + _TIE_DEVIATION * float(parameters[_SHAPE_COUNT])

    def _compute_probits(self, parameters: Values) -> tuple[Values, Values]:
        shape, (_, offset), steps = np.split(parameters[:-1], [_SHAPE_COUNT, _SHAPE_COUNT + 2])
        probits = np.sort(_POSITIONS + np.outer([0.5, -0.5], self._mean_separation + shape @ self._shape_basis))
        positions = np.append(0, np.cumsum(self._steps * np.exp(steps @ self._step_basis)))
        positions += _OFFSET_DEVIATION * offset - positions[self._median_index - 1 : self._median_index + 1].mean()
        return probits, np.array([np.interp(positions, _POSITIONS, row) for row in probits])
