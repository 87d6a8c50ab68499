"""A federation of each release before 0.5.0 is upgraded in mid-job, by the steps of docs/upgrading.md."""

import csv
import json
import shutil
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from padsum.api import fetch_model
from padsum.api.calls import read_results
from padsum.config.nodes import load_hospital_config
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.weights import load_weights, serialize_weights
from padsum.operations.ports import PortAllocator
from padsum.operations.results import fetch_weights, serialize_aggregate
from padsum.transport.records import PROTOCOL_VERSION
from tests.released.nodes import Nodes, get_status, reserve_ports
from tests.released.recording import FIRST_COMMIT, RELEASED_COMMITS, UNFINISHED_ROUND_COUNT, Release, record_federation
from tests.support.cluster import run_padsum
from tests.support.costs import continue_job
from tests.support.waiting import wait_until

UPGRADE_OPTIONS = ("--one-image-per-patient", "--uncertain", "missing", "--blank", "missing")
LATE_NAME = "hospital-11"
STATE_NAMES = ("federation", "backup", "dataset")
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


def measure_auc(model_path, image_directory):
    # The privacy noise has no seed. Fewer images would add an error of their own to each noisy model's AUC.
    run_padsum("data", "synthesize", image_directory, "--images", 1000, "--seed", 1)
    predictions = run_padsum("predict", model_path, image_directory, "--workers", 1).stdout
    scores, labels = (
        np.array([float(row["pneumonia"]) for row in csv.DictReader(text.splitlines())])
        for text in (predictions, (image_directory / "labels.csv").read_text())
    )
    return np.mean(scores[labels == 1, None] > scores[labels == 0])


@pytest.fixture(scope="module")
def module_port_allocator():
    with PortAllocator() as port_allocator:
        yield port_allocator


def test_recording_starts_after_another_process_has_taken_its_ports(module_port_allocator, tmp_path):
    class CollidingRelease(Release):
        init_count = 0

        def run_command(self, arguments):
            output = super().run_command(arguments)
            if arguments.startswith("init"):
                self.init_count += 1
                if self.init_count == 1:
                    reserve_ports(module_port_allocator, tmp_path / "federation")
            return output

    release = CollidingRelease(FIRST_COMMIT, tmp_path)
    if not release.extract_source():
        pytest.skip(f"this checkout lacks commit {release.commit}")
    with record_federation(release):
        assert release.init_count >= 2


@pytest.fixture(scope="module", params=RELEASED_COMMITS[:4])
def recording(request, tmp_path_factory, module_port_allocator):
    """A federation that is paused and backed up, with the release's last status, exports and ledgers."""
    directory = tmp_path_factory.mktemp("release")
    release = Release(request.param, directory)
    if not release.extract_source():
        pytest.skip(f"this checkout lacks commit {release.commit}")
    with record_federation(release, image_count=1000):
        status = release.pause_job()
        release.run_command("backup federation backup")
        options = release.process_options
        exports = export_rounds("federation", directory / "exports", status["version_round_id"], **options)
    # `up` has released the ports, and daemons that are started one by one reserve none.
    wait_until(lambda: reserve_ports(module_port_allocator, directory / "federation"), "the ports are reserved")
    assert sum(name.startswith("aggregate") for name in exports) == status["saved_round_count"]
    assert sum(name.startswith("round") for name in exports) >= status["saved_round_count"]
    for name in STATE_NAMES:
        shutil.copytree(directory / name, directory / "original" / name)
    costs = read_ledger_costs(directory / "federation")
    assert len(costs) >= 2 * 12
    return SimpleNamespace(release=release, status=status, exports=exports, costs=costs)


@pytest.fixture
def nodes(recording, tmp_path):
    directory = recording.release.directory
    for name in STATE_NAMES:
        shutil.rmtree(directory / name)
        shutil.copytree(directory / "original" / name, directory / name)
    nodes = Nodes(recording.release, tmp_path)
    yield nodes
    nodes.stop(nodes.names)


def assert_no_cost_fell(old_costs, federation_directory):
    ledgers = {path: PrivacyLedger(path) for path in federation_directory.glob(f"hospital-*/data/{LEDGER_NAME}")}
    assert [key for key, old_cost in old_costs.items() if ledgers[key[0]].get_job_cost(*key[1:]) < old_cost] == []


