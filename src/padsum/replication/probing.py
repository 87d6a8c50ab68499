"""Measures the transfer rate of every replica at the same time, when commits suggest that a link is slow.

Each replica exchanges filler with all its peers. A link is slow if all of its traffic is much slower than a peer's
filler alone. All traffic counts at this end, because a leader's link may be full of the hospitals' messages. Only
filler counts at the other, because packet loss limits each connection, and a leader has many more of them.
"""

import asyncio
import contextlib
import logging
import operator
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.replication.environment import Environment
from padsum.replication.health import SLOWDOWN_FACTOR
from padsum.replication.messages import ExchangeFiller
from padsum.replication.peers import TRANSFER_IDLE_TIMEOUT_S, PeerSet
from padsum.tasks import ConditionNotifier, Notifier
from padsum.transport.rpc import RpcClient

PROBE_DURATION_S = 0.75
# The handshakes and TCP's slow start extend a probe by this many round trips, to at most twice PROBE_DURATION_S.
RAMP_ROUND_TRIP_COUNT = 8
SAMPLE_INTERVAL_S = 0.05
# On a full link, the request for a probe and the peers' results both wait in its queue.
RESULT_TIMEOUT_S = 3.0
# With many calls in flight, a process that limits the rate itself seldom sleeps.
CPU_BOUND_SHARE = 0.8
CHUNK_COUNT = 64
# The number of concurrent calls on a connection starts low, so that little is left in the queues of a slow link.
MIN_CALL_COUNT = 4
MAX_CALL_COUNT = 16
# Buffers hide when sent bytes pass the link, so those of this period may all be passing during a probe.
SEND_HISTORY_S = 30
SLOW_LINK_INTERVAL_S = 10.0
# A wait for a commit is unusual if it is this much longer than nine in ten recent ones.
UNUSUAL_WAIT_FACTOR = 1.5
MIN_UNUSUAL_WAIT_S = 0.5
WAIT_SAMPLE_COUNT = 40
# This counts as the first wait of a term. Its clients connect meanwhile, and a probe would only delay their work.
FIRST_WAIT_S = 1.5
# A link that slows down gradually causes no unusual wait.
MAX_UNPROBED_COMMIT_COUNT = 500
# The first probe of an unusual wait is never delayed, since at most one wait in ten has one. Further probes in the
# same wait, and routine ones, keep this distance from each other.
REPEAT_INTERVAL_S = 20.0

logger = logging.getLogger(__name__)


class CommitWaits:
    """The recent waits for a commit, and the current one."""

    def __init__(self) -> None:
        self.current_s = self.probed_s = 0.0
        self._recent_s: deque[float] = deque([FIRST_WAIT_S], maxlen=WAIT_SAMPLE_COUNT)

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
        self._repeat_delay_s = 0.0

    def handle_tick(self, tick_s: float, commit_index: int | None, has_work: bool, is_lagging: bool) -> bool:
        """Return whether to probe now. `commit_index` is None unless this replica leads."""
        self._repeat_delay_s -= tick_s
        if self._commit_index is None and commit_index is not None:
            self._total_waits, self._busy_waits = CommitWaits(), CommitWaits()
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
        if not is_first:
            if not (unusual_waits or is_routine) or self._repeat_delay_s > 0:
                return False
            self._repeat_delay_s = REPEAT_INTERVAL_S
        self._unprobed_count = 0
        for waits in all_waits:
            waits.probed_s = waits.current_s
        return True


class _Sample(NamedTuple):
    """Each pair is the bytes sent and received so far. `all_bytes` includes `filler_bytes`."""

    time: float
    all_bytes: tuple[int, ...]
    filler_bytes: tuple[int, ...]


