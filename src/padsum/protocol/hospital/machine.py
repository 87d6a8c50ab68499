"""One hospital process.

Feed it inputs through the `handle_*` methods. After any of them, and at `deadline`, call `poll` and carry out the
returned effects in order.

It owns what all jobs share: the session, the roster, the replay window, the rounds and the stock reports. Each
offered job has a JobParticipant, which is polled only after an input of its own or at its own deadline.
A job's large arithmetic suspends that job alone; see `inputs`.
"""

import contextlib
import itertools
import math
import statistics
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

from msgspec import UNSET, structs

from padsum.errors import PadsumError
from padsum.events import JobDataReceived, MessageRefused, PlanAccepted, UpdateMasked
from padsum.masking.pad import Pad
from padsum.masking.policy import Policy
from padsum.protocol.assignments import verify_boot_nonce
from padsum.protocol.costs import SiteCosts
from padsum.protocol.deadlines import DeadlineQueue
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.backlog import Backlog
from padsum.protocol.hospital.checks import check_contributor_plan, check_holder_plan
from padsum.protocol.hospital.effects import (
    Calculate,
    Compute,
    DrawPads,
    DurableState,
    Effect,
    FetchPads,
    InstallRoster,
    Persist,
    RecordEvent,
    RecordRelease,
    RemoveJob,
    ReportStock,
    Send,
    VoidPads,
)
from padsum.protocol.hospital.host import JobHost
from padsum.protocol.hospital.inputs import JobInputs, Steps, calculate
from padsum.protocol.hospital.last_models import ARCHIVE_CLUSTER_VERSION, LastModelRequests
from padsum.protocol.hospital.participant import JobParticipant
from padsum.protocol.hospital.replay_window import ReplayWindow
from padsum.protocol.hospital.round import HospitalRound, destroy_pads, record_pad_receipt
from padsum.protocol.hospital.round_table import ActiveRound, RoundTable
from padsum.protocol.hospital.session import LeaderSession
from padsum.protocol.hospital.stock_reporter import StockReporter
from padsum.protocol.hospital.subscription import JobSubscription
from padsum.protocol.hospital.versions import DurableRecord, Versions
from padsum.protocol.job_errors import JobBoundary, convert_job_errors, report_job_error
from padsum.protocol.log import RoundSaved
from padsum.protocol.messages import (
    MAX_JOB_COUNT,
    Beacon,
    CoordinatorMessage,
    CostsChanged,
    Hello,
    HolderProbe,
    JobAccepted,
    JobOffer,
    JobRemoved,
    LeaderJobMessage,
    LogHead,
    ModelSnapshot,
    Publish,
    Resend,
    RosterOffer,
    SessionAccepted,
    SessionIntervals,
    SiteStatus,
    StockLifetime,
    Witness,
    compute_costs_digest,
)
from padsum.protocol.restrictions import RESTRICTIONS_CLUSTER_VERSION, SignedRestrictions
from padsum.protocol.roster import Roster, SignedRoster, check_successor
from padsum.protocol.round_messages import (
    Abandon,
    Acknowledge,
    Close,
    CloseStored,
    Decline,
    LeaderRoundMessage,
    Manifests,
    Open,
    StoreClose,
    Unmask,
    Upload,
    truncate_text,
)
from padsum.protocol.signing import Signer, verify_signature
from padsum.protocol.stock_reports import build_stock_report
from padsum.scheduling.settings import MAX_RETRY_S
from padsum.scheduling.stock import LinkStock

# After an unexpected exception, a job is subscribed again no sooner than this.
FAILURE_RETRY_S = 5.0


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
    former_hospital_ids: tuple[int, ...] = ()


