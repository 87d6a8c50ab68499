import numpy as np
import pytest

from padsum.learning.discriminant import solve_weights
from padsum.learning.feature_statistic.estimate import FeatureStatistic
from padsum.learning.whitening import Whitening, normalize_rows


def build_statistic(feature_count=64, pair_count=1e9, directions=None, variances=(20, 8, 4), rest_variance=0.5):
    generator = np.random.default_rng(0)
    if directions is None:
        directions = np.linalg.qr(generator.normal(size=(feature_count, len(variances))))[0].T
    center = np.full(feature_count, 0.5 / feature_count**0.5, np.float32)
    return FeatureStatistic(center, np.float32(directions), np.float32(variances), rest_variance, pair_count)


def compute_covariance(statistic):
    excesses = statistic.variances - statistic.rest_variance
    covariance = statistic.directions.T * excesses @ statistic.directions + statistic.rest_variance * np.eye(64)
    return covariance / np.diag(covariance).mean()


def compute_cosine(first, second):
    return np.sum(normalize_rows(np.float32(first)) * normalize_rows(np.float32(second)))


def test_spectrum_of_the_variances_multiplies_by_the_covariance():
    statistic, rows = build_statistic(), np.random.default_rng(1).normal(size=(5, 64))
    whitening = Whitening(statistic, 64)
    expected_rows = rows @ compute_covariance(statistic)
    assert whitening.scale_rows(rows, whitening.variances) == pytest.approx(expected_rows, abs=0.02)


def test_few_patients_whiten_less_and_give_a_lower_effective_rank():
    few, many = (Whitening(build_statistic(pair_count=count), 64) for count in (10, 10_000))
    assert few.gains[0] / few.gains[-1] > 0.95 > 0.25 > many.gains[0] / many.gains[-1]
    assert Whitening(None, 64).effective_rank < few.effective_rank < 10 < 60 < many.effective_rank


@pytest.mark.parametrize("feature_count", [64, 16_384])
def test_row_has_the_same_unit_input_whatever_the_other_rows(feature_count):
    whitening = Whitening(build_statistic(feature_count), feature_count)
    features = np.random.default_rng(1).standard_normal((70, feature_count), np.float32)
    features[5, 0] = np.nan
    inputs = whitening.compute_unit_inputs(features)
    assert np.linalg.norm(inputs, axis=1) == pytest.approx(1, abs=1e-6)
    for start in (1, 2, 3, 69):
        assert np.array_equal(whitening.compute_unit_inputs(features[start:]), inputs[start:])


@pytest.mark.parametrize(
    "fields",
    [
        {"directions": np.full((3, 64), 1 / 8)},
        {"directions": np.full((3, 64), 1e9)},
        {"variances": (-1e9, 0, 1e-9), "rest_variance": 1e9},
        {"variances": (0, 0, 0), "rest_variance": -1.0},
    ],
    ids=["repeated directions", "long directions", "amplified directions", "no variance"],
)
def test_impossible_statistic_gives_the_identity(fields):
    whitening, rows = Whitening(build_statistic(**fields), 64), np.eye(64, dtype=np.float32)
    assert whitening.scale_rows(rows, whitening.gains) == pytest.approx(rows)


def test_exact_contrast_gives_fishers_discriminant_with_unit_variance():
    statistic, shift = build_statistic(), np.random.default_rng(1).normal(size=(1, 64))
    whitening, covariance = Whitening(statistic, 64), compute_covariance(statistic)
    weights = solve_weights(whitening.scale_rows(shift, whitening.gains), 1e-4, np.zeros((1, 64)), whitening)
    assert compute_cosine(weights, shift @ np.linalg.inv(covariance)) > 0.999
    assert weights @ covariance @ weights.T / 64 == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize(("initial_sign", "deviation", "min_cosine"), [(1, 2, 0.9), (-1, 0.1, 0.95)])
def test_initial_weights_are_kept_as_far_as_the_sums_agree_with_them(initial_sign, deviation, min_cosine):
    generator, whitening = np.random.default_rng(0), Whitening(None, 400)
    shift = generator.normal(size=(1, 400))
    sums = generator.normal(shift, deviation)
    assert compute_cosine(solve_weights(sums, deviation, initial_sign * shift, whitening), shift) > min_cosine
    assert deviation < 1 or compute_cosine(solve_weights(sums, deviation, 0 * shift, whitening), shift) < 0.55
