"""Estimates a link's key rate from the stock in its status replies."""

FIRST_WINDOW_S = 1.0
WINDOW_S = 4.0
SMOOTHING = 0.5


class RateEstimator:
    """The rate is the growth of the stock plus what this hospital drew, per second."""

    def __init__(self) -> None:
        self.rate = 0.0
        self._has_estimate = False
        self._window_start: tuple[float, int] | None = None
        self._drawn_bytes = 0
        self._open_draw_count = 0
        self._last_draw_time = float("-inf")
        self._peak_stock_bytes = 0

    def start_draw(self) -> None:
        self._open_draw_count += 1

    def finish_draw(self, size_bytes: int, now: float) -> None:
        self._open_draw_count -= 1
        self._drawn_bytes += size_bytes
        self._last_draw_time = now

    def observe_stock(self, stock_bytes: int, requested_at: float, now: float) -> None:
        """Ignore a reply that overlaps a draw, because it may show the stock before or after that draw."""
        if self._open_draw_count or requested_at < self._last_draw_time:
            return
        self._peak_stock_bytes = max(self._peak_stock_bytes, stock_bytes)
        if self._window_start is not None:
            start_time, start_stock_bytes = self._window_start
            if now - start_time < (WINDOW_S if self._has_estimate else FIRST_WINDOW_S):
                return
            growth_bytes = stock_bytes + self._drawn_bytes - start_stock_bytes
            # A full pool does not grow, and a peer that shares the pool shrinks it. Neither shows the rate.
            if growth_bytes > 0 or (growth_bytes == 0 and 2 * stock_bytes <= self._peak_stock_bytes):
                weight = SMOOTHING if self._has_estimate else 1.0
                self.rate += weight * (growth_bytes / (now - start_time) - self.rate)
                self._has_estimate = self.rate > 0
        self._window_start = (now, stock_bytes)
        self._drawn_bytes = 0
