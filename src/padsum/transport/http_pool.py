"""Persistent HTTP/1.1 connections to one server, for callers that make many small requests.

aiohttp parses the replies. Its ClientSession costs several times as much CPU time as the exchange itself, for URLs,
cookies, redirects and a task per request body (journal/decisions/cpu-structure.md).
"""

import asyncio
import socket
import ssl
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.http import HttpProcessingError, RawResponseMessage

from padsum.clock import get_monotonic_time
from padsum.transport.connection import CONNECT_TIMEOUT_S, open_socket
from padsum.transport.proxy import find_proxy, open_tunnel
from padsum.transport.tls import Address

HANDSHAKE_RESET_TEXT = "closed by the peer during the TLS handshake"
_READ_BUFFER_BYTES = 1 << 20
_DEFAULT_PORT = 443


class HttpReplyError(OSError):
    """The message never quotes the reply, which may hold key."""


class HttpReply(NamedTuple):
    head: RawResponseMessage
    body: bytearray


class HttpPool:
    """Each request in flight has its own connection. One that has been idle for `keepalive_timeout_s` is not reused."""

    def __init__(self, address: Address, context: ssl.SSLContext, keepalive_timeout_s: float) -> None:
        self._address = address
        self._context = context
        self._keepalive_timeout_s = keepalive_timeout_s
        self._proxy = find_proxy(address)
        host = str(address).removesuffix(f":{_DEFAULT_PORT}")
        self._headers = b"Host: %b\r\nAccept: */*\r\nContent-Type: application/json\r\n" % host.encode("idna")
        # With the time of their last use, the most recent one last.
        self._idle_connections: deque[tuple[ResponseHandler, float]] = deque()

    async def send_request(
        self,
        path: str,
        body: bytes | None,
        max_reply_bytes: int,
        observe_socket: Callable[[socket.socket], None],
        needs_new_connection: bool = False,
    ) -> HttpReply:
        """POST `body`, or GET if it is None. `path` must be percent-encoded. Raise OSError without a whole reply.

        An error reply keeps its status at any size: its body is truncated to `max_reply_bytes`.
        With `needs_new_connection`, the connection carries no other request.
        """
        if body is None:
            request = b"GET %b HTTP/1.1\r\n%b\r\n" % (path.encode(), self._headers)
        else:
            request = b"POST %b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n%b" % (
                (path.encode(), self._headers, len(body), body)
            )
        try:
            if needs_new_connection:
                new_connection = await self._open_connection()
                new_connection.force_close()
                return await self._exchange(new_connection, request, max_reply_bytes, observe_socket)
            if (connection := self._take_idle_connection()) is not None:
                try:
                    return await self._exchange(connection, request, max_reply_bytes, observe_socket)
                except aiohttp.ClientConnectionError:
                    # The server may have just closed the idle connection. Only a GET is safe to repeat.
                    if body is not None:
                        raise
            return await self._exchange(await self._open_connection(), request, max_reply_bytes, observe_socket)
        except (aiohttp.ClientError, HttpProcessingError) as error:
            if isinstance(error, OSError):
                raise
            raise HttpReplyError("no complete and valid HTTP reply") from None

    def close(self) -> None:
        """Close the idle connections. A cancelled request closes its own."""
        while self._idle_connections:
            self._idle_connections.pop()[0].abort()

    def _take_idle_connection(self) -> ResponseHandler | None:
        idle, min_used_at = self._idle_connections, get_monotonic_time() - self._keepalive_timeout_s
        while idle and idle[0][1] < min_used_at:
            idle.popleft()[0].close()
        while idle:
            connection, _ = idle.pop()
            # `should_close` also holds after bytes that no request has asked for.
            if connection.is_connected() and not connection.should_close:
                return connection
            connection.abort()
        return None

    async def _open_connection(self) -> ResponseHandler:
        loop, address, proxy = asyncio.get_running_loop(), self._address, self._proxy
        tcp_socket = await (open_socket(address) if proxy is None else open_tunnel(proxy, address, CONNECT_TIMEOUT_S))
        try:
            _, connection = await loop.create_connection(
                lambda: ResponseHandler(loop),
                sock=tcp_socket,
                ssl=self._context,
                server_hostname=address.host.rstrip("."),
            )
        except ConnectionResetError:
            raise ConnectionResetError(HANDSHAKE_RESET_TEXT) from None
        connection.set_response_params(read_until_eof=True, auto_decompress=False, read_bufsize=_READ_BUFFER_BYTES)
        return connection

    async def _exchange(
        self,
        connection: ResponseHandler,
        request: bytes,
        max_reply_bytes: int,
        observe_socket: Callable[[socket.socket], None],
    ) -> HttpReply:
        try:
            if connection.transport is not None and not connection.transport.is_closing():
                observe_socket(connection.transport.get_extra_info("socket"))
                connection.transport.write(request)
            head, content = await connection.read()
            while head.code < 200:
                head, content = await connection.read()
            body = await _read_body(content, max_reply_bytes)
            if len(body) > max_reply_bytes:
                if head.code < 300:
                    body[:] = bytes(len(body))
                    raise HttpReplyError(f"the reply exceeds max_bytes={max_reply_bytes}")
                connection.abort()
                return HttpReply(head, body[:max_reply_bytes])
        except BaseException:
            connection.abort()
            raise
        if connection.should_close:
            connection.close()
        else:
            self._idle_connections.append((connection, get_monotonic_time()))
        return HttpReply(head, body)


async def _read_body(content: aiohttp.StreamReader, max_bytes: int) -> bytearray:
    """Copy the body once, into a buffer that the caller can zero. Stop once it exceeds `max_bytes`."""
    chunks, size_bytes = [], 0
    while size_bytes <= max_bytes and not content.at_eof():
        chunks.append((await content.readchunk())[0])
        size_bytes += len(chunks[-1])
    return bytearray().join(chunks)
