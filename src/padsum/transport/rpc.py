"""Concurrent request/reply calls over one connection. Requests and replies are msgspec types."""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

import msgspec

from padsum.encoding import encode_to_buffer
from padsum.errors import PadsumError
from padsum.transport.connection import Connection, ConnectionClosedError, connect
from padsum.transport.framing import TruncatedFrame
from padsum.transport.tls import Address, Identity

MAX_CONCURRENT_REQUESTS = 64
# While a request arrives or runs, the server sends a frame this often, which shows the caller its progress.
KEEPALIVE_INTERVAL_S = 15.0
FORMER_ADDRESS_DELAY_S = 1.0
_KEEPALIVE_CALL_ID = 0

Reply = TypeVar("Reply")


class RemoteError(PadsumError):
    """The peer refused the request; the message is the peer's. A subclass reaches the caller as that subclass."""

    def __init_subclass__(cls) -> None:
        _ERROR_TYPES[cls.__name__] = cls


_ERROR_TYPES: dict[str, type[RemoteError]] = {}


class NotLeaderError(RemoteError):
    """The peer has not executed the request, because only the leader can."""


class AccessDeniedError(RemoteError):
    """The caller's certificate does not permit the request."""


class RpcUnavailableError(PadsumError):
    """The peer did not reply. It may or may not have executed the request."""


class RequestTooLargeError(RpcUnavailableError):
    """This process has no memory to send the request."""


class _Error(msgspec.Struct, array_like=True):
    type_name: str
    message: str


class _Envelope(msgspec.Struct, array_like=True):
    call_id: int
    error: _Error | None
    content: msgspec.Raw


_envelope_decoder = msgspec.msgpack.Decoder(_Envelope)
_DECODE_ERRORS = (msgspec.DecodeError, ValueError, RecursionError)


class RpcClient:
    """Connects on demand, and again after a failure. `former_addresses` are dialed while `address` does not answer."""

    def __init__(
        self, address: Address, context: ssl.SSLContext, peer: Identity, former_addresses: Sequence[Address] = ()
    ) -> None:
        self.address = address
        self._former_addresses = former_addresses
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
        return await self._call(request, reply_type, timeout_s, is_idle_timeout=False)

    async def transfer(self, request: object, reply_type: type[Reply], idle_timeout_s: float) -> Reply:
        """Like `call`, for large messages: time out only after `idle_timeout_s` without a byte from the peer."""
        return await self._call(request, reply_type, idle_timeout_s, is_idle_timeout=True)

    async def _call(self, request: object, reply_type: type[Reply], timeout_s: float, is_idle_timeout: bool) -> Reply:
        call_id, reply_count = next(self._call_ids), self._reply_count
        connection = None
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                connection = await self._get_connection()
                pending = self._pending
                pending[call_id] = future = asyncio.get_running_loop().create_future()
                try:
                    connection.send(encode_to_buffer((call_id, None, request)))
                    if is_idle_timeout:
                        timeout.reschedule(None)
                        await _wait_while_receiving(future, connection, timeout_s)
                    envelope = await future
                finally:
                    del pending[call_id]
                    future.cancel()
        except TimeoutError:
            if connection is not None and reply_count == self._reply_count:
                # A silent connection may be half open, and TCP's retransmission backoff would outlast a partition.
                connection.abort("no reply within the timeout")
            raise RpcUnavailableError(f"{self.peer} at {self.address} sent no reply in {timeout_s} s") from None
        except ConnectionClosedError as error:
            raise RpcUnavailableError(str(error) if connection is None else f"{self.peer}: {error}") from None
        except MemoryError:
            raise RequestTooLargeError(f"no memory for a request to {self.peer}") from None
        if envelope.error is not None:
            raise _ERROR_TYPES.get(envelope.error.type_name, RemoteError)(envelope.error.message)
        try:
            return msgspec.msgpack.decode(envelope.content, type=reply_type)
        except _DECODE_ERRORS as error:
            raise RemoteError(f"malformed reply from {self.peer}: {error}") from None
        except MemoryError:
            raise RpcUnavailableError(f"no memory for the reply from {self.peer}") from None

    def set_address(self, address: Address) -> None:
        """Calls in progress at another address fail."""
        if address != self.address:
            self.address = address
            self.close()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.abort()

    async def _get_connection(self) -> Connection:
        async with self._connect_lock:
            if self._connection is None or self._connection.close_reason is not None:
                self._connection = await self._connect()
                self._pending = {}
                reader = asyncio.create_task(self._read_replies(self._connection, self._pending))
                self._readers.add(reader)
                reader.add_done_callback(self._readers.discard)
            return self._connection

    async def _connect(self) -> Connection:
        if not self._former_addresses:
            return await connect(self.address, self._context, self.peer)
        attempts = [asyncio.create_task(connect(self.address, self._context, self.peer))]
        connection = None
        try:
            await asyncio.wait(attempts, timeout=FORMER_ADDRESS_DELAY_S)
            if not attempts[0].done() or attempts[0].exception():
                attempts += (
                    asyncio.create_task(connect(item, self._context, self.peer)) for item in self._former_addresses
                )
            for attempt in asyncio.as_completed(attempts):
                with contextlib.suppress(ConnectionClosedError):
                    return (connection := await attempt)
            return await attempts[0]
        finally:
            for task in attempts:
                if (
                    not task.cancel()
                    and not task.cancelled()
                    and not task.exception()
                    and task.result() is not connection
                ):
                    task.result().abort()

    async def _read_replies(self, connection: Connection, pending: dict[int, asyncio.Future[_Envelope]]) -> None:
        with contextlib.suppress(ConnectionClosedError, MemoryError, *_DECODE_ERRORS):
            while True:
                envelope = _envelope_decoder.decode(await connection.receive())
                self._reply_count += 1
                if (future := pending.get(envelope.call_id)) is not None and not future.done():
                    future.set_result(envelope)
        connection.abort("the peer refused a frame or sent a malformed one")
        for future in pending.values():
            if not future.done():
                future.set_exception(ConnectionClosedError(connection.close_reason))


