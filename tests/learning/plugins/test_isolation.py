import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import psutil
import pytest

from padsum.datasets.dataset import Dataset, load_dataset
from padsum.datasets.writer import save_dataset
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import Examples, TrainerContext, TrainerError
from tests.support import faulty_trainer
from tests.support.cluster import is_process_alive
from tests.support.waiting import wait_until

IMPORT_PATH = f"{faulty_trainer.__file__}:FaultyTrainer"
EXAMPLES = Examples(np.float32([[1, 2, 3], [0, -1, 1]]), np.int8([[1], [0]]))
PARAMETERS = np.float32([0.1, 0.2, 0.3])


def create_context(directory):
    return TrainerContext(3, ("mass",), {"fault_directory": str(directory)}, hospital_id=0)


def wait_for_trainer_exit(directory):
    process_ids = set(map(int, (directory / "0.pids").read_text().split()))

    def have_exited():
        return not any(is_process_alive(process) for process in psutil.process_iter() if process.pid in process_ids)

    wait_until(have_exited, "the trainer and its child exited")


def test_results_equal_those_of_a_direct_call(tmp_path):
    save_dataset(tmp_path / "data", Dataset("any", ("mass",), EXAMPLES, EXAMPLES, EXAMPLES))
    mapped = load_dataset(tmp_path / "data").train
    direct = faulty_trainer.FaultyTrainer(create_context(tmp_path))
    with closing(IsolatedTrainer(IMPORT_PATH, create_context(tmp_path), 60)) as trainer:
        assert trainer.get_initial_parameters().tolist() == [0, 0, 0]
        for examples in (EXAMPLES, mapped, mapped.select_rows(slice(1)), mapped.select_rows(slice(None, None, -1))):
            np.testing.assert_allclose(trainer.train(PARAMETERS, examples, 0), direct.train(PARAMETERS, examples, 0))
            features = examples.features
            np.testing.assert_allclose(trainer.predict(PARAMETERS, features), direct.predict(PARAMETERS, features))


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("hang", "no result within timeout_s=3"),
        ("raise", "RuntimeError; the traceback is in the local log$"),
        ("crash", "ended with status -9"),
        ("nan", "NaN or infinity"),
        ("shape", r"shape \(2,\); expected \(3,\)"),
        ("type", "TypeError"),
    ],
)
def test_failure_costs_one_call(tmp_path, fault, message):
    (tmp_path / "0").write_text(fault)
    with closing(IsolatedTrainer(IMPORT_PATH, create_context(tmp_path), 3)) as trainer:
        with pytest.raises(TrainerError, match=f"failed in train: .*{message}"):
            trainer.train(PARAMETERS, EXAMPLES, 0)
        if fault == "hang":
            wait_for_trainer_exit(tmp_path)
        (tmp_path / "0").unlink()
        assert trainer.train(PARAMETERS, EXAMPLES, 0)[0] > PARAMETERS[0]


def test_close_interrupts_a_call(tmp_path):
    (tmp_path / "0").write_text("hang")
    trainer = IsolatedTrainer(IMPORT_PATH, create_context(tmp_path), 600)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(trainer.train, PARAMETERS, EXAMPLES, 0)
        wait_until((tmp_path / "0.pids").exists, "the trainer hung")
        trainer.close()
        assert isinstance(future.exception(60), TrainerError)
    wait_for_trainer_exit(tmp_path)
    with pytest.raises(TrainerError, match="closed"):
        trainer.get_initial_parameters()


def test_hung_trainer_and_its_children_and_temporary_files_end_with_a_killed_parent(tmp_path, monkeypatch):
    (temporary_directory := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    (tmp_path / "0").write_text("hang")
    script = f"""
import numpy as np
from padsum.learning.job import TensorRoles
from padsum.learning.plugins.isolation import Examples, IsolatedTrainer, TrainerContext
IsolatedTrainer({IMPORT_PATH!r}, {create_context(tmp_path)!r}, 600).train(np.zeros(3), Examples([], []), 0)
"""
    with subprocess.Popen([sys.executable, "-c", script]) as parent:
        wait_until((tmp_path / "0.pids").exists, "the trainer hung")
        assert any(temporary_directory.iterdir())
        parent.kill()
    wait_for_trainer_exit(tmp_path)
    wait_until(lambda: not any(temporary_directory.iterdir()), "the temporary directory is deleted")


@pytest.mark.parametrize(
    ("import_path", "message"),
    [
        ("trainer", "MODULE:NAME"),
        ("no_such_module:create", r"ModuleNotFoundError \(no_such_module\)"),
        ("absent.py:create", "absent.py does not exist"),
        ("builtins:repr", "returned a str, which lacks"),
    ],
)
def test_wrong_import_path_is_named(tmp_path, import_path, message):
    with pytest.raises(TrainerError, match=f"{import_path}' failed in loading: .*{message}"):
        IsolatedTrainer(import_path, create_context(tmp_path), 60).get_initial_parameters()


def test_plugin_may_overwrite_its_arrays_for_one_call(tmp_path):
    (tmp_path / "plugin.py").write_text(
        "from tests.support.faulty_trainer import FaultyTrainer\n"
        "class OverwritingTrainer(FaultyTrainer):\n"
        "    def train(self, parameters, examples, seed):\n"
        "        examples.features[:] *= 2\n"
        "        examples.labels[:] += 1\n"
        "        return examples.features[0] + examples.labels[0]\n"
        "    def predict(self, parameters, features):\n"
        "        features /= 4\n"
        "        return features[:, :1]\n"
    )
    save_dataset(tmp_path / "data", Dataset("any", ("mass",), EXAMPLES, EXAMPLES, EXAMPLES))
    mapped = load_dataset(tmp_path / "data").train
    with closing(IsolatedTrainer(f"{tmp_path}/plugin.py:OverwritingTrainer", create_context(tmp_path), 60)) as trainer:
        for _ in range(2):
            assert trainer.train(PARAMETERS, mapped, 0).tolist() == [4, 6, 8]
            assert trainer.predict(PARAMETERS, mapped.features).tolist() == [[0.25], [0]]
    np.testing.assert_array_equal(mapped.features, EXAMPLES.features)
