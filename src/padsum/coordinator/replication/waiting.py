"""Waiting for changes of state."""

import asyncio
import contextlib
from collections.abc import Callable


class Notifier:
    """Wakes all current waiters. Unlike asyncio.Condition it has no lock, so `notify` is not a coroutine."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_s: float | None = None) -> None:
        """Return after the next `notify`, or after `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._event.wait()

    async def wait_until(self, condition: Callable[[], object]) -> None:
        while not condition():
            await self._event.wait()
