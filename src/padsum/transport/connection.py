"""Connections that carry frames over mutual TLS."""

import asyncio
import contextlib
import logging
import re
import socket
import ssl
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol, cast

from padsum.errors import PadsumError
from padsum.tasks import wait_for_event
from padsum.transport.framing import CHUNK_BYTES, HEADER, Framing, FramingError
from padsum.transport.proxy import find_proxy, open_tunnel
from padsum.transport.sessions import record_peer_protocol_version
from padsum.transport.tls import Address, Identity, IdentityError, get_peer_identity

# A model of 32 million parameters with its optimizer state and best version takes 640 MB.
MAX_FRAME_BYTES = 2**30
# The limit on queued bytes, in addition to twice the largest frame so far.
MAX_UNSENT_BYTES = 256 * 2**20
MAX_QUEUED_FRAME_COUNT = 64
CONNECT_TIMEOUT_S = 10.0
SHUTDOWN_TIMEOUT_S = 2.0
LISTEN_BACKLOG = 1024
ACCEPT_RETRY_S = 0.1
SILENCE_CHECK_COUNT = 6
MAX_CLIENT_HELLO_BYTES = 4096
ROUTING_ID_PATTERN = re.compile(rb"padsum-route/([0-9]{1,6})/")
# Some builds of Python for Linux lack the constant.
TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)

logger = logging.getLogger(__name__)
_traffic_bytes = [0, 0]


def get_traffic_bytes() -> tuple[int, int]:
    """Return the bytes that this process has sent and received on all its network connections."""
    return _traffic_bytes[0], _traffic_bytes[1]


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
    """`get_frame_limit` returns the largest frame that a peer may send; a longer one ends the connection unread.

    `peer` is given only for a local socket without TLS.
    """

    peer: Identity

    def __init__(
        self,
        get_frame_limit: Callable[[Identity], int] = lambda _: MAX_FRAME_BYTES,
        on_open: Callable[["Connection"], None] = lambda _: None,
        peer: Identity | None = None,
    ) -> None:
        self._local_peer = peer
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

    @property
    def is_receiving(self) -> bool:
        return self.framing.is_receiving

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
            self.peer = self._local_peer or get_peer_identity(transport.get_extra_info("peercert"))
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
        if self._local_peer is None:
            _traffic_bytes[1] += len(data)
        if not self.framing.received_bytes and len(data) >= HEADER.size:
            record_peer_protocol_version(str(self.peer), HEADER.unpack_from(data)[0])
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
            if self._local_peer is None:
                _traffic_bytes[0] += sum(map(len, record))
            self._transport.writelines(record)

    def _refuse_frame(self, reason: str) -> None:
        logger.warning("closing a connection: %s", reason)
        self.send(b"")  # The header lets a peer with another protocol version name the mismatch too.
        self.close(reason)

    def _set_closed(self, reason: str) -> None:
        self.close_reason = self.close_reason or reason
        self.framing.end_stream()
        self._readable.set()


class FrameResumer:
    """Keeps the stream of each peer's last session, which may hold a part of a frame."""

    def __init__(self) -> None:
        self._framings: dict[Identity, Framing] = {}

    def resume_frame(self, connection: Connection) -> None:
        """Call this after the peer's previous connection has been ended."""
        if (previous := self._framings.get(connection.peer, connection.framing)) is not connection.framing:
            connection.resume_frame(previous)
        self._framings[connection.peer] = connection.framing


async def abort_when_silent(channel: Channel, timeout_s: float) -> None:
    """Count checks instead of seconds, so that a pause of this process is not taken for the peer's silence."""
    silent_check_count = 0
    while silent_check_count < SILENCE_CHECK_COUNT:
        received_bytes = channel.framing.received_bytes
        await asyncio.sleep(timeout_s / SILENCE_CHECK_COUNT)
        silent_check_count = silent_check_count + 1 if channel.framing.received_bytes == received_bytes else 0
    channel.abort()


def set_routing_id(context: ssl.SSLContext, routing_id: int) -> None:
    """Let a server read `routing_id` before the TLS handshake. It selects a process, and authenticates nothing."""
    context.set_alpn_protocols([f"padsum-route/{routing_id}/"])


