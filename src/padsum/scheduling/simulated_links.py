"""The key pools of the scheduling simulation, and the hospitals' reports of them."""

import numpy as np

from padsum.scheduling.capacity import INDEPENDENT_LINKS, SharedCapacity
from padsum.scheduling.network import Floats, GroupIndex
from padsum.scheduling.stock import LinkStock, StockTable

MAX_REPORT_AGE_S = 3.0


class SimulatedLinks:
    """`rates` may be changed at any time. The pools' capacities follow the initial ones."""

    def __init__(
        self,
        rates: Floats,
        usable_lifetime_s: float,
        initial_age_s: float,
        is_split: bool,
        hub_count: int | None,
        capacity: SharedCapacity = INDEPENDENT_LINKS,
    ) -> None:
        self.rates = rates.copy()
        self._is_split, self._hub_count = is_split, hub_count or len(rates)
        self._pool_fraction = 0.5 if is_split else 1.0
        self._capacities = self._pool_fraction * self.rates * usable_lifetime_s
        # The pool from each row's hospital to each column's. Both directions of a shared pool hold the same value.
        self.pool_bytes = np.minimum(self._pool_fraction * self.rates * initial_age_s, self._capacities)
        groups = capacity.list_groups(range(len(rates)))
        self._group_index = GroupIndex(groups, np.arange(len(rates)), len(rates))
        self._group_rates = np.array([group.bytes_per_s for group in groups], np.float64)
        self._group_capacities = self._group_rates * usable_lifetime_s
        self._group_bytes = np.minimum(self._group_rates * initial_age_s, self._group_capacities)
        # By hospital ID: the name and the index of each group that has one of its links.
        self._reported_groups: list[list[tuple[str, int]]] = [[] for _ in rates]
        for index, group in enumerate(groups):
            for hospital_id in group.side_a.union(group.side_b or ()).intersection(range(len(rates))):
                self._reported_groups[hospital_id].append((group.name, index))

    def generate_key(self, duration_s: float) -> None:
        generated_bytes = self.rates * (self._pool_fraction * duration_s)
        self.pool_bytes = np.minimum(self.pool_bytes + generated_bytes, self._capacities)
        self._group_bytes = np.minimum(self._group_bytes + self._group_rates * duration_s, self._group_capacities)

    def draw_key(self, sent_bytes: Floats) -> None:
        """`sent_bytes` go from the row's hospital to the column's. Negative values return key."""
        debit_bytes = sent_bytes if self._is_split else sent_bytes + sent_bytes.T
        group_bytes = self._group_index.sum_by_group(sent_bytes)
        if (debit_bytes > self.pool_bytes).any() or (group_bytes > self._group_bytes).any():
            raise RuntimeError("a round needs more key than a link holds, or than a capacity group")
        self.pool_bytes -= debit_bytes
        self._group_bytes -= group_bytes

    def report_stock(self, table: StockTable, hospital_id: int, required_bytes: int, now: float) -> None:
        peers = np.arange(hospital_id + 1, len(self.rates) * (hospital_id < self._hub_count))
        group_bytes = {name: float(self._group_bytes[index]) for name, index in self._reported_groups[hospital_id]}
        stock = LinkStock(self.pool_bytes[hospital_id, peers], self.rates[hospital_id, peers], group_bytes=group_bytes)
        if self._is_split:
            total_bytes = stock.stock_bytes + self.pool_bytes[peers, hospital_id]
            stock = stock._replace(stock_bytes=total_bytes, outgoing_bytes=stock.stock_bytes)
        table.record_report(hospital_id, peers, stock, now, MAX_REPORT_AGE_S, required_bytes)
