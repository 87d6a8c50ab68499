"""Lets the rounds that use a key server's links finish before it stops (journal/decisions/failed-links.md)."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from padsum.clock import get_monotonic_time
from padsum.key_server.copies import CopyStore

# Covers a report's way to the leader, and a plan that left the leader just before it.
QUIET_PERIOD_S = 1.5
# Below systemd's default TimeoutStopSec of 90 s.
DRAIN_TIMEOUT_S = 60.0
POLL_INTERVAL_S = 0.05


class Drain:
    """While `is_active`, the server reports no stock, and still delivers key."""

    def __init__(self, copies: CopyStore) -> None:
        self.is_active = False
        self._copies = copies
        self._socket_counts: Counter[int] = Counter()
        # The hospitals whose last stock reply showed key.
        self._reporter_ids: set[int] = set()
        self._used_at = -math.inf

    @contextmanager
    def track_socket(self, hospital_id: int) -> Iterator[None]:
        self._socket_counts[hospital_id] += 1
        try:
            yield
        finally:
            self._socket_counts[hospital_id] -= 1

    def record_stock_call(self, hospital_id: int) -> None:
        if not self.is_active:
            self._reporter_ids.add(hospital_id)
        elif hospital_id in self._reporter_ids:
            self._reporter_ids.remove(hospital_id)
            self.record_draw()

    def record_draw(self) -> None:
        self._used_at = get_monotonic_time()

    async def wait_until_unused(self, clock: Callable[[], float]) -> None:
        """Return once no connected hospital can still need key from this server, or after DRAIN_TIMEOUT_S."""
        self.is_active = True
        deadline = get_monotonic_time() + DRAIN_TIMEOUT_S
        while (now := get_monotonic_time()) < deadline and (connected_ids := (+self._socket_counts).keys()):
            self._copies.void_overdue(clock())
            is_awaited = self._reporter_ids & connected_ids or any(map(self._copies.has_copies, connected_ids))
            if not is_awaited and now >= self._used_at + QUIET_PERIOD_S:
                return
            await asyncio.sleep(POLL_INTERVAL_S)
