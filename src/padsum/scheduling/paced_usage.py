"""The part of each pool's rate that the paced jobs leave to unpaced ones."""

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field, replace

import numpy as np

from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.network import Floats, Network
from padsum.scheduling.reservations import KeyDemand

MIN_FREE_FRACTION = 0.05
# A pool is planned with its whole rate unless paced jobs leave it less than MAX_SCARCE_SHARE of what they leave to
# the link at TYPICAL_QUANTILE. An even load thus changes no plan.
MAX_SCARCE_SHARE = 0.5
TYPICAL_QUANTILE = 0.75


@dataclass
class _MeanRound:
    """Moving averages over one job's rounds."""

    sample_count: int = 0
    cycle_s: float = 0.0
    # By hospital ID, on all of its links together.
    site_bytes: Floats = field(default_factory=lambda: np.zeros(0))
    group_bytes: dict[str, float] = field(default_factory=dict)


class PacedUsage:
    def __init__(self) -> None:
        self._rounds: dict[Hashable, _MeanRound] = {}

    def record_round(self, job: Hashable, demand: KeyDemand, group_bytes: Mapping[str, float], cycle_s: float) -> None:
        mean, (higher_ids, lower_ids, pad_counts) = self._rounds.setdefault(job, _MeanRound()), demand.links
        mean.sample_count = min(mean.sample_count + 1, SAMPLE_COUNT)
        weight = 1 / mean.sample_count
        site_pad_counts = np.bincount(np.append(higher_ids, lower_ids), np.tile(pad_counts, 2), len(mean.site_bytes))
        site_bytes = site_pad_counts.astype(np.float64) * (weight * demand.pad_bytes)
        site_bytes[: len(mean.site_bytes)] += (1 - weight) * mean.site_bytes
        mean.site_bytes, mean.cycle_s = site_bytes, weight * cycle_s + (1 - weight) * mean.cycle_s
        mean.group_bytes = {
            name: weight * group_bytes.get(name, 0.0) + (1 - weight) * mean.group_bytes.get(name, 0.0)
            for name in group_bytes.keys() | mean.group_bytes.keys()
        }

    def remove_job(self, job: Hashable) -> None:
        self._rounds.pop(job, None)

    def add_shares(self, network: Network) -> Network:
        """Return `network` with the `link_shares` and `group_shares` of an unpaced job."""
        if not self._rounds or not network.rates.any():
            return network
        used_site_rates, used_group_rates = np.zeros(network.hospital_ids[-1] + 1), np.zeros_like(network.group_rates)
        for mean in self._rounds.values():
            used_site_rates[: len(mean.site_bytes)] += mean.site_bytes[: len(used_site_rates)] / mean.cycle_s
            used_group_rates += network.group_index.list_values(mean.group_bytes) / mean.cycle_s
        site_rates = network.rates.sum(axis=1)
        site_rates[: network.hub_count] = network.rates.sum(axis=0)
        site_fractions = _compute_free_fractions(used_site_rates[network.hospital_ids], site_rates)
        group_fractions = _compute_free_fractions(used_group_rates, network.group_rates)
        link_fractions = np.minimum(site_fractions[:, None], site_fractions[: network.hub_count])
        fractions = np.minimum(link_fractions, network.group_index.combine_by_link(np.minimum, group_fractions, 1.0))
        typical_fraction = np.quantile(fractions[network.rates > 0], TYPICAL_QUANTILE)
        link_shares, group_shares = (
            np.where(item < MAX_SCARCE_SHARE * typical_fraction, item / typical_fraction, 1.0)
            for item in (link_fractions, group_fractions)
        )
        return replace(network, link_shares=link_shares, group_shares=group_shares)


def _compute_free_fractions(used_rates: Floats, rates: Floats) -> Floats:
    return np.maximum(1 - used_rates / np.maximum(rates, 1e-9), MIN_FREE_FRACTION)
