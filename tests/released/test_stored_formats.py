"""The current code opens everything that each release stored, and gets that release's own results from it."""

import csv
import json
import shutil

import numpy as np
import pytest
import safetensors.numpy

from padsum.audit.checker import verify_history
from padsum.config.federation import load_federation
from padsum.config.nodes import NodeConfig, load_hospital_config, load_node_config, read_latest_roster, read_roster
from padsum.config.site import read_consent, read_site_settings
from padsum.coordinator.round_log import RoundStore
from padsum.datasets.dataset import assume_one_image_per_patient, load_dataset
from padsum.datasets.policy import LabelPolicy, describe_policy_difference
from padsum.datasets.writer import save_dataset
from padsum.hospital.model_store import list_model_paths, read_model
from padsum.hospital.sent_log import iterate_records, read_totals
from padsum.hospital.state import read_state
from padsum.keys.seen_ids import SeenKeyIds
from padsum.learning.head import BuiltinHead
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model, load_model
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.weights import get_weights, load_weights
from padsum.operations.limits import check_limits, read_accepted_limits
from tests.released.recording import (
    FIFTH_COMMIT,
    FIRST_COMMIT,
    FOURTH_COMMIT,
    RELEASED_COMMITS,
    SECOND_COMMIT,
    THIRD_COMMIT,
    extract_archive,
    get_archive_path,
)
from tests.support.cluster import run_padsum
from tests.support.latest_job import get_job_state
from tests.support.learning import advance_to


@pytest.fixture(params=RELEASED_COMMITS)
def commit(request):
    return request.param


@pytest.fixture
def release_directory(tmp_path, commit):
    extract_archive(get_archive_path(commit).read_bytes(), tmp_path)
    return tmp_path


only_second_release = pytest.mark.parametrize("commit", [SECOND_COMMIT])
since_second_release = pytest.mark.parametrize("commit", RELEASED_COMMITS[1:])
after_crash = pytest.mark.parametrize("commit", [f"{FOURTH_COMMIT}-crash", f"{FIFTH_COMMIT}-crash"])


def read_expected(release_directory, name):
    return json.loads((release_directory / "expected" / name).read_text())


def read_probabilities(text):
    return {row[0]: float(row[-1]) for row in list(csv.reader(text.splitlines()))[1:]}


