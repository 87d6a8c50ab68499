"""Runs small scenarios on real clusters."""

import contextlib
import json
import shutil
import subprocess
import sys
import time

import psutil
import pytest

from padsum.bench.layout import RunLayout
from padsum.bench.provision import provision_local_run
from padsum.bench.runner import select_nodes
from padsum.bench.scenario import read_scenario
from padsum.errors import ConfigError
from padsum.operations.ports import PortAllocator
from tests.support.cluster import is_process_alive
from tests.support.waiting import wait_until

SCENARIO = """
duration_s = 150
federation = {hospitals = 14, parameters = 500}
network.round_trip_ms = 2
job.rounds = 25
training.duration_s = 0.05

[[dropout]]
count = 1
duration_s = 0.1

[[fault]]
at_s = 0.5
duration_s = 1
action = "partition"
target = "leader"

[[fault]]
at_s = 0.5
duration_s = 0
action = "wipe_disk"
"""
JOBS_SCENARIO = """
duration_s = 150
federation.hospitals = 12
job.rounds = 4
jobs = [
    {name = "fast", count = 2, parameters = 500, hospitals = 11, interval_s = 0},
    {name = "paced", parameters = 3000, interval_s = 1, start_s = 0.5},
    {name = "stopped", parameters = 500, training_s = 1000, stop_s = 1},
]
"""


def run_padsum(*arguments):
    return subprocess.run([sys.executable, "-m", "padsum", *map(str, arguments)], capture_output=True, text=True)


@contextlib.contextmanager
def start_padsum(*arguments):
    with subprocess.Popen([sys.executable, "-m", "padsum", *map(str, arguments)]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_scenario_with_faults_saves_rounds_and_passes_the_check(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    result = run_padsum("bench", tmp_path / "scenario.toml", "--output", tmp_path / "run")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert (report["violations"], report["crashes"]) == ([], [])
    assert report["saved_rounds"] >= 2
    assert report["min_participants"] >= 11
    assert report["faults_by_action"]["partition"] == report["faults_by_action"]["wipe_disk"] == 1
    assert report["faults_injected"] >= 2 + report["saved_rounds"] - 2  # A wiped hospital may miss its dropout.
    assert set(report["cpu_s"]) == {"hospital", "coordinator", "etcd", "key_server", "harness"}
    etcd_sizes_mb = [sample["roles"]["etcd"]["data_mb"] for sample in report["resource_samples"]]
    assert all(etcd_sizes_mb[1:]), "the final sample must hold the disk use too"
    commands = [" ".join(process.info["cmdline"] or ()) for process in psutil.process_iter(["cmdline"])]
    assert [command for command in commands if str(tmp_path) in command] == []
    assert run_padsum("verify", tmp_path / "run").returncode == 0

    result = run_padsum("bench", tmp_path / "scenario.toml", "--output", tmp_path / "run")
    assert (result.returncode, "is not empty" in result.stderr) == (2, True)


def test_each_job_of_a_scenario_runs_on_its_cohort(tmp_path):
    (tmp_path / "scenario.toml").write_text(JOBS_SCENARIO)
    result = run_padsum("bench", tmp_path / "scenario.toml", "--output", tmp_path / "run")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert [job["saved_rounds"] for job in report["jobs"]] == [4, 4, 4, 0]
    assert report["promises"]["P5"]["checked_count"] == 12
    for job in report["jobs"][:2]:
        assert job["rounds_per_hospital"] == [4 * (key in job["hospital_ids"]) for key in range(12)] != [4] * 12
    expected_updates = sum(job["updates"] * job["parameters"] / 150_000 for job in report["jobs"])
    assert report["weighted_updates_per_hour"] == pytest.approx(expected_updates * 3600 / report["duration_s"], 0.01)


def test_nodes_are_selected_by_name_range_or_role():
    names = ["key-server-0", "coordinator-0", "coordinator-1", "hospital-0", "hospital-1", "hospital-2"]
    assert select_nodes(names, ["hospital-1..2", "key-server", "coordinator-1"]) == [names[i] for i in (0, 2, 4, 5)]
    for selector in ("hospital-3", "hospital-0..3", "hospital-2..1", "hospitals"):
        with pytest.raises(ConfigError, match="is not a node"):
            select_nodes(names, [selector])


def test_separate_machines_survive_a_power_loss_and_merge_into_one_report(tmp_path):
    """Each "machine" is a copy of the prepared directory with a harness of its own."""
    (tmp_path / "scenario.toml").write_text(
        "duration_s = 600\nfederation = {hospitals = 12, parameters = 500, round_interval_s = 0.5}\njob.rounds = 12"
    )
    selectors = {"a": ["key-server", "coordinator-0..1", "hospital-0..9"], "b": ["coordinator-2", "hospital-10..11"]}
    with PortAllocator() as allocator:
        layout = RunLayout(tmp_path / "central")
        provision_local_run(read_scenario(tmp_path / "scenario.toml"), layout, allocator)
    for machine in selectors:
        shutil.copytree(layout.directory, tmp_path / machine, symlinks=True)
    start_time = time.time()

    def start_machine(machine):
        arguments = ["run", tmp_path / machine, *selectors[machine], "--start-time", start_time]
        arguments += ["--data-root", tmp_path / f"data-{machine}"]
        return stack.enter_context(start_padsum("bench-machines", *arguments))

    with contextlib.ExitStack() as stack:
        first, second = start_machine("a"), start_machine("b")
        updates = wait_until(lambda: list(tmp_path.glob("b/history/hospital-11/updates-*")), "the first upload")
        children = psutil.Process(second.pid).children(recursive=True)
        second.kill()
        wait_until(lambda: not any(map(is_process_alive, children)), "the machine's nodes ended")
        start_machine("b")  # Without its two hospitals, no round reaches min_participants.
        assert first.wait() == 0
    for machine in selectors:
        result = run_padsum("bench-machines", "pack", tmp_path / machine, "--output", tmp_path / "parts")
        assert result.returncode == 0, result.stderr
    (layout.get_snapshot_directory("interrupted") / "0-0/coordinator-0/replica").mkdir(parents=True)
    result = run_padsum("bench-machines", "report", layout.directory, tmp_path / "parts")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(layout.report_path.read_text())
    assert (report["saved_rounds"], report["violations"], report["evidence_gaps"]) == (12, [], [])
    assert (layout.history_directory / "hospital-11" / updates[0].name).exists()
    assert (tmp_path / "data-b/coordinator-2/replica").is_dir()
