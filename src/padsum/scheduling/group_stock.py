"""The leader's view of the pools that several links share."""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from padsum.scheduling.capacity import INDEPENDENT_LINKS, CapacityGroup, SharedCapacity
from padsum.scheduling.network import Floats, GroupIndex, Indexes, Network
from padsum.scheduling.planner import LinkDemand
from padsum.scheduling.prices import USAGE_DECAY_FACTOR


class GroupTable:
    """Each capacity group's stock and usage, and what the jobs' next rounds will take."""

    def __init__(self, capacity: SharedCapacity) -> None:
        self._capacity = capacity
        self._draw_limits: dict[int, float] = {}
        self._demands: dict[Hashable, LinkDemand] = {}
        # By group name. The stock is the reported one, less the pads of later rounds.
        self._stock_bytes: dict[str, float] = {}
        self._reported_at: dict[str, float] = {}
        self._used_bytes: dict[str, float] = {}
        self._demanded_bytes: defaultdict[str, float] = defaultdict(float)

    @property
    def has_groups(self) -> bool:
        return self._capacity != INDEPENDENT_LINKS or bool(self._draw_limits)

    def set_draw_limit(self, hospital_id: int, bytes_per_s: float | None) -> None:
        if bytes_per_s is None or not 0 < bytes_per_s < math.inf:
            self._draw_limits.pop(hospital_id, None)
        else:
            self._draw_limits[hospital_id] = bytes_per_s

    def set_demand(self, job: Hashable, demand: LinkDemand | None) -> None:
        """Replace the next round of `job`. None is for a job that has ended, or for which no round fits."""
        for sign, item in ((-1, self._demands.pop(job, None)), (1, demand)):
            for name, byte_count in item.group_bytes.items() if item else ():
                self._demanded_bytes[name] = max(self._demanded_bytes[name] + sign * byte_count, 0.0)
        if demand is not None:
            self._demands[job] = demand

    def get_link_demands(self, sender_id: int) -> dict[int, tuple[int, int]]:
        """Return, by recipient of the jobs' next rounds, the size of the smallest pad and that of all pads together."""
        sizes: dict[int, tuple[int, int]] = {}
        for demand in self._demands.values():
            for holder_id in demand.holder_ids if sender_id in demand.sender_ids else ():
                if holder_id in demand.skipped_ids.get(sender_id, ()):
                    continue
                min_bytes, total_bytes = sizes.get(holder_id, (demand.pad_bytes, 0))
                sizes[holder_id] = min(min_bytes, demand.pad_bytes), total_bytes + demand.pad_bytes
        sizes.pop(sender_id, None)
        return sizes

    def get_lowest_rates(self, hospital_id: int, peer_ids: Indexes) -> Floats:
        """Return the lowest rate among the groups of each of the hospital's links. Without a group it is infinite."""
        own_rate = min(self._capacity.site_bytes_per_s or math.inf, self._draw_limits.get(hospital_id, math.inf))
        rates = np.full(len(peer_ids), own_rate, np.float64)
        if self._draw_limits:
            rates = np.minimum(rates, [self._draw_limits.get(key, math.inf) for key in peer_ids.tolist()])
        for trunk in self._capacity.trunks:
            far_ids = trunk.side_b * (hospital_id in trunk.side_a) + trunk.side_a * (hospital_id in trunk.side_b)
            np.minimum(rates, trunk.bytes_per_s, out=rates, where=np.isin(peer_ids, far_ids))
        return rates

    def record_report(
        self, hospital_id: int, group_bytes: Mapping[str, float], debits: Sequence[Mapping[str, float]], now: float
    ) -> None:
        """`debits` are those of the rounds that may have drawn their key before or after the sample."""
        for name in self._list_names(hospital_id) & group_bytes.keys():
            self._reported_at[name] = now
            reported_bytes = group_bytes[name] if 0 < group_bytes[name] < math.inf else 0.0
            min_bytes = reported_bytes - sum(debit.get(name, 0.0) for debit in debits)
            self._stock_bytes[name] = min(max(self._stock_bytes.get(name, 0.0), min_bytes), reported_bytes)

    def forget_pools(self, hospital_id: int, reported_before: float) -> None:
        """Forget the stock of the hospital's groups that nobody reports any more. Their key is now buffered."""
        for name in self._list_names(hospital_id) & self._reported_at.keys() if self._reported_at else ():
            if self._reported_at[name] < reported_before:
                del self._reported_at[name], self._stock_bytes[name]

    def subtract_pads(self, lower_ids: Indexes, higher_ids: Indexes, pad_bytes: int) -> dict[str, float]:
        """Debit a round with one pad per pair of IDs, and return the debits by group name."""
        if not self.has_groups:
            return {}
        sent_bytes = np.zeros((higher_ids.max() + 1, lower_ids.max() + 1))
        np.add.at(sent_bytes, (higher_ids, lower_ids), float(pad_bytes))
        index = self._build_index(np.arange(len(sent_bytes)), sent_bytes.shape[1])
        debits = index.map_to_names(index.sum_by_group(sent_bytes))
        self._used_bytes = {name: USAGE_DECAY_FACTOR * byte_count for name, byte_count in self._used_bytes.items()}
        for name, byte_count in debits.items():
            self._used_bytes[name] = self._used_bytes.get(name, 0.0) + byte_count
            if name in self._stock_bytes:
                self._stock_bytes[name] = max(self._stock_bytes[name] - byte_count, 0.0)
        return debits

    def add_groups(self, network: Network, job: Hashable = None) -> Network:
        """The next rounds of the jobs other than `job` count as usage, so that a rare round finds its trunk free."""
        if not self.has_groups:
            return network
        index = self._build_index(network.hospital_ids, network.hub_count)
        used_bytes = index.list_values(self._used_bytes) + self.sum_other_demands(index, job)
        rates = np.array([group.bytes_per_s for group in index.groups], np.float64)
        return replace(
            network,
            group_index=index,
            group_stock_bytes=index.list_values(self._stock_bytes, math.inf),
            group_rates=rates,
            group_usages_s=used_bytes / rates,
        )

    def sum_other_demands(self, index: GroupIndex, job: Hashable) -> Floats:
        """Return the bytes that the next rounds of the jobs other than `job` take from each group."""
        own_bytes = index.list_values(self._demands[job].group_bytes if job in self._demands else {})
        return np.maximum(index.list_values(self._demanded_bytes) - own_bytes, 0)

    def list_groups(self, hospital_ids: Sequence[int]) -> tuple[CapacityGroup, ...]:
        return self._capacity.list_groups(hospital_ids, self._draw_limits)

    def _list_names(self, hospital_id: int) -> set[str]:
        groups = self.list_groups([hospital_id])
        return {item.name for item in groups if hospital_id in item.side_a or hospital_id in (item.side_b or ())}

    def _build_index(self, hospital_ids: Indexes, hub_count: int) -> GroupIndex:
        return GroupIndex(self.list_groups(hospital_ids.tolist()), hospital_ids, hub_count)
