"""The leader's view of the key stock and rate of every link."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from padsum.masking.layout import Layout
from padsum.scheduling.decisions import Link, LinkStatus
from padsum.scheduling.network import Floats, Indexes, Network, list_pads

# A shrinking pool is discounted for the report's age plus this time, within which the round draws its key.
DRAW_DELAY_S = 1.0
MIN_DECAY_INTERVAL_S = 0.2
# A link is full if it has grown at less than MIN_GROWTH_FRACTION of its rate for SATURATION_S, plus the time in which
# that rate generates MAX_KEY_BYTES. A device that delivers key in rarer steps gets longer once that has been seen.
MIN_GROWTH_FRACTION = 0.25
SATURATION_S = 10.0
MAX_SATURATION_S = 160.0
MAX_KEY_BYTES = 1024
CAPACITY_TOLERANCE = 0.1


class LinkStock(NamedTuple):
    """One hospital's view of its links. The arrays have one element per requested link."""

    stock_bytes: Floats
    rates: Floats
    # The total since the hospital's start.
    expired_bytes: int = 0
    # All links, requested or not, on which this end gets no key.
    failed_peer_ids: tuple[int, ...] = ()
    # The part of `stock_bytes` that only this end can send; only the peer can send the rest. NaN where both directions
    # share one pool, and None if they do on all links.
    outgoing_bytes: Floats | None = None


@dataclass
class _Reservation:
    pad_counts: NDArray[np.uint8]  # lower hospital ID x higher hospital ID
    pad_bytes: float
    ended_at: float = math.inf

    def get_debits(self, hospital_id: int, peer_ids: Indexes) -> Floats:
        """The last row and the last column of `pad_counts` are zero, and stand for all higher IDs."""
        row = self.pad_counts[min(hospital_id, len(self.pad_counts) - 1)]
        debits: Floats = row.take(peer_ids, mode="clip") * self.pad_bytes
        return debits


class _ReportedLinks:
    """One hospital's links to higher-numbered peers."""

    def __init__(self, peer_ids: Indexes) -> None:
        self.peer_ids = peer_ids
        self.reported_at = -math.inf
        self.stock_bytes = np.zeros(len(peer_ids))
        self.rates = np.zeros(len(peer_ids))
        self.decay_rates = np.zeros(len(peer_ids))
        self.capacity_bytes = np.full(len(peer_ids), np.inf)
        # Whether `stock_bytes` is a measurement without debits, from which growth and decay can be derived.
        self._is_measured = False
        self._saturation_s = SATURATION_S
        self._baseline_at = np.zeros(len(peer_ids))
        self._baseline_bytes = np.zeros(len(peer_ids))

    def subtract_debits(self, debits: Floats) -> None:
        self.stock_bytes = np.maximum(self.stock_bytes - debits, 0)
        self._is_measured = False

    def record_report(
        self, stock_bytes: Floats, rates: Floats, debits: list[Floats], required_bytes: int, now: float
    ) -> None:
        """`debits` are those of the rounds that may have drawn their key before or after the sample.

        A hospital may stop buffering key above `required_bytes`, so a constant stock shows no capacity there.
        """
        if debits:
            stock_bytes = np.clip(self.stock_bytes, stock_bytes - sum(debits), stock_bytes)
        if self._is_measured and not debits:
            if now - self.reported_at >= MIN_DECAY_INTERVAL_S:
                self.decay_rates = np.maximum(self.stock_bytes - stock_bytes, 0) / (now - self.reported_at)
            elapsed_s = now - self._baseline_at
            has_grown = stock_bytes - self._baseline_bytes > MIN_GROWTH_FRACTION * rates * elapsed_s
            has_grown |= (rates == 0) | (stock_bytes >= required_bytes)
            is_full = ~has_grown & (rates * (elapsed_s - self._saturation_s) > MAX_KEY_BYTES)
            self.capacity_bytes[is_full] = stock_bytes[is_full]
            is_decided = has_grown | is_full
            self._baseline_at[is_decided], self._baseline_bytes[is_decided] = now, stock_bytes[is_decided]
        else:
            self.decay_rates[:], self._baseline_at[:], self._baseline_bytes[:] = 0, now, stock_bytes
        exceeds_capacity = stock_bytes > self.capacity_bytes * (1 + CAPACITY_TOLERANCE) + MAX_KEY_BYTES
        self.capacity_bytes[exceeds_capacity | (rates == 0)] = np.inf
        if exceeds_capacity.any():
            self._saturation_s = min(2 * self._saturation_s, MAX_SATURATION_S)
        self.stock_bytes, self.rates, self.reported_at, self._is_measured = stock_bytes, rates, now, not debits


