"""A value that all viewers share, and that is built only on request."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from padsum.clock import get_monotonic_time

Value = TypeVar("Value")
# Viewers of this many different jobs each keep their cached values.
MAX_VIEWED_JOB_COUNT = 16


class CachedValue(Generic[Value]):
    def __init__(self, build_value: Callable[[], Awaitable[Value]]) -> None:
        self._build_value = build_value
        self._lock = asyncio.Lock()
        self._entry: tuple[float, Value] | None = None

    async def get_value(self, max_age_s: float) -> Value:
        """Return a value whose build started at most `max_age_s` before this call."""
        min_started_at = get_monotonic_time() - max_age_s
        async with self._lock:
            if self._entry is None or self._entry[0] < min_started_at:
                self._entry = get_monotonic_time(), await self._build_value()
            return self._entry[1]
