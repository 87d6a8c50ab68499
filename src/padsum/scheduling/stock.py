"""The leader's view of the key stock and rate of every link."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Mapping
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from padsum.errors import PadsumError
from padsum.masking.layout import Layout
from padsum.scheduling.buffers import BufferTable
from padsum.scheduling.capacity import INDEPENDENT_LINKS, SharedCapacity
from padsum.scheduling.decisions import Link, LinkStatus
from padsum.scheduling.group_stock import GroupTable
from padsum.scheduling.holder_memory import HolderMemory
from padsum.scheduling.network import Floats, Indexes, Mask, Network, list_pads
from padsum.scheduling.paced_usage import PacedUsage
from padsum.scheduling.prices import USAGE_DECAY_FACTOR
from padsum.scheduling.slow_links import LatencyTable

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
# Beside its size, a buffered pad takes at most this fraction of the required pad size, plus MAX_KEY_BYTES.
MAX_OVERHEAD_FRACTION = 1 / 64
# A buffered link's rate settles within this time of its first report, and of each doubling: both ends read their
# devices twice at DRAW_INTERVAL_S, and report.
RATE_SETTLING_S = 10.0


class LinkStock(NamedTuple):
    """One hospital's view of its links. The arrays have one element per requested link."""

    stock_bytes: Floats
    rates: Floats
    # The hospital's stored total.
    expired_bytes: int = 0
    # All links, requested or not, on which this end gets no key.
    failed_peer_ids: tuple[int, ...] = ()
    # The part of `stock_bytes` that only this end can send; only the peer can send the rest. NaN where both directions
    # share one pool, and None if they do on all links.
    outgoing_bytes: Floats | None = None
    # Of the key that this end has drawn ahead of the rounds: the total destroyed outside a pad, and what remains.
    discarded_bytes: int = 0
    buffered_bytes: int = 0
    # By group name: the usable key in the pools from which `stock_bytes` has yet to be drawn. Buffered key is in none.
    group_bytes: Mapping[str, float] = {}
    # The site's own cap on the key of all of its links together.
    draw_limit_bytes_per_s: float | None = None
    # By peer ID, requested or not: the time of a key server's replies, if it exceeds SLOW_LATENCY_S.
    latencies_s: Mapping[int, float] = {}
    # Where the link may generate more than `rates`.
    is_lower_bound: Mask | None = None


class _SavedLinks(msgspec.Struct, frozen=True, array_like=True):
    """`values` has three float32 rows: the peer IDs, the rates and the capacities."""

    hospital_id: int
    values: bytes


@dataclass
class _Reservation:
    # Direction (0: the lower ID sends) x lower hospital ID x higher hospital ID. The last row and the last column are
    # zero, and stand for all higher IDs.
    has_pad: Mask
    pad_bytes: float
    split_pad_bytes: float
    member_ids: Collection[int]
    group_bytes: Mapping[str, float]
    ended_at: float = math.inf

    def get_debits(self, hospital_ids: Indexes | int, peer_ids: Indexes, is_split: Mask | None) -> Floats:
        """Return the bytes by direction. `is_split` is None if no link is."""
        indexes = np.ravel_multi_index((hospital_ids, peer_ids), self.has_pad.shape[1:], mode="clip")
        pad_bytes = self.pad_bytes if is_split is None else np.where(is_split, self.split_pad_bytes, self.pad_bytes)
        return np.multiply(self.has_pad.reshape(2, -1).take(indexes, axis=1), pad_bytes, dtype=np.float64)


def _assign_debits(debits: Floats, is_split: Mask) -> Floats:
    """Convert debits by direction to debits by pool."""
    peer_debits = debits[1] * is_split
    return np.array([debits[0] + debits[1] - peer_debits, peer_debits])


