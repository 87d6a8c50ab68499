from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.cohorts import open_dataset, partition_by_prevalence
from benchmarks.forged_models import forge_constant_model, forge_linear_model, forge_training_model
from benchmarks.lying_schedules import compute_surplus
from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.feature_statistic.estimate import STATISTIC_NAME, FeatureStatistic
from padsum.learning.head import BuiltinHead
from padsum.learning.job import PrivacySettings
from padsum.learning.local_work import compute_values
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.privacy.class_contrast import compute_class_masses, sum_class_contrasts
from padsum.learning.privacy.hospital_bound import MAX_CLASS_WEIGHT
from tests.support.learning import advance_to, build_job


def build_model(label_count, feature_count=24, **fields):
    parameter_count = 2 * (feature_count + 1) * label_count
    job = build_job(label_count, feature_count=feature_count, parameter_count=parameter_count, **fields)
    model, center = advance_to(create_model(job), "training"), np.full(feature_count, 1e-4, np.float32)
    statistic = FeatureStatistic(center, np.zeros((0, feature_count), np.float32), np.zeros(0, np.float32), 1.0, 0.0)
    return GlobalModel(model.progress, model._arrays | {STATISTIC_NAME: statistic.pack_values()})


def compute_hospital_values(model, features, labels, patient_indices=None, hospital_count=16):
    examples = Examples(features.astype(np.float32), labels.astype(np.int8), patient_indices)
    return compute_values(model, Dataset("test", model.job.labels, examples, examples, examples), None, hospital_count)


@pytest.mark.parametrize(("label_count", "level"), [(1, "label"), (1, "vector"), (2, "label"), (14, "label")])
def test_patient_with_any_images_moves_the_values_by_at_most_one(label_count, level):
    """All images are one vector or its opposite, which is the worst case, in shares that vary by class."""
    model = build_model(label_count, privacy=PrivacySettings(hospital_level=level))
    generator, distances = np.random.default_rng(0), []
    for _ in range(1200):
        image_counts = generator.integers(1, generator.choice([2, 2, 4]), generator.choice([2, 4, 10, 30, 400]))
        row_count, start = image_counts.sum(), image_counts[0]
        shape = row_count, generator.choice([1, label_count])
        labels = generator.choice([-1, 0, 1], shape, p=generator.dirichlet([0.05, 0.3, 0.3])) * np.ones(label_count)
        shares = np.clip(generator.beta(0.3, 0.3) + generator.normal(0, 0.05, 3), 0, 1)
        signs = np.where(generator.random(row_count) < shares[labels[:, 0].astype(int)], 1, -1)
        labels[:start] = generator.random(label_count) < generator.choice([0, 0.1, 1])
        signs[:start] = generator.choice([-1, 1])
        arrays = np.outer(signs, np.ones(24)), labels, np.repeat(np.arange(len(image_counts)), image_counts)
        smaller = compute_hospital_values(model, *(array[start:] for array in arrays))
        distances.append(np.linalg.norm(compute_hospital_values(model, *arrays) - smaller))
    assert 0.7 < max(distances) <= 1 + 1e-6


@pytest.mark.parametrize(("label_count", "has_center"), [(1, False), (1, True), (2, True), (3, True), (14, True)])
def test_sensitivity_is_one_before_the_projection_whatever_the_inputs(label_count, has_center):
    """Inputs are any points of the unit disk, and equal within a label pattern, so that class means reach norm 1."""
    whitening = SimpleNamespace(center=np.full(2, has_center), compute_unit_inputs=lambda features: features)
    generator, distances = np.random.default_rng(0), []
    for _ in range(3000):
        pattern_count, image_count = generator.integers(1, 5, 2)
        shares = generator.dirichlet([0.05, 1, 1 / label_count])
        patterns = generator.choice([-1, 0, 1], (pattern_count + image_count, label_count), p=shares)
        is_copied = generator.random(image_count) < 0.5
        patterns[:image_count][is_copied] = patterns[-1]
        angles = np.pi * (
            generator.integers(0, 2, len(patterns)) + generator.choice([0, 1]) * generator.random(len(patterns))
        )
        counts = np.append(np.ones(image_count, int), np.int_(2 ** generator.uniform(0, 8, pattern_count)))
        inputs, labels = (np.repeat(item, counts, 0) for item in (np.c_[np.cos(angles), np.sin(angles)], patterns))
        weights = np.where(np.arange(len(labels)) < image_count, 1 / image_count, 1)
        factors = np.repeat(generator.random(patterns.shape) ** generator.choice([0, 0.2, 5]), counts, 0)
        larger, smaller = (
            sum_class_contrasts(Examples(inputs[start:], labels[start:]), weights[start:], whitening, factors[start:])
            for start in (0, image_count)
        )
        distances.append(np.linalg.norm(larger - smaller))
    assert 0.75 < max(distances) <= 1 + 1e-9


