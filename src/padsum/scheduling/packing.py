"""Assigns contributors, holders and skips for one striped round, given the pads that each link holds."""

import math
from collections import deque
from dataclasses import dataclass, replace

import numpy as np

from padsum.masking.field import MAX_PRIME
from padsum.masking.spanning import SpanningRule
from padsum.scheduling.failures import MARGIN_DEVIATIONS, MIN_FAILURE_RATE
from padsum.scheduling.network import Floats, GroupIndex, Indexes, Mask

# The slack of this many senders is lost when they are divided into groups.
WASTED_SENDER_COUNT = 0.5


@dataclass(frozen=True)
class SlackModel:
    """The slack that leaves `group_count` spanning groups if each contributor is unlisted with `loss_rate`."""

    group_count: int
    loss_rate: float

    def compute_usable_fractions(self, sender_counts: Floats, loss_factors: Floats | float = 1.0) -> Floats:
        """Return the part of the slack that the groups can rely on, if it is spread evenly over `sender_counts`."""
        loss_rates = np.minimum(self.loss_rate * loss_factors, 1)
        deviations = np.sqrt(loss_rates * (1 - loss_rates) / sender_counts)
        waste = WASTED_SENDER_COUNT / sender_counts if self.loss_rate else 0
        fractions: Floats = np.maximum(1 - loss_rates - MARGIN_DEVIATIONS * deviations - waste, 0.1)
        return fractions

    def count_senders_per_holder(self) -> int:
        """Return the senders with slack that must reach each holder, since every group needs one."""
        counts = np.arange(self.group_count, 10.0 * self.group_count + 1)
        return int(counts[np.argmax(counts * self.compute_usable_fractions(counts) >= self.group_count)])


@dataclass(frozen=True)
class Demand:
    """What a round must have. Arrays are indexed like the `Network` that the demand was made for."""

    share_count: int  # holders that each contributor must not skip: stripe_count + T + spare_count
    max_holder_count: int
    can_hold: Mask  # by hub
    failure_rates: Floats
    is_ready: Mask
    weights: Floats  # positive for the senders whose key the round awaits
    min_awaited_fraction: float
    min_contributor_count: int
    slack: SlackModel
    invited_at: Floats  # by hospital: its last round. Where a capacity group has key for few senders, they take turns.

    def compute_awaited_fraction(self, contributors: Mask | Indexes) -> float:
        """Return the part of the awaited senders that contributes: by count or by weight, whichever is less."""
        weights = self.weights[contributors]
        return float(
            min(np.count_nonzero(weights) / np.count_nonzero(self.weights), weights.sum() / self.weights.sum())
        )

    def is_met_by(self, is_contributor: Mask) -> bool:
        has_count = np.count_nonzero(is_contributor) >= self.min_contributor_count
        return bool(has_count and self.compute_awaited_fraction(is_contributor) >= self.min_awaited_fraction)


@dataclass(frozen=True)
class Packing:
    contributors: Indexes
    holders: Indexes
    is_skipped: Mask  # contributors x holders

    def count_pads(self, shape: tuple[int, ...]) -> Floats:
        """Return the pads from each hospital to each hub."""
        pad_counts = np.zeros(shape)
        pad_counts[np.ix_(self.contributors, self.holders)] = ~self.is_skipped
        np.fill_diagonal(pad_counts, 0)
        return pad_counts


def pack_within_groups(
    demand: Demand, pad_counts: Floats, link_priorities: Floats, groups: GroupIndex, group_pad_counts: Floats
) -> Packing | None:
    """Return the result of `pack_round`, without the senders for which the capacity groups lack pads."""
    while (packing := pack_round(demand, pad_counts, link_priorities)) is not None and len(group_pad_counts):
        sent_counts = packing.count_pads(pad_counts.shape)
        is_contributor: Mask = np.isin(np.arange(len(sent_counts)), packing.contributors)
        while (excesses := groups.sum_by_group(sent_counts) - group_pad_counts).max() > 0:
            is_worst = np.arange(len(excesses)) == excesses.argmax()
            drawn_counts = (sent_counts * groups.combine_by_link(np.add, 1.0 * is_worst, 0.0)).sum(axis=1)
            senders = np.flatnonzero(drawn_counts)
            values = demand.weights[senders] / drawn_counts[senders]
            senders = senders[np.lexsort((-drawn_counts[senders], -demand.invited_at[senders], values))]
            removed = senders[: np.searchsorted(np.cumsum(drawn_counts[senders]), excesses.max()) + 1]
            sent_counts[removed] = is_contributor[removed] = False
            if not demand.is_met_by(is_contributor):
                return None
        if np.count_nonzero(is_contributor) == len(packing.contributors):
            break
        demand = replace(demand, is_ready=is_contributor)
    return packing


