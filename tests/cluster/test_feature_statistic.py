"""The first job releases the feature statistic, and later ones reuse it."""

import json
import shutil

import pytest

from padsum.learning.feature_statistic.record import read_contributions
from tests.support.cluster import BACKBONE, FEATURE_COUNT, run_padsum, start_cluster
from tests.support.waiting import wait_until

KEY = f"{BACKBONE}/{FEATURE_COUNT}"


def start_job(cluster, rounds):
    settings = {"backbone": BACKBONE, "feature_count": FEATURE_COUNT, "parameter_count": 1000, "rounds": rounds}
    options = (f"--set={key}={value}" for key, value in settings.items())
    return run_padsum("job", "start", cluster.directory, *options).stdout


def wait_for_job(cluster):
    return cluster.wait_for_status(lambda status: status.is_job_finished, "the job has finished")


def list_contributor_ids(cluster):
    records = {key: read_contributions(cluster.directory / f"hospital-{key}") for key in range(14)}
    return [key for key, record in records.items() if KEY in record and record[KEY].is_released]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Hospital 0 approves the statistic and the job, 1 approves only the job, and 2 refuses the statistic."""
    overrides = {"hospital_count": 14, "rounds": {"interval_s": 0}, "job": None}
    with start_cluster(tmp_path_factory.mktemp("statistic"), overrides) as cluster:
        bundles = [cluster.directory / f"hospital-{key}" for key in range(4)]
        for bundle in bundles:
            run_padsum("site", "set", bundle, "--require-approval")
        start_job(cluster, 5)
        run_padsum("job", "pause", cluster.directory)
        review = wait_until(
            lambda: run_padsum("site", "review", bundles[0], expected_exit_code=None).stdout, "a review"
        )
        statistic_code, job_code = (line.split()[-1] for line in review.splitlines()[-2:])
        assert (
            "not that of"
            in run_padsum("site", "approve", bundles[0], "--statistic", job_code, expected_exit_code=None).stderr
        )
        run_padsum("site", "approve", bundles[0], "--statistic", statistic_code)
        run_padsum("site", "refuse", bundles[2], "--statistic")
        for bundle in bundles[:2]:
            run_padsum("site", "approve", bundle, job_code)
        for bundle in bundles[2:]:
            run_padsum("site", "set", bundle, "--no-require-approval")
        run_padsum("job", "resume", cluster.directory)
        cluster.first_progress = wait_for_job(cluster).job
        yield cluster


def test_only_sites_that_approve_the_statistic_contribute_and_record_it(cluster):
    assert cluster.first_progress.statistic.participant_count == 12
    assert list_contributor_ids(cluster) == [0, *range(3, 14)]


def test_later_jobs_reuse_the_statistic_after_a_prune_and_a_failover(cluster):
    origin, saved_round_count = cluster.first_progress.statistic, cluster.get_status().saved_round_count
    # No site has this backbone, so the job stays without a statistic.
    run_padsum("job", "start", cluster.directory, "--set=backbone=other")
    assert cluster.get_status().job.statistic is None
    run_padsum("job", "stop", cluster.directory, "--yes")
    cluster.nodes["hospital-5"].kill()
    shutil.rmtree(cluster.directory / "hospital-5/data")
    cluster.start()

    assert "the next training round" in start_job(cluster, 110)
    status = wait_for_job(cluster)
    assert status.job.statistic == origin
    assert status.saved_round_count == saved_round_count + 110
    assert status.job.best_evaluation.mean_auc > 0.8
    expected_text = f"the feature statistic of 12 hospitals, from the earlier job {origin.job_id}"
    assert expected_text in run_padsum("status", cluster.directory).stdout
    report = json.loads(run_padsum("report", cluster.directory, "--json").stdout)
    assert expected_text in report["feature_statistic"]
    assert "centering" not in [item["kind"] for item in report["statistic_rounds"]]

    run_padsum("prune", cluster.directory, "--before-round", 10**6, "--yes")
    run_padsum(
        "export",
        cluster.directory,
        "--round",
        origin.round_id,
        "-o",
        cluster.directory / "pruned",
        expected_exit_code=1,
    )
    cluster.nodes[f"coordinator-{status.replication.leader_id}"].kill()
    start_job(cluster, 2)
    assert wait_for_job(cluster).job.statistic == origin
    assert list_contributor_ids(cluster) == [0, *range(3, 14)]


def test_the_statistic_survives_a_restore_of_all_coordinators(cluster, tmp_path):
    run_padsum("backup", cluster.directory, tmp_path / "backup")
    names = [f"coordinator-{key}" for key in range(3)]
    for name in names:
        cluster.nodes[name].kill()
    for name in names:
        shutil.rmtree(cluster.directory / name / "data")
        run_padsum("restore", cluster.directory / name, tmp_path / "backup")
    cluster.start()
    wait_for_job(cluster)
    start_job(cluster, 2)
    assert wait_for_job(cluster).job.statistic == cluster.first_progress.statistic
