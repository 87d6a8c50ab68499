"""The leader of one term.

Feed it inputs through the `handle_*` methods. After any of them, and at `deadline`, call `poll` and carry out the
returned effects in order. At most one Commit and one Fence are in progress at a time.
"""

import math
from bisect import bisect_right
from collections.abc import Mapping

from padsum.errors import PadsumError
from padsum.events import MessageRefused, RoundAbandonCommitted, RoundOpenCommitted, RoundSaveCommitted
from padsum.masking.layout import Layout, get_pad_bytes
from padsum.masking.policy import Policy
from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.effects import Commit, Effect, Fence, Record, Send
from padsum.protocol.leader.health import Health
from padsum.protocol.leader.latency import LatencyHistory
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.sessions import Sessions, decode_stock_report
from padsum.protocol.log import Entry, LogState, RoundAbandoned, RoundClosed, RoundOpened, RoundSaved
from padsum.protocol.messages import Hello, Publish, Refusal, Status, StockReport
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Abandon, Decline, HospitalRoundMessage, Open, truncate_text
from padsum.scheduling.decisions import Wait
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings

COMMIT_RETRY_S = 0.5
# How long after a round its spare holders may still answer before they count as failed.
LATE_ANSWER_TIMEOUT_S = 0.3
DECISION_INTERVAL_S_PER_HOSPITAL = 1e-4
MIN_CHEAP_WAIT_S = 1.0
# A restarted hospital is sent the whole model. Hundreds of them in one poll would delay the heartbeats by seconds.
MAX_WELCOMES_PER_POLL = 4


