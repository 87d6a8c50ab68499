"""The operator's part of a recovery that loses the last model."""

from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator.placeholder import create_placeholder_model
from padsum.coordinator.requests import JobInfo
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model
from padsum.operations import jobs, recovery
from padsum.operations.client import CoordinatorsUnavailableError, NoLeaderError
from padsum.replication.errors import ReplicationError
from tests.coordinator.test_job_changes import save_rounds
from tests.support.learning import build_job
from tests.support.operators import create_operator_signer


@pytest.mark.parametrize("is_signed", [True, False])
async def test_placeholder_keeps_the_signed_participation_in_earlier_jobs(monkeypatch, is_signed):
    monkeypatch.setattr(jobs, "_has_operator_signature", lambda *_: is_signed)
    unprotected = create_model(replace(create_vector_job(4), privacy=PrivacySettings(enabled=False))).progress
    private = save_rounds(create_model(build_job(), previous=unprotected), 3).progress
    client = mock.AsyncMock(config=mock.Mock(load_signer=create_operator_signer))
    client.list_jobs.return_value = [JobInfo(number, 0.0) for number in (1, 2, 3)]
    client.get_progress.side_effect = lambda number=None: private if number == 2 else placeholder.progress
    placeholder = await create_placeholder_model(client)
    client.list_jobs.return_value.append(JobInfo(4, 0.0))

    assert await recovery.sign_placeholder_job(client)

    signed = placeholder.update_job(client.update_job.call_args.args[0]).progress
    progress = create_model(build_job(), previous=signed).progress
    participation = progress.signed_job.decode_statement().earlier_participation
    assert participation[private.job_id] == private.participation != {}
    assert (unprotected.job_id in participation) == is_signed
    assert not progress.lost_costs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the operator's signature adds the participation")
async def test_unsigned_placeholder_keeps_an_earlier_job_without_privacy():
    unprotected = create_model(replace(create_vector_job(4), privacy=PrivacySettings(enabled=False))).progress
    client = mock.AsyncMock()
    client.list_jobs.return_value = [JobInfo(number, 0.0) for number in (1, 2, 3)]
    client.get_progress.return_value = save_rounds(create_model(build_job(), previous=unprotected), 3).progress

    progress = create_model(build_job(), previous=(await create_placeholder_model(client)).progress).progress

    assert unprotected.job_id in (progress.signed_job.decode_statement().earlier_participation or {})


async def test_recovery_repeats_the_accepted_loss_after_a_restart_of_all_coordinators(monkeypatch):
    send_permit = mock.AsyncMock(side_effect=[None, ReplicationError("the permit is refused")])
    monkeypatch.setattr(recovery, "_send_permit", send_permit)
    monkeypatch.setattr(recovery, "POLL_INTERVAL_S", 0.0)
    client, plan = mock.AsyncMock(), mock.Mock(discards_job=False)
    plan.kept.earlier_round_count, plan.kept.report.local.lineage.recovery.term = 3, 0
    status = mock.Mock(coordinator_id=0, leader_id=0, recovery_term=1, is_forcing=False, waiting_for=None)
    client.get_replica_statuses.return_value = {0: status}
    client.call_leader.side_effect = [CoordinatorsUnavailableError(), NoLeaderError(), []]

    assert await recovery.force_recovery(client, plan)

    assert (send_permit.await_count, client.call_leader.await_count) == (2, 3)
