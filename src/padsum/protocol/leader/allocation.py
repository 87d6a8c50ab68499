"""Lets the jobs that are due plan their next round, in the key allocator's order."""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from padsum.protocol.deadlines import DeadlineQueue
from padsum.protocol.leader.effects import Commit, Effect, Send
from padsum.protocol.leader.job import JobCoordinator
from padsum.protocol.leader.round_ids import RoundIds
from padsum.protocol.leader.shared import SharedState
from padsum.protocol.leader.timing import LIFETIME_FRACTION
from padsum.protocol.log import LogState
from padsum.protocol.messages import StockLifetime
from padsum.scheduling.allocator import KeyAllocator
from padsum.scheduling.decisions import Wait, WaitCause
from padsum.scheduling.settings import STOCK_LIFETIME_FACTOR
from padsum.scheduling.spreading import OpeningSpreader

# A decision may take milliseconds. Messages are read between polls, also while a hundred jobs are due.
MAX_DECISIONS_PER_POLL = 4
# The part of the key's lifetime that the longest raised timeout leaves usable.
MIN_USABLE_FRACTION = 1 - STOCK_LIFETIME_FACTOR * 2 * LIFETIME_FRACTION


@dataclass
class _RunningJob:
    weight: float
    interval_s: float
    # Of its next plan: the timeout that it prefers, and the one that its transfers need.
    timeout_s: float = 0.0
    min_timeout_s: float = 0.0
    # It opens no round before this time.
    idle_until: float = -math.inf
    # Whether a timeout above `min_timeout_s` could leave too little key for its round.
    needs_key_lifetime: bool = False

    def limit_timeout(self, max_timeout_s: float) -> float:
        return max(min(self.timeout_s, max_timeout_s), self.min_timeout_s)


def _awaits_statistic(job: JobCoordinator, jobs: Iterable[JobCoordinator]) -> bool:
    """A site confirms only its last upload for a statistic, so two concurrent releases could both lose their quorum."""
    return job.model.is_release() and any(
        job.model.shares_statistic(other.model.statistic_key)
        and (other.model.has_statistic or any(round_.plan.site_count for round_ in other.rounds.values()))
        for other in jobs
        if other.history is not None
    )


def _list_releasing_cohorts(
    job: JobCoordinator, jobs: Iterable[JobCoordinator], state: LogState
) -> list[frozenset[int]]:
    """Return the cohorts of the running jobs that have yet to release the statistic that `job` needs."""
    return [
        other.subscriptions.cohort_ids
        for other in (jobs if job.model.is_release() else ())
        if other.is_running(state)
        and other.model.is_release()
        and job.model.shares_statistic(other.model.statistic_key)
    ]


def _has_unloaded_job(jobs: Mapping[str, JobCoordinator], state: LogState) -> bool:
    """Only its model tells whether a job with a closed round has released a statistic, and which."""
    return any(job_id not in jobs and job.closed_round_count for job_id, job in state.jobs.items())


