"""Estimates a link's key rate from the stock in its status replies."""

WINDOW_S = 4.0
SMOOTHING = 0.5


class RateEstimator:
    """The rate is the growth of the stock plus what this hospital drew, per second."""

    def __init__(self) -> None:
        self.rate = 0.0
        self._has_estimate = False
        self._window_start: tuple[float, int] | None = None
        self._drawn_bytes = 0
        self._peak_stock_bytes = 0

    def record_draw(self, size_bytes: int) -> None:
        self._drawn_bytes += size_bytes

    def observe_stock(self, stock_bytes: int, now: float) -> None:
        self._peak_stock_bytes = max(self._peak_stock_bytes, stock_bytes)
        if self._window_start is not None:
            start_time, start_stock_bytes = self._window_start
            if now <= start_time or (self._has_estimate and now - start_time < WINDOW_S):
                return
            growth_bytes = stock_bytes + self._drawn_bytes - start_stock_bytes
            # A full pool does not grow, and a peer that shares the pool shrinks it. Neither shows the rate.
            if growth_bytes > 0 or (growth_bytes == 0 and 2 * stock_bytes <= self._peak_stock_bytes):
                weight = SMOOTHING if self._has_estimate else 1.0
                self.rate += weight * (growth_bytes / (now - start_time) - self.rate)
                self._has_estimate = self.rate > 0
        self._window_start = (now, stock_bytes)
        self._drawn_bytes = 0
