import csv
import importlib
import os
import runpy
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from padsum import api
from padsum.datasets.images import decode_image
from padsum.datasets.preparation import prepare_dataset
from padsum.datasets.synthetic import write_synthetic_archive, write_synthetic_directory
from padsum.errors import PadsumError
from tests.support.cluster import run_padsum


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    root = tmp_path_factory.mktemp("api")
    write_synthetic_archive(root / "images.npz", 2000)
    write_synthetic_directory(root / "images", 4, 1, 1, print)
    prepare_dataset(root / "images.npz", root / "data", "builtin", print, image_size=24)
    return root / "data"


@pytest.mark.parametrize("trainer_name", [None, "HEAD_TRAINER", "PIXEL_TRAINER"])
def test_simulated_model_is_calibrated_alike_in_predict_onnx_and_the_local_report(data, tmp_path, trainer_name):
    onnxruntime = pytest.importorskip("onnxruntime")
    trainer = getattr(pytest.importorskip("tests.support.torch_models"), trainer_name) if trainer_name else "builtin"
    job = api.build_job(data, rounds=30, trainer=trainer, parameter_count=5000, privacy={"epsilon": 100})
    result = api.simulate_job(job, data, hospital_count=12)
    exact, federated = (item["pneumonia"].estimates for item in (result.exact_metrics, result.test_metrics))
    assert exact["auc"].value > 0.7
    assert federated["auc"].value == pytest.approx(exact["auc"].value, abs=0.06)
    for name in ("model.onnx", "model.safetensors"):
        api.save_model(result.model, tmp_path / name, trainer=trainer)
    paths = sorted((data.parent / "images").glob("*.png"))
    output = run_padsum("predict", tmp_path / "model.safetensors", *paths, "--trainer", trainer).stdout
    images = np.stack(
        [decode_image(path.read_bytes(), result.model.job.image_size or 96).pixels[None] for path in paths]
    )
    (actual,) = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(None, {"images": images})
    assert actual[:, 0] == pytest.approx(
        [float(row["pneumonia"]) for row in csv.DictReader(output.splitlines())], abs=1e-4
    )
    report = api.build_report(tmp_path / "model.safetensors", data=data, trainer=trainer)
    assert report.local_metrics["pneumonia"].estimates["brier"].value == pytest.approx(exact["brier"].value, abs=1e-5)
    assert exact["mean_probability"].value == pytest.approx(exact["prevalence"].value, abs=0.25)


def test_safetensors_load_into_the_users_own_module(data, tmp_path):
    torch, models = pytest.importorskip("torch"), pytest.importorskip("tests.support.torch_models")
    from padsum.learning.examples.torch_head import create_model
    from padsum.learning.plugins.loading import load_trainer
    from padsum.learning.trainer import create_context

    weights = api.simulate_job(
        api.build_job(data, rounds=4, trainer=models.HEAD_TRAINER), data, hospital_count=12
    ).model
    api.save_model(weights, tmp_path / "model")
    tensors = {name: torch.tensor(array) for name, array in safetensors.numpy.load_file(tmp_path / "model").items()}
    context, features, normalize = create_context(weights.job), torch.randn(4, 576), torch.nn.functional.normalize
    head = create_model(context)
    head.load_state_dict({name.removeprefix("head."): item for name, item in tensors.items() if "head." in name})
    actual = head(normalize(normalize(features) - tensors["center"]) * 576**0.5).sigmoid().detach()
    expected = load_trainer(models.HEAD_TRAINER, context).predict(weights.parameters, features.numpy())
    np.testing.assert_allclose(actual, expected, atol=1e-5)
    with pytest.raises(PadsumError, match="exists"):
        api.save_model(weights, tmp_path / "model")
    with pytest.raises(PadsumError, match="name it with --trainer"):
        api.save_model(weights, tmp_path / "model.onnx")


@pytest.mark.parametrize(
    ("settings", "options", "message"),
    [
        ({"round": 5}, {}, "round"),
        ({"privacy": {"epsilon": -1}}, {}, "epsilon=-1"),
        ({"labels": ["mass"]}, {}, "job.labels"),
        ({"backbone": "images@96"}, {}, "--keep-images --image-size 96"),
        ({}, {"hospital_count": 5}, "5"),
        ({}, {"dropout_count": 30}, "dropout_count=30"),
    ],
)
def test_bad_input_is_named(data, settings, options, message):
    with pytest.raises(PadsumError, match=message):
        api.simulate_job(api.build_job(data, **settings), data, **options)


