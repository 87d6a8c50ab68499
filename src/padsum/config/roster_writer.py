"""Writes a server's roster file in a thread, so that a hung disk does not block the event loop."""

import asyncio
import logging
from pathlib import Path

import msgspec

from padsum.config.nodes import ROSTER_FILE_NAME
from padsum.errors import PadsumError
from padsum.protocol.roster import SignedRoster
from padsum.storage import FileWriter, write_durably

logger = logging.getLogger(__name__)


class RosterWriteError(PadsumError):
    """A roster applies, but a restart would forget it."""


class RosterWriter:
    """Runs one write at a time, so an earlier roster never replaces a later one. `stored` needs no write."""

    def __init__(
        self, data_directory: Path, stored: SignedRoster | None = None, write_file: FileWriter = write_durably
    ) -> None:
        self._path = data_directory / ROSTER_FILE_NAME
        self._write_file = write_file
        self._stored = self._failed = stored
        self._error: OSError | None = None
        self._pending: SignedRoster | None = None
        self._task: asyncio.Task[None] | None = None

    def schedule_write(self, signed_roster: SignedRoster) -> None:
        """Replace the pending roster. After a failed write, another call with the same `signed_roster` retries it."""
        if self._task is not None and not self._task.done():
            self._pending = signed_roster
        elif signed_roster is not self._stored:
            self._pending, self._task = signed_roster, asyncio.create_task(self._write_pending())

    async def wait_for_writes(self) -> None:
        """Return once the scheduled writes have succeeded or failed. Cancelling this call cancels no write."""
        if self._task is not None and not self._task.done():
            await asyncio.wait([self._task])

    async def confirm_write(self, signed_roster: SignedRoster) -> None:
        """Return once `signed_roster` or a later one is on disk. Raise RosterWriteError if that write fails."""
        self.schedule_write(signed_roster)
        await self.wait_for_writes()
        if self._error is not None:
            raise RosterWriteError(f"roster version={signed_roster.roster.version} is not stored: {self._error}")

    async def _write_pending(self) -> None:
        while (signed_roster := self._pending) is not None and signed_roster is not self._stored:
            self._pending = None
            try:
                await asyncio.to_thread(self._write_file, self._path, msgspec.json.encode(signed_roster))
                self._stored, self._error = signed_roster, None
            except OSError as error:
                self._error = error
                if signed_roster is not self._failed:
                    self._failed = signed_roster
                    logger.error("cannot store roster version=%d: %s", signed_roster.roster.version, error)
