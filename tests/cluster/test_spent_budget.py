"""The spent privacy budget after a forced recovery and a lost hospital disk."""

import asyncio
import json
import shutil

import pytest

from padsum.coordinator.round_log import RoundStore
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.operations.update_records import UPDATES_DIRECTORY_NAME
from padsum.protocol.log import CostsMigrated
from tests.support.cluster import run_padsum, start_cluster
from tests.support.costs import continue_job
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
    return run_padsum("recover", cluster.directory, "--yes").stdout


async def has_logged_reported_budget(directory, backup_directory):
    run_padsum("backup", directory, backup_directory)
    async with RoundStore(backup_directory) as store:
        bodies = [record.entry.body for record in await store.read_records(1, 1000)]
    migrations = [body for body in bodies if isinstance(body, CostsMigrated)]
    return any(costs.reported_budget for body in migrations for costs in body.privacy_costs.jobs.values())


def get_site_status(bundle_directory):
    return json.loads(run_padsum("status", bundle_directory, "--json", expected_exit_code=None).stdout)


def test_stopped_job_that_all_have_refused_leaves_no_problem_and_no_cost(tmp_path):
    with start_cluster(tmp_path) as cluster:
        cluster.wait_for_rounds()
        run_padsum("job", "stop", cluster.directory, "--yes")
        run_padsum("job", "start", cluster.directory, "--set=privacy.enabled=false", "--set=parameter_count=1000")
        cluster.wait_for_status(lambda status: all("weaker" in item.problem for item in status.hospitals), "all refuse")
        run_padsum("site", "refuse", cluster.directory / "hospital-0")
        cluster.wait_for_status(lambda status: status.hospitals[0].state == "refused", "the site's refusal arrives")
        run_padsum("job", "stop", cluster.directory, "--yes")
        status = cluster.wait_for_status(lambda status: not status.health.problems, "the status has no problem")
        assert (
            status.closed_round_count == get_site_status(cluster.directory / "hospital-1")["unprotected_job_count"] == 0
        )


def test_recovery_ends_the_job_at_each_sites_cost_and_a_new_job_continues_it(tmp_path):
    def read_account(hospital_id):
        return PrivacyLedger(directory / f"hospital-{hospital_id}/data" / LEDGER_NAME).get_account(ended.job_id)

    with start_cluster(tmp_path, {"job": {"rounds": 600}}) as cluster:
        directory, site_directory = cluster.directory, cluster.directory / "hospital-11"
        cluster.wait_for_inclusion(11)
        run_padsum("backup", directory, tmp_path / "backup")
        run_padsum("job", "update", directory, "--set=privacy.epsilon=7")
        cluster.wait_for_rounds(4)
        run_padsum("job", "pause", directory)
        ended = cluster.get_status().job
        # The files also hold the reservations of the next uploads.
        own_costs = [pytest.approx(read_account(key).spent_cost, abs=3 * ended.budget / 600) for key in range(12)]
        cluster.nodes["hospital-11"].kill()
        shutil.rmtree(site_directory / "data")

        output = recover_from_backup(cluster, tmp_path / "backup")

        assert "counts the job's whole budget" in output and "Its budget in that log is epsilon 8." in output
        expected_states = ["closed"] * 11 + ["uncertain"]
        wait_until(lambda: [read_account(key).state for key in range(12)] == expected_states, "the sites close the job")
        assert [read_account(key).spent_cost for key in range(11)] == own_costs[:11]
        status = get_site_status(site_directory)
        assert (status["lifetime_epsilon"], status["uncertain_job_ids"]) == (pytest.approx(8, abs=0.01), [ended.job_id])

        assert "stop" in run_padsum("site", "confirm-ledger", site_directory, "--yes", expected_exit_code=1).stderr
        cluster.nodes["hospital-11"].stop()
        assert ended.job_id in run_padsum("site", "confirm-ledger", site_directory, "--yes").stdout
        cluster.start(["hospital-11"])
        for arguments in (["resume", directory], ["update", directory, "--set=rounds=700"]):
            assert output.splitlines()[-1] in run_padsum("job", *arguments, expected_exit_code=1).stderr
        assert "They lack any later `padsum job update`" in output
        assert "epsilon 7 and the settings of revision 0; the recovery has lost revision 1" in output
        continue_job(output, tmp_path)
        cluster.wait_for_inclusion(11)
        continued = cluster.get_status().job
        assert continued.job_id != ended.job_id and continued.job.privacy.epsilon == 7
        assert read_account(11).spent_cost == own_costs[11]


def test_continuation_keeps_the_epsilon_of_a_lost_update_that_only_restarted_hospitals_know(tmp_path):
    with start_cluster(tmp_path) as cluster:
        directory = cluster.directory
        cluster.wait_for_rounds()
        run_padsum("backup", directory, tmp_path / "backup")
        run_padsum("job", "update", directory, "--set=privacy.epsilon=4")
        cluster.wait_for_rounds(4)
        shutil.rmtree(cluster.load_operator_config().data_directory / UPDATES_DIRECTORY_NAME)
        for name in (hospital_names := [f"hospital-{key}" for key in range(12)]):
            cluster.nodes[name].kill()
        cluster.start(hospital_names[:11])

        output = recover_from_backup(cluster, tmp_path / "backup")

        assert "the recovery has lost revision 1, whose epsilon was 4" in output
        assert "--set=privacy.epsilon=4.0" in output.splitlines()[-1]


def test_epsilon_bound_covers_a_lost_update_that_raised_the_budget(tmp_path):
    with start_cluster(
        tmp_path, {"job": {"rounds": 12, "privacy": {"epsilon": 2}}, "rounds": {"interval_s": 60}}
    ) as cluster:
        directory = cluster.directory
        cluster.wait_for_status(lambda status: status.saved_round_count, "a round is saved")
        run_padsum("backup", directory, tmp_path / "backup")
        run_padsum("job", "update", directory, "--set=privacy.epsilon=8", "--set=interval_s=0")
        spent_epsilon = cluster.wait_for_status(lambda status: status.is_job_finished, "the job finishes").epsilon
        cluster.nodes["hospital-11"].kill()

        recover_from_backup(cluster, tmp_path / "backup")

        status = cluster.wait_for_status(
            lambda status: status.is_epsilon_bound and all(item.remaining_epsilon for item in status.hospitals),
            "all hospitals have reported their budgets",
        )
        assert status.job.job.privacy.epsilon == 2 < spent_epsilon <= status.epsilon == pytest.approx(8, rel=1e-3)
        wait_until(
            lambda: asyncio.run(has_logged_reported_budget(directory, tmp_path / "later-backup")),
            "the leader has logged the reported budget",
        )

        for name in cluster.nodes:
            if name.startswith("hospital-"):
                cluster.nodes[name].kill()
        status = cluster.wait_for_status(
            lambda status: status.is_leader and all(item.state == "disconnected" for item in status.hospitals),
            "only the log is known",
        )
        assert status.epsilon == pytest.approx(8, rel=1e-3)
        output = run_padsum("status", directory, expected_exit_code=None).stdout
        assert "an upper bound unless only disconnected hospitals know of a higher budget" in " ".join(output.split())
