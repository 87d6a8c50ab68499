"""Test metrics with 95% intervals from the federation's noisy sums. See journal/decisions/balanced-statistics.md."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace
from scipy import special  # type: ignore[import-untyped]

from padsum.learning.calibration import OPERATING_POINT_NAMES, Calibration, LabelCalibration
from padsum.learning.evaluation import MAX_STANDARD_ERROR
from padsum.learning.final import fitting, unbalanced
from padsum.learning.final.curves import NoisyCurves, Values, accumulate_masses, decode_balanced_rows, merge_thresholds
from padsum.learning.final.metrics import (
    INTERVAL_LEVELS,
    REPLICATE_COUNT,
    Estimate,
    LabelAnalysis,
    LabelMetrics,
    build_roc,
    compute_auprc,
)
from padsum.learning.final.precision import RocPosterior
from padsum.learning.final.smoothing import SmoothCurves, build_curves
from padsum.learning.final.statistic import FinalEvaluation

_NORMAL_QUANTILE: Final = 1.96
_MAX_WIDTH: Final = 2 * _NORMAL_QUANTILE * MAX_STANDARD_ERROR  # A wider interval is mostly noise.
# As in the Agresti-Coull interval: without them, a class with no observed error would get an interval of no width.
_PSEUDO_PATIENT_COUNT: Final = 3
_TAIL_MARGIN: Final = 0.07  # The mean of a normal tail beyond the outer threshold, over the range of the thresholds.
_BUMP_DEVIATION: Final = 0.2
_GRID: Final = np.linspace(0, 1, 10_001)
_REFERENCE_AUCS: Final = np.linspace(0.5, 0.99, 50)
_REFERENCE_PROBITS: Final = np.linspace(-8, 8, 161)


def compute_federated_metrics(
    final: FinalEvaluation, prevalences: Sequence[float], given_calibration: Calibration = ()
) -> list[LabelMetrics | None]:
    """Return None for a label whose AUC is mostly noise. `final` must have a test sum.

    Without `given_calibration`, the model has the one that is fitted to the validation sum.
    """
    if final.test is None:
        raise ValueError("final.test is None")
    if final.test.is_auc_only:
        aucs = zip(final.test.estimate_aucs(), prevalences, strict=True)
        return [_build_auc_metrics(Estimate(*auc), prevalence) if auc else None for auc, prevalence in aucs]
    if final.test.is_balanced:
        thresholds = list(fitting.choose_test_thresholds(final.validation, given_calibration))
    else:
        thresholds = [item for item, _ in unbalanced.choose_test_thresholds(final.validation)]
    calibrations = given_calibration or fitting.fit_calibration(final)
    items = zip(fitting.decode_curves(final.test), thresholds, calibrations, prevalences, strict=True)
    return [
        _analyze_curves(curves, edges, calibration, prevalence, bool(final.test.model_format)) if curves else None
        for curves, edges, calibration, prevalence in items
    ]


def _build_auc_metrics(auc: Estimate, prevalence: float) -> LabelMetrics:
    estimates: dict[str, Estimate | None] = dict.fromkeys(("auprc", "mean_probability", "brier"))
    estimates |= {"auc": auc, "prevalence": Estimate(prevalence, prevalence, prevalence)}
    return LabelMetrics(estimates, {}, [], [], 0.0, 0.0, prevalence)


def compute_subgroup_metrics(
    final: FinalEvaluation, given_calibration: Calibration = ()
) -> list[dict[str, dict[str, Estimate | None]]]:
    """Return per label, by group, the AUC and the rates at the model's thresholds. One that is mostly noise is None."""
    if final.test is None or (group_sum := final.test.subgroups) is None:
        return []
    rows, deviations = group_sum.decode_rows()
    return [
        {
            name: _analyze_group(curves, calibration)
            for name, curves in zip(
                group_sum.group_names, decode_balanced_rows(rows[:, index], deviations), strict=True
            )
        }
        for index, calibration in enumerate(given_calibration or fitting.fit_calibration(final))
    ]


def _analyze_group(curves: NoisyCurves | None, calibration: LabelCalibration | None) -> dict[str, Estimate | None]:
    point_names = OPERATING_POINT_NAMES if calibration else ()
    names = [f"{name}_{kind}" for kind in ("specificity", "sensitivity") for name in point_names]
    if curves is None or curves.auc is None:
        return dict.fromkeys(["auc", *names])
    rates = dict(zip(names, [*curves.shares[0], *(1 - curves.shares[1])], strict=False))
    estimates = {"auc": _estimate_auc(curves, curves.auc)} | {
        name: _estimate_mean(curves, rate, curves.share_deviations[0], _GRID * (1 - _GRID))
        for name, rate in _order_operating_points(rates, calibration).items()
    }
    return {name: item if item.high - item.low <= _MAX_WIDTH else None for name, item in estimates.items()}