class _ReportedLinks:
    """One hospital's links to higher-numbered peers.

    Row 0 of `pool_bytes` is what this hospital can send. Row 1 is what only the peer can send, on a link that
    `is_split`; otherwise both ends draw from row 0. The arrays may be views of _MergedLinks, so they change in place.
    """

    def __init__(self, peer_ids: Indexes) -> None:
        self.peer_ids = peer_ids
        self.reported_at = -math.inf
        self.pool_bytes = np.zeros((2, len(peer_ids)))
        self.is_split = np.zeros(len(peer_ids), np.bool_)
        self.rates = np.zeros(len(peer_ids))
        self.decay_rates = np.zeros(len(peer_ids))
        self.capacity_bytes = np.full(len(peer_ids), np.inf)
        self.peak_rates = np.zeros(len(peer_ids))
        self.is_lower_bound = np.zeros(len(peer_ids), np.bool_)
        self.rates_settle_at = -math.inf
        self.usages_s = np.zeros(len(peer_ids))
        # Whether `pool_bytes` is a measurement without debits, from which growth and decay can be derived.
        self.is_measured = False
        self._saturation_s = SATURATION_S
        self._baseline_at = np.zeros(len(peer_ids))
        self._baseline_bytes = np.zeros(len(peer_ids))

    @property
    def stock_bytes(self) -> Floats:
        stock_bytes: Floats = self.pool_bytes[0] + self.pool_bytes[1]
        return stock_bytes

    def record_report(
        self, values: Floats, is_split: Mask, debits: list[Floats], target_bytes: Floats | float, now: float
    ) -> None:
        """`values` has the rows of `pool_bytes`, then the rates.

        `debits` are those of the rounds that may have drawn their key before or after the sample. A hospital may stop
        buffering key above `target_bytes`, which has a row per direction, so a constant stock shows no capacity there.
        """
        pool_bytes, rates, self.is_split[:] = values[:2], values[2], is_split
        if debits:
            min_bytes = pool_bytes - _assign_debits(sum(debits[1:], debits[0]), is_split)
            pool_bytes = np.minimum(np.maximum(self.pool_bytes, min_bytes), pool_bytes)
        # A round needs both directions, so key that is left in one must not hide that the other has stopped growing.
        stock_bytes = total_bytes = pool_bytes[0] + pool_bytes[1]
        is_short = np.where(is_split, pool_bytes, total_bytes / 2) < target_bytes
        if is_split.any():
            lowest_bytes = np.where(is_short, pool_bytes, pool_bytes.max(axis=0)).min(axis=0)
            stock_bytes = np.where(is_split, 2 * lowest_bytes, total_bytes)
        if self.is_measured and not debits:
            self._measure_decay(total_bytes, now)
            self._measure_growth(stock_bytes, rates, is_short[0] | is_short[1], now)
        else:
            self.decay_rates[:], self._baseline_at[:], self._baseline_bytes[:] = 0, now, stock_bytes
        exceeds_capacity = stock_bytes > self.capacity_bytes * (1 + CAPACITY_TOLERANCE) + MAX_KEY_BYTES
        self.capacity_bytes[exceeds_capacity | (rates == 0)] = np.inf
        if exceeds_capacity.any():
            self._saturation_s = min(2 * self._saturation_s, MAX_SATURATION_S)
        if (is_split & ((rates > 2 * self.peak_rates) | math.isinf(self.reported_at))).any():
            self.rates_settle_at = now + RATE_SETTLING_S
        self.peak_rates = np.maximum(self.peak_rates, rates)
        self.pool_bytes[:], self.rates[:], self.reported_at, self.is_measured = pool_bytes, rates, now, not debits

    def _measure_decay(self, stock_bytes: Floats, now: float) -> None:
        if now - self.reported_at >= MIN_DECAY_INTERVAL_S:
            self.decay_rates[:] = np.maximum(self.stock_bytes - stock_bytes, 0) / (now - self.reported_at)

    def _measure_growth(self, stock_bytes: Floats, rates: Floats, is_short: Mask, now: float) -> None:
        elapsed_s = now - self._baseline_at
        has_grown = stock_bytes - self._baseline_bytes > MIN_GROWTH_FRACTION * rates * elapsed_s
        has_grown |= (rates == 0) | ~is_short
        is_full = ~has_grown & (rates * (elapsed_s - self._saturation_s) > MAX_KEY_BYTES)
        self.capacity_bytes[is_full] = stock_bytes[is_full]
        is_decided = has_grown | is_full
        self._baseline_at[is_decided], self._baseline_bytes[is_decided] = now, stock_bytes[is_decided]


