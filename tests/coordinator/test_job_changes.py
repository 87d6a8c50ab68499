import contextlib
from unittest import mock

import pytest

from padsum.coordinator import job_changes
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.coordinator.models import ModelStore
from padsum.protocol.log import Entry, JobChanged, JobState, LogRecovered, LogState, ModelVersion
from padsum.replication.errors import BlobUnavailableError


async def end_job(leadership, state, models):
    await job_changes.end_interrupted_job(leadership, state, models, mock.AsyncMock(**{"list_jobs.return_value": []}))


@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_lost_checkpoint_is_stored_again_if_earlier_blobs_give_the_same_model(monkeypatch, status):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    entry = Entry(9, b"", 1, 0, 0.0, LogRecovered(100_000, is_forced=True))
    state = LogState(jobs={"": JobState(status, version=ModelVersion(100_000, 9, b"digest"), version_entry=entry)})
    leadership, models = mock.AsyncMock(), mock.AsyncMock()
    models.get_history.side_effect = BlobUnavailableError
    models.find_recoverable_model.return_value = mock.Mock(digest=b"digest", job_id="ab", serialize=lambda: b"model")

    await end_job(leadership, state, models)

    leadership.commit.assert_awaited_once_with(JobChanged("stopped", b"digest", False, "ab"), [b"model"])


@pytest.fixture
def recovered_state(monkeypatch):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    entry = Entry(9, b"", 1, 0, 0.0, LogRecovered(100_000, is_forced=True))
    return LogState(jobs={"": JobState("running", version=ModelVersion(100_000, 9, b"last"), version_entry=entry)})


def build_model_store(accepted_loss, remaining_digest):
    """Return a ModelStore that cannot rebuild the last model."""
    models = mock.AsyncMock(accepted_loss=accepted_loss)
    models.get_history.side_effect = BlobUnavailableError
    models.find_recoverable_model.return_value = remaining_digest and mock.Mock(digest=remaining_digest, job_id="ab")
    models.is_later_model.return_value = False
    return models


@pytest.mark.parametrize("listed_digest", [None, b"last", b"second"])
async def test_job_returns_to_no_earlier_model_than_the_recovery_has_listed(recovered_state, listed_digest):
    leadership, models = mock.AsyncMock(), build_model_store(ModelLoss(listed_digest), b"first")
    with pytest.raises(BlobUnavailableError):
        await end_job(leadership, recovered_state, models)
    leadership.commit.assert_not_awaited()

    models.accepted_loss = ModelLoss(b"first")
    await end_job(leadership, recovered_state, models)
    assert leadership.commit.call_args.args[0] == JobChanged("stopped", b"first", False, "ab")


@pytest.mark.parametrize(
    ("discarded_digest", "remaining_digest", "expected_digests"),
    [(None, None, []), (b"other", None, []), (b"last", b"first", [b"first"]), (b"last", None, [b""])],
)
async def test_job_loses_its_model_only_if_it_is_discarded_and_has_none(
    recovered_state, discarded_digest, remaining_digest, expected_digests
):
    leadership, models = mock.AsyncMock(), build_model_store(ModelLoss(None, discarded_digest), remaining_digest)
    with contextlib.suppress(BlobUnavailableError):
        await end_job(leadership, recovered_state, models)
    assert [call.args[0].model_digest for call in leadership.commit.await_args_list] == expected_digests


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
        for body in reversed([*bodies, recovered_state.job.version_entry.body]):
            yield mock.Mock(body=body)

    leadership, models = mock.AsyncMock(), build_model_store(loss, b"third")
    models.is_later_model = ModelStore(mock.Mock(state=recovered_state)).is_later_model
    with (
        mock.patch("padsum.coordinator.models.iterate_entries_backwards", iterate_entries),
        contextlib.suppress(BlobUnavailableError),
    ):
        await end_job(leadership, recovered_state, models)
    assert leadership.commit.await_count == is_accepted
