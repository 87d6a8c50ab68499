"""A running hospital's plug-in after its files have changed."""

import tempfile
from contextlib import closing

import numpy as np
import pytest

from padsum.datasets.writer import save_dataset
from padsum.hospital.datasets import DatasetCatalog
from padsum.learning.contributor import Contributor
from padsum.learning.model import create_model
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.settings import LearningSettings
from padsum.learning.site import LearningSite
from padsum.learning.trainer import TrainerContext, TrainerError
from padsum.masking.policy import create_policy
from tests.support.learning import build_dataset, build_job

PLUGIN_SOURCE = """
import numpy as np

class Trainer:
    def __init__(self, context):
        pass

    def get_initial_parameters(self):
        return np.zeros(1)

    def train(self, parameters, examples, seed):
        return parameters + len(examples.features)

    def predict(self, parameters, features):
        raise NotImplementedError
"""


@pytest.fixture
def compute_update(tmp_path):
    """Return a function that starts a job at one running hospital, and returns its clipped update."""
    (tmp_path / "changing.py").write_text(PLUGIN_SOURCE)
    save_dataset(tmp_path / "dataset", build_dataset(20))
    settings = LearningSettings(tmp_path / "dataset", f"{tmp_path}/changing.py:Trainer", min_training_s=60)
    job = build_job(trainer=settings.trainer)
    with closing(LearningSite(settings, create_policy(40), tmp_path, 0, {})) as site:
        DatasetCatalog(site, {job.dataset: settings.data}, lambda: None)
        yield lambda: Contributor(site).compute(create_model(job, np.zeros(1, np.float32))).values.tolist()


def test_plugin_reads_the_data_set_that_a_new_import_has_replaced(tmp_path, compute_update):
    save_dataset(tmp_path / "dataset", build_dataset(20))
    assert compute_update() == [1]


def test_new_job_runs_the_edited_plugin(tmp_path, compute_update):
    assert compute_update() == [1]
    (tmp_path / "changing.py").write_text(PLUGIN_SOURCE.replace("parameters +", "parameters - 2 *"))
    assert compute_update() == [-1]


def test_plugin_needs_no_temporary_directory(tmp_path, compute_update, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    assert compute_update() == [1]


def test_restarted_process_keeps_a_module_that_a_method_has_imported(tmp_path, capfd):
    (path := tmp_path / "changing.py").write_text(PLUGIN_SOURCE.replace("np.zeros(1)", "__import__('initial').VALUES"))
    (tmp_path / "initial.py").write_text("VALUES = [1]")
    with closing(IsolatedTrainer(f"{path}:Trainer", TrainerContext(2, ("mass",)), 60)) as trainer:
        assert trainer.get_initial_parameters().tolist() == [1]
        (tmp_path / "initial.py").write_text("VALUES = [2]")
        with pytest.raises(TrainerError, match="NotImplementedError"):
            trainer.predict(np.zeros(1), np.zeros((1, 2)))
        assert trainer.get_initial_parameters().tolist() == [1]
    assert "initial.py has changed" in capfd.readouterr().err
