"""Simulated key pools, as byte counts in NumPy arrays.

A pool holds no bytes. It is an interval of its generator's output: from a cursor, behind which all key was delivered or
discarded, to the amount generated so far. The time at which a position was generated gives its age.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Indexes = NDArray[np.intp]
Floats = NDArray[np.float64]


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


class PoolTable:
    def __init__(self, lifetime_s: float) -> None:
        self._lifetime_s = lifetime_s
        self._rates = np.zeros(0)
        self._start_times = np.zeros(0)
        self._start_positions = np.zeros(0)
        self._cursors = np.zeros(0)
        self._delivered = np.zeros(0)
        self._reported_expired = np.zeros(0)
        # Oldest first, and only for pools whose rate has changed.
        self._past_segments: dict[int, list[_Segment]] = {}

    def __len__(self) -> int:
        return len(self._rates)

    def add_pools(self, rates: Floats, now: float) -> None:
        """Append an empty pool for each rate."""
        zeros = np.zeros(len(rates))
        self._rates = np.append(self._rates, rates)
        self._start_times = np.append(self._start_times, zeros + now)
        self._start_positions = np.append(self._start_positions, zeros)
        self._cursors = np.append(self._cursors, zeros)
        self._delivered = np.append(self._delivered, zeros)
        self._reported_expired = np.append(self._reported_expired, zeros)

    def reset_pools(self, age_s: float, now: float) -> None:
        """Leave in each pool the key of the last `age_s` seconds at its present rate, and restart the totals."""
        self._start_times[:] = now - min(age_s, self._lifetime_s)
        for counts in (self._start_positions, self._cursors, self._delivered, self._reported_expired):
            counts[:] = 0
        self._past_segments.clear()

    def get_totals(self, now: float) -> Totals:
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

    def take_key(self, pools: Indexes, size_bytes: Floats | int, min_lifetime_s: float, now: float) -> Floats:
        """Remove the oldest `size_bytes` of the stock of each of the distinct `pools`, which must have that much.

        Return the remaining lifetime of each oldest byte. Older key is discarded and counts as expired.
        """
        starts = self._find_oldest(pools, min_lifetime_s, now)
        self._cursors[pools] = starts + size_bytes
        self._delivered[pools] += size_bytes
        # The lower bound only absorbs floating-point rounding.
        return np.maximum(self._get_generation_times(pools, starts) - now + self._lifetime_s, min_lifetime_s)

    def set_rates(self, pools: Indexes, rates: Floats, now: float) -> None:
        positions = self._get_positions(pools, now)
        for pool in pools.tolist():
            segments = self._past_segments.setdefault(pool, [])
            segments.append(
                _Segment(float(self._start_times[pool]), float(self._start_positions[pool]), float(self._rates[pool]))
            )
            while len(segments) > 1 and segments[1].start_time <= now - self._lifetime_s:
                del segments[0]
        self._start_times[pools] = now
        self._start_positions[pools] = positions
        self._rates[pools] = rates

    def _get_expired(self, pools: Indexes, now: float) -> Floats:
        return self._find_oldest(pools, 0.0, now) - self._delivered[pools]

    def _find_oldest(self, pools: Indexes, min_lifetime_s: float, now: float) -> Floats:
        """Return the first position of each pool that is unused and lives for `min_lifetime_s` more."""
        return np.maximum(self._cursors[pools], self._get_positions(pools, now - self._lifetime_s + min_lifetime_s))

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
