"""One job at the leader: its model, its subscribers, its schedule and its rounds.

Several rounds may be active. They are closed one at a time and in order, and only the first one can end. So a job has
at most two Commit effects in progress, one that closes a round and one that ends one, and neither depends on the other.
"""

import math
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass, replace
from typing import cast

import msgspec

from padsum.events import RoundAbandonCommitted, RoundOpenCommitted, RoundSaveCommitted
from padsum.masking.layout import get_pad_bytes
from padsum.masking.policy import Policy
from padsum.protocol.assignments import PlannedRound
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.acceptance import build_acceptance
from padsum.protocol.leader.effects import Commit, Effect, RecordEvent, Send
from padsum.protocol.leader.ended_rounds import EndedRounds
from padsum.protocol.leader.health import HospitalHealth
from padsum.protocol.leader.lateness import LatenessMonitor
from padsum.protocol.leader.liveness import Liveness
from padsum.protocol.leader.lost_key import LostKey
from padsum.protocol.leader.planning import RoundPlanner
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.subscriptions import Subscription, Subscriptions
from padsum.protocol.leader.timing import Timing
from padsum.protocol.leader.traffic import Traffic
from padsum.protocol.log import Entry, LogState, RoundAbandoned, RoundClosed, RoundSaved
from padsum.protocol.messages import (
    Hello,
    Publish,
    Status,
)
from padsum.protocol.model import Model
from padsum.protocol.round_messages import (
    Abandon,
    HospitalRoundMessage,
    Open,
)
from padsum.scheduling.decisions import Overlap, Wait, WaitCause
from padsum.scheduling.readiness import OVERDUE_FACTOR
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.state import SchedulerState, export_scheduler_state, import_scheduler_state
from padsum.scheduling.stock import StockTable


@dataclass(frozen=True)
class SharedState:
    """What all jobs of one term share."""

    term: int
    policy: Policy
    settings: RoundSettings
    checkpoint_period: int
    sessions: Sessions
    traffic: Traffic
    stock: StockTable
    health: HospitalHealth


class JobMeasurements(msgspec.Struct, frozen=True):
    scheduler: SchedulerState
    value_count: int


