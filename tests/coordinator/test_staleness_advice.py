from unittest import mock

import pytest

from padsum.coordinator.staleness import StalenessCheck
from padsum.protocol.log import Entry, JobChanged


@pytest.mark.parametrize("unknown_entries", [(), (Entry(9, b"", 1, 0, 0.0, JobChanged("paused", b"", False)),)])
def test_starting_hospitals_is_advised_only_while_none_contradicts_the_log(unknown_entries):
    text = StalenessCheck(mock.Mock(quorum_size=3, get_unknown_entries=lambda: unknown_entries)).describe_wait()
    assert ("start or upgrade" in text, "restored backup" in text) == (not unknown_entries, bool(unknown_entries))
