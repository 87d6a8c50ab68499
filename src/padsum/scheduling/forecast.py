"""A fluid model of the round rate that the links sustain at each skip limit (journal/striped-scheduling.md)."""

from dataclasses import dataclass

import numpy as np

from padsum.scheduling.planner import PARTICIPATION_EXPONENT
from padsum.scheduling.stock import Floats, Mask

MAX_SAMPLED_SENDERS = 64
# Both ends of a poor link can skip it, so a poor sender borrows skips from its peers. This is the weight of the
# median sender in each sender's rate.
POOLING_WEIGHT = 0.6
MIN_POOLED_RATIO = 0.4
# A sender that never takes the role of a full sender still reaches this fraction of the rate with all its skips.
EXEMPT_SENDER_FACTOR = 0.5
OPPORTUNISTIC_SENDER_WEIGHT = 0.5
HOLDER_STRENGTH_THRESHOLDS = (0.0, 0.1, 0.3, 0.6)
REGION_THRESHOLD = 0.2
MAX_REGION_FRACTION = 0.75


@dataclass(frozen=True)
class Forecast:
    """Rounds can open every `period_s` if each waits for `contributor_count` contributors."""

    period_s: float
    contributor_count: int
    value: float


def list_holder_sets(supply: Floats) -> list[tuple[Mask, float]]:
    """Return candidate sets of holders, each with the number of such sets that run on separate links.

    They are all hospitals, those without mostly slow links, and the richest region. `supply` includes stock, so
    regions with slow links between them take turns at being the richest.
    """
    count = len(supply)
    strengths = np.partition(supply, 4 * count // 5, axis=1)[:, 4 * count // 5]
    reference = np.sort(strengths)[4 * count // 5]
    masks = [strengths >= threshold * reference for threshold in HOLDER_STRENGTH_THRESHOLDS]
    holder_sets = {mask.tobytes(): (mask, 1.0) for mask in masks}
    richest = int(np.argmax(strengths))
    region = supply[richest] >= REGION_THRESHOLD * strengths[richest]
    region[richest] = True
    if region.sum() <= MAX_REGION_FRACTION * count:
        is_isolated = supply[region][:, ~region].mean() < REGION_THRESHOLD * supply[region][:, region].mean()
        region_count = max(masks[-1].sum() / region.sum(), 1) if is_isolated else 1
        holder_sets[region.tobytes()] = (region, float(region_count))
    return list(holder_sets.values())


class FluidModel:
    """Treats pads as divisible, and gives each sender an equal part of every link.

    A sender with link capacities c_1 <= c_2 <= ... that may skip E links per round sustains the round rate
    min over t > E of (c_1 + ... + c_t) / (t - E): each round uses at least t - E of its t slowest links.
    """

    def __init__(self, supply: Floats, is_ready: Mask, can_hold: Mask, holder_count: int) -> None:
        senders = np.flatnonzero(is_ready)
        self._ready_count = len(senders)
        senders = senders[np.linspace(0, len(senders) - 1, min(len(senders), MAX_SAMPLED_SENDERS)).astype(np.intp)]
        self._holding_fraction = holder_count / can_hold.sum()
        capacities = supply[senders]
        capacities[np.arange(len(senders)), senders] = np.inf
        capacities[can_hold[senders]] /= max(2 * is_ready[can_hold].mean(), 1)
        self._cumulative_capacities = np.cumsum(np.sort(capacities[:, can_hold], axis=1), axis=1)

    def _compute_byte_rates(self, mean_skip_count: float) -> Floats:
        skippable_count = mean_skip_count / self._holding_fraction
        first = int(skippable_count)
        used_counts = np.arange(first + 1, self._cumulative_capacities.shape[1] + 1) - skippable_count
        rates: Floats = (self._cumulative_capacities[:, first:] / used_counts).min(axis=1)
        return rates / float(self._holding_fraction)

    def predict(
        self, skip_limit: int, pad_bytes: int, full_sender_count: int, min_count: int, min_period_s: float
    ) -> Forecast | None:
        """Return the best forecast with at least `min_count` contributors, or None if the links sustain none."""
        rates = self._compute_byte_rates(skip_limit * max(1 - full_sender_count / self._ready_count, 0))
        if skip_limit:
            rates = np.maximum(rates, EXEMPT_SENDER_FACTOR * self._compute_byte_rates(skip_limit))
        rates = np.sort(rates[rates > 0])[::-1] / pad_bytes
        if not rates.size:
            return None
        if skip_limit:
            median = rates[len(rates) // 2]
            pooled_rates = rates ** (1 - POOLING_WEIGHT) * median**POOLING_WEIGHT
            rates = np.where(rates > MIN_POOLED_RATIO * median, pooled_rates, rates)
        # A round at the rate of sender j waits for the j fastest senders. Slower ones join when they can pay.
        scale = self._ready_count / len(self._cumulative_capacities)
        counts = scale * np.arange(1, len(rates) + 1)
        slower_sums = np.append(np.cumsum(rates[:0:-1])[::-1], 0)
        mean_counts = counts + scale * OPPORTUNISTIC_SENDER_WEIGHT * slower_sums / rates
        values = mean_counts**PARTICIPATION_EXPONENT * np.minimum(rates, 1 / min_period_s)
        values[counts < min_count - 1e-9] = 0
        best = int(np.argmax(values))
        if values[best] == 0:
            return None
        return Forecast(1 / float(rates[best]), round(counts[best]), float(values[best]))
