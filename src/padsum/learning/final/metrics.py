"""Test metrics with 95% intervals, from the federation's noisy sums or from one site's exact scores."""

from collections.abc import Callable
from typing import Final, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import Examples
from padsum.learning.calibration import NO_CALIBRATION, OPERATING_POINT_NAMES, Calibration, LabelCalibration
from padsum.learning.evaluation import compute_logits
from padsum.learning.final import fitting
from padsum.learning.final.statistic import COUNT, PREVALENCE_COUNT, SQUARED_COUNT, FinalSum

Values: TypeAlias = NDArray[np.float64]

_REPLICATE_COUNT: Final = 400
_INTERVAL_LEVELS: Final = (0.025, 0.975)
# As in the Agresti-Coull interval: without them, a class with no observed error would get an interval of no width.
_PSEUDO_PATIENT_COUNT: Final = 3
_TAIL_MARGIN: Final = 0.07  # The mean of a normal tail beyond the outer threshold, over the range of the thresholds.
_RESAMPLED_BIN_COUNT: Final = 1000
_RELIABILITY_BIN_COUNT: Final = 5
_ROC_POINT_COUNT: Final = 200
_PRECISION_SUBDIVISION_COUNT: Final = 8


class Estimate(msgspec.Struct, frozen=True):
    value: float
    low: float
    high: float


class LabelMetrics(msgspec.Struct, frozen=True):
    """`estimates` has auc, auprc, prevalence, mean_probability, brier, and NAME_sensitivity and NAME_specificity for
    each of the `thresholds`, which are calibrated probabilities.

    `roc` has (1 - specificity, sensitivity), and `reliability` (mean probability, share of positives). The federation's
    counts are effective numbers of patients; a site's are numbers of images.
    """

    estimates: dict[str, Estimate]
    thresholds: dict[str, float]
    roc: list[tuple[float, float]]
    reliability: list[tuple[float, Estimate]]
    negative_count: float
    positive_count: float


def compute_federated_metrics(validation: FinalSum, test: FinalSum) -> list[LabelMetrics | None]:
    """Return None for a label whose count of either class the noise could explain."""
    label_rows, deviations = test.decode_rows()
    items = zip(
        label_rows, fitting.choose_test_thresholds(validation), fitting.fit_calibration(validation), strict=True
    )
    return [
        _analyze_noisy_rows(rows, deviations, thresholds, calibration)
        if fitting.has_both_classes(rows, deviations)
        else None
        for rows, thresholds, calibration in items
    ]


def compute_exact_metrics(
    scores: NDArray[np.floating], examples: Examples, calibration: Calibration
) -> list[LabelMetrics | None]:
    """`scores` are uncalibrated. Each image counts once, and the intervals come from resampling the patients."""
    patients = np.arange(len(examples)) if examples.patient_indices is None else examples.patient_indices
    columns = zip(compute_logits(scores).T, examples.labels.T, calibration or [None] * scores.shape[1], strict=True)
    return [
        _analyze_exact_scores(logits[labels >= 0], labels[labels >= 0], patients[labels >= 0], item)
        if (labels == 0).any() and (labels == 1).any()
        else None
        for logits, labels, item in columns
    ]


