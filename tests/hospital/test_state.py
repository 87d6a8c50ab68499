import msgspec
import pytest

from padsum.errors import PadsumError
from padsum.hospital.state import STATE_FILE_NAME, read_state, write_state
from padsum.protocol.hospital.effects import DurableState
from padsum.protocol.log import ModelVersion
from tests.support.sites import iterate_bit_flips

STATE = DurableState({"a1": ModelVersion(7, 21, bytes(32))})


def test_state_is_read_back(tmp_path):
    assert read_state(tmp_path) == DurableState()
    write_state(tmp_path, STATE)
    assert read_state(tmp_path) == STATE


def test_truncated_file_counts_as_an_empty_disk(tmp_path):
    write_state(tmp_path, STATE)
    path = tmp_path / STATE_FILE_NAME
    content = path.read_bytes()
    for size_bytes in range(len(content)):
        path.write_bytes(content[:size_bytes])
        assert read_state(tmp_path) == DurableState()


def test_unknown_format_version_is_refused(tmp_path):
    (tmp_path / STATE_FILE_NAME).write_bytes(msgspec.msgpack.encode({"format_version": 3, "state": []}))
    with pytest.raises(PadsumError, match="format_version=3"):
        read_state(tmp_path)


def test_flipped_bit_changes_no_version(tmp_path):
    write_state(tmp_path, STATE)
    states = {repr(read_state(tmp_path)) for _ in iterate_bit_flips(tmp_path / STATE_FILE_NAME)}
    assert states == {repr(STATE), repr(DurableState())}
