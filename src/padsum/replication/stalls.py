"""Ends a remote caller's query that waits for a hung disk. The connection's keepalives would hide that wait."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from padsum.replication.errors import DiskStalledError

STALL_CHECK_INTERVAL_S = 1.0


async def run_unless_stalled(query: Coroutine[Any, Any, object], find_stall: Callable[[], str | None]) -> object:
    """Raise DiskStalledError once `find_stall` returns a reason. `query` is then cancelled, but not awaited."""
    task = asyncio.create_task(query)
    try:
        while True:
            await asyncio.wait([task], timeout=STALL_CHECK_INTERVAL_S)
            if task.done():
                return task.result()
            if (reason := find_stall()) is not None:
                raise DiskStalledError(reason)
    finally:
        task.cancel()
