"""Runs the allocator and the schedulers against modelled links, training times and dropouts, in simulated time."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from padsum.masking.field import MAX_PRIME
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.spanning import SpanningRule
from padsum.scheduling.allocator import KeyAllocator
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.capacity import INDEPENDENT_LINKS, SharedCapacity
from padsum.scheduling.decisions import PadSizer, PlannedRound, RoundResult, Wait
from padsum.scheduling.failures import get_max_spare_count
from padsum.scheduling.network import Floats, Mask, list_pads
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.simulated_links import SimulatedLinks
from padsum.scheduling.stock import StockTable

BEFORE_KEY_FETCH, AFTER_KEY_FETCH, AFTER_UPLOAD, DURING_UNMASK = PHASES = range(4)
# Spanning groups are slightly harder to find in a small field, so the simulation takes one.
SPANNING_PRIME = 89


@dataclass(frozen=True)
class Dropouts:
    """`count` hospitals fail in every round, each in one of `phases`, and are back after `duration_s`."""

    count: int
    phases: tuple[int, ...] = tuple(PHASES)
    duration_s: float = 1.0
    zipf_exponent: float = 0.0


@dataclass(frozen=True)
class Outages:
    """Hospitals fail by the clock, one at a time and evenly spaced, so that each is down for `time_fraction`."""

    time_fraction: float
    duration_s: float


@dataclass(frozen=True)
class Environment:
    """`rates` is the symmetric matrix of key bytes per second, with a zero diagonal."""

    rates: Floats
    lifetime_s: float = 900.0
    initial_age_s: float = 0.0
    training_s: Floats | float = 0.2
    round_s: float = 0.3
    report_interval_s: float = 0.25
    dropouts: tuple[Dropouts, ...] = ()
    outages: Outages | None = None
    # A pool per direction at half of the link's rate, as standard devices may have.
    has_split_pools: bool = False
    hub_count: int | None = None
    min_step_s: float = 0.01  # multiplied by the seconds since the last round, if that is more than one
    capacity: SharedCapacity = INDEPENDENT_LINKS


@dataclass(frozen=True)
class SimulatedJob:
    """Without `cohort_ids` all hospitals contribute. `training_s` and `round_s` default to the environment's."""

    name: str
    sizer: PadSizer
    interval_s: float = 0.0
    weight: float = 1.0
    cohort_ids: Sequence[int] | None = None
    training_s: Floats | float | None = None
    round_s: float | None = None
    start_s: float = 0.0
    wide_sizer: PadSizer | None = None


@dataclass(frozen=True)
class SimulatedRound:
    opened_at: float
    layout: Layout
    participant_ids: tuple[int, ...]  # empty if the round was lost
    pad_bytes: int
    drawn_bytes: float
    job_name: str
    ended_at: float


@dataclass(frozen=True)
class _ActiveRound:
    round_id: int
    planned: PlannedRound
    pad_bytes: int
    opened_at: float
    ends_at: float
    dropout_phases: dict[int, int]


@dataclass
class _RunningJob:
    spec: SimulatedJob
    scheduler: Scheduler
    training_s: Floats
    ready_at: Floats
    wait: Wait | None = None
    active_round: _ActiveRound | None = None

    def get_event_time(self) -> float:
        if self.active_round is not None:
            return self.active_round.ends_at
        return -math.inf if self.wait is None else self.scheduler.get_decision_time(self.wait)


