"""Projects with the layout of `flwr new`, and apps of the message API."""

from contextlib import closing
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy

from padsum import api
from padsum.datasets.synthetic import write_synthetic_archive
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.trainer import Examples, PredictionUnsupportedError, TrainerContext, TrainerError

pytest.importorskip("flwr")

from flwr.client import ClientApp
from flwr.common import ArrayRecord, ConfigRecord, Error, Message, RecordDict

from padsum.learning.plugins.flower import create_flower_trainer
from padsum.learning.plugins.flower_app import TrainInstruction
from padsum.learning.plugins.flower_server import _replace_server_runtime

EXAMPLES = Examples(np.float32([[1, 2], [0, -1]]), np.int8([[1], [0]]))
CONTEXT = TrainerContext(2, ("mass",), {"num-partitions": 40}, 7)

PROJECT = """
[tool.flwr.app.components]
serverapp = "xray.server_app:app"
clientapp = "xray.client_app:app"

[tool.flwr.app.config]
lr = 0.5
local.epochs = 2
"""
TASK = """
import torch

def create_network():
    return torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.BatchNorm1d(3), torch.nn.Linear(3, 1))

def fit_network(network, partition_id, epoch_count, rate):
    features = torch.randn(16, 2, generator=torch.Generator().manual_seed(partition_id))
    optimizer = torch.optim.SGD(network.parameters(), rate)
    for _ in range(epoch_count):
        optimizer.zero_grad()
        torch.nn.BCEWithLogitsLoss()(network(features), (features[:, :1] > 0).float()).backward()
        optimizer.step()
"""
TORCH_CLIENT = """
from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from xray.task import create_network, fit_network

app = ClientApp()

@app.train()
def train(msg, context):
    network = create_network()
    network.load_state_dict(msg.content["arrays"].to_torch_state_dict())
    rate = msg.content["config"]["lr"]
    fit_network(network, context.node_config["partition-id"], context.run_config["local.epochs"], rate)
    records = {"arrays": ArrayRecord(network.state_dict()), "metrics": MetricRecord({"num-examples": 16})}
    return Message(content=RecordDict(records), reply_to=msg)
"""
TORCH_SERVER = """
from flwr.app import ArrayRecord, ConfigRecord
from flwr.serverapp import ServerApp
from flwr.serverapp.strategy import FedAvg
from xray.task import create_network

app = ServerApp()

@app.main()
def main(grid, context):
    FedAvg(fraction_train=0.5).start(
        grid=grid,
        initial_arrays=ArrayRecord(create_network().state_dict()),
        train_config=ConfigRecord({"lr": context.run_config["lr"]}),
        evaluate_fn=lambda *_: open("/only/the/server/has/this/file"),
    )
    raise AssertionError("the ServerApp must not get past its first message")
"""
# These two use only what the lowest permitted Flower version has.
REPORTING_CLIENT = """
import numpy as np
from flwr.client import ClientApp
from flwr.common import ArrayRecord, ConfigRecord, Message, RecordDict

app = ClientApp()

@app.train("local")
def train(msg, context):
    config, counts = msg.content["settings"], context.state.setdefault("counts", ConfigRecord({"calls": 0}))
    counts["calls"] += 1
    values = [config["lr"], config["mu"], config["server-round"], counts["calls"], context.node_config["partition-id"]]
    return Message(RecordDict({"result": ArrayRecord([np.float32(values)])}), reply_to=msg)
"""
GRID_SERVER = """
import numpy as np
from flwr.common import ArrayRecord, ConfigRecord, Message, RecordDict
from flwr.server import ServerApp

app = ServerApp()

@app.main()
def main(grid, context):
    settings = ConfigRecord({"lr": context.run_config["lr"] / 2, "mu": 3.0, "server-round": 1})
    content = RecordDict({"model": ArrayRecord([np.zeros(5)]), "settings": settings})
    grid.send_and_receive([Message(content, node_id, "train.local") for node_id in grid.get_node_ids()])
"""


def write_project(directory, client=REPORTING_CLIENT, server=GRID_SERVER, project=PROJECT):
    (directory / "xray").mkdir()
    (directory / "pyproject.toml").write_text(project)
    for name, source in {"__init__": "", "task": TASK, "client_app": client, "server_app": server}.items():
        (directory / "xray" / f"{name}.py").write_text(source)
    return f"flower:{directory}/xray/client_app.py:app"


@pytest.fixture
def torch_project(tmp_path):
    pytest.importorskip("torch")
    pytest.importorskip("flwr.serverapp.strategy")
    return write_project(tmp_path, TORCH_CLIENT, TORCH_SERVER)


