"""All coordinators lose their disks after a backup, a stopped job and a later job."""

import json
import pty
import shutil
import subprocess
import sys

from padsum.launcher.process import stop_processes
from padsum.learning.privacy.ledger import LEDGER_NAME, PrivacyLedger
from padsum.learning.weights import load_weights
from padsum.protocol.leader.machine import CHECKPOINT_PERIOD
from tests.support.cluster import BACKBONE, FEATURE_COUNT, run_padsum, start_cluster
from tests.support.costs import continue_job
from tests.support.waiting import wait_until

COORDINATOR_NAMES = [f"coordinator-{key}" for key in range(3)]


def start_job(cluster, name):
    settings = {"name": name, "backbone": BACKBONE, "feature_count": FEATURE_COUNT, "parameter_count": 1000}
    run_padsum("job", "start", cluster.directory, *(f"--set={key}={value}" for key, value in settings.items()))
    return cluster.wait_for_rounds(2).job.job_id


def stop_job_on_terminal(directory, answer):
    """Return the exit code."""
    controller, terminal = pty.openpty()
    with open(controller, "wb", buffering=0) as keyboard, open(terminal, "rb") as stdin:
        keyboard.write(answer)
        return subprocess.run([sys.executable, "-m", "padsum", "job", "stop", directory], stdin=stdin).returncode


def list_jobs(directory):
    return [(job["number"], job["name"]) for job in json.loads(run_padsum("job", "list", directory, "--json").stdout)]


def test_recovery_lists_the_lost_job_and_ends_the_stopped_one(tmp_path):
    with start_cluster(tmp_path) as cluster:
        directory, backup_directory, model_path = cluster.directory, tmp_path / "backup", tmp_path / "m.safetensors"
        cluster.wait_for_rounds(2)
        run_padsum("backup", directory, backup_directory)
        run_padsum("export", backup_directory, "-o", model_path)
        expected_weights = load_weights(model_path)
        assert stop_job_on_terminal(directory, b"n\n") == 1
        assert cluster.get_status().job_state == "running"
        assert stop_job_on_terminal(directory, b"y\n") == 0
        # This hospital gets both jobs in any order, so it cannot count them.
        cluster.nodes["hospital-0"].kill()
        shutil.rmtree(directory / "hospital-0/data/models")
        lost_job_id = start_job(cluster, "lost")
        cluster.start(["hospital-0"])
        cluster.wait_for_inclusion(0)
        assert sorted(list_jobs(directory / "hospital-0")) == [(1, "job"), (2, "lost")]
        stop_processes(cluster.list_hospitals())
        for name in COORDINATOR_NAMES:
            cluster.nodes[name].kill()
        for name in COORDINATOR_NAMES:
            shutil.rmtree(directory / name / "data")
            run_padsum("restore", directory / name, backup_directory)
        cluster.start()

        def read_refused_recovery():
            output = run_padsum("recover", directory, expected_exit_code=None).stdout
            return output if "Hospitals have seen round" in output else None

        output = wait_until(read_refused_recovery, "the hospitals' entries are listed")
        assert f"The job with ID {lost_job_id} is lost" in output
        assert f"Job 1 ('job') ends after {expected_weights.round_count} of 100000 rounds" in output
        assert "may lack later ones" in run_padsum("export", directory, "-o", model_path, "--overwrite").stderr
        assert load_weights(model_path).parameters.tobytes() == expected_weights.parameters.tobytes()

        run_padsum("recover", directory, "--yes")

        status = cluster.wait_for_status(
            lambda status: all(item.state in ("idle", "ready") for item in status.hospitals), "all hospitals are back"
        )
        assert (status.job_state, status.job.round_count) == ("stopped", expected_weights.round_count)
        run_padsum("export", directory / "hospital-1", "-o", model_path, "--overwrite")
        assert load_weights(model_path).job.name == "job"
        start_job(cluster, "next")
        cluster.wait_for_inclusion(1)
        assert list_jobs(directory) == [(1, "job"), (3, "next")]
        assert list_jobs(directory / "hospital-1") == [(None, "job.replaced"), (1, "job"), (2, "lost"), (3, "next")]
        run_padsum("export", directory / "hospital-1", "--job", lost_job_id, "-o", model_path, "--overwrite")
        assert load_weights(model_path).job.name == "lost"


