"""Refuses a device's key while an earlier process of this hospital may have received the same key.

Only the running process knows all of its key: a lost or restored data directory looks like an intact one, and a
restored device may give old key new IDs. See journal/bugs/device-restore-key-reuse.md.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Literal

from padsum.clock import get_monotonic_time

DeliveryCall = Literal["enc_keys", "dec_keys"]

# A link waits this long for the test on another link, which may be rate-limited, and then runs its own.
TEST_TIMEOUT_S = 5.0


class RepeatGuard:
    """Both times count from the guard's creation.

    After `max_key_age_s`, the device delivers no key that existed before. A device that is seen to repeat deliveries
    is refused for the whole `lifetime_s`.
    """

    def __init__(self, max_key_age_s: float = 0.0, lifetime_s: float = 0.0) -> None:
        now = get_monotonic_time()
        self._wait_ends_at, self._ends_at = now + max_key_age_s, now + lifetime_s
        self._has_repeated = False
        self._passed_calls: set[DeliveryCall] = set()
        self._lock = asyncio.Lock()

    def record_repeat(self) -> None:
        self._has_repeated = True

    def get_wait_s(self, now: float) -> float:
        """Return for how long no key may be requested."""
        return max(self._wait_ends_at - now, 0.0)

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
        async with contextlib.AsyncExitStack() as stack:
            if self.needs_test(call, requested_at):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(TEST_TIMEOUT_S):
                        await stack.enter_async_context(self._lock)
            if self.needs_test(call, requested_at):
                is_repeated = await detect_repeat()
                if is_repeated:
                    self.record_repeat()
                elif is_repeated is not None:
                    self._passed_calls.add(call)
        return not self._has_repeated and call in self._passed_calls
