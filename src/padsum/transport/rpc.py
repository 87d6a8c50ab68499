"""Concurrent request/reply calls over one connection. Requests and replies are msgspec types."""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from padsum.errors import PadsumError
from padsum.transport.connection import Connection, ConnectionClosedError, connect
from padsum.transport.tls import Address, Identity

MAX_CONCURRENT_REQUESTS = 64

Reply = TypeVar("Reply")


class RemoteError(PadsumError):
    """The peer refused the request; the message is the peer's."""


class RpcUnavailableError(PadsumError):
    """The peer did not reply. It may or may not have executed the request."""


class _Envelope(msgspec.Struct, array_like=True):
    call_id: int
    error: str | None
    content: msgspec.Raw


_envelope_decoder = msgspec.msgpack.Decoder(_Envelope)
_DECODE_ERRORS = (msgspec.DecodeError, ValueError, RecursionError)


class RpcClient:
    """Connects on demand, and again after a failure."""

    def __init__(self, address: Address, context: ssl.SSLContext, peer: Identity) -> None:
        self.address = address
        self.peer = peer
        self._context = context
        self._connection: Connection | None = None
        self._connect_lock = asyncio.Lock()
        self._readers: set[asyncio.Task[None]] = set()
        self._call_ids = itertools.count(1)
        self._pending: dict[int, asyncio.Future[_Envelope]] = {}
        self._reply_count = 0

    async def call(self, request: object, reply_type: type[Reply], timeout_s: float) -> Reply:
        """Return the reply. Raise RemoteError or RpcUnavailableError."""
        call_id, reply_count = next(self._call_ids), self._reply_count
        connection = None
        try:
            async with asyncio.timeout(timeout_s):
                connection = await self._get_connection()
                pending = self._pending
                pending[call_id] = future = asyncio.get_running_loop().create_future()
                try:
                    connection.send(msgspec.msgpack.encode((call_id, None, request)))
                    envelope = await future
                finally:
                    del pending[call_id]
        except TimeoutError:
            if connection is not None and reply_count == self._reply_count:
                # A silent connection may be half open, and TCP's retransmission backoff would outlast a partition.
                connection.abort("no reply within the timeout")
            raise RpcUnavailableError(f"{self.peer} at {self.address} sent no reply in {timeout_s} s") from None
        except ConnectionClosedError as error:
            raise RpcUnavailableError(str(error) if connection is None else f"{self.peer}: {error}") from None
        if envelope.error is not None:
            raise RemoteError(envelope.error)
        try:
            return msgspec.msgpack.decode(envelope.content, type=reply_type)
        except _DECODE_ERRORS as error:
            raise RemoteError(f"malformed reply from {self.peer}: {error}") from None

    def close(self) -> None:
        if self._connection is not None:
            self._connection.abort()

    async def _get_connection(self) -> Connection:
        async with self._connect_lock:
            if self._connection is None or self._connection.close_reason is not None:
                self._connection = await connect(self.address, self._context, self.peer)
                self._pending = {}
                reader = asyncio.create_task(self._read_replies(self._connection, self._pending))
                self._readers.add(reader)
                reader.add_done_callback(self._readers.discard)
            return self._connection

    async def _read_replies(self, connection: Connection, pending: dict[int, asyncio.Future[_Envelope]]) -> None:
        with contextlib.suppress(ConnectionClosedError, *_DECODE_ERRORS):
            while True:
                envelope = _envelope_decoder.decode(await connection.receive())
                self._reply_count += 1
                if (future := pending.get(envelope.call_id)) is not None and not future.done():
                    future.set_result(envelope)
        connection.abort("the peer refused a frame or sent a malformed one")
        for future in pending.values():
            if not future.done():
                future.set_exception(ConnectionClosedError(connection.close_reason))


async def serve_requests(
    connection: Connection, request_type: Any, handle_request: Callable[[Any], Awaitable[object]]
) -> None:
    """Answer calls until the connection ends. A PadsumError from `handle_request` becomes the caller's RemoteError."""
    decoder = msgspec.msgpack.Decoder(request_type)
    slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def answer_call(envelope: _Envelope) -> None:
        try:
            try:
                request = decoder.decode(envelope.content)
            except _DECODE_ERRORS as error:
                raise PadsumError(f"malformed request: {error}") from None
            connection.send(msgspec.msgpack.encode((envelope.call_id, None, await handle_request(request))))
        except PadsumError as error:
            connection.send(msgspec.msgpack.encode((envelope.call_id, str(error), None)))
        finally:
            slots.release()

    async with asyncio.TaskGroup() as calls:
        with contextlib.suppress(ConnectionClosedError, *_DECODE_ERRORS):
            while True:
                await slots.acquire()
                calls.create_task(answer_call(_envelope_decoder.decode(await connection.receive())))
