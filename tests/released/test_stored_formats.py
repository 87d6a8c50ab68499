"""The current code opens everything that the release stored, and gets the release's own results from it."""

import csv
import json

import numpy as np
import pytest
import safetensors.numpy

from padsum.audit.checker import verify_history
from padsum.datasets.dataset import load_dataset
from padsum.hospital.state import read_state
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.ledger import PrivacyLedger
from padsum.learning.weights import load_weights
from tests.released.recording import ARCHIVE_PATH, extract_archive
from tests.support.cluster import run_padsum


@pytest.fixture
def release_directory(tmp_path):
    extract_archive(ARCHIVE_PATH.read_bytes(), tmp_path)
    return tmp_path


def test_backup_exports_the_recorded_model_and_aggregate(release_directory):
    source_directory = release_directory / "backup"
    expected_directory, output_path = release_directory / "expected", release_directory / "output.safetensors"
    round_id = json.loads((expected_directory / "status.json").read_text())["version_round_id"]
    run_padsum("export", source_directory, "--round", round_id, "-o", output_path, "--overwrite")
    expected_weights = load_weights(expected_directory / "model.safetensors")
    np.testing.assert_array_equal(load_weights(output_path).parameters, expected_weights.parameters)
    run_padsum("export", source_directory, "--aggregate", round_id, "-o", output_path, "--overwrite")
    expected_tensors = safetensors.numpy.load_file(expected_directory / "aggregate.safetensors")
    np.testing.assert_equal(safetensors.numpy.load_file(output_path), expected_tensors)


def test_archive_holds_no_private_key(release_directory):
    paths = [path for path in release_directory.rglob("*") if path.is_file()]
    assert not [path for path in paths if "key" in path.name or b"PRIVATE KEY" in path.read_bytes()]


def test_model_gives_the_same_predictions(release_directory, monkeypatch):
    def read_probabilities(text):
        return {row[0]: float(row[-1]) for row in list(csv.reader(text.splitlines()))[1:]}

    monkeypatch.chdir(release_directory)
    result = run_padsum("predict", "expected/model.safetensors", "sample-images", "--workers", 1)
    expected_probabilities = read_probabilities((release_directory / "expected/predictions.csv").read_text())
    assert read_probabilities(result.stdout) == pytest.approx(expected_probabilities, abs=1e-3)


def test_dataset_keeps_every_image(release_directory):
    dataset = load_dataset(release_directory / "dataset")
    features = np.concatenate([split.features for split in (dataset.train, dataset.validation, dataset.test)])
    assert features.shape == (40, 576)
    assert len(np.unique(features, axis=0)) == 40


def test_hospital_keeps_its_version(release_directory):
    status = json.loads((release_directory / "expected/status.json").read_text())
    assert read_state(release_directory / "federation/hospital-0/data").version.round_id >= status["version_round_id"]


def test_ledger_keeps_every_cost_when_it_is_rewritten(release_directory):
    path = release_directory / "federation/hospital-0/data" / LEDGER_NAME
    expected_costs = json.loads(path.read_text())["costs"]
    assert set(expected_costs) == {"train", "validation"}
    PrivacyLedger(path).reserve_cost("test", "later-job", 0.1, 0.1)
    ledger = PrivacyLedger(path)
    assert ledger.get_lifetime_cost("test") == 0.1
    for split, costs in expected_costs.items():
        [(job_id, cost)] = costs.items()
        assert ledger.get_job_cost(split, job_id) == ledger.get_lifetime_cost(split) == cost > 0


def test_audit_log_and_round_log_verify(release_directory):
    verification = verify_history(release_directory / "federation")
    assert verification.violations == []
    assert not [gap for gap in verification.gaps if "unreadable" in gap or "malformed" in gap]
    assert min(verification.promises[promise].checked_count for promise in ("P3", "P7")) >= 12