def pack_round(demand: Demand, pad_counts: Floats, link_priorities: Floats, attempt_count: int = 3) -> Packing | None:
    """Return an assignment for which every link has the pads, or None if this heuristic finds none.

    `pad_counts` is each link's stock in pads. Links with low `link_priorities`, also in pads, are skipped first. The
    diagonal of both is infinite, because a hospital's own share needs no pad.
    """
    has_pad = pad_counts >= 1
    is_contributor = demand.is_ready & ((has_pad & demand.can_hold).sum(axis=1) >= demand.share_count)
    if not demand.is_met_by(is_contributor):
        return None
    # The links of a hospital that lacks key keep one pad for its own update. Otherwise it would never contribute.
    is_accumulating = (demand.is_ready & ~is_contributor & (demand.weights == 0))[: len(demand.can_hold)]
    has_pad &= ~is_accumulating | (pad_counts >= 2)
    holders = _select_holders(demand, has_pad[is_contributor], link_priorities[is_contributor])
    if len(holders) < demand.share_count:
        return None
    can_send, priorities = has_pad[:, holders], link_priorities[:, holders]
    is_contributor &= can_send.sum(axis=1) >= demand.share_count
    if not _orient_links(demand, holders, pad_counts[holders][:, holders] < 2, can_send, is_contributor):
        return None
    contributors = np.flatnonzero(is_contributor)
    can_send = can_send[contributors]
    if len(holders) == demand.share_count:
        return Packing(contributors, holders, ~can_send)
    sender_counts = _count_senders_with_slack(demand, can_send)
    is_dropped = sender_counts < min(demand.slack.count_senders_per_holder(), len(contributors))
    if not is_dropped.any():
        if (is_used := _select_links(demand, contributors, can_send, priorities[contributors])) is None:
            return None
        # Where the least slack does not span, all links that have a pad may.
        for candidate in (is_used, can_send):
            if _has_spanning_groups(demand, candidate):
                return Packing(contributors, holders, ~candidate)
        is_dropped[sender_counts.argmin()] = True
    if attempt_count == 1:
        return None
    # Every group must reach every holder, so a holder that few senders reach does more harm than good.
    can_hold = demand.can_hold.copy()
    can_hold[holders[is_dropped]] = False
    return pack_round(replace(demand, can_hold=can_hold), pad_counts, link_priorities, attempt_count - 1)


def _select_holders(demand: Demand, has_pad: Mask, priorities: Floats) -> Indexes:
    """Return the hubs with the most key and the fewest failures. The matrices have one row per contributor."""
    min_sender_count = min(demand.slack.count_senders_per_holder(), len(has_pad))
    holders = np.flatnonzero(demand.can_hold & (has_pad.sum(axis=0) >= min_sender_count))
    if len(holders) <= demand.max_holder_count:
        return holders
    costs = (1 / (1 + priorities) ** 2 + ~has_pad).mean(axis=0) + demand.failure_rates[: len(demand.can_hold)]
    return np.sort(holders[np.argsort(costs[holders], kind="stable")[: demand.max_holder_count]])


def _orient_links(demand: Demand, holders: Indexes, has_one_pad: Mask, can_send: Mask, is_contributor: Mask) -> bool:
    """Give each link with one pad between two contributing holders to one end. Return whether `demand` is still met.

    The other direction is cleared in `can_send`, and a sender that is left with too few links in `is_contributor`.
    """
    is_sender = is_contributor[holders]
    is_contested = has_one_pad & can_send[holders] & is_sender & is_sender[:, None]
    # The contested links that each holder can do without.
    surpluses = (can_send[holders].sum(axis=1) - demand.share_count) * is_sender

    def remove_sender(candidates: Indexes) -> None:
        deficits = is_contested[candidates].sum(axis=1) / 2 - surpluses[candidates]
        node = candidates[np.argmax(np.maximum(deficits, 0.1) / (demand.weights[holders[candidates]] + 0.1))]
        is_contributor[holders[node]] = is_contested[node] = is_contested[:, node] = False

    while demand.is_met_by(is_contributor):
        contested_counts = is_contested.sum(axis=1)
        if 2 * np.minimum(surpluses, contested_counts).sum() < contested_counts.sum():
            remove_sender(np.flatnonzero(contested_counts))
            continue
        yielded, overloaded = _assign_links(np.argwhere(np.triu(is_contested)).tolist(), surpluses.tolist())
        if overloaded:
            remove_sender(np.array(overloaded))
            continue
        rows = np.repeat(holders, [len(columns) for columns in yielded])
        can_send[rows, [column for columns in yielded for column in columns]] = False
        return True
    return False


