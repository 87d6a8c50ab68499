"""One hospital process.

Feed it inputs through the `handle_*` methods. After any of them, and at `deadline`, call `poll` and carry out the
returned effects in order.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from operator import attrgetter

import msgspec

from padsum.errors import PadsumError
from padsum.events import MessageRefused, PlanAccepted, UpdateMasked
from padsum.masking.layout import build_scheme
from padsum.masking.pad import Pad
from padsum.masking.policy import Policy
from padsum.protocol.assignments import MemberAssignment, verify_boot_nonce
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.backlog import Backlog
from padsum.protocol.hospital.checks import check_plan
from padsum.protocol.hospital.effects import (
    DrawPads,
    Effect,
    FetchPads,
    InstallRoster,
    Persist,
    RecordEvent,
    RecordRelease,
    ReportStock,
    Send,
    VoidPads,
)
from padsum.protocol.hospital.round import HospitalRound, destroy_pads, record_pad_receipt
from padsum.protocol.hospital.session import LeaderSession
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.hospital.versions import Versions
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import (
    Abstention,
    Beacon,
    CoordinatorMessage,
    Hello,
    ModelSnapshot,
    Publish,
    Resend,
    RosterOffer,
    SessionAccepted,
    Status,
    StockLifetime,
    Witness,
)
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster, SignedRoster, check_successor
from padsum.protocol.round_messages import (
    Abandon,
    Acknowledge,
    Close,
    Decline,
    LeaderRoundMessage,
    Manifests,
    Open,
    Unmask,
    Upload,
    truncate_text,
)
from padsum.protocol.signing import Signer
from padsum.protocol.stock_reports import build_stock_report
from padsum.scheduling.settings import MAX_ACTIVE_ROUND_COUNT
from padsum.scheduling.stock import LinkStock


@dataclass(frozen=True)
class HospitalIdentity:
    """`boot_nonce` is random and never stored, so no other process of this hospital has it."""

    hospital_id: int
    boot_nonce: bytes
    signer: Signer
    authority_public_key: bytes
    policy: Policy
    # By link: the longest time that key can have left on delivery.
    key_lifetimes_s: Sequence[float] = (900.0,)
    # False for a site that is linked only to hubs, which report those links.
    has_higher_peers: Callable[[Roster], bool] = lambda _: True
    # Whether a link has buffered key, which each new session destroys.
    buffers_key: bool = False
    import_id: str = ""
    former_hospital_ids: tuple[int, ...] = ()


@dataclass
class _ActiveRound:
    """`model` is the plan's. `sent_messages` are those that a reconnection may have lost."""

    content: HospitalRound
    model: Model
    masking_event: UpdateMasked | None = None
    sent_messages: list[Send] = field(default_factory=list)


