"""The spent privacy budget after a forced recovery, a lost hospital disk and an overlapping job start."""

import json
import shutil

import pytest

from padsum.coordinator.requests import OutdatedCostsError
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import LEDGER_NAME
from padsum.learning.privacy.ledger import PrivacyLedger
from tests.support.cluster import run_padsum, start_cluster
from tests.support.waiting import wait_until

COORDINATOR_NAMES = [f"coordinator-{key}" for key in range(3)]


def recover_from_backup(cluster, backup_directory):
    for name in COORDINATOR_NAMES:
        cluster.nodes[name].kill()
    for name in COORDINATOR_NAMES:
        shutil.rmtree(cluster.directory / name / "data")
        run_padsum("restore", cluster.directory / name, backup_directory)
    cluster.start([*COORDINATOR_NAMES, "hospital-11"])
    wait_until(
        lambda: "Hospitals have seen" in run_padsum("recover", cluster.directory, expected_exit_code=None).stdout,
        "the hospitals' entries are listed",
    )
    run_padsum("recover", cluster.directory, "--yes")
    wait_until(
        lambda: len(cluster.call_operator(lambda client: client.get_ledger_summaries())) == 12,
        "all hospitals have reported their ledgers",
    )


@pytest.fixture(scope="module")
def recovery(tmp_path_factory):
    """A cluster that has lost rounds, a revision and hospital-11's disk; an early progress; and the spent cost."""
    root = tmp_path_factory.mktemp("spent-budget")
    with start_cluster(root, {"job": {"rounds": 600}}) as cluster:
        directory, early_progress = cluster.directory, cluster.wait_for_rounds(3).job
        run_padsum("backup", directory, root / "backup")
        run_padsum("job", "update", directory, "--set=privacy.epsilon=4")
        cluster.wait_for_rounds(4)
        run_padsum("job", "pause", directory)
        spent_cost = max(
            PrivacyLedger(directory / f"hospital-{key}/data" / LEDGER_NAME).get_lifetime_cost() for key in range(12)
        )
        cluster.nodes["hospital-11"].kill()
        shutil.rmtree(directory / "hospital-11/data")
        recover_from_backup(cluster, root / "backup")
        # The files also hold the reservation of the next upload.
        cluster.wait_for_status(
            lambda status: status.job.get_spent_cost("train") >= spent_cost - status.job.max_round_cost,
            "the lost rounds' cost is committed",
        )
        yield cluster, early_progress, spent_cost


def get_site_epsilon(bundle_directory):
    return json.loads(run_padsum("status", bundle_directory, "--json", expected_exit_code=None).stdout)[
        "lifetime_epsilon"
    ]


def test_empty_disk_shows_the_lost_rounds_while_the_recovered_job_is_paused(recovery):
    cluster, _, _ = recovery
    epsilon = cluster.get_status().epsilon * (1 - 1e-6)
    wait_until(lambda: get_site_epsilon(cluster.directory / "hospital-11") >= epsilon, "the lost rounds are shown")


def test_lost_rounds_and_a_lost_revision_stay_in_force(recovery):
    cluster, early_progress, spent_cost = recovery
    directory, progress = cluster.directory, cluster.get_status().job
    assert progress.get_spent_cost("train") == pytest.approx(spent_cost, abs=progress.max_round_cost)
    assert "padsum job update" in run_padsum("job", "resume", directory, expected_exit_code=1).stderr
    assert "lost 1 updates" in run_padsum("job", "update", directory, "--set=privacy.epsilon=4").stdout
    run_padsum("job", "resume", directory)
    assert cluster.wait_for_rounds(2).job.revision == 2

    run_padsum("job", "stop", directory, "--yes")
    with pytest.raises(OutdatedCostsError):
        model = create_model(progress.job, previous=early_progress)
        cluster.call_operator(lambda client: client.start_job(model.serialize(), early_progress))

    cluster.nodes["hospital-0"].stop()
    epsilon = get_site_epsilon(directory / "hospital-0")
    shutil.rmtree(directory / "hospital-0/data")
    cluster.start(["hospital-0"])
    wait_until(lambda: get_site_epsilon(directory / "hospital-0") >= epsilon > 0, "the restored cost is shown")