@pytest.mark.parametrize("max_mass", [0.5, 10, 100, np.inf])
def test_patient_changes_the_class_masses_by_at_most_one(max_mass):
    generator, distances = np.random.default_rng(0), []
    for _ in range(500):
        image_count, other_count = generator.integers(1, 4), int(2 ** generator.uniform(0, 10))
        labels = generator.choice([-1, 0, 1], (image_count + other_count, 3), p=generator.dirichlet([0.1, 1, 1]))
        weights = np.append(np.full(image_count, 1 / image_count), np.ones(other_count))
        change = compute_class_masses(labels, weights, max_mass)
        assert change[(labels == 1).sum(axis=1) > 1].sum() <= max_mass + 1e-9
        change[image_count:] -= compute_class_masses(labels[image_count:], weights[image_count:], max_mass)
        distances.append(np.abs(change).sum())
    assert max(distances) == pytest.approx(1)


@pytest.mark.parametrize("label_count", [1, 14])
def test_parameters_change_the_values_only_in_a_roster_below_16(label_count):
    model, generator = build_model(label_count), np.random.default_rng(0)
    arrays = generator.random((1000, 24)), generator.random((1000, label_count)) < 0.1
    expected_values = compute_hospital_values(model, *arrays)
    assert expected_values.any()
    for forged in (
        forge_constant_model(model, np.full(label_count, 25)),
        forge_linear_model(model, generator.normal(size=24), generator.normal(0, 3, (25, label_count))),
    ):
        assert np.array_equal(compute_hospital_values(forged, *arrays), expected_values)
        assert not np.allclose(*(compute_hospital_values(item, *arrays, None, 15) for item in (model, forged)))


@pytest.mark.parametrize("label_count", [1, 14])
@pytest.mark.parametrize("prevalence", [0.02, 0.5, 0.98])
def test_equal_images_give_zeros_at_any_prevalence(label_count, prevalence):
    labels = np.random.default_rng(0).random((1000, label_count)) < prevalence
    assert np.abs(compute_hospital_values(build_model(label_count), np.ones((1000, 24)), labels)).max() < 1e-3


def test_counts_above_the_largest_class_weight_leave_the_values_unchanged():
    images, patterns = np.random.default_rng(0).normal(10, 0.1, (3, 24)), np.array([[1, 0], [0, 1], [0, 0]])
    first, second = (
        compute_hospital_values(build_model(2), np.repeat(images, counts, 0), np.repeat(patterns, counts, 0))
        for counts in np.array([[1, 1, 30], [20, 3, 1]]) * int(MAX_CLASS_WEIGHT)
    )
    assert 0.05 < np.linalg.norm(first) < 0.9  # No column is projected.
    assert first == pytest.approx(second, abs=1e-6)


def test_missing_labels_join_no_class():
    model, generator = build_model(3), np.random.default_rng(0)
    features, labels = generator.normal(size=(200, 24)), generator.integers(0, 2, (200, 3))
    labels[:, 1] = labels[100:] = -1
    values = compute_hospital_values(model, features, labels)
    assert values == pytest.approx(compute_hospital_values(model, features[:100], labels[:100]))
    assert BuiltinHead(model.job).fold_values(values).any(axis=1).tolist() == [True, False, True, True]


@pytest.mark.parametrize("label", [0, 1])
def test_hospital_with_one_class_contributes_a_smaller_norm(label):
    values = compute_hospital_values(build_model(1), np.ones((500, 24)), np.full((500, 1), label))
    assert np.linalg.norm(values) == pytest.approx(0.7)


def test_no_forged_model_spreads_the_hospitals_over_more_than_a_third_of_the_bound():
    """With class weights that only approached a balance, a constant model split them into +0.9 and -0.9."""
    dataset = open_dataset("0.05", 0)
    hospitals = partition_by_prevalence(dataset, 40, 0)
    model = forge_training_model(build_model(1, dataset.feature_count), hospitals, compute_surplus(hospitals))
    values = np.array([compute_values(model, item, None, 40) for item in hospitals])
    surplus = compute_surplus(hospitals)[:, 0]
    assert 0.05 < np.linalg.norm(surplus @ values) / len(surplus) / surplus.std() < 0.3
