"""What a job may claim about a model that it has not produced by itself."""

from unittest import mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.coordinator.requests import StartedJob
from padsum.errors import ConfigError
from padsum.learning.model import create_model
from padsum.learning.personalization import personalize_weights
from padsum.learning.report.page import build_job_report, render_page
from padsum.learning.report.participation import Participation
from padsum.learning.weights import get_weights, load_weights, serialize_weights
from padsum.operations.continuation import read_job_settings
from padsum.operations.jobs import start_job
from padsum.operations.provision import provision_federation
from padsum.operations.study_jobs import build_evaluation_job
from tests.support.learning import NO_PRIVACY, build_dataset, build_job

JOB = build_job()
PARAMETERS = 2 * create_model(JOB).parameters  # The initial ones would be no given model.
PRIVATE_WEIGHTS = get_weights(create_model(JOB, PARAMETERS))
UNPROTECTED_WEIGHTS = get_weights(create_model(replace(JOB, privacy=NO_PRIVACY), PARAMETERS))


@pytest.fixture
def client(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path / "federation")
    client = mock.AsyncMock(config=load_operator_config(tmp_path / "federation"))
    client.get_roster.return_value = client.config.signed_roster.roster
    client.get_status.return_value.dataset_revisions = {}
    client.reserve_job_number.return_value, client.start_job.return_value = 1, StartedJob("running")
    return client


def write_model(directory, weights):
    (path := directory / "model.safetensors").write_bytes(serialize_weights(weights))
    return path


def render_report(model):
    return render_page(build_job_report(model, Participation(model.progress))).decode()


@pytest.mark.parametrize("job", [JOB, build_evaluation_job(PRIVATE_WEIGHTS, {})], ids=["training", "evaluation"])
async def test_personalized_model_leaves_only_on_request_and_gets_no_epsilon(client, tmp_path, job):
    federated = get_weights(create_model(replace(JOB, shares_unprotected_model=True)))
    path = write_model(tmp_path, personalize_weights(federated, build_dataset(100)).adapted)
    for settings in (job, read_job_settings(path, None)):
        with pytest.raises(ConfigError, match="site personalize"):
            await start_job(client, settings, path, print)
    client.start_job.assert_not_awaited()
    model = (await start_job(client, replace(job, shares_unprotected_model=True), path, print)).model
    assert model.job.privacy.enabled and not get_weights(model).job.privacy.enabled
    assert "so the model" not in render_report(model) and "does not cover the model" in render_report(model)


async def test_continuations_of_an_unprotected_model_keep_their_privacy_and_claim_none(client, tmp_path):
    job, path = JOB, write_model(tmp_path, UNPROTECTED_WEIGHTS)
    for _ in range(2):
        model = (await start_job(client, job, path, print)).model
        job = read_job_settings(write_model(tmp_path, get_weights(model)), None)
        assert job.privacy == model.job.privacy == JOB.privacy and not load_weights(path).job.privacy.enabled
        assert "no known guarantee" in render_report(model)
    with pytest.raises(ConfigError, match="shares_unprotected_model"):
        model.update_job(replace(model.job, shares_unprotected_model=False))


@pytest.mark.parametrize("weights", [None, PRIVATE_WEIGHTS])
async def test_model_without_an_unprotected_part_stays_private(client, weights):
    model = (await start_job(client, JOB, weights, print)).model
    assert get_weights(model).job.privacy == JOB.privacy
    assert ("so the model" in render_report(model)) == (weights is None)


async def test_cluster_version_1_signs_no_field_that_the_previous_release_refuses(client):
    client.get_roster.return_value = replace(client.get_roster.return_value, cluster_version=1)
    model = (await start_job(client, JOB, UNPROTECTED_WEIGHTS, print)).model
    assert model.job.shares_unprotected_model is UNSET and "so the model" not in render_report(model)
    with pytest.raises(ConfigError, match="needs cluster version 2"):
        await start_job(client, replace(JOB, shares_unprotected_model=True), UNPROTECTED_WEIGHTS, print)


async def test_job_of_an_export_without_a_claim_starts_no_job_without_privacy(client):
    weights = get_weights((await start_job(client, JOB, UNPROTECTED_WEIGHTS, print)).model)
    for initial_model in (weights, None):
        with pytest.raises(ConfigError, match="job_settings"):
            await start_job(client, replace(weights.job, rounds=50), initial_model, print)
    for privacy in (JOB.privacy, NO_PRIVACY):
        job = replace(weights.job_settings, privacy=privacy)
        assert (await start_job(client, job, weights, print)).model.job.privacy == privacy
