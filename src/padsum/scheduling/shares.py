"""Weighted max-min fair shares of several pools, by progressive filling."""

import math
from collections.abc import Sequence

import numpy as np

from padsum.scheduling.network import Floats, Indexes


def compute_served_fractions(loads: Sequence[tuple[Indexes, Floats]], weights: Floats, rates: Floats) -> Floats:
    """Return the fraction of each job's load that the pools' `rates` serve.

    A load names its pools and the bytes per second from each. All jobs' totals rise in proportion to `weights`. A job
    stops when it has its whole load, or when one of its pools is exhausted.
    """
    free_rates = rates.astype(float)
    for indexes, load in loads:
        free_rates[indexes] -= load
    # Only these pools can be exhausted.
    is_short = free_rates < 0
    # The level, in bytes per second and unit of weight, at which each job has its whole load.
    full_levels = np.array([max(load.sum(), 1e-9) for _, load in loads]) / weights
    positions, rates = np.cumsum(is_short) - 1, rates[is_short]
    loads = [(positions[indexes[is_short[indexes]]], load[is_short[indexes]]) for indexes, load in loads]
    fractions, level, free_rates = np.ones(len(loads)), 0.0, rates.astype(float)
    slopes, user_counts = np.zeros(len(rates)), np.zeros(len(rates), np.intp)
    for (indexes, load), full_level in zip(loads, full_levels, strict=True):
        slopes[indexes] += load / full_level
        user_counts[indexes] += 1
    rising = np.argsort(full_levels).tolist()
    while rising and user_counts.any():
        steps = np.divide(free_rates, slopes, out=np.full(len(rates), math.inf), where=(user_counts > 0) & (slopes > 0))
        pool = int(steps.argmin())
        step = full_levels[rising[0]] - level
        stopped = rising[:1]
        if steps[pool] < step:
            step, stopped = max(steps[pool], 0), [job for job in rising if pool in loads[job][0]]
            fractions[stopped] = (level + step) / full_levels[stopped]
        level += step
        free_rates -= step * slopes
        for job in stopped:
            indexes, load = loads[job]
            slopes[indexes] -= load / full_levels[job]
            user_counts[indexes] -= 1
            rising.remove(job)
    return fractions
