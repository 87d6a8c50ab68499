import numpy as np
import pytest

from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.encoding import compute_record_weight
from padsum.learning.head import BuiltinHead
from padsum.learning.job import create_vector_job
from padsum.learning.local_work import NonFiniteUpdateError, compute_values
from padsum.learning.model import create_model
from padsum.learning.trainer import TrainerError
from tests.support.learning import ConstantTrainer, advance_to, build_examples, build_job


@pytest.mark.parametrize("kind", ["centering", "training", "evaluation"])
@pytest.mark.parametrize("label_count", [1, 14])
def test_one_record_moves_the_values_by_at_most_one(kind, label_count):
    """The other records are copies of one that is the added record's opposite, which is the worst case."""
    model = advance_to(create_model(build_job(label_count, max_hospital_weight=8, clip_norm=0.01)), kind)
    record = build_examples(1, label_count)

    def compute(features, labels):
        examples = Examples(features, labels)
        return compute_values(model, Dataset("test", model.job.labels, examples, examples, examples), None)

    distances = []
    for count in (0, 1, 2, 3, 4, 5, 15, 16, 17, 100):
        features, labels = np.repeat(record.features, count, 0), np.repeat(record.labels, count, 0)
        for added_features, added_labels in ((record.features, 1 - record.labels), (-record.features, record.labels)):
            larger = compute(np.vstack([features, added_features]), np.vstack([labels, added_labels]))
            distances.append(np.linalg.norm(larger - compute(features, labels)))
    assert 0.85 < max(distances) <= 1.00001


def test_large_hospital_has_a_bounded_weight():
    totals = [count * compute_record_weight(count, 1000) for count in (100, 1000, 2000, 10**6)]
    assert totals == pytest.approx([97.5, 750, 1000, 1000])


def test_gradient_matches_finite_differences_and_ignores_missing_labels():
    head, examples = BuiltinHead(build_job(3)), build_examples(20, 3)
    examples.labels[::2, 1] = -1
    parameters = head.get_initial_parameters() * 10

    def compute_loss(shift):
        shifted = parameters.copy()
        shifted[head.center_count :] += shift
        logits = head.compute_logits(shifted, examples.features).astype(float)
        return (np.logaddexp(0, logits * (1 - 2 * examples.labels)) * (examples.labels >= 0)).sum()

    gradient = -100 * head.sum_clipped_gradients(parameters, examples, clip_norm=100)
    shift = gradient * 1e-3
    assert (compute_loss(shift) - compute_loss(-shift)) / 2 == pytest.approx(gradient @ shift, rel=0.01)


@pytest.mark.parametrize(("value", "expected_norm"), [(1e30, 1), (0.01, 0.2)])
def test_plugin_update_is_clipped_as_a_whole(value, expected_norm):
    values = compute_values(create_model(create_vector_job(100)), None, ConstantTrainer([value] * 100))
    assert np.linalg.norm(values) == pytest.approx(expected_norm, rel=1e-5)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_update_is_refused(value):
    with pytest.raises(NonFiniteUpdateError):
        compute_values(create_model(create_vector_job(2)), None, ConstantTrainer([0, value]))


def test_wrong_shape_is_refused():
    with pytest.raises(TrainerError, match=r"shape=\(3, 2\)"):
        compute_values(create_model(create_vector_job(2)), None, ConstantTrainer(np.zeros((3, 2))))
