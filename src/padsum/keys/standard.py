"""The links of one device that offers only the three calls of ETSI GS QKD 014.

A device is too slow, and its store too small, to deliver a pad during a round. Background tasks therefore move its key
into each link's buffers, and rounds use only those (journal/decisions/key-buffering.md).
"""

import math
from collections import deque
from collections.abc import Collection, Mapping, Sequence

import numpy as np

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.keys.admission import KeyAdmission
from padsum.keys.device import DeviceApi, get_call_path
from padsum.keys.device_peer import PAD_MARGIN_FACTOR, DevicePeer, share_draw_limit
from padsum.keys.endpoint import MAX_CONNECTIONS, Endpoint, is_task_running
from padsum.keys.health import MIN_BIAS_TEST_BYTES, HealthTests
from padsum.keys.link import MAC_KEY_BYTES, BufferedLink, UnhealthyKeyError
from padsum.keys.refill import Refiller
from padsum.keys.repeat_guard import RepeatGuard
from padsum.keys.seen_ids import SeenKeyIds
from padsum.keys.source import Demand, Stock
from padsum.keys.totals import KeyTotals
from padsum.masking.pad import Pad
from padsum.protocol.key_messages import KeyProblemCause

# The period of the background work and the messages of a link that is not busy.
IDLE_POLL_INTERVAL_S = 0.4
# A link without a pad counts as failed once a refill has got no key, or an offer no receipt, for this long.
SUPPLY_TIMEOUT_S = 5.0
# A process that was paused gets its draw limit for no more than this time.
MAX_POLL_GAP_S = 1.0
UNDECLARED_POOL_TEXT = (
    "the key that these links report is taken by other links, so plans count it several times; declare "
    "key.site_bytes_per_s or a [[key.trunk]]"
)