class Hospital:
    def __init__(
        self,
        identity: HospitalIdentity,
        signed_roster: SignedRoster,
        versions: Versions,
        updates: Updates,
        clock: Callable[[], float],
        get_abstention: Callable[[], Abstention | None] = lambda: None,
    ) -> None:
        self.session = LeaderSession()
        self.roster = signed_roster.roster
        self._signed_roster = signed_roster
        self.deadline = math.inf
        self._identity = identity
        # The job of the last process, for a Witness: a restarted hospital has no model until a leader accepts it.
        self.stored_job_id = ""
        self._versions = versions
        self._updates = updates
        self._clock = clock
        self._backlog = Backlog()
        self._get_abstention = get_abstention
        self._effects: list[Effect] = []
        self.acceptance: SessionAccepted | None = None
        # By ascending round ID.
        self._rounds: dict[int, _ActiveRound] = {}
        self._last_plan_round_id = 0
        self._recent_plans: deque[RoundPlan] = deque(maxlen=MAX_ACTIVE_ROUND_COUNT)
        # These follow the current leader and only inform its scheduling.
        self._seen_plan_round_id = self._drawn_round_id = self._ended_round_id = 0
        self._sent_status: Status | None = None
        # Whether the leader counts on the update of `_sent_status`, which no plan has claimed.
        self._has_offered_update = False
        self._is_reading_stock = self._has_reported_stock = False
        self._report_stock_at = math.inf
        self._stock_lifetime_s = 0.0

    def handle_message(self, coordinator_id: int, message: CoordinatorMessage) -> None:
        if isinstance(message, Beacon):
            self._handle_beacon(coordinator_id, message)
        elif coordinator_id != self.session.leader_id:
            return
        elif isinstance(message, ModelSnapshot) or (isinstance(message, Publish) and not self.session.is_accepted):
            self._versions.buffer_catch_up(message)
        elif self.session.is_accepted or isinstance(message, SessionAccepted):
            try:
                self._handle_leader_message(message)
                self._updates.model_current_at = self._backlog.get_arrival_time(self._clock())
            except PadsumError as error:
                round_id = message.plan.round_id if isinstance(message, Open) else getattr(message, "round_id", None)
                self.refuse_message(coordinator_id, round_id, error)
                if round_id is not None:
                    self._effects.append(Send(Decline(round_id, truncate_text(error), is_holding=False)))
                else:
                    # This hospital and the leader disagree on the model; a new session resolves that.
                    self.session.end_session()

    def build_witness(self) -> Witness:
        model = self._versions.model
        return Witness(self._versions.durable.witness, self.stored_job_id if model is None else model.task.task_id)

    def refuse_message(self, coordinator_id: int, round_id: int | None, error: PadsumError) -> None:
        self._effects.append(
            RecordEvent(MessageRefused(f"coordinator-{coordinator_id}", round_id, truncate_text(error)))
        )

    def handle_roster(self, signed_roster: SignedRoster) -> None:
        """Take a roster that the leader has not delivered. Raise ProtocolError if it is forged or forked."""
        if self._adopt_roster(signed_roster):
            self._effects.append(Send(RosterOffer(signed_roster)))

    def handle_disconnect(self, coordinator_id: int) -> None:
        """Active rounds are kept, because a new session or a new leader can finish them without new key."""
        self.session.handle_disconnect(coordinator_id)

    def handle_pads(self, request: DrawPads | FetchPads, pads: Mapping[int, Pad]) -> None:
        if pads:
            self._effects.append(record_pad_receipt(request, pads))
        round_ = self._get_round(request.round_id)
        if round_ is None:
            self._effects += destroy_pads(request.round_id, list(pads.values()))
            if isinstance(request, DrawPads):
                self._effects.append(VoidPads(request.round_id, {}))
            return
        try:
            if isinstance(request, DrawPads):
                self._add_round_effects(round_, self._upload_update(round_, pads))
            else:
                self._add_round_effects(round_, round_.content.handle_fetched_pads(request, pads))
                self._effects += round_.content.compute_response()
        except PadsumError as error:
            decline = Decline(request.round_id, truncate_text(error), is_holding=False)
            if isinstance(request, DrawPads):
                self._effects += destroy_pads(request.round_id, list(pads.values()))
                failed_peer_ids = tuple(peer_id for peer_id in request.peer_ids if peer_id not in pads)
                decline = Decline(request.round_id, decline.reason, True, failed_peer_ids)
            self._effects.append(Send(decline))

    def handle_contribution(self, result: object) -> None:
        """`result` is the contribution, or the PadsumError that prevented it."""
        self._updates.handle_contribution(result, self._clock())

    def handle_stock(self, request: ReportStock, stock: LinkStock) -> None:
        # A SessionAccepted during the read has made the next report due.
        self._is_reading_stock, self._has_reported_stock = (
            False,
            self._has_reported_stock or self._report_stock_at > -math.inf,
        )
        self._effects.append(Send(build_stock_report(request.drawn_round_id, request.roster_version, stock)))

    def poll(self) -> list[Effect]:
        """Every returned Send has its `coordinator_id`. Without a leader, messages for it are dropped."""
        self._backlog.get_arrival_time(now := self._clock())
        self._discard_expired_rounds(now)
        self.deadline = min((round_.content.timeout_at for round_ in self._rounds.values()), default=math.inf)
        self._updates.release_contribution(now)
        self._start_training(now)
        successor_at = self._updates.successor_at
        self.deadline = min(self.deadline, self._updates.release_at, successor_at if successor_at > now else math.inf)
        if self.acceptance is not None and self.session.is_accepted:
            self._report_readiness(self.acceptance, now)
            self._report_stock(self.acceptance, now)
        effects, self._effects = self._effects, []
        return [addressed for effect in effects if (addressed := self._address_effect(effect)) is not None]

    def _address_effect(self, effect: Effect) -> Effect | None:
        if isinstance(effect, Persist | RecordRelease):
            dependents = map(self._address_effect, effect.dependents)
            return replace(
                effect, dependents=tuple(item for item in dependents if isinstance(item, Send | RecordEvent))
            )
        if isinstance(effect, Send) and effect.coordinator_id is None:
            return replace(effect, coordinator_id=self.session.leader_id) if self.session.is_accepted else None
        return effect

    def _handle_beacon(self, coordinator_id: int, beacon: Beacon) -> None:
        if self.session.handle_beacon(coordinator_id, beacon, self._clock()):
            self._backlog.end_backlog(self._clock())
            self._effects.append(Send(witness := self.build_witness(), coordinator_id))
            model = self._versions.model
            ready_task_id = model.task.task_id if model and self._can_offer_update(model, self._clock()) else ""
            hello = Hello(
                term=self.session.term,
                boot_nonce=self._identity.boot_nonce,
                is_confirmed=self._versions.is_confirmed,
                roster_version=self.roster.version,
                model_digest=b"" if model is None else model.digest,
                session_number=self.session.session_number,
                round_ids=tuple(self._rounds),
                key_lifetime_s=statistics.median_low(self._identity.key_lifetimes_s),
                min_key_lifetime_s=min(self._identity.key_lifetimes_s),
                ready_task_id=ready_task_id,
                witness_position=(witness.entry.term, witness.entry.index) if witness.entry else (0, 0),
                policy=self._identity.policy,
                planned_key_bytes={
                    plan.round_id: plan.count_key_bytes(build_scheme(plan.layout, plan.task, plan.policy))
                    for plan in self._recent_plans
                    if plan.round_id > self._versions.durable.version.round_id
                },
                import_id=self._identity.import_id,
                former_hospital_ids=self._identity.former_hospital_ids,
            )
            self._effects.append(Send(hello, coordinator_id))

    def _handle_leader_message(self, message: CoordinatorMessage) -> None:
        match message:
            case SessionAccepted():
                self._handle_acceptance(message)
            case StockLifetime(lifetime_s):
                self._stock_lifetime_s, self._report_stock_at = lifetime_s, -math.inf
            case Open(plan):
                self._seen_plan_round_id = plan.round_id
                self._handle_plan(plan, message.assignment)
                self._updates.is_pipelined = message.is_pipelined
            case Resend(round_id, needs_upload) if round_ := self._get_round(round_id):
                messages = round_.sent_messages
                self._effects += [item for item in messages if needs_upload or not isinstance(item.message, Upload)]
            case Manifests() | Close() | Unmask():
                self._handle_round_message(message)
            case Publish():
                self._handle_publish(message)
            case Abandon(round_id):
                self._end_rounds(round_id, included_round_id=0)
                # The round may have been lost with a key server, so the leader waits for new reports.
                self._report_stock_at = -math.inf

    def _adopt_roster(self, offered: SignedRoster) -> bool:
        if is_newer := check_successor(self._signed_roster, offered, self._identity.authority_public_key):
            self.roster, self._signed_roster = offered.roster, offered
            self._effects.append(InstallRoster(offered))
        return is_newer

    def _handle_acceptance(self, acceptance: SessionAccepted) -> None:
        if acceptance.signed_roster is not None:
            self._adopt_roster(acceptance.signed_roster)
        if acceptance.roster_version is not None and acceptance.roster_version < self.roster.version:
            self._effects.append(Send(RosterOffer(self._signed_roster), self.session.leader_id))
        previous_model, has_snapshot = self._versions.model, self._versions.has_snapshot
        self._effects += self._versions.handle_acceptance(acceptance)
        if acceptance.witness_entry is not None:
            self._effects.append(self._versions.persist_witness(acceptance.witness_entry))
        self.acceptance, self._sent_status = acceptance, None
        self._stock_lifetime_s, self._report_stock_at = acceptance.stock_lifetime_s, -math.inf
        self._has_reported_stock &= self.session.is_accepted
        self._seen_plan_round_id = self._drawn_round_id = 0
        self._discard_rounds(self._rounds.keys() - set(acceptance.active_round_ids))
        self.session.handle_acceptance()
        self._end_rounds(acceptance.ended_round_id, acceptance.included_round_id)
        self._updates.synchronize_costs(acceptance.job_costs, self._versions.model, acceptance.closed_round_count)
        if (model := self._versions.model) is not None:
            is_descendant = previous_model is not None and (not has_snapshot or previous_model.digest == model.digest)
            self._updates.handle_model(model, is_descendant)

    def _handle_publish(self, step: Publish) -> None:
        body = step.entry.body
        if not isinstance(body, RoundSaved):
            raise ProtocolError(f"entry index={step.entry.index} is not a saved round")
        if body.round_id in self._rounds:
            self._rounds[body.round_id].content.check_saved_list(body.participant_ids)
        self._effects += self._versions.handle_publish(step, body)
        self._end_rounds(body.round_id, body.round_id if self._identity.hospital_id in body.participant_ids else 0)
        if self._versions.model is not None:
            self._updates.handle_model(self._versions.model, True)

    def _handle_plan(self, plan: RoundPlan, assignment: MemberAssignment) -> None:
        identity, model = self._identity, self._versions.model
        if plan.round_id in self._rounds and self._rounds[plan.round_id].content.plan.plan_hash == plan.plan_hash:
            return
        last_round_id = max(self._last_plan_round_id, self._versions.durable.version.round_id)
        if plan.round_id <= last_round_id:
            raise ProtocolError(f"round_id={plan.round_id} does not exceed the last round_id={last_round_id}")
        if model is None:
            raise ProtocolError("a plan arrived before any model")
        if self._get_abstention() == "left":
            raise ProtocolError("this hospital has left the federation")
        check_plan(plan, identity.policy, self.roster, model)
        verify_boot_nonce(
            plan, identity.hospital_id, identity.boot_nonce, assignment.nonce_proof, assignment.skipped_ids
        )
        round_ = HospitalRound(identity.hospital_id, plan, self.roster, identity.signer, self._clock)
        self._rounds[plan.round_id], self._last_plan_round_id = _ActiveRound(round_, model), plan.round_id
        self._recent_plans.append(plan)
        self._discard_rounds(list(self._rounds)[:-MAX_ACTIVE_ROUND_COUNT])
        # A leader opens a round only after the uploads of the previous one.
        self._drawn_round_id = plan.round_id - 1
        layout, policy = plan.layout, plan.policy
        event = PlanAccepted(
            plan.round_id,
            plan.plan_hash,
            layout.scheme,
            policy.collusion_threshold,
            policy.min_participants,
            layout.holder_ids,
            layout.spare_count,
            layout.skip_limit,
            prime=round_.prime,
        )
        self._effects.append(RecordEvent(event))
        if identity.hospital_id in layout.contributor_ids:
            self._has_offered_update = False
            try:
                self._effects.append(self._claim_update(self._rounds[plan.round_id], assignment.skipped_ids))
            except PadsumError as error:
                self._effects.append(Send(Decline(plan.round_id, truncate_text(error), is_holding=True)))

    def _claim_update(self, round_: _ActiveRound, skipped_ids: tuple[int, ...]) -> DrawPads:
        plan = round_.content.plan
        if not self._has_update(round_.model, self._clock()):
            raise ProtocolError("no update is ready")
        self._updates.record_claim(round_.model, plan.round_id, self._clock())
        update, vector = self._updates.take_update(round_.model, plan)
        round_.masking_event = UpdateMasked(plan.round_id, update.update_id, update.base_round_id, skipped_ids)
        return round_.content.request_pads(vector, skipped_ids)

    def _upload_update(self, round_: _ActiveRound, pads: Mapping[int, Pad]) -> list[Effect]:
        if abstention := self._get_abstention():
            raise ProtocolError(f"this hospital sends no update: {abstention}")
        assert round_.masking_event is not None
        return [RecordEvent(round_.masking_event), *round_.content.mask_update(pads, round_.model)]

    def _add_round_effects(self, round_: _ActiveRound, effects: list[Effect]) -> None:
        sends = (effect for effect in effects if isinstance(effect, Send))
        round_.sent_messages += [send for send in sends if isinstance(send.message, Upload | Acknowledge)]
        self._effects += effects

    def _handle_round_message(self, message: LeaderRoundMessage) -> None:
        round_ = self._get_round(message.round_id)
        if round_ is None:
            raise ProtocolError(f"round_id={message.round_id} is not active at this hospital")
        match message:
            case Manifests():
                self._add_round_effects(round_, round_.content.handle_manifests(message))
            case Close():
                self._effects += round_.content.confirm_list(message)
                self._versions.note_witness(message.entry)
                self._drawn_round_id = max(self._drawn_round_id, message.round_id)
                round_.sent_messages.clear()
            case Unmask():
                self._effects += round_.content.handle_unmask(message)

    def _get_round(self, round_id: int) -> _ActiveRound | None:
        self._discard_expired_rounds(self._clock())
        return self._rounds.get(round_id)

    def _discard_expired_rounds(self, now: float) -> None:
        self._discard_rounds([key for key, round_ in self._rounds.items() if now >= round_.content.timeout_at])

    def _discard_rounds(self, round_ids: Iterable[int]) -> None:
        for round_id in sorted(round_ids):
            self._effects += self._rounds.pop(round_id).content.end()

    def _end_rounds(self, ended_round_id: int, included_round_id: int) -> None:
        self._discard_rounds([round_id for round_id in self._rounds if round_id <= ended_round_id])
        self._updates.record_outcome(self._rounds, included_round_id)
        self._ended_round_id, self._drawn_round_id = ended_round_id, max(self._drawn_round_id, ended_round_id)

    def _has_update(self, model: Model, now: float) -> bool:
        """After a suspension, `model` may have been replaced by a version that the hospital has not read yet."""
        # A failed draw costs its update's budget, so a hung key server must not get several.
        if self._get_abstention() or any(round_.content.is_drawing for round_ in self._rounds.values()):
            return False
        lag_s = now - self._backlog.get_arrival_time(now)
        return (
            self._updates.is_ready(model, now) and lag_s <= self._updates.max_staleness_s and not self._get_abstention()
        )

    def _can_offer_update(self, model: Model, now: float) -> bool:
        """The leader must not plan with the buffered key of an earlier session."""
        if self._identity.buffers_key and not (self.session.is_accepted and self._has_reported_stock):
            return False
        return self._has_update(model, now) and self._updates.can_offer(model, now, bool(self._rounds))

    def _start_training(self, now: float) -> None:
        model = self._versions.model
        if model is None or self.acceptance is None or not self.acceptance.is_job_running or self._get_abstention():
            return
        if self.session.leader_id is None and model.can_overlap(1):
            # Training during an outage makes the hospital ready as soon as it reconnects.
            self._updates.is_pipelined = True
        if computation := self._updates.start_computation(model, self._versions.durable.version.round_id, now):
            # Training needs no fsync, so it starts ahead of one.
            self._effects.insert(0, computation)

    def _report_readiness(self, acceptance: SessionAccepted, now: float) -> None:
        model = self._versions.model
        is_ready = model is not None and acceptance.is_job_running and self._can_offer_update(model, now)
        status = Status(
            ended_round_id=self._ended_round_id,
            task_id="" if model is None else model.task.task_id,
            is_ready=is_ready,
            problem=truncate_text(self._updates.problem),
            plan_round_id=max(self._seen_plan_round_id, self._ended_round_id) if is_ready else 0,
            training_s=self._updates.training_s,
            abstention=self._get_abstention(),
            # An approval changes the weight of a release without any round.
            weight=self._updates.get_weight(model) if model is not None and model.is_release() else 1.0,
        )
        # The leader knows that its plan has claimed the update, so that change needs no message.
        sent, is_claimed = self._sent_status, not is_ready and self._seen_plan_round_id > self._ended_round_id
        get_fields = attrgetter("ended_round_id", "problem", "abstention")
        if is_claimed and sent and not self._has_offered_update and get_fields(sent) == get_fields(status):
            return
        if status != sent:
            self._sent_status, self._has_offered_update = status, is_ready
            weight = 1.0 if model is None else self._updates.get_weight(model)
            status = msgspec.structs.replace(status, weight=weight, budget=self._updates.build_budget_report())
            self._effects.append(Send(status))

    def _report_stock(self, acceptance: SessionAccepted, now: float) -> None:
        if self._is_reading_stock:
            return
        if now >= self._report_stock_at:
            self._is_reading_stock, self._report_stock_at = True, now + acceptance.report_interval_s
            identity = self._identity
            member_ids = self.roster.hospital_ids if identity.has_higher_peers(self.roster) else ()
            peer_ids = tuple(sorted(key for key in member_ids if key > identity.hospital_id))
            self._effects.append(
                ReportStock(self._drawn_round_id, self.roster.version, peer_ids, self._stock_lifetime_s)
            )
        else:
            self.deadline = min(self.deadline, self._report_stock_at)
