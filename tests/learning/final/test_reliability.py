"""The federation's reliability diagram, against exact shares of positives."""

from unittest import mock

import numpy as np
import pytest

from benchmarks.auprc_coverage import draw_evaluation, draw_logits
from padsum.learning.final.federated import compute_federated_metrics
from padsum.learning.final.metrics import LabelAnalysis

PREVALENCE = 0.25


def measure_bins(name, deviation, seed):
    """Return each bin's estimate, which may be None, and its exact share."""
    final, build_metrics, estimates = (
        draw_evaluation(name, deviation, np.random.default_rng(seed)),
        LabelAnalysis.build_metrics,
        {},
    )

    def record_estimates(analysis, all_estimates, *arguments):
        estimates.update(all_estimates)
        return build_metrics(analysis, all_estimates, *arguments)

    with mock.patch.object(LabelAnalysis, "build_metrics", autospec=True, side_effect=record_estimates) as spy:
        compute_federated_metrics(final, [PREVALENCE])
    logits, labels = draw_logits(name, 200_000, np.random.default_rng(1))
    indices = np.searchsorted(spy.call_args.args[0].reliability_edges, logits, "right")
    weights = np.where(labels, PREVALENCE, 1 - PREVALENCE)
    return [
        (estimates[str(index)], np.average(labels[indices == index], weights=weights[indices == index]))
        for index in np.unique(indices)
    ]


@pytest.mark.parametrize("name", ["normal", "sigmoid", "relu"])
def test_intervals_hold_for_crowded_or_tied_scores(name):
    bins = measure_bins(name, 0.05, 0)
    assert len(bins) >= 4
    assert all(share.low <= expected <= share.high < share.low + 0.2 for share, expected in bins)


def test_intervals_hold_for_two_kinds_of_positives_under_the_default_noise():
    bins = [item for seed in range(100, 108) for item in measure_bins("subtle", 1.0, seed) if item[0]]
    assert len(bins) >= 30
    assert np.mean([share.low <= expected <= share.high for share, expected in bins]) >= 0.92
