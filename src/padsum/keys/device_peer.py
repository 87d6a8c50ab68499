"""The state of one link of a device, and how much key its buffer needs. It performs no I/O."""

import asyncio
import math
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from padsum.keys.device import choose_key_bytes
from padsum.keys.etsi import DeviceStatus
from padsum.keys.link import BufferedLink
from padsum.keys.refill_timer import DRAW_INTERVAL_S, HiddenStock, RefillTimer
from padsum.keys.shared_pools import PoolActivity
from padsum.keys.source import Demand
from padsum.protocol.key_messages import USAGE_WINDOW_S, BufferDemand

# The margin covers a plan that changes shortly before its round.
PAD_MARGIN_FACTOR = 1.1
# Each process draws this much once without any demand, to test the link and estimate its rate.
PROBE_BYTES = 2048
# Key with less usable time cannot await the link's next refill and its offer.
LAST_REPLACEMENT_S = DRAW_INTERVAL_S + 0.5

_NO_DEMAND = BufferDemand()


@dataclass(eq=False)
class DevicePeer:
    peer_id: int
    link: BufferedLink
    site_demand: Demand
    timer: RefillTimer = field(default_factory=RefillTimer)
    hidden_stock: HiddenStock = field(default_factory=HiddenStock)
    activity: PoolActivity = field(default_factory=PoolActivity)
    status: DeviceStatus | None = None
    # `link.peer_end_index` at that status.
    peer_end_index: int = 0
    # The request time of the last status without stock.
    emptied_at: float = -math.inf
    refill_started_at: float = -math.inf
    has_drawn: bool = False
    has_failed_draw: bool = False
    # What the draw limits of both ends let this end draw now.
    allowed_bytes: float = math.inf
    # The last known `link.copies_id`, which changes when the buffers are lost.
    copies_id: int = 0
    # Set while the buffer needs key and the device has more than its requests have delivered.
    backlog_started_at: float | None = None
    refused_until: float = -math.inf
    draw_task: asyncio.Task[None] | None = None
    fetch_task: asyncio.Task[None] | None = None
    # The time and the drawn bytes of each pad within USAGE_WINDOW_S, of any link if it `serves_any_plan`.
    recent_pads: deque[tuple[float, int]] = field(default_factory=deque)

    @property
    def demand(self) -> BufferDemand:
        buffers = self.site_demand.buffers
        return _NO_DEMAND if buffers is None else buffers.by_peer.get(self.peer_id, buffers.default)

    @property
    def serves_any_plan(self) -> bool:
        """Whether the link is filled for all rounds of this hospital, and not only for those planned on it."""
        buffers = self.site_demand.buffers
        return buffers is not None and self.peer_id not in buffers.by_peer

    @property
    def is_grouped(self) -> bool:
        return self.demand.group_bytes_per_s < math.inf

    @property
    def key_bytes(self) -> int:
        return 0 if self.status is None else choose_key_bytes(self.status, self.demand)

    def is_busy(self, now: float) -> bool:
        """Return whether the link moves key in quick succession: into an empty buffer, or out of a small store."""
        has_backlog = self.link.received_offers or self.backlog_started_at is not None or self.timer.has_small_store
        return bool(has_backlog) or self.timer.is_filling(now)

    def has_serial_backlog(self, now: float) -> bool:
        """Return whether the next `enc_keys` call waits only for the receipt of the previous one."""
        return self.backlog_started_at is not None and self.link.drop_detector.is_serial(now)

    def get_overhead_bytes(self, pad_bytes: int) -> int:
        """Return a bound on what a pad takes beside its size: see `get_drawn_bytes`, and the rest of its last key."""
        return self.link.get_drawn_bytes(pad_bytes) - pad_bytes + self.key_bytes

    def count_margin_bytes(self, now: float) -> int:
        """The jobs' first pads do not count as use, so that paced rounds buffer one pad each and none of it expires."""
        while self.recent_pads and self.recent_pads[0][0] < now - USAGE_WINDOW_S:
            self.recent_pads.popleft()
        demand = self.demand
        if len(self.recent_pads) < 2 or not demand.target_bytes:
            return demand.margin_bytes
        first_bytes = max(demand.target_bytes, self.recent_pads[0][1])
        return max(sum([size_bytes for _, size_bytes in self.recent_pads]) - first_bytes, demand.margin_bytes)

    def count_missing_bytes(self, now: float, max_replaced_bytes: float = math.inf) -> int:
        """Return how much key to draw now. `max_replaced_bytes` limits that which could await the next refill."""
        link, site_demand, demand = self.link, self.site_demand, self.demand
        if site_demand.buffers is None or not (link.is_accepting and link.can_offer(now)):
            return 0
        margin_bytes = min(self.count_margin_bytes(now), USAGE_WINDOW_S * link.rate_bytes_per_s)
        target_bytes = int(PAD_MARGIN_FACTOR * demand.target_bytes + margin_bytes)
        target_bytes += self.get_overhead_bytes(demand.min_pad_bytes) if demand.target_bytes else 0
        # No plan uses a failed link, so only a draw without demand can show that it works again.
        has_failed = self.has_failed_draw or link.has_failed_offer
        if has_failed or not (self.has_drawn or (self.is_grouped and self.activity.has_shown_stock)):
            target_bytes = max(target_bytes, PROBE_BYTES)
        target_bytes = min(target_bytes, site_demand.max_buffer_bytes)
        # Key is replaced before it stops counting as stock, so that a round that is due then does not wait.
        refill_s = 2 * DRAW_INTERVAL_S + target_bytes / max(link.rate_bytes_per_s, 1.0)
        lifetime_s = site_demand.min_lifetime_s + min(refill_s, (link.lifetime_s - site_demand.min_lifetime_s) / 4)
        missing_bytes = max(target_bytes - link.count_outgoing_bytes(lifetime_s, now), 0)
        if missing_bytes > max_replaced_bytes:
            last_lifetime_s = min(site_demand.min_lifetime_s + LAST_REPLACEMENT_S, lifetime_s)
            missing_bytes = int(max(target_bytes - link.count_outgoing_bytes(last_lifetime_s, now), max_replaced_bytes))
        # A buffer that can spare it waits for a whole request, which costs little more than a request for one key.
        request_bytes = self.key_bytes * self.status.max_key_per_request if self.status and missing_bytes else 0
        return 0 if missing_bytes < request_bytes <= margin_bytes / 2 else missing_bytes

    def count_spare_bytes(self, status: DeviceStatus) -> float:
        """Return the stock that a group's other links do not need, if each finds the key of its own interval."""
        if not self.is_grouped or status.is_full or self.hidden_stock.is_delivering:
            return math.inf
        reserved_bytes = min(DRAW_INTERVAL_S * self.demand.group_bytes_per_s, status.capacity_bytes / 2)
        return max(status.stock_bytes - reserved_bytes, 0.0)

    def get_fill_fraction(self, now: float) -> float:
        """Return the buffered part of the target. Without a target it is 0."""
        buffered_bytes = self.link.count_outgoing_bytes(self.site_demand.min_lifetime_s, now)
        return buffered_bytes / (self.demand.target_bytes or math.inf)