@dataclass
class Simulation:
    """Raises if a round opens whose key a link does not hold. `rates` and `live_at` may be changed between runs.

    `jobs` may be the pad sizer of a single job, whose first updates are then ready at the start.
    """

    policy: Policy
    settings: RoundSettings
    jobs: PadSizer | Sequence[SimulatedJob]
    environment: Environment
    seed: int = 0
    now: float = 0.0
    # In the order of their ends.
    rounds: list[SimulatedRound] = field(default_factory=list)
    last_wait: Wait | None = None
    decision_count: int = 0

    def __post_init__(self) -> None:
        environment, count = self.environment, len(self.environment.rates)
        self.allocator = KeyAllocator()
        self.live_at = np.zeros(count)
        self._stock = StockTable(environment.capacity)
        self._generator = np.random.default_rng(self.seed)
        self._failure_ranks = self._generator.permutation(count) + 1.0
        self._usable_lifetime_s = max(environment.lifetime_s - self.settings.stock_lifetime_s, 0)
        self._links = SimulatedLinks(
            environment.rates,
            self._usable_lifetime_s,
            environment.initial_age_s,
            environment.has_split_pools,
            environment.hub_count,
            environment.capacity,
        )
        self._outage_at = -outages.duration_s if (outages := environment.outages) else np.inf
        self._reported_at = -np.inf
        self._opened_at, self._round_count = 0.0, 0
        self._running_jobs: dict[str, _RunningJob] = {}
        self._queued_jobs = [] if callable(self.jobs) else sorted(self.jobs, key=lambda job: job.start_s)
        if callable(self.jobs):
            self._start_job(SimulatedJob("job", self.jobs, self.settings.interval_s)).ready_at[:] = 0

    @property
    def scheduler(self) -> Scheduler:
        """That of the first job."""
        return next(iter(self._running_jobs.values())).scheduler

    @property
    def rates(self) -> Floats:
        return self._links.rates

    @property
    def pool_bytes(self) -> Floats:
        return self._links.pool_bytes

    def get_wait(self, job_name: str) -> Wait | None:
        return self._running_jobs[job_name].wait

    def run_until(self, is_done: Callable[["Simulation"], bool]) -> None:
        while not is_done(self):
            while self._queued_jobs and self._queued_jobs[0].start_s <= self.now:
                self._start_job(self._queued_jobs.pop(0))
            self._start_outages()
            self._report_stock(self.live_at <= self.now)
            self._plan_rounds()
            next_at = self._get_event_time()
            self._links.generate_key(next_at - self.now)
            self.now = next_at
            for job in self._running_jobs.values():
                if job.active_round is not None and job.active_round.ends_at <= self.now:
                    self._end_round(job, job.active_round)

    def _start_job(self, spec: SimulatedJob) -> _RunningJob:
        scheduler = Scheduler(self.policy, self.settings, self._stock)
        scheduler.availability.set_members(range(len(self.live_at)), self.now, spec.cohort_ids)
        scheduler.set_interval(spec.interval_s, self.now)
        scheduler.usable_lifetime_s = self._usable_lifetime_s
        self.allocator.set_job(spec.name, scheduler, spec.weight)
        training_s = np.zeros_like(self.live_at)
        training_s += self.environment.training_s if spec.training_s is None else spec.training_s
        job = self._running_jobs[spec.name] = _RunningJob(spec, scheduler, training_s, self.now + training_s)
        return job

    def _plan_rounds(self) -> None:
        idle_jobs = {name: job for name, job in self._running_jobs.items() if job.active_round is None}
        for job in idle_jobs.values():
            self._update_states(job)
        due_names = [name for name, job in idle_jobs.items() if job.get_event_time() <= self.now]
        for name in self.allocator.sort_jobs(due_names, self.now):
            job, allocation = idle_jobs[name], self.allocator.allocate_key(name, self.now)
            sizer, wide_sizer = job.spec.sizer, job.spec.wide_sizer or job.spec.sizer
            decision = job.scheduler.plan_next_round(self.now, sizer, wide_sizer, allocation=allocation)
            self.decision_count += 1
            if isinstance(decision, PlannedRound):
                self._open_round(job, decision, wide_sizer if decision.is_wide else sizer)
            else:
                job.wait = self.last_wait = decision

    def _get_event_time(self) -> float:
        jobs = self._running_jobs.values()
        fixed_times = [job.get_event_time() for job in jobs if job.active_round is not None]
        fixed_at = min([*fixed_times, *(job.start_s for job in self._queued_jobs)], default=math.inf)
        if not (idle_jobs := [job for job in jobs if job.active_round is None]):
            return fixed_at
        events = np.concatenate([self.live_at, *(job.ready_at for job in idle_jobs)])
        next_at = float(events[events > self.now].min(initial=min(job.get_event_time() for job in idle_jobs)))
        min_step_s = self.environment.min_step_s * max(self.now - self._opened_at, 1)
        return min(max(next_at, self.now + min_step_s), fixed_at)

    def _update_states(self, job: _RunningJob) -> None:
        table = job.scheduler.availability
        states = np.where(job.ready_at <= self.now, HospitalState.READY.value, HospitalState.TRAINING.value)
        states[~table.is_in_cohort] = HospitalState.ABSTAINING.value
        states[self.live_at > self.now] = HospitalState.ABSENT.value
        for state in sorted(set(states[states != table.rows["state"]].tolist())):
            table.set_states(np.flatnonzero(states == state), HospitalState(state), self.now)

    def _start_outages(self) -> None:
        while (outages := self.environment.outages) and self._outage_at <= self.now:
            hospital_id = self._generator.choice(np.flatnonzero(self.live_at <= max(self._outage_at, 0)))
            self.live_at[hospital_id] = self._outage_at + outages.duration_s
            self._outage_at += outages.duration_s / (outages.time_fraction * len(self.live_at))

    def _report_stock(self, is_live: Mask) -> None:
        is_due = self.now >= self._reported_at + self.environment.report_interval_s
        required_bytes = 2 * max((job.scheduler.required_pad_bytes for job in self._running_jobs.values()), default=0)
        unreported = [job.scheduler for job in self._running_jobs.values() if job.scheduler.unreported_ids]
        for hospital_id in np.flatnonzero(is_live & (is_due | (self.live_at > self._reported_at))).tolist():
            self._links.report_stock(self._stock, hospital_id, required_bytes, self.now)
            for scheduler in unreported:
                scheduler.record_stock_report(hospital_id)
        if is_due:
            self._reported_at = self.now

    def _draw_dropout_phases(self, layout: Layout, round_s: float) -> dict[int, int]:
        phases: dict[int, int] = {}
        for dropouts in self.environment.dropouts:
            candidates = np.array(sorted(layout.member_ids - phases.keys()))
            weights = self._failure_ranks[candidates] ** -dropouts.zipf_exponent
            count = min(dropouts.count, len(candidates))
            for hospital_id in self._generator.choice(candidates, count, replace=False, p=weights / weights.sum()):
                phases[int(hospital_id)] = int(self._generator.choice(dropouts.phases))
                self.live_at[hospital_id] = self.now + round_s / 2 + dropouts.duration_s
        return phases

    def _open_round(self, job: _RunningJob, planned: PlannedRound, sizer: PadSizer) -> None:
        self._opened_at, self._round_count = self.now, self._round_count + 1
        layout, round_id = planned.layout, self._round_count
        holder_count = len(layout.holder_ids) * (layout.scheme == "striped")
        stripe_count = max(holder_count - layout.spare_count - layout.skip_limit - self.policy.collusion_threshold, 1)
        pad_bytes = sizer(len(layout.contributor_ids), holder_count, stripe_count)
        job.scheduler.reserve_round(round_id, layout, pad_bytes, self.now)
        self.allocator.record_open(job.spec.name, self.now)
        self._links.draw_key(self._compute_sent_bytes(layout, pad_bytes))
        for hospital_id in layout.member_ids:
            self._stock.record_draws(hospital_id, [round_id])
        round_s = self.environment.round_s if job.spec.round_s is None else job.spec.round_s
        phases = self._draw_dropout_phases(layout, round_s)
        job.wait, job.active_round = (
            None,
            _ActiveRound(round_id, planned, pad_bytes, self.now, self.now + round_s, phases),
        )

    def _end_round(self, job: _RunningJob, active: _ActiveRound) -> None:
        self._start_outages()
        layout, phases = active.planned.layout, dict(active.dropout_phases)
        for hospital_id in sorted(layout.member_ids - phases.keys()):
            if self.live_at[hospital_id] > active.opened_at:
                phases[hospital_id] = int(self._generator.choice(PHASES))
        planned_bytes = self._compute_sent_bytes(layout, active.pad_bytes)
        sent_bytes = planned_bytes.copy()
        sent_bytes[[hospital_id for hospital_id, phase in phases.items() if phase == BEFORE_KEY_FETCH]] = 0
        self._links.draw_key(sent_bytes - planned_bytes)

        listed_ids = tuple(i for i in layout.contributor_ids if phases.get(i, DURING_UNMASK) >= AFTER_UPLOAD)
        if layout.scheme == "graph":
            listed_ids = tuple(i for i in listed_ids if phases.get(i) != AFTER_UPLOAD)
        failed_holder_ids = tuple(phases.keys() & set(layout.holder_ids))
        has_minimum = len(listed_ids) >= active.planned.min_participants
        saved = has_minimum and self._can_unmask(layout, listed_ids, failed_holder_ids)
        participant_ids, drawn_bytes = listed_ids if saved else (), float(sent_bytes.sum())
        self.rounds.append(
            SimulatedRound(
                active.opened_at, layout, participant_ids, active.pad_bytes, drawn_bytes, job.spec.name, self.now
            )
        )
        contributors = list(layout.contributor_ids)
        job.ready_at[contributors] = (np.maximum(self.live_at, self.now) + job.training_s)[contributors]
        job.active_round, self._reported_at = None, -np.inf
        job.scheduler.finish_round(active.round_id, RoundResult(saved, listed_ids, failed_holder_ids), self.now)

    def _compute_sent_bytes(self, layout: Layout, pad_bytes: int) -> Floats:
        sent_bytes = np.zeros_like(self.rates)
        sent_bytes[list_pads(layout)] = pad_bytes
        return sent_bytes

    def _can_unmask(self, layout: Layout, listed_ids: tuple[int, ...], failed_holder_ids: tuple[int, ...]) -> bool:
        threshold = self.policy.collusion_threshold
        if len(failed_holder_ids) > get_max_spare_count(len(layout.holder_ids), threshold):
            return False
        if layout.scheme == "graph":
            return set(listed_ids).isdisjoint(failed_holder_ids)
        prime = SPANNING_PRIME if len(layout.holder_ids) <= SPANNING_PRIME else MAX_PRIME
        rule = SpanningRule((prime,), layout.holder_ids, layout.skip_limit, threshold)
        has_groups = rule.find_groups({i: layout.skips.get(i, ()) for i in listed_ids}) is not None
        return has_groups and len(failed_holder_ids) <= layout.spare_count
