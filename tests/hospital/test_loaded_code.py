"""A release that is installed under a running hospital replaces the files that it has not imported yet."""

import subprocess
import sys

import numpy as np
import pytest

from padsum.learning.plugins import installation
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import PluginSetupError
from tests.support.learning import NO_PRIVACY, build_contributor, build_job, create_model

PLUGIN_SOURCE = """
import numpy as np

class Trainer:
    def __init__(self, context): pass
    def get_initial_parameters(self): return np.zeros(4, np.float32)
    def train(self, parameters, examples, seed): return parameters + 1
    def predict(self, parameters, features): raise NotImplementedError
"""


def run_python(script):
    return subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout


def test_hospital_has_loaded_the_code_of_a_test_round_at_its_start():
    module_names = run_python("import sys, padsum.hospital.daemon; print(*sys.modules)").split()
    assert {"padsum.learning.local_work", "padsum.learning.final.fitting", "padsum.hospital.metrics"} <= {*module_names}


def test_every_daemon_has_loaded_the_lazy_modules_of_numpy():
    module_names = run_python("import sys, padsum.launcher.daemon; print(*sys.modules)").split()
    assert {"numpy.ma", "numpy.random"} <= {*module_names}


@pytest.mark.parametrize("is_during_call", [False, True])
def test_plugin_gives_no_upload_while_another_release_is_installed(tmp_path, monkeypatch, is_during_call):
    (plugin_path := tmp_path / "constant_trainer.py").write_text(PLUGIN_SOURCE)
    (worker_path := tmp_path / "learning/plugins/worker.py").parent.mkdir(parents=True)
    worker_path.write_text("RELEASE = 1")
    monkeypatch.setattr(installation, "__file__", str(worker_path))
    monkeypatch.setattr("padsum.learning.plugins.hosting.get_initial_code_hash", installation.hash_worker_code)
    trainer = f"{plugin_path}:Trainer"
    model = create_model(build_job(trainer=trainer, parameter_count=4, privacy=NO_PRIVACY), np.zeros(4, np.float32))
    contributor, train = build_contributor(trainer=trainer, privacy=NO_PRIVACY), IsolatedTrainer.train

    def install_and_train(*arguments):
        assert is_during_call
        worker_path.write_text("RELEASE = 2")
        return train(*arguments)

    try:
        with monkeypatch.context() as patch, pytest.raises(PluginSetupError, match="restart it"):
            patch.setattr(IsolatedTrainer, "train", install_and_train)
            worker_path.write_text("RELEASE = 1" if is_during_call else "RELEASE = 2")
            contributor.compute(model)
        worker_path.write_text("RELEASE = 1")  # A reinstallation of the same release needs no restart.
        assert contributor.compute(model).values.any()
    finally:
        contributor.site.close()


def test_running_hospital_of_0_5_0_can_run_the_code_of_a_test_round():
    """The deleted names are those that the modules of 0.5.0, which it has in memory, lack."""
    script = """
import numpy as np
from padsum.learning import signed_job
from padsum.learning.balancing import build_final_values
from padsum.learning.final import statistic

labels = np.arange(400, dtype=np.int16)[:, None] % 2
logits = labels + np.random.default_rng(0).standard_normal(labels.shape)
values = build_final_values(logits, labels, np.ones(400), 100, statistic.CALIBRATION_THRESHOLDS[None])
validation = statistic.FinalSum(1, 12, values.astype("<f4").tobytes(), 0.1)
{}
from padsum.learning.final import fitting

print(fitting.choose_test_thresholds(validation), fitting.fit_calibration(statistic.FinalEvaluation(1, 1, validation)))
"""
    deletion = "del signed_job.DEFAULT_MODEL_FORMAT, statistic.get_calibration_thresholds, "
    deletion += "statistic.FinalSum.model_format"
    output = run_python(script.format(deletion))
    assert "LabelCalibration" in output and output == run_python(script.format(""))
