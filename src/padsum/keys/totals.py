"""A hospital's totals of key that entered no pad, which outlive its restarts and the leader's."""

import asyncio
import contextlib
import copy
import logging
from pathlib import Path

import msgspec

from padsum.storage import decode_with_checksum, encode_with_checksum, write_durably

FILE_NAME = "expired-key.json"
FORMAT_VERSION = 1
# A crash loses at most this much of a total that the status shows as a lower bound.
STORE_INTERVAL_S = 60.0

logger = logging.getLogger(__name__)


class KeyTotals(msgspec.Struct):
    """Each key counts at one end of its link: buffered key at the end that drew it."""

    format_version: int = FORMAT_VERSION
    expired_bytes: int = 0
    # Key that was drawn for the buffers, and has neither entered a pad nor expired. What the buffers do not hold of it
    # is discarded, for whatever cause, so no path that destroys key needs a counter. A restart empties the buffers.
    unused_bytes: int = 0


class KeyTotalsFile:
    """The totals are advisory, so an unreadable file counts as 0."""

    def __init__(self, data_directory: Path) -> None:
        self._path, self._stored = data_directory / FILE_NAME, KeyTotals()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            stored = decode_with_checksum(self._path.read_bytes(), KeyTotals, msgspec.json)
            if stored.format_version == FORMAT_VERSION:
                self._stored = stored
        self.totals = copy.copy(self._stored)

    async def run(self) -> None:
        """Store the totals periodically, and when cancelled."""
        try:
            while True:
                await asyncio.sleep(STORE_INTERVAL_S)
                await asyncio.to_thread(self._store_totals)
        finally:
            self._store_totals()

    def _store_totals(self) -> None:
        if (totals := copy.copy(self.totals)) != self._stored:
            try:
                write_durably(self._path, encode_with_checksum(totals, msgspec.json))
                self._stored = totals
            except OSError as error:
                logger.warning("cannot store the totals of expired and discarded key: %s", error)
