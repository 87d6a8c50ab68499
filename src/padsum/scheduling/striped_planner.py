"""Chooses the stripe count, spares, holders and skips of striped rounds (journal/striped-scheduling.md)."""

import math
from dataclasses import dataclass, replace

import numpy as np

from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.scheduling.cost import estimate_pad_bytes
from padsum.scheduling.failures import MAX_UPLOAD_RISK, FailureHistory, get_max_spare_count
from padsum.scheduling.forecast import FluidModel, list_holder_sets
from padsum.scheduling.packing import Demand, Packing, pack_round
from padsum.scheduling.planner import PARTICIPATION_EXPONENT, LeftOutCounts, Proposal
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import Floats, Mask, Network

MAX_HOLDER_COUNT = 64
# Below this period the CPU limits the rounds, so skips that would save key only add work.
MIN_PERIOD_S = 0.1
# Paced rounds spend at most this fraction of the interval's key on a round with extra spares.
PACED_KEY_FRACTION = 0.7
# The measured rate is noisy, and dead links can force the role of a full sender on hospitals that fail more often.
MIN_FULL_SENDER_FAILURE_RATE = 0.07
# The planner may aim for a round so small that it misses min_participants with this probability.
MAX_SMALL_ROUND_RISK = 0.03
# A target that needs more than half of the lookahead is slower than the fluid model says.
LATE_TARGET_FACTOR = 0.6
# Where dead links leave few possible full senders, a round may plan fewer at this risk of being lost, if that at
# least doubles its value.
FALLBACK_RISK = 0.08
FALLBACK_VALUE_FACTOR = 0.5
OUTLOOK_PERIODS = 1.0
MIN_OVERDUE_ROUNDS = 2
# Each round earns this fraction of its key as credit for rounds with fewer stripes, made for a left-out hospital.
INCLUSION_CREDIT = 0.1
MAX_INCLUSION_ATTEMPTS = 3


@dataclass(frozen=True)
class _Target:
    demand: Demand
    spare_count: int
    pad_bytes: int
    period_s: float
    value: float
    inclusion_overhead: float = 0.0

    @property
    def rotation_length(self) -> float:
        return max(int(self.demand.can_hold.sum()) / self.demand.max_holder_count, 1)


