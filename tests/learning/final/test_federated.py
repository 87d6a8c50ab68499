import numpy as np
import pytest
from scipy.special import expit, logit

from benchmarks.report_coverage import Case, compute_true_values, measure_job, summarize_outcomes
from padsum.learning.balancing import build_final_values
from padsum.learning.final.federated import compute_federated_metrics
from padsum.learning.final.fitting import choose_test_thresholds, fit_calibration
from padsum.learning.final.statistic import FinalEvaluation, FinalSum, get_calibration_thresholds
from tests.support.learning import seed_noise


def draw_patients(generator, count, prevalence, separation, spread=1):
    labels = (generator.random((count, 1)) < prevalence).astype(np.int8)
    return 1 + spread * (separation * labels + generator.standard_normal(labels.shape)), labels


def draw_final_evaluation(generator, sizes, prevalence, *distribution, noise_scale=1):
    """The weights and the noise are those of one label at epsilon 8. Prevalences are uneven."""

    def draw_sum(thresholds, max_weight, deviation):
        total = 0
        for size, factor in zip(sizes, np.resize([0.7, 1.3], len(sizes)), strict=True):
            logits, labels = draw_patients(generator, size, prevalence * factor, *distribution)
            total += build_final_values(logits, labels, np.ones(size), max_weight, thresholds)
        values = generator.normal(total, deviation * noise_scale).astype("<f4").tobytes()
        return FinalSum(1, len(sizes), values, deviation * noise_scale, model_format=7)

    validation = draw_sum(get_calibration_thresholds(7)[None], 4, 1.35)
    return FinalEvaluation(1, 1, validation, draw_sum(choose_test_thresholds(validation), 8, 0.95))


@pytest.mark.parametrize(("mean_size", "prevalence", "separation"), [(17, 0.62, 2.1), (300, 0.08, 0.75)])
def test_intervals_cover_the_true_values(mean_size, prevalence, separation):
    generator, rows = np.random.default_rng(0), {}
    population = [item[:, 0] for item in draw_patients(generator, 100_000, 0.5, separation)]
    for _ in range(50):
        sizes = np.repeat(generator.exponential(mean_size, 18).astype(int) + 1, 2)
        final = draw_final_evaluation(generator, sizes, prevalence, separation)
        (metrics,), (calibration,) = compute_federated_metrics(final, [prevalence]), fit_calibration(final)
        for name, value in compute_true_values(
            *population, calibration.assume_prevalence(prevalence), prevalence
        ).items():
            item = metrics.estimates[name]
            rows.setdefault(name, []).append((item.low <= value <= item.high, item.high - item.low))
    assert len(rows) == 8
    for name, items in rows.items():
        is_covered, widths = np.transpose(items)
        assert is_covered.sum() >= 43, name
        assert widths.mean() < 0.2, name


@pytest.fixture(scope="module")
def job_outcomes():
    with seed_noise(np.random.default_rng(0)):
        case = Case(1, 0.2, 0.6, 150, train_count=200, population_count=20_000)
        return [measure_job(case, seed)[0] for seed in range(6)]


def test_whole_jobs_show_their_auc_and_lose_none_to_calibration(job_outcomes):
    for outcome in job_outcomes:
        auc, estimate = outcome.figures["auc"]
        assert estimate.value == pytest.approx(auc, abs=0.06)
        assert estimate.high - estimate.low <= 0.09
        assert outcome.auc_loss == 0
    assert summarize_outcomes(job_outcomes)["auc"][2] <= 0.085


def test_sensitive_threshold_is_never_less_sensitive_than_the_balanced_one():
    """At this separation, the balanced threshold already has a sensitivity of 0.98."""
    (metrics,) = compute_federated_metrics(draw_final_evaluation(np.random.default_rng(0), [100] * 36, 0.3, 4), [0.3])
    assert metrics.thresholds["sensitive"] == metrics.thresholds["balanced"]
    assert metrics.estimates["sensitive_sensitivity"].value == metrics.estimates["balanced_sensitivity"].value


