"""One job at a hospital: its model, its updates, the order of its rounds, and what the leader knows of those."""

import math
from collections import deque
from collections.abc import Callable
from operator import attrgetter

import msgspec

from padsum.masking.layout import build_scheme
from padsum.masking.task import IntegerVector
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.backlog import Backlog
from padsum.protocol.hospital.effects import (
    Compute,
    Effect,
    Send,
)
from padsum.protocol.hospital.updates import PendingUpdate, Updates
from padsum.protocol.hospital.versions import Versions
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import (
    Abstention,
    Publish,
    SessionAccepted,
    Status,
)
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import (
    truncate_text,
)
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT


class JobParticipant:
    """Methods return their effects. The process owns the rounds and their pads; `round_ids` are this job's."""

    def __init__(
        self,
        versions: Versions,
        updates: Updates,
        backlog: Backlog,
        get_abstention: Callable[[Model | None], Abstention | None],
    ) -> None:
        self.job_id = versions.job_id
        self.versions = versions
        self.updates = updates
        # In the order of their acceptance.
        self.round_ids: list[int] = []
        # The request in progress, by which its result finds this job.
        self.computation: Compute | None = None
        self._backlog = backlog
        self._get_abstention = get_abstention
        self._is_running = False
        self._recent_plans: deque[RoundPlan] = deque(maxlen=MAX_ACTIVE_ROUND_COUNT)
        # These follow the current leader and only inform its scheduling, or that of training.
        self._seen_plan_round_id = self._ended_round_id = self._round_count = 0
        self._sent_status: Status | None = None
        # Whether the leader counts on the update of `_sent_status`, which no plan has claimed.
        self._has_offered_update = False

    @property
    def model(self) -> Model | None:
        return self.versions.model

    @property
    def abstention(self) -> Abstention | None:
        return self._get_abstention(self.model)

    def get_deadline(self, now: float) -> float:
        successor_at = self.updates.successor_at
        return min(self.updates.release_at, successor_at if successor_at > now else math.inf)

    def count_planned_key(self) -> dict[int, int]:
        """Return the key bytes of the latest plans that no version covers, by round ID."""
        return {
            plan.round_id: plan.count_key_bytes(build_scheme(plan.layout, plan.task, plan.policy))
            for plan in self._recent_plans
            if plan.round_id > self.versions.version.round_id
        }

    def handle_acceptance(self, acceptance: SessionAccepted, model: Model | None, has_snapshot: bool) -> list[Effect]:
        previous_model = self.model
        effects = self.versions.handle_acceptance(acceptance, model)
        self._is_running, self._sent_status, self._seen_plan_round_id = acceptance.is_job_running, None, 0
        self.round_ids = [round_id for round_id in self.round_ids if round_id in acceptance.active_round_ids]
        self.end_rounds(acceptance.ended_round_id, acceptance.included_round_id)
        self.updates.synchronize_costs(acceptance.job_costs, model, acceptance.closed_round_count)
        if model is not None:
            is_descendant = previous_model is not None and (not has_snapshot or previous_model.digest == model.digest)
            self.updates.handle_model(model, is_descendant)
        return effects

    def handle_publish(self, step: Publish, body: RoundSaved, is_included: bool) -> list[Effect]:
        effects = self.versions.handle_publish(step, body)
        self.end_rounds(body.round_id, body.round_id if is_included else 0)
        if self.model is not None:
            self.updates.handle_model(self.model, True)
        return effects

    def end_rounds(self, ended_round_id: int, included_round_id: int) -> None:
        """A job's rounds end in the order of their IDs."""
        self._count_round(ended_round_id)
        self.round_ids = [round_id for round_id in self.round_ids if round_id > ended_round_id]
        self.updates.record_outcome(self.round_ids, included_round_id)
        self._ended_round_id = ended_round_id

    def observe_plan(self, round_id: int) -> None:
        """A plan has arrived, which may yet be refused."""
        self._count_round(round_id)
        self._seen_plan_round_id = round_id

    def add_round(self, plan: RoundPlan, is_pipelined: bool) -> None:
        """It may displace this job's oldest round."""
        self.round_ids = [*self.round_ids, plan.round_id][-MAX_ACTIVE_ROUND_COUNT:]
        self._recent_plans.append(plan)
        self.updates.is_pipelined = is_pipelined

    def take_update(self, plan: RoundPlan, is_drawing: bool, now: float) -> tuple[PendingUpdate, IntegerVector]:
        """Return the update for `plan`, or raise PadsumError. `is_drawing`: an earlier one still awaits its pads."""
        self._has_offered_update = False
        if self.model is None or is_drawing or not self._has_update(self.model, now):
            raise ProtocolError("no update is ready")
        self.updates.record_claim(self.model, self._round_count, now)
        return self.updates.take_update(self.model, plan)

    def get_ready_task_id(self, now: float) -> str:
        """Return the task for which a plan may count on an update, or an empty string."""
        if (model := self.model) is None or not self._has_update(model, now):
            return ""
        return model.task.task_id if self.updates.can_offer(model, now, bool(self.round_ids)) else ""

    def start_training(self, has_leader: bool, now: float) -> Compute | None:
        self.updates.release_contribution(now)
        if (model := self.model) is None or not self._is_running or self.abstention:
            return None
        if not has_leader and model.can_overlap(1):
            # Training during an outage makes the hospital ready as soon as it reconnects.
            self.updates.is_pipelined = True
        if computation := self.updates.start_computation(model, self.versions.version.round_id, now):
            self.computation = computation
        return computation

    def report_readiness(self, can_draw: bool, now: float) -> list[Effect]:
        model, updates = self.model, self.updates
        is_ready = can_draw and self._is_running and bool(self.get_ready_task_id(now))
        status = Status(
            ended_round_id=self._ended_round_id,
            task_id="" if model is None else model.task.task_id,
            is_ready=is_ready,
            problem=truncate_text(updates.problem),
            plan_round_id=max(self._seen_plan_round_id, self._ended_round_id) if is_ready else 0,
            training_s=updates.training_s,
            abstention=self.abstention,
            # An approval changes the weight of a release without any round.
            weight=updates.get_weight(model) if model is not None and model.is_release() else 1.0,
        )
        # The leader knows that its plan has claimed the update, so that change needs no message.
        sent, is_claimed = self._sent_status, not is_ready and self._seen_plan_round_id > self._ended_round_id
        get_fields = attrgetter("ended_round_id", "problem", "abstention")
        is_known = is_claimed and sent and not self._has_offered_update and get_fields(sent) == get_fields(status)
        if is_known or status == sent:
            return []
        self._sent_status, self._has_offered_update = status, is_ready
        weight = 1.0 if model is None else updates.get_weight(model)
        return [Send(msgspec.structs.replace(status, weight=weight, budget=updates.build_budget_report()))]

    def _count_round(self, round_id: int) -> None:
        self._round_count += round_id > max(self._seen_plan_round_id, self._ended_round_id)

    def _has_update(self, model: Model, now: float) -> bool:
        """After a suspension, `model` may have been replaced by a version that the hospital has not read yet."""
        lag_s = now - self._backlog.get_arrival_time(now)
        return self.updates.is_ready(model, now) and lag_s <= self.updates.max_staleness_s and not self.abstention
