import numpy as np
import pytest

from padsum.learning.plugins.loading import load_trainer
from padsum.learning.trainer import MISSING_LABEL, Examples, TrainerContext

pytest.importorskip("torch")


def test_trainer_learns_and_ignores_missing_labels():
    context = TrainerContext(8, ("edema", "mass"), {"hidden_size": 16, "step_count": 600, "learning_rate": 0.2})
    trainer = load_trainer("padsum.learning.examples.torch_trainer:TorchTrainer", context)
    features = np.random.default_rng(0).standard_normal((400, 8), np.float32)
    expected = features[:, :2] > 0
    labels = expected.astype(np.int8)
    labels[100:, 1] = MISSING_LABEL
    initial_parameters = trainer.get_initial_parameters()
    parameters = trainer.train(initial_parameters, Examples(features, labels), seed=1)
    assert ((trainer.predict(parameters, features) > 0.5) == expected).mean(axis=0).min() > 0.9
    np.testing.assert_array_equal(trainer.train(initial_parameters, Examples(features, labels), seed=1), parameters)
