"""Runs the scheduler against modelled links, training times and dropouts, in simulated time."""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from padsum.masking.field import MAX_PRIME
from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.spanning import SpanningRule
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.decisions import PadSizer, PlannedRound, RoundResult, Wait
from padsum.scheduling.failures import get_max_spare_count
from padsum.scheduling.network import Floats, Mask, list_pads
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import LinkStock, StockTable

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


@dataclass(frozen=True)
class SimulatedRound:
    opened_at: float
    layout: Layout
    participant_ids: tuple[int, ...]  # empty if the round was lost
    pad_bytes: int
    drawn_bytes: float


@dataclass
class Simulation:
    """Raises if the scheduler opens a round whose key a link does not hold. `rates` may be changed between runs."""

    policy: Policy
    settings: RoundSettings
    sizer: PadSizer
    environment: Environment
    seed: int = 0
    now: float = 0.0
    rounds: list[SimulatedRound] = field(default_factory=list)
    last_wait: Wait | None = None

    def __post_init__(self) -> None:
        count = len(self.environment.rates)
        self.scheduler = Scheduler(self.policy, self.settings, StockTable())
        self.scheduler.availability.set_members(range(count), self.now)
        self.rates = self.environment.rates.copy()
        self._generator = np.random.default_rng(self.seed)
        self._failure_ranks = self._generator.permutation(count) + 1.0
        self._usable_lifetime_s = max(self.environment.lifetime_s - self.settings.stock_lifetime_s, 0)
        # The pool from each row's hospital to each column's. Both directions of a shared pool hold the same value.
        self._pool_fraction = 0.5 if self.environment.has_split_pools else 1.0
        self._capacities = self._pool_fraction * self.rates * self._usable_lifetime_s
        self.pool_bytes = np.minimum(
            self._pool_fraction * self.rates * self.environment.initial_age_s, self._capacities
        )
        self._outage_at = -outages.duration_s if (outages := self.environment.outages) else np.inf
        self.live_at = np.zeros(count)
        self._training_s = np.broadcast_to(self.environment.training_s, count)
        self._ready_at = np.zeros(count)
        self._reported_at = -np.inf

    def run_until(self, is_done: Callable[["Simulation"], bool]) -> None:
        while not is_done(self):
            self._start_outages(self.now)
            is_live = self.live_at <= self.now
            self._report_stock(is_live)
            self._update_states()
            decision = self.scheduler.plan_next_round(self.now, self.sizer, self.sizer)
            if isinstance(decision, PlannedRound):
                self._run_round(decision)
                continue
            self.last_wait = decision
            events = np.concatenate([self.live_at, self._ready_at])
            next_at = float(events[events > self.now].min(initial=decision.retry_at))
            idle_s = self.now - (self.rounds[-1].opened_at if self.rounds else 0)
            self._advance_time(max(next_at - self.now, self.environment.min_step_s * max(idle_s, 1)))

    def _update_states(self) -> None:
        is_live, is_ready = self.live_at <= self.now, self._ready_at <= self.now
        for state, is_selected in (
            (HospitalState.ABSENT, ~is_live),
            (HospitalState.TRAINING, is_live & ~is_ready),
            (HospitalState.READY, is_live & is_ready),
        ):
            self.scheduler.availability.set_states(np.flatnonzero(is_selected), state, self.now)

    def _advance_time(self, duration_s: float) -> None:
        self.now += duration_s
        generated_bytes = self.rates * (self._pool_fraction * duration_s)
        self.pool_bytes = np.minimum(self.pool_bytes + generated_bytes, self._capacities)

    def _start_outages(self, until: float) -> list[int]:
        """Return the hospitals whose outage starts by `until`."""
        hospital_ids = []
        while (outages := self.environment.outages) and self._outage_at <= until:
            hospital_ids.append(int(self._generator.choice(np.flatnonzero(self.live_at <= max(self._outage_at, 0)))))
            self.live_at[hospital_ids[-1]] = self._outage_at + outages.duration_s
            self._outage_at += outages.duration_s / (outages.time_fraction * len(self.live_at))
        return hospital_ids

    def _report_stock(self, is_live: Mask) -> None:
        is_due = self.now >= self._reported_at + self.environment.report_interval_s
        for hospital_id in np.flatnonzero(is_live & (is_due | (self.live_at > self._reported_at))).tolist():
            is_hub = hospital_id < (self.environment.hub_count or len(is_live))
            peers = np.arange(hospital_id + 1, len(is_live) * is_hub)
            stock = LinkStock(self.pool_bytes[hospital_id, peers], self.rates[hospital_id, peers])
            if self.environment.has_split_pools:
                total_bytes = stock.stock_bytes + self.pool_bytes[peers, hospital_id]
                stock = stock._replace(stock_bytes=total_bytes, outgoing_bytes=stock.stock_bytes)
            table, required_bytes = self.scheduler.stock, 2 * self.scheduler.required_pad_bytes
            # No report is sampled while a round is active, so each is like the first of a session.
            table.start_session(hospital_id)
            table.record_report(hospital_id, peers, stock, self.now, 3.0, required_bytes)
        if is_due:
            self._reported_at = self.now

    def _draw_failure_phases(self, layout: Layout) -> dict[int, int]:
        failing_ids = layout.member_ids.intersection(self._start_outages(self.now + self.environment.round_s))
        phases = {hospital_id: int(self._generator.choice(PHASES)) for hospital_id in sorted(failing_ids)}
        for dropouts in self.environment.dropouts:
            candidates = np.array(sorted(layout.member_ids - phases.keys()))
            weights = self._failure_ranks[candidates] ** -dropouts.zipf_exponent
            count = min(dropouts.count, len(candidates))
            for hospital_id in self._generator.choice(candidates, count, replace=False, p=weights / weights.sum()):
                phases[int(hospital_id)] = int(self._generator.choice(dropouts.phases))
                self.live_at[hospital_id] = self.now + self.environment.round_s / 2 + dropouts.duration_s
        return phases

    def _run_round(self, planned: PlannedRound) -> None:
        layout, round_id = planned.layout, len(self.rounds) + 1
        holder_count = len(layout.holder_ids) * (layout.scheme == "striped")
        stripe_count = max(holder_count - layout.spare_count - layout.skip_limit - self.policy.collusion_threshold, 1)
        pad_bytes = self.sizer(len(layout.contributor_ids), holder_count, stripe_count)
        self.scheduler.reserve_round(round_id, layout, pad_bytes, self.now)
        pad_sizes = np.zeros_like(self.rates)
        pad_sizes[list_pads(layout)] = pad_bytes
        if (self._get_debits(pad_sizes) > self.pool_bytes).any():
            raise RuntimeError(f"the round at now={self.now} needs more key than a link holds")
        phases = self._draw_failure_phases(layout)
        pad_sizes[[hospital_id for hospital_id, phase in phases.items() if phase == BEFORE_KEY_FETCH]] = 0
        self.pool_bytes -= self._get_debits(pad_sizes)

        listed_ids = tuple(i for i in layout.contributor_ids if phases.get(i, DURING_UNMASK) >= AFTER_UPLOAD)
        if layout.scheme == "graph":
            listed_ids = tuple(i for i in listed_ids if phases.get(i) != AFTER_UPLOAD)
        failed_holder_ids = tuple(phases.keys() & set(layout.holder_ids))
        saved = len(listed_ids) >= planned.min_participants and self._can_unmask(layout, listed_ids, failed_holder_ids)
        self.rounds.append(
            SimulatedRound(self.now, layout, listed_ids if saved else (), pad_bytes, float(pad_sizes.sum()))
        )
        self._advance_time(self.environment.round_s)
        contributors = list(layout.contributor_ids)
        self._ready_at[contributors] = np.maximum(self.live_at, self.now)[contributors] + self._training_s[contributors]
        self._reported_at = -np.inf
        self.scheduler.finish_round(round_id, RoundResult(saved, listed_ids, failed_holder_ids), self.now)

    def _get_debits(self, pad_sizes: Floats) -> Floats:
        return pad_sizes if self.environment.has_split_pools else pad_sizes + pad_sizes.T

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
