"""Schedules outside of a strategy's `configure_train`, against what Flower's own loop sends."""

import os
import socket
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from padsum import api
from padsum.datasets.synthetic import write_synthetic_archive
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.plugins.preparation import SCHEDULE_OPTION, prepare_job
from padsum.learning.trainer import TrainerError
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import build_job

pytest.importorskip("flwr.serverapp.strategy")

from flwr.common import Message, MetricRecord, RecordDict

from padsum.learning.plugins.flower_schedule import decode_schedule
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
    "push to each sampled node": build_server(
        GRID_LOOP, "grid.pull_messages([key for item in messages[4::-1] for key in grid.push_messages([item])])"
    ),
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


def test_strategy_draws_from_the_global_generator_as_its_server_has_seeded_it(tmp_path):
    server = build_server(STRATEGY).replace("= self.rate", "= np.random.random()")
    server = server.replace("    Scheduled(", "    np.random.seed(3)\n    Scheduled(")
    rates = [row[0] for row in list_rows(start_job(tmp_path, server), range(1, 5))]
    assert rates == pytest.approx(np.random.RandomState(3).random(4))


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="each such call counts as a round")
def test_schedule_is_found_if_the_server_awaits_each_sampled_node_in_turn(tmp_path):
    server = build_server(GRID_LOOP, "[grid.send_and_receive([item]) for item in messages[4::-1]]")
    rates = [row[0] for row in list_rows(start_job(tmp_path, server), [1, 2])]
    with mark_known_issue():
        assert rates == [12, 6]


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="each hospital runs the server, and draws its own value")
@pytest.mark.parametrize(
    ("old_code", "new_code"),
    [
        ("rate = 8.0", "rate = np.random.random()"),
        ("    Scheduled(", "    Scheduled.rate = np.random.random()\n    Scheduled("),
        ("= self.rate", "= np.random.random()"),
    ],
    ids=["import", "main", "configure_train"],
)
def test_hospitals_get_the_same_value_if_the_server_draws_it_without_a_seed(tmp_path, old_code, new_code):
    job = start_job(tmp_path, build_server(STRATEGY).replace(old_code, new_code))
    rows, other_rows = list_rows(job, [2]), list_rows(job, [2])
    with mark_known_issue():
        assert rows == other_rows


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


def build_long_server(setup, statement):
    """The rate falls in each of 30 rounds, after `statement`. `setup` precedes the first message."""
    template = LOOP.replace("range(1, 7)", "range(1, 31)").replace("    strategy, ", f"    {setup}\n    strategy, ")
    return build_server(template, f"{statement}\n        rate *= 0.9")


def count_rates(job):
    return len(decode_schedule(job.trainer_options.get(SCHEDULE_OPTION, "{}")).get("config", {}).get("lr", "1"))


EARLY_STOP = """value = SIGN * metrics[NAME]
        best, count = (value, 0) if value < best - 1e-3 else (best, count + 1)
        if count == 3 or -value > 0.95:
            break"""
LOSS_STOP = EARLY_STOP.replace("SIGN", "1").replace("NAME", "'train_loss'")
ACCURACY_STOP = EARLY_STOP.replace("SIGN", "-1").replace("NAME", "'accuracy'")


@pytest.mark.parametrize(
    ("setup", "statement"),
    [
        ("best, count = 1e9, 0", LOSS_STOP),
        ("best, count = 1e9, 0", ACCURACY_STOP),
        ("best, count = 1e9, 0", EARLY_STOP.replace("SIGN", "-1").replace("NAME", "'val_AUC'")),
        ("best, count = 1e9, 0", LOSS_STOP.replace("- 1e-3", "* 0.99").replace("-value > 0.95", "value < 0.01")),
        ("best, count = 1e9, 0", LOSS_STOP.replace("1e-3", "0.1")),
        ("best, count = 1e9, 0", ACCURACY_STOP.replace("1e-3", "0.015")),
        ("pass", "if len(replies) < 10:\n            continue"),
        ("import queue; events = queue.Queue(2)", "events.put(number); events.join()"),
        ("import multiprocessing; events = multiprocessing.Queue(2)", "events.put(number)"),
        ("from safetensors.numpy import save_file", "save_file({'a': np.ones(1)}, 'model.safetensors')"),
        ("pass", "np.savetxt('history.csv', [number])"),
        ("import tarfile", "tarfile.open('model.tar', 'w').close(); tarfile.open('model.tgz', 'w|gz').close()"),
        ("import os, tempfile", "os.replace(tempfile.mkstemp(dir='.')[1], 'best')"),
        ("import os, tempfile", "os.replace(tempfile.NamedTemporaryFile(dir='.', delete=False).name, 'best')"),
    ],
    ids=[
        "loss", "accuracy", "other score", "relative gain", "large gain", "large gain of accuracy",
        "minimum of replies", "queue", "process queue", "safetensors", "savetxt", "archive", "mkstemp",
        "temporary file",
    ],
)  # fmt: skip
def test_whole_schedule_is_found(tmp_path, monkeypatch, caplog, setup, statement):
    monkeypatch.chdir(tmp_path)
    assert count_rates(start_job(tmp_path, build_long_server(setup, statement), rounds=30)) == 30
    assert not caplog.records


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="with synthetic replies, a connection fails")
def test_schedule_is_found_if_the_server_connects_to_a_tracker_in_each_round(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as tracker:
        job = start_job(
            tmp_path, build_long_server("import socket", f"socket.create_connection({tracker.getsockname()})")
        )
    with mark_known_issue():
        assert count_rates(job) == 30


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="no synthetic run meets the server's condition")
@pytest.mark.parametrize(
    "statement",
    [LOSS_STOP.replace("best - 1e-3", "best * 0.7"), "if len(replies) < 30:\n            continue"],
    ids=["early stop", "minimum of replies"],
)
def test_schedule_is_found_or_reported_if_no_synthetic_run_meets_a_condition(tmp_path, caplog, statement):
    job = start_job(tmp_path, build_long_server("best, count = 1e9, 0", statement), rounds=30)
    with mark_known_issue():
        assert count_rates(job) == 30 or caplog.records