class StockTable:
    """Measured stock less reservations. Size is linear in the links.

    The lower-numbered end reports a link's stock. A link that has failed at either end has no stock and no rate.
    """

    def __init__(self) -> None:
        self._links_by_reporter: dict[int, _ReportedLinks] = {}
        self._reported_at: dict[int, float] = {}
        self._failed_peer_ids: dict[int, Indexes] = {}
        self._reservations: dict[int, _Reservation] = {}
        self._pruned_round_id = -1
        self._max_report_age_s = 0.0

    def record_report(
        self,
        hospital_id: int,
        peer_ids: ArrayLike,
        stock: LinkStock,
        now: float,
        drawn_round_id: int,
        max_age_s: float,
        required_bytes: int,
    ) -> None:
        """Replace the hospital's links. A negative or non-finite value counts as zero."""
        self._failed_peer_ids.pop(hospital_id, None)
        self.add_failed_links(hospital_id, stock.failed_peer_ids)
        if drawn_round_id < self._pruned_round_id:
            return
        self._reported_at[hospital_id], self._max_report_age_s = now, max_age_s
        peers = np.asarray(peer_ids, dtype=np.intp)
        is_higher = peers > hospital_id
        if not is_higher.any():
            self._links_by_reporter.pop(hospital_id, None)
            return
        peers, values = peers[is_higher], np.array([stock.stock_bytes, stock.rates], dtype=np.float64)[:, is_higher]
        values[~(np.isfinite(values) & (values > 0))] = 0
        links = self._links_by_reporter.get(hospital_id)
        if links is None or not np.array_equal(links.peer_ids, peers):
            links = self._links_by_reporter[hospital_id] = _ReportedLinks(peers)
        debits = [
            reservation.get_debits(hospital_id, peers)
            for round_id, reservation in self._reservations.items()
            if round_id > drawn_round_id
        ]
        links.record_report(values[0], values[1], debits, required_bytes, now)

    def add_failed_links(self, hospital_id: int, peer_ids: Collection[int]) -> None:
        """Count the links as failed until the hospital's next report."""
        if peer_ids:
            known_ids = self._failed_peer_ids.get(hospital_id, np.zeros(0, np.intp))
            self._failed_peer_ids[hospital_id] = np.union1d(known_ids, np.fromiter(peer_ids, np.intp))

    def reserve_round(self, round_id: int, layout: Layout, pad_bytes: int) -> float:
        """Debit every link that `layout` uses. Return the time in which all links together generate that much key."""
        sender_ids, recipient_ids = list_pads(layout)
        lower_ids, higher_ids = np.minimum(sender_ids, recipient_ids), np.maximum(sender_ids, recipient_ids)
        shape = lower_ids.max() + 2, higher_ids.max() + 2
        pad_counts = np.bincount(lower_ids * shape[1] + higher_ids, minlength=math.prod(shape)).astype(np.uint8)
        reservation = self._reservations[round_id] = _Reservation(pad_counts.reshape(shape), float(pad_bytes))
        for hospital_id, links in self._links_by_reporter.items():
            links.subtract_debits(reservation.get_debits(hospital_id, links.peer_ids))
        total_rate = sum(float(links.rates.sum()) for links in self._links_by_reporter.values())
        return len(sender_ids) * pad_bytes / total_rate if total_rate else 0.0

    def end_round(self, round_id: int, now: float) -> None:
        """The reservation remains for reports that are still in transit."""
        self._reservations[round_id].ended_at = now
        for earlier_id, reservation in sorted(self._reservations.items()):
            if now < reservation.ended_at + self._max_report_age_s:
                break
            del self._reservations[earlier_id]
            self._pruned_round_id = earlier_id

    def remove_hospitals(self, hospital_ids: Collection[int]) -> None:
        for hospital_id in hospital_ids:
            self._links_by_reporter.pop(hospital_id, None)
            self._failed_peer_ids.pop(hospital_id, None)

    def expire_reports(self) -> None:
        self._reported_at.clear()

    def select_reporting(self, hospital_ids: Collection[int], now: float) -> list[int]:
        """Return, sorted, the hospitals whose report is fresh. The highest-numbered one has no link to report."""
        ordered_ids, oldest_at = sorted(hospital_ids), now - self._max_report_age_s
        return [i for i in ordered_ids[:-1] if self._reported_at.get(i, -math.inf) >= oldest_at] + ordered_ids[-1:]

    def build_network(
        self, hospital_ids: list[int], ready_ids: Collection[int], blocked_links: Collection[Link], now: float
    ) -> Network:
        """Return the links between the sorted `hospital_ids`."""
        count = len(hospital_ids)
        reports = {row: links for row, i in enumerate(hospital_ids) if (links := self._links_by_reporter.get(i))}
        hub_count = max(reports, default=-1) + 1
        hub_count += hub_count == count - 1
        # Links to other hospitals go to an extra column, which is then dropped.
        positions = np.full(max(hospital_ids, default=0) + 2, count)
        positions[hospital_ids] = np.arange(count)
        values = np.zeros((4, hub_count, count + 1))
        for row, links in reports.items():
            loss = links.decay_rates * (min(now - links.reported_at, self._max_report_age_s) + DRAW_DELAY_S)
            columns = positions.take(links.peer_ids, mode="clip")
            values[3, row, columns] = 1
            values[:3, row, columns] = np.maximum(links.stock_bytes - loss, 0), links.rates, links.capacity_bytes
        ends = np.concatenate([np.array(list(blocked_links), np.intp).reshape(-1, 2), self._list_failed_links()])
        rows, columns = np.sort(positions.take(ends, mode="clip"), axis=1).T
        values[:3, rows[rows < hub_count], columns[rows < hub_count]] = 0
        matrices = values[:, :, :count].transpose(0, 2, 1).copy()
        matrices[:, :hub_count] += values[:, :, :hub_count]
        stock_bytes, rates, capacity_bytes, report_counts = matrices
        is_ready = np.isin(hospital_ids, list(ready_ids))
        return Network(np.array(hospital_ids, np.intp), is_ready, stock_bytes, rates, capacity_bytes, report_counts > 0)

    def _list_failed_links(self) -> Indexes:
        """Return one row of two hospital IDs per link and end that reports it."""
        peer_ids = list(self._failed_peer_ids.values())
        reporter_ids = np.repeat(np.fromiter(self._failed_peer_ids, np.intp), list(map(len, peer_ids)))
        return np.column_stack([reporter_ids, np.concatenate([np.zeros(0, np.intp), *peer_ids])])

    def get_links(self, now: float) -> list[LinkStatus]:
        return [
            LinkStatus((hospital_id, peer_id), int(stock_bytes), rate, now - links.reported_at)
            for hospital_id, links in sorted(self._links_by_reporter.items())
            for peer_id, stock_bytes, rate in zip(
                links.peer_ids.tolist(), links.stock_bytes.tolist(), links.rates.tolist(), strict=True
            )
        ]
