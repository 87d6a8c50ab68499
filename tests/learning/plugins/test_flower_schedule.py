"""Schedules outside of a strategy's `configure_train`, against what Flower's own loop sends."""

from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from padsum import api
from padsum.datasets.synthetic import write_synthetic_archive
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.plugins.preparation import SCHEDULE_OPTION, prepare_job
from padsum.learning.trainer import TrainerError
from tests.support.learning import build_job

pytest.importorskip("flwr.serverapp.strategy")

from flwr.common import Message, MetricRecord, RecordDict

from padsum.learning.plugins.flower_server import RecordingGrid, _replace_server_runtime, is_train_message
from tests.learning.plugins.test_flower_app import CONTEXT, EXAMPLES, SCHEDULING_SERVER, write_project

CLIENT = """
import numpy as np
from flwr.client import ClientApp
from flwr.common import ArrayRecord, Message, RecordDict

app = ClientApp()

@app.train()
def train(msg, context):
    config = msg.content["config"]
    assert not any("padsum" in key for key in (*config, *context.run_config))
    values = [config["lr"], config.get("freeze", -1), len(config.get("mask", b"")), 0, 0]
    return Message(RecordDict({"arrays": ArrayRecord([np.float32(values)])}), reply_to=msg)
"""
HEADER = """
import numpy as np
from flwr.app import ArrayRecord, ConfigRecord, Message, RecordDict
from flwr.serverapp import ServerApp
from flwr.serverapp.strategy import *

app = ServerApp()
arrays = ArrayRecord([np.zeros(5)])
"""
LOOP = """
@app.main()
def main(grid, context):
    strategy, rate, model = FedAvg(), 12.0, arrays
    for number in range(1, 7):
        config = ConfigRecord({"lr": rate})
        replies = grid.send_and_receive(strategy.configure_train(number, model, config, grid))
        model, metrics = strategy.aggregate_train(number, replies)
        STATEMENT
"""
STRATEGY = """
class Scheduled(FedAvg):
    rate = 8.0

    def configure_train(self, server_round, arrays, config, grid):
        config["lr"] = self.rate
        return super().configure_train(server_round, arrays, config, grid)

    def METHOD(self, server_round, replies):
        result = super().METHOD(server_round, replies)
        STATEMENT
        return result

@app.main()
def main(grid, context):
    Scheduled(weighted_by_key="count").start(grid, arrays, num_rounds=6)
"""
GRID_LOOP = """
@app.main()
def main(grid, context):
    for number in range(1, 7):
        values = {"lr": 12.0 / number, "mask": bytes(number)} | ({"freeze": True} if number % 3 else {})
        content = RecordDict({"arrays": arrays, "config": ConfigRecord(values)})
        messages = [Message(content, node_id, "train") for node_id in grid.get_node_ids()]
        STATEMENT
"""
TWO_STARTS = """
@app.main()
def main(grid, context):
    for rate in (8.0, 1.0):
        FedAvg().start(grid, arrays, num_rounds=3, train_config=ConfigRecord({"lr": rate}))
"""


def build_server(template, statement="pass", method="aggregate_train"):
    return HEADER + template.replace("STATEMENT", statement).replace("METHOD", method)


SERVERS = {
    "loop": build_server(LOOP, "print(metrics['own_metric']); rate /= 2"),
    "aggregate_train": build_server(STRATEGY, "self.rate *= 0.5 if result[0] is not None else 1"),
    "aggregate_evaluate": build_server(STRATEGY, "self.rate += server_round % 2", "aggregate_evaluate"),
    "no strategy": build_server(GRID_LOOP, "[item.content['stats']['x'] for item in grid.send_and_receive(messages)]"),
    "push and pull": build_server(GRID_LOOP, "assert grid.pull_messages(grid.push_messages(messages))"),
    "one node at a time": build_server(GRID_LOOP, "[grid.send_and_receive([item]) for item in messages[:5]]"),
    "two starts": build_server(TWO_STARTS),
    "early stop": build_server(LOOP, "rate /= 2\n        if metrics['own_metric'] > 0.9:\n            break"),
}


class ReplyingGrid(RecordingGrid):
    """Two nodes that return the model. `rows` has what CLIENT would read at the first one."""

    def __init__(self):
        super().__init__(2)
        self.rows, self._replies = [], []

    def push_messages(self, messages):
        for message in messages:
            if is_train_message(message) and message.metadata.dst_node_id == 1:
                config = message.content["config"]
                self.rows.append([config["lr"], config.get("freeze", -1), len(config.get("mask", b""))])
            vars(message.metadata)["_message_id"] = str(len(self._replies))
            metrics = MetricRecord({"num-examples": 5, "count": 5, "own_metric": 0.3, "x": 1})
            self._replies.append(
                Message(RecordDict({"arrays": message.content["arrays"], "stats": metrics}), reply_to=message)
            )
        return [item.metadata.reply_to_message_id for item in self._replies]

    def pull_messages(self, _):
        replies, self._replies = self._replies, []
        return replies

    def send_and_receive(self, messages, **_):
        return self.pull_messages(self.push_messages(messages))


