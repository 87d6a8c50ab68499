"""The key pools of one shard's links, as byte counts in NumPy arrays.

A pool holds no bytes. It is an interval of its link's output: from a cursor, behind which all key was delivered or
discarded, to the amount generated so far. The time at which a position was generated gives its age.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeySupply
from padsum.legacy.roster import derive_hub_ids

Link = tuple[int, int]
Indexes = NDArray[np.intp]
Floats = NDArray[np.float64]

NO_POOL = -1
# Above every hospital ID that a request can name.
_ID_LIMIT = 1 << 20


class Totals(NamedTuple):
    """Key bytes of a shard. Delivered key counts once, when it leaves its pool."""

    generated_bytes: int
    delivered_bytes: int
    expired_bytes: int


class _Segment(NamedTuple):
    """An interval of constant rate that began at `start_time`, with `start_position` bytes generated."""

    start_time: float
    start_position: float
    rate: float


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
        self._first_hospital_id = first_hospital_id
        self._end_hospital_id = _ID_LIMIT if end_hospital_id is None else end_hospital_id
        self._pools_per_link = 2 if supply.standard_only else 1
        # The sorted codes of the links, and the first pool of each. The last element is a sentinel for searches.
        self._link_codes = np.array([_ID_LIMIT**2], np.intp)
        self._first_pools = np.array([NO_POOL], np.intp)
        self._rates = np.zeros(0)
        self._start_times = np.zeros(0)
        self._start_positions = np.zeros(0)
        self._cursors = np.zeros(0)
        self._delivered = np.zeros(0)
        self._reported_expired = np.zeros(0)
        self._is_corrupt = np.zeros(0, np.bool_)
        # Oldest first, and only for pools whose rate has changed.
        self._past_segments: dict[int, list[_Segment]] = {}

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
        self._change_rates(removed_pools, np.zeros(len(removed_pools)))

        is_new = ~np.isin(link_codes, self._link_codes)
        new_count = int(is_new.sum())
        first_pools = np.empty(len(link_codes), np.intp)
        first_pools[~is_new] = self._first_pools[is_kept]
        first_pools[is_new] = len(self._rates) + self._pools_per_link * np.arange(new_count)
        self._link_codes, self._first_pools = link_codes, first_pools

        zeros = np.zeros(self._pools_per_link * new_count)
        self._rates = np.append(self._rates, zeros + self.supply.rate_bytes_per_s / self._pools_per_link)
        self._start_times = np.append(self._start_times, zeros + self.clock())
        self._start_positions = np.append(self._start_positions, zeros)
        self._cursors = np.append(self._cursors, zeros)
        self._delivered = np.append(self._delivered, zeros)
        self._reported_expired = np.append(self._reported_expired, zeros)
        self._is_corrupt = np.append(self._is_corrupt, zeros != 0)

    def get_links(self) -> list[Link]:
        """Return this shard's links as (lower ID, higher ID), in order."""
        lower_ids, higher_ids = np.divmod(self._link_codes[:-1], _ID_LIMIT)
        return list(zip(lower_ids.tolist(), higher_ids.tolist(), strict=True))

    def find_pools(self, sender_id: int, recipient_ids: Sequence[int]) -> Indexes:
        """Return the pool from `sender_id` to each recipient, or NO_POOL where this shard has no such link."""
        return self._find_pools(sender_id, np.asarray(recipient_ids, np.intp))

    def set_rates(self, rates: Mapping[Link, float]) -> None:
        """Change the links' rates in bytes/s from now on. Key in stock keeps its age. Unknown links are ignored."""
        pools = self._find_link_pools(rates)
        pool_rates = np.tile(np.fromiter(rates.values(), np.float64) / self._pools_per_link, 2)
        if not np.all(np.isfinite(pool_rates) & (pool_rates >= 0)):
            raise ValueError("every link rate must be finite and at least 0")
        pools, first_indexes = np.unique(pools, return_index=True)
        is_changed = pools != NO_POOL
        is_changed[is_changed] = self._rates[pools[is_changed]] != pool_rates[first_indexes[is_changed]]
        self._change_rates(pools[is_changed], pool_rates[first_indexes[is_changed]])

    def set_corrupt(self, links: Iterable[Link], is_corrupt: bool) -> None:
        """Set whether the two ends of `links` receive different bytes. Unknown links are ignored."""
        pools = self._find_link_pools(links)
        self._is_corrupt[pools[pools != NO_POOL]] = is_corrupt

    def reset_pools(self, age_s: float) -> None:
        """Leave in each pool the key of the last `age_s` seconds at its present rate, and restart the totals."""
        self._start_times[:] = self.clock() - min(age_s, self.supply.lifetime_s)
        for counts in (self._start_positions, self._cursors, self._delivered, self._reported_expired):
            counts[:] = 0
        self._past_segments.clear()

    def get_totals(self) -> Totals:
        now = self.clock()
        pools = np.arange(len(self._rates))
        return Totals(
            generated_bytes=round(self._get_positions(pools, now).sum()),
            delivered_bytes=round(self._delivered.sum()),
            expired_bytes=round(self._get_expired(pools, now).sum()),
        )

    def get_rates(self, pools: Indexes) -> Floats:
        return self._rates[pools]

    def get_stock(self, pools: Indexes, min_lifetime_s: float, now: float) -> Floats:
        """Return the bytes of each pool that live for at least `min_lifetime_s` more."""
        return np.maximum(self._get_positions(pools, now) - self._find_oldest(pools, min_lifetime_s, now), 0)

    def collect_expired(self, pools: Indexes, now: float) -> int:
        """Return the bytes that expired in `pools` since the last call for each."""
        expired = np.floor(self._get_expired(pools, now))
        unreported = np.maximum(expired - self._reported_expired[pools], 0)
        self._reported_expired[pools] += unreported
        return int(unreported.sum())

    def take_key(
        self, pools: Indexes, size_bytes: int, min_lifetime_s: float, now: float
    ) -> tuple[NDArray[np.bool_], Floats]:
        """Remove the oldest `size_bytes` that live for `min_lifetime_s` more from each of the distinct `pools`.

        Return which pools had enough, and for those the remaining lifetime of the oldest byte. Older key in such a
        pool is discarded and counts as expired.
        """
        starts = self._find_oldest(pools, min_lifetime_s, now)
        has_stock = self._get_positions(pools, now) - starts >= size_bytes
        pools, starts = pools[has_stock], starts[has_stock]
        self._cursors[pools] = starts + size_bytes
        self._delivered[pools] += size_bytes
        lifetimes_s = self._get_generation_times(pools, starts) - now + self.supply.lifetime_s
        # The lower bound only absorbs floating-point rounding.
        return has_stock, np.maximum(lifetimes_s, min_lifetime_s)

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

    def _change_rates(self, pools: Indexes, rates: Floats) -> None:
        now = self.clock()
        positions = self._get_positions(pools, now)
        for pool in pools.tolist():
            segments = self._past_segments.setdefault(pool, [])
            segments.append(
                _Segment(float(self._start_times[pool]), float(self._start_positions[pool]), float(self._rates[pool]))
            )
            while len(segments) > 1 and segments[1].start_time <= now - self.supply.lifetime_s:
                del segments[0]
        self._start_times[pools] = now
        self._start_positions[pools] = positions
        self._rates[pools] = rates

    def _get_expired(self, pools: Indexes, now: float) -> Floats:
        return self._find_oldest(pools, 0.0, now) - self._delivered[pools]

    def _find_oldest(self, pools: Indexes, min_lifetime_s: float, now: float) -> Floats:
        """Return the first position of each pool that is unused and lives for `min_lifetime_s` more."""
        return np.maximum(
            self._cursors[pools], self._get_positions(pools, now - self.supply.lifetime_s + min_lifetime_s)
        )

    def _get_positions(self, pools: Indexes, time: float) -> Floats:
        """Return the bytes that each pool's generator had produced at `time`."""
        elapsed = time - self._start_times[pools]
        positions = self._start_positions[pools] + self._rates[pools] * np.maximum(elapsed, 0)
        if self._past_segments:
            # A pool whose start position is 0 produced nothing in its past segments.
            for index in np.flatnonzero((elapsed < 0) & (positions > 0)).tolist():
                segments = self._past_segments[int(pools[index])]
                segment = next((each for each in reversed(segments) if each.start_time <= time), segments[0])
                positions[index] = segment.start_position + segment.rate * max(time - segment.start_time, 0)
        return positions

    def _get_generation_times(self, pools: Indexes, positions: Floats) -> Floats:
        """Return when the byte after each position was generated. That byte must exist."""
        offsets = positions - self._start_positions[pools]
        times = self._start_times[pools] + np.divide(
            offsets, self._rates[pools], out=np.zeros(len(pools)), where=offsets > 0
        )
        for index in np.flatnonzero(offsets < 0).tolist():
            position = positions[index]
            segments = self._past_segments[int(pools[index])]
            segment = next(each for each in reversed(segments) if each.start_position <= position)
            times[index] = segment.start_time + (position - segment.start_position) / segment.rate
        return times
