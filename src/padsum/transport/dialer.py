"""Keeps outgoing connections alive."""

import asyncio
import logging
import random
import ssl
from collections.abc import Awaitable, Callable, Mapping
from typing import Generic, TypeVar

from padsum.clock import get_monotonic_time
from padsum.transport.connection import Channel, abort_when_silent
from padsum.transport.tls import Address, Identity

# Servers send heartbeats, so a longer time without a byte means that the connection is half open.
SILENCE_TIMEOUT_S = 12.0
MIN_RETRY_S = 0.02
MAX_RETRY_S = 2.0
# The delay between attempts is this fraction of the outage so far, which bounds the time that it adds to the outage.
RETRY_FRACTION = 0.1
STABLE_CONNECTION_S = 0.1

ChannelType = TypeVar("ChannelType", bound=Channel)

logger = logging.getLogger(__name__)


class Dialer(Generic[ChannelType]):
    """Runs `serve` for each connection to a peer, and connects again when it raises ConnectionError."""

    def __init__(
        self,
        context: ssl.SSLContext,
        connect: Callable[[Address, ssl.SSLContext, Identity], Awaitable[ChannelType]],
        serve: Callable[[Identity, ChannelType], Awaitable[None]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        # Why the last connection to each peer has ended, or could not be opened.
        self.failures: dict[Identity, str] = {}
        self._context = context
        self._connect = connect
        self._serve = serve
        self._tasks = tasks
        self._dialed: dict[Identity, tuple[Address, asyncio.Task[None]]] = {}

    def set_peers(self, addresses: Mapping[Identity, Address]) -> None:
        """Dial exactly these peers. A connection to any other peer or address is closed."""
        for peer, (address, task) in list(self._dialed.items()):
            if addresses.get(peer) != address:
                task.cancel()
                del self._dialed[peer]
        for peer, address in addresses.items():
            if peer not in self._dialed:
                self._dialed[peer] = address, self._tasks.create_task(self._dial_peer(peer, address))

    async def _dial_peer(self, peer: Identity, address: Address) -> None:
        working_at = get_monotonic_time()
        while True:
            connected_at = watchdog = channel = None
            try:
                channel = await self._connect(address, self._context, peer)
                connected_at = get_monotonic_time()
                watchdog = asyncio.create_task(abort_when_silent(channel, SILENCE_TIMEOUT_S))
                await self._serve(peer, channel)
            except ConnectionError as error:
                is_silent = watchdog is not None and watchdog.done()
                failure = f"no byte in {SILENCE_TIMEOUT_S:g} s" if is_silent else str(error)
                if failure != self.failures.get(peer):
                    self.failures[peer] = failure
                    logger.info("no connection to %s: %s", peer, failure)
            finally:
                if watchdog is not None:
                    watchdog.cancel()
                if channel is not None:
                    channel.abort()
            now = get_monotonic_time()
            if connected_at is not None and now - connected_at > STABLE_CONNECTION_S:
                working_at = now
            delay_s = min(max(RETRY_FRACTION * (now - working_at), MIN_RETRY_S), MAX_RETRY_S)
            await asyncio.sleep(delay_s * random.uniform(0.7, 1.3))
