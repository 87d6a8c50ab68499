"""A hospital's total of expired key, which outlives its restarts and the leader's."""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec

from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

FILE_NAME = "expired-key.json"
FORMAT_VERSION = 1
# A crash loses at most this much of a total that the status shows as a lower bound.
STORE_INTERVAL_S = 60.0

logger = logging.getLogger(__name__)


class _StoredTotal(msgspec.Struct):
    format_version: int
    expired_bytes: int


class ExpiryTotal:
    """An unreadable file counts as 0."""

    def __init__(self, data_directory: Path) -> None:
        self._path, self.expired_bytes = data_directory / FILE_NAME, 0
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            stored = decode_with_checksum(self._path.read_bytes(), _StoredTotal, msgspec.json)
            self.expired_bytes = max(stored.expired_bytes, 0) if stored.format_version == FORMAT_VERSION else 0
        self._stored_bytes = self.expired_bytes

    async def run(self) -> None:
        """Store the total periodically, and when cancelled."""
        try:
            while True:
                await asyncio.sleep(STORE_INTERVAL_S)
                await asyncio.to_thread(self._store_total)
        finally:
            self._store_total()

    def _store_total(self) -> None:
        if (expired_bytes := self.expired_bytes) != self._stored_bytes:
            try:
                stored = _StoredTotal(FORMAT_VERSION, expired_bytes)
                write_durably(self._path, encode_with_checksum(stored, msgspec.json))
                self._stored_bytes = expired_bytes
            except OSError as error:
                logger.warning("cannot store the total of expired key: %s", error)
