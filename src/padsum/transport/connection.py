"""Length-prefixed frames over mutual TLS. Every frame header carries the protocol version."""

import asyncio
import logging
import ssl
import struct
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol, cast

from padsum.errors import PadsumError
from padsum.transport.tls import Address, Identity, IdentityError, get_peer_identity

PROTOCOL_VERSION = 1
HEADER = struct.Struct(">HI")
MAX_FRAME_BYTES = 256 * 2**20
MAX_QUEUED_FRAME_COUNT = 64
MAX_UNSENT_BYTES = 2 * MAX_FRAME_BYTES
# TLS encrypts a write at once, into a buffer that never shrinks. Chunks keep that buffer small and in the CPU cache.
WRITE_CHUNK_BYTES = 2**17
CONNECT_TIMEOUT_S = 10.0
LISTEN_BACKLOG = 1024

logger = logging.getLogger(__name__)


class ConnectionClosedError(PadsumError, ConnectionError):
    """The connection could not be opened, or has ended."""


class Channel(Protocol):
    """What a hospital needs of a connection."""

    def send(self, frame: bytes) -> None: ...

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
        self._get_frame_limit = get_frame_limit
        self._on_open = on_open
        self._transport: asyncio.Transport
        self._buffer = bytearray()
        self._frames: deque[bytes] = deque()
        self._readable = asyncio.Event()
        self._is_paused = False
        self._unsent_chunks: deque[bytes | memoryview] = deque()
        self._unsent_bytes = 0
        self._is_writing_paused = False
        self.close_reason: str | None = None
        # Includes the bytes of an incomplete frame.
        self.received_bytes = 0

    def send(self, frame: bytes) -> None:
        """Queue `frame` without blocking. On a closed connection this does nothing; `receive` reports the closure."""
        if self.close_reason is not None or self._transport.is_closing():
            return
        if self._unsent_bytes + self._transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self.abort(f"more than {MAX_UNSENT_BYTES} bytes are unsent")
            return
        header = HEADER.pack(PROTOCOL_VERSION, len(frame))
        if len(frame) <= WRITE_CHUNK_BYTES and not self._unsent_chunks:
            self._transport.writelines((header, frame))
            return
        view = memoryview(frame)
        self._unsent_chunks.append(header + view[:WRITE_CHUNK_BYTES])
        starts = range(WRITE_CHUNK_BYTES, len(frame), WRITE_CHUNK_BYTES)
        self._unsent_chunks.extend(view[start : start + WRITE_CHUNK_BYTES] for start in starts)
        self._unsent_bytes += len(header) + len(frame)
        self._write_chunks()

    async def receive(self) -> bytes:
        """Return the next frame. Frames that arrived before a closure are still returned."""
        while not self._frames:
            if self.close_reason is not None:
                raise ConnectionClosedError(self.close_reason)
            if self._is_paused:
                self._is_paused = False
                self._transport.resume_reading()
            self._readable.clear()
            await self._readable.wait()
        return self._frames.popleft()

    def close(self, reason: str = "closed locally") -> None:
        """End the connection after the queued frames are sent."""
        self._write_chunks(ignores_pause=True)
        self._set_closed(reason)
        self._transport.close()

    def abort(self, reason: str = "aborted locally") -> None:
        self._set_closed(reason)
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(WRITE_CHUNK_BYTES)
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
        self._write_chunks()

    def data_received(self, data: bytes) -> None:
        if self.close_reason is not None:
            return
        self.received_bytes += len(data)
        buffer = self._buffer
        buffer += data
        while len(buffer) >= HEADER.size:
            version, frame_bytes = HEADER.unpack_from(buffer)
            if version != PROTOCOL_VERSION:
                self._refuse_frame(f"{self.peer} has protocol_version={version}; this node has {PROTOCOL_VERSION}")
                return
            if frame_bytes > (limit := self._get_frame_limit(self.peer)):
                self._refuse_frame(f"{self.peer} sent frame_bytes={frame_bytes}, above the limit of {limit}")
                return
            end = HEADER.size + frame_bytes
            if len(buffer) < end:
                break
            with memoryview(buffer) as view:
                self._frames.append(bytes(view[HEADER.size : end]))
            del buffer[:end]
            self._readable.set()
        if len(self._frames) > MAX_QUEUED_FRAME_COUNT and not self._is_paused:
            self._is_paused = True
            self._transport.pause_reading()

    def _write_chunks(self, *, ignores_pause: bool = False) -> None:
        while (
            self._unsent_chunks and (ignores_pause or not self._is_writing_paused) and not self._transport.is_closing()
        ):
            chunk = self._unsent_chunks.popleft()
            self._unsent_bytes -= len(chunk)
            self._transport.write(chunk)

    def _refuse_frame(self, reason: str) -> None:
        logger.warning("closing a connection: %s", reason)
        self.send(b"")  # The header lets a peer with another protocol version name the mismatch too.
        self.close(reason)

    def _set_closed(self, reason: str) -> None:
        self.close_reason = self.close_reason or reason
        self._unsent_chunks.clear()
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