def test_calibration_recovers_the_true_probabilities_and_thresholds():
    (calibration,) = fit_calibration(draw_final_evaluation(np.random.default_rng(0), [500] * 100, 0.2, 2))
    logits = np.linspace(-1, 5, 7)
    assert calibration.compute_probabilities(logits) == pytest.approx(expit(2 * (logits - 2)), abs=0.06)
    probabilities = calibration.assume_prevalence(0.2).compute_probabilities(logits)
    assert probabilities == pytest.approx(expit(2 * (logits - 2) + logit(0.2)), abs=0.06)
    assert calibration.thresholds == pytest.approx((2, 3 - 1.28), abs=0.2)


def test_noisy_curves_give_no_extreme_slope():
    generator = np.random.default_rng(0)
    finals = [draw_final_evaluation(generator, [20] * 20, 0.06, 1.5, 0.5) for _ in range(40)]
    scales = [item.scale for final in finals for item in fit_calibration(final) if item]
    assert len(scales) > 25
    assert max(scales) < 2 * (1.5 / 0.5)


def test_higher_threshold_never_has_the_higher_sensitivity():
    """At this separation, both thresholds nearly coincide."""
    generator = np.random.default_rng(0)
    for _ in range(10):
        (metrics,) = compute_federated_metrics(draw_final_evaluation(generator, [100] * 36, 0.3, 2.56), [0.3])
        lower, higher = sorted(metrics.thresholds, key=metrics.thresholds.get)
        values = {name: item.value for name, item in metrics.estimates.items()}
        assert values[f"{lower}_sensitivity"] >= values[f"{higher}_sensitivity"]
        assert values[f"{lower}_specificity"] <= values[f"{higher}_specificity"]


@pytest.mark.parametrize(("size", "prevalence"), [(0, 0), (100, 0), (100, 0.002)])
def test_label_without_enough_positives_has_no_result(size, prevalence):
    final = draw_final_evaluation(np.random.default_rng(0), [size] * 12, prevalence, 1)
    assert fit_calibration(final) == (None,)
    assert compute_federated_metrics(final, [0.5]) == [None]


def test_figure_that_is_mostly_noise_is_unavailable():
    (metrics,) = compute_federated_metrics(draw_final_evaluation(np.random.default_rng(0), [100] * 36, 0.02, 2), [0.02])
    assert metrics.estimates["auc"] is not None
    assert metrics.estimates["auprc"] is metrics.estimates["brier"] is None


@pytest.mark.parametrize("separation", [1.0, 2.3, 3.2])
def test_area_under_the_roc_curve_is_the_printed_auc(separation):
    generator = np.random.default_rng(0)
    for _ in range(4):
        (metrics,) = compute_federated_metrics(draw_final_evaluation(generator, [25] * 12, 0.5, separation), [0.5])
        false_rates, true_rates = np.transpose([(0, 0), *reversed(metrics.roc)])
        area = np.diff(false_rates) @ (true_rates[:-1] + true_rates[1:]) / 2
        assert area == pytest.approx(metrics.estimates["auc"].value, abs=0.003)


def test_auprc_holds_for_scores_that_saturate():
    """The head's logits are bounded, like these. The sums state the usual noise, but have none."""
    logits, labels = draw_patients(np.random.default_rng(0), 100_000, 0.2, 1.6)
    logits = 3 * np.tanh(logits - 1.3)

    def build_sum(thresholds):
        values = 120 * build_final_values(logits, labels, np.ones(len(labels)), 3, thresholds)
        return FinalSum(1, 120, values.astype("<f4").tobytes(), 0.9, model_format=7)

    validation = build_sum(get_calibration_thresholds(7)[None])
    final = FinalEvaluation(1, 1, validation, build_sum(choose_test_thresholds(validation)))
    (metrics,), (calibration,) = compute_federated_metrics(final, [0.2]), fit_calibration(final)
    expected = compute_true_values(logits[:, 0], labels[:, 0], calibration, 0.2)["auprc"]
    assert metrics.estimates["auprc"].value == pytest.approx(expected, abs=0.04)