class _Analysis:
    """The metrics of one label. `curves` have each class's share below each of `edges`, between 0 and 1."""

    def __init__(
        self,
        edges: Values,
        bin_logits: Values,
        curves: Values,
        calibration: LabelCalibration | None,
        is_exact: bool,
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
        # Exact bins hold tied scores. Within a federated bin, both classes are taken as uniform.
        count = _PRECISION_SUBDIVISION_COUNT
        self._bin_fractions = np.ones((1, 1)) if is_exact else (np.arange(count)[:, None] + 0.5) / count

    def compute_values(self, curves: Values, prevalence: float, monotone_curves: Values) -> dict[str, float]:
        """Linear metrics use `curves`, whose noise has no bias. Ratios need `monotone_curves`."""
        priors = np.array([[1 - prevalence], [prevalence]])
        masses, monotone_masses = np.diff(curves) * priors, np.diff(monotone_curves) * priors
        above = ((1 - monotone_curves[:, 1:]) * priors)[:, None] + self._bin_fractions * monotone_masses[:, None]
        precisions = (above[1] / np.maximum(above.sum(axis=0), 1e-300)).mean(axis=0)
        values = {
            "auc": np.diff(curves[1]) @ (curves[0, :-1] + curves[0, 1:]) / 2,
            "auprc": np.diff(monotone_curves[1]) @ precisions,
            "prevalence": prevalence,
            "mean_probability": masses.sum(axis=0) @ self._probabilities,
            "brier": masses[0] @ self._probabilities**2 + masses[1] @ (1 - self._probabilities) ** 2,
        }
        for name, index in self._indices.items():
            values |= {f"{name}_sensitivity": 1 - curves[1, index], f"{name}_specificity": curves[0, index]}
        bins = np.add.reduceat(monotone_masses, self._bin_starts, axis=1)
        # A bin that noise has emptied takes the share of its neighbors.
        padded = np.pad(bins, ((0, 0), (1, 1)))
        bins += 1e-6 * (padded[:, :-2] + padded[:, 2:])
        return values | {str(index): share for index, share in enumerate(bins[1] / np.maximum(bins.sum(axis=0), 1e-12))}

    def build_metrics(self, estimates: dict[str, Estimate], counts: Values) -> LabelMetrics:
        prevalence = estimates["prevalence"].value
        masses = [1 - prevalence, prevalence] @ np.diff(self._curves)
        sums, totals = np.add.reduceat([masses * self._probabilities, masses], self._bin_starts, axis=1).tolist()
        shares = [estimates.pop(str(index)) for index in range(len(sums))]
        reliability = [
            (value / total, share) for value, total, share in zip(sums, totals, shares, strict=True) if total
        ]
        indices = np.searchsorted(self._curves.mean(axis=0)[:-1], np.linspace(0, 1, _ROC_POINT_COUNT))
        roc = [(1 - x, 1 - y) for x, y in self._curves[:, np.unique(indices)].T.tolist()]
        calibrate = (self._calibration or NO_CALIBRATION).compute_probabilities
        thresholds = {name: float(calibrate(np.array(value))) for name, value in self._thresholds.items()}
        return LabelMetrics(estimates, thresholds, roc, reliability, *counts.tolist())


def _analyze_noisy_rows(
    rows: Values, deviations: Values, thresholds: Values, calibration: LabelCalibration | None
) -> LabelMetrics:
    """A parametric bootstrap: draw new patients from the estimated distributions, and new noise."""
    edges, edge_indices = np.unique(thresholds, return_inverse=True)
    margin = _TAIL_MARGIN * (edges[-1] - edges[0])
    bin_logits = np.concatenate([edges[:1] - margin, (edges[:-1] + edges[1:]) / 2, edges[-1:] + margin])
    base_curves = fitting.make_monotone(fitting.estimate_curves(rows, thresholds))
    analysis = _Analysis(edges, bin_logits, base_curves, calibration, is_exact=False)

    def compute_values(noisy_rows: Values) -> dict[str, float]:
        curves = fitting.estimate_curves(noisy_rows, thresholds)
        prevalence = float(fitting.estimate_prevalence(noisy_rows))
        return analysis.compute_values(curves, prevalence, fitting.make_monotone(curves))

    # Kish's effective sample size, with the noisy sum of squared weights at the upper end of its range.
    squared_counts = np.maximum(rows[:, SQUARED_COUNT], 0) + deviations[SQUARED_COUNT]
    counts = rows[:, COUNT] ** 2 / np.clip(squared_counts, 1e-6, rows[:, COUNT])
    masses = np.diff(base_curves) * counts[:, None] + _PSEUDO_PATIENT_COUNT * np.diff(base_curves).mean(axis=0)
    masses /= masses.sum(axis=1, keepdims=True)
    prevalence, total = float(fitting.estimate_prevalence(rows)), max(rows[:, PREVALENCE_COUNT].sum(), 1)
    population = np.pad(masses.cumsum(axis=1), ((0, 0), (1, 0)))
    generator, sizes, replicates = np.random.default_rng(0), np.ceil(counts).astype(int), []
    for _ in range(_REPLICATE_COUNT):
        shares = generator.multinomial(sizes, masses).cumsum(axis=1) / sizes[:, None]
        share = generator.binomial(sizes.sum(), prevalence) / sizes.sum()
        sample = rows.copy()
        sample[:, :COUNT] = (2 * shares[:, edge_indices] - 1) * rows[:, COUNT, None]
        sample[:, PREVALENCE_COUNT] = total * (1 - share), total * share
        replicates.append(compute_values(sample + deviations * generator.standard_normal(rows.shape)))
    true_values, estimates = analysis.compute_values(population, prevalence, population), {}
    for name, value in compute_values(rows).items():
        errors = np.array([replicate[name] for replicate in replicates]) - true_values[name]
        # Errors are skewed near 0 and 1, and biased for ratios, so the longer side counts for both.
        radius = np.abs(np.quantile(errors, _INTERVAL_LEVELS)).max()
        estimates[name] = Estimate(*np.clip([value, min(value, 1) - radius, max(value, 0) + radius], 0, 1).tolist())
    return analysis.build_metrics(estimates, counts)


def _analyze_exact_scores(
    logits: Values, labels: NDArray[np.int8], patients: NDArray[np.integer], calibration: LabelCalibration | None
) -> LabelMetrics:
    distinct_logits = np.unique(logits)
    analysis, compute_exact_values = _bin_scores(logits, labels, distinct_logits, calibration)
    # Coarser bins change a replicate's deviation from the estimate very little, and are much faster.
    edges = distinct_logits[:: -(-len(distinct_logits) // _RESAMPLED_BIN_COUNT)]
    edges = np.union1d(edges, [*analysis.reliability_edges, *(calibration.thresholds if calibration else ())])
    _, compute_values = _bin_scores(logits, labels, edges, calibration, analysis.reliability_edges)
    distinct_patients, patient_numbers = np.unique(patients, return_inverse=True)
    generator, base_values, estimates = np.random.default_rng(0), compute_values(None), {}
    # Exponential weights (the Bayesian bootstrap) never leave a class empty.
    replicates = [
        compute_values(generator.standard_exponential(len(distinct_patients))[patient_numbers])
        for _ in range(_REPLICATE_COUNT)
    ]
    for name, value in compute_exact_values(None).items():
        errors = np.quantile([item[name] for item in replicates], _INTERVAL_LEVELS) - base_values[name]
        estimates[name] = Estimate(float(value), *np.clip(value + errors, 0, 1).tolist())
    return analysis.build_metrics(estimates, np.bincount(labels).astype(float))


def _bin_scores(
    logits: Values,
    labels: NDArray[np.int8],
    edges: Values,
    calibration: LabelCalibration | None,
    reliability_edges: Values | None = None,
) -> tuple[_Analysis, Callable[[Values | None], dict[str, float]]]:
    """Return the analysis, and a function from the rows' weights to the metrics. No logit is below `edges[0]`."""
    cell_indices = labels.astype(int) * (len(edges) + 1) + np.searchsorted(edges, logits, "right")

    def build_curves(weights: Values | None) -> tuple[Values, Values]:
        sums = np.bincount(cell_indices, weights, 2 * len(edges) + 2).reshape(2, -1).cumsum(axis=1, dtype=float)
        return np.pad(sums / sums[:, -1:], ((0, 0), (1, 0))), sums[:, -1]

    def compute_values(weights: Values | None) -> dict[str, float]:
        curves, counts = build_curves(weights)
        return analysis.compute_values(curves, counts[1] / counts.sum(), curves)

    bin_logits, curves = np.append(edges[0], edges), build_curves(None)[0]
    analysis = _Analysis(edges, bin_logits, curves, calibration, is_exact=True, reliability_edges=reliability_edges)
    return analysis, compute_values
