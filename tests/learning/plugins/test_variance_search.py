"""The search for a Flower client's variances leaves no sentinel in a client that trains or predicts."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from padsum.api.simulation import simulate_job
from padsum.datasets.writer import save_dataset
from padsum.learning.job import PrivacySettings, TensorLayout
from padsum.learning.model import create_model
from padsum.learning.plugins.prediction import open_predictor
from padsum.learning.signed_job import sign_statement
from padsum.learning.weights import get_weights
from tests.support.learning import build_contributor, build_dataset, build_job

pytest.importorskip("flwr")

CLIENT_SOURCE = """
from functools import partial
from types import SimpleNamespace

import numpy as np
from flwr.client import NumPyClient

class BatchNormalization:
    weights = np.ones((2, 1), np.float32)
    moving_variance = SimpleNamespace(numpy=weights[1].copy, assign=partial(np.copyto, weights[1]))

layer, history = BatchNormalization(), []

class Client(NumPyClient):
    def get_parameters(self, config):
        history.append(layer.weights.copy())
        return list(history[-1])

    def fit(self, arrays, config):
        assert np.max(history) == 1
        return [array + 0.01 * np.sign(arrays[1]) for array in arrays], 1, {}

    def predict(self, arrays, features):
        assert np.max(history) == 1
        return np.full(len(features), 0.5 + 0.25 * np.sign(arrays[1]))
"""
UNMARKED_TENSORS = TensorLayout("arrays.0", (1,)), TensorLayout("arrays.1", (1,))
PARAMETERS = np.float32([-1, -1])


@pytest.fixture
def job(tmp_path):
    (tmp_path / "recording.py").write_text(CLIENT_SOURCE)
    return replace(build_job(trainer=f"flower:{tmp_path}/recording.py:Client"), privacy=PrivacySettings(enabled=False))


@pytest.mark.parametrize(
    ("tensors", "is_traced", "expected_sign"),
    [((), False, 1), (UNMARKED_TENSORS, False, 1), (UNMARKED_TENSORS, True, -1)],
    ids=["0.1.0", "0.3.0", "current"],
)
def test_hospital_searches_only_for_a_job_of_an_earlier_release(job, tensors, is_traced, expected_sign):
    model = create_model(replace(job, tensors=tensors), PARAMETERS)
    if not is_traced:
        statement = replace(model.progress.signed_job.decode_statement(), has_traced_variances=UNSET)
        model = model.replace_progress(replace(model.progress, signed_job=sign_statement(statement, None)))
    with closing(build_contributor(trainer=job.trainer, privacy=job.privacy)) as contributor:
        assert np.sign(contributor.compute(model).values[0]) == expected_sign


@pytest.mark.parametrize("tensors", [(), UNMARKED_TENSORS], ids=["0.1.0", "0.3.0"])
def test_prediction_gets_a_positive_variance_and_no_sentinel(job, tensors):
    weights = get_weights(create_model(replace(job, tensors=tensors), PARAMETERS))
    with open_predictor(weights, job.trainer) as predict:
        assert predict(np.zeros((1, job.feature_count), np.float32)).item() > 0


def test_simulated_hospitals_get_no_sentinel(job, tmp_path):
    save_dataset(tmp_path / "dataset", build_dataset(120))
    result = simulate_job(replace(job, rounds=2), tmp_path / "dataset", hospital_count=12)
    assert [layout.is_variance for layout in result.model.job.tensors] == [False, True]


@pytest.mark.xfail(strict=True, reason="an export runs no client, and job.tensors cannot change")
def test_export_rectifies_a_variance_that_an_earlier_release_did_not_mark(job):
    weights = get_weights(create_model(replace(job, tensors=UNMARKED_TENSORS), PARAMETERS))
    assert weights.parameters.tolist() == [-1, 1]
