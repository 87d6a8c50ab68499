import numpy as np
import pytest
from scipy.special import expit, logit

from padsum.datasets.dataset import Examples
from padsum.learning.calibration import LabelCalibration
from padsum.learning.final.fitting import choose_test_thresholds, fit_calibration
from padsum.learning.final.metrics import compute_exact_metrics, compute_federated_metrics
from padsum.learning.final.statistic import CALIBRATION_THRESHOLDS
from tests.support.final_evaluation import draw_sum, measure_intervals


@pytest.mark.parametrize("case", [(17, 0.62, 2.1, 1), (300, 0.08, 0.75, 14)])
def test_intervals_cover_the_true_values(case):
    results = measure_intervals(50, *case)
    assert len(results) == 9
    for name, rows in results.items():
        assert rows[:, 0].sum() >= 43, name
        assert rows[:, 1].mean() < 0.2, name


def test_calibration_recovers_the_true_probabilities_and_thresholds():
    validation = draw_sum(np.random.default_rng(0), [500] * 36, 0.2, 2, CALIBRATION_THRESHOLDS[None], 10, 1.35)
    (calibration,), logits = fit_calibration(validation), np.linspace(-1, 5, 7)
    assert calibration.compute_probabilities(logits) == pytest.approx(expit(2 * (logits - 2) + logit(0.2)), abs=0.06)
    assert calibration.thresholds == pytest.approx((2, 3 - 1.28), abs=0.2)


@pytest.mark.parametrize("sizes", [[0] * 12, [100] * 12])
def test_label_without_positives_has_no_result(sizes):
    population = np.random.default_rng(0), sizes, 0, 1
    validation = draw_sum(*population, CALIBRATION_THRESHOLDS[None], 10, 1.35)
    assert fit_calibration(validation) == (None,)
    assert compute_federated_metrics(validation, draw_sum(*population, choose_test_thresholds(validation), 25, 1)) == [
        None
    ]


def test_exact_metrics_with_ties_and_a_missing_label():
    scores, labels = np.array([[0.1, 0.4, 0.4, 0.35, 0.8, 0.9]]).T, np.int8([[0, 0, 1, 1, 1, -1]]).T
    (metrics,) = compute_exact_metrics(scores, Examples(scores, labels), [LabelCalibration(1, 0, (0.0, -1.0))])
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


def test_copies_of_a_patients_image_do_not_narrow_the_exact_intervals():
    scores = np.random.default_rng(0).random((100, 1))
    examples = Examples(scores, np.int8(np.arange(100)[:, None] % 2), np.arange(100))
    copies = examples.select_rows(np.repeat(np.arange(100), 4))
    single, repeated = (
        compute_exact_metrics(item.features, item, ())[0].estimates["auc"] for item in (examples, copies)
    )
    assert repeated.high - repeated.low == pytest.approx(single.high - single.low)