class LinkProbe:
    """Any replica starts a probe by raising `number`. The rates are the result of the probe `measured_number`."""

    def __init__(self, peers: PeerSet, environment: Environment, is_leader: Callable[[], bool]) -> None:
        self.number = self.measured_number = 0
        self.bytes_per_s: float | None = None
        self.filler_bytes_per_s = 0.0
        self.is_slow = False
        self._peers, self._environment, self._is_leader = peers, environment, is_leader
        # Whether the link limited the latest measurement, at a rate that slows the rounds down.
        self._is_limited = False
        self._filler_bytes = [0, 0]
        # (time, sent bytes), about once a second.
        self._send_history = deque([(get_monotonic_time(), 0)], maxlen=SEND_HISTORY_S)
        self._measured_at = 0.0
        self._changed, self._replied = ConditionNotifier(), Notifier()

    @property
    def is_suspected(self) -> bool:
        """Whether a peer's filler alone was much faster than all of this replica's traffic."""
        min_rate = SLOWDOWN_FACTOR * (self.bytes_per_s or 0)
        current = [health for health in self._peers.get_health() if health.measured_number >= self.measured_number]
        return self._is_limited and any(health.filler_bytes_per_s > min_rate for health in current)

    def request_probe(self) -> None:
        self.number = max(self.number, self.measured_number + 1)

    def answer_request(self, request: ExchangeFiller) -> bytes:
        self._count_filler(request.reply_size_bytes, len(request.data))
        return bytes(request.reply_size_bytes)

    def poll(self) -> None:
        """Call after each heartbeat and tick."""
        self.number = max([self.number, *(health.probe_number for health in self._peers.get_health())])
        if self.is_slow and get_monotonic_time() > self._measured_at + SLOW_LINK_INTERVAL_S:
            self.request_probe()
        if get_monotonic_time() >= self._send_history[-1][0] + 1:
            self._send_history.append((get_monotonic_time(), self._environment.get_traffic_bytes()[0]))
        self._changed.notify()

    async def run(self) -> None:
        """A follower's slow link holds up no round, so it must show in two probes. A leader's must show in one."""
        was_suspected = False
        while True:
            await self._changed.wait_until(lambda: self.number > self.measured_number)
            await self._run_probe(self.number)
            await self._changed.wait_until(lambda: self.is_suspected or self._is_cleared(), RESULT_TIMEOUT_S)
            # A result that arrives later, as after a partition, is from another time.
            self._is_limited = self.is_suspected
            self.is_slow = self._is_limited and (was_suspected or self._is_leader())
            if (was_suspected := self._is_limited) and not self.is_slow:
                self.request_probe()

    def _is_cleared(self) -> bool:
        has_results = all(health.measured_number >= self.measured_number for health in self._peers.get_health())
        return not self._is_limited or (has_results and not self.is_suspected)

    def _count_filler(self, sent_bytes: int, received_bytes: int) -> None:
        self._filler_bytes[0] += sent_bytes
        self._filler_bytes[1] += received_bytes

    async def _run_probe(self, number: int) -> None:
        """A limited link is measured on to twice PROBE_DURATION_S, while the peers' results travel."""
        peers, chunk_bytes = self._peers.get_live_peers(), self._environment.probe_bytes // CHUNK_COUNT
        round_trip_s = max((min((s for _, s in peer.round_trips), default=0.0) for peer in peers), default=0.0)
        requests = ExchangeFiller(bytes(chunk_bytes), 0), ExchangeFiller(b"", chunk_bytes)
        self._is_limited = False
        self._peers.broadcast_heartbeat()
        senders = [
            asyncio.create_task(self._send_filler(client, request))
            for peer in peers
            for client, request in zip(peer.probes, requests, strict=True)
        ]
        try:
            ramp_s = min(RAMP_ROUND_TRIP_COUNT * round_trip_s, PROBE_DURATION_S)
            rate, self.filler_bytes_per_s = await self._measure_rates(PROBE_DURATION_S + ramp_s, lambda: False)
            self._publish_rate(number, rate)
            if not self._is_cleared() and (remaining_s := PROBE_DURATION_S - ramp_s) >= PROBE_DURATION_S / 3:
                second_rate, _ = await self._measure_rates(remaining_s, self._is_cleared)
                if not self._is_cleared():
                    self._publish_rate(number, second_rate and max(second_rate, rate or 0))
        finally:
            for sender in senders:
                sender.cancel()
            # This discards the filler that is still queued.
            for client in (client for peer in peers for client in peer.probes):
                client.close()

    def _publish_rate(self, number: int, rate: float | None) -> None:
        self.bytes_per_s, self.measured_number, self._measured_at = rate, number, get_monotonic_time()
        self._is_limited = rate is not None and rate * PROBE_DURATION_S < self._environment.probe_bytes
        logger.info("link probe %d: bytes_per_s=%s, filler %d", number, rate and round(rate), self.filler_bytes_per_s)
        self._peers.broadcast_heartbeat()

    async def _send_filler(self, client: RpcClient, request: ExchangeFiller) -> None:
        """Repeat `request` until cancelled. Each reply adds a concurrent call, up to MAX_CALL_COUNT."""

        async def repeat_call() -> None:
            with contextlib.suppress(PadsumError):
                while True:
                    await client.transfer(request, bytes, TRANSFER_IDLE_TIMEOUT_S)
                    self._count_filler(len(request.data), request.reply_size_bytes)
                    self._replied.notify()
                    if len(calls) < MAX_CALL_COUNT:
                        calls.append(tasks.create_task(repeat_call()))

        async with asyncio.TaskGroup() as tasks:
            calls = [tasks.create_task(repeat_call()) for _ in range(MIN_CALL_COUNT)]

    async def _measure_rates(self, duration_s: float, is_cancelled: Callable[[], bool]) -> tuple[float | None, float]:
        """Return the rates of all traffic and of the filler, in the slower direction.

        The first is None if the CPU may have limited it.
        """
        environment, busy_time = self._environment, self._environment.get_busy_time()
        samples = [first := self._take_sample()]
        while True:
            await self._replied.wait(SAMPLE_INTERVAL_S)
            samples.append(last := self._take_sample())
            is_complete = min(map(operator.sub, last.filler_bytes, first.filler_bytes)) >= environment.probe_bytes
            if is_complete or last.time >= first.time + duration_s or is_cancelled():
                break
        send_rate, receive_rate = (_estimate_rate([(s.time, s.all_bytes[i]) for s in samples]) for i in (0, 1))
        history = [(time, count) for time, count in self._send_history if time < first.time]
        send_rate = max([send_rate, *((last.all_bytes[0] - count) / (last.time - time) for time, count in history)])
        filler_rate = min(_estimate_rate([(s.time, s.filler_bytes[i]) for s in samples]) for i in (0, 1))
        elapsed_s = last.time - first.time
        is_busy = environment.get_busy_time() - busy_time > CPU_BOUND_SHARE * elapsed_s
        is_unreliable = is_busy or elapsed_s > duration_s + PROBE_DURATION_S
        return None if is_unreliable and not is_complete else min(send_rate, receive_rate), filler_rate

    def _take_sample(self) -> _Sample:
        return _Sample(get_monotonic_time(), self._environment.get_traffic_bytes(), tuple(self._filler_bytes))


def _estimate_rate(samples: list[tuple[float, int]]) -> float:
    """`samples` are (time, total bytes). Their first half counts only if it was faster, since a connection ramps up."""
    ended_at, total_bytes = samples[-1]
    middle = max(sample for sample in samples if sample[0] <= (samples[0][0] + ended_at) / 2)
    return max((total_bytes - count) / max(ended_at - time, 1e-3) for time, count in (samples[0], middle))
