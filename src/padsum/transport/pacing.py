"""Flow control for large messages, so that they delay neither urgent frames nor the servers' own transfers.

Routers, proxies and kernels queue megabytes of a connection, and nothing overtakes bytes that have left the process.
So a sender keeps only a window of a large message in flight. A narrow link is shared equally by its connections, which
would give a partial sum a fraction of it beside dozens of uploads. So hospitals' transfers pause for those of servers.
journal/data-path.md has what each of the two gains.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.transport.framing import CHUNK_BYTES

MIN_WINDOW_BYTES = 2 * CHUNK_BYTES
MAX_WINDOW_BYTES = 2**26
# The window grows while a round trip takes at most twice the shortest one plus this.
QUEUE_DELAY_S = 0.03
RATE_INTERVAL_S = 0.25
# A server's transfer has precedence for this multiple of the time that it would take at the peak rate. So a slow
# server cannot stop the hospitals for long.
PRECEDENCE_FACTOR = 3


class SendWindow:
    """Each marker that the peer returns confirms the bytes sent before it."""

    def __init__(self) -> None:
        self.size_bytes = MIN_WINDOW_BYTES
        self.in_flight_bytes = 0
        self._markers: deque[tuple[int, float]] = deque()
        self._min_round_trip_s = math.inf

    @property
    def is_full(self) -> bool:
        return self.in_flight_bytes >= self.size_bytes

    def record_marker(self, size_bytes: int, now: float) -> None:
        self._markers.append((size_bytes, now))
        self.in_flight_bytes += size_bytes

    def confirm_marker(self, now: float) -> int:
        """Return the confirmed bytes. The window doubles or halves once per round trip."""
        size_bytes, sent_at = self._markers.popleft() if self._markers else (0, -math.inf)
        self._min_round_trip_s = min(self._min_round_trip_s, now - sent_at)
        if now - sent_at > 2 * self._min_round_trip_s + QUEUE_DELAY_S:
            self.size_bytes = max(self.size_bytes - size_bytes // 2, MIN_WINDOW_BYTES)
        elif self.is_full:
            self.size_bytes = min(self.size_bytes + size_bytes, MAX_WINDOW_BYTES)
        self.in_flight_bytes -= size_bytes
        return size_bytes


class Precedence:
    """One direction of a process's network link."""

    def __init__(self) -> None:
        self._peak_bytes_per_s = 0.0
        self._sampled_at, self._sampled_bytes = -math.inf, 0
        # By the connection of each server's transfer: the timer that ends its precedence, or None after that.
        self._transfers: dict[object, asyncio.TimerHandle | None] = {}
        self._resumers: dict[Callable[[], None], None] = {}

    def record_bytes(self, size_bytes: int) -> None:
        now = get_monotonic_time()
        self._sampled_bytes += size_bytes
        if now >= self._sampled_at + RATE_INTERVAL_S:
            self._peak_bytes_per_s = max(self._peak_bytes_per_s, self._sampled_bytes / (now - self._sampled_at))
            self._sampled_at, self._sampled_bytes = now, 0

    def start_transfer(self, key: object, size_bytes: int) -> None:
        """A repetition has no effect until `end_transfer`."""
        if key not in self._transfers and self._peak_bytes_per_s:
            # Concurrent transfers share the link.
            duration_s = PRECEDENCE_FACTOR * size_bytes / self._peak_bytes_per_s * (1 + len(self._transfers))
            self._transfers[key] = asyncio.get_running_loop().call_later(duration_s, self._expire_transfer, key)

    def end_transfer(self, key: object) -> None:
        if (timer := self._transfers.pop(key, None)) is not None:
            timer.cancel()
            self._resume_hospitals()

    def defer_hospital(self, resume: Callable[[], None]) -> bool:
        """Return whether a hospital's transfer must pause. If so, `resume` is called when it may go on."""
        if is_paused := any(self._transfers.values()):
            self._resumers[resume] = None
        return is_paused

    def _expire_transfer(self, key: object) -> None:
        self._transfers[key] = None
        self._resume_hospitals()

    def _resume_hospitals(self) -> None:
        if not any(self._transfers.values()):
            resumers, self._resumers = self._resumers, {}
            for resume in resumers:
                resume()


# All connections of a process share its link.
INGRESS, EGRESS = Precedence(), Precedence()
