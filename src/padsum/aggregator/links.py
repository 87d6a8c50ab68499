"""The two kinds of link between an aggregator and a coordinator: a connection, or a queue within one process."""

import asyncio
import math
from collections.abc import Callable
from itertools import groupby
from typing import Any, Generic, TypeVar

import msgspec

from padsum.datapath.messages import BlobFrame, Command, LinkOpened, Notice, get_stream
from padsum.encoding import encode_to_buffer
from padsum.errors import ConfigError
from padsum.protocol.messages import BlobPart
from padsum.transport.connection import Connection, ConnectionClosedError

MAX_BATCH_BYTES = 2**20
# A new term or roster must follow all queued blobs. After this time, a new connection is the faster way to it.
BARRIER_TIMEOUT_S = 3.0
# A plan's policy raises ConfigError, and invalid UTF-8 raises a ValueError.
_DECODE_ERRORS = (msgspec.DecodeError, ConfigError, ValueError, RecursionError, MemoryError)

Outgoing = TypeVar("Outgoing")
Incoming = TypeVar("Incoming")

_command_decoder = msgspec.msgpack.Decoder(list[Command] | BlobPart)
_notice_decoder = msgspec.msgpack.Decoder(list[Notice])
_opening_decoder = msgspec.msgpack.Decoder(tuple[LinkOpened])


def is_link_opening(frame: bytes) -> bool:
    try:
        return bool(_opening_decoder.decode(frame))
    except _DECODE_ERRORS:
        return False


class RemoteLink(Generic[Outgoing, Incoming]):
    """A batch leaves at the end of the event loop's iteration, or `batch_interval_s` after the previous one."""

    is_local = False

    def __init__(self, connection: Connection, decoder: msgspec.msgpack.Decoder[Any], is_urgent: bool) -> None:
        self.batch_interval_s = 0.0
        self._connection = connection
        self._decoder = decoder
        self._is_urgent = is_urgent
        self._batch: list[Outgoing] = []
        self._batch_bytes = 0
        self._flushed_at = -math.inf
        self._timer: asyncio.Handle | None = None

    @property
    def received_bytes(self) -> int:
        return self._connection.received_bytes

    def send(self, message: Outgoing, size_bytes: int = 0) -> None:
        self._batch.append(message)
        self._batch_bytes += size_bytes
        if self._batch_bytes >= MAX_BATCH_BYTES:
            self._flush_batch()
        elif self._timer is None:
            loop = asyncio.get_running_loop()
            delay_s = self._flushed_at + self.batch_interval_s - loop.time()
            self._timer = (
                loop.call_later(delay_s, self._flush_batch) if delay_s > 0 else loop.call_soon(self._flush_batch)
            )

    def send_separately(self, message: Outgoing, is_urgent: bool, job_id: str = "") -> None:
        frame = encode_to_buffer([message])
        self._connection.allow_backlog(len(frame), job_id)
        self._connection.send(frame, is_urgent, stream=get_stream(message))

    def relay(self, message: Outgoing, on_sent: Callable[[], None]) -> None:
        self._flush_batch()
        stream = get_stream(message)
        self._connection.send(encode_to_buffer([message]), stream is None, stream=stream, on_sent=on_sent)

    def send_blob(self, frames: list[BlobFrame]) -> None:
        self._flush_batch()
        for part, frame in frames:
            self._connection.allow_backlog(part.size_bytes, part.job_id)
            self._connection.send(frame, stream=part.job_id)

    def abort(self, reason: str) -> None:
        self._connection.abort(reason)

    async def receive(self) -> list[Incoming]:
        frame = await self._connection.receive()
        try:
            batch = self._decoder.decode(frame)
        except _DECODE_ERRORS as error:
            raise ConnectionClosedError(f"{self._connection.peer} sent a malformed message: {error}") from None
        return batch if isinstance(batch, list) else [BlobFrame(batch, frame)]  # type: ignore[list-item]

    def _flush_batch(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        batch, self._batch, self._batch_bytes, self._timer = self._batch, [], 0, None
        if not batch:
            return
        self._flushed_at = asyncio.get_running_loop().time()
        try:
            self._send_batch(batch)
        except MemoryError:
            self.abort("no memory for a batch, whose messages are lost")

    def _send_batch(self, batch: list[Outgoing]) -> None:
        if self._is_urgent or not self._connection.has_backlog:
            self._connection.send(encode_to_buffer(batch), self._is_urgent)
            return
        # As one frame, the batch would wait for the blobs of all jobs.
        for stream, messages in groupby(batch, get_stream):
            self._connection.send(encode_to_buffer(list(messages)), stream=stream)


class LocalLink(Generic[Outgoing, Incoming]):
    """Passes the messages themselves, so the leader's own aggregator costs no encoding and no copy."""

    is_local = True

    def __init__(self) -> None:
        self.batch_interval_s = 0.0
        # Counts messages. It only has to change when one arrives.
        self.received_bytes = 0
        self.peer: LocalLink[Any, Any] = self
        self._inbox: list[Incoming] = []
        self._readable = asyncio.Event()
        self._close_reason: str | None = None

    def send(self, message: Outgoing | BlobFrame, size_bytes: int = 0) -> None:
        if self._close_reason is None:
            self.peer._inbox.append(message)
            self.peer.received_bytes += 1
            self.peer._readable.set()

    def send_separately(self, message: Outgoing, is_urgent: bool, job_id: str = "") -> None:
        self.send(message)

    def relay(self, message: Outgoing, on_sent: Callable[[], None]) -> None:
        self.send(message)
        on_sent()

    def send_blob(self, frames: list[BlobFrame]) -> None:
        for frame in frames:
            self.send(frame)

    def abort(self, reason: str) -> None:
        for end in (self, self.peer):
            end._close_reason = end._close_reason or reason
            end._readable.set()

    async def receive(self) -> list[Incoming]:
        await self._readable.wait()
        if self._close_reason is not None:
            raise ConnectionClosedError(self._close_reason)
        self._readable.clear()
        batch, self._inbox = self._inbox, []
        return batch


AggregatorEnd = RemoteLink[Notice, Command | BlobFrame] | LocalLink[Notice, Command | BlobFrame]
CoordinatorEnd = RemoteLink[Command, Notice] | LocalLink[Command, Notice]


def open_aggregator_end(connection: Connection) -> AggregatorEnd:
    """Its batches overtake the partial sums and the large responses."""
    return RemoteLink(connection, _command_decoder, is_urgent=True)


def open_coordinator_end(connection: Connection) -> CoordinatorEnd:
    connection.barrier_timeout_s = BARRIER_TIMEOUT_S
    return RemoteLink(connection, _notice_decoder, is_urgent=False)


def open_local_link() -> tuple[AggregatorEnd, CoordinatorEnd]:
    first, second = LocalLink[Notice, Command | BlobFrame](), LocalLink[Command, Notice]()
    first.peer, second.peer = second, first
    return first, second