def check_stored_data(recording, source_directory):
    async def compare_exports(source):
        for file_name, expected_tensors in recording.exports.items():
            kind, _, round_id = file_name.partition("-")
            if kind == "round":
                content = serialize_weights(await fetch_weights(source, round_id=int(round_id)))
            else:
                content = serialize_aggregate(await source.get_aggregate(int(round_id)))
            tensors = safetensors.numpy.load(content)
            np.testing.assert_equal({name: tensors[name] for name in expected_tensors}, expected_tensors)

    read_results(source_directory, compare_exports)
    assert_no_cost_fell(recording.costs, recording.release.directory / "federation")


def continue_ended_job(nodes):
    """Run the commands that `padsum job resume` prints. Return the status once rounds run."""
    status = nodes.wait_for_status(
        lambda status: sum(item["state"] == "idle" for item in status["hospitals"]) >= 11, "the sites have followed"
    )
    assert status["job_status"] == "stopped"
    outputs = [run_padsum("job", name, nodes.directory, expected_exit_code=1).stderr for name in ("update", "resume")]
    assert len({output.splitlines()[-1] for output in outputs}) == 1
    continue_job(outputs[0], nodes.directory.parent)
    expected_count = status["saved_round_count"] + 3
    return nodes.wait_for_status(lambda status: status["saved_round_count"] >= expected_count, "rounds run again")


def upgrade_all_but_one_site(recording, nodes):
    """Follow the upgrade steps until rounds run without LATE_NAME."""
    directory = recording.release.directory
    hospital_names = [name for name in nodes.names if name.startswith("hospital")]
    nodes.start([LATE_NAME], is_release=True)
    run_padsum("install-etcd")
    nodes.start([name for name in nodes.names if name not in hospital_names])
    if recording.release.commit == FIRST_COMMIT:
        # Site 0 has lost its source files, and the others repeat their import.
        for name, dataset_name in (("hospital-0", "dataset-0"), (LATE_NAME, "dataset-late")):
            shutil.rmtree(directory / dataset_name, ignore_errors=True)
            shutil.copytree(directory / "dataset", directory / dataset_name)
            path = nodes.directory / name / "node.toml"
            path.write_text(path.read_text().replace('dataset"', f'{dataset_name}"'))
        run_padsum("data", "upgrade", directory / "dataset-0", *UPGRADE_OPTIONS)
        import_options = ["--output", directory / "dataset", "--one-image-per-patient", "--workers", 1]
        run_padsum("data", "import", directory / "images", *import_options)
    nodes.start([name for name in hospital_names if name != LATE_NAME])
    return continue_ended_job(nodes)


