"""The continuation of a job whose last update a recovery has lost."""

import shlex
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator.requests import JobInfo, ReportedUpdates
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model
from padsum.learning.privacy.budget import HospitalBudget
from padsum.learning.settings import LearningSettings
from padsum.operations.continuation import describe_continuations
from padsum.operations.update_records import record_update
from padsum.protocol.costs import UpdatedBudget
from padsum.transport.rpc import RemoteError
from tests.support.costs import CostLog
from tests.support.learning import build_job

MODEL = create_model(build_job())


def build_config(directory):
    directory.mkdir(exist_ok=True)
    return mock.Mock(bundle_directory=directory, data_directory=directory / "data")


def update_privacy(directory, **settings):
    model = MODEL.update_job(replace(MODEL.job, privacy=PrivacySettings(**settings)))
    record_update(build_config(directory), model.progress, pytest.fail)
    return model


async def describe_continuation(directory, model, replies):
    """`replies` are the leader's."""
    client = mock.AsyncMock(config=build_config(directory), **{"get_progress.return_value": model.progress})
    client.call_leader.side_effect = replies
    client.get_roster.return_value.hospital_ids = set(range(12))
    return await describe_continuations(client, Path("federation"), [JobInfo(1, 0.0, "job", "01", "stopped", 0, 30)])


async def list_privacy_options(directory, model, *replies):
    text = await describe_continuation(directory, model, replies or [ReportedUpdates()])
    return [word for word in shlex.split(text.splitlines()[-1]) if word.startswith("--set=privacy")]


def start_hospital(directory, log):
    return log.start_session(HospitalBudget(LearningSettings(), directory, 0))


async def test_continuation_keeps_a_lowered_budget_and_raises_none(tmp_path):
    updated = update_privacy(tmp_path, epsilon=4.0, delta=1e-4)
    assert await list_privacy_options(tmp_path, MODEL) == ["--set=privacy.epsilon=4.0"]
    assert await list_privacy_options(tmp_path, updated) == []


async def test_continuation_keeps_a_budget_that_another_operator_has_lowered(tmp_path):
    updated, log = update_privacy(tmp_path / "first", epsilon=4.0), CostLog()
    log.costs = log.costs.add_job(MODEL.job_id)
    hospital = start_hospital(tmp_path, log)
    hospital.record_update(MODEL.job_id, updated.revision, updated.job.privacy)
    hospital.ledger.flush()
    log.force_recovery(log.costs)
    restarted = start_hospital(tmp_path, log)
    restarted.record_update(MODEL.job_id, MODEL.revision, MODEL.job.privacy)
    budgets = {restarted.build_report().updated_budgets[MODEL.job_id], UpdatedBudget(9, 100.0, 1e-3)}
    replies = ReportedUpdates(silent_count=12), ReportedUpdates(budgets)
    assert await list_privacy_options(tmp_path / "second", MODEL, *replies) == ["--set=privacy.epsilon=4.0"]


@pytest.mark.parametrize("reply", [ReportedUpdates(silent_count=12), RemoteError("malformed request")])
async def test_continuation_counts_the_hospitals_without_a_report(tmp_path, monkeypatch, reply):
    monkeypatch.setattr("padsum.operations.continuation.REPORT_TIMEOUT_S", 0.0)
    assert "12 of its hospitals have not reported" in await describe_continuation(tmp_path, MODEL, [reply])


async def test_unconfirmed_update_is_named_but_does_not_change_the_command(tmp_path):
    reply = ReportedUpdates({UpdatedBudget(1, 4.0, 1e-5)}, unconfirmed_budgets={UpdatedBudget(7, 0.1, 1e-5)})
    *_, note, command = (await describe_continuation(tmp_path, MODEL, [reply])).splitlines()
    assert "revision 7" not in note and "add `--set=privacy.epsilon=0.1`" in note
    assert command.endswith("--set=privacy.epsilon=4.0")


async def test_false_report_does_not_hide_a_real_one_from_few_hospitals(tmp_path):
    reports = {UpdatedBudget(1, 4.0, 1e-5), UpdatedBudget(2, 4.0, 1e-5), UpdatedBudget(7, 0.1, 1e-9)}
    reply = ReportedUpdates(unconfirmed_budgets={*reports, UpdatedBudget(8, 100.0, 1e-3)})
    *_, note, command = (await describe_continuation(tmp_path, MODEL, [reply])).splitlines()
    assert note.endswith("add `--set=privacy.epsilon=4.0` or `--set=privacy.epsilon=0.1 --set=privacy.delta=1e-09`:")
    assert "privacy" not in command.partition("--same-settings")[2]


def test_hospital_reports_the_update_of_a_job_that_has_ended_in_the_queue(tmp_path):
    hospital = start_hospital(tmp_path, log := CostLog())
    hospital.record_update(MODEL.job_id, 1, PrivacySettings(epsilon=3.0))
    log.costs = log.costs.add_job(MODEL.job_id).end_jobs([MODEL.job_id], "closed")
    assert log.start_session(hospital).build_report().updated_budgets[MODEL.job_id].epsilon == 3.0
