from unittest import mock

import pytest

from padsum.coordinator import job_changes
from padsum.protocol.log import Entry, JobChanged, LogRecovered, LogState, ModelVersion
from padsum.replication.errors import BlobUnavailableError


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