def test_recovery_returns_to_the_last_model_whose_files_remain(tmp_path):
    with start_cluster(tmp_path) as cluster:
        directory, model_path = cluster.directory, tmp_path / "model.safetensors"
        cluster.wait_for_rounds(5)
        rounds = [item for item in cluster.call_operator(lambda client: client.get_rounds(9)) if item.participant_ids]
        run_padsum("export", directory, "--round", rounds[1].round_id, "-o", model_path)
        expected_weights = load_weights(model_path)
        record = cluster.call_operator(lambda client: client.get_aggregate(rounds[0].round_id)).record
        kept_name, *lost_names = sorted(
            COORDINATOR_NAMES, key=f"coordinator-{cluster.wait_for_rounds().replication.leader_id}".__eq__
        )
        index = rounds[0].entry_index
        cluster.wait_for_status(
            lambda status: all(item.commit_index > index for item in status.replication.replicas), "all have the round"
        )
        cluster.nodes[kept_name].kill()
        cluster.wait_for_rounds(3)
        for name in lost_names:
            cluster.nodes[name].kill()
        for name in lost_names:
            shutil.rmtree(directory / name / "data")
        blob_directory = directory / kept_name / "data/replica/blobs"
        next(blob_directory.glob(f"*/{record.aggregate_digest.hex()}")).unlink()
        blob_directory.rename(tmp_path / "blobs")
        cluster.start()

        def run_recovery(*options):
            result = run_padsum("recover", directory, *options, expected_exit_code=None)
            return result.stdout + result.stderr

        wait_until(lambda: "has an intact model of job 1" in run_recovery(), "the recovery is refused")
        (tmp_path / "blobs").rename(blob_directory)
        wait_until(lambda: "Hospitals have seen round" in run_recovery(), "the hospitals' entries are listed")
        assert f"ends after {expected_weights.round_count} of 100000 rounds, because" in run_recovery("--yes")

        run_padsum("export", directory, "-o", model_path, "--overwrite")
        assert load_weights(model_path).parameters.tobytes() == expected_weights.parameters.tobytes()
        [job] = cluster.call_operator(lambda client: client.list_jobs())
        assert (job.status, job.round_count) == ("stopped", expected_weights.round_count)
        assert "have pruned or lost" in run_padsum("backup", directory, tmp_path / "backup").stdout
        continue_job(run_padsum("job", "resume", directory, expected_exit_code=1).stderr, tmp_path)
        cluster.wait_for_rounds(2)
        cluster.nodes[kept_name].kill()
        shutil.rmtree(directory / kept_name / "data")
        run_padsum("restore", directory / kept_name, tmp_path / "backup")


