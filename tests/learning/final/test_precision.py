"""The federation's AUPRC, against an exact computation on scores that are not normal."""

import numpy as np
import pytest

from benchmarks.auprc_coverage import measure_report
from padsum.learning.calibration import LabelCalibration


@pytest.mark.parametrize(("deviation", "max_width"), [(0.02, 0.1), (1.0, 0.35)], ids=["exact", "default_noise"])
@pytest.mark.parametrize("name", ["normal", "relu", "cauchy"])
def test_interval_holds_for_scores_with_ties_or_heavy_tails(name, deviation, max_width):
    estimate, expected = measure_report(name, deviation, 0.2, np.random.default_rng(0))
    assert estimate.low <= expected <= estimate.high < estimate.low + max_width


@pytest.mark.parametrize("given", [(), [LabelCalibration(2.0, 118.0, (-59.0, -59.3), 0.5)]], ids=["fitted", "given"])
def test_interval_holds_for_logits_far_from_zero(given):
    estimate, expected = measure_report("far", 0.05, 0.5, np.random.default_rng(0), given)
    assert estimate.low <= expected <= estimate.high < estimate.low + 0.08


def test_interval_is_shown_and_holds_under_the_noise_of_14_labels():
    results = [measure_report("normal", 3.5, 0.5, np.random.default_rng(seed)) for seed in range(4)]
    assert all(estimate.low <= expected <= estimate.high < estimate.low + 0.27 for estimate, expected in results)


def test_interval_holds_for_heavy_tails_under_the_noise_of_14_labels():
    results = [measure_report("cauchy", 3.5, 0.5, np.random.default_rng(seed)) for seed in range(8)]
    assert sum(item is not None and item.low > expected for item, expected in results) <= 1


def test_rare_label_with_ties_has_no_auprc_under_the_noise_of_14_labels():
    results = [measure_report("relu", 3.5, 0.1, np.random.default_rng(seed)) for seed in range(7000, 7020)]
    assert [item for item, _ in results] == [None] * 20


def test_intervals_hold_for_ties_at_the_lowest_shown_prevalence_of_14_labels():
    results = [measure_report("relu", 3.5, 0.22, np.random.default_rng(seed)) for seed in range(7000, 7020)]
    assert sum(item.low <= expected <= item.high for item, expected in results) >= 19


@pytest.mark.parametrize(("deviation", "prevalence"), [(3.5, 0.25), (1.0, 0.1)])
def test_width_of_an_interval_does_not_decide_whether_it_is_shown(deviation, prevalence):
    generator = np.random.default_rng(0)
    results = [measure_report(name, deviation, prevalence, generator) for name in ("relu", "far", "cauchy", "normal")]
    assert all(item is not None and item.low <= expected <= item.high for item, expected in results)
