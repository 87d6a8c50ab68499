"""Keeps one outgoing connection to a coordinator alive."""

import asyncio
import logging
import math
import random
import ssl
from collections.abc import Callable

from padsum.clock import get_monotonic_time
from padsum.hospital.status import CoordinatorConnection
from padsum.transport.connection import Channel, Connector, abort_when_silent
from padsum.transport.framing import Framing
from padsum.transport.proxy import find_proxy
from padsum.transport.tls import Address, Identity

# Coordinators send beacons, so a longer time without a byte means that the connection is half open.
SILENCE_TIMEOUT_S = 12.0
MIN_RETRY_S = 0.02
MAX_RETRY_S = 2.0
# The delay between attempts is this fraction of the outage so far, which bounds the time that it adds to the outage.
RETRY_FRACTION = 0.1
STABLE_CONNECTION_S = 0.1

logger = logging.getLogger(__name__)


class Dialer:
    def __init__(self, coordinator_id: int, address: Address, context: ssl.SSLContext, connect: Connector) -> None:
        self.sent_at = -math.inf
        self._peer = Identity("coordinator", str(coordinator_id))
        self._address = address
        self._context = context
        self._connect = connect
        self._channel: Channel | None = None
        self._last_failure = ""

    @property
    def is_receiving(self) -> bool:
        return self._channel is not None and self._channel.framing.is_receiving

    def get_status(self) -> CoordinatorConnection:
        is_connected, proxy = self._channel is not None, find_proxy(self._address)
        problem = "" if is_connected else self._last_failure
        if problem and str(self._peer) not in problem:
            problem = f"no connection to {self._peer}: {problem}"
        return CoordinatorConnection(self._peer.node_id, is_connected, str(proxy.address) if proxy else None, problem)

    def send(self, frame: bytes, is_urgent: bool) -> None:
        if self._channel is not None:
            self.sent_at = get_monotonic_time()
            self._channel.send(frame, is_urgent)

    async def run(
        self,
        handle_connect: Callable[[], None],
        handle_frame: Callable[[bytes], None],
        handle_disconnect: Callable[[], None],
    ) -> None:
        working_at = get_monotonic_time()
        previous_framing: Framing | None = None
        while True:
            connected_at = watchdog = None
            try:
                self._channel = channel = await self._connect(self._address, self._context, self._peer)
                connected_at = get_monotonic_time()
                watchdog = asyncio.create_task(abort_when_silent(channel, SILENCE_TIMEOUT_S))
                if previous_framing is not None:
                    channel.resume_frame(previous_framing)
                previous_framing = channel.framing
                handle_connect()
                while True:
                    handle_frame(await channel.receive())
            except ConnectionError as error:
                is_silent = watchdog is not None and watchdog.done()
                failure = f"no byte in {SILENCE_TIMEOUT_S:g} s" if is_silent else str(error)
            finally:
                if watchdog is not None:
                    watchdog.cancel()
                if self._channel is not None:
                    self._channel.abort()
                    self._channel = None
            now = get_monotonic_time()
            if connected_at is not None:
                handle_disconnect()
                if now - connected_at > STABLE_CONNECTION_S:
                    working_at = now
            if failure != self._last_failure:
                self._last_failure = failure
                logger.info("no connection to %s: %s", self._peer, failure)
            delay_s = min(max(RETRY_FRACTION * (now - working_at), MIN_RETRY_S), MAX_RETRY_S)
            await asyncio.sleep(delay_s * random.uniform(0.7, 1.3))
