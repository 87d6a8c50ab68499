"""A federation of the release is upgraded in mid-job by the steps of CHANGELOG.md."""

import csv
import json
import shutil
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
import safetensors.numpy

from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.weights import load_weights
from tests.released.recording import FIRST_COMMIT, Release, record_federation
from tests.support.cluster import run_padsum
from tests.support.waiting import wait_until

# One process runs all exports, because its start takes longer than an export.
EXPORT_SCRIPT = """
import runpy, sys
source_directory, output_directory, *round_ids = sys.argv[1:]
for round_id in round_ids:
    for kind in ("round", "aggregate"):
        output_path = f"{output_directory}/{kind}-{round_id}.safetensors"
        sys.argv[1:] = ["export", source_directory, f"--{kind}", round_id, "-o", output_path]
        try:
            runpy.run_module("padsum", run_name="__main__")
        except SystemExit:
            pass  # An abandoned round has no aggregate. The caller checks which files exist.
"""


def export_rounds(source_directory, output_directory, last_round_id, **options):
    """Return the tensors of every model and aggregate by file name."""
    output_directory.mkdir()
    arguments = map(str, [source_directory, output_directory, *range(1, last_round_id + 1)])
    subprocess.check_output([sys.executable, "-c", EXPORT_SCRIPT, *arguments], **options)
    return {path.stem: safetensors.numpy.load_file(path) for path in output_directory.iterdir()}


def read_ledger_costs(federation_directory):
    return {
        (path, split, job_id): cost
        for path in federation_directory.glob(f"hospital-*/data/{LEDGER_NAME}")
        for split, costs in json.loads(path.read_text())["costs"].items()
        for job_id, cost in costs.items()
    }


def get_status(federation_directory):
    """Return {} while no coordinator answers."""
    command = [sys.executable, "-m", "padsum", "status", federation_directory, "--json"]
    return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")


def measure_auc(model_path, image_directory):
    run_padsum("data", "synthesize", image_directory, "--images", 200, "--seed", 1)
    predictions = run_padsum("predict", model_path, image_directory, "--workers", 1).stdout
    scores, labels = (
        np.array([float(row["pneumonia"]) for row in csv.DictReader(text.splitlines())])
        for text in (predictions, (image_directory / "labels.csv").read_text())
    )
    return np.mean(scores[labels == 1, None] > scores[labels == 0])


@contextmanager
def start_padsum(*arguments, log_path, **options):
    command = [sys.executable, "-m", "padsum", *arguments]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log, **options) as process:
        try:
            yield
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def stopped_release(tmp_path_factory):
    """The directory after the changelog's first step, with the release's last status and its exports."""
    directory = tmp_path_factory.mktemp("release")
    release = Release(FIRST_COMMIT, directory)
    if not release.extract_source():
        pytest.skip(f"this checkout lacks commit {release.commit}")
    with record_federation(release, image_count=1000):
        status = release.pause_job()
        release.run_command("backup federation backup")
        options = release.process_options
        exports = export_rounds("federation", directory / "exports", status["version_round_id"], **options)
    assert sum(name.startswith("aggregate") for name in exports) == status["saved_round_count"]
    assert sum(name.startswith("round") for name in exports) >= status["saved_round_count"]
    shutil.copytree(directory / "federation", directory / "mixed-federation")
    return directory, status, exports


def test_nodes_of_different_releases_name_the_cause(stopped_release, tmp_path):
    directory, _, _ = stopped_release
    federation_directory = directory / "mixed-federation"
    old_names, new_names = ["coordinator-2", "hospital-0"], ["coordinator-0", "coordinator-1", "hospital-1"]
    with ExitStack() as stack:
        for name in old_names + new_names:
            options = Release(FIRST_COMMIT, directory).process_options if name in old_names else {}
            role = name.rpartition("-")[0]
            stack.enter_context(start_padsum(role, federation_directory / name, log_path=tmp_path / name, **options))
        wait_until(
            lambda: all("has protocol_version=" in (tmp_path / name).read_text() for name in old_names + new_names),
            "every node logs the other release's protocol version",
        )
        wait_until(
            lambda: "coordinator-2 has protocol_version=1" in json.dumps(get_status(federation_directory)),
            "the status names the protocol version of coordinator-2",
        )


def test_upgraded_federation_keeps_its_data_and_finishes_the_job(stopped_release, tmp_path):
    directory, old_status, expected_exports = stopped_release
    federation_directory, backup_directory = directory / "federation", directory / "backup"
    old_costs = read_ledger_costs(federation_directory)
    assert len(old_costs) == 2 * 12

    def check_stored_data(source_directory, stage):
        exports = export_rounds(source_directory, tmp_path / stage, old_status["version_round_id"])
        for file_name, expected_tensors in expected_exports.items():
            np.testing.assert_equal({name: exports[file_name][name] for name in expected_tensors}, expected_tensors)
        costs = read_ledger_costs(federation_directory)
        assert [key for key, old_cost in old_costs.items() if costs[key] < old_cost] == []

    check_stored_data(backup_directory, "old-backup")
    run_padsum("install-etcd")
    import_options = ["--output", directory / "dataset", "--one-image-per-patient", "--workers", 1]
    run_padsum("data", "import", directory / "images", *import_options)
    with start_padsum("up", federation_directory, log_path=tmp_path / "up.log"):
        wait_until(lambda: get_status(federation_directory).get("is_leader"), "a leader is elected")
        check_stored_data(federation_directory, "upgraded")
        run_padsum("job", "update", federation_directory)
        run_padsum("job", "resume", federation_directory)
        run_padsum("job", "wait", federation_directory, "--timeout", 400)
        assert get_status(federation_directory)["saved_round_count"] == 150
        run_padsum("export", federation_directory, "-o", tmp_path / "model.safetensors")
        run_padsum("report", federation_directory, "-o", tmp_path / "report.html")
        run_padsum("backup", federation_directory, backup_directory)
    check_stored_data(backup_directory, "extended-backup")
    costs = read_ledger_costs(federation_directory)
    assert all(old_cost < costs[key] <= old_status["job"]["budget"] * (1 + 1e-9) for key, old_cost in old_costs.items())
    # The release's rounds have revealed the hospitals' statistics, so no result may claim to hide them.
    assert "began with padsum 0.1.0" in (tmp_path / "report.html").read_text()
    for path in (tmp_path / "old-backup/round-5.safetensors", tmp_path / "model.safetensors"):
        assert load_weights(path).job.hospital_level == "off"
    run_padsum("verify", federation_directory)
    auc = measure_auc(tmp_path / "model.safetensors", tmp_path / "test-images")
    assert auc > 0.8
