from contextlib import closing

import numpy as np
import pytest

from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.plugins.loading import load_trainer
from padsum.learning.trainer import Examples, PredictionUnsupportedError, TrainerContext, TrainerError

pytest.importorskip("flwr")

from padsum.learning.plugins.flower import create_flower_trainer
from tests.support import flower_client

EXAMPLES = Examples(np.float32([[1, 2], [0, -1]]), np.int8([[1], [0]]))
PARAMETERS = np.float32([0.1, 0.2, 0.3])


@pytest.fixture
def context(tmp_path):
    np.savez(tmp_path / "7.npz", features=EXAMPLES.features, labels=EXAMPLES.labels)
    return TrainerContext(2, ("mass",), {"data-directory": str(tmp_path), "feature-count": 2, "learning-rate": 0.5}, 7)


def test_unmodified_client_trains_as_under_flower(tmp_path, context):
    arrays = [PARAMETERS[:2, None], np.array(0), PARAMETERS[2:]]
    (weights, _, bias), _, _ = flower_client.LogisticClient(tmp_path / "7.npz").fit(arrays, context.options)
    with closing(IsolatedTrainer(f"flower:{flower_client.__file__}:client_fn", context, 60)) as trainer:
        assert trainer.get_initial_parameters().tolist() == [0, 0, 0]
        with pytest.raises(PredictionUnsupportedError):
            trainer.predict(PARAMETERS, EXAMPLES.features)
        np.testing.assert_allclose(trainer.train(PARAMETERS, EXAMPLES, 0), [*weights[:, 0], *bias], rtol=1e-5)


def test_client_with_predict_gives_scores(context):
    trainer = load_trainer("flower:tests.support.flower_client:scoring_client_fn", context)
    expected = 1 / (1 + np.exp([[-0.8], [-0.1]]))
    np.testing.assert_allclose(trainer.predict(PARAMETERS, EXAMPLES.features), expected, rtol=1e-5)


def test_client_object_and_factory_without_arguments_are_accepted(context):
    client = flower_client.LogisticClient("unused")
    for target in (client, client.to_client(), lambda: client):
        assert len(create_flower_trainer(target, context).get_initial_parameters()) == 3


def test_mismatches_are_named(context):
    with pytest.raises(TrainerError, match="name its client_fn"):
        create_flower_trainer(flower_client.app, context)
    with pytest.raises(TrainerError, match="job has 4 parameters, but the Flower client has 3"):
        create_flower_trainer(flower_client.client_fn, context).train(np.zeros(4, np.float32), EXAMPLES, 0)