class StandardSource:
    """Every key counts as `max_key_age_s` old at its request."""

    def __init__(
        self,
        hospital_id: int,
        endpoint: Endpoint,
        device: KeyDevice,
        demand: Demand,
        health_tests: HealthTests,
        seen_ids: SeenKeyIds,
        guard: RepeatGuard,
        totals: KeyTotals,
    ) -> None:
        self.endpoint = endpoint
        # Whether a link is filling an empty buffer, for which rounds may be waiting.
        self.is_filling = False
        # The links that the last `start_due_tasks` has looked at.
        self.polled_peers: list[DevicePeer] = []
        self._hospital_id = hospital_id
        self._problems = endpoint.problems
        self._api = DeviceApi(endpoint, {})
        self._device = device
        self._demand = demand
        self._totals = totals
        self._peers: dict[int, DevicePeer] = {}
        self._busy_peers: set[DevicePeer] = set()
        self._admission = KeyAdmission(device, self._peers, self._problems, health_tests, seen_ids, guard)
        self._refiller = Refiller(endpoint, device, self._api, self._admission, totals)
        self.call_turns = self._refiller.call_turns
        self._generating_count = 0
        self._polled_at = get_monotonic_time()
        self._undeclared_ids: set[int] = set()

    @property
    def latency_s(self) -> float:
        return 0.0

    def set_peers(self, sae_ids: Mapping[int, str]) -> dict[int, BufferedLink]:
        """Return the links to the peers in `sae_ids`, and destroy the key of all others."""
        self._api.sae_ids = sae_ids
        for peer_id in self._peers.keys() - sae_ids.keys():
            peer = self._peers.pop(peer_id)
            peer.link.destroy_keys()
            for task in filter(None, (peer.draw_task, peer.fetch_task)):
                task.cancel()
        for peer_id in sae_ids:
            if peer_id not in self._peers:
                link = BufferedLink(self._hospital_id, peer_id, self._device.remaining_lifetime_s, MIN_BIAS_TEST_BYTES)
                self._peers[peer_id] = DevicePeer(peer_id, link, self._demand)
        self._busy_peers = set(self._peers.values())
        if sae_ids:
            self.endpoint.probe_paths = deque(get_call_path(sae_id, "status") for sae_id in sae_ids.values())
        self._api.concurrency = -(-MAX_CONNECTIONS // max(2 * len(self._peers), 1))
        return {peer_id: peer.link for peer_id, peer in self._peers.items()}

    async def draw_pads(
        self,
        round_id: int,
        peer_ids: Sequence[int],
        size_bytes: int,
        min_lifetime_s: float,
        void_after_s: float,
        plan_hash: bytes,
        min_timeout_s: float,
    ) -> dict[int, Pad]:
        now, pads = get_monotonic_time(), {}
        used_ids = set(peer_ids)
        for peer in self._peers.values():
            # The planner finds a link's surplus only in its buffer, so that follows the rounds that skip the link too.
            if peer.peer_id in used_ids or peer.serves_any_plan:
                peer.recent_pads.append((now, peer.link.get_drawn_bytes(size_bytes)))
        for peer in filter(None, map(self._peers.get, peer_ids)):
            try:
                if (pad := peer.link.draw_pad(round_id, size_bytes, min_lifetime_s, void_after_s, now)) is not None:
                    pads[peer.peer_id] = pad
                    self._problems.clear_problem(KeyProblemCause.HEALTH_TEST, peer.peer_id, "pad")
            except UnhealthyKeyError as error:
                self._admission.quarantine_link(peer, "pad", str(error))
        self._totals.unused_bytes -= size_bytes * len(pads)
        return pads

    async def fetch_pads(
        self, round_id: int, references: Mapping[int, bytes], size_bytes: int, min_timeout_s: float
    ) -> dict[int, Pad]:
        return {
            peer.peer_id: pad
            for peer in filter(None, map(self._peers.get, references))
            if (pad := peer.link.fetch_pad(references[peer.peer_id], size_bytes)) is not None
        }

    def void_round(self, round_id: int, unfetched_references: Mapping[int, bytes]) -> None:
        for peer_id, peer in self._peers.items():
            peer.link.void_round(round_id, unfetched_references.get(peer_id, b""))

    async def get_stock(self, peer_ids: Sequence[int], min_lifetime_s: float) -> Stock:
        """Report buffered key only, less the overhead of the largest pads. The leader debits that of smaller ones."""
        now = get_monotonic_time()
        pool_bytes, rates = np.zeros((len(peer_ids), 2), np.int64), np.zeros(len(peer_ids))
        usable_fractions = np.ones(len(peer_ids))
        for index, peer_id in enumerate(peer_ids):
            if (peer := self._peers.get(peer_id)) is not None and not peer.link.is_peer_silent(now):
                link, demand = peer.link, peer.demand
                pool_bytes[index], rates[index] = link.get_stock_bytes(min_lifetime_s, now), link.get_total_rate()
                if link.is_peer_state_stale:
                    pool_bytes[index, 1] = 0
                if pad_bytes := demand.max_pad_bytes:
                    usable_fractions[index] = pad_bytes / (pad_bytes + peer.get_overhead_bytes(pad_bytes))
        pool_bytes[pool_bytes < MIN_BIAS_TEST_BYTES] = 0
        pool_bytes = np.minimum(pool_bytes - MAC_KEY_BYTES, pool_bytes * usable_fractions[:, None]).astype(np.int64)
        pool_bytes = np.maximum(pool_bytes, 0)
        is_lower_bound = np.array([key in self._peers and _has_hidden_rate(self._peers[key]) for key in peer_ids], bool)
        outgoing_bytes = pool_bytes[:, 0].astype(np.float64)
        return Stock(pool_bytes.sum(axis=1), rates, outgoing_bytes=outgoing_bytes, is_lower_bound=is_lower_bound)

    def list_failed_peers(self, peer_ids: Collection[int]) -> Collection[int]:
        """Buffered key is usable while the device is unreachable."""
        now = get_monotonic_time()
        return [
            peer.peer_id
            for peer in self._peers.values()
            if now < peer.refused_until
            or (peer.peer_id < self._hospital_id and peer.link.is_new_to_peer(now))
            or self._is_supply_failing(peer, now)
        ]

    def _is_supply_failing(self, peer: DevicePeer, now: float) -> bool:
        """The device's status may go on showing a rate, and the leader would await key that never arrives."""
        progress_at = max(peer.refill_started_at, self._api.delivery_times.get(peer.peer_id, -math.inf))
        delay_s = max(now - progress_at if is_task_running(peer.draw_task) else 0.0, peer.link.get_offer_delay_s(now))
        if not (peer.has_failed_draw or peer.link.has_failed_offer or delay_s > SUPPLY_TIMEOUT_S):
            return False
        outgoing_bytes, _ = peer.link.get_stock_bytes(self._demand.min_lifetime_s, now)
        return outgoing_bytes < peer.demand.min_pad_bytes + peer.get_overhead_bytes(peer.demand.min_pad_bytes)

    def start_due_tasks(self) -> None:
        """Most links have work only every few seconds, so only the busy ones are looked at in each call."""
        now = get_monotonic_time()
        is_complete = now >= self._polled_at + 0.9 * IDLE_POLL_INTERVAL_S
        peers = [
            peer
            for peer in self._peers.values()
            if is_complete or peer.link.is_message_urgent or peer in self._busy_peers
        ]
        if not (is_complete or peers):
            self.polled_peers = peers
            return
        is_usable = self._admission.check_device(self._demand.min_lifetime_s, now)
        if is_complete:
            self._report_undeclared_pools(now)
            self._wake_idle_links(now)
            self.call_turns.poll({peer.peer_id: peer.link for peer in peers}, self._admission.record_failed_at, now)
        for peer in peers:
            self._update_link(peer, is_usable, now)
        if is_complete:
            elapsed_s, self._polled_at = min(now - self._polled_at, MAX_POLL_GAP_S), now
            share_draw_limit(peers, self._device.draw_limit_bytes_per_s or math.inf, elapsed_s, now)
        due_peers = [peer for peer in peers if self._is_refill_due(peer, now)]
        for peer in sorted(due_peers, key=lambda peer: self._get_refill_rank(peer, now)):
            refill = self._refiller.drain_pool if self._is_drain_due(peer, now) else self._refiller.refill_buffer
            peer.draw_task, peer.refill_started_at = self.endpoint.start_task(refill(peer)), now
        self.polled_peers, self._busy_peers = peers, {peer for peer in peers if peer.is_busy(now)}
        self.is_filling = any(peer.timer.is_filling(now) or peer.has_serial_backlog(now) for peer in self._busy_peers)

    def start_session(self) -> None:
        now, self._busy_peers = get_monotonic_time(), set(self._peers.values())
        for peer in self._peers.values():
            peer.link.start_session(now)
            peer.timer.restart_ramp(now)

    def handle_payload(self, peer_id: int, payload: bytes, now: float) -> None:
        """`payload` is a LinkMessage or a TurnMessage. Each reader ignores the other kind."""
        link = self._peers[peer_id].link
        link.handle_payload(payload, now)
        self.call_turns.handle_payload(peer_id, payload, now)
        if link.received_offers:
            self.start_fetch(peer_id)

    def start_fetch(self, peer_id: int) -> None:
        """Fetch the copies of the keys that the peer has offered."""
        peer = self._peers[peer_id]
        if not is_task_running(peer.fetch_task):
            peer.fetch_task = self.endpoint.start_task(self._refiller.fetch_copies(peer))

    def _update_link(self, peer: DevicePeer, is_usable: bool, now: float) -> None:
        link, buffers = peer.link, self._demand.buffers
        expired_bytes = link.expire_keys(now)
        self._totals.expired_bytes += expired_bytes
        self._totals.unused_bytes -= expired_bytes
        link.is_accepting = is_usable and peer.status is not None and now >= peer.refused_until
        link.is_accepting &= self._admission.is_pool_fresh(peer, now)
        link.rate_bytes_per_s = self._get_rate(peer)
        link.drop_detector.takes_turns = self.call_turns.is_needed(peer.peer_id, now)
        if link.received_offers:
            self.start_fetch(peer.peer_id)
        if not (buffers and buffers.default.target_bytes and link.is_accepting) or peer.copies_id != link.copies_id:
            peer.copies_id = link.copies_id
            peer.timer.restart_ramp(now)

    def _get_rate(self, peer: DevicePeer) -> float:
        """Return the rate of this end's direction. In a group it is an upper bound, which the planner divides."""
        if peer.status is None:
            return 0.0
        if peer.is_grouped:
            return peer.demand.group_bytes_per_s / 2 * peer.activity.is_working
        # A rate of 0 would mean a dead link.
        return max(peer.timer.estimator.rate, float(peer.peer_id in self._undeclared_ids and peer.activity.is_working))

    def _get_refill_rank(self, peer: DevicePeer, now: float) -> tuple[float, int]:
        """The emptiest buffer gets the first turn at a shared pool. Sites that take turns start at different peers."""
        if peer.link.drop_detector.takes_turns:
            return peer.peer_id < self._hospital_id, peer.peer_id
        return peer.get_fill_fraction(now), 0

    def _is_drain_due(self, peer: DevicePeer, now: float) -> bool:
        return not self._admission.is_pool_fresh(peer, now + self._device.require_key_age_s() / 2)

    def _is_refill_due(self, peer: DevicePeer, now: float) -> bool:
        timer = peer.timer
        has_next_call = peer.has_serial_backlog(now) and peer.link.can_offer(now) and not peer.has_failed_draw
        is_due = has_next_call or timer.is_due(int(PAD_MARGIN_FACTOR * peer.demand.min_pad_bytes), now)
        if not is_due or is_task_running(peer.draw_task):
            return False
        if peer.status is None or timer.is_status_old(now) or self._is_drain_due(peer, now):
            return True
        is_rate_unknown = (
            peer.activity.empty_count if peer.is_grouped else peer.has_drawn and not timer.estimator.has_sample
        )
        return bool(is_rate_unknown or (peer.allowed_bytes >= peer.key_bytes and peer.count_missing_bytes(now)))

    def _report_undeclared_pools(self, now: float) -> None:
        detector = self._refiller.detector
        detector.update_peer_ids(now)
        peer_ids = {peer.peer_id for peer in map(self._peers.get, detector.peer_ids) if peer and not peer.is_grouped}
        for peer_id in peer_ids - self._undeclared_ids:
            self._problems.report_problem(KeyProblemCause.SHARED_POOL, UNDECLARED_POOL_TEXT, peer_id)
        for peer_id in self._undeclared_ids - peer_ids:
            self._problems.clear_problem(KeyProblemCause.SHARED_POOL, peer_id)
        self._undeclared_ids = peer_ids

    def _wake_idle_links(self, now: float) -> None:
        """Links often start together, so once one shows a rate at either end, all without one are read again."""
        previous_count = self._generating_count
        self._generating_count = sum(peer.link.get_total_rate() > 0 for peer in self._peers.values())
        if self._generating_count and not previous_count:
            for peer in self._peers.values():
                if not peer.timer.estimator.rate:
                    peer.timer.restart_ramp(now)


def _has_hidden_rate(peer: DevicePeer) -> bool:
    """A full pool, and a device that generates key on request, show only the rate at which key is drawn."""
    return not peer.is_grouped and (not peer.timer.estimator.is_measured or peer.hidden_stock.is_delivering)
