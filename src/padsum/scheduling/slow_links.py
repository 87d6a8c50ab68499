"""The links whose key server replies slowly to one of their ends (journal/bugs/slow-key-server.md)."""

from collections.abc import Mapping

from padsum.scheduling.decisions import Link

# Hospitals report only higher latencies, and no round avoids a link for a lower one.
SLOW_LATENCY_S = 1.5


class LatencyTable:
    def __init__(self) -> None:
        self._latencies_s: dict[int, Mapping[int, float]] = {}

    def set_latencies(self, hospital_id: int, latencies_s: Mapping[int, float]) -> None:
        if latencies_s:
            self._latencies_s[hospital_id] = latencies_s
        else:
            self._latencies_s.pop(hospital_id, None)

    def list_slow_links(self, max_latency_s: float) -> set[Link]:
        return {
            (min(hospital_id, peer_id), max(hospital_id, peer_id))
            for hospital_id, latencies_s in self._latencies_s.items()
            for peer_id, latency_s in latencies_s.items()
            if latency_s > max_latency_s
        }
