"""Keeps the `enc_keys` calls of different links apart, on a device at which one drops the others' unfetched keys.

Such a site has one unfetched call of its own at a time, and lets one peer at a time make a call for it. The messages
are not authenticated: a forged or lost one can only delay or waste key.
"""

import asyncio
import contextlib
import enum
import math
from collections.abc import AsyncIterator, Callable, Mapping

from padsum.clock import get_monotonic_time
from padsum.keys.grants import GRANT_PREFIX
from padsum.keys.link import HEARTBEAT_INTERVAL_S, PEER_TIMEOUT_S, BufferedLink
from padsum.tasks import Notifier

TURN_PREFIX = 2 * GRANT_PREFIX
# A turn, or the wait for one, ends after this long.
TURN_TIMEOUT_S = 3.0
# Turns start once most links have lost the keys of their last call within this time.
LOSS_WINDOW_S = 30.0
# A device's restart causes such losses too, so overlapping calls are tried again. The time doubles if they fail soon.
FIRST_PERIOD_S = 120.0
MAX_PERIOD_S = 86400.0


class TurnMessage(bytes, enum.Enum):
    REQUIRE = TURN_PREFIX + b"\0"
    REQUEST = TURN_PREFIX + b"\1"
    START = TURN_PREFIX + b"\2"
    END = TURN_PREFIX + b"\3"


class CallTurns:
    def __init__(self) -> None:
        # None until the committed cluster version allows the messages. It takes one payload per peer ID.
        self.send_payloads: Callable[[dict[int, bytes]], object] | None = None
        self._period_s = 0.0
        self._required_until = self._announced_at = -math.inf
        self._own_turn = asyncio.Lock()
        self._changes = Notifier()
        # By peer ID: until when that peer's device needs turns.
        self._peer_required_until: dict[int, float] = {}
        # The peers at which this site has asked for a turn, and whether it has started.
        self._requests: dict[int, bool] = {}
        # The peers that have asked for a turn here. The first one has it, until `_turn_ends_at`.
        self._queue: list[int] = []
        self._turn_ends_at = math.inf

    @property
    def is_busy(self) -> bool:
        return bool(self._own_turn.locked() or self._requests or self._queue)

    def is_needed(self, peer_id: int, now: float) -> bool:
        return now < max(self._required_until, self._peer_required_until.get(peer_id, -math.inf))

    def poll(self, links: Mapping[int, BufferedLink], record_failed_at: float, now: float) -> None:
        """Losses up to `record_failed_at` may be keys that this site discarded, since it could not record their IDs."""
        if now >= self._turn_ends_at:
            self.end_peer_turn(self._queue[0])
        # Losses from before the end of the last period show nothing about the overlapping calls since.
        min_lost_at = max(now - LOSS_WINDOW_S, self._required_until, record_failed_at)
        lost_count = sum(link.last_call_lost_at > min_lost_at for link in links.values())
        if self.send_payloads is not None and lost_count > max(len(links) / 2, 1):
            is_repeated = now < self._required_until + MAX_PERIOD_S
            self._period_s = min(2 * self._period_s, MAX_PERIOD_S) if is_repeated else FIRST_PERIOD_S
            self._required_until = now + self._period_s
        if self._announced_at + HEARTBEAT_INTERVAL_S <= now < self._required_until:
            self._announced_at = now
            self._send_message(TurnMessage.REQUIRE, *links)

    def handle_payload(self, peer_id: int, payload: bytes, now: float) -> None:
        """Call this after each payload of the link too, since that may have the awaited receipt."""
        if payload == TurnMessage.REQUIRE:
            self._peer_required_until[peer_id] = now + PEER_TIMEOUT_S
        elif payload == TurnMessage.REQUEST and peer_id not in self._queue:
            self._queue.append(peer_id)
            if len(self._queue) == 1:
                self._start_peer_turn()
        elif payload == TurnMessage.START and peer_id in self._requests:
            self._requests[peer_id] = True
        elif payload == TurnMessage.END:
            self.end_peer_turn(peer_id)
        if self.is_busy:
            self._changes.notify()

    def end_peer_turn(self, peer_id: int) -> None:
        if peer_id in self._queue:
            has_turn = self._queue[0] == peer_id
            self._queue.remove(peer_id)
            if has_turn:
                self._start_peer_turn()

    @contextlib.asynccontextmanager
    async def take_turn(self, peer_id: int, link: BufferedLink) -> AsyncIterator[None]:
        """Call `wait_for_peer` within it, before the call. The turn lasts until the peer has fetched the keys."""
        is_required = get_monotonic_time() < self._required_until
        async with self._own_turn if is_required else contextlib.nullcontext():
            offered_index = link.next_index
            try:
                yield
                if (is_required or peer_id in self._requests) and link.next_index > offered_index:
                    await self._changes.wait_until(lambda: not link.has_pending_offer, TURN_TIMEOUT_S)
            finally:
                if self._requests.pop(peer_id, None) is not None:
                    self._send_message(TurnMessage.END, peer_id)

    async def wait_for_peer(self, peer_id: int) -> None:
        if get_monotonic_time() < self._peer_required_until.get(peer_id, -math.inf):
            self._requests[peer_id] = False
            self._send_message(TurnMessage.REQUEST, peer_id)
            await self._changes.wait_until(lambda: self._requests[peer_id], TURN_TIMEOUT_S)

    def _start_peer_turn(self) -> None:
        self._turn_ends_at = get_monotonic_time() + TURN_TIMEOUT_S if self._queue else math.inf
        self._send_message(TurnMessage.START, *self._queue[:1])

    def _send_message(self, message: TurnMessage, *peer_ids: int) -> None:
        if self.send_payloads is not None and peer_ids:
            self.send_payloads(dict.fromkeys(peer_ids, message.value))
