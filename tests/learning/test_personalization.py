import dataclasses

import numpy as np
import pytest

from padsum.datasets.dataset import MISSING_LABEL, DataError
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.model import create_model
from padsum.learning.personalization import personalize_weights
from padsum.learning.weights import Weights, get_weights
from tests.support.learning import build_dataset, build_examples, build_job

JOB = build_job(label_count=2)
FRESH_EXAMPLES = build_examples(5000, 2, seed=9)
RANDOM_WEIGHTS = get_weights(create_model(JOB))
GOOD_WEIGHTS = personalize_weights(RANDOM_WEIGHTS, build_dataset(4000, 2)).local


def measure_aucs(weights):
    logits = BuiltinHead(JOB).compute_logits(weights.parameters, FRESH_EXAMPLES.features)
    return np.array(compute_exact_auc(logits, FRESH_EXAMPLES.labels))


def test_small_site_keeps_a_good_federated_model():
    result = personalize_weights(GOOD_WEIGHTS, build_dataset(15, 2))
    assert (measure_aucs(result.local) < measure_aucs(GOOD_WEIGHTS) - 0.05).all()
    assert (measure_aucs(result.adapted) > measure_aucs(GOOD_WEIGHTS) - 0.005).all()


def test_large_site_replaces_a_useless_federated_model():
    result = personalize_weights(RANDOM_WEIGHTS, build_dataset(1000, 2))
    assert (measure_aucs(result.local) > 0.95).all()
    assert (measure_aucs(result.adapted) > measure_aucs(result.local) - 0.005).all()
    assert not result.adapted.job.privacy.enabled


def test_unread_rows_are_no_negatives_and_an_unread_label_keeps_its_weights():
    dataset = build_dataset(1000, 2)
    for split in (dataset.train, dataset.validation):
        split.labels[:, 0] = MISSING_LABEL
        split.labels[split.features[:, 5] > split.features[:, 5].mean(), 1] = MISSING_LABEL
    aucs = measure_aucs(personalize_weights(RANDOM_WEIGHTS, dataset).adapted)
    assert aucs[0] == pytest.approx(measure_aucs(RANDOM_WEIGHTS)[0], abs=1e-4)
    assert aucs[1] > 0.95


def test_copies_of_an_image_and_the_test_split_change_nothing():
    dataset = build_dataset(200, 2)
    other = dataclasses.replace(dataset, train=dataset.train.select_rows(np.arange(600) // 3), test=FRESH_EXAMPLES)
    first, second = (personalize_weights(RANDOM_WEIGHTS, item).adapted.parameters for item in (dataset, other))
    np.testing.assert_allclose(first, second, atol=1e-3)


def test_site_without_a_positive_case_keeps_the_federated_model():
    dataset = build_dataset(10, 2)
    dataset.train.labels[:] = dataset.validation.labels[:] = 0
    result = personalize_weights(GOOD_WEIGHTS, dataset)
    assert measure_aucs(result.adapted) == pytest.approx(measure_aucs(GOOD_WEIGHTS), abs=1e-4)
    assert measure_aucs(result.local).tolist() == [0.5, 0.5]


def test_plugin_model_is_refused():
    with pytest.raises(DataError, match="only the built-in head"):
        personalize_weights(Weights(build_job(trainer="plugin.py:create"), np.zeros(3)), build_dataset(10))
