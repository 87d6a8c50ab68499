"""Buffered links whose device pool also supplies other links (journal/decisions/shared-key-pools.md)."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator
from typing import NamedTuple

from padsum.keys.link import BufferedLink

# A link whose calls take longer does not delay the other links any further.
MAX_TURN_S = 1.0
# A pool that is empty at this many status calls in a row counts as dead.
MAX_EMPTY_COUNT = 5
# The offer of a peer's draw arrives within this time.
OFFER_DELAY_S = 3.0
# An undeclared pool is reported while at least MIN_LOSS_COUNT unexplained losses, on several links and from several
# refills, are younger than LOSS_RETENTION_S.
MIN_LOSS_COUNT = 6
LOSS_RETENTION_S = 600.0
_MAX_LOSS_COUNT = 1024


class PoolTurns:
    """Lets one link at a time read the stock and draw, since simultaneous links would all request the same key."""

    def __init__(self) -> None:
        self.drawn_at = -math.inf
        self._last_turn_ended = asyncio.Event()
        self._last_turn_ended.set()

    @contextlib.asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        previous_turn_ended = self._last_turn_ended
        turn_ended = self._last_turn_ended = asyncio.Event()
        with contextlib.ExitStack() as stack:
            stack.callback(turn_ended.set)
            await previous_turn_ended.wait()
            stack.callback(asyncio.get_running_loop().call_later(MAX_TURN_S, turn_ended.set).cancel)
            yield


class PoolActivity:
    """Whether a shared pool works. Its growth shows no rate, because other links take key from it unseen."""

    def __init__(self) -> None:
        self.has_shown_stock = False
        # Whether the last two status calls showed the same stock.
        self.is_constant = False
        self.empty_count = MAX_EMPTY_COUNT
        self._stock_bytes = 0

    @property
    def is_working(self) -> bool:
        return self.empty_count < MAX_EMPTY_COUNT

    def record_stock(self, stock_bytes: int, may_be_empty: bool) -> None:
        """With `may_be_empty`, a stock of 0 is no sign of a fault."""
        self.is_constant, self._stock_bytes = stock_bytes == self._stock_bytes, stock_bytes
        self.has_shown_stock |= stock_bytes > 0
        self.empty_count = 0 if stock_bytes else self.empty_count + (not may_be_empty)


class _Loss(NamedTuple):
    lost_at: float
    peer_id: int
    link: BufferedLink
    peer_end_index: int


class SharingDetector:
    """Finds undeclared pools by their losses: key that a status showed, and that neither end of the link has drawn."""

    def __init__(self) -> None:
        self.peer_ids: frozenset[int] = frozenset()
        self._recent_losses: deque[_Loss] = deque()
        self._unexplained_losses: deque[_Loss] = deque(maxlen=_MAX_LOSS_COUNT)

    def record_loss(self, peer_id: int, link: BufferedLink, peer_end_index: int, now: float) -> None:
        """`peer_end_index` is the link's at the status call."""
        self._recent_losses.append(_Loss(now, peer_id, link, peer_end_index))

    def update_peer_ids(self, now: float) -> None:
        losses, has_changed = self._unexplained_losses, False
        while self._recent_losses and now >= self._recent_losses[0].lost_at + OFFER_DELAY_S:
            loss = self._recent_losses.popleft()
            if loss.link.peer_end_index == loss.peer_end_index and not loss.link.is_peer_state_stale:
                losses.append(loss)
                has_changed = True
        while losses and now >= losses[0].lost_at + LOSS_RETENTION_S:
            losses.popleft()
            has_changed = True
        if has_changed:
            peer_ids = frozenset(loss.peer_id for loss in losses)
            is_repeated = len(losses) >= MIN_LOSS_COUNT and losses[-1].lost_at > losses[0].lost_at + OFFER_DELAY_S
            self.peer_ids = peer_ids if is_repeated and len(peer_ids) > 1 else frozenset()
