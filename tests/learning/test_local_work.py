from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.datasets.dataset import Dataset, Examples
from padsum.learning.encoding import get_norm_bound
from padsum.learning.head import BuiltinHead
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.local_work import NonFiniteUpdateError, compute_values
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.privacy.hospital_bound import compute_patient_weight
from padsum.learning.trainer import TrainerError
from padsum.learning.whitening import Whitening
from tests.support.learning import NO_PRIVACY, ConstantTrainer, advance_to, build_examples, build_job


def compute_hospital_values(model, *arrays):
    examples = Examples(*arrays)
    return compute_values(model, Dataset("test", model.job.labels, examples, examples, examples), None)


@pytest.mark.parametrize("kind", ["centering", "training", "evaluation", "calibration", "test"])
@pytest.mark.parametrize("label_count", [1, 14])
@pytest.mark.parametrize("level", ["off", "label"])
@pytest.mark.parametrize("image_count", [1, 4])
def test_one_patient_moves_the_values_by_at_most_one(kind, label_count, level, image_count):
    """The other patients are copies of one that is the added patient's opposite, which is the worst case."""
    job = build_job(label_count, max_hospital_weight=8, clip_norm=0.01, privacy=PrivacySettings(hospital_level=level))
    model, record = advance_to(create_model(job), kind), build_examples(1, label_count)
    model = GlobalModel(model.progress, model._arrays | {"parameters": BuiltinHead(job).get_initial_parameters()})
    distances = []
    for count in (0, 1, 2, 3, 4, 5, 15, 16, 17, 100):
        for added_features, added_labels in product(
            (record.features, -record.features), (record.labels, 1 - record.labels)
        ):
            features = np.repeat(np.vstack([record.features, added_features]), [count, image_count], 0)
            labels = np.repeat(np.vstack([record.labels, added_labels]), [count, image_count], 0)
            arrays = features, labels, np.minimum(np.arange(len(labels)), count)
            smaller = compute_hospital_values(model, *(array[:count] for array in arrays))
            distances.append(np.linalg.norm(compute_hospital_values(model, *arrays) - smaller))
    is_balanced = (kind, level) == ("training", "label")  # test_class_contrast.py has its worst case.
    assert (0.25 if is_balanced else 0.75) < max(distances) <= 1.00001


@pytest.mark.parametrize("label_count", [1, 14])
@pytest.mark.parametrize(
    ("level", "kind"),
    [
        ("label", "evaluation"),
        *product(["label", "vector"], ["training", "calibration", "test"]),
    ],
)
def test_hospital_of_any_size_and_prevalence_stays_within_its_norm_bound(label_count, level, kind):
    model = advance_to(create_model(build_job(label_count, privacy=PrivacySettings(hospital_level=level))), kind)
    examples = build_examples(20_000, label_count)
    # Under these features, each class has its own direction, so every column of contrasts reaches its norm.
    separate_features = np.eye(24, dtype=np.float32)[(examples.labels.argmax(axis=1) + 1) * examples.labels.any(axis=1)]
    norms = [
        np.linalg.norm(compute_hospital_values(model, features, labels))
        for features, labels in (
            (examples.features, examples.labels),
            (examples.features, np.ones_like(examples.labels)),
            (separate_features, examples.labels),
        )
    ]
    bound = 1 if level == "vector" else get_norm_bound(model.progress)
    assert (0.99999 if kind == "training" else 0.6) * bound < max(norms) < 1.00001 * bound


def test_large_hospital_has_a_bounded_weight():
    totals = [count * compute_patient_weight(count, 1000) for count in (100, 1000, 2000, 10**6)]
    assert totals == pytest.approx([97.5, 750, 1000, 1000])


def test_gradient_matches_finite_differences_and_ignores_missing_labels():
    head, examples = BuiltinHead(build_job(3, privacy=NO_PRIVACY)), build_examples(20, 3)
    examples.labels[::2, 1] = -1
    parameters = head.get_initial_parameters() * 10

    def compute_loss(shift):
        shifted = parameters.copy()
        shifted[head.center_count :] += head.expand_linear_weights(shift)
        logits = head.compute_logits(shifted, examples.features).astype(float)
        return (np.logaddexp(0, logits * (1 - 2 * examples.labels)) * (examples.labels >= 0)).sum()

    gradient = -100 * head.sum_clipped_gradients(
        parameters, examples, np.ones(20, np.float32), 100, Whitening(None, 24)
    )
    shift = gradient * 1e-3
    assert (compute_loss(shift) - compute_loss(-shift)) / 2 == pytest.approx(np.sum(gradient * shift), rel=0.01)


@pytest.mark.parametrize(("value", "expected_norm"), [(1e30, 1), (0.01, 0.2)])
def test_plugin_update_is_clipped_as_a_whole(value, expected_norm):
    values = compute_values(create_model(create_vector_job(100)), None, ConstantTrainer([value] * 100))
    assert np.linalg.norm(values) == pytest.approx(expected_norm, rel=1e-5)


class RaisingTrainer:
    def train(self, parameters, examples, seed):
        raise OverflowError("one record")


@pytest.mark.parametrize(
    ("trainer", "error_type", "message"),
    [
        (ConstantTrainer([0, np.nan]), NonFiniteUpdateError, "NaN"),
        (ConstantTrainer([0, np.inf]), NonFiniteUpdateError, "infinite"),
        (ConstantTrainer(np.zeros((3, 2))), TrainerError, "returned shape"),
        (RaisingTrainer(), OverflowError, "one record"),
    ],
)
def test_failure_leaves_the_hospital_only_without_privacy(trainer, error_type, message, caplog):
    job = create_vector_job(2)
    assert compute_values(create_model(job), None, trainer).tolist() == [0, 0]
    assert message in caplog.text
    with pytest.raises(error_type, match=message):
        compute_values(create_model(replace(job, privacy=NO_PRIVACY)), None, trainer)


@pytest.mark.parametrize("kind", ["evaluation", "calibration", "test"])
def test_roster_below_twelve_has_the_full_weight(kind):
    model, examples = advance_to(create_model(build_job()), kind), build_examples(400)
    dataset = Dataset("test", model.job.labels, examples, examples, examples)
    values = compute_values(model, dataset, None, 11)
    assert values.any()
    assert values == pytest.approx(compute_values(model, dataset, None, 12))
