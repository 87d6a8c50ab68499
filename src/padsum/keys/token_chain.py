"""Lets buffered key outlive a session, although the process may have been resumed from a snapshot of its memory.

A token is the ID of a key that a peer has drawn and discarded. The device delivers it once, so of all runs from one
snapshot only one can fetch it. While there is a token, no pad leaves the buffers until the first token is fetched, and
a failed fetch destroys the buffers. See journal/reconnecting-site.md.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.keys.link import BufferedLink

# Tokens are used once this many sessions in a row have lost their key. They make each round depend on a device call.
MIN_LOST_SESSION_COUNT = 2
# The next token and its successor.
TOKEN_COUNT = 2
# A device keeps an unfetched key for an unknown part of `max_key_age_s`. A token is therefore fetched without a round
# after this fraction of that time, within these bounds.
RENEWAL_FRACTION = 1 / 8
MIN_RENEWAL_AGE_S = 2.0
MAX_RENEWAL_AGE_S = 30.0
# After this long, other peers are asked for tokens, and a fetch counts as failed.
TOKEN_TIMEOUT_S = 5.0


class Token(NamedTuple):
    peer_id: int
    key_id: str
    received_at: float


class TokenChain:
    """`links` has the links of `device` by peer ID. `fetch_token` returns whether it delivered a token's key."""

    def __init__(
        self, device: KeyDevice, links: Mapping[int, BufferedLink], fetch_token: Callable[[Token], Awaitable[bool]]
    ) -> None:
        # Hold it from before pads leave the buffers until `spend_token` has returned.
        self.lock = asyncio.Lock()
        self._links, self._fetch_token, self._lifetime_s = links, fetch_token, device.lifetime_s
        self._renewal_age_s = min(max(RENEWAL_FRACTION * device.max_key_age_s, MIN_RENEWAL_AGE_S), MAX_RENEWAL_AGE_S)
        self._tokens: deque[Token] = deque()
        # Key that was requested from this time on can be used, by any run, only after a fetch of the first token.
        self._covered_since = math.inf
        self._lost_session_count = 0
        self._session_started_at = self._asked_until = -math.inf
        self._last_asked_peer_id = -1

    def start_session(self, now: float) -> None:
        """Destroy the key that no token covers: another run may have used it."""
        self._session_started_at = now
        lost_bytes = [link.start_session(min(self._covered_since, now)) for link in self._links.values()]
        self._lost_session_count += any(lost_bytes)

    def collect_tokens(self, now: float) -> None:
        """Take the tokens that have arrived, and ask the peers in turn for the missing ones."""
        for peer_id, link in self._links.items():
            if (key_id := link.pop_token()) is not None:
                self._tokens.append(Token(peer_id, key_id, now))
                self._covered_since = min(self._covered_since, now)
        if now < self._asked_until and any(link.is_awaiting_token for link in self._links.values()):
            return
        missing_count = max(TOKEN_COUNT - len(self._tokens), 0) * self._needs_tokens(now)
        peer_ids = [peer_id for peer_id, link in self._links.items() if missing_count and link.can_supply_token(now)]
        peer_ids = sorted(peer_ids, key=lambda each: (each <= self._last_asked_peer_id, each))[:missing_count]
        for peer_id, link in self._links.items():
            link.set_token_request(peer_id in peer_ids)
        if peer_ids:
            self._asked_until, self._last_asked_peer_id = now + TOKEN_TIMEOUT_S, peer_ids[-1]

    def is_renewal_due(self, now: float) -> bool:
        """A needed token waits for its successor."""
        has_old_token = bool(self._tokens) and now > self._tokens[0].received_at + self._renewal_age_s
        return has_old_token and (len(self._tokens) > 1 or not self._needs_tokens(now))

    async def renew_token(self) -> None:
        async with self.lock:
            if self.is_renewal_due(get_monotonic_time()):
                await self.spend_token()

    def record_draw(self, requested_at: float) -> None:
        """`requested_at` is that of the oldest key in a round's pads. If the session supplied it, tokens can end."""
        if requested_at >= self._session_started_at:
            self._lost_session_count = 0

    async def spend_token(self) -> bool:
        """Return whether no other run can have used the buffered key. Otherwise it is destroyed.

        The successor is fixed before the request, because two runs from a later snapshot both get the reply.
        """
        if not self._tokens:
            return True
        if not self._needs_tokens(get_monotonic_time()):
            self._tokens = deque([self._tokens[0]])
        if len(self._tokens) == 1:
            self._covered_since = math.inf
        is_fetched = False
        try:
            async with asyncio.timeout(TOKEN_TIMEOUT_S):
                is_fetched = await self._fetch_token(self._tokens[0])
        except TimeoutError:
            pass
        finally:
            self._tokens.popleft()
            if not is_fetched:
                self._tokens.clear()
                self._covered_since, self._lost_session_count = math.inf, 0
                for link in self._links.values():
                    link.destroy_drawn_keys(get_monotonic_time())
        return is_fetched

    def _needs_tokens(self, now: float) -> bool:
        is_unstable = self._lost_session_count >= MIN_LOST_SESSION_COUNT
        return is_unstable and now < self._session_started_at + self._lifetime_s
