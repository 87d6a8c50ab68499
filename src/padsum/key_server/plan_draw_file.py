"""Keeps a key server's record of draws over its restarts.

No draw awaits an fsync. The file therefore counts as complete only until the machine's next boot, unless it was closed.
"""

import logging
import math
import os
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from padsum.storage import TEMPORARY_PREFIX, TEMPORARY_SUFFIX, write_durably

PLAN_DRAWS_FILE_NAME = "plan-draws.jsonl"
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

logger = logging.getLogger(__name__)


class DrawRecord(NamedTuple):
    sender_id: int
    plan_hash: bytes
    # Bit i stands for the link to hospital i, in little-endian order.
    peer_mask: bytes
    retention_s: float


class _Header(msgspec.Struct):
    format_version: Literal[1]
    # None in a closed file.
    boot_id: str | None
    # No draw of this time before the header's write is missing. None stands for all time.
    complete_s: float | None


def _read_boot_id() -> str:
    try:
        return BOOT_ID_PATH.read_text().strip()
    except OSError:
        return str(uuid.uuid4())


class PlanDrawFile:
    """A header and one line per draw. A file that cannot be extended is emptied, which needs no free space."""

    def __init__(self, data_directory: Path) -> None:
        self.record_count = 0
        # A file is current while it has every draw, and misleading while a restart would wrongly take it for that.
        self.state: Literal["current", "empty", "misleading"] = "misleading"
        self._path = data_directory / PLAN_DRAWS_FILE_NAME
        self._boot_id = _read_boot_id()
        self._has_logged_error = False

    def read_records(self) -> tuple[list[DrawRecord], float]:
        """Return the draws, and for how many seconds before this call none is missing."""
        try:
            first_line, _, lines = self._path.read_bytes().partition(b"\n")
            header = msgspec.json.decode(first_line, type=_Header)
            records = msgspec.json.Decoder(DrawRecord).decode_lines(lines)
        except FileNotFoundError:
            return [], math.inf
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return [], 0.0
        if header.boot_id not in (None, self._boot_id):
            return [], 0.0
        return records, math.inf if header.complete_s is None else header.complete_s

    def write_records(
        self, records: Iterable[DrawRecord], complete_s: float, *, is_durable: bool = False, is_closed: bool = False
    ) -> None:
        """The first write must be durable, or a power loss could bring back the previous process's closed file."""
        header = _Header(1, None if is_closed else self._boot_id, None if complete_s == math.inf else complete_s)
        items = [header, *records]
        content = msgspec.json.Encoder().encode_lines(items)
        try:
            if is_durable:
                write_durably(self._path, content)
            else:
                temporary_path = self._path.with_name(f"{TEMPORARY_PREFIX}{self._path.name}{TEMPORARY_SUFFIX}")
                temporary_path.write_bytes(content)
                temporary_path.replace(self._path)
        except OSError as error:
            if self.state != "current":
                self._invalidate_file(error)
        else:
            self.state, self.record_count, self._has_logged_error = "current", len(items) - 1, False

    def append_record(self, record: DrawRecord) -> None:
        if self.state == "current":
            try:
                with open(os.open(self._path, os.O_WRONLY | os.O_APPEND), "ab") as file:
                    file.write(msgspec.json.encode(record) + b"\n")
                self.record_count += 1
            except OSError as error:
                self.state = "misleading"
                self._invalidate_file(error)

    def _invalidate_file(self, cause: OSError) -> None:
        if self.state == "misleading":
            try:
                with self._path.open("wb") as file:
                    os.fsync(file.fileno())
                self.state = "empty"
            except OSError as error:
                cause = error
        if not self._has_logged_error:
            self._has_logged_error = True
            result = "the next start delays the rounds" if self.state == "empty" else "no round gets key"
            logger.error("cannot write %s, so %s: %s", self._path, result, cause)