class JobCoordinator:
    """Methods return their effects. Without `history`, as before the first job, it only tracks the hospitals."""

    def __init__(
        self, job_id: str, shared: SharedState, state: LogState, history: ModelHistory | None, now: float
    ) -> None:
        self.job_id = job_id
        self.history = history
        self.subscriptions = Subscriptions()
        self.scheduler = Scheduler(shared.policy, shared.settings, shared.stock)
        self.timing = Timing(shared.settings, self.scheduler.availability, shared.traffic)
        self.planner = RoundPlanner(
            shared.term, shared.policy, shared.sessions, self.scheduler, shared.health, self.timing
        )
        # By ascending round ID.
        self.rounds: dict[int, LeaderRound] = {}
        self.wait: Wait | None = None
        self.lateness = LatenessMonitor(shared.settings.interval_s)
        # The base-2 logarithm of the last plan's prime.
        self.field_bits: float | None = None
        self.deadline = now
        self._shared = shared
        self._sessions = shared.sessions
        self._liveness = Liveness(shared.sessions, self.subscriptions, shared.traffic, self.scheduler)
        self._liveness.reset_members(now)
        self._ended_rounds = EndedRounds(self.subscriptions, self.timing)
        # By hospital ID, the data set of its last upload.
        self._import_ids: dict[int, str] = {}
        # As decided for the last plan.
        self._overlap = Overlap.NONE
        self._round_outcome = "the first round has not ended"
        self._lost_key = LostKey(state, job_id)

    @property
    def round(self) -> LeaderRound | None:
        """The oldest active round."""
        return next(iter(self.rounds.values()), None)

    def has_round(self, round_id: int) -> bool:
        return round_id in self.rounds or round_id in self._ended_rounds

    def inherit_rounds(
        self, state: LogState, masked_sums: Mapping[int, bytes], wall_time: float | None, now: float
    ) -> None:
        """Continue the rounds and the interval of an earlier leader. A round without a masked sum is abandoned."""
        job = state.get_job(self.job_id)
        if wall_time is not None and job.saved_wall_time is not None:
            self.scheduler.inherit_round(wall_time - job.saved_wall_time, now)
        if wall_time is not None and (version_entry := job.version_entry) is not None:
            due_in_s = self._shared.settings.interval_s if isinstance(version_entry.body, RoundSaved) else 0.0
            self.lateness.start_intervals(now - max(wall_time - version_entry.wall_time, 0) + due_in_s)
        for entry in job.closed_entries:
            if not (plan := cast(RoundClosed, entry.body).plan):
                raise RuntimeError(f"entry index={entry.index} is an active round without its plan")
            round_ = self.rounds[plan.round_id] = LeaderRound(plan, self.timing, now)
            if plan.round_id in masked_sums:
                round_.start_unmasking(entry, masked_sums[plan.round_id], (), now)

    def export_measurements(self, now: float) -> JobMeasurements:
        return JobMeasurements(export_scheduler_state(self.scheduler, now), self.timing.value_count)

    def import_measurements(self, measurements: JobMeasurements, exported_at: float) -> None:
        import_scheduler_state(self.scheduler, measurements.scheduler, exported_at)
        self.timing.value_count, self.timing.key_period_s = measurements.value_count, self.scheduler.period_s
        # An inherited round then gets about the time that its own leader would have given it.
        confirmations_s = measurements.scheduler.confirmations_s
        for round_ in self.rounds.values() if confirmations_s else ():
            if round_.closed_phase is not None:
                round_.closed_phase.limit_idle_timeout(2 * OVERDUE_FACTOR * max(confirmations_s))

    def get_live_ids(self, now: float) -> Set[int]:
        """Return the hospitals that are up to date and have no overdue response."""
        overdue_ids: set[int] = set()
        for round_ in self.rounds.values():
            if (phase := round_.open_phase) is None or phase.is_decided:
                overdue_ids |= round_.get_overdue_ids(now)
            elif now >= self._get_successor_time(round_):
                overdue_ids |= phase.upload_timer.pending_ids
            if phase is not None:
                # A second upload would share the line of the one that is being repeated.
                overdue_ids |= {key for key in phase.get_interrupted_ids() if self._sessions.has_plan(key, round_.plan)}
        self._liveness.set_overdue_ids(overdue_ids)
        self._update_states(now)
        return self._liveness.live_ids

    def mark_changed(self, hospital_ids: Iterable[int]) -> None:
        """The session or the traffic of these hospitals has changed."""
        self._liveness.mark_changed(hospital_ids)

    def handle_hello(self, hospital_id: int, hello: Hello) -> None:
        self._lost_key.add_report(hello.planned_key_bytes)
        self._liveness.mark_changed([hospital_id])

    def handle_change(self, model: Model | None, now: float) -> None:
        """Adopt a change of the roster, or one of this job to `model`."""
        if model is not None and (self.history is None or model.digest != self.history.model.digest):
            self.history = ModelHistory(model)
            self.timing.reset_measurements()
        self._liveness.reset_members(now)

    def subscribe_hospital(self, hospital_id: int, hello: Hello, state: LogState) -> list[Effect]:
        """Bring the hospital up to date, at the start of its session and after each change."""
        subscription = self.subscriptions.by_hospital.setdefault(hospital_id, Subscription(hello.model_digest))
        messages = build_acceptance(
            self._sessions, hospital_id, state, state.get_job(self.job_id), subscription, self.history, self.rounds
        )
        effects: list[Effect] = [Send([hospital_id], message) for message in messages]
        self._liveness.mark_changed([hospital_id])
        for round_ in self.rounds.values():
            if self._sessions.has_plan(hospital_id, round_.plan):
                effects += round_.handle_reconnect(hospital_id)
        return effects

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        self.subscriptions.by_hospital.pop(hospital_id, None)
        self._liveness.mark_changed([hospital_id])
        for round_ in self.rounds.values():
            round_.handle_disconnect(hospital_id, now)
        self._ended_rounds.handle_disconnect(hospital_id, now)

    def handle_status(self, hospital_id: int, status: Status) -> None:
        self.subscriptions.by_hospital[hospital_id].status = status
        self.scheduler.availability.rows["training_s"][hospital_id] = status.training_s
        self.planner.observe_weight(hospital_id, status.weight)
        self._liveness.mark_changed([hospital_id])

    def record_upload(self, hospital_id: int, round_id: int, import_id: str, now: float) -> None:
        self._import_ids[hospital_id] = import_id
        self._liveness.mark_changed([hospital_id])
        if request := self.subscriptions.pop_upload_request(hospital_id, round_id):
            self.timing.record_upload(hospital_id, request.value_count, now - request.sent_at)

    def handle_round_message(
        self, hospital_id: int, message: HospitalRoundMessage, now: float, aggregator_id: int | None
    ) -> list[Effect]:
        if message.round_id in self.rounds:
            return self.rounds[message.round_id].handle_message(hospital_id, message, now, aggregator_id)
        self._ended_rounds.handle_message(hospital_id, message, now)
        return []

    def handle_decoded_sum(self, round_id: int, state: LogState) -> Effect:
        round_ = self.rounds[round_id]
        commit = round_.build_final_commit(self.planner.widths)
        if round_.open_phase and isinstance(commit.body, RoundSaved) and (size_bytes := self._lost_key.pop_bytes()):
            commit = Commit(msgspec.structs.replace(commit.body, lost_key_bytes=size_bytes), commit.blobs)
        return self._complete_commit(commit, state)

    def handle_commit(self, commit: Commit, entry: Entry, now: float) -> list[Effect]:
        match body := entry.body:
            case RoundClosed(round_id):
                round_ = self.rounds[round_id]
                member_ids = self._sessions.select_planned_ids(round_.plan)
                return round_.start_unmasking(entry, commit.blobs[0], member_ids, now)
            case RoundSaved(round_id, participant_ids):
                self.lateness.record_saved_round(now)
                self._round_outcome = f"the last round took {now - self.rounds[round_id].started_at:.1f} s"
                event = RoundSaveCommitted(round_id, tuple(participant_ids), body.aggregate_digest, body.model_digest)
                return [RecordEvent(event), *self._end_round(round_id, Publish(entry, commit.blobs[0]), now)]
            case RoundAbandoned(round_id, reason):
                self._round_outcome = f"round {round_id} was abandoned: {reason}"
                effects = self._end_round(round_id, Abandon(round_id), now)
                return [RecordEvent(RoundAbandonCommitted(round_id, reason)), *effects]
            case _:
                raise RuntimeError(f"entry index={entry.index} was not requested by this leader")

    def poll(self, state: LogState, now: float) -> list[Effect]:
        """Advance the active rounds, and set `deadline`. `is_due` and `plan_round` may then lower it."""
        self._update_states(now)
        effects: list[Effect] = []
        self.deadline, may_close = math.inf, True
        for round_ in self.rounds.values():
            effects += round_.poll(now, may_close)
            may_close &= round_.closed_phase is not None
            self.deadline = min(self.deadline, round_.deadline)
            if round_.has_all_uploads:
                self.scheduler.close_round(round_.plan.round_id, now)
            if round_.is_confirmed:
                self.scheduler.end_round(round_.plan.round_id, now)
        for round_ in self._ended_rounds.pop_final_rounds(now):
            effects += map(RecordEvent, self._shared.health.record_faults(round_.observations, now))
            self.scheduler.finish_round(round_.plan.round_id, round_.get_result(), now)
        self.deadline = min(self.deadline, self._ended_rounds.deadline)
        if self.history is not None and (oldest_round := self.round) is not None:
            job = state.get_job(self.job_id)
            effects += oldest_round.start_ending(
                job,
                state.privacy_costs.get_split_costs(self.history.model.job_id),
                self.history.model,
                self._shared.checkpoint_period,
            )
        return [self._complete_commit(effect, state) for effect in effects]

    def is_running(self, state: LogState) -> bool:
        is_finished = self.history is None or self.history.model.is_finished
        return state.get_job(self.job_id).status == "running" and not is_finished

    def record_delay(self, state: LogState, storage_problem: str, now: float) -> None:
        """Tell `lateness` what the next saved round waits for, after each poll."""
        if not self.is_running(state):
            self.lateness = LatenessMonitor(self._shared.settings.interval_s)
            return
        if storage_problem:
            cause, reason = "replication", storage_problem
        elif self.rounds:
            cause, reason = "round", f"waiting for rounds to end: {self._round_outcome}"
        elif self.wait is None:
            cause, reason = "log", "waiting for the coordinators to commit a change"
        else:
            cause, reason = "" if self.wait.cause is WaitCause.PACING else self.wait.cause, self.wait.reason
        self.lateness.start_intervals(now)
        self.lateness.record_delay(cause, reason, now)

    def is_due(self, may_open: bool, earliest_at: float, now: float) -> bool:
        """Return whether to call `plan_round` now. The leader permits that if `may_open`, from `earliest_at` on."""
        if not (may_open and self._has_free_slot(now)):
            self.wait = None
            return False
        if now < (due_at := max(self.planner.next_decision_at, earliest_at)):
            self.deadline = min(self.deadline, due_at)
        return now >= due_at

    def choose_timeout(self) -> float:
        _, quorum_s, shortest_s = self._sessions.get_key_lifetimes()
        min_participants = self._shared.policy.min_participants
        return self.timing.choose_timeout(self._get_history().model.task.length, min_participants, quorum_s, shortest_s)

    def plan_round(self, round_id: int, timeout_s: float, now: float) -> PlannedRound | None:
        """Return a round for `open_round`, or set `wait`."""
        decision = self.planner.plan_round(round_id, self._get_history().model, self.get_live_ids(now), timeout_s, now)
        if isinstance(decision, Wait):
            self.wait = decision
            self.deadline = min(self.deadline, max(decision.retry_at, self.planner.next_decision_at))
            return None
        return decision

    def open_round(self, planned: PlannedRound, now: float) -> list[Effect]:
        (plan, layout, assignments), model = planned, self._get_history().model
        self.wait, self.deadline = None, now
        round_ = self.rounds[plan.round_id] = LeaderRound(plan, self.timing, now)
        round_.observations.draw, pad_bytes = self.planner.draw, get_pad_bytes(round_.scheme)
        round_.is_probe = self.planner.is_probe
        self.field_bits = math.log2(round_.scheme.vector_format.field.prime)
        self.scheduler.reserve_round(plan.round_id, layout, pad_bytes, now)
        self._overlap = self.planner.overlap if model.can_overlap(len(self.rounds)) else Overlap.NONE
        self.timing.record_open(layout.member_ids, plan.task.length, model.is_statistic_round)
        self._sessions.record_plan(plan)
        self.subscriptions.record_plan(plan, now)
        round_.start_collection(assignments.keys(), now)
        event = RoundOpenCommitted(
            plan.round_id, plan.term, plan.plan_hash, tuple(layout.contributor_ids), layout.holder_ids, pad_bytes
        )
        is_pipelined = self._overlap is not Overlap.NONE
        return [RecordEvent(event), *(Send([key], Open(plan, item, is_pipelined)) for key, item in assignments.items())]

    def _get_history(self) -> ModelHistory:
        if self.history is None:
            raise RuntimeError(f"job_id={self.job_id} has a round without a model")
        return self.history

    def _get_successor_time(self, round_: LeaderRound) -> float:
        return round_.get_successor_time(self._overlap, len(self._sessions.member_ids))

    def _has_free_slot(self, now: float) -> bool:
        if not self.rounds:
            return True
        if len(self.rounds) >= self._shared.settings.max_active_rounds:
            return False
        if now < (opens_at := self._get_successor_time(next(reversed(self.rounds.values())))):
            self.deadline = min(self.deadline, opens_at)
        return now >= opens_at and self._get_history().model.can_overlap(len(self.rounds))

    def _complete_commit(self, effect: Effect, state: LogState) -> Effect:
        """Name the job. A RoundClosed also names its cost and new data sets, which every revealed sum needs."""
        if not isinstance(effect, Commit) or not isinstance(
            body := effect.body, RoundClosed | RoundSaved | RoundAbandoned
        ):
            return effect
        if isinstance(body, RoundClosed):
            logged_ids = state.get_job(self.job_id).import_ids
            import_ids = tuple(
                (key, import_id)
                for key in body.participant_ids
                if (import_id := self._import_ids.get(key)) and import_id not in logged_ids.get(key, ())
            )
            cost = self._get_history().model.get_round_cost(self.rounds[body.round_id].plan.encoding or b"")
            body = msgspec.structs.replace(body, import_ids=import_ids or msgspec.UNSET, cost=cost)
        return replace(effect, body=msgspec.structs.replace(body, job_id=self.job_id))

    def _update_states(self, now: float) -> None:
        self._liveness.update_states("" if self.history is None else self.history.model.task.task_id, now)

    def _end_round(self, round_id: int, outcome: Publish | Abandon, now: float) -> list[Effect]:
        round_, history = self.rounds.pop(round_id), self._get_history()
        if isinstance(outcome, Publish) and round_.next_model is not None:
            history.append(outcome, round_.next_model)
            if round_.open_phase is None:
                self.scheduler.inherit_round(now - round_.started_at, now)
        self.scheduler.end_round(round_id, now)
        overdue_ids = round_.get_overdue_ids(now) | round_.get_unanswered_ids()
        self._sessions.record_round_end(round_id)
        self.subscriptions.record_round_end(round_id, history.model.digest, overdue_ids)
        self._liveness.mark_changed(self._sessions.member_ids)
        events = self._shared.health.record_observations(round_.observations, now)
        self._ended_rounds.add_round(round_, now)
        return [Send(list(self.subscriptions.by_hospital), outcome), *map(RecordEvent, events)]
