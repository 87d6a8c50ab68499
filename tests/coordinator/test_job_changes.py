import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator import job_changes, operator, requests
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.coordinator.models import ModelStore
from padsum.learning.job import PrivacySettings, create_vector_job
from padsum.learning.model import create_model, load_model, sign_update
from padsum.protocol.log import Entry, JobChanged, LogRecovered, LogState, ModelVersion
from padsum.protocol.messages import LedgerSummary
from padsum.replication.errors import BlobUnavailableError
from tests.support.learning import build_job, save_round


@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_lost_checkpoint_is_stored_again_if_earlier_blobs_give_the_same_model(monkeypatch, status):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    entry = Entry(9, b"", 1, 0, 0.0, LogRecovered(100_000, is_forced=True))
    state = LogState(job_status=status, version=ModelVersion(100_000, 9, b"digest"), version_entry=entry)
    leadership, models = mock.AsyncMock(), mock.AsyncMock()
    models.get_history.side_effect = BlobUnavailableError
    models.find_recoverable_model.return_value = mock.Mock(digest=b"digest", serialize=lambda: b"model")

    await job_changes.pause_recovered_job(leadership, state, models)

    leadership.commit.assert_awaited_once_with(JobChanged(status, b"digest", is_new_job=False), [b"model"])


@pytest.fixture
def recovered_state(monkeypatch):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    entry = Entry(9, b"", 1, 0, 0.0, LogRecovered(100_000, is_forced=True))
    return LogState(job_status="running", version=ModelVersion(100_000, 9, b"last"), version_entry=entry)


def build_model_store(accepted_loss, remaining_digest):
    """Return a ModelStore that cannot rebuild the last model."""
    models = mock.AsyncMock(accepted_loss=accepted_loss)
    models.get_history.side_effect = BlobUnavailableError
    models.find_recoverable_model.return_value = remaining_digest and mock.Mock(digest=remaining_digest)
    models.is_later_model.return_value = False
    return models


@pytest.mark.parametrize("listed_digest", [None, b"last", b"second"])
async def test_job_returns_to_no_earlier_model_than_the_recovery_has_listed(recovered_state, listed_digest):
    leadership, models = mock.AsyncMock(), build_model_store(ModelLoss(listed_digest), b"first")
    with pytest.raises(BlobUnavailableError):
        await job_changes.pause_recovered_job(leadership, recovered_state, models)
    leadership.commit.assert_not_awaited()

    models.accepted_loss = ModelLoss(b"first")
    await job_changes.pause_recovered_job(leadership, recovered_state, models)
    assert leadership.commit.call_args.args[0] == JobChanged("paused", b"first", is_new_job=False)


@pytest.mark.parametrize(
    ("discarded_digest", "remaining_digest"), [(None, None), (b"other", None), (b"last", b"first")]
)
async def test_job_is_kept_if_it_is_not_discarded_or_has_a_model(recovered_state, discarded_digest, remaining_digest):
    leadership, models = mock.AsyncMock(), build_model_store(ModelLoss(None, discarded_digest), remaining_digest)
    await job_changes.replace_discarded_job(leadership, recovered_state, models, mock.AsyncMock())
    leadership.commit.assert_not_awaited()


@pytest.mark.parametrize(
    ("loss", "is_accepted"),
    [
        (ModelLoss(b"second"), True),
        (ModelLoss(discarded_digest=b"last"), True),
        (ModelLoss(b"fourth"), False),
        (ModelLoss(b"first"), False),
        (ModelLoss(), False),
    ],
)
async def test_job_returns_to_a_later_model_than_this_recovery_has_listed(recovered_state, loss, is_accepted):
    # An earlier recovery has returned to b"first".
    bodies = [JobChanged("running", b"first", is_new_job=True), LogRecovered(50_000, is_forced=True)]
    bodies += [JobChanged("running", key, is_new_job=False) for key in b"first second third fourth last".split()]

    async def iterate_entries(*_):
        for body in reversed([*bodies, recovered_state.version_entry.body]):
            yield mock.Mock(body=body)

    leadership, models = mock.AsyncMock(), build_model_store(loss, b"third")
    models.is_later_model = ModelStore(mock.Mock(state=recovered_state)).is_later_model
    with (
        mock.patch("padsum.coordinator.models.iterate_entries_backwards", iterate_entries),
        contextlib.suppress(BlobUnavailableError),
    ):
        await job_changes.pause_recovered_job(leadership, recovered_state, models)
    assert leadership.commit.await_count == is_accepted


