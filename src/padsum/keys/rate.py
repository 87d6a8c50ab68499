"""Estimates the key rate of a device's pool from the stock in its status replies."""

FIRST_WINDOW_S = 0.4
WINDOW_S = 4.0
# A slow link's second key, which settles its rate, is awaited for this long, and no later key for longer.
MAX_WINDOW_S = 60.0
SMOOTHING = 0.5
# A pool that stays within these fractions of its peak stock may be losing key by expiry.
SATURATED_FRACTIONS = (0.9, 1.001)


class RateEstimator:
    """The rate is the growth of the stock plus what this hospital drew, per second."""

    def __init__(self) -> None:
        self.rate = 0.0
        # Whether a window with a draw has ended. Before that, a full pool shows no rate.
        self.has_sample = False
        # Whether a window has shown the link's whole rate: its pool was neither saturated, nor possibly yet to start.
        self.is_measured = False
        self._window_start: tuple[float, int] | None = None
        # Whether `rate` comes from the window in which the link may have started.
        self._is_lower_bound = False
        self._drawn_bytes = 0
        self._peak_stock_bytes = 0
        # The last stock less the draws since, and when the pool last exceeded that or was full.
        self._remaining_bytes = 0
        self._grown_at: float | None = None
        # For how long the pool has been seen not to grow: since `_grown_at`, and before it.
        self._gap_s = self._previous_gap_s = 0.0

    @property
    def is_settled(self) -> bool:
        return self.rate > 0 and not self._is_lower_bound

    @property
    def growth_timeout_s(self) -> float:
        """For how long a healthy pool may not grow, since a device may add its key in blocks."""
        return min(2 * self._previous_gap_s, MAX_WINDOW_S)

    def record_draw(self, size_bytes: int) -> None:
        self._remaining_bytes -= size_bytes
        self._drawn_bytes += size_bytes

    def observe_stock(self, stock_bytes: int, is_full: bool, now: float) -> None:
        """No draw may overlap the status call."""
        self._track_growth(stock_bytes, is_full, now)
        if self._window_start is not None:
            start_time, start_stock_bytes = self._window_start
            if now - start_time < (WINDOW_S if self.is_settled else FIRST_WINDOW_S):
                return
            self.has_sample |= self._drawn_bytes > 0
            sample = (stock_bytes + self._drawn_bytes - start_stock_bytes) / (now - start_time)
            # A saturated pool shows only a lower bound, and a peer that shares the pool can make the sample negative.
            min_bytes, max_bytes = (fraction * self._peak_stock_bytes for fraction in SATURATED_FRACTIONS)
            is_saturated = is_full or (start_stock_bytes > self._drawn_bytes and min_bytes <= stock_bytes <= max_bytes)
            timeout_s = MAX_WINDOW_S if self._is_lower_bound else self.growth_timeout_s
            if sample == 0 and self.rate and not is_saturated and self._gap_s < timeout_s:
                return
            if sample >= (self.rate if is_saturated else 0):
                self.is_measured |= sample > 0 and not is_saturated and bool(self.rate or start_stock_bytes)
                weight, self._is_lower_bound = SMOOTHING if self.is_settled else 1.0, not self.rate
                self.rate += weight * (sample - self.rate)
        self._peak_stock_bytes = max(self._peak_stock_bytes, stock_bytes)
        self._window_start = (now, stock_bytes)
        self._drawn_bytes = 0

    def _track_growth(self, stock_bytes: int, is_full: bool, now: float) -> None:
        if self._grown_at is None or is_full or stock_bytes > self._remaining_bytes:
            self._grown_at, self._previous_gap_s = now, self._gap_s
        self._remaining_bytes, self._gap_s = stock_bytes, now - self._grown_at