async def accept_connection(connection: Connection, tcp_socket: socket.socket, context: ssl.SSLContext | None) -> bool:
    """Run the server's side of the TLS handshake. Return whether `connection` is open."""
    try:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().connect_accepted_socket(
            lambda: connection, tcp_socket, ssl=context, ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_S
        )
    except OSError:
        return False
    return connection.close_reason is None


async def _peek_routing_id(tcp_socket: socket.socket) -> int | None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(tcp_socket.fileno(), is_readable.set)
    try:
        await wait_for_event(is_readable, CONNECT_TIMEOUT_S)
        match = ROUTING_ID_PATTERN.search(tcp_socket.recv(MAX_CLIENT_HELLO_BYTES, socket.MSG_PEEK))
    except OSError:
        return None
    finally:
        loop.remove_reader(tcp_socket.fileno())
    return None if match is None else int(match[1])


async def connect(address: Address, context: ssl.SSLContext, expected_peer: Identity) -> Connection:
    loop, proxy = asyncio.get_running_loop(), find_proxy(address)
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            if proxy is None:
                _, connection = await loop.create_connection(Connection, address.host, address.port, ssl=context)
            else:
                tunnel = await open_tunnel(proxy, address, CONNECT_TIMEOUT_S)
                _, connection = await loop.create_connection(
                    Connection, sock=tunnel, ssl=context, server_hostname=address.host
                )
    except OSError as error:
        # asyncio replaces the text of a refusal with "Connect call failed" and the address.
        cause = "connection refused" if isinstance(error, ConnectionRefusedError) else str(error) or repr(error)
        route = "" if proxy is None else f" through proxy {proxy.address}"
        raise ConnectionClosedError(f"cannot connect to {expected_peer} at {address}{route}: {cause}") from None
    if connection.close_reason is None and connection.peer != expected_peer:
        connection.abort(f"{address} is {connection.peer}; expected {expected_peer}")
    if connection.close_reason is not None:
        raise ConnectionClosedError(connection.close_reason)
    return connection


async def serve_connections(
    address: Address,
    context: ssl.SSLContext | None,
    handle_connection: Callable[[Connection], Coroutine[Any, Any, None]],
    get_frame_limit: Callable[[Identity], int] = lambda _: MAX_FRAME_BYTES,
    divert_socket: Callable[[socket.socket, int], bool] | None = None,
) -> None:
    """Run `handle_connection` for each authenticated peer, until cancelled. An unexpected error stops the server.

    `divert_socket` is offered each connection that has a routing ID, and returns whether another process serves it.
    """

    async def run_handler(connection: Connection) -> None:
        try:
            await handle_connection(connection)
        except ConnectionClosedError:
            pass
        finally:
            connection.close()

    async def route_socket(tcp_socket: socket.socket) -> None:
        routing_id = await _peek_routing_id(tcp_socket)
        if routing_id is not None and divert_socket is not None and divert_socket(tcp_socket, routing_id):
            tcp_socket.close()
        elif await accept_connection(connection := Connection(get_frame_limit), tcp_socket, context):
            await run_handler(connection)

    async def accept_sockets(descriptor: int, handlers: asyncio.TaskGroup) -> None:
        with socket.socket(fileno=socket.dup(descriptor)) as listener:
            listener.setblocking(False)
            listener.listen(LISTEN_BACKLOG)
            while True:
                try:
                    handlers.create_task(route_socket((await asyncio.get_running_loop().sock_accept(listener))[0]))
                except OSError as error:
                    logger.warning("cannot accept a connection: %s", error)
                    await asyncio.sleep(ACCEPT_RETRY_S)

    accepted: asyncio.Queue[Connection] = asyncio.Queue()
    try:
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(get_frame_limit, accepted.put_nowait),
            address.host,
            address.port,
            ssl=context,
            backlog=LISTEN_BACKLOG,
            ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_S,
            start_serving=divert_socket is None,
        )
    except OSError as error:
        raise PadsumError(f"cannot listen on {address}: {error}") from None
    try:
        async with asyncio.TaskGroup() as handlers:
            for listener in server.sockets if divert_socket else ():
                handlers.create_task(accept_sockets(listener.fileno(), handlers))
            while True:
                handlers.create_task(run_handler(await accepted.get()))
    finally:
        server.close()
