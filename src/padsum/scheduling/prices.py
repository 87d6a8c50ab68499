"""Chooses a round's holders by what their links cost (journal/decisions/holder-prices.md).

A pool, which is a link or a capacity group, has a usage: the seconds of its key that the recent rounds of all jobs have
taken. Each round minimizes the sum of usage ** PRICE_EXPONENT over all pools. The derivative of that sum is a pool's
price, which approaches its dual value in the linear program of the best mix of holder sets.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from padsum.scheduling.network import Floats, Mask, Network

# A pool with 90% of the highest usage has 4% of the highest price.
PRICE_EXPONENT = 32
# Per round. One round must change a price by much less than a factor of e.
USAGE_DECAY_FACTOR = 1 - 1 / (8 * PRICE_EXPONENT)
# Key that hospitals have buffered for a round's holders is given up only for a period that is shorter by this factor.
MIN_SWITCH_FACTOR = 1.1


@dataclass(frozen=True)
class HolderChoice:
    """One round on `network`, whose links sustain `supply`. Each hospital sends in `participations` of such rounds.

    `redundancy` holders add no stripe: the collusion threshold, the spares and `skip_limit`.
    """

    network: Network
    supply: Floats
    participations: Floats
    failure_rates: Floats
    redundancy: int
    skip_limit: int
    min_holder_count: int
    max_holder_count: int
    # (holder_count, stripe_count) -> key bytes of one pad.
    compute_pad_bytes: Callable[[int, int], int]

    def select_holders(self, can_hold: Mask, min_period_s: float) -> Mask:
        """Return the cheapest holders, or the fastest if only those let the groups nearly keep up with `min_period_s`.

        The trunk for which a paced round waits has no recent usage, so its low price would make that round ever larger.
        """
        cheapest = self._select_cheapest(can_hold)
        if (cheapest_s := self._compute_group_period(cheapest)) <= min_period_s:
            return cheapest
        unused = replace(self.network, usages_s=0.0, group_usages_s=np.zeros_like(self.network.group_usages_s))
        fastest = replace(self, network=unused)._select_cheapest(can_hold)
        return fastest if self._compute_group_period(fastest) < min(cheapest_s, 2 * min_period_s) else cheapest

    def is_worth_keeping(self, previous: Mask, is_holder: Mask) -> bool:
        """Return whether the `previous` holders, for which key is buffered, are nearly as fast as `is_holder`."""
        if previous.sum() < self.min_holder_count:
            return False
        return self._compute_group_period(previous) < MIN_SWITCH_FACTOR * self._compute_group_period(is_holder)

    def _compute_group_period(self, is_holder: Mask) -> float:
        network = self.network
        if not len(network.group_rates):
            return 0.0
        return float(
            (network.group_index.sum_by_group(self._compute_sent_bytes(is_holder)) / network.group_rates).max()
        )

    def _compute_sent_bytes(self, is_holder: Mask) -> Floats:
        candidate_count = int(is_holder.sum())
        holder_count = min(candidate_count, self.max_holder_count)
        pad_bytes = self.compute_pad_bytes(holder_count, holder_count - self.redundancy)
        sent_bytes: Floats = np.outer(self.participations, is_holder * (pad_bytes * holder_count / candidate_count))
        sent_bytes *= self.supply > 0
        return sent_bytes

    def _select_cheapest(self, can_hold: Mask) -> Mask:
        """Remove the most expensive holders for as long as that repays the larger pads."""
        if can_hold.sum() <= self.min_holder_count or self.max_holder_count < self.min_holder_count:
            return can_hold
        is_holder = can_hold
        cost, holder_costs = self._compute_costs(is_holder)
        max_removed_count = len(can_hold)
        while True:
            holders = np.flatnonzero(is_holder)
            holders = holders[np.argsort(holder_costs[holders], kind="stable")]
            counts = np.arange(min(len(holders), self.max_holder_count), self.min_holder_count - 1, -1)
            best_count = counts[np.argmin(np.cumsum(holder_costs[holders])[counts - 1] / (counts - self.redundancy))]
            # The prices change with the holders, so each step goes half of the way.
            excess_count = len(holders) - int(counts[0])
            removed_count = excess_count or min((len(holders) - int(best_count) + 1) // 2, max_removed_count)
            if not removed_count:
                return is_holder
            trial = is_holder.copy()
            trial[holders[-removed_count:]] = False
            trial_cost, trial_holder_costs = self._compute_costs(trial)
            if excess_count or trial_cost < cost:
                is_holder, cost, holder_costs = trial, trial_cost, trial_holder_costs
            else:
                max_removed_count = removed_count // 2

    def _compute_costs(self, is_holder: Mask) -> tuple[float, Floats]:
        """Return the logarithm of the round's increase of the sum, and each hub's cost at the prices after it."""
        network, sent_bytes = self.network, self._compute_sent_bytes(is_holder)
        link_bytes, group_bytes = network.compute_loads(sent_bytes)
        # Each direction of a link is listed, with its part of the link's increase.
        is_used, is_group_used = sent_bytes > 0, group_bytes > 0
        link_count = np.count_nonzero(is_used)
        rates = np.append(self.supply[is_used], network.group_rates[is_group_used])
        usages_s = np.append(
            np.broadcast_to(network.usages_s, is_used.shape)[is_used], network.group_usages_s[is_group_used]
        )
        new_usages_s = usages_s + np.append(link_bytes[is_used], group_bytes[is_group_used]) / rates
        scale_s = new_usages_s.max(initial=1e-9)
        slopes = (new_usages_s / scale_s) ** (PRICE_EXPONENT - 1)
        increases = slopes * (new_usages_s / scale_s) - (usages_s / scale_s) ** PRICE_EXPONENT
        prices = slopes / rates

        link_values = np.zeros((2, *sent_bytes.shape))
        link_values[0][is_used] = increases[:link_count] * sent_bytes[is_used] / link_bytes[is_used]
        link_values[1][is_used] = prices[:link_count]
        link_increases, link_prices = self._apply_skips(link_values, is_holder)
        group_prices = np.zeros_like(group_bytes)
        group_prices[is_group_used] = prices[link_count:]
        pad_prices = link_prices + network.group_index.combine_by_link(np.add, group_prices, 0.0)
        # A holder that fails adds no stripe.
        holder_costs = self.participations @ pad_prices / np.maximum(1 - self.failure_rates[: len(is_holder)], 0.01)
        increase = max(link_increases.sum() + increases[link_count:].sum(), np.finfo(np.float64).tiny)
        return float(np.log(increase) + PRICE_EXPONENT * np.log(scale_s)), holder_costs

    def _apply_skips(self, link_values: Floats, is_holder: Mask) -> Floats:
        """A sender skips its dead links and then the most expensive ones, so none costs more than the next one."""
        if not self.skip_limit:
            return link_values
        is_dead = (self.supply == 0) & is_holder & ~np.eye(*self.supply.shape, dtype=np.bool_)
        ranked = np.partition(np.where(is_dead, np.inf, link_values), -1 - self.skip_limit, axis=2)
        limits = np.minimum(ranked[:, :, -1 - self.skip_limit], link_values.max(axis=2))[:, :, None]
        limited_values: Floats = np.where(is_dead, limits, np.minimum(link_values, limits))
        return limited_values
