import numpy as np
import pytest

from padsum.learning.feature_statistic.estimate import STATISTIC_NAME, FeatureStatistic
from padsum.learning.model import GlobalModel, create_model
from padsum.learning.plugins.preparation import prepare_job
from padsum.learning.trainer import ClipSettings, create_context
from padsum.learning.whitening import Whitening
from tests.support.learning import NO_PRIVACY, advance_model, advance_to, build_examples, build_job, clear_check_symbols

torch = pytest.importorskip("torch")

from padsum.learning.pytorch.trainer import ModuleTrainer  # noqa: E402

JOB = build_job(trainer="torch:module:create_model", privacy=NO_PRIVACY)
# Feature 0 has half of the variance.
STATISTIC = FeatureStatistic(np.zeros(24, "f"), np.eye(1, 24, dtype="f"), np.float32([12]), 12 / 23, 1e6)
GAINS = np.repeat(Whitening(STATISTIC, 24).gains, [1, 23])


class PlainMatrix(torch.nn.Module):
    """Unlike that of an nn.Linear, its gradient is not factored."""

    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(1, 24))

    def forward(self, rows):
        return rows @ self.weight.T


@pytest.mark.parametrize("create_head", [lambda _: torch.nn.Linear(24, 1, bias=False), lambda _: PlainMatrix()])
def test_gradient_is_whitened_before_it_is_clipped(create_head):
    trainer, examples = ModuleTrainer(create_head, create_context(JOB)), build_examples(1)
    arguments = trainer.get_initial_parameters(), examples.features, examples.labels, np.ones(1, "f")
    plain, whitened = (
        trainer.sum_gradients(*arguments, ClipSettings(1e-3, None, statistic))
        for statistic in (b"", STATISTIC.pack_values().tobytes())
    )
    assert whitened == pytest.approx(plain * GAINS / np.linalg.norm(plain * GAINS), abs=1e-3)


def test_step_is_whitened_and_independent_of_the_size_of_the_sum():
    model = create_model(*prepare_job(JOB, ModuleTrainer(lambda _: PlainMatrix(), create_context(JOB))))
    model = advance_to(model, "training")
    model = GlobalModel(model.progress, model._arrays | {STATISTIC_NAME: STATISTIC.pack_values()})
    small, large = (
        advance_model(model, clear_check_symbols(model, np.full(model.task.length, value))).parameters[24:]
        for value in (50, 500)
    )
    assert small == pytest.approx(large, rel=1e-3)
    assert small / small[-1] == pytest.approx(GAINS / GAINS[-1], abs=1e-3)