class RoundOpener:
    """A job is looked at only after an input of its own, or at the time that its last decision has computed."""

    def __init__(self, shared: SharedState, round_ids: RoundIds) -> None:
        self.allocator = KeyAllocator()
        self._shared = shared
        self._round_ids = round_ids
        self._spreader = OpeningSpreader()
        self._due_times = DeadlineQueue[str]()
        self._running_jobs: dict[str, _RunningJob] = {}
        # The jobs whose last decision lacked a stock report.
        self._unreported_jobs: dict[str, JobCoordinator] = {}
        self._key_limited_until = -math.inf
        # The shortest `min_timeout_s` among the jobs that need the key's lifetime.
        self._max_timeout_s = math.inf
        # Until then, a release waits for the inherited jobs whose models are being loaded.
        self._loading_deadline = math.inf

    @property
    def deadline(self) -> float:
        return max(self._due_times.deadline, self._round_ids.available_at)

    def remove_job(self, job_id: str) -> None:
        self._due_times.set_deadline(job_id, math.inf)
        self._running_jobs.pop(job_id, None)
        self._unreported_jobs.pop(job_id, None)
        self._spreader.remove_job(job_id)
        self.allocator.remove_job(job_id)

    def handle_stock_report(self, hospital_id: int) -> None:
        for job in self._unreported_jobs.values():
            if job.scheduler.record_stock_report(hospital_id):
                job.request_poll()

    def poll(
        self,
        jobs: Mapping[str, JobCoordinator],
        changed_jobs: Iterable[JobCoordinator],
        state: LogState,
        may_open: Callable[[JobCoordinator], bool],
        now: float,
    ) -> list[Effect]:
        """`changed_jobs` have had an input or a deadline since the last call."""
        effects: list[Effect] = []
        self._loading_deadline = min(self._loading_deadline, now + self._shared.settings.timeout_s)
        for job in changed_jobs:
            with job.boundary:
                if self._update_job(job, state, may_open, now):
                    if block := self._round_ids.request_block(state):
                        effects.append(Commit(block))
                    if not job.rounds:
                        effects += self._update_timeout(job, now)
        if now < self.deadline:
            return effects
        for index, job_id in enumerate(self.allocator.sort_jobs(self._due_times.pop_due_keys(now), now)):
            job = jobs[job_id]
            has_turn = index < MAX_DECISIONS_PER_POLL and now >= self._round_ids.available_at
            with job.boundary:
                is_permitted = has_turn and not job.model_problem and may_open(job)
                if is_permitted and now >= max(job.get_slot_time(), self._get_open_time(job)):
                    job.planner.awaits_statistic = _awaits_statistic(job, jobs.values()) or (
                        job.model.is_release() and now < self._loading_deadline and _has_unloaded_job(jobs, state)
                    )
                    job.planner.releasing_cohorts = _list_releasing_cohorts(job, jobs.values(), state)
                    effects += self._update_timeout(job, now)
                    effects += self._plan_round(job, now)
                    effects += self._update_report_interval(job, state, now)
                    job.record_delay(state, "", now)
                self._update_job(job, state, may_open, now)
        return effects

    def _update_job(
        self, job: JobCoordinator, state: LogState, may_open: Callable[[JobCoordinator], bool], now: float
    ) -> bool:
        """Adopt the job's schedule, set the time of its next decision, and return whether it may open rounds."""
        job_id, scheduler = job.job_id, job.scheduler
        is_permitted = job.is_running(state) and may_open(job)
        due_at = job.get_slot_time() if is_permitted else math.inf
        if now < due_at:
            job.wait = None
            scheduler.release_reservation()
        if not job.is_running(state):
            self.remove_job(job_id)
            return False
        schedule = state.get_job(job_id).weight, scheduler.settings.interval_s
        if (running := self._running_jobs.get(job_id)) is None or (running.weight, running.interval_s) != schedule:
            self._running_jobs[job_id] = _RunningJob(*schedule)
            self.allocator.set_job(job_id, scheduler, schedule[0])
            self._spreader.set_job(job_id, len(scheduler.availability.cohort_ids), schedule[1])
        decision_at = due_at if job.wait is None else scheduler.get_decision_time(job.wait)
        self._due_times.set_deadline(job_id, max(decision_at, self._get_open_time(job)))
        return is_permitted

    def _get_open_time(self, job: JobCoordinator) -> float:
        return self._spreader.get_open_time(job.scheduler.settings.interval_s)

    def _update_timeout(self, job: JobCoordinator, now: float) -> list[Effect]:
        """The jobs share one stock report, which counts only the key that outlives any of their next plans.

        While a job `needs_key_lifetime`, no interval raises a timeout above that job's. One that transfers have raised
        counts only from shortly before its round.
        """
        sessions, running, jobs = self._shared.sessions, self._running_jobs[job.job_id], self._running_jobs.values()
        running.timeout_s = running.min_timeout_s = job.choose_timeout()
        if running.interval_s:
            running.min_timeout_s = job.choose_timeout(follows_interval=False)
        max_s = self._max_timeout_s = min(
            (item.min_timeout_s for item in jobs if item.needs_key_lifetime), default=math.inf
        )
        # Each job decides again, and gets a new report, within this time.
        due_at = now + (len(jobs) + 1) * self._shared.stock.max_report_age_s
        lifetime_s = STOCK_LIFETIME_FACTOR * max(
            item.limit_timeout(max_s) if item.idle_until <= due_at else min(item.timeout_s, max_s) for item in jobs
        )
        if sessions.stock_lifetime_s == lifetime_s:
            return []
        sessions.stock_lifetime_s = lifetime_s
        return [Send(sessions.get_accepted_ids(), StockLifetime(lifetime_s))]

    def _update_report_interval(self, job: JobCoordinator, state: LogState, now: float) -> list[Effect]:
        sessions = self._shared.sessions
        self._key_limited_until = max(self._key_limited_until, job.scheduler.key_limited_until)
        if sessions.is_key_limited == (now < self._key_limited_until):
            return []
        sessions.is_key_limited, previous_s = now < self._key_limited_until, sessions.report_interval_s
        intervals = sessions.update_intervals(state)
        return [] if intervals.report_interval_s == previous_s else [Send(sessions.get_accepted_ids(), intervals)]

    def _plan_round(self, job: JobCoordinator, now: float) -> list[Effect]:
        job_id, running, scheduler = job.job_id, self._running_jobs[job.job_id], job.scheduler
        allocation, timeout_s = self.allocator.allocate_key(job_id, now), running.limit_timeout(self._max_timeout_s)
        decision = job.plan_round(self._round_ids.peek_id(), timeout_s, allocation, now)
        self._unreported_jobs.pop(job_id, None)
        if isinstance(decision, Wait):
            wait = scheduler.expected_shortage or decision
            running.needs_key_lifetime |= wait.is_endless and wait.cause is WaitCause.KEY_SHORTAGE
            is_obstructed = decision.cause is WaitCause.HOSPITALS and scheduler.is_obstructed(now)
            running.idle_until = math.inf if is_obstructed else scheduler.due_at
            if job.scheduler.unreported_ids:
                self._unreported_jobs[job_id] = job
            return []
        self._round_ids.assign_id(now)
        effects = job.open_round(decision, now)
        self.allocator.record_open(job_id, now)
        lifetime_s = self._shared.sessions.get_key_lifetimes().quorum_s
        running.idle_until = scheduler.due_at
        running.needs_key_lifetime &= scheduler.period_s > MIN_USABLE_FRACTION * lifetime_s
        layout = decision.plan.layout
        load = len(layout.contributor_ids) + len(layout.holder_ids)
        self._spreader.record_open(job_id, load, job.scheduler.settings.interval_s, now)
        return effects
