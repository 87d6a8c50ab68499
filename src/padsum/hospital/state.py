"""A hospital's data directory: its durable model version and its latest roster."""

import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from padsum.config.nodes import ROSTER_FILE_NAME
from padsum.errors import check_format_version
from padsum.protocol.hospital.effects import DurableState
from padsum.protocol.log import Entry
from padsum.protocol.roster import SignedRoster
from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

STATE_FORMAT_VERSION = 1
STATE_FILE_NAME = "version.msgpack"

FileWriter = Callable[[Path, bytes], None]

logger = logging.getLogger(__name__)


class _StateFile(msgspec.Struct):
    format_version: int
    state: msgspec.Raw
    # Outside `state`, so that release 0.2, which cannot decode this entry, still finds the version after a downgrade.
    witness: msgspec.Raw = msgspec.Raw(b"\xc0")


def read_state(data_directory: Path) -> DurableState:
    """A missing or damaged file is the same as an empty disk, which the protocol tolerates."""
    path = data_directory / STATE_FILE_NAME
    try:
        file = decode_with_checksum(path.read_bytes(), _StateFile, msgspec.msgpack)
        check_format_version(path, file.format_version, STATE_FORMAT_VERSION)
        state = msgspec.msgpack.decode(file.state, type=DurableState)
        return DurableState(state.version, msgspec.msgpack.decode(file.witness, type=Entry | None) or state.witness)
    except FileNotFoundError:
        return DurableState()
    except (msgspec.DecodeError, ValueError) as error:
        logger.error("%s is damaged, so the leader must confirm the current version: %s", path, error)
        return DurableState()


def write_state(data_directory: Path, state: DurableState, write_file: FileWriter = write_durably) -> None:
    content = {"format_version": STATE_FORMAT_VERSION, "state": DurableState(state.version), "witness": state.witness}
    write_file(data_directory / STATE_FILE_NAME, encode_with_checksum(content, msgspec.msgpack))


def write_roster(data_directory: Path, signed_roster: SignedRoster, write_file: FileWriter = write_durably) -> None:
    write_file(data_directory / ROSTER_FILE_NAME, msgspec.json.encode(signed_roster))