def _estimate_auc(curves: NoisyCurves, auc: float) -> Estimate:
    # The larger of the two terms of Hanley and McNeil's variance (Radiology 143, 1982).
    farther = np.maximum(_GRID, 1 - _GRID)
    return _estimate_mean(curves, auc, curves.auc_deviation, farther**2 * (1 - farther) / (1 + farther))


def _estimate_mean(curves: NoisyCurves, value: float, deviation: float, patient_variances: Values) -> Estimate:
    """Return the means that the measured `value` is within 1.96 deviations of, as Wilson's and Fieller's intervals do.

    `patient_variances` are those of one patient's term, for each mean in _GRID.
    """
    value = min(max(float(value), 0.0), 1.0)
    noise_variance = deviation**2 + ((_GRID - 0.5) * curves.weight_deviation) ** 2
    radii = _NORMAL_QUANTILE * np.sqrt(patient_variances / curves.effective_counts[0] + noise_variance) + _GRID[1]
    plausible = _GRID[np.abs(_GRID - value) <= radii]
    return Estimate(value, min(float(plausible[0]), value), max(float(plausible[-1]), value))


def _analyze_curves(
    curves: NoisyCurves,
    thresholds: Values,
    calibration: LabelCalibration | None,
    prevalence: float,
    has_wilson_rates: bool,
) -> LabelMetrics | None:
    """Before model format 7, the rates keep the bootstrap intervals that their reports have shown."""
    calibration = calibration and calibration.assume_prevalence(prevalence)
    edges = np.unique(thresholds)
    margin = _TAIL_MARGIN * (edges[-1] - edges[0])
    bin_logits = np.concatenate([edges[:1] - margin, (edges[:-1] + edges[1:]) / 2, edges[-1:] + margin])
    base_curves, counts = SmoothCurves(curves, thresholds, _BUMP_DEVIATION).get_mode(), curves.effective_counts
    posterior = RocPosterior(curves, thresholds)
    analysis = LabelAnalysis(edges, bin_logits, posterior.compute_curves(), calibration)
    values = analysis.compute_linear_values(merge_thresholds(curves.shares, thresholds), prevalence)
    radii = _compute_linear_radii(analysis, curves, base_curves, thresholds, prevalence)
    intervals = {
        name: (min(max(value, 0), 1), min(value, 1) - radii[name], max(value, 0) + radii[name])
        for name, value in _order_operating_points(values, calibration).items()
    }
    if calibration and has_wilson_rates:
        for point_name, threshold in zip(OPERATING_POINT_NAMES, calibration.thresholds, strict=True):
            deviation = curves.share_deviations[0] / np.sqrt(np.count_nonzero(thresholds == threshold) or 1)
            for name in (f"{point_name}_sensitivity", f"{point_name}_specificity"):
                rate = _estimate_mean(curves, intervals[name][0], deviation, _GRID * (1 - _GRID))
                intervals[name] = rate.value, rate.low, rate.high
    intervals["auprc"] = _build_interval(*posterior.estimate_auprc(prevalence), counts)
    ratios = _estimate_ratios(analysis, posterior, prevalence, counts)
    intervals |= ratios
    widths = {name: high - low for name, (_, low, high) in intervals.items()}
    if curves.auc is not None:
        widths["auprc"] = _compute_auprc_spread(curves, prevalence)
    estimates: dict[str, Estimate | None] = {
        name: Estimate(*np.clip(interval, 0, 1).tolist()) if widths[name] <= _get_max_width(name, prevalence) else None
        for name, interval in intervals.items()
    }
    estimates["prevalence"] = Estimate(prevalence, prevalence, prevalence)
    if curves.auc is not None:
        estimates["auc"] = _estimate_auc(curves, curves.auc)
    if (auc := estimates["auc"]) is None or auc.high - auc.low > _MAX_WIDTH:
        return None
    # The AUC and the shares have independent noise, so a free fit would contradict the printed AUC.
    roc = build_roc(SmoothCurves(curves, thresholds, _BUMP_DEVIATION, auc.value).get_mode())
    return replace(analysis.build_metrics(estimates, counts, prevalence), roc=roc)