STATEFUL_SOURCE = """
import numpy as np
from stateful_package.state import HOSPITAL_IDS, WIDTH

class StatefulTrainer:
    def __init__(self, context):
        HOSPITAL_IDS.append(context.hospital_id)

    def get_initial_parameters(self):
        return np.zeros(WIDTH)

    def train(self, parameters, examples, seed):
        assert len(HOSPITAL_IDS) == 1
        return parameters

    def predict(self, parameters, features):
        return np.full((len(features), 1), 0.5)

class OverwritingTrainer(StatefulTrainer):
    def train(self, parameters, examples, seed):
        assert examples.labels.max() <= 1
        examples.labels[:] = 2
        self.predict(parameters, examples.features)
        return parameters

    def predict(self, parameters, features):
        assert features.any()
        features[:] = parameters[:] = 0
        return super().predict(parameters, features)
"""


@pytest.fixture
def simulate_plugin(data, tmp_path, monkeypatch):
    (tmp_path / "stateful_package").mkdir()
    (tmp_path / "stateful_package/state.py").write_text("HOSPITAL_IDS, WIDTH = [], 1\n")
    (tmp_path / "stateful_plugin.py").write_text(STATEFUL_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)

    def run_simulation(trainer=f"{tmp_path}/stateful_plugin.py:StatefulTrainer", sites=data):
        job = api.build_job(data, rounds=20, trainer=trainer, privacy={"enabled": False})
        return api.simulate_job(job, sites, hospital_count=12)

    yield run_simulation
    for name in ("stateful_plugin", "stateful_package", "stateful_package.state"):
        sys.modules.pop(name, None)


def test_no_simulated_hospital_shares_the_global_variables_of_a_plugin(simulate_plugin):
    own_module = importlib.import_module("stateful_package.state")
    for arguments in ((), ("stateful_plugin:StatefulTrainer",)):
        assert simulate_plugin(*arguments).history.is_finished
    assert sys.modules["stateful_package.state"] is own_module and not own_module.HOSPITAL_IDS


@pytest.mark.parametrize("edited_name", ["stateful_plugin.py", "stateful_package/state.py"])
def test_edited_file_is_imported_anew(simulate_plugin, tmp_path, edited_name):
    assert len(simulate_plugin().model.parameters) == 1
    (path := tmp_path / edited_name).write_text(path.read_text() + "WIDTH = 200\n")
    assert len(simulate_plugin().model.parameters) == 200


@pytest.mark.parametrize("is_list", [False, True])
def test_simulated_plugin_may_overwrite_its_arrays_for_one_call(simulate_plugin, data, is_list):
    assert simulate_plugin("stateful_plugin:OverwritingTrainer", [data] * 12 if is_list else data).history.is_finished


@pytest.mark.skipif("PADSUM_TEST_DATA" not in os.environ, reason="needs the real X-rays")
def test_plain_module_learns_the_real_xrays_under_default_privacy(tmp_path):
    trainer = pytest.importorskip("tests.support.torch_models").HEAD_TRAINER
    prepare_dataset(Path(os.environ["PADSUM_TEST_DATA"], "pneumonia_96.npz"), tmp_path, "builtin", print)
    result = api.simulate_job(api.build_job(tmp_path, rounds=60, trainer=trainer), tmp_path)
    assert result.exact_metrics["pneumonia"].estimates["auc"].value > 0.89


@pytest.mark.parametrize(
    "statement",
    [
        "StatefulTrainer.train = lambda self, parameters, *_: pickle.dumps(self) and parameters",
        "del os.environ['SINGLE_USE_VARIABLE']",
        "StatefulTrainer.train = lambda self, parameters, *_: __import__('lazy_module').check(self) or parameters",
    ],
    ids=["pickle", "call that works once", "import in train"],
)
def test_simulated_plugin_behaves_as_in_a_process_of_its_own(simulate_plugin, tmp_path, monkeypatch, statement):
    monkeypatch.setenv("SINGLE_USE_VARIABLE", "1")
    (tmp_path / "lazy_module.py").write_text(
        "TRAINERS = set()\ndef check(trainer):\n    TRAINERS.add(trainer)\n    assert len(TRAINERS) == 1\n"
    )
    (tmp_path / "stateful_plugin.py").write_text(f"import os, pickle\n{STATEFUL_SOURCE}\n{statement}\n")
    assert simulate_plugin().history.is_finished


def test_edit_that_keeps_the_size_and_the_modification_time_is_imported(simulate_plugin, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "dont_write_bytecode", False)
    importlib.import_module("stateful_package.state")
    status = (path := tmp_path / "stateful_package/state.py").stat()
    path.write_text(path.read_text().replace("1", "7"))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert len(simulate_plugin().model.parameters) == 7


