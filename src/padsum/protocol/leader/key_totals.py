"""The federation's key that has entered no pad, from the hospitals' stock reports."""

from padsum.protocol.messages import StockReport

# A faulty hospital's reports must not take a sum beyond the integers that a status can encode.
MAX_TOTAL_BYTES = 2**62


class ReportedKeyTotals:
    """The hospitals store their totals, so a new leader regains the sums with their first reports."""

    def __init__(self) -> None:
        self.expired_bytes = self.discarded_bytes = 0
        # By hospital ID: the expired and the discarded bytes of its last report.
        self._last_totals: dict[int, tuple[int, int]] = {}
        self._buffered_bytes: dict[int, int] = {}

    @property
    def buffered_bytes(self) -> int:
        return min(sum(self._buffered_bytes.values()), MAX_TOTAL_BYTES)

    def record_report(self, hospital_id: int, report: StockReport) -> None:
        """A crash can lower a hospital's totals. The sums never decrease."""
        expired_bytes, discarded_bytes = self._last_totals.get(hospital_id, (0, 0))
        self.expired_bytes = _add_increase(self.expired_bytes, report.expired_bytes - expired_bytes)
        self.discarded_bytes = _add_increase(self.discarded_bytes, report.discarded_bytes - discarded_bytes)
        self._last_totals[hospital_id] = report.expired_bytes, report.discarded_bytes
        self._buffered_bytes[hospital_id] = max(report.buffered_bytes, 0)


def _add_increase(total_bytes: int, change_bytes: int) -> int:
    return min(total_bytes + max(change_bytes, 0), MAX_TOTAL_BYTES)