def _compute_auprc_spread(curves: NoisyCurves, prevalence: float) -> float:
    """Return the widest range of AUPRCs that an AUC's interval can span at this noise, for normal scores.

    It ignores the measured scores. Under strong noise, the narrow ones among the AUPRC's own intervals are those that
    the noise has distorted, so a choice by their width would show mostly the misses.
    """

    def compute_normal_auprc(auc: float) -> float:
        separation = np.sqrt(2) * special.ndtri(np.clip(auc, _GRID[1], _GRID[-2]))
        return compute_auprc(build_curves(_REFERENCE_PROBITS + np.outer([0.5, -0.5], separation)), prevalence)

    aucs = (_estimate_auc(curves, auc) for auc in _REFERENCE_AUCS)
    return max(compute_normal_auprc(item.high) - compute_normal_auprc(item.low) for item in aucs)


def _compute_linear_radii(
    analysis: LabelAnalysis, curves: NoisyCurves, base_curves: Values, thresholds: Values, prevalence: float
) -> dict[str, float]:
    """A parametric bootstrap: draw new patients from `base_curves`, and new noise."""
    edge_indices, counts = np.unique(thresholds, return_inverse=True)[1], curves.effective_counts
    masses = np.diff(base_curves) * counts[:, None] + _PSEUDO_PATIENT_COUNT * np.diff(base_curves).mean(axis=0)
    masses /= masses.sum(axis=1, keepdims=True)
    true_values = analysis.compute_linear_values(accumulate_masses(masses), prevalence)
    generator, sizes, errors = np.random.default_rng(0), np.ceil(counts).astype(int), []
    for _ in range(REPLICATE_COUNT):
        sample = (generator.multinomial(sizes, masses).cumsum(axis=1) / sizes[:, None])[:, edge_indices]
        sample += curves.share_deviations[:, None] * generator.standard_normal(sample.shape)
        sample = 0.5 + (sample - 0.5) * np.exp(curves.weight_deviation * generator.standard_normal())
        values = analysis.compute_linear_values(merge_thresholds(sample, thresholds), prevalence)
        errors.append([values[name] - value for name, value in true_values.items()])
    # Errors are skewed near 0 and 1, so the longer side counts for both.
    return dict(
        zip(true_values, np.abs(np.quantile(errors, INTERVAL_LEVELS, axis=0)).max(axis=0).tolist(), strict=True)
    )


def _estimate_ratios(
    analysis: LabelAnalysis, posterior: RocPosterior, prevalence: float, counts: Values
) -> dict[str, tuple[float, float, float]]:
    """Return the value and interval of each reliability bin's share of positives."""
    replicates = [[analysis.compute_ratios(curves, prevalence) for curves in row] for row in posterior.draw_curves()]
    return {
        name: _build_interval(value, np.array([[item[name] for item in row] for row in replicates]), counts)
        for name, value in analysis.compute_ratios(posterior.compute_curves(), prevalence).items()
    }


def _build_interval(value: float, replicates: Values, counts: Values) -> tuple[float, float, float]:
    """Return `value` and the limits of the union of the intervals of each row of `replicates`.

    No smooth curve has a share of exactly 0 or 1, so each limit allows for one more patient.
    """
    lows, highs = np.quantile(replicates, INTERVAL_LEVELS, axis=1)
    margin = 1 / float(counts.sum())
    return value, min(float(lows.min()), value) - margin, max(float(highs.max()), value) + margin


def _get_max_width(name: str, prevalence: float) -> float:
    """A constant probability has the Brier score prevalence * (1 - prevalence), which sets the scale of two metrics."""
    return min(2 * prevalence * (1 - prevalence), _MAX_WIDTH) if name in ("brier", "mean_probability") else _MAX_WIDTH


def _order_operating_points(values: dict[str, float], calibration: LabelCalibration | None) -> dict[str, float]:
    """Average two estimates if noise gave the higher threshold the higher sensitivity, or the lower specificity."""
    if calibration is None:
        return values
    lower, higher = (name for _, name in sorted(zip(calibration.thresholds, OPERATING_POINT_NAMES, strict=True)))
    ordered = dict(values)
    for first, second in (
        (f"{higher}_sensitivity", f"{lower}_sensitivity"),
        (f"{lower}_specificity", f"{higher}_specificity"),
    ):
        if values[first] > values[second]:
            ordered[first] = ordered[second] = (values[first] + values[second]) / 2
    return ordered
