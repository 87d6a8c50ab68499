import numpy as np
import pytest
from scipy.stats import mannwhitneyu

from padsum.learning.balancing import build_evaluation_values
from padsum.learning.evaluation import (
    Evaluation,
    LabelResult,
    compute_exact_auc,
    compute_label_results,
)


def build_scores(count):
    """Label 1 has no positives, and label 2 is missing from half of the records."""
    generator = np.random.default_rng(0)
    labels = (generator.random((count, 3)) < 0.3).astype(np.int8)
    scores = 1 / (1 + np.exp(-generator.normal(labels * 3 - 2, 2)))
    labels[:, 1] = 0
    labels[::2, 2] = -1
    return scores, labels


def test_exact_auc_counts_ties_as_half():
    scores, labels = build_scores(300)
    scores = scores.round(1)
    positives, negatives = (scores[labels[:, 2] == value, 2] for value in (1, 0))
    expected_auc = mannwhitneyu(positives, negatives).statistic / (len(positives) * len(negatives))
    assert compute_exact_auc(scores, labels)[1:] == [None, pytest.approx(expected_auc)]


def test_summed_values_give_the_weighted_mean_of_the_hospitals_aucs():
    scores, labels = build_scores(2000)
    parts = [(scores[rows], labels[rows]) for rows in (slice(700), slice(700, None))]
    results = compute_label_results(sum(build_evaluation_values(*part, np.ones(len(part[0])), 8) for part in parts), 0)
    first, second = (compute_exact_auc(*part) for part in parts)
    expected_aucs = [(first[0] + second[0]) / 2, None, (first[2] + second[2]) / 2]
    assert [result.auc for result in results] == pytest.approx(expected_aucs)
    assert (results[2].positive_count, results[2].negative_count) == pytest.approx((16, 16))


def test_noisy_auc_is_unbiased_and_has_the_reported_error():
    scores, labels = build_scores(2000)
    total, generator = build_evaluation_values(scores, labels, np.ones(2000), 250), np.random.default_rng(1)
    results = [compute_label_results(total + generator.normal(0, 4, len(total)), 4) for _ in range(400)]
    aucs = [result[0].auc for result in results]
    assert np.mean(aucs) == pytest.approx(compute_exact_auc(scores, labels)[0], abs=0.005)
    assert np.mean([result[0].standard_error for result in results]) == pytest.approx(np.std(aucs), rel=0.25)
    assert all(result[1].auc is None for result in results)


def build_evaluation(*results):
    return Evaluation(1, 1, 14, 0.0, tuple(LabelResult(auc, error, 100, 100) for auc, error in results))


@pytest.mark.parametrize(
    ("results", "expected_text"),
    [
        ([(1.0, 0.05)] + [(None, 0)] * 13, "unavailable"),
        ([(0.817, 0.758)], "unavailable"),
        ([(0.9, 0.03)], "0.900 +- 0.030"),
        ([(0.8, 0.12)] * 9 + [(None, 0)] * 5, "0.800 +- 0.040 over 9 of 14 labels"),
    ],
)
def test_mean_that_is_mostly_noise_is_undefined(results, expected_text):
    evaluation = build_evaluation(*results)
    assert evaluation.format_mean_auc() == expected_text
    assert (evaluation.mean_auc is None) == (expected_text == "unavailable")


def test_evaluations_are_compared_on_their_common_labels():
    earlier, later = build_evaluation((0.9, 0.01), (None, 0)), build_evaluation((0.92, 0.01), (0.6, 0.01))
    assert later.compute_advantage(earlier) == pytest.approx(2**0.5)
