import json
import subprocess
import sys

import psutil
import pytest

from padsum.config.toml import build_table, encode_table
from padsum.learning.weights import load_weights
from tests.support.cluster import RunningCluster, build_federation_table, is_process_alive, run_padsum
from tests.support.waiting import wait_until


def test_demo_trains_on_synthetic_images_and_ends(tmp_path):
    options = ("--hospitals", 12, "--rounds", 12, "--set", "job.parameter_count=20000")
    output = run_padsum("demo", "--output", tmp_path, *options).stdout
    report = json.loads((tmp_path / "report.json").read_text())
    assert "SYNTHETIC" in output and "pools start FULL" in output and "Dashboard: http" in output
    assert report["saved_rounds"] == load_weights(tmp_path / "model.safetensors").round_count == 12
    assert report["test_auc"] > 0.8
    assert report["spent_epsilon"] <= 8
    assert list(tmp_path.glob("cluster/*/data/etcd")) == []
    assert "no coordinator answers" in run_padsum("status", tmp_path, expected_exit_code=1).stderr
    assert "already holds" in run_padsum("demo", "--output", tmp_path, expected_exit_code=2).stderr


def test_demo_trains_three_jobs_on_different_cohorts(tmp_path):
    options = ("--hospitals", 12, "--rounds", 8, "--jobs", 3, "--set", "job.parameter_count=2000")
    assert "Job demo-3: hospitals" in run_padsum("demo", "--output", tmp_path, *options).stdout
    reports = json.loads((tmp_path / "report.json").read_text())["jobs"]
    assert len({tuple(report["job"]["hospital_ids"]) for report in reports}) == 3
    for number, report in enumerate(reports, 1):
        assert report["saved_rounds"] == load_weights(tmp_path / f"job-{number}/model.safetensors").round_count == 8
        assert report["mean_participants"] == report["hospitals"] == 11
    assert "No violation." in run_padsum("verify", tmp_path / "cluster").stdout


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (("--hospitals", 9), "min_participants=11"),
        (("--hospitals", 12, "--dropouts", 2), "--dropouts 2"),
        (("--set", "job.clip_norm=0"), "job.clip_norm=0"),
        (("--data", "missing.npz"), "--data missing.npz"),
    ],
)
def test_demo_refuses_wrong_options_before_it_writes(tmp_path, options, expected_message):
    assert expected_message in run_padsum("demo", "--output", tmp_path, *options, expected_exit_code=2).stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("name", ["all", "hospital-3"])
def test_demo_does_not_replace_a_data_set_in_its_output_directory(tmp_path, name):
    run_padsum("data", "synthesize", tmp_path / "images", "--images", 30)
    run_padsum("data", "import", tmp_path / "images", "--output", tmp_path / "data" / name, "--workers", 1)
    result = run_padsum("demo", "--output", tmp_path, "--hospitals", 12, "--rounds", 3, expected_exit_code=2)
    assert f"already holds data/{name}" in result.stderr


def test_up_restarts_a_node_and_leaves_no_process_when_killed(tmp_path):
    (tmp_path / "federation.toml").write_bytes(encode_table(build_table(build_federation_table(tmp_path))))
    directory = tmp_path / "federation"
    run_padsum("init", tmp_path / "federation.toml", "--output", directory)
    command = [sys.executable, "-m", "padsum", "up", str(directory)]
    with RunningCluster(directory) as cluster, subprocess.Popen(command) as launcher:
        try:
            cluster.wait_for_rounds()
            assert "already running" in run_padsum("up", directory, expected_exit_code=1).stderr
            children = psutil.Process(launcher.pid).children()
            next(child for child in children if child.cmdline()[-1] == str(directory / "hospital-4")).kill()
            cluster.wait_for_rounds(2)
            cluster.wait_for_inclusion(4)
            descendants = psutil.Process(launcher.pid).children(recursive=True)
        finally:
            launcher.kill()
    assert len(descendants) >= 12 + 3 * 2 + 1
    wait_until(lambda: not any(map(is_process_alive, descendants)), "every descendant ends")
