"""The leader's view of the pools that several links share."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from padsum.scheduling.capacity import INDEPENDENT_LINKS, SharedCapacity
from padsum.scheduling.network import GroupIndex, Indexes, Network


class GroupTable:
    """Each capacity group's reported stock, less the pads of later rounds."""

    def __init__(self, capacity: SharedCapacity) -> None:
        self._capacity = capacity
        self._draw_limits: dict[int, float] = {}
        self._stock_bytes: dict[str, float] = {}

    def set_draw_limit(self, hospital_id: int, bytes_per_s: float | None) -> None:
        if bytes_per_s is None or not 0 < bytes_per_s < math.inf:
            self._draw_limits.pop(hospital_id, None)
        else:
            self._draw_limits[hospital_id] = bytes_per_s

    def record_report(self, group_bytes: Mapping[str, float], debits: Sequence[Mapping[str, float]]) -> None:
        """`debits` are those of the rounds that may have drawn their key before or after the sample."""
        for name, value in group_bytes.items():
            reported_bytes = value if 0 < value < math.inf else 0.0
            min_bytes = reported_bytes - sum(debit.get(name, 0.0) for debit in debits)
            self._stock_bytes[name] = min(max(self._stock_bytes.get(name, 0.0), min_bytes), reported_bytes)

    def subtract_pads(self, lower_ids: Indexes, higher_ids: Indexes, pad_bytes: int) -> dict[str, float]:
        """Debit one pad per pair of IDs, and return the debits by group name."""
        if not self._stock_bytes:
            return {}
        sent_bytes = np.zeros((higher_ids.max() + 1, lower_ids.max() + 1))
        np.add.at(sent_bytes, (higher_ids, lower_ids), float(pad_bytes))
        index = self._build_index(np.arange(len(sent_bytes)), sent_bytes.shape[1])
        debits = dict(zip((item.name for item in index.groups), index.sum_by_group(sent_bytes).tolist(), strict=True))
        for name in debits.keys() & self._stock_bytes.keys():
            self._stock_bytes[name] = max(self._stock_bytes[name] - debits[name], 0.0)
        return debits

    def add_groups(self, network: Network) -> Network:
        if self._capacity == INDEPENDENT_LINKS and not self._draw_limits:
            return network
        index = self._build_index(network.hospital_ids, network.hub_count)
        return replace(
            network,
            group_index=index,
            group_stock_bytes=np.array([self._stock_bytes.get(group.name, math.inf) for group in index.groups]),
            group_rates=np.array([group.bytes_per_s for group in index.groups], np.float64),
        )

    def _build_index(self, hospital_ids: Indexes, hub_count: int) -> GroupIndex:
        return GroupIndex(self._capacity.list_groups(hospital_ids.tolist(), self._draw_limits), hospital_ids, hub_count)
