import hashlib

import numpy as np
import pytest

from padsum.datasets.dataset import MAX_FEATURE_COUNT, Examples
from padsum.learning.feature_statistic.estimate import STATISTIC_NAME, estimate_statistic, read_statistic
from padsum.learning.feature_statistic.layout import CenteringLayout, choose_column_count
from padsum.learning.feature_statistic.values import compute_statistic_values
from padsum.learning.privacy.noise import NoiseSource

DEVIATION = 2.0


def estimate_from_sites(feature_count, column_count, patient_count, site_count):
    """One direction has 30% of the variance. Return it, the mean unit features and the estimate."""
    generator = np.random.default_rng(0)
    direction, offset = np.linalg.qr(generator.standard_normal((feature_count, 2)))[0].T
    features = generator.standard_normal((patient_count, feature_count), "f") * (0.7 / feature_count) ** 0.5
    features += np.outer(generator.normal(0, 0.3**0.5, patient_count), direction) + 3 * offset
    examples = Examples(features, np.zeros((patient_count, 1), np.int8))
    values = compute_statistic_values(examples, np.ones(patient_count, "f"), column_count, NoiseSource(bytes(32)))
    center = (features / np.linalg.norm(features, axis=1, keepdims=True)).mean(axis=0)
    return (
        direction,
        center,
        estimate_statistic(generator.normal(site_count * values, DEVIATION), DEVIATION, feature_count),
    )


@pytest.mark.parametrize("feature_count", [64, 384, 576, 2048, MAX_FEATURE_COUNT])
def test_the_leading_direction_is_found_with_the_key_of_a_default_round(feature_count):
    column_count = choose_column_count(feature_count, 150_000)
    assert CenteringLayout(feature_count, column_count).length < 76_000
    direction, center, statistic = estimate_from_sites(feature_count, column_count, 400, 200)
    assert abs(statistic.directions[0] @ direction) > 0.95
    assert 0.1 < statistic.variances[0] / feature_count < 0.4
    assert np.linalg.norm(statistic.center - center) < 0.1
    assert statistic.pair_count == pytest.approx(200 * 100, rel=0.15)
    rest_count = feature_count - len(statistic.variances)
    assert statistic.variances.sum() + rest_count * statistic.rest_variance == pytest.approx(feature_count)
    np.testing.assert_allclose(
        statistic.directions @ statistic.directions.T, np.eye(len(statistic.variances)), atol=0.01
    )


def test_a_tiny_federation_does_not_whiten_with_noise():
    _, center, statistic = estimate_from_sites(384, 384, 4, 12)
    assert len(statistic.variances) <= 2
    assert np.linalg.norm(statistic.center - center) < np.linalg.norm(center)


@pytest.mark.parametrize(("feature_count", "column_count"), [(1, 1), (8, 8), (8, 3), (8, 0)])
@pytest.mark.parametrize("pattern", [[0], [2**31 - 1], [5, -5], [2**31 - 1, *[0] * 8]])
@pytest.mark.parametrize("step", [1e-12, 1, 1e12])
def test_any_sum_gives_bounded_values(feature_count, column_count, pattern, step):
    total = np.resize(pattern, CenteringLayout(feature_count, column_count).value_count) * float(step)
    packed = estimate_statistic(total, step, feature_count).pack_values()
    statistic = read_statistic({STATISTIC_NAME: packed}, feature_count)
    assert np.abs(packed[:-1]).max() <= feature_count + 1e-3
    assert np.linalg.norm(statistic.center) <= 1 + 1e-6
    assert statistic.rest_variance > 0
    assert 0 <= statistic.pair_count <= 1e8
    np.testing.assert_array_equal(statistic.pack_values(), packed)


@pytest.mark.parametrize(("column_count", "expected_digest"), [(96, "c086103f41172776"), (40, "b036a5ef08e1caf5")])
def test_the_estimate_has_the_same_bits_on_every_machine(column_count, expected_digest):
    layout = CenteringLayout(96, column_count)
    total = np.frombuffer(hashlib.shake_128(b"total").digest(layout.length), np.int8).astype(np.int32)
    statistic = estimate_statistic(layout.decode_total(total, 0.2)[0], 5.0, 96)
    assert len(statistic.variances) > 20
    assert hashlib.sha256(statistic.pack_values().astype("<f4")).hexdigest()[:16] == expected_digest


@pytest.mark.parametrize("column_count", [100, 60])
def test_the_layout_keeps_norms_and_spreads_a_large_value(column_count):
    layout, row = CenteringLayout(100, column_count), np.linspace(-1, 1, 100)
    values = np.concatenate([row, [300], np.outer(row, row[:column_count]).ravel()])
    spread = layout.spread_values(values)
    assert np.linalg.norm(spread) == pytest.approx(np.linalg.norm(values))
    assert np.abs(spread).max() < 10
    decoded, deviation = layout.decode_total(np.rint(spread * 1000).astype(np.int32), 0.001)
    np.testing.assert_allclose(decoded, values, atol=0.002)
    assert deviation < 0.001
