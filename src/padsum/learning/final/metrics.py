"""Test metrics with 95% intervals: their definitions, and their values on one site's exact scores."""

from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Examples
from padsum.learning.calibration import NO_CALIBRATION, OPERATING_POINT_NAMES, Calibration, LabelCalibration
from padsum.learning.final.curves import Values, accumulate_masses, compute_auc

REPLICATE_COUNT: Final = 400
INTERVAL_LEVELS: Final = (0.025, 0.975)
_RESAMPLED_BIN_COUNT: Final = 1000
_RELIABILITY_BIN_COUNT: Final = 5
_ROC_POINT_COUNT: Final = 200
_UNIFORM_FRACTIONS: Final = (np.arange(8)[:, None] + 0.5) / 8  # The points of a bin at which its precision is taken.


class Estimate(msgspec.Struct, frozen=True):
    value: float
    low: float
    high: float


class LabelMetrics(msgspec.Struct, frozen=True):
    """`estimates` has auc, auprc, prevalence, mean_probability, brier, and NAME_sensitivity and NAME_specificity for
    each of the `thresholds`, which are calibrated probabilities. An estimate that is mostly noise is None.

    The probabilities, auprc and brier hold at `assumed_prevalence`. Only a site measures a prevalence; otherwise that
    estimate is the assumed one. `roc` has (1 - specificity, sensitivity), and `reliability` (mean probability, share of
    positives). The federation's counts are lower bounds on effective numbers of patients; a site's count images.
    """

    estimates: dict[str, Estimate | None]
    thresholds: dict[str, float]
    roc: list[tuple[float, float]]
    reliability: list[tuple[float, Estimate]]
    negative_count: float
    positive_count: float
    assumed_prevalence: float


def compute_exact_metrics(
    logits: NDArray[np.floating], examples: Examples, calibration: Calibration, prevalences: Sequence[float | None] = ()
) -> list[LabelMetrics | None]:
    """`logits` are uncalibrated. Each image counts once, and the intervals come from resampling the patients.

    A label without an item in `prevalences` assumes the prevalence of `examples`.
    """
    patients = np.arange(len(examples)) if examples.patient_indices is None else examples.patient_indices
    blanks = [None] * logits.shape[1]
    columns = zip(
        logits.astype(np.float64).T, examples.labels.T, calibration or blanks, prevalences or blanks, strict=True
    )
    return [
        _analyze_exact_scores(column[labels >= 0], labels[labels >= 0], patients[labels >= 0], item, prevalence)
        if (labels == 0).any() and (labels == 1).any()
        else None
        for column, labels, item, prevalence in columns
    ]


class LabelAnalysis:
    """The metrics of one label. `curves` have each class's share below each of `edges`, between 0 and 1."""

    def __init__(
        self,
        edges: Values,
        bin_logits: Values,
        curves: Values,
        calibration: LabelCalibration | None,
        reliability_edges: Values | None = None,
    ) -> None:
        self._curves, self._calibration = curves, calibration
        self._probabilities = (calibration or NO_CALIBRATION).compute_probabilities(bin_logits)
        self._thresholds = dict(zip(OPERATING_POINT_NAMES, calibration.thresholds, strict=True)) if calibration else {}
        self._indices = {name: int(np.searchsorted(edges, value)) + 1 for name, value in self._thresholds.items()}
        if reliability_edges is None:
            levels = np.arange(1, _RELIABILITY_BIN_COUNT) / _RELIABILITY_BIN_COUNT
            reliability_edges = edges[np.searchsorted(curves.mean(axis=0)[1:-2], levels)]
        self.reliability_edges: Values = np.unique(reliability_edges)
        self._bin_starts = np.append(0, np.searchsorted(edges, self.reliability_edges) + 1)

    def compute_linear_values(self, curves: Values, prevalence: float) -> dict[str, float]:
        """Return the metrics that are linear in each class's curve, so that noise in `curves` gives them no bias."""
        masses = np.diff(curves) * [[1 - prevalence], [prevalence]]
        values = {
            "auc": compute_auc(curves),
            "prevalence": prevalence,
            "mean_probability": masses.sum(axis=0) @ self._probabilities,
            "brier": masses[0] @ self._probabilities**2 + masses[1] @ (1 - self._probabilities) ** 2,
        }
        for name, index in self._indices.items():
            values |= {f"{name}_sensitivity": 1 - curves[1, index], f"{name}_specificity": curves[0, index]}
        return values

    def compute_ratios(self, curves: Values, prevalence: float) -> dict[str, float]:
        """Return the share of positives by the index of a reliability bin. `curves` must be monotone."""
        masses = np.diff(curves) * [[1 - prevalence], [prevalence]]
        bins = np.add.reduceat(masses, self._bin_starts, axis=1)
        # An empty bin takes the share of its neighbors.
        padded = np.pad(bins, ((0, 0), (1, 1)))
        bins += 1e-6 * (padded[:, :-2] + padded[:, 2:])
        return {str(index): share for index, share in enumerate(bins[1] / np.maximum(bins.sum(axis=0), 1e-12))}

    def build_metrics(self, estimates: dict[str, Estimate | None], counts: Values, prevalence: float) -> LabelMetrics:
        masses = [1 - prevalence, prevalence] @ np.diff(self._curves)
        sums, totals = np.add.reduceat([masses * self._probabilities, masses], self._bin_starts, axis=1).tolist()
        bins = zip(sums, totals, [estimates.pop(str(index)) for index in range(len(sums))], strict=True)
        reliability = [(value / total, share) for value, total, share in bins if total and share]
        roc = build_roc(self._curves)
        calibrate = (self._calibration or NO_CALIBRATION).compute_probabilities
        thresholds = {name: float(calibrate(np.array(value))) for name, value in self._thresholds.items()}
        return LabelMetrics(estimates, thresholds, roc, reliability, float(counts[0]), float(counts[1]), prevalence)


