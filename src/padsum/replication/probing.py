"""Measures the transfer rate of every replica at the same time, when commits suggest that a link is slow.

Each replica exchanges filler bytes with all its peers and counts all of its traffic meanwhile. A leader whose link
is as fast as the others', but full of hospitals' traffic, so gets the same rate as an idle follower.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.environment import Environment
from padsum.replication.health import SLOWDOWN_FACTOR
from padsum.replication.messages import Echo
from padsum.replication.peers import TRANSFER_IDLE_TIMEOUT_S, Peer, PeerSet
from padsum.tasks import Notifier

PROBE_DURATION_S = 0.75
CHUNK_COUNT = 64
MAX_PENDING_CHUNK_COUNT = 16
# A probe during which the process has run, or waited for a core, for this share of the time measures no link.
MAX_BUSY_SHARE = 0.5
SLOW_PROBE_COUNT = 2
SLOW_LINK_INTERVAL_S = 10.0
# A wait for a commit is unusual if it is this much longer than nine in ten recent ones.
UNUSUAL_WAIT_FACTOR = 1.5
MIN_UNUSUAL_WAIT_S = 0.5
WAIT_SAMPLE_COUNT = 40
# A link that slows down gradually causes no unusual wait.
MAX_UNPROBED_COMMIT_COUNT = 500
# A token bucket limits the probes that find nothing.
MAX_TOKEN_COUNT = 4
TOKEN_INTERVAL_S = 20.0


class ProbeTrigger:
    """Decides when a replica asks for a probe."""

    def __init__(self) -> None:
        self._waits_s: deque[float] = deque([0.0], maxlen=WAIT_SAMPLE_COUNT)
        self._wait_s = self._probed_wait_s = 0.0
        self._commit_index = self._unprobed_count = 0
        self._token_count = float(MAX_TOKEN_COUNT)

    def handle_tick(self, tick_s: float, commit_index: int, is_waiting: bool, is_lagging: bool) -> bool:
        """Return whether to probe now. `is_waiting` is true while a commit is expected."""
        self._token_count = min(self._token_count + tick_s / TOKEN_INTERVAL_S, MAX_TOKEN_COUNT)
        if commit_index != self._commit_index:
            if self._wait_s:
                self._waits_s.append(self._wait_s)
                self._unprobed_count += 1
            self._commit_index, self._wait_s, self._probed_wait_s = commit_index, 0.0, 0.0
        self._wait_s += tick_s * is_waiting
        usual_s = max(sorted(self._waits_s)[len(self._waits_s) * 9 // 10], self._probed_wait_s)
        is_unusual = self._wait_s > max(UNUSUAL_WAIT_FACTOR * usual_s, MIN_UNUSUAL_WAIT_S)
        is_routine = is_lagging or self._unprobed_count >= MAX_UNPROBED_COMMIT_COUNT
        # A routine probe leaves the other tokens to unusual waits.
        if not (is_unusual or is_routine) or self._token_count < (1 if is_unusual else MAX_TOKEN_COUNT):
            return False
        self._token_count -= 1
        self._probed_wait_s, self._unprobed_count = self._wait_s, 0
        return True


class LinkProbe:
    """Any replica starts a probe by raising `number`. `bytes_per_s` is the result of the probe `measured_number`."""

    def __init__(self, peers: PeerSet, environment: Environment, get_traffic: Callable[[], tuple[int, int]]) -> None:
        self.number = self.measured_number = 0
        self.bytes_per_s: float | None = None
        self.is_comparing = False
        self._peers, self._environment, self._get_traffic = peers, environment, get_traffic
        self._slow_count = 0
        self._measured_at = 0.0
        self._changed = Notifier()

    @property
    def is_slow(self) -> bool:
        return self._slow_count >= SLOW_PROBE_COUNT

    def request_probe(self) -> None:
        self.number = max(self.number, self.measured_number + 1)

    def poll(self) -> None:
        """Call after each heartbeat and tick."""
        self.number = max([self.number, *(health.probe_number for health in self._peers.get_health())])
        if self.is_slow and get_monotonic_time() > self._measured_at + SLOW_LINK_INTERVAL_S:
            self.request_probe()
        self._changed.notify()

    async def run(self) -> None:
        while True:
            await self._changed.wait_until(lambda: self.number > self.measured_number)
            number = self.number
            self._peers.broadcast_heartbeat()
            self.bytes_per_s, is_limited = await self._measure_rate()
            self.measured_number, self._measured_at = number, get_monotonic_time()
            self._peers.broadcast_heartbeat()
            self.is_comparing = True
            await self._changed.wait_until(self._is_peer_faster, is_limited * PROBE_DURATION_S / 2)
            self.is_comparing = False
            self._slow_count = self._slow_count + 1 if is_limited and self._is_peer_faster() else 0
            if 0 < self._slow_count < SLOW_PROBE_COUNT:
                self.request_probe()

    def _is_peer_faster(self) -> bool:
        min_rate = SLOWDOWN_FACTOR * (self.bytes_per_s or 0)
        current = [health for health in self._peers.get_health() if health.measured_number >= self.measured_number]
        return any((health.transfer_bytes_per_s or 0) > min_rate for health in current)

    async def _measure_rate(self) -> tuple[float | None, bool]:
        """Return the rate in the busier direction, and whether the link kept the probe from ending early."""
        environment, started_at, start_bytes = self._environment, get_monotonic_time(), self._get_traffic()
        busy_time, replied = environment.get_busy_time(), Notifier()

        def count_bytes() -> int:
            return max(now - start for now, start in zip(self._get_traffic(), start_bytes, strict=True))

        async def exchange_chunks(peer: Peer, pending_count: list[int]) -> None:
            """Each reply adds a concurrent call, so that little is left in the queues of a slow link."""
            with contextlib.suppress(PadsumError):
                while True:
                    await peer.probe.transfer(chunk, bytes, TRANSFER_IDLE_TIMEOUT_S)
                    replied.notify()
                    if pending_count[0] < MAX_PENDING_CHUNK_COUNT:
                        pending_count[0] += 1
                        calls.append(asyncio.create_task(exchange_chunks(peer, pending_count)))

        chunk = Echo(bytes(environment.probe_bytes // CHUNK_COUNT))
        calls = [asyncio.create_task(exchange_chunks(peer, [1])) for peer in self._peers.get_live_peers()]
        try:
            await replied.wait_until(lambda: count_bytes() >= environment.probe_bytes, PROBE_DURATION_S)
        finally:
            for call in calls:
                call.cancel()
        duration_s, is_limited = max(get_monotonic_time() - started_at, 1e-3), count_bytes() < environment.probe_bytes
        is_busy = environment.get_busy_time() - busy_time > MAX_BUSY_SHARE * duration_s
        if is_limited and (is_busy or duration_s > 2 * PROBE_DURATION_S):
            return None, False
        return count_bytes() / duration_s, is_limited
