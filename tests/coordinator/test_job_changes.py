from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator import job_changes, operator, requests
from padsum.learning.model import create_model, sign_update
from padsum.protocol.log import Entry, JobChanged, LogRecovered, LogState, ModelVersion
from padsum.replication.errors import BlobUnavailableError
from tests.support.learning import build_job


@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_lost_checkpoint_is_stored_again_if_earlier_blobs_give_the_same_model(monkeypatch, status):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    entry = Entry(9, b"", 1, 0, 0.0, LogRecovered(100_000, is_forced=True))
    state = LogState(job_status=status, version=ModelVersion(100_000, 9, b"digest"), version_entry=entry)
    leadership, models = mock.AsyncMock(), mock.AsyncMock()
    models.get_history.side_effect = BlobUnavailableError
    models.find_remaining_model.return_value = mock.Mock(digest=b"digest", serialize=lambda: b"model")

    await job_changes.pause_recovered_job(leadership, state, models)

    leadership.commit.assert_awaited_once_with(JobChanged(status, b"digest", is_new_job=False), [b"model"])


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
