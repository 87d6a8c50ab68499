"""Connections that carry frames over mutual TLS."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol, cast

from padsum.errors import PadsumError
from padsum.transport.framing import CHUNK_BYTES, Framing, FramingError
from padsum.transport.framing import HEADER as HEADER
from padsum.transport.framing import PROTOCOL_VERSION as PROTOCOL_VERSION
from padsum.transport.tls import Address, Identity, IdentityError, get_peer_identity

# A model of 32 million parameters with its optimizer state and best version takes 640 MB.
MAX_FRAME_BYTES = 2**30
# The limit on queued bytes, in addition to twice the largest frame so far.
MAX_UNSENT_BYTES = 256 * 2**20
MAX_QUEUED_FRAME_COUNT = 64
CONNECT_TIMEOUT_S = 10.0
LISTEN_BACKLOG = 1024
# Some builds of Python for Linux lack the constant.
TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)

logger = logging.getLogger(__name__)


class ConnectionClosedError(PadsumError, ConnectionError):
    """The connection could not be opened, or has ended."""


class Channel(Protocol):
    """What a hospital needs of a connection."""

    @property
    def framing(self) -> Framing: ...

    def send(self, frame: bytes, is_urgent: bool = False) -> None: ...

    def resume_frame(self, previous: Framing) -> None: ...

    async def receive(self) -> bytes: ...

    def abort(self) -> None: ...


Connector = Callable[[Address, ssl.SSLContext, Identity], Awaitable[Channel]]


class Connection(asyncio.Protocol):
    """`get_frame_limit` returns the largest frame that a peer may send; a longer one ends the connection unread."""

    peer: Identity

    def __init__(
        self,
        get_frame_limit: Callable[[Identity], int] = lambda _: MAX_FRAME_BYTES,
        on_open: Callable[["Connection"], None] = lambda _: None,
    ) -> None:
        self.framing = Framing(lambda: get_frame_limit(self.peer))
        self.close_reason: str | None = None
        self._on_open = on_open
        self._transport: asyncio.Transport
        self._readable = asyncio.Event()
        self._is_reading_paused = False
        self._is_writing_paused = False
        self._max_frame_bytes = 0
        self._peer_certificate = b""

    @property
    def received_bytes(self) -> int:
        """Includes the bytes of incomplete frames."""
        return self.framing.received_bytes

    def get_peer_certificate(self) -> bytes:
        """Return the peer's certificate in DER, or b"" on a transport without TLS."""
        return self._peer_certificate

    def send(self, frame: bytes, is_urgent: bool = False) -> None:
        """Queue `frame` without blocking. An urgent frame overtakes the others, even one that is sent in part.

        On a closed connection this does nothing; `receive` reports the closure.
        """
        if self.close_reason is not None or self._transport.is_closing():
            return
        limit_bytes = MAX_UNSENT_BYTES + 2 * self._max_frame_bytes
        if self.framing.unsent_bytes + self._transport.get_write_buffer_size() > limit_bytes:
            self.abort(f"more than {limit_bytes} bytes are unsent")
            return
        self._max_frame_bytes = max(self._max_frame_bytes, len(frame))
        self.framing.queue_frame(frame, is_urgent)
        self._write_records()

    def resume_frame(self, previous: Framing) -> None:
        """Let the peer continue the large frame that it was sending when its `previous` connection ended."""
        self.framing.resume_frame(previous)
        self._write_records()

    async def receive(self) -> bytes:
        """Return the next frame. Frames that arrived before a closure are still returned."""
        while not self.framing.frames:
            if self.close_reason is not None:
                raise ConnectionClosedError(self.close_reason)
            if self._is_reading_paused:
                self._is_reading_paused = False
                self._transport.resume_reading()
            self._readable.clear()
            await self._readable.wait()
        return self.framing.frames.popleft()

    def close(self, reason: str = "closed locally") -> None:
        """End the connection after the queued frames are sent."""
        self._write_records(ignores_pause=True)
        self._set_closed(reason)
        self._transport.close()

    def abort(self, reason: str = "aborted locally") -> None:
        self._set_closed(reason)
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(CHUNK_BYTES)
        # An urgent frame cannot overtake the bytes in the kernel's send buffer, which otherwise grows to megabytes.
        if hasattr(tcp_socket := transport.get_extra_info("socket"), "setsockopt"):
            with contextlib.suppress(OSError):
                tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, 2 * CHUNK_BYTES)
        if isinstance(ssl_object := transport.get_extra_info("ssl_object"), ssl.SSLObject):
            self._peer_certificate = ssl_object.getpeercert(True) or b""
        try:
            self.peer = get_peer_identity(transport.get_extra_info("peercert"))
        except IdentityError as error:
            logger.warning("refused a connection: %s", error)
            self.abort(str(error))
        else:
            self._on_open(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._set_closed(f"connection lost: {exc!r}" if exc else "closed by the peer")

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._write_records()

    def data_received(self, data: bytes) -> None:
        if self.close_reason is not None:
            return
        try:
            self.framing.receive_data(data)
        except FramingError as error:
            self._refuse_frame(f"{self.peer} {error}")
            return
        if self.framing.frames:
            self._readable.set()
        if len(self.framing.frames) > MAX_QUEUED_FRAME_COUNT and not self._is_reading_paused:
            self._is_reading_paused = True
            self._transport.pause_reading()

    def _write_records(self, *, ignores_pause: bool = False) -> None:
        while (ignores_pause or not self._is_writing_paused) and not self._transport.is_closing():
            if (record := self.framing.pop_record()) is None:
                return
            self._transport.writelines(record)

    def _refuse_frame(self, reason: str) -> None:
        logger.warning("closing a connection: %s", reason)
        self.send(b"")  # The header lets a peer with another protocol version name the mismatch too.
        self.close(reason)

    def _set_closed(self, reason: str) -> None:
        self.close_reason = self.close_reason or reason
        self.framing.discard_records()
        self._readable.set()


async def connect(address: Address, context: ssl.SSLContext, expected_peer: Identity) -> Connection:
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            _, connection = await asyncio.get_running_loop().create_connection(
                Connection, address.host, address.port, ssl=context
            )
    except OSError as error:
        # asyncio replaces the text of a refusal with "Connect call failed" and the address.
        cause = "connection refused" if isinstance(error, ConnectionRefusedError) else str(error) or repr(error)
        raise ConnectionClosedError(f"cannot connect to {expected_peer} at {address}: {cause}") from None
    if connection.close_reason is None and connection.peer != expected_peer:
        connection.abort(f"{address} is {connection.peer}; expected {expected_peer}")
    if connection.close_reason is not None:
        raise ConnectionClosedError(connection.close_reason)
    return connection


async def serve_connections(
    address: Address,
    context: ssl.SSLContext,
    handle_connection: Callable[[Connection], Coroutine[Any, Any, None]],
    get_frame_limit: Callable[[Identity], int] = lambda _: MAX_FRAME_BYTES,
) -> None:
    """Run `handle_connection` for each authenticated peer, until cancelled. An unexpected error stops the server."""

    async def run_handler(connection: Connection) -> None:
        try:
            await handle_connection(connection)
        except ConnectionClosedError:
            pass
        finally:
            connection.close()

    accepted: asyncio.Queue[Connection] = asyncio.Queue()
    try:
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(get_frame_limit, accepted.put_nowait),
            address.host,
            address.port,
            ssl=context,
            backlog=LISTEN_BACKLOG,
            ssl_shutdown_timeout=2.0,
        )
    except OSError as error:
        raise PadsumError(f"cannot listen on {address}: {error}") from None
    try:
        async with asyncio.TaskGroup() as handlers:
            while True:
                handlers.create_task(run_handler(await accepted.get()))
    finally:
        server.close()