def start_job(directory, server, **fields):
    job = build_job(trainer=write_project(directory, CLIENT, server), **({"rounds": 9} | fields))
    context = replace(CONTEXT, hospital_id=None, options=job.trainer_options)
    with closing(IsolatedTrainer(job.trainer, context, 300, reveals_errors=True)) as trainer:
        return prepare_job(job, trainer)[0]


def list_rows(job, round_numbers):
    context, rows = replace(CONTEXT, options=job.trainer_options, tensors=job.tensors), []
    with closing(IsolatedTrainer(job.trainer, context, 120)) as trainer:
        for round_number in round_numbers:
            trainer.start_round(round_number)
            rows.append(trainer.train(np.zeros(5, np.float32), EXAMPLES, 0)[:3].tolist())
    return rows


@pytest.mark.parametrize("name", SERVERS)
def test_app_gets_the_schedule_that_flower_sends_and_then_its_last_values(tmp_path, name):
    exec(SERVERS[name], server := {})
    with _replace_server_runtime():
        server["main"](grid := ReplyingGrid(), None)
    assert len(grid.rows) == 6 and grid.rows[0] != grid.rows[-1]
    actual = list_rows(start_job(tmp_path, SERVERS[name]), range(1, 8))
    assert actual == np.float32([*grid.rows, grid.rows[-1]]).tolist()


@pytest.mark.parametrize(
    "server",
    [
        build_server(LOOP, "rate *= 0.5 if metrics['own_metric'] < 0.3 else 1"),
        build_server(LOOP, "rate = 1 + float(np.abs(model.to_numpy_ndarrays()[0]).sum())"),
        build_server(STRATEGY, "self.rate /= 1 + (result[1].get('drift', 0) > 2)"),
    ],
    ids=["metric", "arrays", "optional metric"],
)
def test_schedule_that_depends_on_replies_is_refused(tmp_path, server):
    with pytest.raises(TrainerError, match="derives 'lr' in its record 'config' from the clients' replies"):
        start_job(tmp_path, server)


@pytest.mark.parametrize(
    "server",
    [
        build_server(LOOP),
        SCHEDULING_SERVER,
        *(build_server(TWO_STARTS).replace("(8.0, 1.0)", "(8.0,)").replace("FedAvg()", name) for name in (
            "FedAdam()", "FedProx()", "QFedAvg(0.1)", "Krum()",
            "DifferentialPrivacyServerSideAdaptiveClipping(FedAvg(), 0.1, 20)",
        )),
    ],
    ids=["loop", "configure_train", "FedAdam", "FedProx", "QFedAvg", "Krum", "clipping"],
)  # fmt: skip
def test_app_without_such_a_schedule_gets_no_option_and_no_warning(tmp_path, caplog, server):
    assert start_job(tmp_path, server, trainer_options={SCHEDULE_OPTION: "{}"}).trainer_options == {}
    assert not caplog.records


def test_random_value_is_not_taken_for_a_dependence_on_replies(tmp_path):
    job = start_job(tmp_path, build_server(LOOP, "rate = np.random.default_rng().random()"))
    assert len({row[0] for row in list_rows(job, [2, 3, 4])}) == 3


def test_server_that_fails_in_a_later_round_is_named(tmp_path, caplog):
    statement = "assert number < 3, 'no test set'"
    start_job(tmp_path, build_server(LOOP, statement))
    assert "known only up to round 3 of job.rounds=9" in caplog.text and "no test set" in caplog.text
    (directory := tmp_path / "scheduled").mkdir()
    with pytest.raises(TrainerError, match="known only up to round 3"):
        start_job(directory, build_server(LOOP, f"rate /= 2; {statement}"))


def test_synthetic_replies_change_no_file(tmp_path, caplog):
    pytest.importorskip("torch")
    (directory := tmp_path / "outputs").mkdir()
    for name in ("model.pt", "model.npy", "log", "old"):
        (directory / name).write_text("earlier")
    prologue = f"import os, pathlib, torch\nos.chdir({str(directory)!r})\nlog = open('log', 'a', buffering=1)\n"
    statement = (
        "torch.save(model.to_torch_state_dict(), 'model.pt'); np.save('model.npy', np.ones(2)); print(1, file=log); "
        "os.makedirs('a/b'); pathlib.Path('a/b/c').write_text(''); os.remove('old'); rate /= 2"
    )
    job = start_job(tmp_path, prologue + build_server(LOOP, statement))
    assert SCHEDULE_OPTION in job.trainer_options and not caplog.records
    assert [path.read_text() for path in directory.iterdir()] == ["earlier"] * 4


def test_simulated_job_follows_the_schedule(tmp_path):
    client = CLIENT.replace("np.float32(values)", "msg.content['arrays']['0'].numpy() - config['lr'] / 1000")
    trainer = write_project(tmp_path, client, SERVERS["loop"])
    settings = {"optimizer": "fedavg", "privacy": {"enabled": False}}
    write_synthetic_archive(tmp_path / "images.npz", 100)
    api.import_data(tmp_path / "images.npz", data := tmp_path / "dataset")
    job = api.build_job(data, trainer=trainer, rounds=3, evaluation_interval=0, **settings)
    result = api.simulate_job(job, data, hospital_count=11)
    assert result.model.parameters == pytest.approx([-(12 + 6 + 3) / 1000] * 5, abs=0.002)
