import numpy as np
import pytest
from scipy.special import logit
from scipy.stats import binomtest

from padsum.datasets.dataset import Examples
from padsum.learning.calibration import LabelCalibration
from padsum.learning.final.metrics import compute_exact_metrics


def test_exact_metrics_with_ties_and_a_missing_label():
    scores, labels = np.array([[0.1, 0.4, 0.4, 0.35, 0.8, 0.9]]).T, np.int8([[0, 0, 1, 1, 1, -1]]).T
    (metrics,) = compute_exact_metrics(
        logit(scores), Examples(scores, labels), [LabelCalibration(1, 0, (0.0, -1.0), 0.6)]
    )
    assert {name: item.value for name, item in metrics.estimates.items()} == pytest.approx(
        {
            "auc": 4.5 / 6,
            "auprc": (1 + 2 / 3 + 3 / 4) / 3,
            "prevalence": 0.6,
            "mean_probability": 0.41,
            "brier": np.mean((scores - labels)[:5] ** 2),
            "balanced_sensitivity": 1 / 3,
            "balanced_specificity": 1,
            "sensitive_sensitivity": 1,
            "sensitive_specificity": 0.5,
        }
    )


@pytest.mark.parametrize("error_count", [0, 1, 4])
def test_sensitivity_of_few_positives_has_the_interval_of_clopper_and_pearson(error_count):
    logits = np.concatenate([np.linspace(-3, -1, 40 + error_count), np.linspace(1, 3, 12 - error_count)])[:, None]
    examples = Examples(logits, np.int8(np.arange(52)[:, None] >= 40))
    (metrics,) = compute_exact_metrics(logits, examples, [LabelCalibration(1, 0, (0, -0.5), 0.5)])
    estimate, expected = metrics.estimates["balanced_sensitivity"], binomtest(12 - error_count, 12).proportion_ci()
    assert (estimate.low, estimate.high) == pytest.approx(expected, abs=0.04)
    assert metrics.estimates["auc"].low < 0.9


def test_copies_of_a_patients_image_do_not_narrow_the_exact_intervals():
    scores = np.random.default_rng(0).random((100, 1))
    examples = Examples(scores, np.int8(np.arange(100)[:, None] % 2), np.arange(100))
    copies = examples.select_rows(np.repeat(np.arange(100), 4))
    single, repeated = (
        compute_exact_metrics(logit(item.features), item, ())[0].estimates["auc"] for item in (examples, copies)
    )
    assert repeated.high - repeated.low == pytest.approx(single.high - single.low)


def test_stated_prevalence_gives_the_metrics_of_a_split_that_has_it():
    scores = np.random.default_rng(0).random((60, 1))
    examples, calibration = (
        Examples(scores, np.int8(np.arange(60)[:, None] < 30)),
        [LabelCalibration(2, 0, (0, -1), 0.5)],
    )
    rare = examples.select_rows(np.repeat(np.arange(60), [1] * 30 + [4] * 30))
    (stated,) = compute_exact_metrics(logit(scores), examples, calibration, [0.2])
    (measured,) = compute_exact_metrics(logit(rare.features), rare, calibration)
    assert stated.assumed_prevalence == measured.assumed_prevalence == 0.2
    for name, estimate in measured.estimates.items():
        assert stated.estimates[name].value == pytest.approx(estimate.value), name
