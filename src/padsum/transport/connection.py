"""Connections that carry frames over mutual TLS."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable
from typing import Protocol, cast

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.system_errors import describe_error
from padsum.transport.candidates import dial_candidates
from padsum.transport.chunk_size import ChunkSizer
from padsum.transport.framing import FrameParser, FramingError
from padsum.transport.proxy import find_proxy, open_tunnel
from padsum.transport.records import CHUNK_BYTES, HEADER, Record, RecordKind, build_record, parse_header
from padsum.transport.resolver import resolve_address
from padsum.transport.send_queue import SendCheck, SendQueue
from padsum.transport.sessions import record_peer_protocol_version
from padsum.transport.tcp_counters import read_received_bytes
from padsum.transport.tls import Address, Identity, IdentityError, get_peer_identity

# A model of 100 million parameters with Adam's state, a control variate and its best version takes 2 GB. The aggregate
# that is replicated with it takes up to 300 MB.
MAX_FRAME_BYTES = 3 * 2**30
# The limit on queued bytes, in addition to twice the largest message so far, or twice that of each job in the queue.
MAX_UNSENT_BYTES = 256 * 2**20
# `send_when_writable` lets a large frame wait while the queue has more than this.
HIGH_WATER_BYTES = 64 * 2**20
MAX_QUEUED_FRAME_COUNT = 64
# TLS makes a record of each part of a write. Up to this size, joining the parts costs less than a second record.
MAX_JOINED_BYTES = 2**14
# After this many bytes, writing continues in the event loop's next iteration. A fast peer never pauses it.
MAX_BURST_BYTES = 2**21
CONNECT_TIMEOUT_S = 10.0
SILENCE_CHECK_COUNT = 6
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
    def is_receiving(self) -> bool: ...

    @property
    def received_bytes(self) -> int: ...

    def send(
        self, frame: bytes, is_urgent: bool = False, check: SendCheck | None = None, stream: str | None = None
    ) -> None: ...

    def allow_backlog(self, size_bytes: int, job_id: str) -> None: ...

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
        self.framing = FrameParser(lambda: get_frame_limit(self.peer))
        self.close_reason: str | None = None
        # If one job's frames keep a barrier, and so all other jobs, waiting for this long, the connection ends.
        self.barrier_timeout_s: float | None = None
        self._barrier_timer: asyncio.TimerHandle | None = None
        self._on_open = on_open
        self._queue = SendQueue()
        self._transport: asyncio.Transport
        self._readable = asyncio.Event()
        self._writable = asyncio.Event()
        self._is_reading_paused = False
        self._writing_paused_at: float | None = None
        self._sizer = ChunkSizer()
        self._burst_bytes = 0
        self._max_message_bytes = 0
        # By job ID, the largest message since the queue was last empty, and the sum of those.
        self._job_message_bytes: dict[str, int] = {}
        self._total_message_bytes = 0
        self._peer_certificate = b""
        self._tls_socket: socket.socket | None = None

    @property
    def received_bytes(self) -> int:
        """Rises with every packet, also within a frame or a TLS record. Only its changes have a meaning."""
        return self.framing.received_bytes + read_received_bytes(self._tls_socket)

    @property
    def is_receiving(self) -> bool:
        return self.framing.is_receiving

    @property
    def has_backlog(self) -> bool:
        return self._queue.has_frames

    @property
    def _can_write(self) -> bool:
        return self._writing_paused_at is None and self._burst_bytes < MAX_BURST_BYTES

    def get_peer_certificate(self) -> bytes:
        """Return the peer's certificate in DER, or b"" on a transport without TLS."""
        return self._peer_certificate

    def send(
        self,
        frame: bytes | bytearray,
        is_urgent: bool = False,
        check: SendCheck | None = None,
        stream: str | None = None,
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        """Queue `frame` without blocking, in the order that SendQueue describes.

        A caller with `on_sent` limits its own frames, which therefore do not count towards MAX_UNSENT_BYTES.
        On a closed connection this does nothing; `receive` reports the closure.
        """
        if self.close_reason is not None or self._transport.is_closing():
            return
        limit_bytes = MAX_UNSENT_BYTES + 2 * max(self._max_message_bytes, self._total_message_bytes)
        if self._queue.unsent_bytes + self._transport.get_write_buffer_size() > limit_bytes:
            self._abort_with_warning(f"more than {limit_bytes} bytes are unsent")
            return
        if self._can_write and not (self._queue.has_frames or check or on_sent) and len(frame) <= CHUNK_BYTES:
            self._write_record(build_record(RecordKind.FRAME, 0, frame))
            return
        self._max_message_bytes = max(self._max_message_bytes, len(frame))
        self._queue.queue_frame(frame, is_urgent, check, stream, on_sent)
        self._write_records()
        if self.barrier_timeout_s and self._barrier_timer is None and self._queue.has_blocked_barrier:
            reason = f"a job's data has delayed all other jobs for barrier_timeout_s={self.barrier_timeout_s:g}"
            loop = asyncio.get_running_loop()
            self._barrier_timer = loop.call_later(self.barrier_timeout_s, self._abort_with_warning, reason)

    async def send_when_writable(self, frame: bytes | bytearray) -> None:
        """Like `send`, but a frame above CHUNK_BYTES waits until at most HIGH_WATER_BYTES are unsent."""
        while len(frame) > CHUNK_BYTES and self._queue.unsent_bytes > HIGH_WATER_BYTES:
            self._writable.clear()
            await self._writable.wait()
        self.send(frame)

    def allow_backlog(self, size_bytes: int, job_id: str) -> None:
        """Call this before each frame of a job's message of `size_bytes`, so that the jobs' limits add up."""
        if (growth_bytes := size_bytes - self._job_message_bytes.get(job_id, 0)) > 0:
            self._job_message_bytes[job_id] = size_bytes
            self._total_message_bytes += growth_bytes
            self._max_message_bytes = max(self._max_message_bytes, size_bytes)

    async def receive(self) -> bytes:
        """Return the next frame. Frames that arrived before a closure are still returned."""
        await self.peek()
        return self.framing.frames.popleft()

    async def peek(self) -> bytes:
        """Return the next frame, and leave it for `receive`."""
        while not self.framing.frames:
            if self.close_reason is not None:
                raise ConnectionClosedError(self.close_reason)
            if self._is_reading_paused:
                self._is_reading_paused = False
                self._transport.resume_reading()
            self._readable.clear()
            await self._readable.wait()
        return self.framing.frames[0]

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
        self._resize_buffers()
        tcp_socket = transport.get_extra_info("socket")
        if isinstance(ssl_object := transport.get_extra_info("ssl_object"), ssl.SSLObject):
            self._peer_certificate, self._tls_socket = ssl_object.getpeercert(True) or b"", tcp_socket
        try:
            self.peer = get_peer_identity(transport.get_extra_info("peercert"))
        except IdentityError as error:
            logger.warning("refused a connection: %s", error)
            self.abort(str(error))
        else:
            self._on_open(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._set_closed(f"connection lost: {describe_error(exc)}" if exc else "closed by the peer")

    def pause_writing(self) -> None:
        if self._writing_paused_at is None:
            self._writing_paused_at = get_monotonic_time()

    def resume_writing(self) -> None:
        if self._writing_paused_at is not None:
            self._sizer.record_pause(get_monotonic_time() - self._writing_paused_at)
        self._writing_paused_at = None
        self._write_records()

    def data_received(self, data: bytes) -> None:
        if self.close_reason is not None:
            return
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
        while (ignores_pause or self._can_write) and not self._transport.is_closing():
            if self._queue.chunk_bytes != self._sizer.chunk_bytes:
                self._resize_buffers()  # This may pause or resume the writer.
                continue
            if (record := self._queue.pop_record()) is None:
                self._job_message_bytes.clear()
                self._total_message_bytes = 0
                break
            self._write_record(record)
            if parse_header(memoryview(record[0]), 0)[1] == RecordKind.CHUNK:
                self._sizer.record_chunk(len(record[1]))
        self._handle_progress()

    def _resize_buffers(self) -> None:
        chunk_bytes = self._queue.chunk_bytes = self._sizer.chunk_bytes
        # An urgent frame cannot overtake the bytes in the kernel's send buffer, which otherwise grows to megabytes.
        if hasattr(tcp_socket := self._transport.get_extra_info("socket"), "setsockopt"):
            with contextlib.suppress(OSError):
                tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, 2 * chunk_bytes)
        self._transport.set_write_buffer_limits(chunk_bytes)

    def _handle_progress(self) -> None:
        if self._queue.unsent_bytes <= HIGH_WATER_BYTES:
            self._writable.set()
        if self._barrier_timer is not None and not self._queue.has_blocked_barrier:
            self._barrier_timer.cancel()
            self._barrier_timer = None

    def _write_record(self, record: Record) -> None:
        header, payload = record
        _traffic_bytes[0] += len(header) + len(payload)
        if self._tls_socket is not None and len(payload) <= MAX_JOINED_BYTES:
            self._transport.write(header + payload)
        else:
            self._transport.writelines(record)
        self._burst_bytes += len(payload)
        if self._burst_bytes >= MAX_BURST_BYTES > self._burst_bytes - len(payload):
            asyncio.get_running_loop().call_soon(self._start_burst)

    def _start_burst(self) -> None:
        self._burst_bytes = 0
        self._write_records()

    def _abort_with_warning(self, reason: str) -> None:
        logger.warning("ending the connection to %s: %s", self.peer, reason)
        self.abort(reason)

    def _refuse_frame(self, reason: str) -> None:
        logger.warning("closing a connection: %s", reason)
        self.send(b"")  # The header lets a peer with another protocol version name the mismatch too.
        self.close(reason)

    def _set_closed(self, reason: str) -> None:
        self.close_reason, self._tls_socket = self.close_reason or reason, None
        self.framing.end_stream()
        self._queue = SendQueue()
        self._handle_progress()
        self._readable.set()


async def abort_when_silent(channel: Channel, timeout_s: float) -> None:
    """Count checks instead of seconds, so that a pause of this process is not taken for the peer's silence."""
    silent_check_count = 0
    while silent_check_count < SILENCE_CHECK_COUNT:
        received_bytes = channel.received_bytes
        await asyncio.sleep(timeout_s / SILENCE_CHECK_COUNT)
        silent_check_count = silent_check_count + 1 if channel.received_bytes == received_bytes else 0
    channel.abort()


async def open_socket(address: Address) -> socket.socket:
    """Connect to the first of the name's addresses that answers, of either family."""
    return await dial_candidates(await resolve_address(address))


async def connect(address: Address, context: ssl.SSLContext | None, expected_peer: Identity) -> Connection:
    """`context` is None on a simulated network, which has neither TLS nor sockets."""
    loop, proxy = asyncio.get_running_loop(), find_proxy(address)
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            if context is None:
                _, connection = await loop.create_connection(Connection, address.host, address.port)
            else:
                opening = open_socket(address) if proxy is None else open_tunnel(proxy, address, CONNECT_TIMEOUT_S)
                _, connection = await loop.create_connection(
                    Connection, sock=await opening, ssl=context, server_hostname=address.host
                )
    except OSError as error:
        cause = describe_error(error)
        route = "" if proxy is None else f" through proxy {proxy.address}"
        raise ConnectionClosedError(f"cannot connect to {expected_peer} at {address}{route}: {cause}") from None
    if connection.close_reason is None and connection.peer != expected_peer:
        connection.abort(f"{address} is {connection.peer}; expected {expected_peer}")
    if connection.close_reason is not None:
        raise ConnectionClosedError(connection.close_reason)
    return connection