class StripedPlanner:
    """The link rates decide which round to aim for; the measured stock decides when and how it is packed."""

    def __init__(self, policy: Policy, settings: RoundSettings, failures: FailureHistory) -> None:
        self._policy = policy
        self._settings = settings
        self._failures = failures
        self._left_out_counts = LeftOutCounts()
        self._inclusion_credit = 0.0
        self._proposed_overhead = 0.0

    def record_open(self, layout: Layout, ready_ids: tuple[int, ...]) -> None:
        self._left_out_counts.record_open(layout, ready_ids)
        credit = max(self._inclusion_credit - self._proposed_overhead, 0) + INCLUSION_CREDIT
        self._inclusion_credit = min(credit, INCLUSION_CREDIT) if self._left_out_counts.is_empty else credit

    def propose_round(self, network: Network, task: Task, lookahead: float) -> Proposal:
        holder_count = min(len(network.hospital_ids), self._get_max_holder_count())
        threshold = self._policy.collusion_threshold
        spare_count = self._failures.choose_spare_count(holder_count, len(network.hospital_ids), threshold)
        min_pad_bytes = self._compute_pad_bytes(network, task, holder_count - spare_count - threshold)
        target = self._find_target(network, task, network.compute_supply(min_pad_bytes), lookahead)
        if target is None:
            return Proposal(None, math.inf, 2 * min_pad_bytes)
        target = self._include_overdue(network, task, target, lookahead)
        packing = _pack_target(network, target, 0)
        if packing is None:
            return Proposal(None, target.period_s, 2 * target.pad_bytes, target.rotation_length)
        self._proposed_overhead = target.inclusion_overhead
        if self._settings.interval_s:
            target, packing = self._add_spares(network, task, target, packing)
        return Proposal(_build_layout(network, target, packing), target.period_s, 2 * target.pad_bytes)

    def _get_max_holder_count(self) -> int:
        return max(MAX_HOLDER_COUNT, 4 * self._policy.collusion_threshold)

    def _find_target(self, network: Network, task: Task, supply: Floats, lookahead: float) -> _Target | None:
        """Aim for enough contributors to survive the usual dropouts or, if too few have key, for the bare minimum."""
        min_participants, ready_count = self._policy.min_participants, int(network.is_ready.sum())
        safe_count = self._failures.count_needed_senders(min_participants, ready_count, MAX_SMALL_ROUND_RISK)
        for min_count in dict.fromkeys((safe_count, min_participants)):
            targets = self._list_targets(network, task, supply, min_count)
            if target := self._select_target(network, targets, min_count, lookahead):
                return target
        return None

    def _get_min_period_s(self) -> float:
        """Return the period below which key is not what limits the rounds."""
        return max(PACED_KEY_FRACTION * self._settings.interval_s, MIN_PERIOD_S)

    def _compute_pad_bytes(self, network: Network, task: Task, stripe_count: int) -> int:
        """Return the pad size for all ready hospitals, which bounds the size for any subset of them."""
        holder_count = min(len(network.hospital_ids), self._get_max_holder_count())
        return estimate_pad_bytes(task, int(network.is_ready.sum()), holder_count, max(stripe_count, 1))

    def _get_stripe_count(self, target: _Target) -> int:
        return target.demand.share_count - target.spare_count - self._policy.collusion_threshold

    def _list_targets(self, network: Network, task: Task, supply: Floats, min_count: int) -> list[_Target]:
        """Return the rounds that the fluid model sustains, the most valuable first."""
        threshold = self._policy.collusion_threshold
        ready_count = int(network.is_ready.sum())
        # A round that loses more uploads than this misses min_participants anyway.
        max_full_count = min(threshold + 1 + ready_count - self._policy.min_participants, ready_count)
        full_sender_count, risky_count = (
            self._failures.count_needed_senders(threshold + 1, max_full_count, risk, MIN_FULL_SENDER_FAILURE_RATE)
            for risk in (MAX_UPLOAD_RISK, FALLBACK_RISK)
        )
        failure_rates = self._failures.get_failure_rates(network.hospital_ids)
        min_period_s = self._get_min_period_s()
        no_hospitals = np.zeros_like(network.is_ready)
        targets = []
        for can_hold, region_count in list_holder_sets(supply):
            holder_count = min(int(can_hold.sum()), self._get_max_holder_count())
            spare_count = self._failures.choose_spare_count(holder_count, int(can_hold.sum()), threshold)
            model = FluidModel(supply, network.is_ready, can_hold, holder_count)
            max_stripe_count = holder_count - spare_count - threshold
            for stripe_count in _list_stripe_counts(max_stripe_count):
                skip_limit = max_stripe_count - stripe_count
                pad_bytes = self._compute_pad_bytes(network, task, stripe_count)
                forecast = model.predict(skip_limit, pad_bytes, full_sender_count, min_count, min_period_s)
                if forecast is None:
                    continue
                demand = Demand(
                    share_count=holder_count - skip_limit,
                    max_holder_count=holder_count,
                    full_sender_count=full_sender_count,
                    min_contributor_count=forecast.contributor_count,
                    is_ready=network.is_ready,
                    is_required=no_hospitals,
                    can_hold=can_hold,
                    failure_rates=failure_rates,
                )
                # Regions take turns only while key is the limit.
                value = forecast.value * min(region_count, max(forecast.period_s / min_period_s, 1))
                targets.append(_Target(demand, spare_count, pad_bytes, forecast.period_s, value))
                if skip_limit and risky_count < full_sender_count:
                    demand = replace(demand, full_sender_count=risky_count)
                    targets.append(replace(targets[-1], demand=demand, value=FALLBACK_VALUE_FACTOR * value))
        return sorted(targets, key=lambda target: (-target.value, target.pad_bytes))

    def _select_target(
        self, network: Network, targets: list[_Target], min_count: int, lookahead: float
    ) -> _Target | None:
        """Return the best target that can be packed in time. The fluid model does not see the pattern of dead links."""
        best = None
        for target in targets:
            if best is not None and best.value >= target.value:
                break
            relaxed_target = _change_demand(target, min_count=min_count)
            packing = _pack_target(network, relaxed_target, lookahead)
            if packing is None:
                continue
            fraction = len(packing.contributors) / target.demand.min_contributor_count
            if fraction < 1:
                target = _change_demand(target, min_count=len(packing.contributors))
                target = replace(target, value=target.value * fraction**PARTICIPATION_EXPONENT)
            if (best is None or target.value > best.value) and not _pack_target(network, target, lookahead / 2):
                target = replace(target, value=target.value * LATE_TARGET_FACTOR)
            if best is None or target.value > best.value:
                best = target
        return best

    def _include_overdue(self, network: Network, task: Task, target: _Target, lookahead: float) -> _Target:
        """Return a target that includes the hospital that key has left out longest, as far as its links allow.

        A hospital with many dead links needs a round with fewer stripes. One whose links cannot pay for any round
        stops being a holder, so that its links accumulate key for its own update.
        """
        left_out_counts = network.is_ready * self._left_out_counts.get_counts(network.hospital_ids)
        overdue = np.flatnonzero(left_out_counts >= MIN_OVERDUE_ROUNDS)
        if not overdue.size:
            return target
        stripe_counts = np.arange(self._get_stripe_count(target), 0, -1)
        share_counts = target.demand.share_count - np.arange(len(stripe_counts))
        pad_sizes = np.array([self._compute_pad_bytes(network, task, count) for count in stripe_counts.tolist()])
        stock = network.stock_bytes[overdue]
        stock[np.arange(len(overdue)), overdue] = np.inf
        can_pay = np.sort(stock[:, target.demand.can_hold], axis=1)[:, -share_counts] >= pad_sizes

        can_hold = target.demand.can_hold.copy()
        can_hold[overdue[~can_pay.any(axis=1)]] = False
        saving_target = replace(target, demand=replace(target.demand, can_hold=can_hold))
        if (can_hold != target.demand.can_hold).any() and _pack_target(network, saving_target, lookahead):
            target = saving_target

        rows = np.flatnonzero(can_pay.any(axis=1))
        for row in rows[np.argsort(-left_out_counts[overdue[rows]], kind="stable")][:MAX_INCLUSION_ATTEMPTS]:
            is_required = np.arange(len(can_hold)) == overdue[row]
            options = np.flatnonzero(can_pay[row])
            for index in dict.fromkeys(options[[0, len(options) // 4, len(options) // 2, -1]].tolist()):
                overhead = pad_sizes[index] / target.pad_bytes - 1
                candidate = _resize_target(target, int(share_counts[index]), int(pad_sizes[index]))
                candidate = replace(_change_demand(candidate, is_required=is_required), inclusion_overhead=overhead)
                if _pack_target(network, candidate, lookahead):
                    is_affordable = overhead <= self._inclusion_credit or candidate.period_s <= self._get_min_period_s()
                    # If the credit is too low it is saved for this hospital, so that cheaper ones cannot starve it.
                    return candidate if is_affordable else target
        return target

    def _add_spares(self, network: Network, task: Task, target: _Target, packing: Packing) -> tuple[_Target, Packing]:
        """Spend on spares the key that would expire between paced rounds."""
        stripe_count = self._get_stripe_count(target)
        max_spare_count = get_max_spare_count(len(packing.holders), self._policy.collusion_threshold)
        for extra_count in range(min(max_spare_count - target.spare_count, stripe_count // 2), 0, -1):
            pad_bytes = self._compute_pad_bytes(network, task, stripe_count - extra_count)
            safer_target = _resize_target(target, target.demand.share_count, pad_bytes)
            if safer_target.period_s > self._get_min_period_s():
                continue
            safer_target = _change_demand(safer_target, min_count=len(packing.contributors))
            if safer_packing := _pack_target(network, safer_target, 0):
                return replace(safer_target, spare_count=target.spare_count + extra_count), safer_packing
        return target, packing


def _list_stripe_counts(max_count: int) -> list[int]:
    """Return the candidates from `max_count` down to 1, densest at both ends, where one stripe matters most."""
    counts = [max_count] if max_count > 0 else []
    while counts and counts[-1] > 1:
        counts.append(counts[-1] - max(min((max_count - counts[-1]) // 3, counts[-1] // 5), 1))
    return counts


def _change_demand(target: _Target, min_count: int | None = None, is_required: Mask | None = None) -> _Target:
    demand = target.demand
    if min_count is not None:
        demand = replace(demand, min_contributor_count=min_count)
    if is_required is not None:
        demand = replace(demand, is_required=is_required)
    return replace(target, demand=demand)


def _resize_target(target: _Target, share_count: int, pad_bytes: int) -> _Target:
    demand = replace(target.demand, share_count=share_count)
    return replace(target, demand=demand, pad_bytes=pad_bytes, period_s=target.period_s * pad_bytes / target.pad_bytes)


def _pack_target(network: Network, target: _Target, rotation_count: float) -> Packing | None:
    """Pack `target` on the stock that is expected after `rotation_count` rotations; 0 uses only the measured stock."""
    pads_per_period = network.rates * (target.period_s / target.pad_bytes)
    pad_counts = network.stock_bytes / target.pad_bytes + rotation_count * target.rotation_length * pads_per_period
    np.fill_diagonal(pad_counts, np.inf)
    return pack_round(target.demand, pad_counts, pad_counts + OUTLOOK_PERIODS * pads_per_period)


def _build_layout(network: Network, target: _Target, packing: Packing) -> Layout:
    contributor_ids = network.get_ids(packing.contributors)
    skips = {
        contributor_id: network.get_ids(packing.holders[is_skipped])
        for contributor_id, is_skipped in zip(contributor_ids, packing.is_skipped, strict=True)
        if is_skipped.any()
    }
    holder_ids = network.get_ids(packing.holders)
    return Layout("striped", contributor_ids, holder_ids, target.spare_count, packing.skip_limit, skips)