def test_sites_follow_the_servers_and_two_jobs_finish(recording, nodes, tmp_path):
    directory, is_first = recording.release.directory, recording.release.commit == FIRST_COMMIT
    federation_directory, backup_directory = nodes.directory, directory / "backup"
    check_stored_data(recording, backup_directory)

    status = upgrade_all_but_one_site(recording, nodes)

    [problem] = [item for item in status["health"]["problems"] if item["cause"] == "hospital_outdated"]
    assert problem["hospital_ids"] == [11]
    assert f"padsum 0.{RELEASED_COMMITS.index(recording.release.commit) + 1}.0" in problem["summary"]
    assert f"has protocol_version={PROTOCOL_VERSION}" in nodes.read_log(LATE_NAME)
    nodes.stop([LATE_NAME])
    if is_first:
        run_padsum("data", "upgrade", directory / "dataset-late", *UPGRADE_OPTIONS)
    nodes.start([LATE_NAME])
    check_stored_data(recording, federation_directory)
    run_padsum("job", "wait", federation_directory, "--timeout", 400)
    status = nodes.wait_for_status(lambda status: status["job"], "the leader answers")
    assert recording.status["job"]["round_count"] + status["job"]["round_count"] == UNFINISHED_ROUND_COUNT
    run_padsum("export", federation_directory, "-o", tmp_path / "model.safetensors")
    ended_number = json.loads(run_padsum("job", "list", federation_directory, "--json").stdout)[-2]["number"]
    run_padsum("report", federation_directory, "--job", ended_number, "-o", tmp_path / "report.html")
    run_padsum("export", federation_directory, "--job", ended_number, "-o", tmp_path / "ended.safetensors")
    job = recording.status["job"]
    accounts = [PrivacyLedger(path).get_account(job["job_id"]) for path in {key[0] for key in recording.costs}]
    assert len(accounts) == 12
    assert all(item.state == "closed" and 0 < item.committed_cost < 0.9 * job["budget"] for item in accounts)

    options = ["--data", directory / "dataset", "--set", "rounds=20", "--set", "parameter_count=1200"]
    round_id = nodes.wait_for_status(
        lambda status: status["hospitals"][11]["state"] in ("idle", "ready"), "the last site has followed"
    )["version_round_id"]
    run_padsum("job", "start", federation_directory, *options)
    run_padsum("job", "wait", federation_directory, "--timeout", 400)

    status = get_status(federation_directory)
    assert all(item["last_included_round_id"] > round_id for item in status["hospitals"])
    assert "outdated" not in json.dumps(status)
    run_padsum("backup", federation_directory, backup_directory)
    nodes.stop(nodes.names)
    check_stored_data(recording, backup_directory)
    run_padsum("verify", federation_directory)
    assert measure_auc(tmp_path / "model.safetensors", tmp_path / "test-images") > 0.8
    if is_first:
        # The release's rounds have revealed the hospitals' statistics, so no result may claim to hide them.
        assert "began with padsum 0.1.0" in (tmp_path / "report.html").read_text()
        for weights in (fetch_model(backup_directory, round_id=5), load_weights(tmp_path / "ended.safetensors")):
            assert weights.job.hospital_level == "off"


def test_coordinators_of_different_releases_name_the_cause(recording, nodes):
    nodes.start(["coordinator-2"], is_release=True)
    nodes.start(["coordinator-0", "coordinator-1", "hospital-1"])
    wait_until(
        lambda: all(
            "has protocol_version=" in nodes.read_log(name) for name in ("coordinator-0", "coordinator-2", "hospital-1")
        ),
        "every node logs the other release's protocol version",
    )
    wait_until(
        lambda: "coordinator-2 has protocol_version=" in json.dumps(get_status(nodes.directory)),
        "the status names the protocol version of coordinator-2",
    )


def upgrade_sites(release, nodes):
    hospital_names = [name for name in nodes.names if name.startswith("hospital")]
    nodes.stop(hospital_names)
    if release.commit == FIRST_COMMIT:
        for path in {load_hospital_config(nodes.directory / name).learning.data for name in hospital_names}:
            run_padsum("data", "upgrade", path, *UPGRADE_OPTIONS)
    nodes.start(hospital_names)


def test_upgraded_sites_confirm_the_log_while_a_coordinator_is_down(recording, nodes):
    release = recording.release
    server_names = [name for name in nodes.names if not name.startswith("hospital")]
    nodes.start([*server_names, "hospital-10", LATE_NAME], is_release=True)

    def count_voters():
        status = release.get_status()
        return status.get("is_leader") and sum(item["is_voter"] for item in status["replication"]["replicas"])

    def count_exclusions():
        field = msgspec.msgpack.encode("excluded_ids") + msgspec.msgpack.encode([2])
        return sum(
            path.read_bytes().count(field) for path in nodes.directory.glob("coordinator-0/data/replica/log/*.log")
        )

    wait_until(lambda: count_voters() == 3, "all coordinators vote")
    exclusion_count = count_exclusions()
    nodes.stop(["coordinator-2"])
    wait_until(lambda: count_exclusions() > exclusion_count, "the release has excluded coordinator-2")
    release.run_command("job pause federation")
    nodes.stop(server_names)
    nodes.start([name for name in server_names if name != "coordinator-2"])
    expected_text = "start or upgrade the hospitals, since only those of this release count"
    wait_until(lambda: expected_text in json.dumps(get_status(nodes.directory)), "the coordinators await the sites")

    upgrade_sites(release, nodes)
    continue_ended_job(nodes)
