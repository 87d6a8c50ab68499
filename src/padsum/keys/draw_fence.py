"""Releases buffered pads only once it is known that no other run from a memory snapshot has used the buffers.

Both checks start after the upload's vector and pads are fixed. Two runs from a later snapshot therefore send equal
bytes, and of two runs from an earlier one, only the first passes (docs/memory-snapshots.md).
"""

import asyncio
import logging
import os
from collections.abc import Callable
from pathlib import Path

from padsum.protocol.job_errors import InvariantError
from padsum.storage import create_directory, path_exists, sync_directory

DRAW_COUNTER_FILE_NAME = "draw-counter"
ECHO_NONCE_BYTES = 16

logger = logging.getLogger(__name__)


class DrawCounter:
    """The size of a file that grows by one byte per draw or batch of grants. Only an append is atomic."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / DRAW_COUNTER_FILE_NAME
        self._count = self._path.stat().st_size if path_exists(self._path) else 0
        self._lock = asyncio.Lock()

    async def increment_count(self) -> bool:
        """Return False if the disk fails. Raise InvariantError if another process has drawn since this one's start."""
        async with self._lock:
            try:
                await asyncio.to_thread(self._append_byte)
            except OSError as error:
                logger.error("cannot write %s, so no buffered pad is used or granted: %s", self._path, error)
                return False
            return True

    def _append_byte(self) -> None:
        create_directory(self._path.parent)
        with open(os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600), "ab", buffering=0) as file:
            file.write(b"\n")
            if (count := file.tell()) > self._count + 1:
                raise InvariantError(
                    f"{self._path} has draw_count={count - 1}, but this process knows of {self._count}: it was resumed "
                    "from a memory snapshot, and must restart"
                )
            self._count = count
            os.fsync(file.fileno())
        if count == 1:
            sync_directory(self._path.parent)


class DrawFence:
    """The counter finds a run whose disk has moved on, and the leader's echo one whose connection has."""

    def __init__(self, counter: DrawCounter) -> None:
        self._counter = counter
        self._echoes: dict[bytes, asyncio.Future[bool]] = {}
        self._increments: set[asyncio.Task[bool]] = set()

    async def confirm_draw(self, send_nonce: Callable[[bytes], object], timeout_s: float) -> bool:
        """Return whether the pads may be used. Call this in the session in which they have left the buffers."""
        nonce = os.urandom(ECHO_NONCE_BYTES)
        echo = self._echoes[nonce] = asyncio.get_running_loop().create_future()
        # It outlasts a timeout, so that a hung disk occupies only one thread.
        increment = asyncio.create_task(self._counter.increment_count())
        self._increments.add(increment)
        increment.add_done_callback(self._increments.discard)
        try:
            send_nonce(nonce)
            async with asyncio.timeout(timeout_s):
                return await asyncio.shield(increment) and await echo
        except TimeoutError:
            return False
        finally:
            del self._echoes[nonce]

    async def confirm_grants(self) -> bool:
        """Return whether the grants that are recorded so far may be sent. A snapshot from before them lacks them."""
        return await self._counter.increment_count()

    def handle_echo(self, nonce: bytes) -> None:
        if (echo := self._echoes.get(nonce)) is not None and not echo.done():
            echo.set_result(True)

    def end_session(self) -> None:
        """Fail the draws that await their echo. One in a later session would prove nothing about this one."""
        for echo in self._echoes.values():
            if not echo.done():
                echo.set_result(False)
