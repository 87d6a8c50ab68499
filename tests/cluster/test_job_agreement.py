"""Every view of one job gives the same name, state, round count and epsilon, whatever has happened to the job."""

import json

import numpy as np
import pytest

from padsum import api
from padsum.api.calls import read_results
from padsum.learning.privacy.accounting import compute_spent_epsilon
from padsum.learning.quantizer import Quantizer
from padsum.operations.job_list import describe_job
from tests.cluster.test_broken_hospital import replace_hospital
from tests.cluster.test_dashboard import get_path
from tests.cluster.test_spent_budget import recover_from_backup
from tests.support.cluster import run_padsum, start_cluster
from tests.support.costs import continue_job
from tests.support.waiting import wait_until


def read_stored_view(directory):
    """Return what `job list` and `history` show for an operator's bundle, a backup or a hospital's bundle."""
    job = describe_job(read_results(directory, lambda source: source.list_jobs())[-1])
    return job["name"], job["status"], job["round_count"], compute_spent_epsilon(api.read_history(directory))


def read_dashboard_view(cluster, coordinator_id):
    history = json.loads(get_path(cluster, coordinator_id, "/api/history"))
    job, state = history["jobs"][-1]
    return job["name"], state, job["round_count"], history["columns"][-1]["epsilon"]


def check_views(cluster, backup_directory, name, state):
    """Compare each view with the status, and return the job's round count."""
    directory = cluster.directory
    status = cluster.wait_for_status(lambda status: status.job_state == state, f"the job is {state}")
    round_count = status.job.round_count
    expected_view = name, state, round_count, pytest.approx(status.epsilon)
    assert status.job.job.name == name and status.epsilon > 0
    run_padsum("backup", directory, backup_directory)
    assert read_stored_view(directory) == expected_view
    assert read_stored_view(backup_directory) == expected_view
    wait_until(lambda: read_stored_view(directory / "hospital-3") == expected_view, f"a site shows {expected_view}")
    wait_until(
        lambda: all(read_dashboard_view(cluster, key) == expected_view for key in range(3)),
        f"each dashboard shows {expected_view}",
    )
    if state == "finished":
        assert api.wait_for_job(directory, 0).round_count == round_count
    else:
        with pytest.raises(TimeoutError, match=f"{name!r} has saved {round_count} of"):
            api.wait_for_job(directory, 0)
    return round_count


def run_rounds(cluster, count):
    run_padsum("job", "resume", cluster.directory)
    cluster.wait_for_rounds(count)
    run_padsum("job", "pause", cluster.directory)


def test_views_agree_after_each_kind_of_change(tmp_path, monkeypatch):
    overrides = {"rounds": {"interval_s": 0.05}, "job": {"name": "first", "rounds": 20_000}}
    with start_cluster(tmp_path, overrides) as cluster:
        directory, backup_directory = cluster.directory, tmp_path / "backup"
        cluster.wait_for_rounds(10)
        run_padsum("job", "pause", directory)
        run_padsum("job", "update", directory, "--set=name=second", "--set=privacy.epsilon=6")
        check_views(cluster, backup_directory, "second", "paused")

        quantize = Quantizer.quantize
        monkeypatch.setattr(Quantizer, "quantize", lambda *values: np.full_like(quantize(*values), 127))
        with replace_hospital(cluster, 10, lambda message, _: message):
            run_padsum("job", "resume", directory)
            cluster.wait_for_status(lambda status: status.job.rejected_sums is not None, "a sum is rejected")
            run_padsum("job", "pause", directory)
        assert check_views(cluster, backup_directory, "second", "paused") < cluster.get_status().saved_round_count

        for _ in range(5):
            run_rounds(cluster, 21)
        run_padsum("prune", directory, "--before-round", cluster.get_status().version_round_id, "--yes")
        assert (
            "pruned"
            in run_padsum("export", directory, "--round=8", "-o", tmp_path / "model", expected_exit_code=1).stderr
        )
        round_count = check_views(cluster, backup_directory, "second", "paused")

        run_padsum("handover", directory)
        assert check_views(cluster, backup_directory, "second", "paused") == round_count

        backup_epsilon = cluster.get_status().epsilon
        run_rounds(cluster, 3)
        spent_epsilon = cluster.get_status().epsilon
        cluster.nodes["hospital-11"].kill()
        output = recover_from_backup(cluster, backup_directory)
        status = cluster.wait_for_status(lambda status: status.job_state == "stopped", "the job has ended")
        assert read_stored_view(directory) == ("second", "stopped", round_count, pytest.approx(backup_epsilon))
        # The model covers only the rounds that remain, but the lost ones have spent privacy too.
        assert backup_epsilon < spent_epsilon < status.epsilon == pytest.approx(6, rel=1e-3)
        assert "an upper bound" in run_padsum("status", directory, expected_exit_code=None).stdout
        continue_job(output, tmp_path)
        run_rounds(cluster, 1)
        round_count = check_views(cluster, tmp_path / "second-backup", "second", "paused")

        run_padsum("job", "update", directory, f"--set=rounds={round_count + 5}")
        run_padsum("job", "resume", directory)
        assert check_views(cluster, tmp_path / "second-backup", "second", "finished") == round_count + 5
