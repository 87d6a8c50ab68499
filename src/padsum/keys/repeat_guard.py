"""Refuses the key of a device that repeats deliveries, until all key that an earlier process received has expired.

`SeenKeyIds` is complete only for the running process: a lost or restored data directory looks like an intact one. See
journal/standard-only-devices.md.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Literal

from padsum.clock import get_monotonic_time

DeliveryCall = Literal["enc_keys", "dec_keys"]


class RepeatGuard:
    """Applies for `duration_s` from its creation. The device must deliver no key that is older than `duration_s`."""

    def __init__(self, duration_s: float) -> None:
        self._ends_at = get_monotonic_time() + duration_s
        self._has_repeated = False
        self._passed_calls: set[DeliveryCall] = set()
        self._lock = asyncio.Lock()

    def record_repeat(self) -> None:
        self._has_repeated = True

    def get_refusal_s(self, requested_at: float) -> float:
        """Return for how long from `requested_at` the device's key is refused, or 0 if it is not."""
        return max(self._ends_at - requested_at, 0.0) if self._has_repeated else 0.0

    def needs_test(self, call: DeliveryCall, now: float) -> bool:
        return now < self._ends_at and not self._has_repeated and call not in self._passed_calls

    async def check_call(
        self, call: DeliveryCall, requested_at: float, detect_repeat: Callable[[], Awaitable[bool | None]]
    ) -> bool:
        """Return whether key from `call` is usable. Run `detect_repeat` until it has once given a result, not None."""
        if requested_at >= self._ends_at:
            return True
        async with self._lock:
            if self.needs_test(call, requested_at):
                is_repeated = await detect_repeat()
                if is_repeated:
                    self.record_repeat()
                elif is_repeated is not None:
                    self._passed_calls.add(call)
        return not self._has_repeated and call in self._passed_calls
