"""When a buffered link next reads its device's status and draws (journal/decisions/directional-stock.md)."""

import math

from padsum.keys.etsi import DeviceStatus
from padsum.keys.rate import RateEstimator

# The time between a link's status calls while its pool is empty, and while its buffer needs no key.
DRAW_INTERVAL_S = 3.0
IDLE_STATUS_INTERVAL_S = 30.0
# An empty buffer is filled in shorter steps: this fraction of the time since it was empty, and at least this fraction
# of half of DRAW_INTERVAL_S.
RAMP_FRACTION = 1 / 3
# A pool that has shown no key for this long, and for the time of four keys, is drawn from. Each refusal doubles it.
FIRST_EMPTY_TIMEOUT_S = 5.0
MAX_EMPTY_TIMEOUT_S = 60.0


class HiddenStock:
    """Estimates the keys of a device that reports none, because it generates them on request."""

    def __init__(self) -> None:
        self._key_count = 0
        self._empty_since, self._timeout_s = math.inf, FIRST_EMPTY_TIMEOUT_S

    @property
    def is_delivering(self) -> bool:
        return self._key_count > 0

    def count_keys(self, status: DeviceStatus, estimator: RateEstimator, now: float) -> int:
        """Return how many keys to request although `status` has none."""
        if status.stock_bytes:
            self._key_count, self._empty_since, self._timeout_s = 0, math.inf, FIRST_EMPTY_TIMEOUT_S
            return 0
        self._empty_since = min(self._empty_since, now)
        key_interval_s = status.key_size / 8 / estimator.rate if estimator.rate else 0.0
        timeout_s = min(max(self._timeout_s, 4 * key_interval_s, estimator.growth_timeout_s), MAX_EMPTY_TIMEOUT_S)
        return self._key_count or int(now >= self._empty_since + timeout_s)

    def record_draw(self, key_count: int, is_drawn: bool, now: float) -> None:
        if is_drawn:
            self._key_count, self._timeout_s = max(self._key_count, 2 * key_count), FIRST_EMPTY_TIMEOUT_S
        else:
            self._key_count, self._empty_since = key_count // 2, now
            self._timeout_s = min(2 * self._timeout_s, MAX_EMPTY_TIMEOUT_S)


class RefillTimer:
    """Long intervals save requests. They cost no throughput, because the device keeps the key meanwhile."""

    def __init__(self) -> None:
        self.estimator = RateEstimator()
        self._status_requested_at = self._refilled_at = self._filling_since = -math.inf
        self._interval_s = 0.0
        # How long the last status call took, with its time in the queue.
        self._latency_s = 0.0
        # Set while the pool is about to complete the buffer's first pad.
        self._deferred_until: float | None = None
        self._stock_bytes = self._awaited_pad_bytes = 0
        self._is_growing = False

    @property
    def has_small_store(self) -> bool:
        return self._interval_s < DRAW_INTERVAL_S

    def restart_ramp(self, now: float) -> None:
        """Call this when the buffer is lost, and for as long as no round needs it."""
        self._filling_since = now

    def is_filling(self, now: float) -> bool:
        return 0 < now - self._filling_since < 2 * DRAW_INTERVAL_S

    def is_due(self, pad_bytes: int, now: float) -> bool:
        if self._deferred_until is not None:
            saved_bytes = max(self._awaited_pad_bytes - pad_bytes, 0)
            return now >= self._deferred_until - (saved_bytes / self.estimator.rate if self.estimator.is_settled else 0)
        return now >= self._refilled_at + min(self._interval_s, self._get_ramp_interval(now))

    def is_status_old(self, now: float) -> bool:
        return now >= self._status_requested_at + IDLE_STATUS_INTERVAL_S

    def record_status(self, status: DeviceStatus | None, requested_at: float, now: float) -> None:
        self._status_requested_at, self._interval_s, self._deferred_until = requested_at, DRAW_INTERVAL_S, None
        self._refilled_at, self._latency_s = requested_at, now - requested_at
        if status is None:
            return
        had_rate = self.estimator.rate > 0
        self.estimator.observe_stock(status.stock_bytes, status.is_full, now)
        self._is_growing, self._stock_bytes = status.stock_bytes > self._stock_bytes, status.stock_bytes
        if self.estimator.rate and not had_rate:
            self._filling_since = min(now, requested_at)
        if self.estimator.rate and status.max_key_count > 0:
            # A small store is emptied when it is half full.
            self._interval_s = min(status.capacity_bytes / 2 / self.estimator.rate, DRAW_INTERVAL_S)

    def reuse_status(self, missing_bytes: int, now: float) -> bool:
        """Return whether the last status suffices to draw `missing_bytes`. The peer may draw from the same pool."""
        is_recent = now < self._status_requested_at + IDLE_STATUS_INTERVAL_S / 2
        if is_usable := is_recent and self.estimator.is_settled and 0 < 2 * missing_bytes <= self._stock_bytes:
            self._refilled_at, self._deferred_until = now, None
        return is_usable

    def discard_status(self) -> None:
        self._stock_bytes = 0

    def record_draw(self, size_bytes: int) -> None:
        self.estimator.record_draw(size_bytes)
        self._stock_bytes = max(self._stock_bytes - size_bytes, 0)

    def defer_draw(self, status: DeviceStatus, pad_bytes: int, buffered_bytes: int, now: float) -> bool:
        """Return whether to wait until the pool completes the buffer's first pad, since a part is of no use yet."""
        needed_bytes, self._awaited_pad_bytes = pad_bytes - buffered_bytes, pad_bytes
        missing_bytes = needed_bytes - status.stock_bytes
        if missing_bytes <= 0 or not self._is_growing or 2 * needed_bytes > status.max_key_count * status.key_size // 8:
            return False
        delay_s = self._get_min_ramp_interval()
        if self.estimator.is_settled:
            delay_s = missing_bytes / self.estimator.rate
        elif not self.is_filling(now):
            return False
        if delay_s < self._interval_s:
            self._deferred_until = now + delay_s
        return self._deferred_until is not None

    def _get_ramp_interval(self, now: float) -> float:
        elapsed_s = now - self._filling_since
        return max(RAMP_FRACTION * elapsed_s, self._get_min_ramp_interval()) if elapsed_s else math.inf

    def _get_min_ramp_interval(self) -> float:
        """Slow replies lengthen the steps. Otherwise they time out under the load, which restarts the ramp."""
        return max(RAMP_FRACTION * DRAW_INTERVAL_S / 2, self._latency_s / RAMP_FRACTION)
