import numpy as np
import pytest

from benchmarks.cohorts import open_dataset, partition_by_prevalence
from benchmarks.forged_models import forge_constant_model, forge_linear_model, forge_training_model
from benchmarks.lying_schedules import compute_surplus
from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.head import BuiltinHead
from padsum.learning.job import PrivacySettings
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model
from tests.support.learning import advance_to, build_job


def build_model(label_count, feature_count=24, **fields):
    parameter_count = 2 * (feature_count + 1) * label_count
    job = build_job(label_count, feature_count=feature_count, parameter_count=parameter_count, **fields)
    return advance_to(create_model(job), "training")


def compute_hospital_values(model, features, labels, patient_indices=None):
    examples = Examples(features.astype(np.float32), labels.astype(np.int8), patient_indices)
    return compute_values(model, Dataset("test", model.job.labels, examples, examples, examples), None)


@pytest.mark.parametrize(("label_count", "level"), [(1, "label"), (1, "vector"), (2, "label"), (14, "label")])
def test_patient_with_any_images_moves_the_values_by_at_most_one(label_count, level):
    """All images are one vector or its opposite, which is the worst case, in shares that vary by class."""
    model = build_model(label_count, privacy=PrivacySettings(hospital_level=level))
    model = forge_linear_model(model, np.zeros(24), np.zeros((25, label_count)))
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
    assert 0.7 < max(distances) <= 1


@pytest.mark.parametrize("label_count", [1, 14])
@pytest.mark.parametrize("prevalence", [0.02, 0.5, 0.98])
@pytest.mark.parametrize("logit", [-25, -2, 0, 25])
def test_constant_model_gives_zeros_at_any_prevalence(label_count, prevalence, logit):
    model = forge_constant_model(build_model(label_count), np.full(label_count, logit))
    generator = np.random.default_rng(0)
    labels = generator.random((1000, label_count)) < prevalence
    assert np.abs(compute_hospital_values(model, generator.random((1000, 24)), labels)).max() < 1e-3


def test_model_that_detects_one_label_shows_its_prevalence_in_no_other_label():
    """Every combination of the two labels occurs in proportion, and the images show only the first."""
    generator = np.random.default_rng(0)
    model = forge_linear_model(build_model(2), np.zeros(24), generator.normal(0, 3, (25, 2)))
    images, head = generator.normal(size=(2, 24)), BuiltinHead(model.job)
    for count in (1, 30):
        labels = np.repeat([[1, 1], [1, 0], [0, 1], [0, 0]], [count, 9 * count, 40, 360], axis=0)
        values = compute_hospital_values(model, images[labels[:, 0]], labels)
        assert np.linalg.norm(head.select_label(values, 1)) < 1e-4 < np.linalg.norm(head.select_label(values, 0))


@pytest.mark.parametrize("label", [0, 1])
def test_hospital_with_one_class_contributes_a_smaller_norm(label):
    values = compute_hospital_values(build_model(1), np.ones((500, 24)), np.full((500, 1), label))
    assert np.linalg.norm(values) == pytest.approx(0.36)


def test_no_forged_model_spreads_the_hospitals_over_more_than_a_third_of_the_bound():
    """With class weights that only approached a balance, a constant model split them into +0.9 and -0.9."""
    dataset = open_dataset("0.05", 0)
    hospitals = partition_by_prevalence(dataset, 40, 0)
    model = forge_training_model(build_model(1, dataset.feature_count), hospitals, compute_surplus(hospitals))
    values = np.array([compute_values(model, item, None) for item in hospitals])
    surplus = compute_surplus(hospitals)[:, 0]
    assert 0.05 < np.linalg.norm(surplus @ values) / len(surplus) / surplus.std() < 0.3
