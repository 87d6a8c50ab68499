"""One short recorded run, and errors planted in its recording. `python -m tests.traffic` runs long ones."""

import asyncio
import copy

import pytest

from tests.traffic.checker import CHECKS, check_recording
from tests.traffic.cluster import run_cluster
from tests.traffic.planted_errors import PLANTED_ERRORS
from tests.traffic.recording import read_recording
from tests.traffic.script import Script
from tests.traffic.transcript import Transcript
from tests.traffic.workload import build_scenario

SEED = 1
SETTINGS = {
    "federation": {"coordinators": 3, "aggregators": 0},
    "rounds": {"timeout_s": 25},
    "key": {"lifetime_s": 900, "initial_age_s": 900},
    "jobs": [
        {"name": "fast", "parameters": 1000, "interval_s": 1, "hospital_ids": list(range(12))},
        {"name": "slow", "parameters": 2000, "interval_s": 4, "hospital_ids": list(range(1, 13))},
    ],
    "fault": [{"at_s": 3, "duration_s": 1, "action": "wipe_disk", "target": "hospital"}],
    "dropout": [],
}


async def run_script(harness, client):
    script = Script(harness, client, SEED)
    await script.wait_for_jobs()
    await asyncio.gather(script.jobs.update_job(), script.disks.wipe_disk(), script.sites.refuse_job(duration_s=1))
    await script.jobs.pause_job()
    await script.finish_run()


@pytest.fixture(scope="module")
def transcript(tmp_path_factory):
    directory = tmp_path_factory.mktemp("traffic")
    run_cluster(build_scenario(SEED, 1, 13, SETTINGS), directory, run_script)
    return Transcript(read_recording(directory))


@pytest.fixture(scope="module")
def verdicts(transcript):
    return {check: check_recording(transcript.recording, [check]) for check in CHECKS}


def test_recorded_run_passes_every_check(verdicts):
    for verdict in verdicts.values():
        assert not verdict.violations, verdict.format_text()
    check_names = {check_name for verdict in verdicts.values() for check_name in verdict.counts}
    assert check_names == {check_name for check_name, *_ in PLANTED_ERRORS}


@pytest.mark.parametrize(("check_name", "plant_error"), PLANTED_ERRORS)
def test_planted_error_is_reported(transcript, verdicts, check_name, plant_error):
    recording = copy.copy(transcript.recording)
    plant_error(recording, transcript)
    checks = [check for check, verdict in verdicts.items() if check_name in verdict.counts]
    assert check_name in check_recording(recording, checks).violations
