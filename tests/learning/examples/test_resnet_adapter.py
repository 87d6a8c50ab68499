import numpy as np
import pytest

from padsum.learning.plugins.loading import load_trainer
from padsum.learning.trainer import ClipSettings, TrainerContext

pytest.importorskip("timm")


@pytest.mark.parametrize(("train_last_block", "expected_count"), [(False, 17_297), (True, 4_737_937)])
def test_gradient_step_raises_the_scores_of_positives(train_last_block, expected_count):
    context = TrainerContext(576, ("edema",), {"train_last_block": train_last_block, "image_size": 64})
    trainer = load_trainer("torch:padsum.learning.examples.resnet_adapter:create_model", context)
    images = np.random.default_rng(0).integers(0, 256, (3, 64, 64), np.uint8)
    parameters = trainer.get_initial_parameters()
    scores = trainer.predict(parameters, images)
    step = trainer.sum_gradients(parameters, images, np.ones((3, 1), np.int8), np.ones(3, np.float32), ClipSettings(1))
    assert len(step) == expected_count
    parameters[-expected_count:] += step
    assert (trainer.predict(parameters, images) > scores).all()
