import json
import struct
import sys

import pytest
from msgspec.structs import replace

from padsum import api
from padsum.errors import ConfigError, PadsumError
from padsum.learning.evaluation import Evaluation, LabelResult
from padsum.learning.job import JobSpec
from padsum.learning.progress import JobProgress
from padsum.operations.tracking.runs import build_run
from tests.released.recording import FOURTH_COMMIT, extract_archive, get_archive_path
from tests.support.cluster import run_padsum


def create_history(*aucs):
    """The third label is mostly noise, and the first two differ only in characters that no tracker accepts."""
    job = JobSpec(name="../study", labels=("mass (a)", "mass [a]", "hernia"), rounds=60)
    evaluations = tuple(
        Evaluation(step, step, 12, None, tuple(LabelResult(item, 0.01, 9, 9) for item in (auc, auc - 0.25, None)))
        for step, auc in zip(range(10, 60, 10), aucs, strict=False)
    )
    return JobProgress(job, "ab12", 1, round_count=10 * len(aucs), evaluations=evaluations)


class MlflowTracker:
    def __init__(self, directory):
        pytest.importorskip("mlflow")
        self.uri = f"sqlite:///{directory}/mlflow.db"
        self.options = ["--mlflow", self.uri]

    def write_history(self, history):
        api.write_mlflow_run(history, self.uri)

    def read_runs(self):
        client = sys.modules["mlflow"].MlflowClient(self.uri)
        return [
            {
                name: sorted((item.step, item.value) for item in client.get_metric_history(run.info.run_id, name))
                for name in run.data.metrics
            }
            for run in client.search_runs([client.get_experiment_by_name("padsum").experiment_id])
        ]


class TensorboardTracker:
    def __init__(self, directory):
        self.event_type = pytest.importorskip("tensorboardX.proto.event_pb2").Event
        self.directory = directory / "logs"
        self.options = ["--tensorboard", self.directory]

    def write_history(self, history):
        api.write_tensorboard_run(history, self.directory)

    def read_runs(self):
        return [self.read_scalars(directory) for directory in self.directory.iterdir()]

    def read_scalars(self, directory):
        """A record has a length of 8 bytes, a checksum, the event and another checksum."""
        scalars, content = {}, b"".join(path.read_bytes() for path in sorted(directory.iterdir()))
        while content:
            end = 12 + struct.unpack_from("<Q", content)[0]
            event, content = self.event_type.FromString(content[12:end]), content[end + 4 :]
            for item in event.summary.value:
                if item.HasField("simple_value"):
                    scalars.setdefault(item.tag, []).append((event.step, item.simple_value))
        return scalars


@pytest.fixture(params=[MlflowTracker, TensorboardTracker])
def tracker(request, tmp_path, monkeypatch):
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    monkeypatch.chdir(tmp_path)
    return request.param(tmp_path)


def test_repeated_calls_extend_one_run_and_an_update_starts_another(tracker):
    for aucs in ((0.75,), (0.75, 0.875), (0.75, 0.875)):
        tracker.write_history(create_history(*aucs))
    (run,) = tracker.read_runs()
    assert {name: points for name, points in run.items() if name.startswith("validation/")} == {
        "validation/mean_auc": [(10, 0.625), (20, 0.75)],
        "validation/auc/mass__a_": [(10, 0.75), (20, 0.875)],
        "validation/auc/mass__a__": [(10, 0.5), (20, 0.625)],
    }
    history = create_history(0.75, 0.875)
    tracker.write_history(replace(history, job=replace(history.job, rounds=90), revision=1))
    assert len(tracker.read_runs()) == 2


def test_votes_are_not_shown_as_aucs(tracker):
    history = create_history(0.75)
    tracker.write_history(
        replace(history, evaluations=(replace(history.evaluations[0], vote_margin=3, is_vote_only=True),))
    )
    assert {name: item for name, item in tracker.read_runs()[0].items() if "validation/" in name} == {
        "validation/vote": [(10, 3)]
    }


def test_command_writes_the_figures_of_the_history_and_the_report(tracker, tmp_path):
    extract_archive(get_archive_path(FOURTH_COMMIT).read_bytes(), tmp_path)
    arguments = (tmp_path / "backup", "--job", "first", "--json")
    history = json.loads(run_padsum("history", *arguments, *tracker.options).stdout)
    ((label, metrics),) = json.loads(run_padsum("report", *arguments).stdout)["test_metrics"].items()
    (run,) = tracker.read_runs()
    aucs = {item["round_count"]: item["labels"][0]["auc"] for item in history["evaluations"]}
    assert dict(run[f"validation/auc/{label}"]) == pytest.approx({step: auc for step, auc in aucs.items() if auc})
    actual = [run[f"{prefix}/auc/{label}"][0][1] for prefix in ("test", "test_low", "test_high")]
    assert actual == pytest.approx([metrics["estimates"]["auc"][key] for key in ("value", "low", "high")])


def test_mlflow_gets_the_settings(tmp_path, monkeypatch):
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    monkeypatch.chdir(tmp_path)
    client = pytest.importorskip("mlflow").MlflowClient(uri := "sqlite:///mlflow.db")
    settings = client.get_run(api.write_mlflow_run(create_history(), uri, "rates")).data.params
    assert (settings["rounds"], float(settings["privacy.epsilon"])) == ("60", 8)
    with pytest.raises(PadsumError, match=r"cannot write to MLflow's experiment 'padsum': .*nosuch://"):
        api.write_mlflow_run(create_history(), "nosuch://x")


def test_log_directory_that_is_a_file_is_named(tmp_path):
    pytest.importorskip("tensorboardX")
    (path := tmp_path / "file").touch()
    with pytest.raises(PadsumError, match=r"cannot write TensorBoard's events to .*: Not a directory"):
        api.write_tensorboard_run(create_history(), path)


@pytest.mark.parametrize(
    ("module_name", "extra", "write_run"),
    [("mlflow", "mlflow", api.write_mlflow_run), ("tensorboardX", "tensorboard", api.write_tensorboard_run)],
)
def test_missing_extra_is_named(monkeypatch, tmp_path, module_name, extra, write_run):
    monkeypatch.setitem(sys.modules, module_name, None)
    with pytest.raises(ConfigError, match=rf"pip install \".\[{extra}\]\""):
        write_run(create_history(), str(tmp_path))


def test_tensorboard_run_has_its_settings_and_fixes_no_columns_for_other_runs(tmp_path):
    pytest.importorskip("tensorboardX")
    api.write_tensorboard_run(
        replace(create_history(0.7), job=JobSpec(labels=("a", "b", "c"), learning_rate=5.0)), tmp_path
    )
    content = b"".join(path.read_bytes() for path in tmp_path.glob("*/events*"))
    assert b"_hparams_/session_start_info" in content and b"learning_rate" in content
    assert b"_hparams_/experiment" not in content


def test_auc_that_the_history_shows_as_unavailable_is_absent():
    results = LabelResult(0.8, 0.01, 9, 9), LabelResult(0.7, 0.1, 9, 9), LabelResult(1.0, 0.15, 9, 9)
    history = replace(create_history(), evaluations=(Evaluation(10, 10, 12, None, results),))
    names = {item.name for item in build_run(history).scalars if "/auc/" in item.name}
    assert len(names) == 4 and not any("hernia" in name for name in names)


def test_long_name_outside_ascii_has_a_run_per_revision(tracker):
    history = create_history(0.75)
    for revision in (0, 1):
        tracker.write_history(replace(history, job=replace(history.job, name="肺" * 100), revision=revision))
    assert len(tracker.read_runs()) == 2
