import numpy as np
import pytest

from padsum.masking.layout import Layout
from padsum.scheduling.decisions import RoundResult
from padsum.scheduling.failures import FailureHistory, choose_spare_counts

HOSPITAL_IDS = tuple(range(64))


def create_history(failure_counts):
    failures = FailureHistory()
    for count in failure_counts:
        result = RoundResult(True, HOSPITAL_IDS, HOSPITAL_IDS[:count])
        failures.record_result(Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS), result)
    return failures


def choose_spare_count(failures, total_count=56):
    return int(choose_spare_counts(failures.compute_yields(64, 8), np.array([total_count]))[0])


@pytest.mark.parametrize("rate", [0.02, 0.125, 0.25])
def test_spares_cover_nearly_all_rounds_with_independent_failures(rate):
    counts = np.random.default_rng(1).binomial(64, rate, 300)
    spare_counts = np.array([choose_spare_count(create_history(counts[max(i - 40, 0) : i])) for i in range(40, 300)])

    assert (counts[40:] > spare_counts).mean() <= 0.06
    assert spare_counts.mean() <= np.quantile(counts, 0.99) + 2


def test_rounds_with_few_shares_take_fewer_spares_and_keep_a_stripe():
    failures = create_history([0, 0, 0, 6] * 10)

    assert choose_spare_count(failures, total_count=56) >= 6 > choose_spare_count(failures, total_count=7)
    assert choose_spare_count(create_history([20] * 40), total_count=3) <= 2