def test_trainer_of_the_calling_script_is_simulated(simulate_plugin, monkeypatch):
    module = importlib.import_module("stateful_plugin")
    monkeypatch.setattr(sys.modules["__main__"], "ScriptTrainer", module.OverwritingTrainer, raising=False)
    assert simulate_plugin("__main__:ScriptTrainer").history.is_finished


def test_simulated_hospital_may_have_more_data_than_a_message_holds(simulate_plugin, monkeypatch):
    monkeypatch.setattr("padsum.learning.plugins.messages.MAX_MESSAGE_BYTES", 20_000)
    monkeypatch.setattr("padsum.api.simulation._MAX_COPIED_BYTES", 10_000)
    assert simulate_plugin().history.is_finished


def test_simulated_plugin_is_searched_in_the_order_of_the_callers_paths(simulate_plugin, tmp_path, monkeypatch):
    (tmp_path / "older").mkdir()
    (tmp_path / "older/stateful_plugin.py").write_text(f"{STATEFUL_SOURCE}WIDTH = 2\n")
    monkeypatch.chdir(tmp_path)
    sys.path.append(str(tmp_path / "older"))  # The fixture restores the list.
    assert len(simulate_plugin("stateful_plugin:StatefulTrainer").model.parameters) == 1


def test_plugin_that_starts_a_simulation_at_its_import_is_refused(simulate_plugin, tmp_path, data):
    (tmp_path / "stateful_plugin.py").write_text(
        f"{STATEFUL_SOURCE}\nimport os\nfrom padsum import api\n"
        "os.environ['DEPTH'] = os.environ.get('DEPTH', '') + '+'\nassert len(os.environ['DEPTH']) < 3\n"
        f"api.simulate_job(api.build_job({str(data)!r}, trainer=__file__ + ':StatefulTrainer'), {str(data)!r})\n"
    )
    with pytest.raises(PadsumError, match="__main__"):
        simulate_plugin()


def test_failed_score_of_a_simulated_plugin_ends_no_private_job(simulate_plugin, tmp_path, data):
    statement = "StatefulTrainer.predict = lambda self, _, rows: np.where(rows[:, :1] > 0, np.nan, 0.5)"
    (tmp_path / "stateful_plugin.py").write_text(f"{STATEFUL_SOURCE}\n{statement}\n")
    job = api.build_job(data, rounds=3, trainer="stateful_plugin:StatefulTrainer")
    assert api.simulate_job(job, data, hospital_count=12).history.is_finished


@pytest.mark.parametrize("score", ["np.nan", "-3.0"])
@pytest.mark.parametrize("module_name", ["stateful_plugin", "__main__"])
def test_invalid_scores_give_no_exact_metrics(simulate_plugin, tmp_path, data, monkeypatch, score, module_name):
    statement = f"OverwritingTrainer.predict = lambda self, _, rows: np.where(rows[:, :1] > 0, {score}, 0.5)"
    (tmp_path / "stateful_plugin.py").write_text(f"{STATEFUL_SOURCE}\n{statement}\n")
    factory = importlib.import_module("stateful_plugin").OverwritingTrainer
    monkeypatch.setattr(sys.modules["__main__"], "OverwritingTrainer", factory, raising=False)
    options = {"rounds": 3, "trainer": f"{module_name}:OverwritingTrainer"}
    result = api.simulate_job(api.build_job(data, **options), data, hospital_count=12)
    assert list(result.exact_metrics.values()) == [None]
    with pytest.raises(PadsumError, match=r"NaN|expected probabilities"):
        api.simulate_job(api.build_job(data, privacy={"enabled": False}, **options), data, hospital_count=12)


@pytest.mark.parametrize("module_name", ["failing_client", "__main__"])
def test_private_simulation_raises_the_error_of_a_plugin_that_begins_to_fail(data, tmp_path, monkeypatch, module_name):
    pytest.importorskip("flwr")
    (path := tmp_path / "failing_client.py").write_text(
        "import numpy, flwr.client\n"
        "class Client(flwr.client.NumPyClient):\n"
        "    get_parameters = lambda self, config: [numpy.zeros(2)]\n"
        "    fit = lambda self, arrays, config: ({1: arrays, 2: arrays}[config['server_round']], 1, {})\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys.modules["__main__"], "Client", runpy.run_path(path)["Client"], raising=False)
    with pytest.raises(PadsumError, match=r"round 3 failed at 12 of 12 hospitals: .*KeyError\W+3"):
        api.simulate_job(
            api.build_job(data, rounds=20, trainer=f"flower:{module_name}:Client"), data, hospital_count=12
        )
