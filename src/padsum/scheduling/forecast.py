"""A fluid model of the round period that the links sustain at each stripe count.

See journal/decisions/spanning-planner.md.
"""

import numpy as np

from padsum.scheduling.network import Floats, Indexes, Mask
from padsum.scheduling.packing import SlackModel

# A larger number of seconds per byte means that a dead link is needed.
MAX_BYTE_TIME_S = 1e8
# Bytes per second that stand for a dead link and for a hospital's own share.
MIN_RATE, MAX_RATE = MAX_BYTE_TIME_S**-1.5, MAX_BYTE_TIME_S**2
# A hub belongs to a region if its links into it have this fraction of the rate of the region's own links.
REGION_RATE_FRACTION = 0.4
# Packing does not aim at the links between regions, so it uses them less well than a flow would.
CUT_EFFICIENCY = 0.5
MIN_LINK_COUNT_FRACTION = 0.6


def select_connected_hubs(is_live: Mask) -> Mask:
    """Return the hubs with a usual number of live links. Every spanning group must reach every holder."""
    link_counts = is_live.sum(axis=0)
    is_connected: Mask = link_counts > MIN_LINK_COUNT_FRACTION * np.median(link_counts[link_counts > 0].tolist() or 0)
    return is_connected


def list_regions(supply: Floats, can_hold: Mask, min_size: int) -> list[Mask]:
    """Return disjoint sets of hubs with much faster links among them than to the rest of `can_hold`."""
    supply = supply[: len(can_hold)]
    regions: list[Mask] = []
    is_left = can_hold.copy()
    while is_left.sum() >= min_size:
        # The seed is the hub whose `min_size` fastest links are fastest. Capping at their rate ignores single outliers.
        levels = np.partition(supply[:, is_left], 1 - min_size, axis=1)[:, 1 - min_size] * is_left
        capped = np.minimum(supply, levels.max())
        region = is_left & (capped[levels.argmax()] == levels.max())
        for _ in range(2):
            strengths = capped @ region
            region = is_left & (strengths >= REGION_RATE_FRACTION * strengths[region].mean())
        if region.sum() < min_size or (region == can_hold).all():
            break
        regions.append(region)
        is_left &= ~region
    return regions


class FluidModel:
    """Treats pads as divisible, and gives each end of a link that both ends use half of its rate.

    A sender whose links have the rates c_j, and that has t seconds per round for each byte of a pad, reaches the sum of
    min(1, c_j t) holders per round. That is piecewise linear in t, so interpolation inverts it exactly.
    """

    def __init__(
        self, sender_rates: Floats, holder_count: int, sender_regions: Indexes, candidate_regions: Indexes
    ) -> None:
        """`sender_rates` is senders x candidates. Each round has `holder_count` of the candidates as its holders."""
        self._cut_rate = max(float(sender_rates[sender_regions[:, None] != candidate_regions].sum()), MIN_RATE)
        self._region_sizes = np.sort(np.bincount(candidate_regions)) * holder_count / len(candidate_regions)
        sender_count, candidate_count = sender_rates.shape
        rates = np.sort(np.clip(sender_rates, MIN_RATE, MAX_RATE), axis=1)
        rotation_length = candidate_count / holder_count
        rates = rotation_length * rates[:, ((np.arange(holder_count) + 0.5) * rotation_length).astype(np.intp)]
        reached_counts = np.cumsum(rates, axis=1) / rates + np.arange(holder_count - 1, -1, -1)
        # One interpolation serves all senders, each in its own range of the x axis.
        offsets = (holder_count + 1) * np.arange(sender_count)[:, None]
        knots = np.zeros((2, sender_count, holder_count + 1))
        knots[:, :, 1:] = reached_counts[:, ::-1], 1 / rates[:, ::-1]
        counts = np.arange(2 * holder_count + 1) / 2 * (1 - 1e-7)
        # Column k has the seconds per byte with which each sender reaches k / 2 holders.
        self._byte_times_s = np.interp(counts + offsets, (knots[0] + offsets).reshape(-1), knots[1].reshape(-1))
        self._holder_count = holder_count

    def predict_periods(
        self,
        share_counts: Indexes,
        pad_sizes: Floats,
        slack: SlackModel,
        min_count: int,
        min_period_s: float,
        size_exponent: float,
    ) -> tuple[Floats, Floats]:
        """Return for each share count the best period, and the fraction of the rounds that each sender then joins.

        At least `min_count` senders join every round. The period is infinite if they or the slack need dead links.
        A period is valued at contributors ** `size_exponent` per second; 1 would wait only for the fastest sender.
        """
        own_times_s = self._byte_times_s[:, 2 * share_counts].T
        sorted_times_s = np.sort(own_times_s, axis=1)
        # Senders that stay within their regions do not span. Each group needs this many pads between the regions.
        cut_pad_counts = np.minimum(share_counts[:, None], self._region_sizes[:-1]).sum(axis=1)
        cut_times_s = slack.group_count * cut_pad_counts / (CUT_EFFICIENCY * self._cut_rate)
        slack_times_s = np.maximum(self._compute_slack_times(share_counts, slack), cut_times_s)
        times_s = np.maximum(sorted_times_s, np.maximum(slack_times_s, sorted_times_s[:, min_count - 1])[:, None])
        # At the time of the k-th fastest sender, the faster ones join every round and the slower ones some rounds.
        slower_sums = np.cumsum(1 / times_s[:, ::-1], axis=1)[:, ::-1]
        counts = np.arange(times_s.shape[1]) + times_s * slower_sums
        values = size_exponent * np.log(counts) - np.log(np.maximum(times_s * pad_sizes[:, None], min_period_s))
        values[:, 1:][times_s[:, 1:] >= MAX_BYTE_TIME_S] = -np.inf
        best_times_s = times_s[np.arange(len(times_s)), values.argmax(axis=1)]
        periods_s = np.where(best_times_s < MAX_BYTE_TIME_S, best_times_s * pad_sizes, np.inf)
        return periods_s, np.minimum(best_times_s[:, None] / own_times_s, 1)

    def _compute_slack_times(self, share_counts: Indexes, slack: SlackModel) -> Floats:
        """Return the seconds per byte at which the senders' slacks, each rounded to a whole link, are enough."""
        sender_count = len(self._byte_times_s)
        sample = self._byte_times_s[:: max(sender_count // self._holder_count, 1)]
        min_totals = slack.group_count * (self._holder_count - share_counts)
        totals = min_totals / slack.compute_usable_fractions(np.clip(1.5 * min_totals, 1, sender_count))
        ranks = np.ceil(totals * len(sample) / sender_count).astype(np.intp)
        times_s = np.zeros(len(share_counts))
        for index in np.flatnonzero(ranks):
            link_times_s = sample[:, 2 * share_counts[index] + 1 :: 2].reshape(-1)
            rank = ranks[index] - 1
            times_s[index] = np.partition(link_times_s, rank)[rank] if rank < len(link_times_s) else 1 / MIN_RATE
        return times_s
