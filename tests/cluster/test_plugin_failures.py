"""Plug-ins that fail or hang at every hospital of a running cluster."""

import pytest

from padsum import api
from padsum.scheduling.settings import RoundSettings
from tests.cluster.test_own_data_and_models import HOSPITAL_COUNT, start_idle_cluster, start_job
from tests.learning.plugins.test_isolation import IMPORT_PATH, wait_for_trainer_exit
from tests.support.cluster import run_padsum
from tests.support.waiting import wait_until


@pytest.fixture(params=[1, RoundSettings().max_active_rounds])
def max_active_rounds(request):
    """A pause lets active rounds finish, so the round count is exact only without overlap."""
    return request.param


@pytest.fixture
def cluster(tmp_path, max_active_rounds):
    learning = {"trainer": IMPORT_PATH, "privacy": {"enabled": False}}
    rounds = {"interval_s": 0, "max_active_rounds": max_active_rounds}
    with start_idle_cluster(tmp_path, learning, rounds=rounds) as cluster:
        yield cluster


def set_fault(directory, fault):
    for hospital_id in range(HOSPITAL_COUNT):
        (directory / str(hospital_id)).write_text(fault)


def start_private_job(cluster, directory, *assignments):
    """The daemons' noise has no seed. At this epsilon, one round's failure signal has over 20 deviations."""
    settings = f'trainer="{IMPORT_PATH}"', f'trainer_options.fault_directory="{directory}"', "privacy.epsilon=100"
    start_job(cluster, directory / "dataset", *settings, "evaluation_interval=0", *assignments)


def wait_for_pause(cluster, previous_round_count, max_active_rounds):
    """The next round must detect the failure. Only the rounds that are active with it may follow, and spend budget."""

    def has_halted(status):
        # With the most overlap, the second failure takes the job's last round.
        is_halted = status.job_status == "paused" or status.is_job_finished
        return is_halted and status.job.round_count > previous_round_count

    status = cluster.wait_for_status(has_halted, "the job is paused")
    progress, max_round_count = status.job, previous_round_count + max_active_rounds
    assert progress.plugin_failures.detected_round_count == previous_round_count + 1
    assert progress.round_count <= max_round_count and not status.active_rounds
    max_cost = (max_round_count + status.abandoned_round_count) * progress.max_round_cost
    assert 0 < progress.spent_cost <= max_cost * (1 + 1e-9)
    return status


def test_stopped_job_ends_its_calls_and_failing_job_pauses_until_it_is_resumed(cluster, tmp_path, max_active_rounds):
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
    status = wait_for_pause(cluster, 0, max_active_rounds)
    assert not any(hospital.problem for hospital in status.hospitals)
    assert status.health.problems[0].cause == "plugin_failures"
    assert "at most hospitals" in api.build_report(cluster.directory).learning_problem

    run_padsum("job", "resume", cluster.directory)
    wait_for_pause(cluster, status.job.round_count, max_active_rounds)
