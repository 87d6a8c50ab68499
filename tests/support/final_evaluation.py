"""Simulated final evaluations of scores with a known distribution."""

from collections import defaultdict

import numpy as np
from scipy import special, stats

from padsum.learning.final.fitting import choose_test_thresholds, fit_calibration
from padsum.learning.final.metrics import compute_federated_metrics
from padsum.learning.final.statistic import CALIBRATION_THRESHOLDS, FinalSum, build_rows
from padsum.learning.final.weighting import weight_rows


def draw_sum(generator, sizes, prevalence, separation, thresholds, max_weight, deviation):
    """Logits are normal, with mean 1 for negatives and 1 + `separation` for positives. Prevalences are uneven."""
    total = 0
    for size, factor in zip(sizes, np.resize([0.7, 1.3], len(sizes)), strict=True):
        labels = (generator.random((size, 1)) < prevalence * factor).astype(np.int8)
        scores = special.expit(1 + separation * labels + generator.standard_normal(labels.shape))
        total += weight_rows(build_rows(scores, labels, np.ones(size), thresholds), max_weight)
    return FinalSum(1, len(sizes), generator.normal(total, deviation).astype("<f4").tobytes(), deviation)


def measure_intervals(trial_count, mean_size, prevalence, separation, label_count=1):
    """Return by metric a row per trial: whether its interval covers the true value, its width, and that value.

    The noise and the weights are those of one of `label_count` labels at epsilon 8.
    """
    generator, results, scale = np.random.default_rng(0), defaultdict(list), label_count**0.5
    logits, step = np.linspace(-6, 14, 4001, retstep=True)
    classes = stats.norm(1), stats.norm(1 + separation)
    for _ in range(trial_count):
        sizes = np.repeat(generator.exponential(mean_size, 18).astype(int) + 1, 2)
        population = generator, sizes, prevalence, separation
        validation = draw_sum(*population, CALIBRATION_THRESHOLDS[None], 10 * scale, 1.35 * scale)
        test = draw_sum(*population, choose_test_thresholds(validation), 25 * scale, 0.95 * scale)
        (calibration,), (metrics,) = fit_calibration(validation), compute_federated_metrics(validation, test)
        if calibration is None or metrics is None:
            continue
        negatives, positives = (
            classes[0].pdf(logits) * step * (1 - prevalence),
            classes[1].pdf(logits) * step * prevalence,
        )
        probabilities = calibration.compute_probabilities(logits)
        odds = classes[1].sf(logits) * prevalence / (classes[0].sf(logits) * (1 - prevalence))
        expected = {
            "auc": special.ndtr(separation / 2**0.5),
            "auprc": positives @ (odds / (1 + odds)) / prevalence,
            "prevalence": prevalence,
            "mean_probability": (negatives + positives) @ probabilities,
            "brier": negatives @ probabilities**2 + positives @ (1 - probabilities) ** 2,
        }
        for name, threshold in zip(metrics.thresholds, calibration.thresholds, strict=True):
            expected |= {
                f"{name}_sensitivity": classes[1].sf(threshold),
                f"{name}_specificity": classes[0].cdf(threshold),
            }
        for name, item in metrics.estimates.items():
            results[name].append((item.low <= expected[name] <= item.high, item.high - item.low, expected[name]))
    return {name: np.array(rows) for name, rows in results.items()}
