"""The time of the latest complete backup. Each coordinator keeps its own copy, so recording it needs no leader."""

import asyncio
import logging
import time
from pathlib import Path
from typing import Literal

import msgspec

from padsum.errors import PadsumError
from padsum.storage import FileWriter, read_if_exists

BACKUP_TIME_FILE_NAME = "backup-time.json"

logger = logging.getLogger(__name__)


class _StoredTime(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    wall_time: float


class BackupTime:
    """`wall_time` is 0 if no backup is known. The file serves only a metric, so its errors stop nothing."""

    def __init__(self, data_directory: Path, write_file: FileWriter) -> None:
        self._path, self._write_file = data_directory / BACKUP_TIME_FILE_NAME, write_file
        self.wall_time = 0.0
        try:
            if (data := read_if_exists(self._path)) is not None:
                self.wall_time = msgspec.json.decode(data, type=_StoredTime).wall_time
        except (msgspec.DecodeError, UnicodeDecodeError, PadsumError) as error:
            logger.warning("ignoring %s until the next backup replaces it: %s", self._path, error)

    async def record_backup(self) -> None:
        self.wall_time = time.time()
        try:
            await asyncio.to_thread(self._write_file, self._path, msgspec.json.encode(_StoredTime(1, self.wall_time)))
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)
