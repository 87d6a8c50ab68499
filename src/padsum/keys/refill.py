"""The background tasks that move a device's key into the buffers of its links."""

import contextlib
import math
from functools import partial
from typing import NamedTuple

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.formatting import format_bytes
from padsum.keys.admission import KeyAdmission
from padsum.keys.buffer import destroy_blocks
from padsum.keys.call_turns import CallTurns
from padsum.keys.device import DeviceApi, DrawnKeys
from padsum.keys.device_peer import PAD_MARGIN_FACTOR, DevicePeer
from padsum.keys.draining import NEVER_EMPTY_TEXT, drain_pool
from padsum.keys.endpoint import MAX_CONNECTIONS, Endpoint
from padsum.keys.etsi import DeviceStatus
from padsum.keys.link import MAX_OFFER_KEY_COUNT
from padsum.keys.shared_pools import MAX_TURN_S, PoolTurns, SharingDetector
from padsum.keys.totals import KeyTotals
from padsum.protocol.key_messages import KeyProblemCause

# Unpaced rounds count as limited by the device's requests once a refill takes this long.
MIN_SLOW_REFILL_S = 20.0
# A shared pool that grows is left alone until it holds this part of a pad. Otherwise its links would draw single keys.
MIN_SHARED_DRAW_FRACTION = 0.5
# After this hospital's own draw, a working shared pool may be empty for the time in which it generates this many keys.
REGROWTH_KEY_COUNT = 8


class _Draw(NamedTuple):
    status: DeviceStatus
    key_count: int
    key_bytes: int
    # Whether `status` has no stock, and the device may generate key on request.
    is_blind: bool
    has_backlog: bool