def test_template_project_trains_as_under_flower_with_roles_from_its_names(torch_project):
    exec(TASK, task := {})
    network = task["create_network"]()

    def flatten_state():
        return np.concatenate([item.numpy().ravel() for item in network.state_dict().values() if item.ndim])

    with closing(IsolatedTrainer(torch_project, CONTEXT, 120)) as trainer:
        tensors = trainer.describe_model().tensors
    assert [item.name for item in tensors] == [f"arrays.{key}" for key in network.state_dict() if "batches" not in key]
    assert [item.name for item in tensors if item.is_variance] == ["arrays.1.running_var"]
    with closing(IsolatedTrainer(torch_project, replace(CONTEXT, tensors=tensors), 120)) as trainer:
        actual = trainer.train(flatten_state(), EXAMPLES, 0)
    task["fit_network"](network, 7, 2, 0.5)
    np.testing.assert_allclose(actual, flatten_state(), atol=1e-5)


@pytest.mark.parametrize(("options", "expected"), [({}, [0.25, 3]), ({"lr": 4.0, "mu": 1.0}, [2, 1])])
def test_app_gets_the_servers_configuration_its_round_and_its_state(tmp_path, options, expected):
    with closing(IsolatedTrainer(write_project(tmp_path), replace(CONTEXT, options=options), 120)) as trainer:
        for call_count, round_number in enumerate((1, 5), 1):
            trainer.start_round(round_number)
            assert trainer.train(np.zeros(5, np.float32), EXAMPLES, 0).tolist() == [
                *expected,
                round_number,
                call_count,
                7,
            ]
        with pytest.raises(PredictionUnsupportedError):
            trainer.predict(np.zeros(5, np.float32), EXAMPLES.features)


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({"project": ""}, r"name the serverapp .* or set trainer_options\.initial-parameters"),
        ({"project": "[tool.flwr"}, r"cannot read \[tool.flwr.app\] in .*pyproject\.toml"),
        ({"server": GRID_SERVER.replace("train.local", "query")}, "message_type='query'; expected 'train'"),
        ({"server": GRID_SERVER.replace("train.local", "train")}, "no function for message_type='train'"),
        ({"server": GRID_SERVER.replace("grid.send_and_receive", "list")}, "ended without sending a train message"),
    ],
    ids=["no server", "damaged project", "query", "action", "no message"],
)
def test_unusable_project_is_refused_before_training(tmp_path, files, message):
    trainer = IsolatedTrainer(write_project(tmp_path, **files), replace(CONTEXT, hospital_id=None), 120)
    with closing(trainer), pytest.raises(TrainerError, match=message):
        trainer.describe_model()


def create_trainer(tmp_path, create_reply, predict=None, **fields):
    app = ClientApp()
    app.train()(lambda message, _: create_reply(message))
    app.predict = predict
    np.savez(path := tmp_path / "initial.npz", weight=np.zeros(2), bias=np.zeros(2))
    return create_flower_trainer(app, replace(CONTEXT, options={"initial-parameters": str(path)}, **fields))


def reply_with_arrays(message, *names):
    record = ArrayRecord()
    record.update({name: message.content["arrays"][name] for name in names})
    return Message(RecordDict({"arrays": record}), reply_to=message)


def test_reply_is_matched_by_name(tmp_path):
    trainer = create_trainer(tmp_path, lambda message: reply_with_arrays(message, "bias", "weight"))
    assert trainer.train(np.float32([1, 2, 3, 4]), EXAMPLES, 0).tolist() == [1, 2, 3, 4]


def test_site_with_another_order_of_equal_shapes_is_refused(tmp_path):
    tensors = create_trainer(tmp_path, None).describe_model().tensors
    with pytest.raises(TrainerError, match=r"'arrays\.weight'.* where job\.tensors has \('arrays\.bias'"):
        create_trainer(tmp_path, None, tensors=tensors[::-1]).train(np.zeros(4, np.float32), EXAMPLES, 0)


@pytest.mark.parametrize(
    ("create_reply", "error_type", "message"),
    [
        (lambda message: reply_with_arrays(message, "bias"), TrainerError, r"without the names \['weight'\]"),
        (lambda message: Message(RecordDict(), reply_to=message), TrainerError, "has 0 ArrayRecords"),
        (lambda message: None, TrainerError, "returned a NoneType"),
        # Only the text of a TrainerError reaches the coordinators.
        (lambda message: Message(Error(1, "patient 17"), reply_to=message), RuntimeError, "patient 17"),
    ],
)
def test_invalid_reply_is_named(tmp_path, create_reply, error_type, message):
    with pytest.raises(error_type, match=message):
        create_trainer(tmp_path, create_reply).train(np.zeros(4, np.float32), EXAMPLES, 0)


