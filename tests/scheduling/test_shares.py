import numpy as np
import pytest

from padsum.scheduling.shares import compute_served_fractions


def compute_fractions(loads, weights, rates):
    sparse_loads = [(np.flatnonzero(load), np.array(load, float)[np.flatnonzero(load)]) for load in loads]
    return compute_served_fractions(sparse_loads, np.array(weights, float), np.array(rates, float))


@pytest.mark.parametrize(
    ("loads", "weights", "expected_fractions"),
    [
        ([[6, 0], [4, 0], [0, 0]], [1, 1, 1], [1, 1, 1]),
        ([[1, 0], [30, 0], [30, 0]], [1, 1, 2], [1, 0.1, 0.2]),
        ([[20, 0], [20, 0], [0, 9]], [1, 1, 1], [0.25, 0.25, 1]),
        ([[10, 10], [20, 0], [0, 20]], [2, 1, 1], [0.5, 0.25, 0.25]),
    ],
)
def test_known_shares_of_two_pools(loads, weights, expected_fractions):
    assert compute_fractions(loads, weights, [10, 10]) == pytest.approx(expected_fractions)


@pytest.mark.parametrize("seed", range(10))
def test_each_job_below_its_load_has_the_highest_level_on_an_exhausted_pool(seed):
    generator = np.random.default_rng(seed)
    loads = generator.lognormal(size=(12, 8)) * (generator.random((12, 8)) < 0.4)
    weights, rates = generator.uniform(1, 4, 12), generator.uniform(2, 8, 8)
    fractions = compute_fractions(loads, weights, rates)

    used_rates, levels = fractions @ loads, fractions * loads.sum(axis=1) / weights
    assert (used_rates <= rates + 1e-9).all()
    is_highest = (loads > 0) & (levels[:, None] >= (levels[:, None] * (loads > 0)).max(axis=0) - 1e-9)
    assert (is_highest & (used_rates >= rates - 1e-9)).any(axis=1)[fractions < 1].all()
    assert fractions.min() < 1
