"""The leader's view of the key stock and rate of every link."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from padsum.masking.layout import Layout
from padsum.scheduling.decisions import Link, LinkStatus

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]
Indexes = NDArray[np.intp]

MAX_REPORT_AGE_S = 3.0
# A shrinking pool is discounted for the report's age plus this time, within which the round draws its key.
DRAW_DELAY_S = 1.0
MIN_DECAY_INTERVAL_S = 0.2
# Stock is valued as if it were spent evenly over this time, or over the time in which a typical link
# generates STOCK_HORIZON_PADS pads, whichever is longer.
STOCK_HORIZON_S = 180.0
STOCK_HORIZON_PADS = 180


@dataclass(frozen=True)
class Network:
    """The available hospitals and their links. Arrays are indexed by position in `hospital_ids`.

    The matrices are symmetric with a zero diagonal. A blocked or unreported link has no stock and no rate.
    """

    hospital_ids: Indexes
    is_ready: Mask
    stock_bytes: Floats
    rates: Floats

    def compute_supply(self, pad_bytes: float) -> Floats:
        """Return the bytes per second that each link can sustain in the medium term, stock included."""
        positive_rates = self.rates[self.rates > 0]
        horizon_s = STOCK_HORIZON_S
        if positive_rates.size:
            horizon_s = max(horizon_s, STOCK_HORIZON_PADS * pad_bytes / float(positive_rates.mean()))
        return self.rates + self.stock_bytes / horizon_s

    def get_ids(self, selection: Mask | Indexes) -> tuple[int, ...]:
        return tuple(self.hospital_ids[selection].tolist())


def count_pads(layout: Layout, size: int) -> Floats:
    """Return a `size` x `size` matrix with the number of pads that hospital `row` draws for hospital `column`."""
    counts = np.zeros((size, size))
    if layout.scheme == "graph":
        for sender_id, recipient_ids in layout.recipients.items():
            counts[sender_id, list(recipient_ids)] = 1
        return counts
    counts[np.ix_(layout.contributor_ids, layout.holder_ids)] = 1
    for sender_id, skipped_ids in layout.skips.items():
        counts[sender_id, list(skipped_ids)] = 0
    np.fill_diagonal(counts, 0)
    return counts


class StockTable:
    """Measured stock less debits. Row `i` holds hospital i's report on its links to higher-numbered hospitals."""

    def __init__(self) -> None:
        self._stock_bytes = np.zeros((0, 0))
        self._rates = np.zeros((0, 0))
        self._decay_rates = np.zeros((0, 0))
        self._open_debits = np.zeros((0, 0))
        self._is_known = np.zeros((0, 0), dtype=bool)
        self._reported_at = np.zeros(0)
        self._stale_at = np.zeros(0)
        self._debited_at = -np.inf

    def _grow(self, size: int) -> None:
        extra = size - len(self._reported_at)
        if extra > 0:
            self._stock_bytes = np.pad(self._stock_bytes, (0, extra))
            self._rates = np.pad(self._rates, (0, extra))
            self._decay_rates = np.pad(self._decay_rates, (0, extra))
            self._open_debits = np.pad(self._open_debits, (0, extra))
            self._is_known = np.pad(self._is_known, (0, extra))
            self._reported_at = np.pad(self._reported_at, (0, extra), constant_values=-np.inf)
            self._stale_at = np.pad(self._stale_at, (0, extra), constant_values=-np.inf)

    def record_report(
        self, hospital_id: int, peer_ids: ArrayLike, stock_bytes: ArrayLike, rates: ArrayLike, now: float
    ) -> None:
        """Replace the hospital's row. A negative or non-finite value counts as zero."""
        peers = np.asarray(peer_ids, dtype=np.intp)
        values = np.array([stock_bytes, rates], dtype=np.float64)
        values[~(np.isfinite(values) & (values > 0))] = 0
        is_higher = peers > hospital_id
        peers, values = peers[is_higher], values[:, is_higher]
        self._grow(int(peers.max(initial=hospital_id)) + 1)

        # A report that arrives during a round may have been sampled before the round drew its key.
        stock = np.maximum(values[0] - self._open_debits[hospital_id, peers], 0)
        previous_at = self._reported_at[hospital_id]
        if previous_at <= self._debited_at:
            self._decay_rates[hospital_id] = 0
        elif now - previous_at >= MIN_DECAY_INTERVAL_S:
            loss = np.maximum(self._stock_bytes[hospital_id, peers] - stock, 0)
            self._decay_rates[hospital_id, peers] = loss / (now - previous_at)
        self._stock_bytes[hospital_id] = self._rates[hospital_id] = self._is_known[hospital_id] = 0
        self._stock_bytes[hospital_id, peers] = stock
        self._rates[hospital_id, peers] = values[1]
        self._is_known[hospital_id, peers] = True
        self._reported_at[hospital_id] = now
        self._stale_at[hospital_id] = now + MAX_REPORT_AGE_S

    def debit_round(self, layout: Layout, pad_bytes: int) -> None:
        """Debit both directions of every link that `layout` uses."""
        self._grow(max(layout.member_ids) + 1)
        counts = count_pads(layout, len(self._reported_at))
        self._open_debits = np.triu(counts + counts.T) * pad_bytes
        self._stock_bytes = np.maximum(self._stock_bytes - self._open_debits, 0)
        self._debited_at = np.inf

    def end_round(self, now: float) -> None:
        self._open_debits[:] = 0
        self._debited_at = now

    def expire_reports(self) -> None:
        self._stale_at[:] = -np.inf

    def select_reporting(self, hospital_ids: Indexes, now: float) -> Indexes:
        """Return those of the sorted `hospital_ids` whose report is fresh. The last one has no link to report."""
        self._grow(int(hospital_ids.max(initial=0)) + 1)
        is_fresh = self._stale_at[hospital_ids] >= now
        is_fresh[-1:] = True
        return hospital_ids[is_fresh]

    def build_network(
        self, hospital_ids: Indexes, is_ready: Mask, blocked_links: Collection[Link], now: float
    ) -> Network:
        """Return the links between `hospital_ids`, which `select_reporting` has returned for the same `now`."""
        ages = np.clip(now - self._reported_at, 0, MAX_REPORT_AGE_S)[:, None]
        stock = np.maximum(self._stock_bytes - self._decay_rates * (ages + DRAW_DELAY_S), 0)
        rates = self._rates.copy()
        for link in blocked_links:
            if max(link) < len(stock):
                stock[min(link), max(link)] = rates[min(link), max(link)] = 0
        stock, rates = stock[hospital_ids][:, hospital_ids], rates[hospital_ids][:, hospital_ids]
        return Network(hospital_ids, is_ready, stock + stock.T, rates + rates.T)

    def get_links(self, now: float) -> list[LinkStatus]:
        lower_ids, higher_ids = np.nonzero(self._is_known)
        columns = zip(
            zip(lower_ids.tolist(), higher_ids.tolist(), strict=True),
            self._stock_bytes[self._is_known].tolist(),
            self._rates[self._is_known].tolist(),
            (now - self._reported_at[lower_ids]).tolist(),
            strict=True,
        )
        return [LinkStatus(link, int(stock), rate, age_s) for link, stock, rate, age_s in columns]
