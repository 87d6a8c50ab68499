from types import SimpleNamespace
from unittest import mock

import pytest

from padsum.coordinator.requests import JobInfo
from padsum.errors import PadsumError
from padsum.launcher.demo import training


@pytest.mark.parametrize(("job_status", "expected_poll_count"), [("running", 1), ("paused", 6)])
async def test_pause_does_not_count_as_a_stall(monkeypatch, job_status, expected_poll_count):
    polls = []
    status = SimpleNamespace(job=None, is_leader=True, saved_round_count=0, hospitals=(), waiting_for="")
    job_lists = [[JobInfo(1, 0.0, "demo", "a", name, planned_round_count=9)] for name in [job_status] * 5 + ["running"]]
    monkeypatch.setattr(training, "time", SimpleNamespace(monotonic=lambda: 1000.0 * len(polls)))
    monkeypatch.setattr(training, "POLL_INTERVAL_S", 0)
    client = mock.Mock(get_status=mock.AsyncMock(return_value=status), list_jobs=mock.AsyncMock(side_effect=job_lists))
    runner = training.Training(mock.MagicMock(), client, 300, print)
    runner.job_ids.append("a")
    with pytest.raises(PadsumError, match="no round was saved in 300 s"):
        await runner.finish_jobs(mock.AsyncMock(), lambda *poll: polls.append(poll))
    assert len(polls) == expected_poll_count
