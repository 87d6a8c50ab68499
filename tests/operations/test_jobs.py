from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config, load_operator_config
from padsum.coordinator.models import create_configured_model
from padsum.coordinator.requests import JobNumberTakenError, StartedJob
from padsum.datasets.policy import LabelPolicy
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec, get_schedule_keys
from padsum.learning.model import create_model
from padsum.operations.jobs import build_job, start_job, update_job
from padsum.operations.provision import provision_federation
from padsum.protocol.errors import ProtocolError
from padsum.protocol.log import JobSchedule
from tests.support.operators import create_operator_signer


async def test_update_does_not_sign_settings_that_the_leader_has_invented(tmp_path):
    job = JobSpec(parameter_count=1000)
    provision_federation(Federation(hospital_count=12, job=job), tmp_path)
    progress = create_configured_model(load_coordinator_config(tmp_path / "coordinator-0"), job).progress
    client, review_job = mock.AsyncMock(config=load_operator_config(tmp_path)), mock.Mock(side_effect=InterruptedError)
    client.list_jobs.return_value, client.signed_roster = [], client.config.signed_roster
    invented = replace(progress, job=replace(job, rounds=2))
    for reported, error_type in ((invented, ProtocolError), (replace(invented, signed_job=None), InterruptedError)):
        client.get_progress.return_value = reported
        with pytest.raises(error_type):
            await update_job(client, None, None, print, review_job)
    client.get_progress.return_value = progress
    await update_job(client, None, None, print, review_job)
    client.update_job.assert_awaited_once()


@pytest.mark.parametrize("is_signed", [True, False])
def test_configured_job_has_the_default_label_policy(tmp_path, is_signed):
    job = JobSpec(parameter_count=1000)
    provision_federation(Federation(hospital_count=12, job=job if is_signed else None), tmp_path)
    progress = create_configured_model(load_coordinator_config(tmp_path / "coordinator-0"), job).progress
    assert (progress.job.label_policy, bool(progress.signed_job.signature)) == (LabelPolicy(), is_signed)


def test_configured_job_that_was_signed_with_other_initial_parameters_starts_unsigned():
    model = create_model(job := JobSpec(parameter_count=1000))
    signed_job = create_model(job, model.parameters + 1, create_operator_signer()).progress.signed_job
    config = mock.Mock(load_signed_job=lambda: signed_job, roster=mock.Mock(cluster_version=CLUSTER_VERSION))
    progress = create_configured_model(config, job).progress
    assert progress.signed_job.signature is None


async def test_started_job_has_the_default_label_policy(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path)
    client = mock.AsyncMock(config=load_operator_config(tmp_path))
    client.get_roster.return_value = client.config.signed_roster.roster
    client.reserve_job_number.return_value, client.start_job.return_value = 1, StartedJob("running")
    assert (await start_job(client, JobSpec(parameter_count=1000), None, print)).model.job.label_policy == LabelPolicy()


async def test_schedule_is_not_signed_and_a_taken_number_is_replaced(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path)
    client = mock.AsyncMock(config=load_operator_config(tmp_path))
    client.get_roster.return_value = client.config.signed_roster.roster
    client.reserve_job_number.side_effect = [4, 5]
    client.start_job.side_effect = [JobNumberTakenError(), StartedJob("running")]
    submission = await start_job(client, JobSpec(parameter_count=1000, interval_s=0, weight=2), None, print)
    statement = submission.model.progress.signed_job.decode_statement()
    assert (statement.job_number, get_schedule_keys(statement.job)) == (5, {})
    assert client.start_job.await_args.args[1] == JobSchedule(0, 2)


@pytest.mark.parametrize("key", ["model.depth", '"model.depth"', "'model.depth'"])
def test_nested_trainer_option_overrides_a_nested_one(tmp_path, key):
    (path := tmp_path / "job.toml").write_text("[trainer_options.model]\ndepth = 3\nwidth = 8")
    assert build_job(path, None).trainer_options == {"model.depth": 3, "model.width": 8}
    job = build_job(path, [f"trainer_options.{key}=5"], base_job=build_job(path, None))
    assert job.trainer_options == {"model.depth": 5, "model.width": 8}


def test_error_for_a_trainer_option_names_the_permitted_types():
    with pytest.raises(ConfigError, match=r"trainer_options.*expected true or false or"):
        build_job(None, ["trainer_options.sizes=[1, 2]"])
