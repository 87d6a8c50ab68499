import numpy as np
import pytest
from scipy.stats import kstest, norm

from padsum.learning.privacy.noise import NoiseSource


def test_noise_is_gaussian_also_in_the_tail():
    values = NoiseSource(bytes(32)).draw_normal(6_000_001, 2.0) / 2
    assert len(values) == 6_000_001
    assert kstest(values[::10], "norm").pvalue > 0.001
    for threshold in (1, 3, 4, 4.7):
        expected_count = 2 * norm.sf(threshold) * len(values)
        assert np.count_nonzero(np.abs(values) > threshold) == pytest.approx(
            expected_count, abs=4 * expected_count**0.5
        )


def test_values_of_a_pair_are_independent():
    cosines, sines = NoiseSource(bytes(32)).draw_normal(400_000, 1.0).reshape(2, -1)
    assert all(abs(np.corrcoef(cosines**power, sines**power)[0, 1]) < 0.01 for power in (1, 2))


def test_each_source_has_its_own_key():
    assert not np.array_equal(NoiseSource().draw_uniform(8), NoiseSource().draw_uniform(8))
