"""All coordinators restart while no hospital runs, so nothing shows whether their disks are current."""

import subprocess
import sys

import pytest

from padsum.launcher.process import stop_processes
from padsum.operations import client, maintenance
from tests.support.cluster import run_padsum, start_cluster

COORDINATOR_NAMES = [f"coordinator-{key}" for key in range(3)]
REASON = "of this release to compare the coordinators' log"


def list_causes(status):
    return [problem.cause for problem in status.health.problems]


def test_only_job_commands_and_prunes_wait_for_the_hospitals(tmp_path, monkeypatch):
    with start_cluster(tmp_path) as cluster:
        directory = cluster.directory
        cluster.wait_for_rounds(1)
        stop_processes(cluster.list_hospitals())
        for name in COORDINATOR_NAMES:
            cluster.nodes[name].kill()
        cluster.start(COORDINATOR_NAMES)
        assert "unverified_log" in list_causes(cluster.wait_for_status(lambda _: True, "a leader answers"))

        monkeypatch.setattr(client, "HOSPITAL_TIMEOUT_S", 0.5)
        for call in (lambda item: item.set_job_status("stopped"), lambda item: maintenance.prune_aggregates(item, 1)):
            with pytest.raises(client.NoLeaderError, match=f"0.5 s of waiting for 2 hospitals {REASON}"):
                cluster.call_operator(call)
        backup = run_padsum("backup", directory, tmp_path / "backup", "--retention-days", 0)
        assert "may lack later ones" in backup.stderr and "nothing was pruned" in backup.stderr
        assert REASON in run_padsum("recover", directory, expected_exit_code=None).stdout
        run_padsum("member", "remove", directory, "hospital-11")
        assert cluster.get_status().roster_version == 2

        command = [sys.executable, "-m", "padsum", "job", "pause", directory]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            # The removed hospital may have been in a lost round, so the quorum stays.
            assert f"waiting for 2 hospitals {REASON}" in process.stderr.readline()
            assert cluster.get_status().job_state == "running"
            cluster.start(["hospital-0", "hospital-1"])
            assert process.wait() == 0
        status = cluster.get_status()
        assert status.job_state == "paused" and "unverified_log" not in list_causes(status)


def test_operator_accepts_the_log_without_ending_the_job(tmp_path):
    with start_cluster(tmp_path) as cluster:
        cluster.wait_for_rounds(1)
        stop_processes(cluster.list_hospitals())
        for name in COORDINATOR_NAMES:
            cluster.nodes[name].kill()
        cluster.start(COORDINATOR_NAMES)
        assert "unverified_log" in list_causes(cluster.wait_for_status(lambda _: True, "a leader answers"))

        assert "the jobs go on" in run_padsum("recover", cluster.directory, "--accept-log", "--yes").stdout

        status = cluster.get_status()
        assert status.job_state == "running" and "unverified_log" not in list_causes(status)
        assert not status.replication.recovery_term
        run_padsum("job", "pause", cluster.directory)