class _MergedLinks:
    """The links of all `reports` in common arrays, so that a plan needs no NumPy call per hospital."""

    def __init__(self, reports: Mapping[int, _ReportedLinks]) -> None:
        self.reports = dict(reports)
        self.link_counts = np.array([len(links.peer_ids) for links in reports.values()], np.intp)
        self.hospital_ids = np.repeat(np.fromiter(reports, np.intp), self.link_counts)
        self.peer_ids, self.is_split = self._merge_arrays("peer_ids"), self._merge_arrays("is_split")
        self.pool_bytes, self.capacity_bytes = self._merge_arrays("pool_bytes"), self._merge_arrays("capacity_bytes")
        self.rates, self.decay_rates = self._merge_arrays("rates"), self._merge_arrays("decay_rates")
        self.usages_s = self._merge_arrays("usages_s")

    def subtract_pads(self, reservation: _Reservation) -> None:
        debits = reservation.get_debits(self.hospital_ids, self.peer_ids, self.is_split)
        np.maximum(self.pool_bytes - _assign_debits(debits, self.is_split), 0, out=self.pool_bytes)
        self.usages_s *= USAGE_DECAY_FACTOR
        self.usages_s += np.divide(debits[0] + debits[1], self.rates, out=0 * self.rates, where=self.rates > 0)
        for hospital_id in self.reports.keys() & reservation.member_ids:
            self.reports[hospital_id].is_measured = False

    def _merge_arrays(self, name: str) -> NDArray[Any]:
        """Concatenate the reports' arrays `name`, and replace each by its view of the result."""
        parts = self.reports.values() or [_ReportedLinks(np.zeros(0, np.intp))]
        merged: NDArray[Any] = np.concatenate([getattr(links, name) for links in parts], axis=-1)
        for links, view in zip(parts, np.split(merged, self.link_counts.cumsum()[:-1], axis=-1), strict=True):
            setattr(links, name, view)
        return merged


