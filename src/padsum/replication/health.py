"""Finds what makes one replica clearly worse than another.

Replicas are compared with each other and never with a constant: if all are slow, a change of leader only does harm.
"""

import dataclasses
import statistics
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from padsum.clock import get_monotonic_time
from padsum.replication.disk import Disk
from padsum.replication.messages import Degradation, Fault, FaultCause, ReplicaHealthReport

# A replica is clearly worse than another if it takes this many times as long.
SLOWDOWN_FACTOR = 3.0
# Smaller differences in write latency and in etcd's silence do not slow the commits down.
MIN_WRITE_DELAY_S = 0.05
MIN_ETCD_SILENCE_S = 1.5
MIN_CLIENT_SHARE = 0.8
# A process that runs or waits for a core for this share of the time measures its own load, which a successor would
# inherit. Only delays that are up to BUSY_DELAY_FACTOR times longer then count.
MAX_BUSY_SHARE = 0.5
BUSY_DELAY_FACTOR = 10
SETTLING_TIME_S = 10.0
WRITE_SAMPLE_COUNT = 5
FAULT_DELAY_S = 3.0
# A replica lags once it has lacked a commit for this many failure timeouts. It fetches the commit after one.
LAG_TIMEOUT_FACTOR = 2
MAX_LAG_SAMPLE_COUNT = 10_000


class WriteTimer:
    """Times the durable writes to `disk`, in the threads that make them."""

    def __init__(self, disk: Disk) -> None:
        self.disk = dataclasses.replace(
            disk,
            write_durably=self._wrap(disk.write_durably),
            rewrite_durably=self._wrap(disk.rewrite_durably),
            append_durably=self._wrap(disk.append_durably),
        )
        self._durations_s: deque[float] = deque(maxlen=WRITE_SAMPLE_COUNT)
        self._start_times: list[float] = []

    def get_latencies(self) -> tuple[float, float]:
        """Return the median duration of the recent writes, and the longest one. One in progress raises both."""
        durations_s, now = list(self._durations_s) or [0.0], get_monotonic_time()
        pending_s = now - min(list(self._start_times), default=now)
        return max(statistics.median_low(durations_s), pending_s), max(*durations_s, pending_s)

    def _wrap(self, write: Callable[..., None]) -> Callable[..., None]:
        def write_timed(*arguments: Any) -> None:
            self._start_times.append(started_at := get_monotonic_time())
            try:
                write(*arguments)
                self._durations_s.append(get_monotonic_time() - started_at)
            finally:
                self._start_times.remove(started_at)

        return write_timed


class LagMeter:
    """Measures for how long this replica has lacked a commit. It counts ticks, so a pause of the process adds none."""

    def __init__(self) -> None:
        self.entry_count, self.lag_s = 0, 0.0
        self._time_s = 0.0
        # (head index, time) for each tick at which the leader's head had advanced, until this replica reaches it.
        self._heads: deque[tuple[int, float]] = deque()

    def handle_tick(self, commit_index: int, head_index: int | None, tick_s: float) -> None:
        """`head_index` is None without a leader. It can fall in a forced recovery."""
        heads = self._heads
        self._time_s += tick_s
        if head_index is not None:
            while heads and (heads[-1][0] > head_index or len(heads) >= MAX_LAG_SAMPLE_COUNT):
                heads.pop()
            if not heads or heads[-1][0] < head_index:
                heads.append((head_index, self._time_s))
        while heads and heads[0][0] <= commit_index:
            heads.popleft()
        self.entry_count, self.lag_s = (heads[-1][0] - commit_index, self._time_s - heads[0][1]) if heads else (0, 0.0)


def _compute_write_margin_s(own: ReplicaHealthReport) -> float:
    """A writing thread's waits for the process grow with busy time / idle time, as in any queue, and with stalls."""
    factor = min(max(own.busy_share / max(1 - own.busy_share, 1e-3), 1), BUSY_DELAY_FACTOR)
    return max(factor * MIN_WRITE_DELAY_S, 2 * own.stall_s)


def _classify_route(client_count: int, min_client_count: int, max_client_count: int) -> Degradation:
    if client_count < min_client_count <= max_client_count:
        return Degradation.NO_ROUTE
    return Degradation.ROUTE if client_count + 1 < MIN_CLIENT_SHARE * max_client_count else Degradation.NONE


