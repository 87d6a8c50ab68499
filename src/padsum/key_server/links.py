"""The key pools of one shard's links."""

from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeySupply
from padsum.key_server.groups import GroupPools
from padsum.key_server.pools import Floats, Indexes, PoolTable, Totals
from padsum.legacy.roster import derive_hub_ids

Link = tuple[int, int]

NO_POOL = -1
# Above every hospital ID that a request can name.
_ID_LIMIT = 1 << 20


class LinkTable:
    """The generators of the links whose `supply.shard_by` end is in [first_hospital_id, end_hospital_id).

    A link has one pool, or with `supply.standard_only` a pool per direction at half the rate. Not thread-safe.
    """

    def __init__(
        self,
        supply: KeySupply,
        first_hospital_id: int = 0,
        end_hospital_id: int | None = None,
        *,
        clock: Callable[[], float] = get_monotonic_time,
    ) -> None:
        self.supply = supply
        self.clock = clock
        self.set_range(first_hospital_id, end_hospital_id)
        self._pools_per_link = 2 if supply.standard_only else 1
        # The sorted codes of the links, and the first pool of each. The last element is a sentinel for searches.
        self._link_codes = np.array([_ID_LIMIT**2], np.intp)
        self._first_pools = np.array([NO_POOL], np.intp)
        self._single_pools: dict[tuple[int, int], Indexes] = {}
        self._pools = PoolTable(supply.lifetime_s)
        # By pool.
        self._end_ids = np.zeros((0, 2), np.intp)
        self._is_corrupt = np.zeros(0, np.bool_)
        self._groups = GroupPools(supply.capacity, supply.lifetime_s) if supply.has_groups else None

    def set_range(self, first_hospital_id: int, end_hospital_id: int | None) -> None:
        """Takes effect with the next `set_hospitals`."""
        self._first_hospital_id = first_hospital_id
        self._end_hospital_id = _ID_LIMIT if end_hospital_id is None else end_hospital_id

    def set_hospitals(self, hospital_ids: Iterable[int], hub_ids: tuple[int, ...] | None = None) -> None:
        """Start empty pools for new links, and stop those that have ended. The arguments are a roster's."""
        member_ids = np.unique(np.fromiter(hospital_ids, np.intp))
        shard_ids = member_ids[(member_ids >= self._first_hospital_id) & (member_ids < self._end_hospital_id)]
        lower_ids, higher_ids = (
            (member_ids, shard_ids) if self.supply.shard_by == "higher_id" else (shard_ids, member_ids)
        )
        if hub_ids is None and self.supply.hub_count is not None:
            hub_ids = derive_hub_ids(member_ids.tolist(), self.supply.hub_count, None)
        lower_ids = (lower_ids if hub_ids is None else lower_ids[np.isin(lower_ids, hub_ids)])[:, None]
        link_codes = np.append((lower_ids * _ID_LIMIT + higher_ids)[lower_ids < higher_ids], _ID_LIMIT**2)

        is_kept = np.isin(self._link_codes, link_codes)
        removed_pools = (self._first_pools[~is_kept, None] + np.arange(self._pools_per_link)).ravel()
        self._pools.set_rates(removed_pools, np.zeros(len(removed_pools)), self.clock())

        is_new = ~np.isin(link_codes, self._link_codes)
        new_count = int(is_new.sum())
        first_pools = np.empty(len(link_codes), np.intp)
        first_pools[~is_new] = self._first_pools[is_kept]
        first_pools[is_new] = len(self._pools) + self._pools_per_link * np.arange(new_count)
        self._link_codes, self._first_pools, self._single_pools = link_codes, first_pools, {}

        new_codes = link_codes[is_new].repeat(self._pools_per_link)
        pool_rate = self.supply.rate_bytes_per_s / self._pools_per_link
        self._pools.add_pools(np.full(len(new_codes), pool_rate), self.clock())
        self._end_ids = np.concatenate([self._end_ids, np.column_stack(np.divmod(new_codes, _ID_LIMIT))])
        self._is_corrupt = np.append(self._is_corrupt, np.zeros(len(new_codes), np.bool_))
        if self._groups is not None:
            self._groups.set_hospitals(member_ids.tolist(), self.clock())

    def get_links(self) -> list[Link]:
        """Return this shard's links as (lower ID, higher ID), in order."""
        lower_ids, higher_ids = np.divmod(self._link_codes[:-1], _ID_LIMIT)
        return list(zip(lower_ids.tolist(), higher_ids.tolist(), strict=True))

    def find_pools(self, sender_id: int, recipient_ids: Sequence[int]) -> Indexes:
        """Return the pool from `sender_id` to each recipient, or NO_POOL where this shard has no such link."""
        if len(recipient_ids) != 1:
            return self._find_pools(sender_id, np.asarray(recipient_ids, np.intp))
        # Each standard call names one link, and the search would be a tenth of its CPU time.
        if (pools := self._single_pools.get(ends := (sender_id, recipient_ids[0]))) is None:
            pools = self._find_pools(sender_id, np.asarray(recipient_ids, np.intp))
            if pools[0] != NO_POOL:
                pools.flags.writeable, self._single_pools[ends] = False, pools
        return pools

    def set_rates(self, rates: Mapping[Link, float]) -> None:
        """Change the links' rates in bytes/s from now on. Key in stock keeps its age. Unknown links are ignored."""
        pools = self._find_link_pools(rates)
        pool_rates = np.tile(np.fromiter(rates.values(), np.float64) / self._pools_per_link, 2)
        if not np.all(np.isfinite(pool_rates) & (pool_rates >= 0)):
            raise ValueError("every link rate must be finite and at least 0")
        pools, first_indexes = np.unique(pools, return_index=True)
        is_changed = pools != NO_POOL
        is_changed[is_changed] = self.get_rates(pools[is_changed]) != pool_rates[first_indexes[is_changed]]
        self._pools.set_rates(pools[is_changed], pool_rates[first_indexes[is_changed]], self.clock())

    def set_corrupt(self, links: Iterable[Link], is_corrupt: bool) -> None:
        """Set whether the two ends of `links` receive different bytes. Unknown links are ignored."""
        pools = self._find_link_pools(links)
        self._is_corrupt[pools[pools != NO_POOL]] = is_corrupt

    def reset_pools(self, age_s: float) -> None:
        """Leave in each pool the key of the last `age_s` seconds at its present rate, and restart the totals."""
        self._pools.reset_pools(age_s, self.clock())
        if self._groups is not None:
            self._groups.pools.reset_pools(age_s, self.clock())

    def get_totals(self) -> Totals:
        return self._pools.get_totals(self.clock())

    def get_rates(self, pools: Indexes) -> Floats:
        return self._pools.get_rates(pools)

    def get_stock(self, pools: Indexes, min_lifetime_s: float, now: float) -> Floats:
        """Return the bytes of each pool that live for at least `min_lifetime_s` more. Its groups may have less."""
        return self._pools.get_stock(pools, min_lifetime_s, now)

    def get_group_stock(self, hospital_id: int, min_lifetime_s: float, now: float) -> dict[str, float]:
        return {} if self._groups is None else self._groups.get_stock(hospital_id, min_lifetime_s, now)

    def get_deliverable_bytes(self, pool: int, min_lifetime_s: float, now: float) -> float:
        """Return the smallest stock among `pool` and its groups."""
        stock_bytes = float(self.get_stock(np.array([pool]), min_lifetime_s, now)[0])
        if self._groups is None:
            return stock_bytes
        return min(stock_bytes, self._groups.get_link_stock(self._end_ids[pool], min_lifetime_s, now))

    def collect_expired(self, pools: Indexes, now: float) -> int:
        return self._pools.collect_expired(pools, now)

    def take_key(
        self, pools: Indexes, size_bytes: int, min_lifetime_s: float, now: float
    ) -> tuple[NDArray[np.bool_], Floats]:
        """Remove the oldest `size_bytes` that live for `min_lifetime_s` more from each of the distinct `pools`.

        Return which pools and their groups had enough, and for those the remaining lifetime of the oldest byte.
        """
        has_stock = self.get_stock(pools, min_lifetime_s, now) >= size_bytes
        group_lifetimes_s: Floats | float = np.inf
        if self._groups is not None:
            indexes = np.flatnonzero(has_stock)
            has_stock[indexes], group_lifetimes_s = self._groups.take_key(
                self._end_ids[pools[indexes]], size_bytes, min_lifetime_s, now
            )
        lifetimes_s = self._pools.take_key(pools[has_stock], size_bytes, min_lifetime_s, now)
        return has_stock, np.minimum(lifetimes_s, group_lifetimes_s)

    def transmit_keys(self, pools: Indexes, copies: Sequence[bytearray]) -> None:
        """Pass the recipients' `copies` over their links. A corrupt link inverts one byte of each."""
        for index in np.flatnonzero(self._is_corrupt[pools]).tolist():
            copy = copies[index]
            copy[int.from_bytes(copy[:8]) % len(copy)] ^= 0xFF

    def _find_link_pools(self, links: Iterable[Link]) -> Indexes:
        """Return the pools of all links in one direction, followed by those in the other."""
        ends = np.array(list(links), np.intp).reshape(-1, 2)
        return np.append(self._find_pools(ends[:, 0], ends[:, 1]), self._find_pools(ends[:, 1], ends[:, 0]))

    def _find_pools(self, sender_ids: Indexes | int, recipient_ids: Indexes) -> Indexes:
        codes = np.minimum(sender_ids, recipient_ids) * _ID_LIMIT + np.maximum(sender_ids, recipient_ids)
        indexes = self._link_codes.searchsorted(codes)
        pools: Indexes = self._first_pools.take(indexes, mode="clip")
        if self._pools_per_link == 2:
            pools += sender_ids > recipient_ids
        pools[self._link_codes.take(indexes, mode="clip") != codes] = NO_POOL
        return pools