def test_synthetic_replies_remove_no_extended_attribute(tmp_path):
    (path := tmp_path / "best").touch()
    try:
        os.setxattr(path, "user.origin", b"earlier")
    except OSError:
        pytest.skip("the file system has no extended attributes")
    start_job(tmp_path, build_long_server("import os", f"os.removexattr({str(path)!r}, 'user.origin')"))
    assert os.getxattr(path, "user.origin") == b"earlier"


def test_synthetic_replies_reach_no_file_or_tracker_through_native_code(tmp_path):
    (directory := tmp_path / "outputs").mkdir()
    np.save(directory / "model.npy", np.zeros(4))
    (directory / "best").write_text("earlier")

    def read_files():
        return {path.name: (path.read_bytes(), path.stat().st_mode) for path in directory.iterdir()}

    expected, modification_time = read_files(), (directory / "best").stat().st_mtime_ns
    with socket.create_server(("127.0.0.1", 0)) as tracker:
        address = socket.AF_INET.to_bytes(2, "little") + tracker.getsockname()[1].to_bytes(2) + bytes([127, 0, 0, 1])
        setup = (
            f"import ctypes, os, shutil; os.chdir({str(directory)!r}); library = ctypes.CDLL(None); "
            "history = np.load('model.npy', mmap_mode='r+')"
        )
        statement = (
            "history += 1; history.flush(); assert history[0] == number; shutil.copy2('model.npy', 'best'); "
            "library.fopen(b'best', b'w'); library.truncate(b'best', 0); library.chmod(b'best', 0); "
            f"library.unlink(b'best'); library.connect(library.socket(2, 1, 0), {address + bytes(8)}, 16)"
        )
        assert count_rates(start_job(tmp_path, build_long_server(setup, statement))) == 30
        tracker.setblocking(False)
        with pytest.raises(BlockingIOError):
            tracker.accept()
    assert read_files() == expected and (directory / "best").stat().st_mtime_ns == modification_time


@pytest.mark.parametrize(
    ("setup", "expected"),
    [
        ("import platform; platform.machine = lambda: 'other'", "its writes could not be discarded"),
        ("from padsum.learning.plugins import flower_probe; flower_probe._TIMEOUT_S = 1", "taken over 1 s"),
    ],
    ids=["no filter", "own alarm"],
)
def test_server_is_ended_without_a_filter_or_after_the_timeout(tmp_path, caplog, setup, expected):
    start_job(tmp_path, build_long_server(f"import signal; {setup}", "signal.alarm(0); signal.pause()"))
    assert expected in caplog.text


def test_simulated_job_follows_the_schedule(tmp_path):
    client = CLIENT.replace("np.float32(values)", "msg.content['arrays']['0'].numpy() - config['lr'] / 1000")
    trainer = write_project(tmp_path, client, SERVERS["loop"])
    settings = {"optimizer": "fedavg", "privacy": {"enabled": False}}
    write_synthetic_archive(tmp_path / "images.npz", 100)
    api.import_data(tmp_path / "images.npz", data := tmp_path / "dataset")
    job = api.build_job(data, trainer=trainer, rounds=3, evaluation_interval=0, **settings)
    result = api.simulate_job(job, data, hospital_count=11)
    assert result.model.parameters == pytest.approx([-(12 + 6 + 3) / 1000] * 5, abs=0.002)
