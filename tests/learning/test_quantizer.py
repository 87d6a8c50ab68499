import math
from functools import reduce

import numpy as np
import pytest
from scipy.stats import chisquare, norm

from padsum.errors import PadsumError
from padsum.learning.job import MAX_EPSILON
from padsum.learning.privacy.noise import NoiseSource
from padsum.learning.quantizer import (
    ALIASING_ERROR,
    CLIP_SYMBOL_COUNT,
    TAIL_DEVIATIONS,
    Quantizer,
    get_min_noise_steps,
    get_shared_step,
)


@pytest.fixture
def source():
    return NoiseSource(bytes(range(32)))


@pytest.mark.parametrize("bound", [127, 7, 1])
def test_stochastic_rounding_is_unbiased_and_bounded(bound, source):
    quantizer = Quantizer(0.5, bound, 0, 10, counts_clipping=False)
    symbols = quantizer.quantize(np.repeat([-0.35, 0.1, 1e9, -1e9], 50_000), source).reshape(4, -1)
    assert symbols.mean(axis=1) == pytest.approx([-0.7, 0.2, bound, -bound], abs=0.01)


@pytest.mark.parametrize("honest_count", [2, 10, 28, 1000])
@pytest.mark.parametrize("step_factor", [1, 3])
def test_honest_participants_supply_the_whole_noise(honest_count, step_factor, source):
    quantizer = Quantizer(get_shared_step(5, honest_count) * step_factor, 127, 5, honest_count, counts_clipping=True)
    symbols = quantizer.quantize(np.full(100_000, 1e6), source)[:-CLIP_SYMBOL_COUNT]
    deviation = math.sqrt((symbols.var() - 1 / 12) * honest_count) * quantizer.step
    assert deviation == pytest.approx(5 * step_factor, rel=0.01)
    assert symbols.max() < 127


def test_shared_noise_refuses_a_step_that_leaves_no_room(source):
    with pytest.raises(PadsumError, match=r"step=0\.01 is too small"):
        Quantizer(0.01, 127, 5, 10, False).quantize(np.zeros(9), source)


def test_each_hospital_adds_the_whole_noise_at_four_bits(source):
    assert Quantizer(3, 7, 5, 1, False).quantize(np.zeros(100_000), source).std() * 3 > 5


def compute_aliasing_bound(honest_count, steps):
    """The series of docs/privacy-proofs.md, over the number of nonzero entries of a dual lattice vector."""
    bound = 0.0
    for count in range(1, honest_count):
        exponent = -2 * math.pi**2 * steps**2 * max(1 - count / honest_count, 0.5)
        log_term = math.log(2) + exponent - math.log1p(-math.exp(exponent))
        bound += math.exp(math.log(math.comb(honest_count, count)) + count * log_term)
    return bound


@pytest.mark.parametrize("honest_count", [*range(2, 42), 100, 392, 992, 3000])
def test_noise_steps_meet_the_aliasing_bound(honest_count):
    assert compute_aliasing_bound(honest_count, get_min_noise_steps(honest_count)) <= ALIASING_ERROR


@pytest.mark.parametrize(("honest_count", "steps"), [(2, 0.7), (2, 1.2), (3, 1.0), (10, 0.8), (28, 0.9)])
def test_aliasing_bound_holds_and_is_tight_where_float64_can_show_it(honest_count, steps):
    edges = np.arange(-20, 22) - 0.5

    def compute_distribution(values):
        distributions = (
            np.where(edges[1:] < value, np.diff(norm.cdf(edges, value, steps)), -np.diff(norm.sf(edges, value, steps)))
            for value in values
        )
        return reduce(np.convolve, distributions)

    expected = compute_distribution(np.zeros(honest_count))
    is_compared, errors = expected > 1e-30, []
    for values in np.random.default_rng(0).uniform(-1, 1, (30, honest_count)):
        errors.append(
            np.abs(compute_distribution(values - values.mean())[is_compared] / expected[is_compared] - 1).max()
        )
    bound = compute_aliasing_bound(honest_count, steps)
    assert bound / 3 < max(errors) <= (1 + bound) / (1 - bound) - 1


@pytest.mark.parametrize("honest_count", [2, 10, 28])
@pytest.mark.parametrize("offset", [0, 0.5, 40.25])
def test_sampled_sum_has_the_distribution_of_a_sum_of_zeros(honest_count, offset, source):
    quantizer, count = Quantizer(1.0, 127, 1e-3, honest_count, counts_clipping=False), 400_000
    rows = (quantizer.quantize(np.full(count, offset * (-1) ** index), source) for index in range(honest_count))
    total = sum(row.astype(int) for row in rows)
    single = np.diff(norm.cdf(np.arange(-20, 22) - 0.5, 0, quantizer.noise_steps))
    expected = reduce(np.convolve, [single] * honest_count) * count
    observed = np.bincount(total + 20 * honest_count, minlength=len(expected))
    bins = (np.append(item[expected > 10], item[expected <= 10].sum()) for item in (observed, expected))
    assert chisquare(*bins).pvalue > 1e-3


def test_saturation_adds_nothing_to_delta_at_the_largest_epsilon():
    log_probability = math.log(2 * 2**45 * 10_000) + norm.logsf(TAIL_DEVIATIONS)
    assert log_probability + MAX_EPSILON + math.log(2) < math.log(1e-12 * 1e-6)


@pytest.mark.parametrize("value_count", [5, 1000])
def test_clip_symbols_add_no_sensitivity(value_count):
    quantizer, generator = Quantizer(1, 127, 1, 10, True), np.random.default_rng(0)
    for _ in range(200):
        rows = np.zeros((2, value_count + 1))
        rows[:, :-1] = generator.normal(generator.uniform(60, 97), 5, value_count)
        rows[1, :-1] += generator.random(value_count) * generator.random()
        distance = np.linalg.norm(rows[0] - rows[1])
        for row in rows:
            row[-1] = math.sqrt(quantizer._clamp_values(row[:-1], 97, value_count))
        assert np.linalg.norm(rows[0] - rows[1]) <= distance + 1e-9


@pytest.mark.parametrize(("bound", "noise_deviation"), [(127, 5), (127, 0), (7, 0), (1, 0)])
def test_clipped_fraction_is_read_from_the_sum(bound, noise_deviation, source):
    quantizer = Quantizer(1, bound, noise_deviation, 10, True)
    values = np.where(np.arange(70_000) % 10, 0.0, 500.0)
    total = sum(quantizer.quantize(values, source).astype(int) for _ in range(100))
    assert quantizer.read_clipped_fraction(total, 100) == pytest.approx(0.1, abs=0.02)