class Refiller:
    def __init__(
        self, endpoint: Endpoint, device: KeyDevice, api: DeviceApi, admission: KeyAdmission, totals: KeyTotals
    ) -> None:
        self.detector = SharingDetector()
        self.call_turns = CallTurns()
        self._endpoint = endpoint
        self._problems = endpoint.problems
        self._device = device
        self._api = api
        self._admission = admission
        self._guard = admission.guard
        self._totals = totals
        self._turns = PoolTurns()

    def is_shared(self, peer: DevicePeer) -> bool:
        return peer.is_grouped or peer.peer_id in self.detector.peer_ids

    async def refill_buffer(self, peer: DevicePeer) -> None:
        """Read the status, and draw until the buffer is full or the pool is empty."""
        while True:
            peer.refill_started_at = math.inf
            async with self.call_turns.take_turn(peer.peer_id, peer.link):
                async with self._turns.take_turn() if self.is_shared(peer) else contextlib.nullcontext():
                    peer.refill_started_at = get_monotonic_time()
                    if (draw := await self._plan_draw(peer)) is None:
                        return
                    await self.call_turns.wait_for_peer(peer.peer_id)
                    drawn = await self._draw_keys(peer, draw)
                is_drawn = drawn is not None and await self._buffer_keys(peer, drawn)
                self._record_result(peer, draw, is_drawn)
            if is_drawn and peer.link.drop_detector.is_serial(get_monotonic_time()):
                return
            if not (draw.has_backlog if is_drawn else await self._api.reduce_requests(peer.peer_id)):
                return

    async def drain_pool(self, peer: DevicePeer) -> None:
        """Fill the buffer if the pool is still fresh, and discard the rest of the pool."""
        if peer.link.is_accepting:
            await self.refill_buffer(peer)
        elif peer.emptied_at == -math.inf and (status := await self._read_status(peer)) is not None:
            detail = f"drain_pools is discarding the stored key, {format_bytes(status.stock_bytes)} on one link"
            self._problems.report_problem(KeyProblemCause.RESTART_WAIT, detail, peer.peer_id)
        is_empty = await drain_pool(
            self._api, self._turns, peer.peer_id, partial(self._read_status, peer), partial(self._count_discard, peer)
        )
        self._problems.clear_problem(KeyProblemCause.RESTART_WAIT, peer.peer_id)
        if is_empty is False and not self._admission.is_pool_fresh(peer, get_monotonic_time()):
            self._problems.report_problem(KeyProblemCause.DEVICE_LIMITS, NEVER_EMPTY_TEXT, peer.peer_id, "drain")
        elif is_empty:
            self._problems.clear_problem(KeyProblemCause.DEVICE_LIMITS, peer.peer_id, "drain")

    async def fetch_copies(self, peer: DevicePeer) -> None:
        link = peer.link
        while link.received_offers and (status := peer.status) is not None:
            if link.count_incoming_bytes() > 2 * peer.site_demand.max_buffer_bytes:
                return
            received = link.received_offers.popleft()
            offer = received.offer
            blocks = await self._api.fetch_keys(
                peer.peer_id, offer.first_index, offer.key_ids, status, received.received_at
            )
            if blocks:
                key_id = offer.key_ids[blocks[0].first_index - offer.first_index]
                detect_repeat = partial(self._api.detect_repeated_fetch, peer.peer_id, key_id, status)
                has_passed = await self._guard.check_call("dec_keys", blocks[0].requested_at, detect_repeat)
                if not (await self._admission.admit_blocks(peer, "dec_keys", blocks) and has_passed):
                    destroy_blocks(blocks)
                    blocks = []
            link.add_copies(received, blocks)
            self.call_turns.end_peer_turn(peer.peer_id)

    async def _plan_draw(self, peer: DevicePeer) -> _Draw | None:
        now, status, is_shared = get_monotonic_time(), peer.status, self.is_shared(peer)
        if is_shared or status is None or not peer.timer.reuse_status(peer.count_missing_bytes(now), now):
            status = await self._read_status(peer)
        if status is None:
            return None
        now, key_bytes, demand = get_monotonic_time(), peer.key_bytes, peer.demand
        missing_bytes = peer.count_missing_bytes(now, peer.count_spare_bytes(status))
        missing_count = int(min(-(-missing_bytes // key_bytes), max(peer.allowed_bytes, 0) / key_bytes))
        blind_count = 0 if self._device.drain_pools else peer.hidden_stock.count_keys(status, peer.timer.estimator, now)
        is_serial = peer.link.drop_detector.is_serial(now)
        max_count = min(status.max_key_per_request, MAX_OFFER_KEY_COUNT) if is_serial else MAX_OFFER_KEY_COUNT
        key_count = min(missing_count, blind_count or status.stock_bytes // key_bytes, max_count)
        is_short = key_count < missing_count
        # A full store discards what the link generates, so a pause would lose key.
        has_backlog = is_short and (key_count == max_count or status.is_full)
        self._track_backlog(peer, status, has_backlog, now)
        if not key_count:
            return None
        if is_serial and has_backlog:
            is_deferred = False
        elif is_shared:
            min_bytes = min(MIN_SHARED_DRAW_FRACTION * demand.min_pad_bytes, key_bytes * status.max_key_per_request)
            is_small = status.stock_bytes < min(min_bytes, status.capacity_bytes / 2)
            is_deferred = is_short and is_small and not (blind_count or peer.activity.is_constant)
        else:
            buffered_bytes = peer.link.count_outgoing_bytes(peer.site_demand.min_lifetime_s, now)
            buffered_bytes -= peer.get_overhead_bytes(demand.min_pad_bytes)
            is_deferred = peer.timer.defer_draw(
                status, int(PAD_MARGIN_FACTOR * demand.min_pad_bytes), buffered_bytes, now
            )
        if key_count > status.max_key_per_request and peer.count_margin_bytes(now) and not peer.timer.is_filling(now):
            key_count -= key_count % status.max_key_per_request
        draw = _Draw(status, key_count, key_bytes, blind_count > 0, is_short if blind_count else has_backlog)
        return None if is_deferred else draw

    async def _read_status(self, peer: DevicePeer) -> DeviceStatus | None:
        requested_at, peer.peer_end_index = get_monotonic_time(), peer.link.peer_end_index
        status = peer.status = await self._api.read_status(peer.peer_id)
        peer.timer.record_status(status, requested_at, get_monotonic_time())
        if status is not None:
            regrowth_s = REGROWTH_KEY_COUNT * status.key_size / 8 / peer.demand.group_bytes_per_s
            follows_draw = requested_at < self._turns.drawn_at + (regrowth_s or MAX_TURN_S)
            peer.activity.record_stock(status.stock_bytes, follows_draw or peer.hidden_stock.is_delivering)
            if not status.stored_key_count:
                peer.emptied_at = requested_at
        return status

    def _track_backlog(self, peer: DevicePeer, status: DeviceStatus, has_backlog: bool, now: float) -> None:
        """Report a device whose requests, not its key rate, have delayed a refill beyond the round interval."""
        if not has_backlog:
            if peer.link.can_offer(now):
                peer.backlog_started_at = None
                self._problems.clear_problem(KeyProblemCause.DEVICE_LIMITS, peer.peer_id, "enc_keys")
        elif peer.backlog_started_at is None:
            peer.backlog_started_at = now
        elif now - peer.backlog_started_at > max(peer.site_demand.round_interval_s, MIN_SLOW_REFILL_S):
            detail = (
                f"the device has key, but its requests have not kept up with pad_bytes={peer.demand.target_bytes} for "
                f"{now - peer.backlog_started_at:.0f} s ({status.describe_limits()}"
                f"{', status 429' * self._endpoint.is_rate_limited}"
                f"{', unfetched keys are dropped at the next call' * peer.link.drop_detector.is_serial(now)})"
            )
            self._problems.report_problem(KeyProblemCause.DEVICE_LIMITS, detail, peer.peer_id, "enc_keys")

    async def _draw_keys(self, peer: DevicePeer, draw: _Draw) -> DrawnKeys | None:
        now, status, key_count = get_monotonic_time(), draw.status, draw.key_count
        if self._guard.needs_test("enc_keys", now):
            key_count = max(min(key_count, status.stock_bytes // draw.key_bytes - 2), 1)  # The test draws two keys.
        if not self._admission.can_record_ids:
            key_count = 1  # Enough to notice that the disk works again.
        detect_repeat = partial(self._api.detect_repeated_draw, peer.peer_id, status)
        if not await self._guard.check_call("enc_keys", now, detect_repeat):
            self._admission.apply_refusal(now)
            return None
        is_shared, peer.link.max_key_per_request = self.is_shared(peer), status.max_key_per_request
        concurrency = MAX_CONNECTIONS // 2 if is_shared else 1
        drawn = await self._api.draw_keys(peer.peer_id, key_count, draw.key_bytes, status, concurrency)
        if drawn is not None:
            peer.timer.record_draw(len(drawn.block.material))
            peer.allowed_bytes -= len(drawn.block.material)
            peer.activity.empty_count = 0
            if is_shared:
                self._turns.drawn_at = get_monotonic_time()
        return drawn

    async def _buffer_keys(self, peer: DevicePeer, drawn: DrawnKeys) -> bool:
        is_admitted = await self._admission.admit_blocks(peer, "enc_keys", [drawn.block])
        # Only now, or the block would count as discarded while its IDs are being recorded.
        self._totals.unused_bytes += len(drawn.block.material)
        if is_admitted:
            peer.link.add_drawn_keys(*drawn)
            peer.has_drawn = True
        return is_admitted

    def _count_discard(self, peer: DevicePeer, size_bytes: int) -> None:
        peer.timer.record_draw(size_bytes)
        self._totals.unused_bytes += size_bytes

    def _record_result(self, peer: DevicePeer, draw: _Draw, is_drawn: bool) -> None:
        now = get_monotonic_time()
        was_empty = not is_drawn and peer.peer_id in self._api.empty_peer_ids
        # A pool of the link's own is drawn from blindly only after it has stayed empty for too long.
        peer.has_failed_draw = not (is_drawn or (was_empty and (self.is_shared(peer) or not draw.is_blind)))
        if draw.is_blind:
            peer.hidden_stock.record_draw(draw.key_count, is_drawn, now)
        elif was_empty and not peer.is_grouped:
            self.detector.record_loss(peer.peer_id, peer.link, peer.peer_end_index, now)
        if not is_drawn:
            peer.timer.discard_status()
