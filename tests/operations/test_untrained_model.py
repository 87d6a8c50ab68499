"""A job that continues another one from before its first training round."""

import math
import shlex
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from benchmarks.evaluation_coverage import run_job
from padsum.coordinator.requests import JobInfo, ReportedUpdates
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.operations import jobs
from padsum.operations.continuation import describe_continuations
from tests.support.learning import build_dataset, build_job, seed_noise

JOB = build_job(rounds=3, privacy=PrivacySettings(hospital_level="off"))


@pytest.fixture(autouse=True)
def use_seeded_noise():
    with seed_noise(np.random.default_rng(0)):
        yield


def test_continuation_of_an_untrained_head_takes_the_center_of_its_statistic():
    model = run_job(create_model(JOB, create_model(JOB).parameters), [build_dataset(200)] * 12)
    assert np.linalg.norm(model.statistic.center) > 0.5
    assert np.array_equal(model.parameters[: JOB.feature_count], model.statistic.center)
    assert model.progress.describe_statistic().startswith(("centered and whitened", "unwhitened, and only centered"))


def test_report_claims_no_new_center_for_a_trained_model():
    model = run_job(create_model(JOB, 2 * create_model(JOB).parameters), [build_dataset(200)] * 12)
    assert not model.parameters[: JOB.feature_count].any()
    assert model.progress.describe_statistic().startswith("centered as in the initial model")


@pytest.mark.parametrize("is_warm_start", [False, True])
async def test_continuation_of_a_module_takes_its_model_only_if_that_is_trained(tmp_path, is_warm_start):
    job = build_job(trainer="torch:model.py:create", trainer_options={"a.b": "False", "c": math.inf}, rounds=30)
    model = create_model(job, np.ones(50, np.float32), is_warm_start=is_warm_start)
    client = mock.AsyncMock(**{"get_progress.return_value": model.progress, "config.data_directory": tmp_path})
    client.get_roster.return_value.hospital_ids = set()
    client.call_leader.return_value = ReportedUpdates()
    text = await describe_continuations(client, Path("federation"), [JobInfo(1, 0.0, "job", "01", "stopped", 0, 30)])
    words = shlex.split(text.splitlines()[-1])
    assert ("--initial-model" in words) == is_warm_start
    if not is_warm_start:
        assert jobs.build_job(None, [word.removeprefix("--set=") for word in words[4:]]) == model.job
