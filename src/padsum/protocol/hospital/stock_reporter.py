"""Times a hospital's reports of its key stock, which all jobs share."""

import math
from collections.abc import Iterable

from padsum.protocol.hospital.effects import ReportStock


class StockReporter:
    def __init__(self) -> None:
        # Whether the leader has a report of this session.
        self.has_reported = False
        self._due_at = math.inf
        self._lifetime_s = 0.0
        self._is_reading = self._is_read_outdated = False
        # Since the last read began.
        self._drawn_round_ids: set[int] = set()

    @property
    def deadline(self) -> float:
        return math.inf if self._is_reading else self._due_at

    def start_session(self) -> None:
        """The leader takes each report of a session to be sampled after that session's start."""
        self.has_reported, self._is_read_outdated = False, self._is_reading

    def request_report(self, lifetime_s: float | None = None) -> None:
        """With `lifetime_s`, later reports count the key that lives that long."""
        self._due_at, self._lifetime_s = -math.inf, lifetime_s or self._lifetime_s

    def record_draws(self, round_ids: Iterable[int]) -> None:
        """No contributor draws further key for `round_ids`."""
        self._drawn_round_ids.update(round_ids)

    def start_read(self, roster_version: int, peer_ids: tuple[int, ...], next_due_at: float) -> ReportStock:
        round_ids, self._drawn_round_ids = tuple(sorted(self._drawn_round_ids)), set()
        self._is_reading, self._is_read_outdated, self._due_at = True, False, next_due_at
        return ReportStock(round_ids, roster_version, peer_ids, self._lifetime_s)

    def finish_read(self) -> bool:
        """Return whether to send the result."""
        self._is_reading, self.has_reported = False, not self._is_read_outdated
        return self.has_reported
