"""The figures and thresholds of the final rounds, against an exact computation on scores that are not normal."""

import numpy as np
import pytest
from scipy.special import expit

from padsum.learning.balancing import build_final_values
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.final.federated import compute_federated_metrics
from padsum.learning.final.fitting import fit_calibration
from padsum.learning.final.smoothing import compute_covariance_root
from padsum.learning.final.statistic import FinalEvaluation, FinalSum, get_calibration_thresholds
from padsum.learning.head import BuiltinHead
from padsum.learning.model import create_model
from padsum.learning.simulation import Participation, create_contributors, simulate_rounds
from padsum.learning.weights import get_weights
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import NO_PRIVACY, build_dataset, build_job, seed_noise

ROW_COUNT = 40_000
DEFAULT_DEVIATION = 1.35  # With 40 hospitals, one label and epsilon 8.
# From a standard normal value, a uniform one and the label.
DISTRIBUTIONS = {
    "normal": lambda normal, uniform, label: normal + 1.5 * label,
    "narrow": lambda normal, uniform, label: 0.3 * normal + 0.4 * label,
    "subtle": lambda normal, uniform, label: 1.5 * normal - 3 + label * np.where(uniform < 0.25, 0.75, 7.5),
    "skewed": lambda normal, uniform, label: np.where(label, 3 + 2 * np.log(uniform), normal - 2),
    "sigmoid": lambda normal, uniform, label: expit(3 * normal - 4 + label * np.where(uniform < 0.25, 1, 9)),
    "large": lambda normal, uniform, label: 50 * normal - 60 + 70 * label,
}


def draw_logits(name):
    generator, labels = np.random.default_rng(0), (np.arange(ROW_COUNT)[:, None] % 2).astype(np.int8)
    return DISTRIBUTIONS[name](generator.standard_normal(labels.shape), generator.random(labels.shape), labels), labels


def calibrate_logits(logits, labels, deviation, job_count=1):
    values = 40 * build_final_values(logits, labels, np.ones(ROW_COUNT), 3.3, get_calibration_thresholds(7)[None])
    sums = np.random.default_rng(1).normal(values, deviation, (job_count, len(values))).astype("<f4")
    finals = [FinalEvaluation(1, 1, FinalSum(1, 40, item.tobytes(), deviation, model_format=7)) for item in sums]
    return [fit_calibration(final)[0] for final in finals]


@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_sensitive_threshold_reaches_its_target_without_noise(name):
    logits, labels = draw_logits(name)
    (calibration,) = calibrate_logits(logits, labels, 0.0)
    assert 0.895 <= np.mean(logits[labels == 1] >= calibration.thresholds[1]) <= 0.95


@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_sensitive_threshold_mostly_reaches_its_target_under_the_default_noise(name):
    logits, labels = draw_logits(name)
    calibrations = calibrate_logits(logits, labels, DEFAULT_DEVIATION, 40)
    sensitivities = np.array([np.mean(logits[labels == 1] >= item.thresholds[1]) for item in calibrations])
    assert 0.9 <= sensitivities.mean() <= 0.96
    assert np.mean(sensitivities >= 0.9) >= 0.7


@pytest.mark.parametrize(("offset", "min_specificity"), [(-7, 0.5), (-12, 0.3), (12, 0.3)])
def test_sensitive_threshold_of_shifted_logits_does_not_flag_every_image(offset, min_specificity):
    logits, labels = draw_logits("normal")
    (calibration,) = calibrate_logits(logits + offset, labels, 0.0)
    is_flagged = logits + offset >= calibration.thresholds[1]
    assert np.mean(is_flagged[labels == 1]) >= 0.9 and np.mean(~is_flagged[labels == 0]) >= min_specificity


def draw_tied_logits():
    """As from a module that ends in a ReLU: 23% of the positives and 77% of the negatives have a logit of 0."""
    logits, labels = draw_logits("normal")
    return np.maximum(logits - 0.75, 0), labels


def test_sensitive_threshold_includes_positives_that_tie_at_zero():
    logits, labels = draw_tied_logits()
    (calibration,) = calibrate_logits(logits, labels, 0.0)
    assert np.mean(logits[labels == 1] >= calibration.thresholds[1]) >= 0.9


def test_covariance_root_exists_for_a_fit_that_is_a_step():
    jacobian = np.vstack([1e9 * np.random.default_rng(0).standard_normal((3, 30)), np.eye(30)])
    whitened = jacobian @ compute_covariance_root(jacobian)
    assert whitened.T @ whitened == pytest.approx(np.eye(30), abs=1e-4)


def test_job_of_format_6_keeps_the_thresholds_of_0_5_0():
    logits, labels = draw_logits("subtle")
    values = 40 * build_final_values(logits, labels, np.ones(ROW_COUNT), 3.3, get_calibration_thresholds(6)[None])
    (calibration,) = fit_calibration(FinalEvaluation(1, 1, FinalSum(1, 40, values.astype("<f4").tobytes(), 1.35)))
    assert calibration.thresholds == pytest.approx((-1.1167, -1.8021), abs=1e-3)


