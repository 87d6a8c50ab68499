"""A researcher's commands against a running cluster."""

import json

import pytest
import safetensors.numpy

from padsum.datasets.dataset import load_dataset
from padsum.learning.evaluation import compute_exact_auc
from padsum.learning.head import BuiltinHead
from padsum.learning.weights import load_weights
from tests.support.cluster import run_padsum, start_cluster


@pytest.fixture(scope="module")
def idle_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("jobs")
    with start_cluster(directory, {"job": None, "rounds": {"interval_s": 0}}) as cluster:
        yield cluster, directory / "dataset"


def test_job_from_start_to_export(idle_cluster, tmp_path):
    cluster, data_directory = idle_cluster
    directory = cluster.directory
    assert "no job has been started" in run_padsum("history", directory, expected_exit_code=1).stderr

    # Every hospital refuses the labels by name.
    run_padsum("job", "start", directory, "--data", data_directory, "--set", 'labels=["mass"]')
    cluster.wait_for_status(lambda status: any("job.labels" in item.problem for item in status.hospitals), "refusal")
    run_padsum("job", "stop", directory)

    arguments = ("job", "start", directory, "--set", "privacy.epsilon=40")
    assert "lifetime_epsilon" in run_padsum(*arguments, expected_exit_code=2).stderr

    job_path = tmp_path / "job.toml"
    job_path.write_text('[job]\nname = "second"\nrounds = 5000\nparameter_count = 500\nevaluation_interval = 5000\n')
    run_padsum("job", "start", directory, job_path, "--data", data_directory)
    cluster.wait_for_status(lambda status: status.job.training_count > 0, "a training round is saved")
    run_padsum("job", "pause", directory)
    round_count = cluster.get_status().job.round_count
    assert (
        "start a new job"
        in run_padsum("job", "update", directory, "--set", "feature_count=3", expected_exit_code=1).stderr
    )
    # The noise is secret, so no seed fixes the AUC. It is 0.99 +- 0.004 after 40 rounds, and its estimate has +- 0.04.
    changes = (f"rounds={round_count + 40}", "coordinate_fraction=0.5", "optimizer=adam", "evaluation_interval=20")
    run_padsum("job", "update", directory, *(f"--set={change}" for change in changes))
    assert cluster.get_status().job.round_count == round_count
    run_padsum("job", "update", directory)
    run_padsum("job", "resume", directory)
    status = cluster.wait_for_status(lambda status: status.is_job_finished, "the job finishes")
    assert 5 < status.epsilon <= 8

    history = json.loads(run_padsum("history", directory, "--json", "--plot", tmp_path / "auc.svg").stdout)
    assert [item["round_count"] for item in history["evaluations"]] == [round_count + 18, round_count + 38]
    assert b"<circle" in (tmp_path / "auc.svg").read_bytes()

    output_path = tmp_path / "output.safetensors"
    run_padsum("export", directory, "--best", "-o", output_path)
    weights, examples = load_weights(output_path), load_dataset(data_directory).validation
    assert weights.round_count == history["best"]["round_count"]
    logits = BuiltinHead(weights.job).compute_logits(weights.parameters, examples.features)
    [exact_auc], [estimate] = compute_exact_auc(logits, examples.labels), history["best"]["labels"]
    assert exact_auc > 0.95
    assert abs(estimate["auc"] - exact_auc) < 4.5 * estimate["standard_error"] < 4.5 * 0.09
    assert "--overwrite" in run_padsum("export", directory, "-o", output_path, expected_exit_code=2).stderr
    run_padsum("export", directory, "--aggregate", status.version_round_id, "-o", output_path, "--overwrite")
    tensors = safetensors.numpy.load_file(output_path)
    assert len(tensors["participant_ids"]) >= 11
    assert tensors["aggregate"].any()

    run_padsum("job", "start", directory, "--data", data_directory, "--set", "rounds=5000", "--set", "name=third")
    check_earlier_job(directory, history, output_path)
    run_padsum("backup", directory, tmp_path / "backup", "--retention-days", 0)
    jobs = json.loads(run_padsum("job", "list", directory, "--json").stdout)
    assert [(job["name"], job["status"]) for job in jobs[1:]] == [("second", "finished"), ("third", "running")]
    export_first_round = ("--round", jobs[1]["first_round_id"], "-o", output_path, "--overwrite")
    assert "pruned" in run_padsum("export", directory, *export_first_round, expected_exit_code=1).stderr
    cluster.close()
    run_padsum("export", tmp_path / "backup", *export_first_round)
    assert load_weights(output_path).round_count == 1
    check_earlier_job(tmp_path / "backup", history, output_path)


def check_earlier_job(directory, expected_history, output_path):
    assert json.loads(run_padsum("history", directory, "--job", "second", "--json").stdout) == expected_history
    run_padsum("export", directory, "--job", 2, "--best", "-o", output_path, "--overwrite")
    assert load_weights(output_path).round_count == expected_history["best"]["round_count"]
