import math

import numpy as np
import pytest
from scipy.stats import norm

from padsum.learning.quantizer import CLIP_SYMBOL_COUNT, Quantizer, get_min_step


@pytest.mark.parametrize("bound", [127, 7, 1])
def test_stochastic_rounding_is_unbiased_and_bounded(bound):
    quantizer = Quantizer(0.5, bound, 0, True, counts_clipping=False)
    values = np.repeat([-0.35, 0.1, 1e9, -1e9], 50_000)
    symbols = quantizer.quantize(values, 10, np.random.default_rng(0)).reshape(4, -1)
    assert symbols.mean(axis=1) == pytest.approx([-0.7, 0.2, bound, -bound], abs=0.01)


@pytest.mark.parametrize("honest_count", [2, 10, 40])
@pytest.mark.parametrize("step_factor", [1, 3])
def test_honest_participants_supply_the_whole_noise(honest_count, step_factor):
    quantizer = Quantizer(get_min_step(5) * step_factor, 127, 5, True, counts_clipping=True)
    symbols = quantizer.quantize(np.full(100_000, 1e6), honest_count, np.random.default_rng(0))[:-CLIP_SYMBOL_COUNT]
    assert symbols.std() * quantizer.step * math.sqrt(honest_count) > 4.97
    assert symbols.std() > 2.97
    assert symbols.max() < 127


def test_shared_noise_refuses_a_step_that_leaves_no_room():
    with pytest.raises(ValueError, match="larger step"):
        Quantizer(0.01, 127, 5, True, False).quantize(np.zeros(9), 10, np.random.default_rng(0))


def test_each_hospital_adds_the_whole_noise_at_four_bits():
    symbols = Quantizer(3, 7, 5, False, False).quantize(np.zeros(100_000), 10, np.random.default_rng(0))
    assert symbols.std() * 3 > 5


@pytest.mark.parametrize(("noise_steps", "is_hidden"), [(3, True), (0.3, False)])
def test_sum_of_rounded_values_depends_only_on_their_sum(noise_steps, is_hidden):
    edges = np.arange(-60, 61) + 0.5

    def compute_distribution(*values):
        return np.convolve(*(np.diff(norm.cdf(edges, value, noise_steps)) for value in values))

    distance = np.abs(compute_distribution(0, 0) - compute_distribution(0.5, -0.5)).sum()
    assert (distance < 1e-13) == is_hidden


@pytest.mark.parametrize("value_count", [5, 1000])
def test_clip_symbols_add_no_sensitivity(value_count):
    quantizer, generator = Quantizer(1, 127, 1, True, True), np.random.default_rng(0)
    for _ in range(200):
        rows = np.zeros((2, value_count + CLIP_SYMBOL_COUNT))
        rows[:, :value_count] = generator.normal(generator.uniform(60, 97), 5, value_count)
        rows[1, :value_count] += generator.random(value_count) * generator.random()
        distance = np.linalg.norm(rows[0] - rows[1])
        for row in rows:
            quantizer._clamp_values(row, value_count, 97)
        assert np.linalg.norm(rows[0] - rows[1]) <= distance + 1e-9


@pytest.mark.parametrize(("bound", "noise_deviation"), [(127, 10), (127, 0), (7, 0), (1, 0)])
def test_clipped_fraction_is_read_from_the_sum(bound, noise_deviation):
    quantizer, generator = Quantizer(1, bound, noise_deviation, True, True), np.random.default_rng(0)
    values = np.where(np.arange(20_000) < 2000, 500.0, 0.0)
    total = sum(quantizer.quantize(values, 10, generator).astype(int) for _ in range(100))
    assert quantizer.read_clipped_fraction(total, 100) == pytest.approx(0.1, abs=0.02)
