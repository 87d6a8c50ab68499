"""Measures the transfer rate of every replica at the same time, when commits suggest that a link is slow.

Each replica sends filler to all its peers, fetches filler from them, and counts all of its traffic meanwhile. A leader
whose link is as fast as the others', but full of hospitals' traffic, so gets the same rate as an idle follower.
"""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.environment import Environment
from padsum.replication.health import MAX_BUSY_SHARE, SLOWDOWN_FACTOR
from padsum.replication.messages import ExchangeFiller
from padsum.replication.peers import TRANSFER_IDLE_TIMEOUT_S, PeerSet
from padsum.tasks import Notifier
from padsum.transport.rpc import RpcClient

PROBE_DURATION_S = 0.75
# The handshakes and TCP's slow start extend a probe by this many round trips, to at most twice PROBE_DURATION_S.
RAMP_ROUND_TRIP_COUNT = 8
SAMPLE_INTERVAL_S = 0.05
# On a full link, the request for a probe and the peers' results both wait in its queue.
RESULT_TIMEOUT_S = 3.0
CHUNK_COUNT = 64
# The number of concurrent calls on a connection starts low, so that little is left in the queues of a slow link.
MIN_CALL_COUNT = 4
MAX_CALL_COUNT = 16
# Buffers hide when sent bytes pass the link, so those of this period may all be passing during a probe.
SEND_HISTORY_S = 30
SLOW_PROBE_COUNT = 2
SLOW_LINK_INTERVAL_S = 10.0
# A wait for a commit is unusual if it is this much longer than nine in ten recent ones.
UNUSUAL_WAIT_FACTOR = 1.5
MIN_UNUSUAL_WAIT_S = 0.5
WAIT_SAMPLE_COUNT = 40
# A link that slows down gradually causes no unusual wait.
MAX_UNPROBED_COMMIT_COUNT = 500
# A token bucket limits the probes that find nothing.
MAX_TOKEN_COUNT = 5
TOKEN_INTERVAL_S = 20.0

logger = logging.getLogger(__name__)