def test_noise_alone_removes_no_calibration():
    logits, labels = draw_logits("normal")
    assert None not in calibrate_logits(10 * logits - 12, labels, 3 * DEFAULT_DEVIATION, 60)


def test_sensitive_threshold_rarely_flags_every_image_under_strong_noise():
    logits, labels = draw_logits("normal")
    thresholds = [item.thresholds[1] for item in calibrate_logits(logits, labels, 3 * DEFAULT_DEVIATION, 60) if item]
    assert len(thresholds) > 50
    assert np.mean(thresholds < np.quantile(logits[labels == 0], 0.02)) < 0.1


def compute_specificities(name, deviation):
    logits, labels = draw_logits(name)
    calibrations = filter(None, calibrate_logits(logits, labels, deviation, 60))
    return np.array([np.mean(logits[labels == 0] < item.thresholds[1]) for item in calibrations])


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the threshold's margin for the noise ignores the AUC")
@pytest.mark.parametrize(("name", "noise_factor"), [("subtle", 1), ("skewed", 1), ("subtle", 3)])
def test_sensitive_threshold_keeps_the_specificity_that_the_auc_implies(name, noise_factor):
    specificities = compute_specificities(name, noise_factor * DEFAULT_DEVIATION)
    with mark_known_issue():
        assert np.mean(specificities < 0.15) < 0.05


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the threshold's margin is smaller than the noise")
def test_sensitive_threshold_mostly_reaches_its_target_under_the_noise_of_many_labels():
    logits, labels = draw_logits("subtle")
    calibrations = filter(None, calibrate_logits(logits, labels, 3 * DEFAULT_DEVIATION, 60))
    sensitivities = np.array([np.mean(logits[labels == 1] >= item.thresholds[1]) for item in calibrations])
    assert len(sensitivities) > 50
    with mark_known_issue():
        assert np.mean(sensitivities >= 0.9) >= 0.9


def test_logits_below_the_measured_range_get_no_calibration():
    logits, labels = draw_logits("normal")
    assert calibrate_logits(logits - 10_000, labels, 0.0) == [None]


def test_job_with_large_logits_reports_the_figures_of_its_model():
    dataset = build_dataset(600)
    job = build_job(rounds=20, optimizer="adam", learning_rate=1000, privacy=NO_PRIVACY)
    with seed_noise(np.random.default_rng(0)):
        *_, last = simulate_rounds(create_model(job), create_contributors(job, [dataset] * 12), Participation(0))
    weights, progress = get_weights(last.model, best=True), last.model.progress
    validation, test = (
        BuiltinHead(job).compute_logits(weights.parameters, item.features)
        for item in (dataset.validation, dataset.test)
    )
    assert np.mean(test > 37) > 0.2
    (expected_auc,) = compute_exact_auc(validation, dataset.validation.labels)
    assert progress.best_evaluation.mean_auc == pytest.approx(expected_auc, abs=0.001)
    (metrics,) = compute_federated_metrics(progress.final_evaluation, [0.5])
    assert [metrics.estimates["auc"].value] == pytest.approx(compute_exact_auc(test, dataset.test.labels), abs=0.001)
    for name, threshold in zip(("balanced", "sensitive"), weights.calibration[0].thresholds, strict=True):
        expected = np.mean(test[dataset.test.labels == 1] >= threshold)
        assert metrics.estimates[f"{name}_sensitivity"].value == pytest.approx(expected, abs=0.005)


@pytest.mark.parametrize("deviation", [DEFAULT_DEVIATION, 3 * DEFAULT_DEVIATION])
def test_sensitive_threshold_rarely_flags_every_image_after_a_sigmoid(deviation):
    logits, labels = draw_logits("sigmoid")
    thresholds = [item.thresholds[1] for item in calibrate_logits(logits, labels, deviation, 60) if item]
    assert np.mean(thresholds < np.quantile(logits[labels == 0], 0.02)) < 0.1


@pytest.mark.parametrize("deviation", [0.0, DEFAULT_DEVIATION, 3 * DEFAULT_DEVIATION])
@pytest.mark.parametrize(
    ("squash", "scale", "offset"), [(np.tanh, 1.5, -2), (np.tanh, 0.75, -2.5), (expit, 1.5, -5), (expit, 3, -4)]
)
def test_sensitive_threshold_of_squashed_scores_keeps_both_rates(squash, scale, offset, deviation):
    """A sensitivity of exactly 0.9 has a specificity of 0.59."""
    logits, labels = draw_logits("normal")
    scores = squash(scale * logits + offset).astype(np.float32)
    thresholds = [item.thresholds[1] for item in calibrate_logits(scores, labels, deviation, 30 if deviation else 1)]
    sensitivities = np.array([np.mean(scores[labels == 1] >= item) for item in thresholds])
    specificities = np.array([np.mean(scores[labels == 0] < item) for item in thresholds])
    assert sensitivities.mean() >= 0.9 and specificities.mean() >= 0.2
    assert np.mean(specificities < 0.02) < 0.1