def test_app_with_predict_gives_scores(tmp_path):
    trainer = create_trainer(tmp_path, None, lambda arrays, features: features @ arrays["bias"].numpy())
    assert trainer.predict(np.float32([0, 0, 0.5, 0.25]), EXAMPLES.features).tolist() == [[1], [-0.25]]


def test_simulated_job_exports_the_arrays_by_name(tmp_path):
    client = REPORTING_CLIENT.replace("ArrayRecord([np.float32(values)])", "ArrayRecord([np.full(5, -0.01)])")
    server = GRID_SERVER.replace("ArrayRecord([np.zeros(5)])", "ArrayRecord(OrderedDict(bias=Array(np.zeros(5))))")
    server = "from collections import OrderedDict\nfrom flwr.common import Array\n" + server
    write_synthetic_archive(tmp_path / "images.npz", 100)
    api.import_data(tmp_path / "images.npz", data := tmp_path / "dataset")
    job = api.build_job(data, trainer=write_project(tmp_path, client, server), rounds=1, privacy={"enabled": False})
    result = api.simulate_job(job, data, hospital_count=11)
    api.save_model(result.model, tmp_path / "model.safetensors")
    assert (safetensors.numpy.load_file(tmp_path / "model.safetensors")["arrays.bias"] < 0).all()


CONFIG_CLIENT = """
import numpy as np
from flwr.client import ClientApp
from flwr.common import ArrayRecord, Message, RecordDict

app = ClientApp()

@app.train()
def train(msg, context):
    keys = "lr", "epoch", "server-round", "server_round", "current_round"
    values = [float(msg.content["config"][key]) for key in keys]
    return Message(RecordDict({"arrays": ArrayRecord([np.float32(values)])}), reply_to=msg)
"""
SCHEDULING_SERVER = """
import numpy as np
from flwr.app import ArrayRecord, ConfigRecord
from flwr.serverapp import ServerApp
from flwr.serverapp.strategy import FedAvg

app = ServerApp()

class Scheduled(FedAvg):
    def configure_train(self, server_round, arrays, config, grid):
        if server_round % 2 == 0:
            config["lr"] *= 0.5
        config.update({"epoch": 3 * server_round, "server_round": server_round, "current_round": server_round - 1})
        return super().configure_train(server_round, arrays, config, grid)

@app.main()
def main(grid, context):
    Scheduled().start(grid, ArrayRecord([np.zeros(5)]), num_rounds=9, train_config=ConfigRecord({"lr": 8.0}))
"""
LOOP_SERVER = (
    GRID_SERVER.replace("train.local", "train")
    .replace('"settings": settings', '"config": settings')
    .replace('"mu": 3.0', '"epoch": 3, "server_round": 1, "current_round": "1"')
)


def list_configurations(directory, server, round_numbers):
    with closing(IsolatedTrainer(write_project(directory, CONFIG_CLIENT, server), CONTEXT, 120)) as trainer:
        rows = []
        for round_number in round_numbers:
            trainer.start_round(round_number)
            rows.append(trainer.train(np.zeros(5, np.float32), EXAMPLES, 0).tolist())
        return rows


def test_app_gets_the_configurations_that_flowers_own_loop_sends(tmp_path):
    pytest.importorskip("flwr.serverapp.strategy")
    actual, expected = list_configurations(tmp_path, SCHEDULING_SERVER, range(1, 10)), []

    class Grid:
        def get_node_ids(self):
            return [1, 2]

        def pull_messages(self, message_ids):
            return []

        def send_and_receive(self, messages, **_):
            if (messages := list(messages))[0].metadata.message_type == "train":
                config = messages[0].content["config"]
                expected.append(
                    [config[key] for key in ("lr", "epoch", "server-round", "server_round", "current_round")]
                )
            return []

        push_messages = send_and_receive

    exec(SCHEDULING_SERVER, server := {})
    with _replace_server_runtime():
        server["main"](Grid(), None)
    assert actual == expected
    assert actual[-1] == [0.5, 27, 9, 9, 8]