class StockTable:
    """Measured stock less reservations. Size is linear in the links.

    The lower-numbered end reports a link's stock. A link that has failed at either end has no stock and no rate.
    """

    def __init__(self, capacity: SharedCapacity = INDEPENDENT_LINKS) -> None:
        self.groups = GroupTable(capacity)
        self.buffers = BufferTable()
        self.latencies = LatencyTable()
        self.paced_usage = PacedUsage()
        self.holder_memory = HolderMemory()
        self._links_by_reporter: dict[int, _ReportedLinks] = {}
        self._merged_links = _MergedLinks({})
        self._reported_at: dict[int, float] = {}
        self._failed_peer_ids: dict[int, Indexes] = {}
        self._reservations: dict[int, _Reservation] = {}
        # By hospital ID: the rounds that may draw on its links after its last report's sample.
        self._undrawn_round_ids: defaultdict[int, set[int]] = defaultdict(set)
        # By hospital ID: since when its reports have omitted a round that ended long ago.
        self._lagging_since: dict[int, float] = {}
        self.max_report_age_s = 0.0

    def record_draws(self, hospital_id: int, round_ids: Collection[int]) -> None:
        """The hospital's next reports are sampled after these rounds have drawn their key."""
        self._undrawn_round_ids[hospital_id].difference_update(round_ids)

    def start_session(self, hospital_id: int) -> None:
        """A session's reports are sampled after its start, and so after all rounds that have ended."""
        active_ids = {key for key, reservation in self._reservations.items() if reservation.ended_at == math.inf}
        self._undrawn_round_ids[hospital_id] &= active_ids
        self._lagging_since.pop(hospital_id, None)

    def record_report(
        self,
        hospital_id: int,
        peer_ids: ArrayLike,
        stock: LinkStock,
        now: float,
        max_age_s: float,
        required_bytes: int,
    ) -> None:
        """Replace the hospital's links. A negative or non-finite value counts as zero."""
        self._failed_peer_ids.pop(hospital_id, None)
        self.add_failed_links(hospital_id, stock.failed_peer_ids)
        self.latencies.set_latencies(hospital_id, stock.latencies_s)
        self._expire_undrawn_rounds(hospital_id, now)
        undrawn_ids = self._undrawn_round_ids[hospital_id]
        if not undrawn_ids <= self._reservations.keys():
            return  # The sample may precede a round that ended long ago.
        self._reported_at[hospital_id], self.max_report_age_s = now, max_age_s
        self.groups.set_draw_limit(hospital_id, stock.draw_limit_bytes_per_s)
        if stock.group_bytes:
            # A hospital does not learn when a round without it has drawn from a trunk.
            group_debits = [
                item.group_bytes
                for key, item in self._reservations.items()
                if key in undrawn_ids or hospital_id not in item.member_ids
            ]
            self.groups.record_report(hospital_id, stock.group_bytes, group_debits, now)
        elif stock.buffered_bytes:
            self.groups.forget_pools(hospital_id, now - max_age_s)
        peers = np.asarray(peer_ids, dtype=np.intp)
        if not len(peers) or not (is_higher := peers > hospital_id).any():
            self._links_by_reporter.pop(hospital_id, None)
            return
        outgoing_bytes = np.full(len(peers), np.nan) if stock.outgoing_bytes is None else stock.outgoing_bytes
        values = np.array([outgoing_bytes, stock.stock_bytes, stock.rates], dtype=np.float64)[:, is_higher]
        peers, is_split = peers[is_higher], ~np.isnan(values[0])
        values[~(np.isfinite(values) & (values > 0))] = 0
        values[0] = np.where(is_split, np.minimum(values[0], values[1]), values[1])
        values[1] -= values[0]
        links = self._links_by_reporter.get(hospital_id)
        if links is None or not np.array_equal(links.peer_ids, peers):
            links = self._links_by_reporter[hospital_id] = _ReportedLinks(peers)
        split_mask = is_split if is_split.any() else None
        debits = [self._reservations[key].get_debits(hospital_id, peers, split_mask) for key in sorted(undrawn_ids)]
        target_bytes: Floats | float = required_bytes / 2
        if split_mask is not None and (buffered_bytes := self.buffers.get_targets(hospital_id, peers)) is not None:
            target_bytes = np.where(is_split, buffered_bytes, target_bytes)
        if self.groups.has_groups:
            # A link in a group also stops growing while other links take the group's key, or while no round needs it.
            target_bytes = np.where(np.isfinite(self.groups.get_lowest_rates(hospital_id, peers)), 0.0, target_bytes)
        links.record_report(values, is_split, debits, target_bytes, now)
        links.is_lower_bound[:] = stock.is_lower_bound is not None and stock.is_lower_bound[is_higher]

    def _expire_undrawn_rounds(self, hospital_id: int, now: float) -> None:
        """Delayed reports arrive in a burst. A hospital whose later ones still omit a round has missed its end."""
        undrawn_ids, ended_before = self._undrawn_round_ids[hospital_id], now - self.max_report_age_s
        overdue_ids = {
            key
            for key in undrawn_ids
            if key not in self._reservations or self._reservations[key].ended_at < ended_before
        }
        if overdue_ids and self._lagging_since.setdefault(hospital_id, now) >= ended_before:
            return
        undrawn_ids -= overdue_ids
        self._lagging_since.pop(hospital_id, None)

    def add_failed_links(self, hospital_id: int, peer_ids: Collection[int]) -> None:
        """Count the links as failed until the hospital's next report."""
        if peer_ids:
            known_ids = self._failed_peer_ids.get(hospital_id, np.zeros(0, np.intp))
            self._failed_peer_ids[hospital_id] = np.union1d(known_ids, np.fromiter(peer_ids, np.intp))

    def reserve_round(self, round_id: int, layout: Layout, pad_bytes: int, required_pad_bytes: int = 0) -> float:
        """Debit every link that `layout` uses. Return the time in which all links together generate that much key.

        The stock of a split link lacks the overhead of the largest required pads. Smaller pads have relatively more.
        """
        sender_ids, recipient_ids = list_pads(layout)
        lower_ids, higher_ids = np.minimum(sender_ids, recipient_ids), np.maximum(sender_ids, recipient_ids)
        has_pad = np.zeros((2, lower_ids.max() + 2, higher_ids.max() + 2), np.bool_)
        has_pad[(sender_ids > recipient_ids).astype(np.intp), lower_ids, higher_ids] = True
        required_pad_bytes = max(required_pad_bytes, self.buffers.max_pad_bytes)
        max_drawn_bytes = pad_bytes + MAX_KEY_BYTES + min(MAX_OVERHEAD_FRACTION * required_pad_bytes, pad_bytes)
        split_pad_bytes = max(pad_bytes, min(max_drawn_bytes, required_pad_bytes))
        group_bytes = self.groups.subtract_pads(lower_ids, higher_ids, pad_bytes)
        reservation = _Reservation(has_pad, float(pad_bytes), float(split_pad_bytes), layout.member_ids, group_bytes)
        self._reservations[round_id] = reservation
        (links := self._merge_links()).subtract_pads(reservation)
        for hospital_id in layout.member_ids:
            self._undrawn_round_ids[hospital_id].add(round_id)
        total_rate = float(links.rates.sum())
        return len(sender_ids) * pad_bytes / total_rate if total_rate else 0.0

    def get_group_debits(self, round_id: int) -> Mapping[str, float]:
        return self._reservations[round_id].group_bytes

    def end_round(self, round_id: int, now: float) -> None:
        """The reservation remains for reports that are still in transit."""
        self._reservations[round_id].ended_at = now
        self.holder_memory.remove_round(round_id)
        self._reservations = {
            key: item for key, item in self._reservations.items() if now < item.ended_at + self.max_report_age_s
        }

    def remove_hospitals(self, hospital_ids: Collection[int]) -> None:
        for hospital_id in hospital_ids:
            self._links_by_reporter.pop(hospital_id, None)
            self._failed_peer_ids.pop(hospital_id, None)
            self._undrawn_round_ids.pop(hospital_id, None)
            self.groups.set_draw_limit(hospital_id, None)
            self.latencies.set_latencies(hospital_id, {})
            self.buffers.remove_target(hospital_id)

    def select_reporting(self, hospital_ids: Collection[int], now: float, since: float = -math.inf) -> list[int]:
        """Return, sorted, the hospitals whose report is fresh and arrived at `since` or later.

        The highest-numbered one has no link to report.
        """
        ordered_ids, oldest_at = sorted(hospital_ids), max(now - self.max_report_age_s, since)
        return [i for i in ordered_ids[:-1] if self._reported_at.get(i, -math.inf) >= oldest_at] + ordered_ids[-1:]

    def count_hubs(self, hospital_ids: list[int]) -> int:
        """Return how many of the sorted `hospital_ids` are hubs. The last one reports no link, even as a hub."""
        hub_count = max((row for row, i in enumerate(hospital_ids) if i in self._links_by_reporter), default=-1) + 1
        return hub_count + (hub_count == len(hospital_ids) - 1)

    def build_network(
        self,
        hospital_ids: list[int],
        ready_ids: Collection[int],
        blocked_links: Collection[Link],
        now: float,
        job: Hashable = None,
    ) -> Network:
        """Return the links between the sorted `hospital_ids`, as the planner of `job` sees them."""
        count, hub_count = len(hospital_ids), self.count_hubs(hospital_ids)
        # Links to other hospitals go to an extra column, which is then dropped.
        positions = np.full(max(hospital_ids, default=0) + 2, count)
        positions[hospital_ids] = np.arange(count)
        values = self._fill_matrices(positions, (hub_count, count), now)
        has_split_link = len(values) > 5
        ends = np.concatenate([np.array(list(blocked_links), np.intp).reshape(-1, 2), self._list_failed_links()])
        rows, columns = np.sort(positions.take(ends, mode="clip"), axis=1).T
        rows, columns = rows[rows < hub_count], columns[rows < hub_count]
        values[:3, rows, columns] = values[5:, rows, columns] = 0
        matrices = values[:, :, :count].transpose(0, 2, 1).copy()
        values[6:] *= -1
        matrices[:, :hub_count] += values[:, :, :hub_count]
        is_ready = np.isin(hospital_ids, list(ready_ids))
        network = Network(
            np.array(hospital_ids, np.intp), is_ready, matrices[0], matrices[1], matrices[2], matrices[3] > 0
        )
        network = self.groups.add_groups(replace(network, usages_s=matrices[4]), job)
        return replace(network, is_split=matrices[5] > 0, imbalance_bytes=matrices[6]) if has_split_link else network

    def _merge_links(self) -> _MergedLinks:
        if self._merged_links.reports != self._links_by_reporter:
            self._merged_links = _MergedLinks(self._links_by_reporter)
        return self._merged_links

    def _fill_matrices(self, positions: Indexes, shape: tuple[int, int], now: float) -> Floats:
        """Return stock, rate, capacity, whether a link is reported, and its usage. `positions` is by hospital ID.

        If any link is split, two more matrices say which, and hold the imbalance.
        """
        (row_count, column_count), links = shape, self._merge_links()
        rows, columns = positions.take(links.hospital_ids, mode="clip"), positions.take(links.peer_ids, mode="clip")
        known = np.flatnonzero((rows < row_count) & (columns < column_count))
        ages_s = [min(now - item.reported_at, self.max_report_age_s) + DRAW_DELAY_S for item in links.reports.values()]
        decayed_bytes = (links.decay_rates * np.repeat(ages_s, links.link_counts))[known]
        pools = np.maximum(links.pool_bytes.take(known, axis=1) - decayed_bytes, 0)
        layers = [pools[0] + pools[1], links.rates[known], links.capacity_bytes[known], 1.0, links.usages_s[known]]
        if (is_split := links.is_split[known]).any():
            layers += [is_split, (pools[1] - pools[0]) * is_split]
        values = np.zeros((len(layers), row_count, column_count + 1))
        indexes = rows[known] * (column_count + 1) + columns[known]
        for matrix, layer in zip(values, layers, strict=True):
            matrix.reshape(-1)[indexes] = layer
        return values

    def get_peak_rates(self, hospital_ids: list[int], hub_count: int) -> Floats | None:
        """Return the highest reported rate from each of the sorted `hospital_ids` to each hub, or None without any.

        No outage lowers them: a link that has yet to report a rate counts with the median of the others. A buffered
        link in a group counts with the group's rate, which it will report.
        """
        rates = self._collect_values(hospital_ids, hub_count, lambda links: links.peak_rates)
        if not rates.any():
            return None
        ids = np.array(hospital_ids)
        group_rates = np.column_stack([self.groups.get_lowest_rates(key, ids) for key in hospital_ids[:hub_count]])
        is_grouped = self.select_split_links(hospital_ids, hub_count) & np.isfinite(group_rates)
        return np.where(rates > 0, rates, np.where(is_grouped, group_rates, np.median(rates[rates > 0])))

    def select_lower_bounds(self, hospital_ids: list[int], hub_count: int) -> Mask:
        """Return where `get_peak_rates` has only a lower bound. A link without a rate is like most of the others."""
        has_rate = self._collect_values(hospital_ids, hub_count, lambda links: links.peak_rates) > 0
        is_bound = has_rate & (self._collect_values(hospital_ids, hub_count, lambda links: links.is_lower_bound) > 0)
        return np.where(has_rate, is_bound, 2 * is_bound.sum() >= max(has_rate.sum(), 1))

    def get_settling_time(self) -> float:
        """Return the time until which the rates of buffered links may be first estimates, or yet to appear."""
        return max((links.rates_settle_at for links in self._links_by_reporter.values()), default=-math.inf)

    def select_split_links(self, hospital_ids: list[int], hub_count: int) -> Mask:
        return self._collect_values(hospital_ids, hub_count, lambda links: links.is_split) > 0

    def select_dead_links(self, hospital_ids: list[int], hub_count: int) -> Mask:
        """Return the reported links that have no stock, and have never had a rate."""
        return (
            self._collect_values(hospital_ids, hub_count, lambda links: links.peak_rates + links.stock_bytes == 0) > 0
        )

    def _collect_values(
        self, hospital_ids: list[int], hub_count: int, get_values: Callable[[_ReportedLinks], NDArray[Any]]
    ) -> Floats:
        values, ids = np.zeros((len(hospital_ids), hub_count)), np.array(hospital_ids)
        for column, hub_id in enumerate(hospital_ids[:hub_count]):
            if links := self._links_by_reporter.get(hub_id):
                rows = np.searchsorted(ids, links.peer_ids)
                is_known = ids.take(rows, mode="clip") == links.peer_ids
                values[rows[is_known], column] = get_values(links)[is_known]
        values[:hub_count] += values[:hub_count].T.copy()
        return values

    def export_state(self) -> bytes:
        """Return what a successor cannot learn from the first reports: the links of hospitals that have a full one."""
        return msgspec.msgpack.encode(
            [
                _SavedLinks(hospital_id, np.array([links.peer_ids, links.rates, links.capacity_bytes], "<f4").tobytes())
                for hospital_id, links in self._links_by_reporter.items()
                if np.isfinite(links.capacity_bytes).any()
            ]
        )

    def import_state(self, data: bytes, now: float) -> None:
        """Add the links that have no report yet. They have no stock, and no hospital counts as reporting."""
        try:
            saved_links = msgspec.msgpack.decode(data, type=list[_SavedLinks])
            rows = {saved.hospital_id: np.frombuffer(saved.values, "<f4").reshape(3, -1) for saved in saved_links}
        except (msgspec.DecodeError, ValueError) as error:
            raise PadsumError(f"the exported stock table is malformed: {error}") from None
        for hospital_id in rows.keys() - self._links_by_reporter.keys():
            peer_ids, rates, capacity_bytes = rows[hospital_id].astype(np.float64)
            links = self._links_by_reporter[hospital_id] = _ReportedLinks(peer_ids.astype(np.intp))
            links.rates, links.capacity_bytes, links.reported_at = rates, capacity_bytes, now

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
