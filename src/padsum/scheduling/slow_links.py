"""The links whose key server replies slowly to one of their ends (journal/bugs/slow-key-server.md)."""

from collections.abc import Mapping

from padsum.scheduling.decisions import Link
from padsum.scheduling.settings import RoundSettings

# Hospitals report only higher latencies, and no round avoids a link for a lower one.
SLOW_LATENCY_S = 1.5
# A round waits for a draw and a fetch. Each may take this part of the job's interval and of its timeout.
MAX_LATENCY_FRACTION = 1 / 8


class LatencyTable:
    def __init__(self) -> None:
        self._latencies_s: dict[int, Mapping[int, float]] = {}

    def set_latencies(self, hospital_id: int, latencies_s: Mapping[int, float]) -> None:
        if latencies_s:
            self._latencies_s[hospital_id] = latencies_s
        else:
            self._latencies_s.pop(hospital_id, None)

    def list_slow_links(self, settings: RoundSettings) -> set[Link]:
        """Return the links that are too slow for a job with `settings`."""
        max_latency_s = MAX_LATENCY_FRACTION * min(settings.interval_s, settings.timeout_s)
        return {
            (min(hospital_id, peer_id), max(hospital_id, peer_id))
            for hospital_id, latencies_s in self._latencies_s.items()
            for peer_id, latency_s in latencies_s.items()
            if latency_s > max_latency_s
        }
