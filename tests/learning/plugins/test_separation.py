from contextlib import closing

import numpy as np
import pytest

from padsum.learning.model import create_model
from padsum.learning.plugins import separation
from padsum.learning.trainer import TrainerContext, TrainerError
from tests.support.learning import advance_to, build_contributor, build_examples, build_job

PLUGIN_SOURCE = """
import numpy as np

class NormalizingTrainer:
    def __init__(self, context):
        self.uses_batch, self.running_mean = context.options.get("uses_batch"), 0.0

    def get_initial_parameters(self):
        return np.zeros(1)

    def train(self, parameters, examples, seed):
        self.running_mean = examples.features[:, 0].mean()
        return parameters / (examples.features[:, 0] != parameters[0]).all()

    def predict(self, parameters, features):
        mean = features[:, 0].mean() if self.uses_batch else self.running_mean
        return 0.5 + 0.5 * np.tanh(features[:, :1] - mean)
"""


@pytest.fixture
def import_path(tmp_path):
    (tmp_path / "plugin.py").write_text(PLUGIN_SOURCE)
    return f"{tmp_path / 'plugin.py'}:NormalizingTrainer"


def test_training_records_do_not_reach_scores_and_a_failure_is_no_faster(import_path, monkeypatch):
    examples, parameters, delays = build_examples(5), np.ones(1, np.float32), []
    monkeypatch.setattr(separation, "get_monotonic_time", iter([0, 7, 10, 11]).__next__)
    with closing(separation.SeparatedTrainer(import_path, TrainerContext(24, ("mass",)), 60)) as trainer:
        trainer.train(parameters, examples, 0)
        assert trainer.predict(parameters, np.zeros((1, 24), np.float32)) == 0.5
        monkeypatch.setattr(separation.time, "sleep", delays.append)
        with pytest.raises(TrainerError):
            trainer.train(examples.features[0, :1], examples, 0)
    assert delays == [6]


def test_failure_that_one_record_causes_is_charged_and_looks_like_any_upload(import_path, caplog):
    model = create_model(build_job(trainer=import_path), build_examples(50).features[7, :1])
    with closing(build_contributor(trainer=import_path)) as contributor:
        remaining_cost, contribution = contributor.get_remaining_cost(), contributor.compute(model)
        assert "sends only noise" in caplog.text
        assert len(contributor.encode(contribution, model)) == model.task.length
        assert contributor.get_remaining_cost() < remaining_cost


@pytest.mark.parametrize("uses_batch", [False, True])
def test_predictions_that_mix_records_enter_no_evaluation(import_path, uses_batch, caplog):
    job = build_job(trainer=import_path, trainer_options={"uses_batch": uses_batch})
    model = advance_to(create_model(job, np.ones(1, np.float32)), "evaluation")
    with closing(build_contributor(trainer=import_path)) as contributor:
        assert contributor.compute(model).values.any() != uses_batch
    assert ("depends on other rows" in caplog.text) == uses_batch


def test_failure_to_load_is_reported():
    model = create_model(build_job(trainer="missing_module:factory"), np.ones(1, np.float32))
    with (
        closing(build_contributor(trainer=model.job.trainer)) as contributor,
        pytest.raises(TrainerError, match="load"),
    ):
        contributor.compute(model)


@pytest.mark.parametrize("expression", ["np.sqrt(features[:, :1])", "[[math.sqrt(row[0])] for row in features]"])
def test_row_that_predict_fails_on_changes_no_other_score(tmp_path, expression):
    source = f"import math\n{PLUGIN_SOURCE}".replace("0.5 + 0.5 * np.tanh(features[:, :1] - mean)", expression)
    (tmp_path / "plugin.py").write_text(
        source.replace("mean = features[:, 0].mean() if", "features = features / 100 + 0.04 #")
    )
    with closing(
        separation.SeparatedTrainer(f"{tmp_path}/plugin.py:NormalizingTrainer", TrainerContext(1, ("mass",)), 60)
    ) as trainer:
        scores = trainer.predict(np.ones(1, np.float32), np.float32([[0], [-50], [5], [500]]))
    assert scores[:, 0] == pytest.approx([0.2, 0.5, 0.3, 0.5])
