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
    cluster.start(COORDINATOR_NAMES)
    wait_until(
        lambda: "Hospitals have seen" in run_padsum("recover", cluster.directory, expected_exit_code=None).stdout,
        "the hospitals' entries are listed",
    )
    run_padsum("recover", cluster.directory, "--yes")
    wait_until(
        lambda: len(cluster.call_operator(lambda client: client.get_ledger_summaries())) == 12,
        "all hospitals have reported their ledgers",
    )


def test_lost_rounds_and_a_lost_revision_stay_in_force(tmp_path):
    with start_cluster(tmp_path, {"job": {"rounds": 600}}) as cluster:
        directory, early_progress = cluster.directory, cluster.wait_for_rounds(3).job
        run_padsum("backup", directory, tmp_path / "backup")
        run_padsum("job", "update", directory, "--set=privacy.epsilon=4")
        cluster.wait_for_rounds(4)
        run_padsum("job", "pause", directory)
        spent_cost = max(
            PrivacyLedger(directory / f"hospital-{key}/data" / LEDGER_NAME).get_lifetime_cost() for key in range(12)
        )

        recover_from_backup(cluster, tmp_path / "backup")

        progress = cluster.get_status().job
        # The files also hold the reservation of the next upload.
        assert progress.get_spent_cost("train") == pytest.approx(spent_cost, abs=progress.max_round_cost)
        assert "padsum job update" in run_padsum("job", "resume", directory, expected_exit_code=1).stderr
        assert "lost 1 updates" in run_padsum("job", "update", directory, "--set=privacy.epsilon=4").stdout
        run_padsum("job", "resume", directory)
        assert cluster.wait_for_rounds(2).job.revision == 2

        run_padsum("job", "stop", directory, "--yes")
        with pytest.raises(OutdatedCostsError):
            model = create_model(progress.job, previous=early_progress)
            cluster.call_operator(lambda client: client.start_job(model.serialize(), early_progress))

        def get_site_epsilon():
            output = run_padsum("status", directory / "hospital-0", "--json", expected_exit_code=None).stdout
            return json.loads(output)["lifetime_epsilon"]

        cluster.nodes["hospital-0"].stop()
        epsilon = get_site_epsilon()
        shutil.rmtree(directory / "hospital-0/data")
        cluster.start(["hospital-0"])
        wait_until(lambda: get_site_epsilon() >= epsilon > 0, "the restored cost is shown")