def share_draw_limit(peers: Collection[DevicePeer], bytes_per_s: float, elapsed_s: float, now: float) -> None:
    """Divide a device's draw limit, which may be infinite, equally among the directions that need key.

    A peer's draws take key from this device too, so each peer is told its share.
    """
    limited_peers = []
    for peer in peers:
        link = peer.link
        if min(bytes_per_s, link.peer_state.granted_bytes_per_s) == math.inf:
            peer.allowed_bytes, link.needs_grant = math.inf, False
        else:
            missing_bytes = peer.count_missing_bytes(now)
            if peer.allowed_bytes == math.inf:
                peer.allowed_bytes = 0.0
            link.needs_grant = missing_bytes > 0 and peer.allowed_bytes < missing_bytes + peer.key_bytes
            limited_peers.append((peer, link.peer_state.needs_grant and not link.is_peer_silent(now)))
    share = bytes_per_s / max(sum(peer.link.needs_grant + is_asking for peer, is_asking in limited_peers), 1)
    for peer, is_asking in limited_peers:
        link = peer.link
        link.granted_bytes_per_s = share if is_asking or share == math.inf else 0.0
        if link.needs_grant and not link.is_peer_silent(now):
            peer.allowed_bytes += min(share, link.peer_state.granted_bytes_per_s) * elapsed_s
