"""A replica's measurements of its machine."""

import errno
from unittest import mock

from padsum.replication import environment


def test_busy_time_keeps_its_value_without_a_free_descriptor(monkeypatch):
    path = mock.Mock(**{"read_bytes.side_effect": [b"1 5000000000 1", OSError(errno.EMFILE, "Too many open files")]})
    monkeypatch.setattr(environment, "SCHEDULER_STATISTICS_PATH", path)
    monkeypatch.setattr(environment.time, "process_time", lambda: 2.0)
    assert [environment.Environment().get_busy_time() for _ in range(2)] == [7.0, 7.0]