async def _wait_while_receiving(
    reply: asyncio.Future[_Envelope], connection: Connection, idle_timeout_s: float
) -> None:
    while not reply.done():
        received_bytes = connection.received_bytes
        await asyncio.wait([reply], timeout=idle_timeout_s)
        if not reply.done() and connection.received_bytes == received_bytes:
            raise TimeoutError


def _encode_reply(call_id: int, reply: object) -> bytearray:
    try:
        return encode_to_buffer((call_id, None, reply))
    except MemoryError:
        raise PadsumError("the request has been carried out, but there is no memory for its reply") from None


def _decode_call_id(frame: TruncatedFrame) -> int:
    """An envelope starts with an array header of one byte and the call ID, which takes up to nine."""
    for end in range(2, 10):
        with contextlib.suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(frame[1:end], type=int)
    return msgspec.msgpack.decode(frame[1:10], type=int)


async def serve_requests(
    connection: Connection, request_type: Any, handle_request: Callable[[Any], Awaitable[object]]
) -> None:
    """Answer calls until the connection ends. A PadsumError from `handle_request` becomes the caller's RemoteError."""
    decoder = msgspec.msgpack.Decoder(request_type)
    slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
    running_calls: set[asyncio.Task[None]] = set()
    # A closed connection would not tell the caller a lack of memory from a fault of the network.
    connection.framing.accepts_truncated_frames = True

    async def receive_call() -> tuple[int, msgspec.Raw | None]:
        if isinstance(frame := await connection.receive(), TruncatedFrame):
            return _decode_call_id(frame), None
        envelope = _envelope_decoder.decode(frame)
        return envelope.call_id, envelope.content

    async def answer_call(call_id: int, content: msgspec.Raw | None) -> None:
        try:
            if content is None:
                raise PadsumError("no memory to receive the request")
            try:
                request = decoder.decode(content)
            except _DECODE_ERRORS as error:
                raise PadsumError(f"malformed request: {error}") from None
            except MemoryError:
                raise PadsumError(f"no memory for a request of size_bytes={len(content)}") from None
            frame = _encode_reply(call_id, await handle_request(request))
            await connection.send_when_writable(frame)
        except PadsumError as error:
            connection.send(msgspec.msgpack.encode((call_id, _Error(type(error).__name__, str(error)), None)))
        finally:
            slots.release()

    async def send_keepalives() -> None:
        while True:
            received_bytes = connection.received_bytes
            await asyncio.sleep(KEEPALIVE_INTERVAL_S)
            if running_calls or connection.received_bytes != received_bytes:
                connection.send(msgspec.msgpack.encode((_KEEPALIVE_CALL_ID, None, None)))

    async with asyncio.TaskGroup() as calls:
        keepalives = calls.create_task(send_keepalives())
        with contextlib.suppress(ConnectionClosedError, MemoryError, *_DECODE_ERRORS):
            while True:
                await slots.acquire()
                call = calls.create_task(answer_call(*await receive_call()))
                running_calls.add(call)
                call.add_done_callback(running_calls.discard)
        keepalives.cancel()