async def test_job_after_a_discarded_one_inherits_the_costs_of_earlier_jobs_without_any_ledger(recovered_state):
    first = save_rounds(create_model(build_job()), 3).progress
    second = save_rounds(create_model(build_job(), previous=first), 5).progress.merge_costs({"ab": {"train": 1.0}})
    leadership, archive = mock.AsyncMock(), mock.AsyncMock()
    archive.list_jobs.return_value = [requests.JobInfo(number, 0.0) for number in (1, 2, 3, 4)]
    archive.get_progress.side_effect = [BlobUnavailableError, second]
    models = build_model_store(ModelLoss(discarded_digest=b"last"), None)

    await job_changes.replace_discarded_job(leadership, recovered_state, models, archive)

    body, [data] = leadership.commit.call_args.args
    assert (body.status, body.is_new_job) == ("stopped", True)
    expected_costs = {first.job_id: first.spent_costs, second.job_id: second.spent_costs, "ab": {"train": 1.0}}
    assert create_model(build_job(), previous=load_model(data).progress).progress.lost_costs == expected_costs


async def test_stopped_job_can_be_signed_again_but_not_changed(monkeypatch):
    async def update_job(job):
        request = requests.UpdateJob(sign_update(model.progress, job, None))
        await operator.OperatorService._change_job(mock.Mock(), term, request)

    model = create_model(build_job())
    leader = mock.Mock(state=LogState(job_status="stopped"), history=mock.Mock(model=model))
    term = mock.AsyncMock(leader=leader)
    monkeypatch.setattr(operator.ledgers, "add_lost_costs", lambda _, progress: progress)

    with pytest.raises(requests.JobStateError, match="is stopped"):
        await update_job(replace(model.job, learning_rate=0.123))
    await update_job(model.job)

    body, updated = term.commit_change.call_args.args
    assert (body.status, updated.progress.revision) == ("stopped", 1)


def save_rounds(model, round_count):
    while model.round_count < round_count:
        model = save_round(model, model.progress.closed_round_count + 1, abandoned_round_count=0)
    return model


async def resume_recovered_job(model, lost_model, **state_fields):
    """Resume `model` after a forced recovery, while two hospitals report the costs of `lost_model`."""
    state = LogState(job_status="paused", version=ModelVersion(100_000), forced_recovery_term=1, **state_fields)
    leader = mock.Mock(state=state, rounds={}, history=mock.Mock(model=model))
    summary = LedgerSummary(model.progress.job_id, lost_model.progress.spent_costs)
    leader.sessions.member_ids, leader.sessions.get_session.return_value.status.ledger = range(2), summary
    term, service = mock.AsyncMock(leader=leader), mock.Mock(**{"_config.policy.min_participants": 2})
    await operator.OperatorService._change_job(service, term, requests.SetJobStatus("running"))
    assert term.commit_change.call_args.args[0].status == "running"


@pytest.mark.parametrize("job", [build_job(rounds=50), create_vector_job(10, rounds=50)], ids=["head", "vector"])
@pytest.mark.parametrize(("kept_count", "lost_count"), [(0, 50), (14, 50), (14, 45)])
async def test_recovered_job_without_training_budget_resumes_only_after_an_update(job, kept_count, lost_count):
    lost = save_rounds(model := save_rounds(create_model(job), kept_count), lost_count)
    with pytest.raises(requests.JobStateError, match=rf"remaining {50 - kept_count} rounds.*\.replaced"):
        await resume_recovered_job(model, lost)
    await resume_recovered_job(model.update_job(replace(job, privacy=PrivacySettings(epsilon=12))), lost)


@pytest.mark.parametrize(("kept_count", "rounds"), [(14, 15), (30, 33)])
async def test_recovered_job_without_training_budget_can_be_shortened_to_its_evaluation(kept_count, rounds):
    lost = save_rounds(model := save_rounds(create_model(build_job(rounds=50)), kept_count), 50)
    await resume_recovered_job(model.update_job(replace(model.job, rounds=rounds)), lost)


@pytest.mark.parametrize(("kept_count", "lost_count"), [(0, 5), (14, 14), (14, 35), (48, 50)])
async def test_recovered_job_resumes_if_its_training_keeps_half_of_its_weight(kept_count, lost_count):
    model = save_rounds(create_model(build_job(rounds=50)), kept_count)
    await resume_recovered_job(model, save_rounds(model, lost_count))


async def test_recovered_job_resumes_if_its_extension_has_caused_the_low_weight():
    finished = save_rounds(create_model(job := create_vector_job(10, rounds=20)), 20)
    model = finished.update_job(replace(job, rounds=200))
    assert model.progress.remaining_training_weight < 0.5
    for kept_count in (20, 100):
        await resume_recovered_job(save_rounds(model, kept_count), save_rounds(model, kept_count + 5))


async def test_job_without_budget_is_refused_although_an_earlier_release_has_saved_rounds_since_the_recovery():
    lost = save_rounds(model := save_rounds(create_model(build_job(rounds=50)), 14), 50)
    converted = model.replace_progress(replace(model.progress, abandoned_round_count=None))
    with pytest.raises(requests.JobStateError, match=r"remaining 36 rounds.*rounds=15"):
        await resume_recovered_job(converted, lost, last_included_round_ids={0: 100_000})
