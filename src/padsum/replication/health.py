"""Finds what makes one replica clearly worse than another.

Replicas are compared with each other and never with a constant: if all are slow, a change of leader only does harm.
"""

import dataclasses
import statistics
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from padsum.clock import get_monotonic_time
from padsum.replication.disk import Disk
from padsum.replication.messages import Degradation, Fault, ReplicaHealthReport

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


class WriteTimer:
    """Times the durable writes to `disk`, in the threads that make them."""

    def __init__(self, disk: Disk) -> None:
        self.disk = dataclasses.replace(
            disk, write_durably=self._wrap(disk.write_durably), append_durably=self._wrap(disk.append_durably)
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


def _compute_write_margin_s(own: ReplicaHealthReport) -> float:
    """A writing thread's waits for the process grow with busy time / idle time, as in any queue, and with stalls."""
    factor = min(max(own.busy_share / max(1 - own.busy_share, 1e-3), 1), BUSY_DELAY_FACTOR)
    return max(factor * MIN_WRITE_DELAY_S, 2 * own.stall_s)


def find_fault(
    own: ReplicaHealthReport, others: Sequence[ReplicaHealthReport], min_client_count: int
) -> tuple[Degradation, Fault | None]:
    """Return the most harmful respect in which `own` is clearly worse than one of `others`."""
    if not others:
        return Degradation.NONE, None
    max_client_count = max(other.client_count for other in others)
    route = Fault("route", f"it reaches {own.client_count} hospitals, and another coordinator {max_client_count}")
    # A slow link also drops clients.
    if own.is_link_slow:
        rates = own.transfer_bytes_per_s or 0, max(other.transfer_bytes_per_s or 0 for other in others)
        own_rate, best_rate = (f"{rate * 8 / 1e6:.3g} Mbit/s" for rate in rates)
        return Degradation.LINK, Fault("link", f"it transfers {own_rate}, and another coordinator {best_rate}")
    is_busy = own.busy_share > MAX_BUSY_SHARE
    if not (is_busy or own.is_gaining_clients):
        if own.client_count < min_client_count <= max_client_count:
            return Degradation.NO_ROUTE, route
        if own.client_count + 1 < MIN_CLIENT_SHARE * max_client_count:
            return Degradation.ROUTE, route
    factor, best_silence_s = BUSY_DELAY_FACTOR if is_busy else 1, min(other.etcd_silence_s for other in others)
    if own.etcd_silence_s > factor * MIN_ETCD_SILENCE_S + SLOWDOWN_FACTOR * best_silence_s:
        return Degradation.ETCD, Fault("etcd", "its etcd member has stopped, hangs or is cut off from the others")
    # The other's longest write counts, so that disks which slow down together never look different.
    best_s = min((other.max_write_latency_s for other in others if other.write_latency_s), default=None)
    if best_s is not None and own.write_latency_s > _compute_write_margin_s(own) + SLOWDOWN_FACTOR * best_s:
        detail = f"a write takes {own.write_latency_s * 1000:.0f} ms, and at another coordinator {best_s * 1000:.0f} ms"
        return Degradation.DISK, Fault("disk", detail)
    return Degradation.NONE, None


class FaultTracker:
    """`degradation` and `fault` are set once a comparison has held for FAULT_DELAY_S.

    Ticks are counted instead of seconds, so that a pause or a stall of this process shows no fault.
    """

    def __init__(self) -> None:
        self.degradation = Degradation.NONE
        self.fault: Fault | None = None
        self._degraded_s = 0.0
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

    def observe_etcd(self, silence_s: float, tick_s: float) -> None:
        self.etcd_silence_s = min(silence_s, self.etcd_silence_s + tick_s)

    def compare_replicas(
        self, own: ReplicaHealthReport, others: Sequence[ReplicaHealthReport], min_client_count: int, tick_s: float
    ) -> None:
        degradation, fault = find_fault(own, others, min_client_count)
        self._degraded_s = 0.0 if fault is None else self._degraded_s + tick_s
        has_lasted = own.is_link_slow or self._degraded_s >= FAULT_DELAY_S
        self.degradation, self.fault = (degradation, fault) if has_lasted else (Degradation.NONE, None)
