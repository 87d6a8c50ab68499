import numpy as np
import pytest

from benchmarks.forged_models import forge_linear_model
from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.local_work import compute_values
from padsum.learning.model import create_model
from padsum.learning.privacy import pair_contrast
from padsum.learning.privacy.hospital_bound import get_max_norm
from padsum.learning.privacy.pair_contrast import sum_pair_contrasts
from padsum.protocol.model import RoundSummary
from padsum.protocol.weights import NEGLIGIBLE_LIMIT
from tests.support.learning import FEATURE_COUNT, build_contributor, build_examples, build_job

MAX_WEIGHT = 8.0


def build_model(label_count):
    """Return a job's first training version after a centering round without weight."""
    model = create_model(build_job(label_count, parameter_count=2 * (FEATURE_COUNT + 1) * label_count))
    summary = RoundSummary(1, 14, 1, model.plan_encoding(10, NEGLIGIBLE_LIMIT))
    model = model.apply_aggregate(np.zeros(model.task.length, np.int32), summary)
    assert (model.statistic, model.progress.kind) == (None, "training")
    return model


def sum_unweighted_pairs(features, labels):
    examples, ranks = Examples(np.float32(features), np.int8(labels)), np.random.default_rng(0).random(len(labels))
    model_weights = np.zeros((labels.shape[1], features.shape[1]))
    return sum_pair_contrasts(examples, np.ones(len(labels)), ranks, model_weights, MAX_WEIGHT)


@pytest.mark.parametrize("sample_mass", [0, 512])
@pytest.mark.parametrize("label_count", [1, 2, 14])
def test_sensitivity_is_one_before_the_projection_under_forged_models(label_count, sample_mass, monkeypatch):
    """Rows with one label pattern are equal. On a short arc, all unit differences are parallel: the worst case."""
    monkeypatch.setattr(pair_contrast, "_SAMPLE_MASS", sample_mass)
    generator, distances = np.random.default_rng(0), []
    for _ in range(800):
        pattern_count, image_count = generator.integers(1, [label_count + 4, generator.choice([2, 5])])
        shares = generator.dirichlet([0.05, 2, 2 / label_count])
        patterns = generator.choice([-1, 0, 1], (pattern_count + image_count, label_count), p=shares)
        patterns[:image_count][generator.random(image_count) < 0.5] = patterns[-1]
        angles = generator.choice([1e-3, 0.1, 7]) * generator.random(len(patterns))
        counts = np.append(np.ones(image_count, int), np.int_(2 ** generator.uniform(0, 6, pattern_count)))
        features, labels = (np.repeat(item, counts, 0) for item in (np.c_[np.cos(angles), np.sin(angles)], patterns))
        features[0] *= generator.choice([1, 0, np.nan], p=[0.9, 0.05, 0.05])
        weights = np.where(np.arange(len(labels)) < image_count, 1 / image_count, 1)
        ranks = generator.random(len(labels))
        model_weights = generator.normal(size=(label_count, 2)) * generator.choice([0, 1, 1e15, 1e30])
        larger, smaller = (
            sum_pair_contrasts(
                Examples(features[start:], labels[start:]), weights[start:], ranks[start:], model_weights, MAX_WEIGHT
            )
            for start in (0, image_count)
        )
        distances.append(np.linalg.norm(larger - smaller))
    assert 0.6 < np.max(distances) <= 1 + 1e-6


@pytest.mark.parametrize("hospital_count", [12, 40])
@pytest.mark.parametrize("label_count", [1, 14])
def test_forged_model_keeps_the_sensitivity_and_the_norm_of_an_upload(label_count, hospital_count):
    model, generator = build_model(label_count), np.random.default_rng(0)
    for seed in range(50):
        weights = generator.normal(size=(FEATURE_COUNT + 1, label_count)) * generator.choice([0, 1, 1e6])
        forged = forge_linear_model(model, generator.normal(0, 10, FEATURE_COUNT), weights)
        examples = build_examples(generator.choice([2, 5, 30]), label_count, seed)
        larger, smaller = (
            compute_values(forged, Dataset("test", model.job.labels, item, item, item), None, hospital_count)
            for item in (examples, examples.select_rows(np.arange(1, len(examples))))
        )
        assert larger.any() or len(examples) < 30
        assert np.linalg.norm(larger - smaller) <= 1 + 1e-6
        assert np.linalg.norm(larger) <= get_max_norm(model.job, "training") + 1e-6


@pytest.mark.parametrize("label_count", [1, 14])
@pytest.mark.parametrize("prevalence", [0.02, 0.5, 1])
def test_equal_images_give_zeros_at_any_prevalence(label_count, prevalence):
    labels = np.random.default_rng(0).random((1000, label_count)) < prevalence
    assert np.abs(sum_unweighted_pairs(np.ones((1000, 24)), labels)).max() < 1e-6


def test_counts_above_twice_the_largest_class_weight_leave_the_values_unchanged():
    images, patterns = np.random.default_rng(0).normal(10, 1, (3, 24)), np.array([[1, 0], [0, 1], [0, 0]])
    first, second = (
        sum_unweighted_pairs(np.repeat(images, counts, 0), np.repeat(patterns, counts, 0))
        for counts in np.array([[1, 1, 60], [40, 30, 20]]) * int(2 * MAX_WEIGHT)
    )
    assert np.linalg.norm(first) > 1
    assert first == pytest.approx(second, abs=1e-6)


def test_common_offset_keeps_the_signal():
    examples = build_examples(400)
    first, second = (sum_unweighted_pairs(examples.features + offset, examples.labels)[0, 0] for offset in (5, 100))
    assert first > 2
    assert second == pytest.approx(first, rel=0.05)


def test_large_roster_computes_its_values_for_each_version():
    model, contributor = build_model(1), build_contributor()
    contributor.site.simulated_hospital_count = 40
    later_model = forge_linear_model(model, np.zeros(FEATURE_COUNT), np.eye(FEATURE_COUNT + 1, 1))
    assert not np.allclose(contributor.compute(model).values, contributor.compute(later_model).values)
