"""Keeps one outgoing connection to a coordinator alive."""

import asyncio
import logging
import random
import ssl
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.transport.connection import Channel, Connector
from padsum.transport.tls import Address, Identity

# Coordinators send beacons, so a longer silence means that the connection is half open.
SILENCE_TIMEOUT_S = 12.0
MIN_RETRY_S = 0.02
MAX_RETRY_S = 2.0
# The delay between attempts is this fraction of the outage so far, which bounds the time that it adds to the outage.
RETRY_FRACTION = 0.1
STABLE_CONNECTION_S = 0.1

logger = logging.getLogger(__name__)


class Dialer:
    def __init__(self, coordinator_id: int, address: Address, context: ssl.SSLContext, connect: Connector) -> None:
        self._peer = Identity("coordinator", str(coordinator_id))
        self._address = address
        self._context = context
        self._connect = connect
        self._channel: Channel | None = None

    def send(self, frame: bytes) -> None:
        if self._channel is not None:
            self._channel.send(frame)

    async def run(self, handle_frame: Callable[[bytes], None], handle_disconnect: Callable[[], None]) -> None:
        working_at, last_failure = get_monotonic_time(), ""
        while True:
            connected_at = None
            try:
                self._channel = channel = await self._connect(self._address, self._context, self._peer)
                connected_at = get_monotonic_time()
                while True:
                    async with asyncio.timeout(SILENCE_TIMEOUT_S):
                        frame = await channel.receive()
                    handle_frame(frame)
            except (ConnectionError, TimeoutError) as error:
                failure = str(error) or f"no message in {SILENCE_TIMEOUT_S:g} s"
            finally:
                if self._channel is not None:
                    self._channel.abort()
                    self._channel = None
            now = get_monotonic_time()
            if connected_at is not None:
                handle_disconnect()
                if now - connected_at > STABLE_CONNECTION_S:
                    working_at = now
            if failure != last_failure:
                logger.info("no connection to %s: %s", self._peer, last_failure := failure)
            delay_s = min(max(RETRY_FRACTION * (now - working_at), MIN_RETRY_S), MAX_RETRY_S)
            await asyncio.sleep(delay_s * random.uniform(0.7, 1.3))