def compute_auprc(curves: Values, prevalence: float, is_exact: bool = False) -> float:
    """`curves` must be monotone. An exact bin holds tied scores; within any other, both classes are uniform."""
    priors, fractions = np.array([[1 - prevalence], [prevalence]]), np.ones((1, 1)) if is_exact else _UNIFORM_FRACTIONS
    above = ((1 - curves[:, 1:]) * priors)[:, None] + fractions * (np.diff(curves) * priors)[:, None]
    return float(np.diff(curves[1]) @ (above[1] / np.maximum(above.sum(axis=0), 1e-300)).mean(axis=0))


def build_roc(curves: Values) -> list[tuple[float, float]]:
    indices = np.searchsorted(curves.mean(axis=0)[:-1], np.linspace(0, 1, _ROC_POINT_COUNT))
    return [(1 - x, 1 - y) for x, y in curves[:, np.unique(indices)].T.tolist()]


def _analyze_exact_scores(
    logits: Values,
    labels: NDArray[np.int8],
    patients: NDArray[np.integer],
    calibration: LabelCalibration | None,
    stated_prevalence: float | None,
) -> LabelMetrics:
    distinct_logits, prevalence = np.unique(logits), stated_prevalence or float(labels.mean())
    calibration = calibration and calibration.assume_prevalence(prevalence)
    exact = _BinnedScores(logits, labels, distinct_logits, calibration, stated_prevalence)
    # Coarser bins change a replicate's deviation from the estimate very little, and are much faster.
    edges = distinct_logits[:: -(-len(distinct_logits) // _RESAMPLED_BIN_COUNT)]
    edges = np.union1d(edges, [*exact.analysis.reliability_edges, *(calibration.thresholds if calibration else ())])
    coarse = _BinnedScores(logits, labels, edges, calibration, stated_prevalence, exact.analysis.reliability_edges)
    base_values = coarse.compute_values(coarse.sum_weights())
    replicates = _resample_patients(coarse, patients)
    estimates: dict[str, Estimate | None] = {}
    for name, value in exact.compute_values(exact.sum_weights()).items():
        quantiles = np.quantile([[item[name] for item in row] for row in replicates], INTERVAL_LEVELS, axis=0)
        errors = np.array([quantiles[0].min(), quantiles[1].max()]) - base_values[name]
        estimates[name] = Estimate(float(value), *np.clip(value + errors, 0, 1).tolist())
    return exact.analysis.build_metrics(estimates, np.bincount(labels).astype(float), prevalence)


class _BinnedScores:
    """One label's rows, by class and bin. No logit is below `edges[0]`."""

    def __init__(
        self,
        logits: Values,
        labels: NDArray[np.int8],
        edges: Values,
        calibration: LabelCalibration | None,
        stated_prevalence: float | None,
        reliability_edges: Values | None = None,
    ) -> None:
        self._bin_count, self._stated_prevalence = len(edges) + 1, stated_prevalence
        self._cell_indices = labels.astype(int) * self._bin_count + np.searchsorted(edges, logits, "right")
        curves, bin_logits = accumulate_masses(self.sum_weights()), np.append(edges[0], edges)
        self.analysis = LabelAnalysis(edges, bin_logits, curves, calibration, reliability_edges)

    def sum_weights(self, row_weights: Values | None = None) -> Values:
        """Return the masses (class, bin)."""
        return np.bincount(self._cell_indices, row_weights, 2 * self._bin_count).reshape(2, -1).astype(float)

    def compute_values(self, masses: Values) -> dict[str, float]:
        curves, prevalence = accumulate_masses(masses), self._stated_prevalence or masses[1].sum() / masses.sum()
        values = self.analysis.compute_linear_values(curves, prevalence)
        values["auprc"] = compute_auprc(curves, prevalence, is_exact=True)
        return values | self.analysis.compute_ratios(curves, prevalence)


def _resample_patients(scores: _BinnedScores, patients: NDArray[np.integer]) -> list[list[dict[str, float]]]:
    """Return each replicate's metrics with one more patient: of either class, in the lowest or the highest bin.

    Without that patient, a class with no observed error would get an interval of no width. With it, the extreme
    quantiles of a sensitivity are Clopper and Pearson's.
    """
    distinct_patients, patient_numbers = np.unique(patients, return_inverse=True)
    generator, replicates = np.random.default_rng(0), []
    for _ in range(REPLICATE_COUNT):
        # Exponential weights (the Bayesian bootstrap) never leave a class empty.
        weights = generator.standard_exponential(len(distinct_patients) + 1)
        variants = np.tile(scores.sum_weights(weights[patient_numbers]), (4, 1, 1))
        variants[range(4), [0, 0, 1, 1], [0, -1, 0, -1]] += weights[-1] * len(patients) / len(distinct_patients)
        replicates.append([scores.compute_values(masses) for masses in variants])
    return replicates
