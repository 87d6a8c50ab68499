"""The key that waiting jobs accumulate (journal/decisions/key-allocator.md).

A reservation only hides stock from the planners of later jobs. No pad is drawn for it, so it costs nothing if its
round never opens, and the others' rounds still take each link's oldest key.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from padsum.masking.layout import Layout
from padsum.scheduling.network import Floats, Indexes, Network, list_pads


@dataclass(frozen=True, eq=False)
class KeyDemand:
    """The key of one round."""

    layout: Layout
    pad_bytes: int

    @cached_property
    def links(self) -> tuple[Indexes, Indexes, Indexes]:
        """The higher hospital ID, the lower hospital ID and the pad count of each link that the round uses."""
        sender_ids, recipient_ids = list_pads(self.layout)
        id_count = max(self.layout.member_ids) + 1
        codes = np.maximum(sender_ids, recipient_ids) * id_count + np.minimum(sender_ids, recipient_ids)
        codes, pad_counts = np.unique(codes, return_counts=True)
        return codes // id_count, codes % id_count, pad_counts

    @cached_property
    def total_bytes(self) -> int:
        return int(self.links[2].sum()) * self.pad_bytes


@dataclass(frozen=True)
class Reservation:
    """A job may keep `fraction` of its `demand` from the job that plans.

    Unless it `is_due`, it leaves half of each pool's capacity to others. Unless it `is_ready`, its round also waits for
    the hospitals' updates. It lends what a pool generates again before its slowest pool has the key, or within
    `max_lending_s` if that is sooner, but always what it generates within `min_lending_s`.
    """

    demand: KeyDemand
    fraction: float
    is_due: bool
    is_ready: bool
    min_lending_s: float
    max_lending_s: float


class KeyPools:
    """A network's links, then its capacity groups, as one vector. `reservations` keep a part of their stock."""

    def __init__(self, network: Network, reservations: Sequence[Reservation] = ()) -> None:
        self.stock_bytes = np.append(network.stock_bytes, network.group_stock_bytes)
        self.rates = np.append(network.rates, network.group_rates)
        self.reserved_bytes = np.zeros_like(self.stock_bytes)
        self._network = network
        capacity_bytes = np.append(network.capacity_bytes, network.group_rates * network.group_lifetime_s)
        self._capacity_bytes = np.maximum(capacity_bytes, self.stock_bytes)
        # What the reservations will take, including the key that is generated before their rounds open.
        self._claimed_bytes = np.zeros_like(self.stock_bytes)
        self._positions = np.full(int(network.hospital_ids.max(initial=0)) + 2, -1)
        self._positions[network.hospital_ids] = np.arange(len(network.hospital_ids))
        for reservation in reservations:
            self._add_reservation(reservation)

    def list_debits(self, demand: KeyDemand) -> tuple[Indexes, Floats]:
        """Return the pools that `demand` draws from, and the bytes. Links outside the network are left out."""
        network, (higher_ids, lower_ids, pad_counts) = self._network, demand.links
        rows, columns = self._positions.take(higher_ids, mode="clip"), self._positions.take(lower_ids, mode="clip")
        is_known = (rows >= 0) & (columns >= 0) & (columns < network.hub_count)
        indexes, pad_counts = (rows * network.hub_count + columns)[is_known], pad_counts[is_known]
        group_pad_counts = np.zeros(0)
        if len(network.group_rates):
            link_pad_counts = np.bincount(indexes, pad_counts, network.rates.size).reshape(network.rates.shape)
            group_pad_counts = network.group_index.sum_by_group(link_pad_counts.astype(float))
        if isinstance(network.is_split, np.ndarray):
            # One direction has only half of the link's rate.
            pad_counts = np.where(network.is_split.ravel()[indexes], 2, pad_counts)
        groups = np.flatnonzero(group_pad_counts)
        debit_bytes = np.append(pad_counts, group_pad_counts[groups]).astype(float) * demand.pad_bytes
        return np.append(indexes, network.rates.size + groups), debit_bytes

    def predict_delay(self, demand: KeyDemand) -> float:
        """Return when the reserved pools have key left for `demand`."""
        indexes, debit_bytes = self.list_debits(demand)
        return float(self._compute_delays(indexes, debit_bytes).max(initial=0, where=self.reserved_bytes[indexes] > 0))

    def build_free_network(self) -> Network:
        """Return the network without the reserved key."""
        network, hub_count = self._network, self._network.hub_count
        reserved_bytes = self.reserved_bytes[: network.rates.size].reshape(network.rates.shape).copy()
        reserved_bytes[:hub_count] += reserved_bytes[:hub_count].T.copy()
        group_stock_bytes = np.maximum(network.group_stock_bytes - self.reserved_bytes[network.rates.size :], 0)
        network = replace(network, group_stock_bytes=group_stock_bytes)
        if network.is_split is False:
            return replace(network, stock_bytes=np.maximum(network.stock_bytes - reserved_bytes, 0))
        outgoing_bytes = np.maximum(network.stock_bytes + network.imbalance_bytes - reserved_bytes, 0) / 2
        incoming_bytes = np.maximum(network.stock_bytes - network.imbalance_bytes - reserved_bytes, 0) / 2
        return replace(
            network, stock_bytes=outgoing_bytes + incoming_bytes, imbalance_bytes=outgoing_bytes - incoming_bytes
        )

    def _add_reservation(self, reservation: Reservation) -> None:
        indexes, debit_bytes = self.list_debits(reservation.demand)
        delay_s = self._compute_delays(indexes, debit_bytes).max(initial=0)
        if not delay_s and reservation.is_due and not reservation.is_ready:
            # Key that merely waits for a slow trainer could fill a small key store, and so stop all other jobs.
            return
        earlier_bytes, share_bytes = self.reserved_bytes[indexes], reservation.fraction * debit_bytes
        # What a pool generates beyond its capacity expires.
        capacity_bytes = self._capacity_bytes[indexes]
        needed_bytes = np.minimum(self._claimed_bytes[indexes] + debit_bytes, capacity_bytes)
        needed_bytes -= self.rates[indexes] * max(min(delay_s, reservation.max_lending_s), reservation.min_lending_s)
        if not reservation.is_due:
            needed_bytes = np.minimum(needed_bytes, capacity_bytes / 2)
        self.reserved_bytes[indexes] = np.clip(needed_bytes, earlier_bytes, earlier_bytes + share_bytes)
        self._claimed_bytes[indexes] += share_bytes

    def _compute_delays(self, indexes: Indexes, debit_bytes: Floats) -> Floats:
        """Return when each pool has `debit_bytes` beyond the reservations. No round waits for a pool without a rate."""
        stock_bytes, reserved_bytes = self.stock_bytes[indexes], self.reserved_bytes[indexes]
        missing_bytes = debit_bytes - stock_bytes + self._claimed_bytes[indexes] * (reserved_bytes > 0)
        is_awaited = (stock_bytes - reserved_bytes < debit_bytes) & (self.rates[indexes] > 0)
        delays_s: Floats = np.divide(missing_bytes, self.rates[indexes], out=np.zeros(len(indexes)), where=is_awaited)
        return delays_s
