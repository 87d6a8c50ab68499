"""What a job takes from an earlier job, or from a model file."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator.requests import JobInfo
from padsum.learning.job import JobSpec
from padsum.learning.plugins.preparation import SCHEDULE_OPTION
from padsum.learning.progress import JobProgress
from padsum.learning.weights import Weights
from padsum.operations.job_list import DEFAULT_COMPARED_COUNT
from padsum.operations.jobs import start_job
from padsum.operations.study_jobs import build_count_job, build_evaluation_job, fetch_example_job
from tests.operations.test_initial_model_privacy import client
from tests.support.learning import NO_PRIVACY

__all__ = ["client"]


@pytest.mark.parametrize("is_evaluation", [False, True])
@pytest.mark.parametrize(
    ("model_count", "hospital_ids", "expected_count"),
    [(11, None, 12), (11, tuple(range(1, 12)), 12), (11, tuple(range(11)), 11), (40, None, 40)],
)
async def test_each_hospital_has_a_partition_in_a_job_from_a_flower_model(
    client, is_evaluation, model_count, hospital_ids, expected_count
):
    pytest.importorskip("flwr")
    trainer = "flower:tests.support.flower_client:scoring_client_fn"
    options = {"feature-count": 2, "data-directory": ".", "num-partitions": model_count}
    job = JobSpec(feature_count=2, trainer=trainer, trainer_options=options, parameter_count=3, privacy=NO_PRIVACY)
    weights = Weights(replace(job, tensor_roles=replace(job.tensor_roles, local=(1,))), np.ones(3, np.float32))
    if is_evaluation:
        job = build_evaluation_job(weights, {"trainer": trainer, "privacy": {"enabled": False}})
    started = (await start_job(client, replace(job, hospital_ids=hospital_ids), weights, print)).model.job
    assert started.trainer_options == options | {"num-partitions": expected_count}


async def test_count_takes_the_labels_of_the_latest_other_job_after_many_counts():
    job, client = JobSpec(labels=("effusion",), views=("frontal",)), mock.AsyncMock()
    jobs = [job, *[build_count_job(job, {})] * DEFAULT_COMPARED_COUNT]
    client.list_jobs.return_value = [JobInfo(number, 0) for number in range(1, len(jobs) + 1)]
    client.get_progress.side_effect = lambda number: JobProgress(jobs[number - 1], "ab", 1)
    assert await fetch_example_job(client) == job


@pytest.mark.parametrize("options", [{}, {"data-directory": "other"}])
async def test_job_from_a_model_takes_the_trainer_options_that_it_omits(client, options):
    pytest.importorskip("flwr")
    trainer, model_options = "flower:tests.support.flower_client:scoring_client_fn", {"scale": 2, "data-directory": "a"}
    job = JobSpec(feature_count=2, trainer=trainer, parameter_count=3, privacy=NO_PRIVACY)
    job = replace(job, tensor_roles=replace(job.tensor_roles, local=(1,)))
    model_options |= {"feature-count": 2, "num-partitions": 12}
    weights = Weights(replace(job, trainer_options=model_options | {SCHEDULE_OPTION: "{}"}), np.ones(3, np.float32))
    submission = await start_job(client, replace(job, trainer_options=options), weights, (messages := []).append)
    assert submission.model.job.trainer_options == model_options | options
    assert any("'scale': 2" in message for message in messages)


@pytest.mark.parametrize("value", ["missing/initial.npz", "initial.npz", "initial", "package.module:create"])
async def test_job_from_a_model_takes_no_path_from_it(client, tmp_path, monkeypatch, value):
    def load_initial_parameters(job, weights, _):
        plugin_options.append(job.trainer_options)
        return job, weights.parameters

    monkeypatch.setattr("padsum.operations.jobs._load_initial_parameters", load_initial_parameters)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "initial").touch()
    plugin_options, job = [], JobSpec(feature_count=2, trainer="plugin:Trainer", parameter_count=3, privacy=NO_PRIVACY)
    model_options = {"activation": "leaky_relu", "checkpoint": value}
    weights = Weights(replace(job, trainer_options=model_options), np.ones(3, np.float32))
    await start_job(client, job, weights, (messages := []).append)
    assert plugin_options == [{"activation": "leaky_relu"}]
    assert any("does not take" in message and value in message for message in messages)
