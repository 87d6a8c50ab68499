"""One job at a member of its cohort: its subscription, its model, its updates, and what the leader knows of those."""

import math
from collections import deque
from collections.abc import Sequence
from functools import partial
from operator import attrgetter

import msgspec

from padsum.masking.layout import build_scheme
from padsum.masking.task import MIN_THREADED_VALUE_COUNT, IntegerVector
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.backlog import Backlog
from padsum.protocol.hospital.effects import Compute, Effect, ObserveModel, ObserveOffer, Send
from padsum.protocol.hospital.host import JobHost
from padsum.protocol.hospital.inputs import Steps, calculate
from padsum.protocol.hospital.round_table import RoundTable
from padsum.protocol.hospital.subscription import JobSubscription
from padsum.protocol.hospital.updates import PendingUpdate
from padsum.protocol.hospital.versions import Versions
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import (
    STATISTIC_PART_BYTES,
    Abstention,
    JobAccepted,
    JobOffer,
    Publish,
    StatisticPart,
    Status,
    Subscribe,
    Unsubscribe,
)
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import truncate_text
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT


class JobParticipant:
    """Methods return their effects. The process owns `rounds` and their pads."""

    def __init__(
        self, versions: Versions, subscription: JobSubscription, rounds: RoundTable, backlog: Backlog, host: JobHost
    ) -> None:
        self.job_id = versions.job_id
        self.versions = versions
        self.subscription = subscription
        self.updates = host.create_updates(self.job_id)
        # Only while it is newer than `acceptance`.
        self.offer: JobOffer | None = None
        self.acceptance: JobAccepted | None = None
        # The request in progress. The result of any other is dropped.
        self.computation: Compute | None = None
        self._rounds = rounds
        self._backlog = backlog
        self._host = host
        self._is_running = False
        self._recent_plans: deque[RoundPlan] = deque(maxlen=MAX_ACTIVE_ROUND_COUNT)
        # These follow the current leader and only inform its scheduling, or that of training.
        self._seen_plan_round_id = self._ended_round_id = self._round_count = 0
        self._sent_status: Status | None = None
        # Whether the leader counts on the update of `_sent_status`, which no plan has claimed.
        self._has_offered_update = False
        self._has_sent_statistic = False
        # That of the last Subscribe.
        self._subscribed_revision: int | None = None

    @property
    def model(self) -> Model | None:
        return self.versions.model

    @property
    def round_ids(self) -> Sequence[int]:
        return self._rounds.get_round_ids(self.job_id)

    @property
    def abstention(self) -> Abstention | None:
        return self._host.get_abstention(self.offer or self.model)

    @property
    def problem(self) -> str:
        """Why the site cannot contribute, unless that is its administrator's decision."""
        refusal = self.subscription.refusal
        return (refusal.problem if refusal else self.subscription.problem) or self.updates.problem

    def get_deadline(self, now: float) -> float:
        retry_at = self.subscription.retry_at
        return min(self.updates.get_deadline(now), retry_at if retry_at > now else math.inf)

    def needs_subscription(self, now: float) -> bool:
        return self._find_refusal(now) is None

    def start_subscription(self, can_draw: bool, now: float) -> Subscribe:
        planned_key_bytes = {
            plan.round_id: plan.count_key_bytes(build_scheme(plan.layout, plan.task, plan.policy))
            for plan in self._recent_plans
            if plan.round_id > self.versions.version.round_id
        }
        job = self.offer or self.model
        self._subscribed_revision = None if job is None else self._host.get_approved_revision(job)
        return Subscribe(
            self.job_id,
            self.subscription.start(),
            model_digest=b"" if self.model is None else self.model.digest,
            ready_task_id=self._get_ready_task_id(now) if can_draw else "",
            import_id=self.get_import_id(),
            planned_key_bytes=planned_key_bytes,
            revision=self._subscribed_revision,
        )

    def update_subscription(self, can_draw: bool, now: float) -> list[Effect]:
        """Start or end the subscription, if the site's decision or a failure asks for that."""
        subscription = self.subscription
        if (refusal := self._find_refusal(now)) is None:
            return [Send(self.start_subscription(can_draw, now))] if subscription.number is None else []
        if self.model is not None and self.offer is not None and self.offer.final_version is not None:
            # The site stores its own copy. An extension of the job would come with a whole model anyway.
            self.versions.model, self.updates, self.computation = None, self._host.create_updates(self.job_id), None
        if refusal.abstention not in (None, "paused"):
            # The site may not have stored the last model that it has accepted, so after an approval it asks again.
            self.acceptance = None
        if refusal == subscription.refusal:
            return []
        subscription.end(refusal)
        self._is_running = False
        return [Send(refusal)]

    def handle_offer(self, offer: JobOffer) -> list[Effect]:
        if self._subscribed_revision is not None and self.subscription.number is not None:
            # The leader may have ended it, since the job has another revision.
            self.subscription.end()
        if self.subscription.is_accepted:
            raise ProtocolError(f"job_id={self.job_id} was offered to one of its subscribers")
        self.offer, self._is_running = offer, False
        return [ObserveOffer(offer)]

    def handle_acceptance(self, acceptance: JobAccepted) -> Steps[list[Effect]]:
        catch_up, previous_model = self.subscription.catch_up, self.model
        self.versions.check_version(acceptance.version)
        build_model = partial(catch_up.build_model, acceptance, previous_model, self._host.load_model)
        model = yield from calculate(catch_up.count_values(previous_model), build_model)
        if self.subscription.number != acceptance.subscription_number:
            return []
        effects = self.versions.handle_acceptance(acceptance, model)
        self.subscription.handle_acceptance()
        self.offer, self.acceptance, self._has_sent_statistic = None, acceptance, False
        self._is_running, self._sent_status, self._seen_plan_round_id = acceptance.status == "running", None, 0
        effects += self.end_rounds(acceptance.ended_round_id, max(acceptance.included_round_ids, default=0))
        self.updates.handle_acceptance(model, acceptance.closed_round_count)
        is_descendant = previous_model is not None and (not catch_up.snapshot or previous_model.digest == model.digest)
        self.updates.handle_model(model, is_descendant)
        return [*effects, ObserveModel(model, acceptance)]

    def handle_publish(self, step: Publish, body: RoundSaved, is_included: bool) -> Steps[list[Effect]]:
        subscription_number = self.subscription.number
        successor = yield from self.versions.build_successor(step, body)
        # A later Subscribe has named the previous model as the base of its catch-up.
        if self.subscription.number != subscription_number:
            return []
        effects = self.versions.handle_publish(step, body, successor)
        effects += self.end_rounds(body.round_id, body.round_id if is_included else 0)
        assert self.model is not None and self.acceptance is not None
        self.updates.handle_model(self.model, True)
        return [*effects, ObserveModel(self.model, self.acceptance)]

    def end_rounds(self, ended_round_id: int, included_round_id: int) -> list[Effect]:
        """Only for a subscriber, which sees the outcome of every round of the job."""
        effects = self._rounds.end_rounds(self.job_id, ended_round_id)
        self._count_round(ended_round_id)
        self.updates.record_outcome(self.round_ids, included_round_id)
        self._ended_round_id = ended_round_id
        return effects

    def observe_plan(self, round_id: int) -> None:
        """A plan has arrived, which may yet be refused."""
        self._count_round(round_id)
        self._seen_plan_round_id = round_id

    def record_plan(self, plan: RoundPlan, is_pipelined: bool) -> None:
        self._recent_plans.append(plan)
        self.updates.is_pipelined = is_pipelined

    def get_import_id(self) -> str:
        return self._host.get_import_id(job) if (job := self.offer or self.model) else ""

    def take_update(self, plan: RoundPlan, now: float) -> Steps[tuple[PendingUpdate, IntegerVector]]:
        """Return the update for `plan`, or raise PadsumError."""
        self._has_offered_update = False
        if self.model is None or self._rounds.is_drawing(self.job_id) or not self._has_update(self.model, now):
            raise ProtocolError("no update is ready")
        self.updates.record_claim(self.model, self._round_count, now)
        update, encode = self.updates.take_update(self.model, plan)
        return update, (yield from calculate(MIN_THREADED_VALUE_COUNT if plan.site_count else plan.task.length, encode))

    def start_training(self, has_leader: bool, now: float) -> Compute | None:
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
        is_ready = can_draw and bool(self._get_ready_task_id(now))
        release, statistic = updates.describe_release(model) if model is not None and is_ready else (None, b"")
        status = Status(
            self.job_id,
            ended_round_id=self._ended_round_id,
            task_id="" if model is None else model.task.task_id,
            is_ready=is_ready,
            problem=truncate_text(updates.problem),
            plan_round_id=max(self._seen_plan_round_id, self._ended_round_id) if is_ready else 0,
            training_s=updates.training_s,
            abstention=self.abstention,
            # An approval changes the weight of a release without any round.
            weight=updates.get_weight(model) if model is not None and model.is_release() else 1.0,
            import_id=self.get_import_id(),
            release=release or msgspec.UNSET,
        )
        # The leader knows that its plan has claimed the update, so that change needs no message.
        sent, is_claimed = self._sent_status, not is_ready and self._seen_plan_round_id > self._ended_round_id
        get_fields = attrgetter("ended_round_id", "problem", "abstention")
        is_known = is_claimed and sent and not self._has_offered_update and get_fields(sent) == get_fields(status)
        if is_known or status == sent:
            return []
        self._sent_status, self._has_offered_update = status, is_ready
        weight = 1.0 if model is None else updates.get_weight(model)
        return [*self._send_statistic(statistic), Send(msgspec.structs.replace(status, weight=weight))]

    def _send_statistic(self, content: bytes) -> list[Effect]:
        if self._has_sent_statistic or not content:
            return []
        self._has_sent_statistic = True
        parts = [
            content[start : start + STATISTIC_PART_BYTES] for start in range(0, len(content), STATISTIC_PART_BYTES)
        ]
        return [
            Send(StatisticPart(self.job_id, index, index == len(parts) - 1, part)) for index, part in enumerate(parts)
        ]

    def _find_refusal(self, now: float) -> Unsubscribe | None:
        """Return None if the site needs the job's models.

        It gets them only while it consents to the job and its own limits permit that. A pause does not end the consent.
        """
        subscription, offer, abstention = self.subscription, self.offer, self.abstention
        if now < subscription.retry_at or abstention not in (None, "paused") or (offer and offer.status == "queued"):
            return Unsubscribe(self.job_id, abstention, subscription.problem)
        if self._has_final_version():
            return Unsubscribe(self.job_id, abstention)
        # Each version that a subscriber accepts has passed these checks too.
        if (job := offer or self.model) is None or (subscription.is_accepted and not self.updates.is_job_refused):
            return None
        problem = "" if offer and offer.final_version else self._host.find_refusal(job)
        return Unsubscribe(self.job_id, abstention, truncate_text(problem)) if problem else None

    def _has_final_version(self) -> bool:
        """An earlier process may not have stored the model of the durable version, so only this one counts."""
        if self.acceptance is None:
            return False
        if self.offer is not None:
            return self.offer.final_version == self.versions.version
        is_finished = self.model is not None and self.model.is_finished
        return self.subscription.is_accepted and (is_finished or self.acceptance.status == "stopped")

    def _get_ready_task_id(self, now: float) -> str:
        """Return the task for which a plan may count on an update, or an empty string."""
        if (model := self.model) is None or not self._is_running or not self._has_update(model, now):
            return ""
        return model.task.task_id if self.updates.can_offer(model, now, bool(self.round_ids)) else ""

    def _count_round(self, round_id: int) -> None:
        self._round_count += round_id > max(self._seen_plan_round_id, self._ended_round_id)

    def _has_update(self, model: Model, now: float) -> bool:
        """After a suspension, `model` may have been replaced by a version that the hospital has not read yet."""
        lag_s = now - self._backlog.get_arrival_time(now)
        return self.updates.is_ready(model, now) and lag_s <= self.updates.max_staleness_s and not self.abstention
