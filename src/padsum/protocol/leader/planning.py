"""Turns the hospitals' reports and the scheduler's decision into the plan of the next round."""

import math
from bisect import bisect_right
from collections.abc import Set
from functools import partial

import msgspec
import numpy as np

from padsum.masking.layout import compute_pad_bytes
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol.invitations import PlannedRound, create_planned_round
from padsum.protocol.leader.health import Health
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.timing import Timing
from padsum.protocol.leader.widths import WidthController
from padsum.protocol.messages import StockReport
from padsum.protocol.model import Model
from padsum.protocol.stock_reports import decode_stock_report
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.decisions import Overlap, Wait, WaitCause
from padsum.scheduling.scheduler import Scheduler

DECISION_INTERVAL_S_PER_HOSPITAL = 1e-5


class RoundPlanner:
    def __init__(
        self, term: int, policy: Policy, sessions: Sessions, scheduler: Scheduler, health: Health, timing: Timing
    ) -> None:
        self.widths = WidthController()
        self.next_decision_at = -math.inf
        # Of the last plan.
        self.overlap = Overlap.NONE
        self._term = term
        self._min_participants = policy.min_participants
        # The policy of the last plan, whose `min_participants` may exceed the federation's.
        self._policy = policy
        self._sessions = sessions
        self._scheduler = scheduler
        self._health = health
        self._timing = timing

    def observe_stock(self, hospital_id: int, report: StockReport, now: float) -> None:
        sessions = self._sessions
        if report.roster_version != sessions.roster.version:
            return
        peer_ids = sessions.member_ids[bisect_right(sessions.member_ids, hospital_id) :] if report.stock_bytes else []
        stock = decode_stock_report(report, len(peer_ids))
        max_age_s = sessions.report_interval_s + sessions.max_silence_s
        self._scheduler.observe_stock(hospital_id, peer_ids, stock, now, report.drawn_round_id, max_age_s=max_age_s)
        sessions.record_expired_key(hospital_id, report.expired_bytes)

    def plan_round(
        self, round_id: int, model: Model, live_ids: Set[int], timeout_s: float, now: float
    ) -> PlannedRound | Wait:
        sessions, timing = self._sessions, self._timing
        self.next_decision_at = now + DECISION_INTERVAL_S_PER_HOSPITAL * len(sessions.member_ids)
        usable_ids = self._health.select_usable_ids(live_ids, self._min_participants, now)
        scheduler = self._scheduler
        ready_count = int(np.count_nonzero(scheduler.availability.rows["state"] == HospitalState.READY))
        task = self._narrow_task(model, ready_count)
        scheduler.usable_lifetime_s = max(sessions.get_key_lifetime() - sessions.stock_lifetime_s, 0)
        scheduler.usual_upload_s, scheduler.max_upload_s = (
            timing.get_usual_upload_time(),
            timing.split_timeout(timeout_s)[0],
        )
        decision = scheduler.plan_next_round(
            now,
            partial(compute_pad_bytes, task),
            partial(compute_pad_bytes, model.task),
            self._health.get_blocked_links(now),
            excluded_ids=live_ids - usable_ids,
            awaits_all=model.is_statistic_round,
        )
        timing.key_period_s = self._scheduler.period_s
        if isinstance(decision, Wait):
            timing.is_key_expiring |= decision.is_key_expiring
            if decision.cause == WaitCause.KEY_SHORTAGE:
                self.widths.record_key_shortage(model.task)
            return decision
        self.overlap = decision.overlap
        self._policy = msgspec.structs.replace(self._policy, min_participants=decision.min_participants)
        return create_planned_round(
            round_id=round_id,
            term=self._term,
            roster_version=sessions.roster.version,
            model_digest=model.digest,
            task=model.task if decision.is_wide else task,
            policy=self._policy,
            layout=decision.layout,
            boot_nonces=sessions.get_boot_nonces(decision.layout.member_ids),
            timeout_s=timeout_s,
            encoding=model.plan_encoding(self._policy.min_honest_participants),
        )

    def _narrow_task(self, model: Model, ready_count: int) -> Task:
        """The step follows the plan's minimum, so the noise in steps is nearly the same under the last plan's."""
        encoding = model.plan_encoding(self._policy.min_honest_participants)
        return self.widths.narrow_task(model.task, ready_count, model.predict_deviation(encoding, ready_count))
