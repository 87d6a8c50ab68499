"""Chooses the links whose upgrade would gain most (journal/decisions/spanning-planner.md)."""

import numpy as np

from padsum.scheduling.budget import Budget
from padsum.scheduling.decisions import Link
from padsum.scheduling.network import Floats


def choose_upgrades(rates: Floats, budget: Budget, link_count: int) -> dict[Link, float]:
    """Return up to `link_count` links, the most useful first, with new rates: the median, or twice the present one.

    A link is worth the pads per round that it would add, weighted by how few holders its ends reach now.
    """
    new_rates = np.maximum(2 * rates, np.median(rates[rates > 0]))
    is_holder = np.isin(np.arange(len(rates)), budget.holder_ids)
    # The rate at which a sender can use a link whenever its other end is a holder.
    needed_rates = (1 + is_holder[:, None]) * budget.pad_bytes / budget.period_s * budget.holder_count / is_holder.sum()
    usages, new_usages = (is_holder * np.minimum(values / needed_rates, 1) for values in (rates, new_rates))
    np.fill_diagonal(usages, is_holder)
    np.fill_diagonal(new_usages, is_holder)
    upgrades = {}
    for _ in range(link_count):
        reached_counts = usages.sum(axis=1)
        weights = np.exp((reached_counts.mean() - reached_counts) / max(reached_counts.std(), 1))
        gains = (new_usages - usages) * weights[:, None]
        if gains.max() <= 0:
            break
        low, high = sorted(divmod(int(np.argmax(gains + gains.T)), len(rates)))
        upgrades[low, high] = float(new_rates[low, high])
        usages[[low, high], [high, low]] = new_usages[[low, high], [high, low]]
    return upgrades
