"""A hospital's data directory: its durable model versions and its latest roster."""

import logging
from base64 import b64decode, b64encode
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from padsum.config.nodes import ROSTER_FILE_NAME
from padsum.errors import check_format_version
from padsum.journaled_file import FileAppender, JournaledFile, get_journal_path, read_journal
from padsum.legacy.log_state import upgrade_hospital_state
from padsum.protocol.hospital.effects import DurableState
from padsum.protocol.roster import SignedRoster
from padsum.storage import (
    FileWriter,
    append_durably,
    decode_with_checksum,
    encode_with_checksum,
    read_if_exists,
    write_durably,
)

STATE_FORMAT_VERSION = 2
STATE_FILE_NAME = "version.msgpack"

logger = logging.getLogger(__name__)


class _StateFile(msgspec.Struct):
    format_version: int
    state: msgspec.Raw
    # Only in format 1.
    witness: msgspec.Raw = msgspec.Raw()


def read_state(data_directory: Path) -> DurableState:
    """A missing or damaged file is the same as an empty or old disk, which the protocol tolerates."""
    lines = read_journal(path := data_directory / STATE_FILE_NAME)
    snapshot = DurableState() if (data := read_if_exists(path)) is None else _decode_state(path, lambda: data)
    states = [snapshot, *(_decode_state(get_journal_path(path), partial(b64decode, line)) for line in lines)]
    versions = sorted((item for state in states for item in state.versions.items()), key=lambda item: item[1].position)
    witnesses = (state.witness for state in states if state.witness is not None)
    return DurableState(dict(versions), max(witnesses, key=lambda entry: (entry.term, entry.index), default=None))


def _decode_state(path: Path, get_data: Callable[[], bytes]) -> DurableState:
    try:
        file = decode_with_checksum(get_data(), _StateFile, msgspec.msgpack)
        if file.format_version == 1:
            return msgspec.msgpack.decode(upgrade_hospital_state(file.state, file.witness), type=DurableState)
        check_format_version(path, file.format_version, STATE_FORMAT_VERSION)
        return msgspec.msgpack.decode(file.state, type=DurableState)
    except (msgspec.DecodeError, ValueError) as error:
        logger.error("%s is damaged, so the leader must confirm the current version: %s", path, error)
        return DurableState()


def _encode_state(state: DurableState) -> bytes:
    return encode_with_checksum({"format_version": STATE_FORMAT_VERSION, "state": state}, msgspec.msgpack)


class StateWriter:
    """Writes only the versions that have changed. No version may precede an earlier call's, and no calls overlap."""

    def __init__(
        self, data_directory: Path, write_file: FileWriter = write_durably, append_file: FileAppender = append_durably
    ) -> None:
        self._file = JournaledFile(data_directory / STATE_FILE_NAME, write_file, append_file)
        self._stored = DurableState()

    def write_state(self, state: DurableState) -> None:
        stored = self._stored.versions
        changed = {job_id: version for job_id, version in state.versions.items() if version is not stored.get(job_id)}
        line = b64encode(_encode_state(DurableState(changed, state.witness)))
        self._file.write_change(line, partial(_encode_state, state))
        self._stored = state


def write_roster(data_directory: Path, signed_roster: SignedRoster, write_file: FileWriter = write_durably) -> None:
    write_file(data_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