WRAPPED_SERVER = SCHEDULING_SERVER.replace("import FedAvg", "import *").replace(
    "Scheduled().start", "DifferentialPrivacyServerSideFixedClipping(Scheduled(), 0.1, 1.0, 12).start"
)
MIXIN_SERVER = (
    SCHEDULING_SERVER.replace("class Scheduled(FedAvg)", "class Mixin")
    .replace(
        "        if server_round", '        config = ConfigRecord({"lr": config["lr"] / 2})\n        if server_round'
    )
    .replace("@app.main", "class Scheduled(Mixin, FedAvg): ...\n@app.main")
)


@pytest.mark.parametrize(
    ("server", "expected"),
    [
        (WRAPPED_SERVER, [[4, 6, 2, 2, 1], [2, 15, 5, 5, 4]]),
        (MIXIN_SERVER, [[2, 6, 2, 2, 1], [4, 15, 5, 5, 4]]),
        (SCHEDULING_SERVER.replace("server_round - 1", "server_round // 3"), [[4, 6, 2, 2, 0], [2, 15, 5, 5, 1]]),
    ],
    ids=["wrapper", "mixin", "repeated_number"],
)
def test_schedule_applies_once_in_each_round(tmp_path, server, expected):
    pytest.importorskip("flwr.serverapp.strategy")
    assert list_configurations(tmp_path, server, [2, 5]) == expected


@pytest.mark.parametrize("strategy_record", ["config", "other"])
def test_values_that_the_servers_loop_adds_to_a_strategys_message_stay(tmp_path, strategy_record):
    pytest.importorskip("flwr.serverapp.strategy")
    server = SCHEDULING_SERVER.partition("    Scheduled().start")[0] + (
        f"    strategy = FedAvg(configrecord_key={strategy_record!r})\n"
        "    for number in range(1, 9):\n"
        "        messages = strategy.configure_train(number, ArrayRecord([np.zeros(5)]), ConfigRecord(), grid)\n"
        "        for message in messages:\n"
        '            values = {"lr": 8.0, "epoch": 3, "server_round": number, "current_round": number - 1}\n'
        '            message.content["config"] = ConfigRecord({**message.content.get("config", {}), **values})\n'
        "        grid.send_and_receive(messages)\n"
    )
    assert list_configurations(tmp_path, server, [1, 3]) == [[8, 3, 1, 1, 0], [8, 3, 3, 3, 2]]


def test_later_round_has_only_its_own_configuration_records():
    message = mock.Mock(content=RecordDict({"later": ConfigRecord({"lr": 1.0})}))
    configs = {"first": {"reset": True}}
    strategy_call = mock.Mock(configure_later_round=lambda _: message, given_values={}, returned_configs=configs)
    instruction = TrainInstruction({}, configs=configs, strategy_call=strategy_call)
    assert [instruction.build_configs(number) for number in (1, 2)] == [
        {"first": {"reset": True}},
        {"later": {"lr": 1}},
    ]


def test_strategy_that_needs_replies_keeps_its_first_configuration(tmp_path):
    pytest.importorskip("flwr.serverapp.strategy")
    server = SCHEDULING_SERVER.replace("*= 0.5", "= self.mean_of_replies")
    assert list_configurations(tmp_path, server, [4]) == [[8, 3, 4, 4, 3]]


def test_round_numbers_of_a_server_without_a_strategy_advance(tmp_path):
    assert list_configurations(tmp_path, LOOP_SERVER, [1, 4]) == [[0.25, 3, 1, 1, 1], [0.25, 3, 4, 4, 4]]


@pytest.mark.parametrize(("key", "value"), [("augment", "False"), ("augment", "no"), ("lr", "0,01")])
def test_text_is_refused_for_a_boolean_or_a_number_of_the_project(tmp_path, key, value):
    context = replace(CONTEXT, hospital_id=None, options={key: value})
    trainer = IsolatedTrainer(write_project(tmp_path, project=PROJECT + "augment = true"), context, 120)
    with closing(trainer), pytest.raises(TrainerError, match=f"trainer_options.{key}='{value}' is a text"):
        trainer.describe_model()


def test_values_and_records_that_the_servers_loop_removes_stay_removed():
    returned = {"config": {"lr": 1.0, "freeze": True}, "unused": {"mu": 1.0}}
    message = mock.Mock(content=RecordDict({name: ConfigRecord(values) for name, values in returned.items()}))
    strategy_call = mock.Mock(configure_later_round=lambda _: message, given_values={}, returned_configs=returned)
    instruction = TrainInstruction({}, configs={"config": {"lr": 0.1}}, strategy_call=strategy_call)
    assert instruction.build_configs(3) == {"config": {"lr": 0.1}}
