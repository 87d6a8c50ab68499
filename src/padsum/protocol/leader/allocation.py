"""Decides which job plans its next round."""

import math
from collections.abc import Callable, Iterable, Mapping

from padsum.protocol.deadlines import DeadlineQueue
from padsum.protocol.leader.effects import Commit, Effect, Send
from padsum.protocol.leader.job import JobCoordinator
from padsum.protocol.leader.round_ids import RoundIds
from padsum.protocol.leader.shared import SharedState
from padsum.protocol.log import LogState
from padsum.protocol.messages import StockLifetime
from padsum.scheduling.decisions import Wait
from padsum.scheduling.settings import MAX_RETRY_S, STOCK_LIFETIME_FACTOR


class RoundOpener:
    """The job that has been due the longest plans first."""

    def __init__(self, shared: SharedState, round_ids: RoundIds) -> None:
        self.deadline = math.inf
        self._shared = shared
        self._round_ids = round_ids
        self._due_times = DeadlineQueue[str]()
        self._timeouts_s: dict[str, float] = {}

    def remove_job(self, job_id: str) -> None:
        self._due_times.set_deadline(job_id, math.inf)
        self._timeouts_s.pop(job_id, None)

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
        for job in changed_jobs:
            self._due_times.set_deadline(job.job_id, now)
        for job_id in self._due_times.pop_due_keys(now):
            if (job := jobs[job_id]).is_running(state) and may_open(job):
                if block := self._round_ids.request_block(state):
                    effects.append(Commit(block))
                effects += self._schedule_round(job, now)
            else:
                job.wait = None
                self.remove_job(job_id)
        self.deadline = self._due_times.deadline
        return effects

    def _schedule_round(self, job: JobCoordinator, now: float) -> list[Effect]:
        round_ids, sessions = self._round_ids, self._shared.sessions
        if now < (slot_at := job.get_slot_time()):
            job.wait = None
        if now < (due_at := max(slot_at, job.planner.next_decision_at, round_ids.available_at)):
            self._due_times.set_deadline(job.job_id, due_at)
            return []
        effects: list[Effect] = []
        timeout_s = self._timeouts_s[job.job_id] = job.choose_timeout()
        if sessions.stock_lifetime_s != (lifetime_s := STOCK_LIFETIME_FACTOR * max(self._timeouts_s.values())):
            sessions.stock_lifetime_s = lifetime_s
            effects.append(Send(sessions.get_accepted_ids(), StockLifetime(lifetime_s)))
        if isinstance(decision := job.plan_round(round_ids.peek_id(), timeout_s, now), Wait):
            retry_at = min(decision.retry_at, now + MAX_RETRY_S)
            self._due_times.set_deadline(job.job_id, max(retry_at, job.planner.next_decision_at))
            return effects
        round_ids.assign_id(now)
        return effects + job.open_round(decision, now)
