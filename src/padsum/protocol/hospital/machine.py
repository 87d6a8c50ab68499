"""One hospital process.

Feed it inputs through the `handle_*` methods. After any of them, and at `deadline`, call `poll` and carry out the
returned effects in order.

It owns what all jobs share: the session, the roster, the replay window, the rounds and the stock reports. Each job has
a JobParticipant.
"""

import math
import statistics
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from padsum.errors import PadsumError
from padsum.events import MessageRefused, PlanAccepted, UpdateMasked
from padsum.legacy.log_state import UNNAMED_JOB_ID
from padsum.masking.pad import Pad
from padsum.masking.policy import Policy
from padsum.protocol.assignments import verify_boot_nonce
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.backlog import Backlog
from padsum.protocol.hospital.checks import check_plan
from padsum.protocol.hospital.effects import (
    Compute,
    DrawPads,
    DurableState,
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
from padsum.protocol.hospital.participant import JobParticipant
from padsum.protocol.hospital.replay_window import ReplayWindow
from padsum.protocol.hospital.round import HospitalRound, destroy_pads, record_pad_receipt
from padsum.protocol.hospital.session import LeaderSession
from padsum.protocol.hospital.stock_reporter import StockReporter
from padsum.protocol.hospital.updates import Updates
from padsum.protocol.hospital.versions import CatchUp, DurableRecord, Versions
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
    StockLifetime,
    Witness,
)
from padsum.protocol.model import Model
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
        durable_state: DurableState,
        load_model: Callable[[Any], Model],
        create_updates: Callable[[], Updates],
        clock: Callable[[], float],
        get_abstention: Callable[[Model | None], Abstention | None] = lambda _: None,
    ) -> None:
        self.session = LeaderSession()
        self.roster = signed_roster.roster
        self._signed_roster = signed_roster
        self.deadline = math.inf
        self._identity = identity
        # The job of the last process, for a Witness: a restarted hospital has no model until a leader accepts it.
        self.stored_job_id = ""
        self._durable = DurableRecord(durable_state)
        self._catch_up = CatchUp()
        self._load_model = load_model
        self._create_updates = create_updates
        self._clock = clock
        self._backlog = Backlog()
        self._get_abstention = get_abstention
        self._effects: list[Effect] = []
        self.acceptance: SessionAccepted | None = None
        self._replay_window = ReplayWindow()
        self._rounds: dict[int, _ActiveRound] = {}
        self._stock = StockReporter()
        # By job ID. Until a leader names a job, there is one without a model.
        self.jobs = {UNNAMED_JOB_ID: self._create_job(UNNAMED_JOB_ID, is_confirmed=False)}

    @property
    def job(self) -> JobParticipant:
        """The only job. The leader's messages name none, and so belong to this one."""
        [job] = self.jobs.values()
        return job

    def handle_message(self, coordinator_id: int, message: CoordinatorMessage) -> None:
        if isinstance(message, Beacon):
            self._handle_beacon(coordinator_id, message)
        elif coordinator_id != self.session.leader_id:
            return
        elif isinstance(message, ModelSnapshot) or (isinstance(message, Publish) and not self.session.is_accepted):
            self._catch_up.add_message(message)
        elif self.session.is_accepted or isinstance(message, SessionAccepted):
            try:
                self._handle_leader_message(message)
                self.job.updates.model_current_at = self._backlog.get_arrival_time(self._clock())
            except PadsumError as error:
                round_id = message.plan.round_id if isinstance(message, Open) else getattr(message, "round_id", None)
                self.refuse_message(coordinator_id, round_id, error)
                if round_id is not None:
                    self._effects.append(Send(Decline(round_id, truncate_text(error), is_holding=False)))
                else:
                    # This hospital and the leader disagree on the model; a new session resolves that.
                    self.session.end_session()

    def build_witness(self) -> Witness:
        model = self.job.model
        return Witness(self._durable.state.witness, self.stored_job_id if model is None else model.task.task_id)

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

    def handle_contribution(self, request: Compute, result: object) -> None:
        """`result` is the contribution, or the PadsumError that prevented it. That of a replaced job is dropped."""
        for job in self.jobs.values():
            if job.computation is request:
                job.updates.handle_contribution(result, self._clock())

    def handle_stock(self, request: ReportStock, stock: LinkStock) -> None:
        if self._stock.finish_read():
            self._effects.append(Send(build_stock_report(request.drawn_round_ids, request.roster_version, stock)))

    def poll(self) -> list[Effect]:
        """Every returned Send has its `coordinator_id`. Without a leader, messages for it are dropped."""
        self._backlog.get_arrival_time(now := self._clock())
        self._discard_rounds()
        self.deadline = min((round_.content.timeout_at for round_ in self._rounds.values()), default=math.inf)
        for job in self.jobs.values():
            if computation := job.start_training(self.session.leader_id is not None, now):
                # Training needs no fsync, so it starts ahead of one.
                self._effects.insert(0, computation)
            self.deadline = min(self.deadline, job.get_deadline(now))
            if self.session.is_accepted:
                self._effects += job.report_readiness(self._can_draw(job), now)
        if self.acceptance is not None and self.session.is_accepted:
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
            job, model = self.job, self.job.model
            ready_task_id = job.get_ready_task_id(self._clock()) if self._can_draw(job) else ""
            hello = Hello(
                term=self.session.term,
                boot_nonce=self._identity.boot_nonce,
                is_confirmed=job.versions.is_confirmed,
                roster_version=self.roster.version,
                model_digest=b"" if model is None else model.digest,
                session_number=self.session.session_number,
                round_ids=tuple(self._rounds),
                key_lifetime_s=statistics.median_low(self._identity.key_lifetimes_s),
                min_key_lifetime_s=min(self._identity.key_lifetimes_s),
                ready_task_id=ready_task_id,
                witness_position=(witness.entry.term, witness.entry.index) if witness.entry else (0, 0),
                policy=self._identity.policy,
                planned_key_bytes=job.count_planned_key(),
                import_id=self._identity.import_id,
                former_hospital_ids=self._identity.former_hospital_ids,
            )
            self._effects.append(Send(hello, coordinator_id))

    def _handle_leader_message(self, message: CoordinatorMessage) -> None:
        match message:
            case SessionAccepted():
                self._handle_acceptance(message)
            case StockLifetime(lifetime_s):
                self._stock.request_report(lifetime_s)
            case Open():
                self._handle_plan(self.job, message)
            case Resend(round_id, needs_upload) if round_ := self._get_round(round_id):
                messages = round_.sent_messages
                self._effects += [item for item in messages if needs_upload or not isinstance(item.message, Upload)]
            case Manifests() | Close() | Unmask():
                self._handle_round_message(message)
            case Publish():
                self._handle_publish(self.job, message)
            case Abandon(round_id):
                self.job.end_rounds(round_id, included_round_id=0)
                self._stock.record_draws([round_id])
                # The round may have been lost with a key server, so the leader waits for new reports.
                self._stock.request_report()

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
        catch_up, self._catch_up = self._catch_up, CatchUp()
        self.job.versions.check_version(acceptance.version)
        model = catch_up.build_model(acceptance, self.job.model, self._load_model)
        if model is not None and model.job_id not in self.jobs:
            self.job.end_rounds(acceptance.ended_round_id, acceptance.included_round_id)
            self.jobs = {model.job_id: self._create_job(model.job_id, self.job.versions.is_confirmed)}
        self._effects += self.job.handle_acceptance(acceptance, model, catch_up.snapshot is not None)
        if acceptance.witness_entry is not None:
            self._effects.append(self._durable.persist_witness(acceptance.witness_entry))
        if not self.session.is_accepted:
            self._stock.start_session()
        self._stock.request_report(acceptance.stock_lifetime_s)
        self.acceptance = acceptance
        self.session.handle_acceptance()

    def _create_job(self, job_id: str, is_confirmed: bool) -> JobParticipant:
        """A job replaces its predecessor, so its versions follow those of all earlier jobs."""
        versions = Versions(job_id, self._durable, self._durable.state.version, is_confirmed)
        return JobParticipant(versions, self._create_updates(), self._backlog, self._get_abstention)

    def _handle_publish(self, job: JobParticipant, step: Publish) -> None:
        body = step.entry.body
        if not isinstance(body, RoundSaved):
            raise ProtocolError(f"entry index={step.entry.index} is not a saved round")
        if body.round_id in self._rounds:
            self._rounds[body.round_id].content.check_saved_list(body.participant_ids)
        self._effects += job.handle_publish(step, body, self._identity.hospital_id in body.participant_ids)
        self._stock.record_draws([body.round_id])

    def _handle_plan(self, job: JobParticipant, message: Open) -> None:
        identity, model, plan, assignment = self._identity, job.model, message.plan, message.assignment
        job.observe_plan(plan.round_id)
        if (active := self._get_round(plan.round_id)) and active.content.plan.plan_hash == plan.plan_hash:
            return
        job.versions.check_round_id(plan.round_id)
        if model is None:
            raise ProtocolError("a plan arrived before any model")
        if job.abstention == "left":
            raise ProtocolError("this hospital has left the federation")
        check_plan(plan, identity.policy, self.roster, model)
        verify_boot_nonce(
            plan, identity.hospital_id, identity.boot_nonce, assignment.nonce_proof, assignment.skipped_ids
        )
        round_ = HospitalRound(identity.hospital_id, plan, self.roster, identity.signer, self._clock)
        if is_contributor := identity.hospital_id in plan.layout.contributor_ids:
            round_.check_skips(assignment.skipped_ids)
        self._replay_window.accept_id(plan.round_id)
        # A job opens a round only after the uploads of its previous one.
        self._stock.record_draws(job.round_ids)
        self._rounds[plan.round_id] = _ActiveRound(round_, model)
        job.add_round(plan, message.is_pipelined)
        self._discard_rounds()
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
        if is_contributor:
            try:
                self._effects.append(self._claim_update(job, self._rounds[plan.round_id], assignment.skipped_ids))
            except PadsumError as error:
                self._effects.append(Send(Decline(plan.round_id, truncate_text(error), is_holding=True)))

    def _claim_update(self, job: JobParticipant, round_: _ActiveRound, skipped_ids: tuple[int, ...]) -> DrawPads:
        plan = round_.content.plan
        update, vector = job.take_update(plan, self._is_drawing(job), self._clock())
        round_.masking_event = UpdateMasked(plan.round_id, update.update_id, update.base_round_id, skipped_ids)
        return round_.content.request_pads(vector, skipped_ids)

    def _upload_update(self, round_: _ActiveRound, pads: Mapping[int, Pad]) -> list[Effect]:
        if abstention := self._get_abstention(round_.model):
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
                self._durable.note_witness(message.entry)
                self._stock.record_draws([message.round_id])
                round_.sent_messages.clear()
            case Unmask():
                self._effects += round_.content.handle_unmask(message)

    def _get_round(self, round_id: int) -> _ActiveRound | None:
        self._discard_rounds()
        return self._rounds.get(round_id)

    def _discard_rounds(self) -> None:
        """Destroy the pads of the rounds that have timed out, or that their job has ended or displaced."""
        now, ended_ids = self._clock(), set(self._rounds)
        for job in self.jobs.values():
            job.round_ids = [key for key in job.round_ids if now < self._rounds[key].content.timeout_at]
            ended_ids.difference_update(job.round_ids)
        for round_id in sorted(ended_ids):
            self._effects += self._rounds.pop(round_id).content.end()

    def _is_drawing(self, job: JobParticipant) -> bool:
        """A failed draw costs its update's privacy budget, so a hung key server must not get several."""
        return any(self._rounds[round_id].content.is_drawing for round_id in job.round_ids)

    def _can_draw(self, job: JobParticipant) -> bool:
        """The leader must not plan with the buffered key of an earlier session."""
        if self._identity.buffers_key and not (self.session.is_accepted and self._stock.has_reported):
            return False
        return not self._is_drawing(job)

    def _report_stock(self, acceptance: SessionAccepted, now: float) -> None:
        if now >= self._stock.deadline:
            identity = self._identity
            member_ids = self.roster.hospital_ids if identity.has_higher_peers(self.roster) else ()
            peer_ids = tuple(sorted(key for key in member_ids if key > identity.hospital_id))
            self._effects.append(
                self._stock.start_read(self.roster.version, peer_ids, now + acceptance.report_interval_s)
            )
        self.deadline = min(self.deadline, self._stock.deadline)
