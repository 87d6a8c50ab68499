"""A leader's transfer of the leadership to a chosen replica.

The leader names a successor, lets its application finish its work, and then yields. It keeps its term until the
successor has taken the next one in etcd, so a handover that fails leaves the leader in place. For safety, it is an
ordinary election.
"""

from collections.abc import Sequence

from padsum.replication.machine.context import Context, View
from padsum.replication.messages import Degradation, Report

# A successor may lack this many committed entries.
MAX_SUCCESSOR_LAG = 8
FAILED_HANDOVER_DELAY_S = 10.0
# For each degradation: how long it must be reported, and how long the application may then take to finish its work.
# A slow link and the loss of most clients keep the work in progress from ending.
DELAYS_S = {
    Degradation.DISK: (2.0, 600.0),
    Degradation.ETCD: (1.0, 600.0),
    Degradation.ROUTE: (2.0, 600.0),
    Degradation.LINK: (0.0, 0.0),
    Degradation.NO_ROUTE: (2.0, 0.25),
}


class Handover:
    """`successor_id` is set while a handover is in progress. With `is_yielding`, that replica takes the next term."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.successor_id: int | None = None
        self.is_yielding = False
        self._drain_timeout_s = 0.0
        self._is_drained = False

    def start(self, successor_id: int, drain_timeout_s: float) -> None:
        if not self.is_yielding:
            self.successor_id, self._drain_timeout_s = successor_id, drain_timeout_s

    def mark_drained(self) -> None:
        """The application has no work that a change of leader would lose."""
        self._is_drained = self.successor_id is not None

    def poll(self, view: View, candidates: Sequence[Report], head_index: int) -> None:
        context, degradation = self._context, view.own.local.degradation
        better = [report for report in candidates if report.local.degradation < degradation]
        if degradation in (Degradation.ROUTE, Degradation.NO_ROUTE):
            # A replica reports no such fault while it is busy or gains clients, however few it reaches.
            rejected_ids = {replica_id for replica_id, route in view.route_degradations if route >= degradation}
            better = [report for report in better if report.replica_id not in rejected_ids]
        if better and "handover" not in context.timers:
            delay_s, drain_timeout_s = DELAYS_S[degradation]
            if context.has_lasted(("degraded", degradation), delay_s):
                if self.successor_id is not None:
                    self.start(self.successor_id, min(drain_timeout_s, self._drain_timeout_s))
                elif (successor := select_successor(better, head_index)) is not None:
                    self.start(successor.replica_id, drain_timeout_s)
        if self.successor_id is None:
            return
        is_present = any(report.replica_id == self.successor_id for report in candidates)
        if not is_present or (self.is_yielding and context.has_lasted("yielding", view.failure_timeout_s)):
            self.successor_id, self.is_yielding, self._is_drained = None, False, False
            context.start_timer("handover", FAILED_HANDOVER_DELAY_S)
        elif not self.is_yielding:
            self.is_yielding = self._is_drained or context.has_lasted("draining", self._drain_timeout_s)


def select_successor(candidates: Sequence[Report], head_index: int) -> Report | None:
    current = [report for report in candidates if report.local.last.index >= head_index - MAX_SUCCESSOR_LAG]
    return min(current, key=lambda report: (report.local.degradation, report.replica_id), default=None)