def assert_contains(actual, expected):
    """Compare JSON values. `actual` may have further keys, and its numbers may differ by rounding."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value)
    elif isinstance(expected, list):
        for actual_item, expected_item in zip(actual, expected, strict=True):
            assert_contains(actual_item, expected_item)
    else:
        assert actual == (pytest.approx(expected) if isinstance(expected, float) else expected)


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
    assert not [path for path in paths if path.suffix == ".key" or b"PRIVATE KEY" in path.read_bytes()]


def test_model_gives_the_same_predictions(release_directory, monkeypatch):
    monkeypatch.chdir(release_directory)
    result = run_padsum("predict", "expected/model.safetensors", "sample-images", "--workers", 1)
    expected_probabilities = read_probabilities((release_directory / "expected/predictions.csv").read_text())
    assert read_probabilities(result.stdout) == pytest.approx(expected_probabilities, abs=1e-3)


def test_model_continues_as_a_new_job_and_stays_its_best_without_evidence(release_directory):
    weights = load_weights(release_directory / "expected/model.safetensors")
    job = JobSpec(rounds=20, labels=weights.job.labels, parameter_count=weights.job.parameter_count)
    model = load_model(advance_to(create_model(job, weights.parameters), "test").serialize())
    np.testing.assert_array_equal(get_weights(model, best=True).parameters, weights.parameters)
    initial, latest = (BuiltinHead(job).compute_linear_weights(item.parameters)[0, :-1] for item in (weights, model))
    assert np.corrcoef(initial, latest)[0, 1] > 0.999


def test_dataset_keeps_every_image(release_directory, commit):
    dataset = load_dataset(release_directory / "dataset")
    features = np.concatenate([split.features for split in (dataset.train, dataset.validation, dataset.test)])
    image_count = 40 if commit == FIRST_COMMIT else 400
    assert features.shape == (image_count, 576)
    assert len(np.unique(features, axis=0)) == image_count


def test_hospital_keeps_its_version(release_directory):
    status = json.loads((release_directory / "expected/status.json").read_text())
    assert read_state(release_directory / "federation/hospital-0/data").version.round_id >= status["version_round_id"]


def read_stored_costs(ledger_path):
    """Return the costs by split and job ID, which is the layout up to 0.4.0."""
    fields = json.loads(ledger_path.read_text())
    costs = fields.get("costs", {})
    for job_id, account in fields.get("jobs", {}).items():
        for split, cost in account["costs"].items():
            costs.setdefault(split, {})[job_id] = cost
    return costs


def test_ledger_keeps_every_cost_when_it_is_rewritten(release_directory):
    path = release_directory / "federation/hospital-0/data" / LEDGER_NAME
    expected_costs = read_stored_costs(path)
    assert set(expected_costs) >= {"train", "validation"}
    expected_costs["test"] = expected_costs.get("test", {}) | {"later-job": 0.1}
    PrivacyLedger(path).reserve_cost("test", "later-job", 0.1, 0.1)
    ledger = PrivacyLedger(path)
    job_ids = {job_id for costs in expected_costs.values() for job_id in costs}
    lifetime_cost = sum(max(costs.get(job_id, 0) for costs in expected_costs.values()) for job_id in job_ids)
    assert ledger.get_lifetime_cost() == pytest.approx(lifetime_cost, rel=1e-12) != 0
    for split, costs in expected_costs.items():
        for job_id, cost in costs.items():
            assert ledger.get_job_cost(split, job_id) == cost


def test_audit_log_and_round_log_verify(release_directory):
    verification = verify_history(release_directory / "federation")
    assert verification.violations == []
    assert not [gap for gap in verification.gaps if "unreadable" in gap or "malformed" in gap]
    assert min(verification.promises[promise].checked_count for promise in ("P3", "P7")) >= 12


def test_bundles_open(release_directory):
    for name in ("hospital-0", "coordinator-0", "key-server-0"):
        directory = release_directory / "federation" / name
        if not (directory / "roster.json").exists():
            shutil.copy(directory.with_name("hospital-0") / "roster.json", directory)
        config = load_node_config(directory, NodeConfig)
        assert (config.name, len(config.roster.hospitals)) == (name, 12)


@since_second_release
def test_roster_keeps_its_signature_and_revocation(release_directory, commit):
    # Releases from 0.4.0 also sign a roster for an added operator, and revoke a name beside each key.
    expected_counts = (3, 2) if commit in (FOURTH_COMMIT, FIFTH_COMMIT) else (2, 1)
    directory = release_directory / "federation"
    for name in ("hospital-0", "coordinator-0", "operator-admin"):
        config = load_node_config(directory / name, NodeConfig)
        signed_roster = read_latest_roster(config)
        assert signed_roster == read_roster(directory / "authority/roster.json", config.authority_public_key)
        assert (signed_roster.roster.version, len(signed_roster.roster.revoked_keys)) == expected_counts
    assert load_federation(directory / "authority/federation.toml").job.name == "first"


@since_second_release
def test_initial_job_keeps_its_signature(release_directory):
    assert load_node_config(release_directory / "federation/coordinator-0", NodeConfig).load_signed_job() is not None


@since_second_release
def test_site_keeps_its_files(release_directory):
    config = load_node_config(release_directory / "federation/hospital-0", NodeConfig)
    assert read_site_settings(config.bundle_directory).no_proxy == "kme.example.org"
    assert read_consent(config.bundle_directory).state == "active"
    assert read_accepted_limits(config.bundle_directory) is not None
    assert check_limits(config) is None
    records = list(iterate_records(config.data_directory))
    assert None not in records
    assert read_totals(config.data_directory).update_count == sum(record.kind == "update" for record in records) > 100
    models = [load_model(read_model(path)) for path in list_model_paths(config.data_directory).values()]
    assert [model.job.name for model in models] == ["first", "second"]


@since_second_release
@pytest.mark.parametrize("source_name", ["backup", "federation/hospital-0"])
def test_finished_job_keeps_its_models_and_history(release_directory, source_name):
    source_directory, output_path = release_directory / source_name, release_directory / "output.safetensors"
    for expected_name, options in (("finished-model", []), ("finished-best", ["--best"])):
        run_padsum("export", source_directory, "--job", "first", *options, "-o", output_path, "--overwrite")
        expected_weights = load_weights(release_directory / f"expected/{expected_name}.safetensors")
        np.testing.assert_array_equal(load_weights(output_path).parameters, expected_weights.parameters)
    history = json.loads(run_padsum("history", source_directory, "--job", "first", "--json").stdout)
    assert_contains(history, read_expected(release_directory, "finished-history.json"))


@since_second_release
def test_backup_lists_the_jobs_and_reports_the_finished_one(release_directory):
    jobs = json.loads(run_padsum("job", "list", release_directory / "backup", "--json").stdout)
    assert_contains(jobs, read_expected(release_directory, "jobs.json"))
    report = json.loads(run_padsum("report", release_directory / "backup", "--job", 1, "--json").stdout)
    expected_report = read_expected(release_directory, "finished-report.json")
    # The release's prevalence and calibration were biased, so only the figures that depend on neither are kept.
    (metrics,), (expected_metrics,) = report["test_metrics"].values(), expected_report.pop("test_metrics").values()
    assert_contains(report, expected_report)
    assert_contains(metrics, {name: expected_metrics[name] for name in ("negative_count", "positive_count")})
    for name, expected in expected_metrics["estimates"].items():
        if name == "auc" or name.endswith(("sensitivity", "specificity")):
            assert metrics["estimates"][name]["value"] == pytest.approx(expected["value"])
            assert metrics["estimates"][name] == pytest.approx(expected, abs=0.01)


@since_second_release
def test_calibrated_model_gives_the_same_predictions(release_directory, monkeypatch):
    monkeypatch.chdir(release_directory)
    result = run_padsum("predict", "expected/finished-best.safetensors", "sample-images", "--workers", 1)
    expected_probabilities = read_probabilities((release_directory / "expected/finished-predictions.csv").read_text())
    assert read_probabilities(result.stdout) == pytest.approx(expected_probabilities, abs=1e-3)


@pytest.mark.parametrize("commit", [FIRST_COMMIT])
def test_best_model_is_the_one_that_the_release_selected(release_directory):
    output_path = release_directory / "output.safetensors"
    run_padsum("export", release_directory / "backup", "--best", "-o", output_path)
    best, weights = read_expected(release_directory, "history.json")["best"], load_weights(output_path)
    assert weights.round_count == best["round_count"]
    run_padsum("export", release_directory / "backup", "--round", best["round_id"], "-o", output_path, "--overwrite")
    np.testing.assert_array_equal(weights.parameters, load_weights(output_path).parameters)


@only_second_release
def test_hospital_does_not_guess_the_number_of_a_job_without_one(release_directory):
    bundle_directory, output_path = release_directory / "federation/hospital-0", release_directory / "out.safetensors"
    jobs = json.loads(run_padsum("job", "list", bundle_directory, "--json").stdout)
    assert [(job["number"], job["name"]) for job in jobs] == [(None, "first"), (None, "second")]
    run_padsum("export", bundle_directory, "--job", 2, "-o", output_path, expected_exit_code=2)


@pytest.mark.parametrize("commit", [FIRST_COMMIT])
@pytest.mark.parametrize("is_upgraded_by_0_2_0", [False, True])
def test_dataset_matches_no_job_until_its_label_policy_is_stated(release_directory, is_upgraded_by_0_2_0):
    directory = release_directory / "dataset"
    if is_upgraded_by_0_2_0:
        save_dataset(directory, assume_one_image_per_patient(load_dataset(directory)))
    command = ("data", "upgrade", directory, "--one-image-per-patient")
    for options in ((), ("--blank", "negative")):
        assert "records no label policy" in run_padsum(*command, *options, expected_exit_code=2).stderr
    assert "data upgrade" in describe_policy_difference(load_dataset(directory).label_policy, LabelPolicy())
    run_padsum(*command, "--uncertain", "positive", "--blank", "missing")
    policy = load_dataset(directory).label_policy
    assert "--uncertain positive" in describe_policy_difference(policy, LabelPolicy())
    assert describe_policy_difference(policy, LabelPolicy(uncertain="positive")) is None
    run_padsum(*command, "--uncertain", "missing", expected_exit_code=2)


@pytest.mark.parametrize(
    "commit", [f"{THIRD_COMMIT}-maintenance", f"{FOURTH_COMMIT}-maintenance", f"{FIFTH_COMMIT}-maintenance"]
)
async def test_files_after_a_prune_and_a_recovery_open_whole(release_directory):
    backup_directory, output_path = release_directory / "backup", release_directory / "output.safetensors"
    jobs = json.loads(run_padsum("job", "list", backup_directory, "--json").stdout)
    assert_contains(jobs, read_expected(release_directory, "jobs.json"))
    for number in (1, 2):
        run_padsum("export", backup_directory, "--job", number, "-o", output_path, "--overwrite")
        expected_weights = load_weights(release_directory / f"expected/model-{number}.safetensors")
        np.testing.assert_array_equal(load_weights(output_path).parameters, expected_weights.parameters)

    replica_directory = release_directory / "federation/coordinator-2/data/replica"
    kept_paths = [*replica_directory.glob("replaced/*.log"), *replica_directory.glob("blobs/*/*")]
    async with RoundStore(replica_directory) as store, RoundStore(backup_directory) as backup:
        assert store.head_state.head_hash == backup.head_state.head_hash
        assert get_job_state(store.head_state).version.round_id > 100_000
    assert all(path.exists() for path in kept_paths)

    seen_ids = SeenKeyIds(release_directory / "federation/hospital-0/data/seen-key-ids", 900)
    assert sum(len(segment.fingerprints) for segment in seen_ids._segments) > 10_000


@after_crash
async def test_closed_round_keeps_its_list_and_masked_sum(release_directory):
    async with RoundStore(release_directory / "federation/coordinator-0/data/replica") as store:
        entry = store.head_state.closed_entries[-1]
        assert len(entry.body.participant_ids) >= 11
        assert await store.verify_blobs(entry)


@after_crash
def test_site_keeps_its_refusal(release_directory):
    refused_id = read_expected(release_directory, "jobs.json")[1]["job_id"]
    assert not read_consent(release_directory / "federation/hospital-0").find_decision(refused_id).is_approved


@after_crash
def test_site_keeps_its_key_device(release_directory):
    [device] = load_hospital_config(release_directory / "devices/hospital-0").keys.devices
    assert str(device.address) == "kme-0.example.org:443"
    assert load_federation(release_directory / "devices/authority/federation.toml").hospitals[0].key_devices == (
        device,
    )