class Leader:
    """`history` is None before the first job. `masked_sum` is the blob of an inherited closed round."""

    def __init__(
        self,
        term: int,
        state: LogState,
        history: ModelHistory | None,
        masked_sum: bytes | None,
        policy: Policy,
        settings: RoundSettings,
        now: float,
    ) -> None:
        self.term = term
        self.state = state
        self.history = history
        self.sessions = Sessions(state, settings)
        self.scheduler = Scheduler(policy, settings)
        self.health = Health()
        self.round: LeaderRound | None = None
        self.wait: Wait | None = None
        self.storage_problem = ""
        # While this is set no round opens, so that the daemon can commit a job or roster change.
        self.is_held = False
        self.deadline = now
        self._policy = policy
        self._settings = settings
        # Paced rounds have time to spare, so they wait longer for slow sites rather than lose them or the key.
        self._spare_time_s = min(settings.interval_s / 10, settings.timeout_s / 4)
        waits_s = max(MIN_CHEAP_WAIT_S, self._spare_time_s), settings.timeout_s / 3
        self._latencies = LatencyHistory(*waits_s), LatencyHistory(*waits_s)
        self._effects: list[Effect] = []
        self._commit: Commit | None = None
        self._retry_commit_at = math.inf
        self._fenced_hellos: list[tuple[int, Hello]] | None = None
        self._confirmed_hellos: list[tuple[int, Hello]] = []
        self._last_round: LeaderRound | None = None
        self._record_result_at: float | None = None
        self._next_round_id = state.last_round_id + 1
        self._earliest_decision_at = now
        if state.plan is not None:
            self.round = LeaderRound(state.plan, self.sessions.roster, self.health)
            if state.closed_entry is not None and masked_sum is not None:
                self.round.start_unmasking(state.closed_entry, masked_sum, (), self._spare_time_s, now)

    @property
    def is_idle(self) -> bool:
        return self.round is None and self._commit is None

    def handle_hello(self, hospital_id: int, hello: Hello, now: float) -> None:
        """Start a session. On ProtocolError an existing session of this hospital continues."""
        if hello.term != self.term:
            raise ProtocolError(f"term={hello.term} is not the leader's term={self.term}")
        self.sessions.check_admission(hospital_id, hello, now)
        self.handle_disconnect(hospital_id, now)
        self.sessions.add(hospital_id, hello, now)
        if hello.is_confirmed:
            self._welcome(hospital_id)

    def handle_message(
        self, hospital_id: int, message: Status | StockReport | HospitalRoundMessage, now: float
    ) -> None:
        session = self.sessions.get(hospital_id)
        if session is None or not session.is_welcomed:
            return
        session.heard_at = now
        self.sessions.silent_ids.discard(hospital_id)
        try:
            if isinstance(message, Status):
                session.status = message
            elif isinstance(message, StockReport):
                self._observe_stock(hospital_id, message, now)
            elif (round_ := self._find_round(message.round_id)) is not None:
                self._effects += round_.handle_message(hospital_id, message, now)
        except PadsumError as error:
            self.refuse_message(hospital_id, getattr(message, "round_id", None), error, now)

    def refuse_message(self, hospital_id: int, round_id: int | None, error: PadsumError, now: float) -> None:
        """Report the error. The round goes on without waiting for this hospital."""
        reason = truncate_text(error)
        self._effects += [Record(MessageRefused(f"hospital-{hospital_id}", round_id, reason))]
        self._effects += [Send([hospital_id], Refusal(reason))]
        if self.round is not None and self.round.plan.round_id == round_id:
            self.round.handle_message(hospital_id, Decline(round_id, reason, is_holding=False), now)

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        if self.sessions.remove(hospital_id) and (round_ := self.round or self._last_round) is not None:
            round_.handle_disconnect(hospital_id, now)

    def handle_silence(self, silences_s: Mapping[int, float]) -> None:
        """`silences_s` is the time without a received byte, by hospital ID."""
        self.sessions.record_silence(silences_s, self._spare_time_s)

    def handle_fence(self) -> None:
        """The fence started after these Hello messages, so no hospital has seen a later version than `state`."""
        self._confirmed_hellos, self._fenced_hellos = self._fenced_hellos or [], None

    def handle_commit(self, entry: Entry, state: LogState, now: float) -> None:
        commit, self._commit = self._commit, None
        self.state, self.storage_problem = state, ""
        match entry.body:
            case RoundOpened(plan):
                self._start_round(plan, now)
            case RoundClosed() if commit is not None and self.round is not None:
                member_ids = self.sessions.select_planned_ids(self.round.plan)
                self._effects += self.round.start_unmasking(entry, commit.blobs[0], member_ids, self._spare_time_s, now)
            case RoundSaved() as body if commit is not None:
                event = RoundSaveCommitted(
                    body.round_id, body.participant_ids, body.aggregate_digest, body.model_digest
                )
                self._effects.append(Record(event))
                self._end_round(Publish(entry, commit.blobs[0]), now)
            case RoundAbandoned(round_id, reason):
                self._effects.append(Record(RoundAbandonCommitted(round_id, reason)))
                self._end_round(Abandon(round_id), now)
            case _:
                raise RuntimeError(f"entry index={entry.index} was not requested by this leader")

    def handle_commit_refusal(self, reason: str, now: float) -> None:
        """No majority can write. A new round is refused; an entry of the active round is tried again."""
        self.storage_problem = reason
        if self.round is None:
            self._commit, self._earliest_decision_at = None, now + COMMIT_RETRY_S
        else:
            self._retry_commit_at = now + COMMIT_RETRY_S

    def handle_change(self, state: LogState, model: Model | None) -> None:
        """Adopt a job or roster change that the daemon has committed while the leader was held and idle."""
        self.state = state
        if model is not None and (self.history is None or model.digest != self.history.model.digest):
            self.history = ModelHistory(model)
        self.sessions.set_roster(state)
        for hospital_id in self.sessions.get_welcomed_ids():
            self._welcome(hospital_id)

    def poll(self, now: float) -> list[Effect]:
        self.deadline = math.inf
        for hospital_id, hello in self._confirmed_hellos[:MAX_WELCOMES_PER_POLL]:
            if (session := self.sessions.get(hospital_id)) is not None and session.hello is hello:
                self._welcome(hospital_id)
        del self._confirmed_hellos[:MAX_WELCOMES_PER_POLL]
        if (
            self._fenced_hellos is None
            and not self._confirmed_hellos
            and (hellos := self.sessions.get_pending_hellos())
        ):
            self._fenced_hellos = hellos
            self._effects.append(Fence())
        if self._commit is not None:
            if now >= self._retry_commit_at:
                self._retry_commit_at = math.inf
                self._effects.append(self._commit)
            self.deadline = self._retry_commit_at
        elif self.round is not None and self.history is not None:
            self._add_effects(self.round.poll(self.state, self.history.model, self.sessions.silent_ids, now))
            self.deadline = self.round.deadline
        elif self._record_last_result(now):
            self._decide_next_round(now)
        if self._confirmed_hellos:
            self.deadline = now
        effects, self._effects = self._effects, []
        return effects

    def _add_effects(self, effects: list[Effect]) -> None:
        self._effects += effects
        if effects and isinstance(effects[-1], Commit):
            self._commit = effects[-1]

    def _find_round(self, round_id: int) -> LeaderRound | None:
        rounds = (self.round, self._last_round)
        return next((round_ for round_ in rounds if round_ is not None and round_.plan.round_id == round_id), None)

    def _welcome(self, hospital_id: int) -> None:
        self._effects.append(Send([hospital_id], self.sessions.build_welcome(hospital_id, self.state, self.history)))
        if self.round is not None and hospital_id in self.sessions.select_planned_ids(self.round.plan):
            self._effects += self.round.add_holders([hospital_id])

    def _observe_stock(self, hospital_id: int, report: StockReport, now: float) -> None:
        """A report from before the last round ended may miss that round's draws, so it is only a heartbeat."""
        sessions = self.sessions
        if report.ended_round_id == self.state.ended_round_id and report.roster_version == sessions.roster.version:
            peer_ids = sessions.member_ids[bisect_right(sessions.member_ids, hospital_id) :]
            self.scheduler.observe_stock(hospital_id, peer_ids, *decode_stock_report(report, len(peer_ids)), now)
            sessions.record_expired_key(hospital_id, report.expired_bytes)

    def _decide_next_round(self, now: float) -> None:
        if self.is_held or self.state.job_status != "running" or self.history is None or self.history.model.is_finished:
            self.wait = None
            return
        if now < self._earliest_decision_at:
            self.deadline = self._earliest_decision_at
            return
        member_ids = self.sessions.member_ids
        self._earliest_decision_at = now + DECISION_INTERVAL_S_PER_HOSPITAL * len(member_ids)
        statuses = self.sessions.get_live_statuses(self.state, now)
        live_ids = self.health.select_usable_ids(statuses.keys(), self._policy.min_participants, now)
        ready_ids = {hospital_id for hospital_id in live_ids if statuses[hospital_id].is_ready}
        blocked_links = self.health.get_blocked_links(now)
        decision = self.scheduler.decide(now, self.history.model.task, member_ids, live_ids, ready_ids, blocked_links)
        if isinstance(decision, Wait):
            self.wait, self.deadline = decision, max(decision.retry_at, self._earliest_decision_at)
        else:
            self.wait = None
            self._add_effects([Commit(RoundOpened(self._create_plan(decision, self.history.model)))])

    def _create_plan(self, layout: Layout, model: Model) -> RoundPlan:
        round_id = max(self._next_round_id, self.state.last_round_id + 1)
        self._next_round_id = round_id + 1
        return RoundPlan(
            round_id=round_id,
            term=self.term,
            roster_version=self.sessions.roster.version,
            model_digest=model.digest,
            task=model.task,
            policy=self._policy,
            layout=layout,
            boot_nonces=self.sessions.get_boot_nonces(layout.member_ids),
            timeout_s=float(self._settings.timeout_s),
        )

    def _start_round(self, plan: RoundPlan, now: float) -> None:
        layout = plan.layout
        self.scheduler.record_open(layout, plan.task, now)
        self.round = LeaderRound(plan, self.sessions.roster, self.health)
        member_ids = self.sessions.select_planned_ids(plan)
        self.round.start_collection(member_ids, self._latencies, now)
        pad_bytes = get_pad_bytes(self.round.scheme)
        event = RoundOpenCommitted(
            plan.round_id, self.term, plan.plan_hash, layout.contributor_ids, layout.holder_ids, pad_bytes
        )
        self._effects += [Record(event), Send(member_ids, Open(plan))]

    def _end_round(self, outcome: Publish | Abandon, now: float) -> None:
        round_ = self._last_round = self.round
        self.round = None
        if round_ is None or self.history is None:
            raise RuntimeError("a round ended that this leader was not running")
        if isinstance(outcome, Publish) and round_.next_model is not None:
            self.history.append(outcome, round_.next_model)
        self._effects.append(Send(self.sessions.announce_model(self.history.model.digest), outcome))
        if self.state.ended_round_id > round_.plan.round_id:
            # A recovery has skipped round IDs. Only a Welcome carries the ID that a live hospital must report.
            for hospital_id in self.sessions.get_welcomed_ids():
                self._welcome(hospital_id)
        if round_.open_phase is not None:
            self._effects += map(Record, self.health.record_observations(round_.open_phase.observations, now))
            self._record_result_at = now + LATE_ANSWER_TIMEOUT_S

    def _record_last_result(self, now: float) -> bool:
        """Tell the scheduler which holders failed, once that is known. Return whether the next round may be planned."""
        if self._record_result_at is None or self._last_round is None:
            return True
        # A holder that has reported the round's end will not answer any more.
        silent_ids = self._last_round.get_unanswered_ids() - self.sessions.get_live_statuses(self.state, now).keys()
        if silent_ids and now < self._record_result_at:
            self.deadline = self._record_result_at
            return False
        self._record_result_at = None
        self.scheduler.record_result(self._last_round.get_result(), now)
        return True
