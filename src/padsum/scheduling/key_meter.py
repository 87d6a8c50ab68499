"""Measures the rate at which one job takes key."""

from collections import deque

WINDOW_S = 60.0


class KeyMeter:
    """It spans the rounds of the last WINDOW_S, and at least two. The first of them only marks the start."""

    def __init__(self) -> None:
        # The opening time and the key bytes of each round.
        self._rounds: deque[tuple[float, int]] = deque()
        self._total_bytes = 0

    def record_round(self, key_bytes: int, now: float) -> None:
        self._rounds.append((now, key_bytes))
        self._total_bytes += key_bytes
        self._drop_old_rounds(now)

    def measure_rate(self, expected_cycle_s: float, now: float) -> float:
        """Return the bytes per second. They fall once the next round is overdue. `expected_cycle_s` must exceed 0."""
        self._drop_old_rounds(now)
        if not self._rounds:
            return 0.0
        (first_at, first_bytes), last_at = self._rounds[0], self._rounds[-1][0]
        if first_at == last_at:
            return first_bytes / max(expected_cycle_s, now - first_at)
        cycle_s = (last_at - first_at) / (len(self._rounds) - 1)
        return (self._total_bytes - first_bytes) / (max(last_at, now - cycle_s) - first_at)

    def _drop_old_rounds(self, now: float) -> None:
        while len(self._rounds) > 2 and self._rounds[1][0] < now - WINDOW_S:
            self._total_bytes -= self._rounds.popleft()[1]
