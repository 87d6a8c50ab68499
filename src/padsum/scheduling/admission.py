"""What a job would take of the links, from one proposal of its planner (journal/decisions/holder-prices.md)."""

import math
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from padsum.masking.policy import Policy
from padsum.scheduling.availability import AvailabilityTable
from padsum.scheduling.capacity import CapacityGroup
from padsum.scheduling.decisions import PadSizer
from padsum.scheduling.failures import MIN_FAILURE_RATE, WINDOW_ROUND_COUNT, FailureHistory, RoundFailures
from padsum.scheduling.graph_planner import GraphPlanner
from padsum.scheduling.network import Floats, GroupIndex, Network
from padsum.scheduling.planner import Coverage, Planner, get_min_period_s
from padsum.scheduling.reservations import KeyDemand, KeyPools
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.striped_planner import StripedPlanner

# A round is on time only if it lists this part of the cohort.
MIN_COHORT_FRACTION = 0.9


@dataclass(frozen=True)
class JobDemand:
    """A job takes `key_demand`, which its links generate in `period_s`, once per `interval_s`. 0 is unpaced."""

    key_demand: KeyDemand
    period_s: float
    interval_s: float


@dataclass(frozen=True)
class KeyLoad:
    """The part of its rate that the busiest pool must supply. `group` is None if that is a link."""

    utilization: float
    group: CapacityGroup | None

    @property
    def description(self) -> str:
        return "the busiest link" if self.group is None else self.group.description


def build_empty_network(
    hospital_ids: Sequence[int], rates: Floats, groups: Sequence[CapacityGroup], usable_lifetime_s: float
) -> Network:
    """Return links without stock. `rates` has a row per hospital of the sorted `hospital_ids`, and a column per hub."""
    ids, rates = np.array(hospital_ids, np.intp), rates * (1 - np.eye(*rates.shape))
    return Network(
        ids,
        is_ready=np.ones(len(ids), np.bool_),
        stock_bytes=np.zeros_like(rates),
        rates=rates,
        capacity_bytes=np.multiply(rates, usable_lifetime_s, out=np.zeros_like(rates), where=rates > 0),
        is_reported=rates > 0,
        group_index=GroupIndex(groups, ids, rates.shape[1]),
        group_stock_bytes=np.zeros(len(groups)),
        group_rates=np.array([group.bytes_per_s for group in groups], np.float64),
        group_usages_s=np.zeros(len(groups)),
        group_lifetime_s=usable_lifetime_s,
    )


def estimate_demand(
    network: Network, policy: Policy, settings: RoundSettings, sizer: PadSizer, cohort_ids: Collection[int] | None
) -> JobDemand | None:
    """Return the round of a job whose hospitals seldom fail, or None if key always expires before one fits."""
    availability, failures = AvailabilityTable(), FailureHistory()
    availability.set_members(network.hospital_ids.tolist(), 0.0, cohort_ids)
    failures.rounds.extend([RoundFailures(round(1 / MIN_FAILURE_RATE), 1, 0.0, False)] * WINDOW_ROUND_COUNT)
    network = replace(network, is_ready=availability.is_in_cohort[network.hospital_ids])
    if len(availability.cohort_ids) < policy.min_participants:
        return None
    is_striped = settings.scheme == "striped"
    planner: Planner = (
        StripedPlanner(policy, settings, failures, availability)
        if is_striped
        else GraphPlanner(policy, settings, availability)
    )
    demand = None
    for coverage in (Coverage.USUAL, Coverage.ALL):
        proposal = planner.propose_round(network, sizer, get_min_period_s(settings), coverage)
        if not (proposal.layout or proposal.awaited_layout) and math.isfinite(proposal.period_s):
            # A sparse graph is chosen by the stock, so it has no layout until the links hold key.
            stocked = replace(network, stock_bytes=network.project_stock(len(network.hospital_ids) * proposal.period_s))
            proposal = planner.propose_round(stocked, sizer, get_min_period_s(settings), coverage)
        if (layout := proposal.layout or proposal.awaited_layout) is None:
            break
        key_demand = KeyDemand(layout, proposal.link_bytes // (1 + is_striped))
        group_bytes = network.group_index.sum_by_group(network.count_sent_pads(layout)) * key_demand.pad_bytes
        period_s = float((group_bytes / network.group_rates).max(initial=proposal.period_s))
        demand = JobDemand(key_demand, period_s, settings.interval_s)
        if not settings.interval_s or len(layout.contributor_ids) >= MIN_COHORT_FRACTION * len(availability.cohort_ids):
            break
    return demand


def compute_paced_load(network: Network, demands: Iterable[JobDemand]) -> KeyLoad:
    """Return what the paced jobs of `demands` need together. They all fit if the utilization is at most 1."""
    pools = KeyPools(network)
    utilizations = np.zeros_like(pools.rates)
    for demand in demands:
        if demand.interval_s:
            indexes, debit_bytes = pools.list_debits(demand.key_demand)
            periods_s = debit_bytes / np.where(pools.rates[indexes] > 0, pools.rates[indexes], math.inf)
            # Later rounds skip a slow link that this one uses.
            utilizations[indexes] += np.minimum(periods_s, demand.period_s) / demand.interval_s
    group_number = int(utilizations.argmax()) - network.rates.size
    return KeyLoad(float(utilizations.max()), network.group_index.groups[group_number] if group_number >= 0 else None)
