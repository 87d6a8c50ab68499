"""One job at the leader: its model, its subscribers, its schedule and its rounds.

Several rounds may be active. They are closed one at a time and in order, and only the first one can end. So a job has
at most two Commit effects in progress, one that closes a round and one that ends one, and neither depends on the other.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import replace
from typing import cast

import msgspec

from padsum.events import RoundAbandonCommitted, RoundOpenCommitted, RoundSaveCommitted
from padsum.masking.layout import get_pad_bytes
from padsum.protocol.assignments import PlannedRound
from padsum.protocol.calculations import Calculate, CalculationQueue
from padsum.protocol.history import ModelHistory
from padsum.protocol.job_errors import InvariantError, JobBoundary, report_job_error
from padsum.protocol.leader.effects import CalculateForJob, Commit, DecodeSum, Effect, PauseJob, RecordEvent, Send
from padsum.protocol.leader.ended_rounds import EndedRounds
from padsum.protocol.leader.health import FaultMemory, JobHealth
from padsum.protocol.leader.lateness import LatenessMonitor
from padsum.protocol.leader.liveness import Liveness
from padsum.protocol.leader.lost_key import LostKey
from padsum.protocol.leader.planning import RoundPlanner
from padsum.protocol.leader.publisher import JobPublisher
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.sessions import Session
from padsum.protocol.leader.shared import SharedState
from padsum.protocol.leader.subscriptions import Subscriptions
from padsum.protocol.leader.timing import Timing
from padsum.protocol.leader.widths import RecordedSum
from padsum.protocol.log import Entry, JobScheduled, JobState, LogState, RoundAbandoned, RoundClosed, RoundSaved
from padsum.protocol.messages import (
    HolderProbe,
    JobRemoved,
    LogHead,
    Publish,
    StatisticPart,
    Status,
    Subscribe,
    Unsubscribe,
)
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import (
    Abandon,
    HospitalRoundMessage,
    Open,
    Upload,
)
from padsum.scheduling.decisions import Overlap, Wait, WaitCause
from padsum.scheduling.readiness import OVERDUE_FACTOR
from padsum.scheduling.scheduler import Allocation, Scheduler
from padsum.scheduling.state import SchedulerState, export_scheduler_state, import_scheduler_state


class JobMeasurements(msgspec.Struct, frozen=True):
    scheduler: SchedulerState
    value_count: int
    faults: FaultMemory
    sums: list[RecordedSum]
    responses_s: dict[int, float] = {}


class JobCoordinator:
    """Methods return their effects, and each input requests a poll. Without `history` it only tracks the hospitals.

    Call them in `boundary`. An exception there abandons the job's rounds, and has the job paused.
    """

    def __init__(
        self, job_id: str, shared: SharedState, state: LogState, history: ModelHistory | None, now: float
    ) -> None:
        self.job_id = job_id
        self.history = history
        self.subscriptions = Subscriptions()
        self.scheduler = Scheduler(shared.policy, shared.settings, shared.stock)
        self.timing = Timing(shared.settings, self.scheduler.availability, shared.traffic)
        self.health = JobHealth(shared.health, seed=shared.term)
        self.planner = RoundPlanner(
            shared.term, shared.policy, shared.sessions, self.subscriptions, self.scheduler, self.health, self.timing
        )
        # By ascending round ID.
        self.rounds: dict[int, LeaderRound] = {}
        self.wait: Wait | None = None
        # The first exception in `boundary`, until the job is resumed.
        self.model_problem = ""
        self.boundary = JobBoundary(self._handle_failure)
        self._status = state.get_job(job_id).status
        self.lateness = LatenessMonitor(self.scheduler.grid)
        # The job as an earlier leader has left it, and the wall time minus the monotonic time at that moment.
        self.inherited_job, self.wall_time_offset_s = JobState(), 0.0
        # The base-2 logarithm of the last plan's prime.
        self.field_bits: float | None = None
        # How long the last round took, from its plan to its last entry.
        self.round_duration_s = math.inf
        self._shared = shared
        self._sessions = shared.sessions
        self._liveness = Liveness(shared.sessions, self.subscriptions, shared.traffic, self.scheduler)
        self._liveness.reset_members(now)
        self._publisher = JobPublisher(job_id, shared, self.subscriptions)
        self._ended_rounds = EndedRounds(self.subscriptions, self.timing)
        # By hospital ID, the data set that it has last reported.
        self._reported_import_ids: dict[int, str] = {}
        # As decided for the last plan.
        self._overlap = Overlap.NONE
        self._round_outcome = "the first round has not ended"
        self._lost_key = LostKey(state, job_id)
        # The interval and the `scheduled_wall_time` that the scheduler's grid follows.
        self._schedule: tuple[float, float | None] | None = None

    @property
    def round(self) -> LeaderRound | None:
        """The oldest active round."""
        return next(iter(self.rounds.values()), None)

    @property
    def model(self) -> Model:
        return self._get_history().model

    @property
    def policy_shortfalls(self) -> Mapping[int, str]:
        return self._liveness.policy_shortfalls

    def inherit_rounds(
        self, state: LogState, masked_sums: Mapping[int, bytes], wall_time: float | None, now: float
    ) -> list[Effect]:
        """Continue the rounds and the interval of an earlier leader. A round without a masked sum is abandoned."""
        job = state.get_job(self.job_id)
        # These come first, since only a round that is here can be abandoned.
        for entry in job.closed_entries:
            if not (plan := cast(RoundClosed, entry.body).plan):
                raise InvariantError(f"entry index={entry.index} is an active round without its plan")
            self._add_round(plan, now)
        if wall_time is not None and job.scheduled_wall_time is not None:
            self._set_schedule(job, due_at := now - (wall_time - job.scheduled_wall_time))
            if job.saved_wall_time is not None and job.saved_wall_time >= job.scheduled_wall_time:
                self.scheduler.inherit_round(wall_time - job.saved_wall_time, now)
                self.lateness.lacks_rounds = bool(self.scheduler.grid.interval_s)
                self.inherited_job, self.wall_time_offset_s = job, wall_time - now
            self.lateness.start_intervals(max(min(due_at, now), self.scheduler.due_at))
        effects: list[Effect] = []
        for entry, round_ in zip(job.closed_entries, self.rounds.values(), strict=True):
            if (round_id := round_.plan.round_id) in masked_sums:
                effects += self._start_unmasking(round_, entry, masked_sums[round_id], now)
        return effects

    def check_consistency(self, state: LogState, ended_round_id: int | None = None) -> None:
        """Raise InvariantError if a failure has kept this job from adopting the last entry of `state`."""
        job = state.get_job(self.job_id)
        if self.model_problem and (
            job.version.digest not in (b"", self.model.digest)
            or not self.rounds.keys() >= set(job.active_round_ids)
            or ended_round_id in self._shared.rounds
        ):
            raise InvariantError(
                f"job_id={self.job_id} has not adopted entry index={state.index}: {self.model_problem}"
            )

    def export_measurements(self, now: float) -> JobMeasurements:
        return JobMeasurements(
            export_scheduler_state(self.scheduler, now),
            self.timing.value_count,
            self.health.export_scheduler_state(now),
            self.planner.widths.export_sums(),
            self.timing.responses_s,
        )

    def import_measurements(self, measurements: JobMeasurements, exported_at: float) -> None:
        import_scheduler_state(self.scheduler, measurements.scheduler, exported_at)
        self.health.import_scheduler_state(measurements.faults, exported_at)
        self.planner.widths.import_sums(measurements.sums)
        self.timing.value_count, self.timing.key_period_s = measurements.value_count, self.scheduler.period_s
        member_ids = self._sessions.roster.hospital_ids
        self.timing.responses_s = {key: item for key, item in measurements.responses_s.items() if key in member_ids}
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

    def request_poll(self) -> None:
        self._shared.job_deadlines.set_deadline(self.job_id, -math.inf)

    def mark_changed(self, hospital_ids: Collection[int]) -> None:
        """The session or the traffic of these hospitals has changed. An idle job notices that of a non-member later."""
        self._liveness.mark_changed(hospital_ids)
        if self.rounds or not self.subscriptions.cohort_ids.isdisjoint(hospital_ids):
            self.request_poll()

    def handle_roster(self, state: LogState, now: float) -> Set[int]:
        """Adopt the roster and the cohort of `state`, and return the hospitals that are no longer members."""
        roster_ids, cohort_ids = self._sessions.roster.hospital_ids, state.get_job(self.job_id).cohort_ids
        former_ids = self.subscriptions.set_cohort(roster_ids if cohort_ids is None else roster_ids & set(cohort_ids))
        self._liveness.reset_members(now)
        self.request_poll()
        return former_ids

    def handle_change(self, state: LogState, model: Model | None, now: float) -> list[Effect]:
        """Adopt the job's part of `state`, and its new `model`, if any. Call this at the start too."""
        job = state.get_job(self.job_id)
        # The daemon may keep only the settings of a queued job's model.
        if model is not None and (model.digest != self.model.digest or self._status == "queued"):
            self.history = ModelHistory(model)
            self.timing.reset_measurements()
            self.planner.lost_statistic = None
        if job.status == "running" != self._status:
            self.model_problem = ""
        self._status = job.status
        if self._schedule != self._get_schedule(job):
            self._set_schedule(job, now)
        self.wait = None
        effects = self._publisher.publish_change(job, self._get_history(), self.handle_roster(state, now))
        if job.version_entry is not None and job.version_entry.index == state.index:
            self._shared.heads.set_head(job.version_entry, set(self.subscriptions.by_hospital))
        elif (entry := state.version_entry) and entry.index == state.index and isinstance(entry.body, JobScheduled):
            # A pause is no model version, so no other message makes the subscribers its witnesses.
            effects.insert(0, Send(self._sessions.get_accepted_ids(), LogHead(entry)))
        return effects

    def handle_last_round(self, state: LogState) -> list[Effect]:
        return self._publisher.renew_offer(state.get_job(self.job_id), self._get_history())

    def handle_removal(self, now: float) -> list[Effect]:
        """The job has no active round."""
        self._finish_rounds(self._ended_rounds.pop_final_rounds(math.inf), now)
        self._shared.job_deadlines.set_deadline(self.job_id, math.inf)
        return [Send(self._sessions.select_accepted_ids(self.subscriptions.cohort_ids), JobRemoved(self.job_id))]

    def handle_session(self, session: Session) -> list[Effect]:
        """The session has just been accepted."""
        self.mark_changed([hospital_id := session.hospital_id])
        effects = [] if self.job_id in session.requests else self._publisher.offer_job([hospital_id])
        for round_ in self.rounds.values():
            if self._sessions.has_plan(hospital_id, round_.plan):
                effects += round_.handle_reconnect(hospital_id)
        return effects

    def handle_request(self, session: Session, request: Subscribe, state: LogState) -> list[Effect]:
        self._lost_key.add_report(request.planned_key_bytes)
        self._reported_import_ids[session.hospital_id] = request.import_id
        self.mark_changed([session.hospital_id])
        return self._publisher.subscribe_hospital(session, request, state.get_job(self.job_id), self._get_history())

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        self.subscriptions.remove_hospital(hospital_id)
        self.mark_changed([hospital_id])
        for round_ in self.rounds.values():
            round_.handle_disconnect(hospital_id, now)
        self._ended_rounds.handle_disconnect(hospital_id, now)

    def handle_report(
        self, hospital_id: int, report: Status | StatisticPart | Unsubscribe | HolderProbe
    ) -> list[Effect]:
        subscriptions, effects = self.subscriptions, []
        match report:
            case Status() if subscription := subscriptions.by_hospital.get(hospital_id):
                subscription.status, subscriptions.abstentions[hospital_id] = report, report.abstention
                subscription.import_id = self._reported_import_ids[hospital_id] = report.import_id
                self.scheduler.availability.rows["training_s"][hospital_id] = report.training_s
                self.planner.observe_weight(hospital_id, report.weight)
                self._publisher.handle_report(hospital_id, self._get_history())
            case StatisticPart():
                subscriptions.add_statistic_part(hospital_id, report)
            case Unsubscribe():
                effects = self._publisher.offer_job(subscriptions.by_hospital.keys() & {hospital_id})
                subscriptions.add_refusal(hospital_id, report)
            case HolderProbe(_, round_id) if subscriptions.probed_round_ids.get(hospital_id) == round_id:
                del subscriptions.probed_round_ids[hospital_id]
        self._liveness.mark_changed([hospital_id])
        self.request_poll()
        return effects

    def record_upload(self, hospital_id: int, round_id: int, now: float) -> None:
        self._liveness.mark_changed([hospital_id])
        if request := self.subscriptions.pop_upload_request(hospital_id, round_id):
            self.timing.record_upload(hospital_id, request.value_count, now - request.sent_at)

    def handle_round_message(
        self, hospital_id: int, message: HospitalRoundMessage, now: float, aggregator_id: int | None
    ) -> list[Effect]:
        self.request_poll()
        if (round_ := self.rounds.get(message.round_id)) is not None:
            if isinstance(message, Upload):
                import_id = message.import_id or self._reported_import_ids.get(hospital_id, "")
                round_.import_ids.setdefault(hospital_id, import_id)
            return round_.handle_message(hospital_id, message, now, aggregator_id)
        self._ended_rounds.handle_message(hospital_id, message, now)
        return []

    def handle_decoded_sum(self, round_id: int, state: LogState) -> Effect:
        round_ = self.rounds[round_id]
        round_.has_pending_effect = False
        commit = round_.build_final_commit(self.planner.widths)
        if round_.open_phase and isinstance(commit.body, RoundSaved) and (size_bytes := self._lost_key.pop_bytes()):
            commit = Commit(msgspec.structs.replace(commit.body, lost_key_bytes=size_bytes), commit.blobs)
        [effect] = self._issue_effects([commit], state)
        return effect

    def handle_commit(self, commit: Commit, entry: Entry, now: float) -> list[Effect]:
        self.request_poll()
        self.rounds[cast(RoundClosed | RoundSaved | RoundAbandoned, entry.body).round_id].has_pending_effect = False
        match body := entry.body:
            case RoundClosed(round_id):
                return self._start_unmasking(self.rounds[round_id], entry, commit.blobs[0], now)
            case RoundSaved(round_id, participant_ids):
                self.round_duration_s = now - self.rounds[round_id].started_at
                effects = self._end_round(round_id, Publish(entry, commit.blobs[0]), now)
                self.lateness.record_saved_round(now)
                self._round_outcome = f"the last round took {self.round_duration_s:.1f} s"
                event = RoundSaveCommitted(
                    round_id, tuple(participant_ids), body.aggregate_digest, body.model_digest, job_id=self.job_id
                )
                return [RecordEvent(event), *effects]
            case RoundAbandoned(round_id, reason):
                self._round_outcome = f"round {round_id} was abandoned: {reason}"
                effects = self._end_round(round_id, Abandon(round_id, self.job_id), now)
                return [RecordEvent(RoundAbandonCommitted(round_id, reason)), *effects]
            case _:
                raise InvariantError(f"entry index={entry.index} was not requested by this leader")

    def poll(self, state: LogState, now: float, is_draining: bool) -> list[Effect]:
        """Advance the active rounds, and set the time of the next poll. With `is_draining`, a change awaits them."""
        if self.model_problem and (failed_round := self.round) is not None:
            failed_round.abort(self.model_problem)
            return self._issue_effects(self._start_ending(state), state)
        self._update_states(now)
        effects: list[Effect] = []
        deadline, may_close = math.inf, True
        for round_ in self.rounds.values():
            round_.limit_witness_wait(is_draining, now)
            effects += round_.poll(now, may_close)
            may_close &= round_.closed_phase is not None
            deadline = min(deadline, round_.deadline)
            if round_.has_all_uploads:
                self.scheduler.close_round(round_.plan.round_id, now)
            if round_.is_confirmed:
                self.scheduler.end_round(round_.plan.round_id, now)
        effects += self._finish_rounds(self._ended_rounds.pop_final_rounds(now), now)
        self._shared.job_deadlines.set_deadline(self.job_id, min(deadline, self._ended_rounds.deadline))
        return self._issue_effects(effects + self._start_ending(state), state)

    def is_running(self, state: LogState) -> bool:
        is_finished = self.history is None or self.history.model.is_finished
        return state.get_job(self.job_id).status == "running" and not is_finished and not self.model_problem

    def record_delay(self, state: LogState, storage_problem: str, now: float) -> None:
        """Tell `lateness` what the next saved round waits for, after each poll."""
        if not self.is_running(state):
            self.lateness = LatenessMonitor(self.scheduler.grid)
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

    def get_slot_time(self) -> float:
        """Return from when a further round may open, or infinity if that depends on an event."""
        if not self.rounds:
            return -math.inf
        if len(self.rounds) >= self._shared.settings.max_active_rounds or not self.model.can_overlap(len(self.rounds)):
            return math.inf
        return self._get_successor_time(next(reversed(self.rounds.values())))

    def choose_timeout(self, follows_interval: bool = True) -> float:
        _, quorum_s, shortest_s = self._sessions.get_key_lifetimes()
        value_count, min_participants = self.model.task.length, self._shared.policy.min_participants
        return self.timing.choose_timeout(value_count, min_participants, quorum_s, shortest_s, follows_interval)

    def plan_round(self, round_id: int, timeout_s: float, allocation: Allocation, now: float) -> PlannedRound | Wait:
        """Return a round for `open_round`, or set `wait`."""
        decision = self.planner.plan_round(round_id, self.model, self.get_live_ids(now), timeout_s, now, allocation)
        if isinstance(decision, Wait):
            self.wait = decision
            return decision
        return decision._replace(plan=msgspec.structs.replace(decision.plan, job_id=self.job_id))

    def open_round(self, planned: PlannedRound, now: float) -> list[Effect]:
        (plan, layout, assignments), model = planned, self.model
        self.wait = None
        self.request_poll()
        round_ = self._add_round(plan, now)
        round_.observations.draw, pad_bytes = self.planner.draw, get_pad_bytes(round_.scheme)
        round_.is_probe = self.planner.is_probe
        self.field_bits = math.log2(round_.scheme.vector_format.field.prime)
        self.scheduler.reserve_round(plan.round_id, layout, pad_bytes, now)
        self._overlap = self.planner.overlap if model.can_overlap(len(self.rounds)) else Overlap.NONE
        self.timing.record_open(layout.member_ids, plan.task.length, model.is_statistic_round)
        self.timing.interval_ends_at = self.scheduler.due_at
        self._sessions.record_plan(plan)
        self.subscriptions.record_plan(plan, now)
        round_.start_collection(assignments.keys(), now)
        event = RoundOpenCommitted(
            plan.round_id,
            plan.term,
            plan.plan_hash,
            tuple(layout.contributor_ids),
            layout.holder_ids,
            pad_bytes,
            job_id=self.job_id,
        )
        is_pipelined, timeout_s = self._overlap is not Overlap.NONE, self.timing.straggler_timeout_s
        sends = (
            Send([key], Open(plan, item, is_pipelined, timeout_s), self.job_id) for key, item in assignments.items()
        )
        return [RecordEvent(event), *sends]

    def _handle_failure(self, error: Exception) -> None:
        if not self.model_problem:
            self.model_problem = str(report_job_error(error, self.job_id)) or type(error).__name__
            self._shared.deferred_effects.append(PauseJob(self.job_id))
            self.request_poll()
        for round_ in self.rounds.values():
            round_.abort(self.model_problem)
            self.request_poll()

    def _start_calculation(self, calculation: Calculate) -> None:
        self._shared.deferred_effects.append(CalculateForJob(calculation.compute, calculation.finish, self.job_id))

    def _start_unmasking(self, round_: LeaderRound, entry: Entry, masked_sum: bytes, now: float) -> list[Effect]:
        return round_.start_unmasking(entry, masked_sum, self._sessions, self._shared.policy.min_participants, now)

    def _start_ending(self, state: LogState) -> list[Effect]:
        if self.history is None or (oldest_round := self.round) is None:
            return []
        costs, period = state.privacy_costs.get_split_costs(self.model.job_id), self._shared.checkpoint_period
        return oldest_round.start_ending(state.get_job(self.job_id), costs, self.model, period)

    def _issue_effects(self, effects: Iterable[Effect], state: LogState) -> list[Effect]:
        """This is a method's last step, so no exception can lose an effect that counts as pending."""
        effects = [self._complete_commit(effect, state) for effect in effects]
        for effect in effects:
            if isinstance(
                item := getattr(effect, "body", effect), RoundClosed | RoundSaved | RoundAbandoned | DecodeSum
            ):
                self.rounds[item.round_id].has_pending_effect = True
        return effects

    def _get_schedule(self, job: JobState) -> tuple[float, float | None]:
        return self._shared.settings.interval_s if job.interval_s is None else job.interval_s, job.scheduled_wall_time

    def _set_schedule(self, job: JobState, origin: float) -> None:
        self._schedule = self._get_schedule(job)
        self.scheduler.set_interval(self._schedule[0], origin)
        self.timing.settings, self.lateness = self.scheduler.settings, LatenessMonitor(self.scheduler.grid)

    def _get_history(self) -> ModelHistory:
        if self.history is None:
            raise InvariantError(f"job_id={self.job_id} has a round without a model")
        return self.history

    def _get_successor_time(self, round_: LeaderRound) -> float:
        return round_.get_successor_time(self._overlap, len(self.subscriptions.cohort_ids))

    def _add_round(self, plan: RoundPlan, now: float) -> LeaderRound:
        round_ = LeaderRound(plan, self.timing, CalculationQueue(plan.task.length, self._start_calculation), now)
        self.rounds[plan.round_id] = self._shared.rounds[plan.round_id] = round_
        self._shared.round_job_ids[plan.round_id] = self.job_id
        return round_

    def _finish_rounds(self, rounds: Iterable[LeaderRound], now: float) -> list[Effect]:
        effects: list[Effect] = []
        for round_ in rounds:
            del self._shared.round_job_ids[round_.plan.round_id]
            effects += map(RecordEvent, self._shared.health.record_faults(round_.observations, now))
            self.scheduler.finish_round(round_.plan.round_id, round_.get_result(), now)
        return effects

    def _complete_commit(self, effect: Effect, state: LogState) -> Effect:
        """Name the job. A RoundClosed also names its cost and new data sets, which every revealed sum needs."""
        if not isinstance(effect, Commit) or not isinstance(
            body := effect.body, RoundClosed | RoundSaved | RoundAbandoned
        ):
            return effect
        if isinstance(body, RoundClosed):
            logged_ids, round_ = state.get_job(self.job_id).import_ids, self.rounds[body.round_id]
            import_ids = tuple(
                (key, import_id)
                for key in body.participant_ids
                if (import_id := round_.import_ids.get(key)) and import_id not in logged_ids.get(key, ())
            )
            cost = self.model.get_round_cost(round_.plan.encoding or b"")
            body = msgspec.structs.replace(body, import_ids=import_ids or msgspec.UNSET, cost=cost)
        else:
            body = msgspec.structs.replace(body, sender_ids=self._shared.senders.collect_unlogged_ids(state))
        return replace(effect, body=msgspec.structs.replace(body, job_id=self.job_id))

    def _update_states(self, now: float) -> None:
        self._liveness.update_states("" if self.history is None else self.history.model.task.task_id, now)

    def _end_round(self, round_id: int, outcome: Publish | Abandon, now: float) -> list[Effect]:
        round_, history = self.rounds.pop(round_id), self._get_history()
        del self._shared.rounds[round_id]
        if isinstance(outcome, Publish) and round_.next_model is not None:
            history.append(outcome, round_.next_model)
            if round_.open_phase is None:
                self.scheduler.inherit_round(now - round_.started_at, now)
        self.scheduler.end_round(round_id, now)
        overdue_ids = self._sessions.select_accepted_ids(round_.get_overdue_ids(now) | round_.get_unanswered_ids())
        self._sessions.record_round_end(round_.plan)
        self.subscriptions.record_round_end(round_id, history.model.digest, overdue_ids)
        self._liveness.mark_changed([*self.subscriptions.by_hospital, *overdue_ids])
        events = self.health.record_observations(round_.observations, now, self.timing.period_s)
        if round_.open_phase is not None and round_.closed_phase is not None:
            self.timing.record_responses(round_.plan.task.length, round_.closed_phase.response_durations_s)
            if (layout := round_.plan.layout).scheme == "graph":
                listed_ids = set(round_.closed_phase.decoder.participant_ids)
                delay_s = max(now - round_.started_at - self.timing.settings.interval_s, 0.0)
                self.health.record_graph_list(layout.contributor_ids, listed_ids, delay_s, now)
        self._ended_rounds.add_round(round_, now)
        return [*self._publisher.publish_outcome(round_.plan, outcome), *map(RecordEvent, events)]