def _assign_links(links: list[list[int]], capacities: list[int]) -> tuple[list[set[int]], list[int]]:
    """Assign each link to one of its ends, at most `capacities[node]` to each, and keep the rest of them even.

    Return the other ends by node, and if no assignment exists, nodes that have more links among them than capacity.
    """
    assigned: list[set[int]] = [set() for _ in capacities]
    open_counts = np.bincount(np.array(links, dtype=np.intp).reshape(-1), minlength=len(capacities)).tolist()
    for first, second in links:
        if 2 * capacities[first] - open_counts[first] < 2 * capacities[second] - open_counts[second]:
            first, second = second, first
        assigned[first].add(second)
        capacities[first] -= 1
        open_counts[first] -= 1
        open_counts[second] -= 1
        if capacities[first] < 0 and (overloaded := _reassign_path(first, assigned, capacities)):
            return assigned, overloaded
    return assigned, []


def _reassign_path(start: int, assigned: list[set[int]], capacities: list[int]) -> list[int]:
    """Move one link's load from `start` along an augmenting path. If there is none, return the reachable nodes."""
    parents = {start: start}
    queue = deque([start])
    while queue:
        parent = queue.popleft()
        for node in assigned[parent] - parents.keys():
            parents[node] = parent
            if capacities[node] > 0:
                capacities[node] -= 1
                capacities[start] += 1
                while node != start:
                    assigned[parents[node]].remove(node)
                    assigned[node].add(parents[node])
                    node = parents[node]
                return []
            queue.append(node)
    return list(parents)


def _select_links(demand: Demand, contributors: Indexes, can_send: Mask, priorities: Floats) -> Mask | None:
    """Return each sender's `share_count` best links, plus the best further links until the slack suffices."""
    skip_limit = can_send.shape[1] - demand.share_count
    priorities = np.where(can_send, priorities, 0)
    order = np.argsort(-priorities, axis=1, kind="stable")
    # The k-th further link of a sender adds 2k - 1 to the sum of the squared slacks, which sets the loss variance.
    square_steps = 2.0 * np.arange(skip_limit) + 1
    # Hospitals that fail often have the most stock, but would take their slack with them.
    risks = demand.failure_rates[contributors] + MIN_FAILURE_RATE
    risks /= risks.mean()
    scores = np.take_along_axis(priorities, order[:, demand.share_count :], axis=1) / square_steps
    scores = (scores / np.maximum(risks, 1)[:, None] ** 2).reshape(-1)
    ranking = np.argsort(-scores, kind="stable")[: np.count_nonzero(scores)]
    totals = np.arange(1.0, len(ranking) + 1)
    effective_counts = totals**2 / np.cumsum(square_steps[ranking % skip_limit])
    loss_factors = np.maximum(np.cumsum(risks[ranking // skip_limit]) / totals, 1)
    usable_totals = totals * demand.slack.compute_usable_fractions(effective_counts, loss_factors)
    min_total = demand.slack.group_count * skip_limit
    if usable_totals.max(initial=0) < min_total:
        return None
    link_count = np.argmax(usable_totals >= min_total) + 1
    slacks = np.bincount(ranking[:link_count] // skip_limit, minlength=len(order))
    is_used = np.zeros_like(can_send)
    np.put_along_axis(is_used, order, np.arange(order.shape[1]) < demand.share_count + slacks[:, None], axis=1)

    min_sender_count = demand.slack.count_senders_per_holder()
    can_have_slack = can_send.sum(axis=1) > demand.share_count
    for column in np.flatnonzero(_count_senders_with_slack(demand, is_used) < min_sender_count):
        rows = np.argsort(np.where(can_have_slack, -priorities[:, column], 0))[:min_sender_count]
        is_used[rows, order[rows, demand.share_count]] |= is_used[rows, column]
        is_used[rows, column] = True
    return is_used


def _count_senders_with_slack(demand: Demand, is_used: Mask) -> Indexes:
    sender_counts: Indexes = is_used[is_used.sum(axis=1) > demand.share_count].sum(axis=0)
    return sender_counts


def _has_spanning_groups(demand: Demand, is_used: Mask) -> bool:
    """Search for the groups, since enough slack does not span if many senders skip the same holders.

    A few senders are removed first, as dropouts: those with the most slack towards holders with few senders.
    """
    holder_count = is_used.shape[1]
    slacks = is_used.sum(axis=1) - demand.share_count
    importances = slacks * (is_used @ _count_senders_with_slack(demand, is_used) ** -3.0)
    rows = np.argsort(-importances, kind="stable")[: np.count_nonzero(slacks)]
    rows = rows[math.ceil(demand.slack.loss_rate * min(len(rows), holder_count)) :]
    rule = SpanningRule(
        (MAX_PRIME,), range(holder_count), holder_count - demand.share_count, demand.slack.group_count - 1
    )
    return rule.partition_rows(~is_used[rows], attempt_count=2) is not None
