"""Writes a hospital's state in a thread, so that a slow disk delays only the messages that depend on it."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable
from pathlib import Path

from padsum.clock import get_monotonic_time
from padsum.hospital.state import StateWriter, write_roster
from padsum.journaled_file import FileAppender
from padsum.protocol.hospital.effects import DurableState, Effect, Persist
from padsum.protocol.roster import SignedRoster
from padsum.storage import HUNG_WRITE_S, FileWriter

logger = logging.getLogger(__name__)


class DiskWriter:
    """A later state replaces an earlier one, so all that arrive during one write share the next."""

    def __init__(
        self,
        data_directory: Path,
        write_file: FileWriter,
        append_file: FileAppender,
        execute_effects: Callable[[Iterable[Effect]], None],
    ) -> None:
        # Set once the write of the latest state has ended. A disk on which it has failed counts as an old one.
        self.write_ended = asyncio.Event()
        self.write_ended.set()
        self._data_directory = data_directory
        self._write_file = write_file
        self._state_writer = StateWriter(data_directory, write_file, append_file)
        self._execute_effects = execute_effects
        self._state: DurableState | None = None
        self._dependents: list[Effect] = []
        self._signed_roster: SignedRoster | None = None
        self._has_work = asyncio.Event()
        self._write_started_at = math.inf

    @property
    def write_duration_s(self) -> float:
        """How long the write in progress has taken, or 0."""
        return max(get_monotonic_time() - self._write_started_at, 0.0)

    @property
    def is_hung(self) -> bool:
        return self.write_duration_s >= HUNG_WRITE_S

    def persist_state(self, effect: Persist) -> None:
        if self._state is None:
            self.write_ended = asyncio.Event()
        self._state = effect.state
        self._dependents += effect.dependents
        self._has_work.set()

    def store_roster(self, signed_roster: SignedRoster) -> None:
        self._signed_roster = signed_roster
        self._has_work.set()

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            signed_roster, state, dependents = self._signed_roster, self._state, self._dependents
            self._signed_roster, self._state, self._dependents = None, None, []
            write_ended, self._write_started_at = self.write_ended, get_monotonic_time()
            if signed_roster is not None:
                try:
                    await asyncio.to_thread(write_roster, self._data_directory, signed_roster, self._write_file)
                except OSError as error:
                    logger.warning("cannot store the roster; the leader delivers it again after a restart: %s", error)
            if state is not None:
                try:
                    await asyncio.to_thread(self._state_writer.write_state, state)
                except OSError as error:
                    logger.error("cannot write to the data directory, so nothing is confirmed or shown: %s", error)
                else:
                    self._execute_effects(dependents)
                write_ended.set()
            self._write_started_at = math.inf