def find_faults(
    own: ReplicaHealthReport, others: Sequence[ReplicaHealthReport], min_client_count: int, failure_timeout_s: float
) -> Iterator[tuple[Degradation, Fault]]:
    """Yield every respect in which `own` is clearly worse than one of `others`, the most harmful first."""
    if not others:
        return
    max_client_count = max(other.client_count for other in others)
    route = Fault("route", f"it reaches {own.client_count} hospitals, and another coordinator {max_client_count}")
    route_degradation = _classify_route(own.client_count, min_client_count, max_client_count)
    is_busy = own.busy_share > MAX_BUSY_SHARE
    # A slow link also drops clients.
    if own.is_link_slow:
        rates = own.transfer_bytes_per_s or 0, max(other.transfer_bytes_per_s or 0 for other in others)
        own_rate, best_rate = (f"{rate * 8 / 1e6:.3g} Mbit/s" for rate in rates)
        yield Degradation.LINK, Fault("link", f"it transfers {own_rate}, and another coordinator {best_rate}")
    elif route_degradation and not (is_busy or own.is_gaining_clients):
        yield route_degradation, route
    factor, best_silence_s = BUSY_DELAY_FACTOR if is_busy else 1, min(other.etcd_silence_s for other in others)
    if own.etcd_silence_s > factor * MIN_ETCD_SILENCE_S + SLOWDOWN_FACTOR * best_silence_s:
        yield Degradation.ETCD, Fault("etcd", "its etcd member has stopped, hangs or is cut off from the others")
    # The other's longest write counts, so that disks which slow down together never look different.
    best_s = min((other.max_write_latency_s for other in others if other.write_latency_s), default=None)
    if best_s is not None and own.write_latency_s > _compute_write_margin_s(own) + SLOWDOWN_FACTOR * best_s:
        detail = f"a write takes {own.write_latency_s * 1000:.0f} ms, and at another coordinator {best_s * 1000:.0f} ms"
        yield Degradation.DISK, Fault("disk", detail)
    # This covers every cause. It needs no handover: a leader resigns once its own lag blocks a commit.
    if own.lag_s > LAG_TIMEOUT_FACTOR * failure_timeout_s:
        detail = f"it is {own.lag_s:.0f} s behind, and lacks {own.lag_entry_count} of the committed entries"
        yield Degradation.NONE, Fault("lag", detail)


class FaultTracker:
    """`faults` have held for FAULT_DELAY_S, and `degradation` is that of the first.

    Ticks are counted instead of seconds, so that a pause or a stall of this process shows no fault.
    """

    def __init__(self) -> None:
        self.degradation = Degradation.NONE
        self.faults: dict[FaultCause, Fault] = {}
        # See `Observation.route_degradations`.
        self.peer_routes: tuple[tuple[int, Degradation], ...] = ()
        self._durations_s: dict[FaultCause, float] = {}
        self.busy_share = self.etcd_silence_s = 0.0
        self._busy_sample: tuple[float, float] | None = None
        self._max_client_count, self._gained_at = 0, -SETTLING_TIME_S

    @property
    def is_gaining_clients(self) -> bool:
        return get_monotonic_time() < self._gained_at + SETTLING_TIME_S

    def observe_load(self, busy_time: float, client_count: int) -> None:
        """`busy_time` is the total for which the process has run or waited for a core."""
        now = get_monotonic_time()
        if self._busy_sample is not None and (elapsed_s := now - self._busy_sample[0]) > 0:
            share = (busy_time - self._busy_sample[1]) / elapsed_s
            self.busy_share += (share - self.busy_share) * min(2 * elapsed_s / SETTLING_TIME_S, 1)
        self._busy_sample = now, busy_time
        if client_count > self._max_client_count:
            self._max_client_count, self._gained_at = client_count, now

    def observe_peer_routes(self, client_counts: Mapping[int, int], min_client_count: int) -> None:
        """Compare `client_counts`, by replica ID, without the delay and the exemptions of a reported fault."""
        max_client_count = max(client_counts.values(), default=0)
        self.peer_routes = tuple(
            (replica_id, _classify_route(count, min_client_count, max_client_count))
            for replica_id, count in client_counts.items()
        )

    def observe_etcd(self, silence_s: float, tick_s: float) -> None:
        self.etcd_silence_s = min(silence_s, self.etcd_silence_s + tick_s)

    def observe_faults(self, findings: Iterable[tuple[Degradation, Fault]], tick_s: float) -> None:
        """The first of `findings` with each cause counts. A slow link does so at once: a probe has measured it."""
        previous_s, self._durations_s, lasting = self._durations_s, {}, []
        for degradation, fault in findings:
            if fault.cause in self._durations_s:
                continue
            self._durations_s[fault.cause] = duration_s = previous_s.get(fault.cause, 0.0) + tick_s
            if fault.cause == "link" or duration_s >= FAULT_DELAY_S:
                lasting.append((degradation, fault))
        self.degradation = lasting[0][0] if lasting else Degradation.NONE
        self.faults = {fault.cause: fault for _, fault in lasting}
