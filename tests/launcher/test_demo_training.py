from types import SimpleNamespace
from unittest import mock

import pytest

from padsum.errors import PadsumError
from padsum.launcher.demo import training


@pytest.mark.parametrize(("job_status", "expected_poll_count"), [("running", 1), ("paused", 6)])
async def test_pause_does_not_count_as_a_stall(monkeypatch, job_status, expected_poll_count):
    polls = []
    statuses = [
        SimpleNamespace(
            job=None, job_status=name, is_job_finished=False, saved_round_count=0, hospitals=(), waiting_for=""
        )
        for name in [job_status] * 5 + ["running"]
    ]
    monkeypatch.setattr(training, "time", SimpleNamespace(monotonic=lambda: 1000.0 * len(polls)))
    monkeypatch.setattr(training, "POLL_INTERVAL_S", 0)
    client = mock.Mock(get_status=mock.AsyncMock(side_effect=statuses))
    with pytest.raises(PadsumError, match="no round was saved in 300 s"):
        await training.Training(mock.MagicMock(), client, 300, print).finish_job(mock.AsyncMock(), polls.append)
    assert len(polls) == expected_poll_count
