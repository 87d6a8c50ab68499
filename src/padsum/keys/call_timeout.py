"""How long a caller waits for a key server or device that sends nothing (journal/slow-key-server.md)."""

from dataclasses import dataclass

MIN_TIMEOUT_S = 1.5
LATENCY_HALF_LIFE_S = 30.0
# A hung server cannot be told from a slow one, so only an overdue reply allows a timeout up to this one.
MAX_SLOW_TIMEOUT_S = 30.0


@dataclass
class _Peak:
    latency_s: float = 0.0
    recorded_at: float = 0.0

    def get_latency(self, now: float) -> float:
        return self.latency_s * float(0.5 ** (max(now - self.recorded_at, 0) / LATENCY_HALF_LIFE_S))

    def record_latency(self, latency_s: float, now: float) -> None:
        self.latency_s, self.recorded_at = max(self.get_latency(now), latency_s), now


class CallTimeout:
    """MIN_TIMEOUT_S plus twice the recent peak latency. A call is the last part of a path."""

    def __init__(self, now: float) -> None:
        self._peak, self._slow_peak = _Peak(MIN_TIMEOUT_S, now), _Peak()
        # By call: its last latency, if that was slow. Paced rounds draw too rarely for the peak to remember it.
        self._slow_latencies_s: dict[str, float] = {}

    def get_timeout(self, path: str, max_timeout_s: float, now: float) -> float:
        """`max_timeout_s` applies unless the server is known to be slow."""
        timeout_s = min(MIN_TIMEOUT_S + 2 * self._peak.get_latency(now), max_timeout_s)
        slow_s = max(self._slow_peak.get_latency(now), self._slow_latencies_s.get(_get_call(path), 0.0))
        return max(timeout_s, min(MIN_TIMEOUT_S + 2 * slow_s, MAX_SLOW_TIMEOUT_S)) if slow_s else timeout_s

    def record_reply(self, path: str, latency_s: float, is_overdue: bool, max_timeout_s: float, now: float) -> None:
        """`is_overdue` if nothing had arrived at the timeout. A long transfer alone does not make a server slow."""
        was_slow = self.get_timeout(path, max_timeout_s, now) > max_timeout_s
        is_slow = (is_overdue or was_slow) and latency_s > MIN_TIMEOUT_S
        self._peak.record_latency(min(latency_s, max_timeout_s), now)
        self._slow_latencies_s[_get_call(path)] = slow_s = latency_s * is_slow
        self._slow_peak.record_latency(slow_s, now)


def _get_call(path: str) -> str:
    return path.rpartition("/")[2]