def test_job_without_any_model_is_discarded_and_its_cost_stays_spent(tmp_path):
    def run_recovery(*options):
        result = run_padsum("recover", directory, *options, expected_exit_code=None)
        return result.stdout + result.stderr

    def is_ledger_restored():
        return PrivacyLedger(directory / "hospital-0/data" / LEDGER_NAME).get_lifetime_cost() >= lost_cost > 0

    with start_cluster(tmp_path) as cluster:
        directory, backup_directory = cluster.directory, tmp_path / "backup"
        cluster.wait_for_rounds(2)
        run_padsum("backup", directory, backup_directory)
        shutil.rmtree(backup_directory / "blobs")
        cluster.wait_for_rounds(2)
        run_padsum("job", "pause", directory)
        cluster.wait_for_status(lambda status: all(item.state == "idle" for item in status.hospitals), "all are idle")
        lost = cluster.call_operator(lambda client: client.get_progress())
        lost_cost = lost.get_spent_cost("train")
        stop_processes(cluster.list_hospitals())
        shutil.rmtree(directory / "hospital-0/data")
        for name in COORDINATOR_NAMES:
            cluster.nodes[name].kill()
        for name in COORDINATOR_NAMES:
            shutil.rmtree(directory / name / "data")
            run_padsum("restore", directory / name, backup_directory, "--allow-incomplete-model")
        # The hospitals connect after the election, to a leader that opens no sessions.
        cluster.start(COORDINATOR_NAMES)
        wait_until(lambda: "to compare the coordinators' log" in run_recovery(), "a leader is elected")
        cluster.start()
        wait_until(lambda: "Hospitals have seen job 1 as paused" in run_recovery("--discard-job"), "it is listed")
        assert "pass --discard-job" in run_padsum("recover", directory, "--yes", expected_exit_code=1).stderr

        assert "Job 1 is discarded" in run_padsum("recover", directory, "--yes", "--discard-job").stdout

        wait_until(is_ledger_restored, "hospital-0 is charged for the discarded job")
        run_padsum("backup", directory, tmp_path / "backup-without-a-model")
        cluster.nodes["coordinator-2"].kill()
        shutil.rmtree(directory / "coordinator-2/data")
        run_padsum("restore", directory / "coordinator-2", tmp_path / "backup-without-a-model")
        cluster.start(["coordinator-2"])
        start_job(cluster, "next")
        assert list_jobs(directory) == [(1, "job"), (2, "next")]
        run_padsum("backup", directory, backup_directory)


def test_fast_and_slow_job_end_with_their_backed_up_models_and_the_queued_one_starts(tmp_path):
    def export_parameters(source, name):
        run_padsum("export", source, "--job", name, "-o", tmp_path / "model", "--overwrite")
        return load_weights(tmp_path / "model").parameters.tobytes()

    def read_jobs():
        return {job.name: job for job in cluster.call_operator(lambda client: client.list_jobs())}

    with start_cluster(tmp_path, {"job": None, "rounds": {"interval_s": 0, "max_active_jobs": 2}}) as cluster:
        directory, backup_directory = cluster.directory, tmp_path / "backup"
        for name, interval_s in (("slow", 3600), ("fast", 0), ("queued", 0.5)):
            settings = (f"name={name}", f"interval_s={interval_s}", "parameter_count=500", "rounds=100000")
            run_padsum(
                "job", "start", directory, "--data", tmp_path / "dataset", *(f"--set={item}" for item in settings)
            )
        for round_count in range(20, CHECKPOINT_PERIOD + 21, 20):
            wait_until(lambda count=round_count: read_jobs()["fast"].saved_round_count >= count, "the fast job ran")
        assert "from round 1 on" not in run_padsum("backup", directory, backup_directory, "--retention-days", 0).stdout
        run_padsum("backup", directory, backup_directory)
        cluster.wait_for_rounds(3)
        for name in COORDINATOR_NAMES:
            cluster.nodes[name].kill()
        for name in COORDINATOR_NAMES:
            shutil.rmtree(directory / name / "data")
            run_padsum("restore", directory / name, backup_directory)
        cluster.start()
        wait_until(
            lambda: "Hospitals have seen" in run_padsum("recover", directory, expected_exit_code=None).stdout,
            "the hospitals' entries are listed",
        )

        output = run_padsum("recover", directory, "--yes").stdout

        assert all(text in output for text in ("('slow') ends after", "('fast') ends after", "('queued') stays queued"))
        wait_until(lambda: read_jobs()["queued"].saved_round_count >= 2, "the queued job ran")
        assert [job.status for job in read_jobs().values()] == ["stopped", "stopped", "running"]
        assert read_jobs()["slow"].saved_round_count
        for name in ("slow", "fast"):
            assert export_parameters(directory, name) == export_parameters(backup_directory, name)