class CommitWaits:
    """The recent waits for a commit, and the current one."""

    def __init__(self) -> None:
        self.current_s = self.probed_s = 0.0
        self._recent_s: deque[float] = deque([0.0], maxlen=WAIT_SAMPLE_COUNT)

    @property
    def is_unusual(self) -> bool:
        usual_s = max(sorted(self._recent_s)[len(self._recent_s) * 9 // 10], self.probed_s)
        return self.current_s > max(UNUSUAL_WAIT_FACTOR * usual_s, MIN_UNUSUAL_WAIT_S)

    def end_wait(self) -> None:
        if self.current_s:
            self._recent_s.append(self.current_s)
        self.current_s = self.probed_s = 0.0


class ProbeTrigger:
    """Decides when a replica asks for a probe."""

    def __init__(self) -> None:
        # A slow link also delays the start of the next work. Between paced rounds, only the busy time tells.
        self._total_waits, self._busy_waits = CommitWaits(), CommitWaits()
        self._commit_index: int | None = None
        self._unprobed_count = 0
        self._token_count = float(MAX_TOKEN_COUNT)

    def handle_tick(self, tick_s: float, commit_index: int | None, has_work: bool, is_lagging: bool) -> bool:
        """Return whether to probe now. `commit_index` is None unless this replica leads."""
        self._token_count = min(self._token_count + tick_s / TOKEN_INTERVAL_S, MAX_TOKEN_COUNT)
        all_waits = self._total_waits, self._busy_waits
        if commit_index != self._commit_index:
            self._commit_index, self._unprobed_count = commit_index, self._unprobed_count + 1
            for waits in all_waits:
                waits.end_wait()
        self._total_waits.current_s += tick_s * (commit_index is not None)
        self._busy_waits.current_s += tick_s * has_work
        unusual_waits = [waits for waits in all_waits if waits.is_unusual]
        is_first = any(not waits.probed_s for waits in unusual_waits)
        is_routine = is_lagging or self._unprobed_count >= MAX_UNPROBED_COMMIT_COUNT
        # Routine and repeated probes leave most tokens to the first probes of unusual waits.
        if not (unusual_waits or is_routine) or self._token_count < (1 if is_first else MAX_TOKEN_COUNT - 1):
            return False
        self._token_count, self._unprobed_count = self._token_count - 1, 0
        for waits in all_waits:
            waits.probed_s = waits.current_s
        return True


class LinkProbe:
    """Any replica starts a probe by raising `number`. `bytes_per_s` is the result of the probe `measured_number`."""

    def __init__(self, peers: PeerSet, environment: Environment, get_traffic: Callable[[], tuple[int, int]]) -> None:
        self.number = self.measured_number = 0
        self.bytes_per_s: float | None = None
        self.is_comparing = False
        self._peers, self._environment, self._get_traffic = peers, environment, get_traffic
        self._slow_count = 0
        # (time, sent bytes), about once a second.
        self._send_history = deque([(get_monotonic_time(), 0)], maxlen=SEND_HISTORY_S)
        self._measured_at = 0.0
        self._changed = Notifier()

    @property
    def is_slow(self) -> bool:
        return self._slow_count >= SLOW_PROBE_COUNT

    @property
    def is_suspected(self) -> bool:
        return self._slow_count > 0

    def request_probe(self) -> None:
        self.number = max(self.number, self.measured_number + 1)

    def poll(self) -> None:
        """Call after each heartbeat and tick."""
        self.number = max([self.number, *(health.probe_number for health in self._peers.get_health())])
        if self.is_slow and get_monotonic_time() > self._measured_at + SLOW_LINK_INTERVAL_S:
            self.request_probe()
        if get_monotonic_time() >= self._send_history[-1][0] + 1:
            self._send_history.append((get_monotonic_time(), self._get_traffic()[0]))
        self._changed.notify()

    async def run(self) -> None:
        while True:
            await self._changed.wait_until(lambda: self.number > self.measured_number)
            number = self.number
            self._peers.broadcast_heartbeat()
            self.bytes_per_s, is_limited = await self._measure_rate()
            self.measured_number, self._measured_at = number, get_monotonic_time()
            logger.info("link probe %d: bytes_per_s=%s", number, self.bytes_per_s and round(self.bytes_per_s))
            self._peers.broadcast_heartbeat()
            self.is_comparing = True
            await self._changed.wait_until(self._is_comparison_decided, is_limited * RESULT_TIMEOUT_S)
            self.is_comparing = False
            self._slow_count = self._slow_count + 1 if is_limited and self._is_peer_faster() else 0
            if 0 < self._slow_count < SLOW_PROBE_COUNT:
                self.request_probe()
            if self.number == number:
                # This discards the filler that is still queued.
                self.close()

    def close(self) -> None:
        for peer in self._peers.by_id.values():
            for client in peer.probes:
                client.close()

    def _is_peer_faster(self) -> bool:
        min_rate = SLOWDOWN_FACTOR * (self.bytes_per_s or 0)
        current = [health for health in self._peers.get_health() if health.measured_number >= self.measured_number]
        return any((health.transfer_bytes_per_s or 0) > min_rate for health in current)

    def _is_comparison_decided(self) -> bool:
        has_results = all(health.measured_number >= self.measured_number for health in self._peers.get_health())
        return has_results or self._is_peer_faster()

    def _compute_duration_s(self) -> float:
        round_trips_s = [min((s for _, s in peer.round_trips), default=0.0) for peer in self._peers.get_live_peers()]
        return PROBE_DURATION_S + min(RAMP_ROUND_TRIP_COUNT * max(round_trips_s, default=0.0), PROBE_DURATION_S)

    async def _measure_rate(self) -> tuple[float | None, bool]:
        """Return the rate in the slower direction, and whether the link kept that direction from ending early."""
        environment, started_at, duration_s = self._environment, get_monotonic_time(), self._compute_duration_s()
        busy_time, chunk_bytes = environment.get_busy_time(), environment.probe_bytes // CHUNK_COUNT
        (send_rate, is_send_limited), (receive_rate, is_receive_limited) = await asyncio.gather(
            self._measure_direction(0, ExchangeFiller(bytes(chunk_bytes), 0), duration_s),
            self._measure_direction(1, ExchangeFiller(b"", chunk_bytes), duration_s),
        )
        now, sent_bytes = get_monotonic_time(), self._get_traffic()[0]
        earlier_rates = [(sent_bytes - count) / (now - time) for time, count in self._send_history if time < started_at]
        rate, is_limited = min((max([send_rate, *earlier_rates]), is_send_limited), (receive_rate, is_receive_limited))
        is_busy = environment.get_busy_time() - busy_time > MAX_BUSY_SHARE * (now - started_at)
        if is_limited and (is_busy or now - started_at > duration_s + PROBE_DURATION_S):
            return None, False
        return rate, is_limited and rate * PROBE_DURATION_S < environment.probe_bytes

    async def _measure_direction(self, index: int, request: ExchangeFiller, duration_s: float) -> tuple[float, bool]:
        """`index` is 0 for sending and 1 for receiving. Return the rate, and whether the time ran out."""
        start_bytes, replied = self._get_traffic()[index], Notifier()
        samples = [(started_at := get_monotonic_time(), 0)]
        clients = [peer.probes[index] for peer in self._peers.get_live_peers()]
        calls: dict[RpcClient, list[asyncio.Task[None]]] = {client: [] for client in clients}

        async def repeat_call(client: RpcClient) -> None:
            with contextlib.suppress(PadsumError):
                while True:
                    await client.transfer(request, bytes, TRANSFER_IDLE_TIMEOUT_S)
                    replied.notify()
                    if len(calls[client]) < MAX_CALL_COUNT:
                        calls[client].append(asyncio.create_task(repeat_call(client)))

        for client in clients:
            calls[client] += [asyncio.create_task(repeat_call(client)) for _ in range(MIN_CALL_COUNT)]
        try:
            while samples[-1][1] < self._environment.probe_bytes and samples[-1][0] < started_at + duration_s:
                await replied.wait(SAMPLE_INTERVAL_S)
                samples.append((get_monotonic_time(), self._get_traffic()[index] - start_bytes))
        finally:
            for client in clients:
                for call in calls[client]:
                    call.cancel()
        return _estimate_rate(samples), samples[-1][1] < self._environment.probe_bytes


def _estimate_rate(samples: list[tuple[float, int]]) -> float:
    """`samples` are (time, total bytes). Their first half counts only if it was faster, since a connection ramps up."""
    ended_at, total_bytes = samples[-1]
    middle = max(sample for sample in samples if sample[0] <= (samples[0][0] + ended_at) / 2)
    return max((total_bytes - count) / max(ended_at - time, 1e-3) for time, count in (samples[0], middle))
