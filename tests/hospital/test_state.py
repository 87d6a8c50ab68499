import msgspec
import pytest

from padsum.errors import PadsumError
from padsum.hospital.state import STATE_FILE_NAME, StateWriter, read_state
from padsum.protocol.hospital.effects import DurableState
from padsum.protocol.log import ModelVersion
from tests.support.sites import iterate_bit_flips

STATE = DurableState({"a1": ModelVersion(7, 21, bytes(32))})


def test_state_is_read_back(tmp_path):
    assert read_state(tmp_path) == DurableState()
    StateWriter(tmp_path).write_state(STATE)
    assert read_state(tmp_path) == STATE


def test_truncated_file_counts_as_an_empty_disk(tmp_path):
    StateWriter(tmp_path).write_state(STATE)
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
    StateWriter(tmp_path).write_state(STATE)
    states = {repr(read_state(tmp_path)) for _ in iterate_bit_flips(tmp_path / STATE_FILE_NAME)}
    assert states == {repr(STATE), repr(DurableState())}


def test_version_of_one_of_many_jobs_is_appended_and_damage_gives_an_older_one(tmp_path):
    writer, versions = StateWriter(tmp_path), {f"{key:x}": ModelVersion(key, key, bytes(32)) for key in range(200)}
    writer.write_state(DurableState(versions))
    snapshot = (tmp_path / STATE_FILE_NAME).read_bytes()
    writer.write_state(state := DurableState(versions | {"7": ModelVersion(300, 300, bytes(32))}))
    assert ((tmp_path / STATE_FILE_NAME).read_bytes(), read_state(tmp_path)) == (snapshot, state)
    for _ in iterate_bit_flips(tmp_path / f"{STATE_FILE_NAME}.journal"):
        assert read_state(tmp_path).versions in (versions, state.versions)