class Hospital:
    def __init__(
        self,
        identity: HospitalIdentity,
        signed_roster: SignedRoster,
        durable_state: DurableState,
        host: JobHost,
        clock: Callable[[], float],
    ) -> None:
        self.session = LeaderSession()
        self.roster = signed_roster.roster
        self.acceptance: SessionAccepted | None = None
        # By job ID: those that a leader has offered.
        self.jobs: dict[str, JobParticipant] = {}
        self.deadline = math.inf
        self._signed_roster = signed_roster
        self._identity = identity
        self._durable = DurableRecord(durable_state)
        self._host = host
        self._clock = clock
        self._backlog = Backlog()
        self._effects: list[Effect] = []
        self._replay_window = ReplayWindow()
        self._rounds = RoundTable()
        self._inputs = JobInputs()
        self._stock = StockReporter()
        self._last_models = LastModelRequests(host.get_stored_digest)
        self._job_deadlines = DeadlineQueue[str]()
        self._subscription_numbers = itertools.count(1)
        self._job_costs: dict[str, SiteCosts] = {}
        self._audited_job_ids: set[str] = set()
        self._sent_status: SiteStatus | None = None
        # When the leader's last message arrived.
        self._heard_at = -math.inf

    def is_subscribed(self, job_id: str) -> bool:
        return job_id in self.jobs and self.jobs[job_id].subscription.is_accepted

    def handle_message(self, coordinator_id: int, message: CoordinatorMessage) -> None:
        session = self.session
        if isinstance(message, Publish | ModelSnapshot) and message.job_id not in self._audited_job_ids:
            self._audited_job_ids.update(self.jobs.keys() & {message.job_id})
            self._effects.append(RecordEvent(JobDataReceived(truncate_text(message.job_id))))
        if isinstance(message, Beacon):
            self._handle_beacon(coordinator_id, message)
        elif coordinator_id == session.leader_id and (session.is_accepted or isinstance(message, SessionAccepted)):
            job_id, self._heard_at = self._find_job_id(message), self._backlog.get_arrival_time(self._clock())
            try:
                self._inputs.check_capacity(job_id, message, self.is_subscribed(job_id))
            except ProtocolError as error:
                if isinstance(message, Publish) and isinstance(body := message.entry.body, RoundSaved):
                    # A catch-up from a snapshot does not name this round again.
                    self._stock.record_draws([body.round_id])
                self._handle_invalid_message(coordinator_id, job_id, message, error)
            else:
                steps = self._read_message(coordinator_id, session.session_number, job_id, message)
                self._effects += self._inputs.add_input(job_id, steps, message)

    def build_witness(self) -> Witness:
        state = self._durable.state
        job_ids = sorted(filter(None, state.versions), key=lambda job_id: state.versions[job_id].position)
        return Witness(state.witness, tuple(job_ids[-MAX_JOB_COUNT:]))

    def recheck_jobs(self) -> None:
        """Call this when the site's decisions, data sets, trainers or trust have changed."""
        for job in self.jobs.values():
            if job.model is not None:
                job.updates.check_job(job.model)
        self._wake_jobs(self.jobs)
        self._report_site()

    def get_boundary(self, job_id: str, round_id: int | None = None) -> JobBoundary:
        """An exception in it ends this hospital's part in that round, or without one its subscription to the job."""
        return JobBoundary(partial(self._handle_failure, job_id, round_id))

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
        if self.session.leader_id is None:
            self._end_subscriptions()

    def handle_pads(self, request: DrawPads | FetchPads, pads: Mapping[int, Pad]) -> None:
        if pads:
            self._effects.append(record_pad_receipt(request, pads))
        job_id = self._find_round_job_id(request.round_id)
        self._effects += self._inputs.add_input(job_id, self._use_pads(request, pads))

    def handle_calculation(self, request: Calculate, result: object) -> None:
        """`result` is that of `request.compute`, or the PadsumError that it has raised."""
        self._effects += self._inputs.handle_result(request.job_id, result)
        self._wake_jobs([request.job_id])

    def handle_contribution(self, request: Compute, result: object) -> None:
        """`result` is the contribution, or the PadsumError that prevented it. That of a removed job is dropped."""
        if (job := self.jobs.get(request.model.job_id)) and job.computation is request:
            job.computation = None
            job.updates.handle_contribution(result, self._clock())
            self._wake_jobs([job.job_id])

    def handle_stock(self, request: ReportStock, stock: LinkStock) -> None:
        if not self._stock.has_reported and self._identity.buffers_key:
            self._wake_jobs(self.jobs)
        if self._stock.finish_read():
            self._effects.append(Send(build_stock_report(request.drawn_round_ids, request.roster_version, stock)))

    def poll(self) -> list[Effect]:
        """Every returned Send has its `coordinator_id`. Without a leader, messages for it are dropped."""
        # While it reads a backlog, the hospital may be unable to offer its updates.
        if has_backlog := self._backlog.get_arrival_time(now := self._clock()) < now:
            self._wake_jobs(self.jobs)
        self._expire_rounds()
        for job_id in self._job_deadlines.pop_due_keys(now):
            with self.get_boundary(job_id):
                self._poll_job(self.jobs[job_id], now)
        self.deadline = min(self._rounds.deadline, self._job_deadlines.deadline)
        if has_backlog:
            self._wake_jobs(self.jobs)
        if self.acceptance is not None and self.session.is_accepted:
            self._report_stock(self.acceptance, now)
            has_archive = self.roster.cluster_version >= ARCHIVE_CLUSTER_VERSION
            if has_archive and (request := self._last_models.build_next_request(self.jobs, now)):
                self._add_effects(request.job_id, [Send(request)])
        effects, self._effects = self._effects, []
        return [addressed for effect in effects if (addressed := self._address_effect(effect)) is not None]

    def _poll_job(self, job: JobParticipant, now: float) -> None:
        if self._inputs.is_suspended(job.job_id):
            return
        self._date_model(job)
        if computation := job.start_training(self.session.leader_id is not None, now):
            # Training needs no fsync, so it starts ahead of one.
            self._effects.insert(0, computation)
        if self.session.is_accepted:
            self._add_effects(job.job_id, job.update_subscription(self._can_draw(job), now))
        if job.subscription.is_accepted:
            self._add_effects(job.job_id, job.report_readiness(self._can_draw(job), now))
        self._job_deadlines.set_deadline(job.job_id, job.get_deadline(now))

    def _date_model(self, job: JobParticipant) -> None:
        """A suspended job may have unread versions."""
        if job.subscription.is_accepted and not self._inputs.is_suspended(job.job_id):
            job.updates.model_current_at = self._heard_at

    def _wake_jobs(self, job_ids: Iterable[str]) -> None:
        """Have the next poll look at those of `job_ids` that have a JobParticipant."""
        for job_id in job_ids:
            if job_id in self.jobs:
                self._job_deadlines.set_deadline(job_id, -math.inf)

    def _add_effects(self, job_id: str, effects: Iterable[Effect]) -> None:
        self._effects += [_set_job_id(effect, job_id) for effect in effects]

    def _address_effect(self, effect: Effect) -> Effect | None:
        if isinstance(effect, Persist | RecordRelease):
            dependents = map(self._address_effect, effect.dependents)
            return replace(
                effect, dependents=tuple(item for item in dependents if isinstance(item, Send | RecordEvent))
            )
        if isinstance(effect, Send) and effect.coordinator_id is None:
            return replace(effect, coordinator_id=self.session.leader_id) if self.session.is_accepted else None
        return effect

    def _end_subscriptions(self) -> None:
        for job in self.jobs.values():
            self._date_model(job)
            job.subscription.end()
        self._wake_jobs(self.jobs)

    def _handle_beacon(self, coordinator_id: int, beacon: Beacon) -> None:
        session, identity, now = self.session, self._identity, self._clock()
        previous = session.leader_id, session.session_number
        is_hello_due = session.handle_beacon(coordinator_id, beacon, now)
        if previous != (session.leader_id, session.session_number):
            self._end_subscriptions()
        if not is_hello_due:
            return
        self._backlog.end_backlog(now)
        self._effects.append(Send(witness := self.build_witness(), coordinator_id))
        # The leader answers the first copy that arrives, so all must start the same subscriptions.
        if session.hello is None:
            jobs = (job for job in self.jobs.values() if job.needs_subscription(now))
            subscriptions = tuple(job.start_subscription(self._can_draw(job), now) for job in jobs)
        else:
            subscriptions = tuple(structs.replace(item, ready_task_id="") for item in session.hello.subscriptions)
        session.hello = Hello(
            term=session.term,
            boot_nonce=identity.boot_nonce,
            is_confirmed=session.is_confirmed,
            roster_version=self.roster.version,
            subscriptions=subscriptions,
            session_number=session.session_number,
            round_ids=self._rounds.round_ids,
            key_lifetime_s=statistics.median_low(identity.key_lifetimes_s),
            min_key_lifetime_s=min(identity.key_lifetimes_s),
            witness_position=(witness.entry.term, witness.entry.index) if witness.entry else (0, 0),
            policy=identity.policy,
            former_hospital_ids=identity.former_hospital_ids,
            abstention=self._host.get_abstention(None),
            costs_digest=compute_costs_digest(self._job_costs),
        )
        self._effects.append(Send(session.hello, coordinator_id))

    def _find_job_id(self, message: CoordinatorMessage) -> str:
        """Return an empty string for a message of the session, or of an unknown round."""
        if isinstance(message, Resend | LeaderRoundMessage):
            return self._find_round_job_id(message.round_id)
        if isinstance(message, LogHead) and isinstance(body := message.entry.body, RoundSaved):
            return body.job_id
        if isinstance(message, Open):
            return message.plan.job_id
        return message.job_id if isinstance(message, LeaderJobMessage) else ""

    def _find_round_job_id(self, round_id: int) -> str:
        round_ = self._rounds.get_round(round_id)
        return round_.job_id if round_ else self._inputs.planned_job_ids.get(round_id, "")

    def _read_message(
        self, coordinator_id: int, session_number: int, job_id: str, message: CoordinatorMessage
    ) -> Steps[None]:
        """A message that is still unread at the end of its session is lost, like one on the connection."""
        if (coordinator_id, session_number) != (self.session.leader_id, self.session.session_number):
            return
        self._expire_rounds()
        # The ledger, the witness and the session are those of all jobs.
        is_shared = not job_id or isinstance(message, CostsChanged | LogHead)
        try:
            with contextlib.nullcontext() if is_shared else convert_job_errors(job_id):
                yield from self._handle_leader_message(job_id, message)
        except PadsumError as error:
            self._handle_invalid_message(coordinator_id, job_id, message, error)
        self._wake_jobs([job_id])

    def _handle_invalid_message(
        self, coordinator_id: int, job_id: str, message: CoordinatorMessage, error: PadsumError
    ) -> None:
        """An error ends no more than its own round, subscription or session."""
        round_id = message.plan.round_id if isinstance(message, Open) else getattr(message, "round_id", None)
        self.refuse_message(coordinator_id, round_id, error)
        if isinstance(message, SessionAccepted):
            self.session.end_session()
            self._end_subscriptions()
        else:
            self._end_participation(job_id, round_id, error, self._clock())

    def _handle_failure(self, job_id: str, round_id: int | None, error: Exception) -> None:
        """The job's next poll is delayed, since the poll itself may have failed."""
        now = self._clock()
        self._end_participation(job_id, round_id, report_job_error(error, job_id), now + FAILURE_RETRY_S)
        if round_id is None and job_id in self.jobs:
            self._job_deadlines.set_deadline(job_id, now + MAX_RETRY_S)

    def _end_participation(self, job_id: str, round_id: int | None, error: PadsumError, min_retry_at: float) -> None:
        if round_id is not None:
            job_id = job_id or self._find_round_job_id(round_id)
            self._add_effects(job_id, [Send(Decline(round_id, truncate_text(error), is_holding=False))])
        elif job_id in self.jobs:
            self.jobs[job_id].subscription.handle_failure(truncate_text(error), min_retry_at)

    def _handle_leader_message(self, job_id: str, message: CoordinatorMessage) -> Steps[None]:
        job = self.jobs.get(job_id)
        match message:
            case Manifests() | Close() | Unmask():
                yield from self._handle_round_message(job_id, message)
            case Open():
                yield from self._handle_plan(message)
            case Resend(round_id, needs_upload) if round_ := self._rounds.get_round(round_id):
                sends = (item for item in round_.sent_messages if needs_upload or not isinstance(item.message, Upload))
                self._add_effects(job_id, sends)
            case Publish():
                yield from self._handle_publish(job, message)
            case LogHead(entry):
                # A head may be older than a subscription that has started since its round.
                if isinstance(body := entry.body, RoundSaved) and not self.is_subscribed(body.job_id):
                    self._check_saved_list(body)
                    self._end_round(body.job_id, body.round_id)
                self._effects.append(self._durable.persist_witness(entry))
            case StoreClose(round_id, entry):
                acknowledgement = Send(CloseStored(round_id, entry.entry_hash))
                self._effects.append(replace(self._durable.persist_witness(entry), dependents=(acknowledgement,)))
            case Abandon(round_id):
                self._end_round(job_id, round_id)
                # The round may have been lost with a key server, so the leader waits for new reports.
                self._stock.request_report()
            case HolderProbe():
                self._add_effects(job_id, [Send(message)])
            case SessionAccepted():
                self._handle_acceptance(message)
            case StockLifetime(lifetime_s):
                self._stock.request_report(lifetime_s)
            case SessionIntervals() if self.acceptance is not None:
                self.acceptance = structs.replace(self.acceptance, **structs.asdict(message))
                self._stock.request_report()
            case CostsChanged(_, costs):
                self._job_costs[job_id] = costs
                # Every hospital hears of every start, which changes no account.
                if costs != SiteCosts():
                    self._synchronize_costs()
                    self._report_site()
            case JobOffer():
                self._effects += (job or self._add_job(job_id)).handle_offer(message)
            case ModelSnapshot() if job and job.subscription.number is not None:
                job.subscription.catch_up.add_message(message)
            case JobAccepted() if job and job.subscription.number == message.subscription_number:
                job.updates.has_job_ended = self._has_job_ended(job_id)
                effects = yield from job.handle_acceptance(message)
                self._effects += effects
            case JobRemoved():
                self._last_models.handle_removal(job_id, self._job_costs.get(job_id, SiteCosts()))
                if job:
                    self._remove_job(job_id)

    def _synchronize_costs(self, offered_ids: Iterable[str] = ()) -> None:
        """An account closes before the job's last status arrives, and its refusals are no problem from then on."""
        for job_id, job in self.jobs.items():
            job.updates.has_job_ended = self._has_job_ended(job_id)
        self._host.synchronize_costs(self._job_costs, offered_ids)

    def _has_job_ended(self, job_id: str) -> bool:
        return self._job_costs.get(job_id, SiteCosts()).state != "open"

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
        if signed := acceptance.restrictions:
            # A copy under a replaced key is ignored like a forged one, and the next SiteStatus replaces it.
            with contextlib.suppress(ProtocolError):
                public_key = self._identity.signer.public_key
                verify_signature(public_key, "restrictions", signed.content, signed.signature, "this hospital")
                self._host.adopt_restrictions(signed.content)
        self._durable.check_log(acceptance.version_position)
        self._effects += self._rounds.retain_rounds(set(acceptance.active_round_ids))
        self._job_costs = ({} if acceptance.has_all_costs else self._job_costs) | acceptance.job_costs
        self._synchronize_costs(acceptance.job_ids)
        self._last_models.start_session(self._job_costs, acceptance.job_ids)
        for job_id in sorted(self.jobs.keys() - acceptance.job_ids):
            self._remove_job(job_id)
        for entry in filter(None, (acceptance.witness_entry, acceptance.head_entry)):
            self._effects.append(self._durable.persist_witness(entry))
        if not self.session.is_accepted:
            self._stock.start_session()
        self._stock.request_report(acceptance.stock_lifetime_s)
        self.acceptance, self._sent_status = acceptance, None
        self.session.handle_acceptance()
        self._wake_jobs(self.jobs)

    def _add_job(self, job_id: str) -> JobParticipant:
        if len(self.jobs) >= MAX_JOB_COUNT:
            raise ProtocolError(f"this hospital has already been offered MAX_JOB_COUNT={MAX_JOB_COUNT} jobs")
        versions, subscription = Versions(job_id, self._durable), JobSubscription(self._subscription_numbers)
        job = self.jobs[job_id] = JobParticipant(versions, subscription, self._rounds, self._backlog, self._host)
        return job

    def _remove_job(self, job_id: str) -> None:
        self._effects += self._rounds.remove_rounds(self._rounds.get_round_ids(job_id))
        self.jobs.pop(job_id).subscription.end()
        self._audited_job_ids.discard(job_id)
        self._job_deadlines.set_deadline(job_id, math.inf)
        self._effects.append(RemoveJob(job_id))

    def _handle_publish(self, job: JobParticipant | None, step: Publish) -> Steps[None]:
        body = step.entry.body
        if not isinstance(body, RoundSaved):
            raise ProtocolError(f"entry index={step.entry.index} is not a saved round")
        if job is not None and job.subscription.is_accepted:
            self._stock.record_draws([body.round_id])
            self._check_saved_list(body)
            effects = yield from job.handle_publish(step, body, self._identity.hospital_id in body.participant_ids)
            self._effects += effects
            return
        # It is a step of a catch-up, or was sent before the leader knew that the subscription had ended.
        self._end_round(body.job_id, body.round_id)
        if job is not None and job.subscription.number is not None:
            job.subscription.catch_up.add_message(step)

    def _check_saved_list(self, body: RoundSaved) -> None:
        if round_ := self._rounds.get_round(body.round_id):
            round_.content.check_saved_list(body.participant_ids)

    def _end_round(self, job_id: str, round_id: int) -> None:
        """End a round that gives this hospital no model version."""
        self._stock.record_draws([round_id])
        if self.is_subscribed(job_id):
            self._effects += self.jobs[job_id].end_rounds(round_id, included_round_id=0)
        else:
            self._effects += self._rounds.end_rounds(job_id, round_id)

    def _handle_plan(self, message: Open) -> Steps[None]:
        identity, plan, assignment = self._identity, message.plan, message.assignment
        job = self.jobs[plan.job_id] if self.is_subscribed(plan.job_id) else None
        if job is not None:
            job.observe_plan(plan.round_id)
        if (known := self._rounds.get_round(plan.round_id)) and known.content.plan.plan_hash == plan.plan_hash:
            return
        self._durable.check_round_id(plan.job_id, plan.round_id)
        if self._host.get_abstention(None) == "left":
            raise ProtocolError("this hospital has left the federation")
        check_holder_plan(plan, identity.policy, self.roster)
        if (model := None if job is None else job.model) is not None:
            check_contributor_plan(plan, self.roster, model)
        verify_boot_nonce(
            plan, identity.hospital_id, identity.boot_nonce, assignment.nonce_proof, assignment.skipped_ids
        )
        round_ = HospitalRound(
            identity.hospital_id, plan, self.roster, identity.signer, self._clock, message.straggler_timeout_s
        )
        if is_contributor := identity.hospital_id in plan.layout.contributor_ids:
            round_.check_skips(assignment.skipped_ids)
        self._rounds.check_capacity(active := ActiveRound(round_, model))
        self._replay_window.accept_id(plan.round_id)
        # A job opens a round only after the uploads of its previous one.
        self._stock.record_draws(self._rounds.get_round_ids(plan.job_id))
        self._effects += self._rounds.add_round(active)
        if job is not None:
            job.record_plan(plan, message.is_pipelined)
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
            job_id=plan.job_id,
        )
        self._effects.append(RecordEvent(event))
        if is_contributor:
            try:
                yield from self._claim_update(job, active, assignment.skipped_ids)
            except PadsumError as error:
                self._add_round_effects(active, [Send(Decline(plan.round_id, truncate_text(error), is_holding=True))])

    def _claim_update(
        self, job: JobParticipant | None, round_: ActiveRound, skipped_ids: tuple[int, ...]
    ) -> Steps[None]:
        plan = round_.content.plan
        if job is None:
            raise ProtocolError(f"this hospital has no subscription to job_id={plan.job_id}")
        round_.import_id = job.get_import_id()
        update, vector = yield from job.take_update(plan, self._clock())
        if plan.site_count:
            # Any job that asks for the same statistic reports this upload.
            self._wake_jobs(self.jobs)
        round_.masking_event = UpdateMasked(plan.round_id, update.update_id, update.base_round_id, skipped_ids)
        if self._rounds.get_round(plan.round_id) is round_:
            self._effects.append(round_.content.request_pads(vector, skipped_ids))

    def _use_pads(self, request: DrawPads | FetchPads, pads: Mapping[int, Pad]) -> Steps[None]:
        self._expire_rounds()
        round_ = self._rounds.get_round(request.round_id)
        if round_ is None:
            self._effects += destroy_pads(request.round_id, list(pads.values()))
            if isinstance(request, DrawPads):
                self._effects.append(VoidPads(request.round_id, {}))
            return
        try:
            with convert_job_errors(round_.job_id):
                if isinstance(request, DrawPads):
                    self._wake_jobs([round_.job_id])
                    yield from self._upload_update(round_, pads)
                elif (
                    yield from self._calculate_round(round_, partial(round_.content.handle_fetched_pads, request, pads))
                ):
                    yield from self._calculate_round(round_, round_.content.compute_response)
        except PadsumError as error:
            decline = Decline(request.round_id, truncate_text(error), is_holding=False)
            if isinstance(request, DrawPads):
                self._effects += destroy_pads(request.round_id, list(pads.values()))
                failed_peer_ids = tuple(peer_id for peer_id in request.peer_ids if peer_id not in pads)
                decline = Decline(request.round_id, decline.reason, True, failed_peer_ids)
            self._add_round_effects(round_, [Send(decline)])

    def _upload_update(self, round_: ActiveRound, pads: Mapping[int, Pad]) -> Steps[None]:
        if abstention := self._host.get_abstention(round_.model):
            raise ProtocolError(f"this hospital sends no update: {abstention}")
        event, model = round_.masking_event, round_.model
        assert event is not None and model is not None

        def mask_update() -> list[Effect]:
            effects = round_.content.mask_update(pads, model)
            return [RecordEvent(event), *(_name_import(effect, round_.import_id) for effect in effects)]

        yield from self._calculate_round(round_, mask_update)

    def _calculate_round(self, round_: ActiveRound, compute: Callable[[], list[Effect]]) -> Steps[bool]:
        """Return whether the round is still active. If it has ended meanwhile, nothing is sent."""
        round_.is_calculating = True
        try:
            effects = yield from calculate(round_.content.plan.task.length, compute)
        finally:
            round_.is_calculating = False
            if not (is_active := self._rounds.get_round(round_.content.round_id) is round_):
                self._effects += round_.content.end()
        self._add_round_effects(round_, [item for item in effects if is_active or not isinstance(item, Send)])
        return is_active

    def _add_round_effects(self, round_: ActiveRound, effects: list[Effect]) -> None:
        sends = (effect for effect in effects if isinstance(effect, Send))
        round_.sent_messages += [send for send in sends if isinstance(send.message, Upload | Acknowledge)]
        self._add_effects(round_.job_id, effects)

    def _handle_round_message(self, job_id: str, message: LeaderRoundMessage) -> Steps[None]:
        """Only its own job's queue may use a round. A lying leader can give its ID to another job's queued plan."""
        round_ = self._rounds.get_round(message.round_id)
        if round_ is None or round_.job_id != job_id:
            raise ProtocolError(f"round_id={message.round_id} is not active at this hospital")
        match message:
            case Manifests():
                self._add_round_effects(round_, round_.content.handle_manifests(message))
            case Close():
                self._add_round_effects(round_, round_.content.confirm_list(message))
                self._effects.append(self._durable.persist_witness(message.entry))
                self._stock.record_draws([message.round_id])
                round_.sent_messages.clear()
            case Unmask():
                yield from self._calculate_round(round_, partial(round_.content.handle_unmask, message))

    def _expire_rounds(self) -> None:
        for round_ in self._rounds.pop_timeouts(self._clock()):
            self._effects += self._rounds.remove_rounds([round_.content.round_id])
            self._wake_jobs([round_.job_id])

    def _can_draw(self, job: JobParticipant) -> bool:
        """The leader must not plan with the buffered key of an earlier session."""
        if self._identity.buffers_key and not (self.session.is_accepted and self._stock.has_reported):
            return False
        return not self._rounds.is_drawing(job.job_id)

    def _report_site(self) -> None:
        report, offered_ids = self._host.build_budget_report(), self.acceptance.job_ids if self.acceptance else ()
        # The ledger may also have the jobs of another federation.
        own_ids = {*self._job_costs, *offered_ids}
        report = structs.replace(
            report,
            lost_budgets={key: item for key, item in report.lost_budgets.items() if key in own_ids},
            offered_revisions={key: item for key, item in report.offered_revisions.items() if key in offered_ids},
            updated_budgets={key: item for key, item in report.updated_budgets.items() if key in own_ids},
        )
        status = SiteStatus(self._host.get_abstention(None), report)
        if self.roster.cluster_version >= RESTRICTIONS_CLUSTER_VERSION and (
            content := self._host.encode_restrictions()
        ):
            signed = SignedRestrictions(content, self._identity.signer.sign("restrictions", content))
            status = structs.replace(status, restrictions=signed)
        values = {"holder_problem": self._host.find_holder_problem(), "has_slow_disk": self._host.has_slow_disk()}
        status = structs.replace(status, advisory={key: item for key, item in values.items() if item} or UNSET)
        if status != self._sent_status:
            self._sent_status = status
            self._effects.append(Send(status))

    def _report_stock(self, acceptance: SessionAccepted, now: float) -> None:
        if now >= self._stock.deadline:
            # Training threads change the budget too, so it is read as often as the stock.
            self._report_site()
            identity = self._identity
            member_ids = self.roster.hospital_ids if identity.has_higher_peers(self.roster) else ()
            peer_ids = tuple(sorted(key for key in member_ids if key > identity.hospital_id))
            self._effects.append(
                self._stock.start_read(self.roster.version, peer_ids, now + acceptance.report_interval_s)
            )
        self.deadline = min(self.deadline, self._stock.deadline)


def _set_job_id(effect: Effect, job_id: str) -> Effect:
    if isinstance(effect, RecordRelease):
        dependents = (replace(item, job_id=job_id) if isinstance(item, Send) else item for item in effect.dependents)
        return replace(effect, dependents=tuple(dependents))
    return replace(effect, job_id=job_id) if isinstance(effect, Send) else effect


def _name_import(effect: Effect, import_id: str) -> Effect:
    """A Status or Subscribe with a later import can reach the leader before the upload."""
    if not (import_id and isinstance(effect, Send) and isinstance(effect.message, Upload)):
        return effect
    return replace(effect, message=structs.replace(effect.message, advisory={"import_id": import_id}))
