"""A hospital's data directory: its durable model versions and its latest roster."""

import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from padsum.config.nodes import ROSTER_FILE_NAME
from padsum.errors import check_format_version
from padsum.legacy.log_state import upgrade_hospital_state
from padsum.protocol.hospital.effects import DurableState
from padsum.protocol.roster import SignedRoster
from padsum.storage import decode_with_checksum, encode_with_checksum, read_if_exists, write_durably

STATE_FORMAT_VERSION = 2
STATE_FILE_NAME = "version.msgpack"

FileWriter = Callable[[Path, bytes], None]

logger = logging.getLogger(__name__)


class _StateFile(msgspec.Struct):
    format_version: int
    state: msgspec.Raw
    # Only in format 1.
    witness: msgspec.Raw = msgspec.Raw()


def read_state(data_directory: Path) -> DurableState:
    """A missing or damaged file is the same as an empty disk, which the protocol tolerates."""
    if (data := read_if_exists(path := data_directory / STATE_FILE_NAME)) is None:
        return DurableState()
    try:
        file = decode_with_checksum(data, _StateFile, msgspec.msgpack)
        if file.format_version == 1:
            return msgspec.msgpack.decode(upgrade_hospital_state(file.state, file.witness), type=DurableState)
        check_format_version(path, file.format_version, STATE_FORMAT_VERSION)
        return msgspec.msgpack.decode(file.state, type=DurableState)
    except (msgspec.DecodeError, ValueError) as error:
        logger.error("%s is damaged, so the leader must confirm the current version: %s", path, error)
        return DurableState()


def write_state(data_directory: Path, state: DurableState, write_file: FileWriter = write_durably) -> None:
    content = {"format_version": STATE_FORMAT_VERSION, "state": state}
    write_file(data_directory / STATE_FILE_NAME, encode_with_checksum(content, msgspec.msgpack))


def write_roster(data_directory: Path, signed_roster: SignedRoster, write_file: FileWriter = write_durably) -> None:
    write_file(data_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
