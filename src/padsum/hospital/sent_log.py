"""The permanent record of the masked data that has left a hospital: one JSON array per line, never rotated.

Each line repeats the totals, so the status reads only the end of the file.
"""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from padsum.errors import check_format_version
from padsum.storage import compute_checksum, name_read_errors, path_exists, sync_directory

SENT_LOG_FILE_NAME = "sent.jsonl"
FORMAT_VERSION = 1
MAX_RECORD_BYTES = 300

# A "share" is a holder's response, which unmasks the sum. "saved" sends nothing: the round's sum includes the update.
# At a "gap", records may be missing, because the file was restored from a backup. Release 0.5.0 takes it as damaged.
RecordKind = Literal["update", "resent update", "share", "saved", "gap"]


class SentTotals(msgspec.Struct, array_like=True):
    """`sent_bytes` counts all messages to the coordinators, and `update_bytes` only masked updates."""

    update_count: int = 0
    saved_count: int = 0
    update_bytes: int = 0
    sent_bytes: int = 0
    update_round_id: int = 0
    saved_round_id: int = 0


class _Versioned(msgspec.Struct, array_like=True):
    format_version: int


class SentRecord(_Versioned, array_like=True):
    """Its line has one more element, which releases up to 0.3.0 omit and ignore: the checksum of the others."""

    wall_time: float
    kind: RecordKind
    round_id: int
    job_id: str
    revision: int
    coordinator_id: int
    size_bytes: int
    sha256: str
    totals: SentTotals


def build_gap_record(totals: SentTotals, wall_time: float) -> SentRecord:
    return SentRecord(FORMAT_VERSION, wall_time, "gap", 0, "", 0, 0, 0, "", totals)


def iterate_records(data_directory: Path) -> Iterator[SentRecord | None]:
    """Yield None for a damaged line. A crash during a write leaves one, whose message was never sent."""
    return iterate_file_records(data_directory / SENT_LOG_FILE_NAME)


def iterate_file_records(path: Path) -> Iterator[SentRecord | None]:
    if path_exists(path):
        with name_read_errors(path), path.open("rb") as file:
            yield from (_decode_line(line, path) for line in file if line.strip())


def read_last_records(data_directory: Path, min_count: int = 32) -> list[SentRecord]:
    """Return the intact records of the file's tail, or of the whole file if the tail has none."""
    if path_exists(path := data_directory / SENT_LOG_FILE_NAME):
        with name_read_errors(path), path.open("rb") as file:
            for offset in (max(file.seek(0, os.SEEK_END) - min_count * MAX_RECORD_BYTES, 0), 0):
                file.seek(offset)
                # A line that is cut at `offset` could start at its nested array.
                if records := list(
                    filter(None, (_decode_line(line, path) for line in file.readlines()[bool(offset) :]))
                ):
                    return records
    return []


def read_totals(data_directory: Path) -> SentTotals:
    return records[-1].totals if (records := read_last_records(data_directory)) else SentTotals()


def append_record(data_directory: Path, *records: SentRecord) -> None:
    """They are durable after the next `sync_records`."""
    line = b"".join(map(_encode_line, records))
    descriptor = _open_log(data_directory)
    try:
        size_bytes = os.lseek(descriptor, 0, os.SEEK_END)
        if size_bytes and os.pread(descriptor, 1, size_bytes - 1) != b"\n":
            line = b"\n" + line
        while line:
            line = line[os.write(descriptor, line) :]
    finally:
        os.close(descriptor)


def _open_log(data_directory: Path) -> int:
    """A file object would double the system calls of the five uses in each round."""
    return os.open(f"{data_directory}/{SENT_LOG_FILE_NAME}", os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o666)


def sync_records(data_directory: Path, includes_directory: bool) -> None:
    descriptor = _open_log(data_directory)
    try:
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    if includes_directory:
        sync_directory(data_directory)


def check_writable(data_directory: Path) -> None:
    """Append an empty line, or raise OSError."""
    with open(data_directory / SENT_LOG_FILE_NAME, "ab", buffering=0) as file:
        file.write(b" " * MAX_RECORD_BYTES)
        file.write(b"\n")
        os.fdatasync(file.fileno())


def sync_timestamp(data_directory: Path) -> None:
    """Make the disk do a synchronous write that adds no line, or raise OSError."""
    descriptor = _open_log(data_directory)
    try:
        os.utime(descriptor)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _encode_line(record: SentRecord) -> bytes:
    elements = msgspec.to_builtins(record)
    return msgspec.json.encode([*elements, compute_checksum(elements, msgspec.json)]) + b"\n"


def _decode_line(line: bytes, path: Path) -> SentRecord | None:
    try:
        elements, field_count = msgspec.json.decode(line, type=list), len(SentRecord.__struct_fields__)
        if len(elements) > field_count and elements[-1] != compute_checksum(elements[:-1], msgspec.json):
            return None
        version = msgspec.json.decode(line, type=_Versioned).format_version
        if len(elements) == field_count and version != FORMAT_VERSION:
            # Only releases up to 0.3.0 omit the checksum, so this version is damaged and not a later one.
            return None
        check_format_version(path, version, FORMAT_VERSION)
        return msgspec.json.decode(line, type=SentRecord)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
