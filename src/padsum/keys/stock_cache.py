"""Lets a stock report go ahead without a slow key server's reply (journal/bugs/slow-key-server.md)."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

import numpy as np

from padsum.clock import get_monotonic_time
from padsum.keys.endpoint import MAX_TIMEOUT_S, Endpoint
from padsum.keys.source import Stock
from padsum.scheduling.slow_links import SLOW_LATENCY_S
from padsum.tasks import wait_for_task

PeerIds = tuple[int, ...]

MAX_SAMPLE_AGE_S = 2 * MAX_TIMEOUT_S


class _Read(NamedTuple):
    requested_at: float
    task: asyncio.Task[None]


class _Sample(NamedTuple):
    requested_at: float
    stock: Stock | None


class StockCache:
    def __init__(
        self, endpoint: Endpoint, read_stock: Callable[[PeerIds, float], Coroutine[Any, Any, Stock | None]]
    ) -> None:
        self._endpoint = endpoint
        self._read_stock = read_stock
        self._expired_bytes = 0
        self._reads: dict[PeerIds, _Read] = {}
        self._samples: dict[PeerIds, _Sample] = {}
        # By round ID: the time of its first call, and its pad size.
        self._rounds: dict[int, tuple[float, int]] = {}

    def record_round(self, round_id: int, pad_bytes: int) -> None:
        now = get_monotonic_time()
        self._rounds.setdefault(round_id, (now, pad_bytes))
        while (
            self._rounds[oldest_id := next(iter(self._rounds))][0] < now - 2 * MAX_SAMPLE_AGE_S
            and oldest_id != round_id
        ):
            del self._rounds[oldest_id]

    def get_delay_s(self) -> float:
        """Return for how long the oldest running call has awaited its reply."""
        now = get_monotonic_time()
        return now - min((read.requested_at for read in self._reads.values()), default=now)

    async def get_stock(self, peer_ids: PeerIds, min_lifetime_s: float) -> Stock | None:
        """Return a new sample, or the last one less the rounds that may have drawn since."""
        now = get_monotonic_time()
        if peer_ids not in self._reads:
            task = self._endpoint.start_task(self._store_sample(peer_ids, min_lifetime_s, now))
            self._reads[peer_ids] = _Read(now, task)
        if self._endpoint.latency_s <= SLOW_LATENCY_S:
            read = self._reads[peer_ids]
            await wait_for_task(read.task, max(read.requested_at + SLOW_LATENCY_S - now, 0))
        sample = self._samples.get(peer_ids)
        if sample is None or sample.stock is None or sample.requested_at < now - MAX_SAMPLE_AGE_S:
            return None
        stock, self._expired_bytes = sample.stock._replace(expired_bytes=self._expired_bytes), 0
        if sample.requested_at >= now:
            return stock
        since = sample.requested_at - self._endpoint.latency_s
        link_bytes = 2 * sum(pad_bytes for called_at, pad_bytes in self._rounds.values() if called_at >= since)
        # Without the stock of a capacity group, the leader keeps its own account of it.
        group_bytes = {} if link_bytes else stock.group_bytes
        return stock._replace(stock_bytes=np.maximum(stock.stock_bytes - link_bytes, 0), group_bytes=group_bytes)

    async def _store_sample(self, peer_ids: PeerIds, min_lifetime_s: float, requested_at: float) -> None:
        try:
            stock = await self._read_stock(peer_ids, min_lifetime_s)
        finally:
            del self._reads[peer_ids]
        self._expired_bytes += 0 if stock is None else stock.expired_bytes
        oldest_at = requested_at - MAX_SAMPLE_AGE_S
        self._samples = {key: sample for key, sample in self._samples.items() if sample.requested_at >= oldest_at}
        self._samples[peer_ids] = _Sample(requested_at, stock)
