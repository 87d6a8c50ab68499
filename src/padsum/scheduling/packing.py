"""Assigns holders and skips for one striped round, given how many pads each link can pay for."""

from collections import deque
from dataclasses import dataclass

import numpy as np

from padsum.scheduling.stock import Floats, Indexes, Mask

# Costs are in units of "one link that cannot pay".
REQUIRED_LINK_COST = 20.0
CONFLICT_COST = 1000.0
HOLDER_FAILURE_COST = 0.25
FULL_SENDER_FAILURE_COST = 10.0
EXTRA_FULL_SENDER_COUNT = 2


@dataclass(frozen=True)
class Demand:
    """What a round must have. Arrays are indexed like the `Network` that the demand was made for."""

    share_count: int  # holders that each contributor must not skip: stripe_count + T + spare_count
    max_holder_count: int
    full_sender_count: int  # contributors that skip no holder
    min_contributor_count: int
    is_ready: Mask
    is_required: Mask  # must contribute
    can_hold: Mask
    failure_rates: Floats


@dataclass(frozen=True)
class Packing:
    contributors: Indexes
    holders: Indexes
    skip_limit: int
    is_skipped: Mask  # contributors x holders


def pack_round(demand: Demand, pad_counts: Floats, outlook: Floats) -> Packing | None:
    """Return an assignment that every link can pay for, or None if this heuristic finds none.

    `pad_counts` is each link's stock in pads. `outlook` ranks the links, also in pads; the lowest are skipped first.
    The diagonal of both is infinite, because a hospital's own share needs no pad.
    """
    can_pay_one = pad_counts >= 1
    is_contributor = demand.is_ready & (can_pay_one[:, demand.can_hold].sum(axis=1) >= demand.share_count)
    if not _has_contributors(demand, is_contributor):
        return None
    can_pay_two = pad_counts >= 2
    scarcity = 1 / (1 + outlook) ** 2 + ~can_pay_one
    selection = _select_holders(demand, is_contributor, can_pay_one, can_pay_two, scarcity)
    if selection is None:
        return None
    holders, is_full = selection
    skip_limit = len(holders) - demand.share_count

    is_holder = np.zeros_like(is_full)
    is_holder[holders] = True
    # A link with one pad between two holders serves one direction. A full sender has the first claim on it.
    is_contested = (can_pay_one & ~can_pay_two)[:, holders] & is_holder[:, None]
    is_skipped = ~can_pay_one[:, holders] | (is_contested & is_full[holders])
    free_skips = skip_limit - is_skipped.sum(axis=1)
    is_contributor &= free_skips >= 0
    if not _has_contributors(demand, is_contributor):
        return None

    is_flexible = (is_contributor & ~is_full)[holders]
    contested_pairs = np.argwhere(np.triu(is_contested[holders] & is_flexible & is_flexible[:, None]))
    skipped_columns = _orient_links(contested_pairs.tolist(), (free_skips[holders] * is_flexible).tolist())
    if skipped_columns is None:
        return None
    for holder, columns in zip(holders, skipped_columns, strict=True):
        is_skipped[holder, list(columns)] = True

    # A few more senders that need no skip stay full, which makes a list without T + 1 of them much less likely.
    needs_no_skip = np.flatnonzero(is_contributor & ~is_full & ~is_skipped.any(axis=1))
    poorest_outlooks = outlook[needs_no_skip][:, holders].min(axis=1)
    is_full[needs_no_skip[np.argsort(-poorest_outlooks)[:EXTRA_FULL_SENDER_COUNT]]] = True

    # The remaining skips go to the poorest links. They cost nothing, and build stock where it is needed most.
    contributors = np.flatnonzero(is_contributor)
    priorities = np.where(is_skipped, -1.0, outlook[:, holders])[contributors]
    is_skipped = np.zeros(priorities.shape, dtype=bool)
    if skip_limit:
        poorest = np.argpartition(priorities, skip_limit - 1, axis=1)[:, :skip_limit]
        np.put_along_axis(is_skipped, poorest, True, axis=1)
        is_skipped[is_full[contributors]] = False
    return Packing(contributors, holders, skip_limit, is_skipped)


def _has_contributors(demand: Demand, is_contributor: Mask) -> bool:
    return bool(is_contributor.sum() >= demand.min_contributor_count and is_contributor[demand.is_required].all())


def _select_holders(
    demand: Demand, is_contributor: Mask, can_pay_one: Mask, can_pay_two: Mask, scarcity: Floats
) -> tuple[Indexes, Mask] | None:
    """Return the holders and the full senders. A holder that a full sender cannot pay for is replaced or dropped."""
    holder_costs = is_contributor @ scarcity + REQUIRED_LINK_COST * (~can_pay_one[demand.is_required]).sum(axis=0)
    holder_costs += HOLDER_FAILURE_COST * is_contributor.sum() * demand.failure_rates
    ranking = np.argsort(holder_costs, kind="stable")
    can_hold = demand.can_hold.copy()
    is_full = np.zeros_like(is_contributor)
    holders = ranking[can_hold[ranking]][: demand.max_holder_count]
    sender_costs = scarcity[:, holders].sum(axis=1) + FULL_SENDER_FAILURE_COST * demand.failure_rates
    sender_costs[~is_contributor] = np.inf
    conflict_counts = (~can_pay_one[:, holders]).sum(axis=1)
    # Two full senders that are both holders need two pads on their link.
    lacks_second_pad = np.zeros_like(is_full)
    for _ in range(min(demand.full_sender_count, int(is_contributor.sum()))):
        sender = int(np.argmin(sender_costs + CONFLICT_COST * (conflict_counts + (lacks_second_pad & can_hold))))
        is_full[sender] = True
        sender_costs[sender] = np.inf
        can_hold &= can_pay_one[sender]
        can_hold[sender] &= not lacks_second_pad[sender]
        if can_hold[sender]:
            lacks_second_pad |= ~can_pay_two[sender]
        if not can_hold[holders].all():
            holders = ranking[can_hold[ranking]][: demand.max_holder_count]
            if len(holders) < demand.share_count:
                return None
            conflict_counts = (~can_pay_one[:, holders]).sum(axis=1)
    return np.sort(holders), is_full


def _orient_links(links: list[list[int]], capacities: list[int]) -> list[set[int]] | None:
    """Assign each link to one of its ends, at most `capacities[node]` to each. Return the other ends by node."""
    if len(links) > sum(capacities):
        return None
    assigned: list[set[int]] = [set() for _ in capacities]
    for first, second in links:
        if capacities[first] < capacities[second]:
            first, second = second, first
        assigned[first].add(second)
        capacities[first] -= 1
        if capacities[first] < 0 and not _reassign_path(first, assigned, capacities):
            return None
    return assigned


def _reassign_path(start: int, assigned: list[set[int]], capacities: list[int]) -> bool:
    """Move one unit of load from `start` to a node with capacity, by reversing the links on an augmenting path."""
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
                return True
            queue.append(node)
    return False
