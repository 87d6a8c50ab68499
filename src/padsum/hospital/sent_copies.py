"""The copies of the record of sent data, one in each data set. They have the records that a restored bundle lacks.

A copy is a prefix of the record. It is written in the background, so it may lack the last COPY_INTERVAL_S.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import os
import shutil
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final

from msgspec.structs import astuple

from padsum.config.nodes import HospitalConfig
from padsum.errors import PadsumError
from padsum.hospital.ledger_copies import list_copy_directories
from padsum.hospital.sent_log import (
    SENT_LOG_FILE_NAME,
    SentRecord,
    SentTotals,
    append_record,
    build_gap_record,
    iterate_file_records,
    iterate_records,
    read_totals,
)
from padsum.storage import append_durably, create_directory, path_exists, write_durably

COPY_INTERVAL_S: Final = 10.0
# A copy leaves this much of its volume to the privacy ledger, without whose copy no job reads the data set.
RESERVED_BYTES: Final = 64 * 10**6
# Each line has a time, a digest and the totals so far, so a few lines identify all before them.
_COMPARED_BYTES: Final = 4096
_CHUNK_BYTES: Final = 2**22

# The time, kind, round ID and digest.
_RecordKey = tuple[float, str, int, str]

logger = logging.getLogger(__name__)


def list_copy_paths(config: HospitalConfig) -> list[Path]:
    name = f"{config.federation_key.hex()[:16]}-hospital-{config.hospital_id}.sent"
    return [directory / name for directory in list_copy_directories(config)]


def find_missing_records(config: HospitalConfig) -> list[SentRecord]:
    """Return the records that only a copy has, and after them a "gap". An unreadable copy is logged and skipped."""
    records: dict[_RecordKey, SentRecord] = {}
    for path in list_copy_paths(config):
        try:
            records |= _read_missing_records(config.data_directory, path)
        except (OSError, PadsumError) as error:
            logger.error("cannot read the copy of the record of sent data in %s: %s", path, error)
    if not (missing := list(records.values())):
        return []
    all_records = itertools.chain(filter(None, iterate_records(config.data_directory)), missing)
    totals = _merge_totals(all_records, [read_totals(config.data_directory), missing[-1].totals])
    return [*missing, build_gap_record(totals, missing[-1].wall_time)]


def iterate_all_records(config: HospitalConfig) -> Iterator[SentRecord | None]:
    """Like `iterate_records`, with those that the daemon has yet to restore."""
    missing = find_missing_records(config)
    yield from iterate_records(config.data_directory)
    yield from missing


def restore_records(config: HospitalConfig) -> None:
    """Call this before anything is recorded. After a failure, the copy keeps the rest."""
    try:
        if missing := find_missing_records(config):
            logger.warning("%s is an old copy; restoring %d later records", SENT_LOG_FILE_NAME, len(missing) - 1)
            append_record(config.data_directory, *missing)
    except OSError as error:
        logger.error("cannot restore the record of sent data: %s", error)


class RecordCopier:
    def __init__(self, config: HospitalConfig) -> None:
        self._config = config
        self._lock = threading.Lock()
        self._problems: dict[Path, str] = {}
        # These have records that the bundle lacks, as in a data set that was mounted late. They await the next start.
        self._later_paths: set[Path] = set()

    async def run(self) -> None:
        """Run until cancelled. The daemon calls `store_copies` once more, after it has stored its own files."""
        while True:
            await asyncio.sleep(COPY_INTERVAL_S)
            await asyncio.to_thread(self.store_copies)

    def store_copies(self) -> None:
        with self._lock, contextlib.suppress(PadsumError):
            for path in set(list_copy_paths(self._config)) - self._later_paths:
                try:
                    self._store_copy(path)
                    self._problems.pop(path, None)
                except (OSError, PadsumError) as error:
                    if self._problems.get(path) != str(error):
                        logger.error("cannot copy the record of sent data to %s: %s", path, error)
                    self._problems[path] = str(error)

    def _store_copy(self, path: Path) -> None:
        source_path = self._config.data_directory / SENT_LOG_FILE_NAME
        # A missing data set may be a volume that is not mounted.
        if not path_exists(source_path) or not path.parent.parent.is_dir():
            return
        if not _is_prefix(path, source_path) and _read_missing_records(source_path.parent, path):
            self._later_paths.add(path)
            return
        if not path_exists(path) or not _is_prefix(path, source_path):
            _check_free_space(path.parent.parent, 0)
            create_directory(path.parent)
            write_durably(path, b"")
        with source_path.open("rb") as source:
            offset = source.seek(path.stat().st_size)
            while chunk := source.read(_CHUNK_BYTES):
                _check_free_space(path.parent, len(chunk))
                # A record that a power failure removes from the bundle would look like one of a later run.
                os.fdatasync(source.fileno())
                append_durably(path, offset, chunk)
                offset += len(chunk)
                if len(chunk) < _CHUNK_BYTES:
                    return


def _check_free_space(directory: Path, size_bytes: int) -> None:
    if shutil.disk_usage(directory).free < RESERVED_BYTES + size_bytes:
        raise OSError(errno.ENOSPC, f"the volume's last {RESERVED_BYTES} bytes are reserved for the privacy ledger")


def _merge_totals(records: Iterable[SentRecord], known_totals: list[SentTotals]) -> SentTotals:
    """Count `records`, which two runs may have continued from one backup. `known_totals` also cover damaged lines."""
    update_ids, saved_ids, update_bytes, sent_bytes = set[int](), set[int](), 0, 0
    for record in records:
        if record.kind in ("update", "saved"):
            update_ids.add(record.round_id)
        if record.kind == "saved":
            saved_ids.add(record.round_id)
        update_bytes += record.size_bytes * (record.kind != "share")
        sent_bytes += record.size_bytes
    counted = SentTotals(
        len(update_ids), len(saved_ids), update_bytes, sent_bytes, max(update_ids, default=0), max(saved_ids, default=0)
    )
    return SentTotals(*map(max, *map(astuple, (counted, *known_totals))))


def _is_prefix(copy_path: Path, source_path: Path) -> bool:
    if not path_exists(copy_path):
        return True
    with copy_path.open("rb") as copy:
        offset = copy.seek(max(copy.seek(0, os.SEEK_END) - _COMPARED_BYTES, 0))
        tail = copy.read(_COMPARED_BYTES)
    if not path_exists(source_path):
        return not tail
    with source_path.open("rb") as source:
        source.seek(offset)
        return source.read(len(tail)) == tail


def _read_missing_records(data_directory: Path, copy_path: Path) -> dict[_RecordKey, SentRecord]:
    if _is_prefix(copy_path, data_directory / SENT_LOG_FILE_NAME):
        return {}
    keys = {_get_key(record) for record in iterate_records(data_directory) if record}
    return {key: item for item in iterate_file_records(copy_path) if item and (key := _get_key(item)) not in keys}


def _get_key(record: SentRecord) -> _RecordKey:
    """A restored bundle may have recorded a saved round again, at a later time."""
    return record.wall_time * (record.kind != "saved"), record.kind, record.round_id, record.sha256
