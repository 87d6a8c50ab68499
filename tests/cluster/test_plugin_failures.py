"""Plug-ins that fail or hang at every hospital of a running cluster."""

import pytest

from padsum import api
from tests.cluster.test_own_data_and_models import HOSPITAL_COUNT, start_idle_cluster, start_job
from tests.learning.plugins.test_isolation import IMPORT_PATH, wait_for_trainer_exit
from tests.support.cluster import run_padsum
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    # A pause lets active rounds finish, so with overlapping ones the round count would depend on the machine's speed.
    learning = {"trainer": IMPORT_PATH, "privacy": {"enabled": False}}
    with start_idle_cluster(tmp_path, learning, rounds={"interval_s": 0, "max_active_rounds": 1}) as cluster:
        yield cluster


def set_fault(directory, fault):
    for hospital_id in range(HOSPITAL_COUNT):
        (directory / str(hospital_id)).write_text(fault)


def start_private_job(cluster, directory, *assignments):
    """The daemons' noise has no seed. At this epsilon, one round's failure signal has over 20 deviations."""
    settings = f'trainer="{IMPORT_PATH}"', f'trainer_options.fault_directory="{directory}"', "privacy.epsilon=100"
    start_job(cluster, directory / "dataset", *settings, "evaluation_interval=0", *assignments)


def test_stopped_job_ends_its_calls_and_failing_job_pauses_until_it_is_resumed(cluster, tmp_path):
    set_fault(tmp_path, "hang")
    start_private_job(cluster, tmp_path, "training_s=800")
    wait_until(lambda: len(list(tmp_path.glob("*.pids"))) == HOSPITAL_COUNT, "all trainers hung")
    run_padsum("job", "stop", cluster.directory)
    wait_for_trainer_exit(tmp_path)

    set_fault(tmp_path, "raise")
    start_private_job(cluster, tmp_path, "training_s=800")
    site_directory = cluster.directory / "hospital-0"
    wait_until(lambda: "RuntimeError" in run_padsum("status", site_directory).stdout, "the site shows its error")
    run_padsum("job", "stop", cluster.directory)

    # Neither stopped job's duration delays this one.
    start_private_job(cluster, tmp_path, "training_s=1", "rounds=6")
    assert (
        "failed or exceeded job.training_s=1"
        in run_padsum("job", "wait", cluster.directory, expected_exit_code=1).stderr
    )
    status = cluster.wait_for_status(lambda status: status.job_status == "paused", "the job is paused")
    assert status.job.round_count == 1 and not any(hospital.problem for hospital in status.hospitals)
    assert status.health.problems[0].cause == "plugin_failures"
    assert "at most hospitals" in api.build_report(cluster.directory).learning_problem

    run_padsum("job", "resume", cluster.directory)
    cluster.wait_for_status(
        lambda status: (status.job_status, status.job.round_count) == ("paused", 2), "the job is paused again"
    )
