"""The listening socket and the JSON replies of an aiohttp application."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator
from typing import cast

import msgspec
from aiohttp import web

from padsum.transport.listener import ProtocolFactory, listen
from padsum.transport.tls import Address

KEEPALIVE_TIMEOUT_S = 3600.0
SHUTDOWN_TIMEOUT_S = 0.5
LIVENESS_PATH = "/live"
# The limits for clients without a certificate. A browser adds the cookies of every other program on the host.
MAX_ANONYMOUS_REQUEST_BYTES = 16 * 1024
ANONYMOUS_REQUEST_TIMEOUT_S = 50.0
_OVERSIZE_REPLY = b"HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"


class _LimitedProtocol(asyncio.Protocol):
    """Limits the size of each request and the time until it is complete. aiohttp limits only single header lines."""

    def __init__(self, handler: web.RequestHandler, protocols: dict[web.RequestHandler, "_LimitedProtocol"]) -> None:
        self._handler, self._protocols = handler, protocols
        self._received_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self._protocols[self._handler] = cast(asyncio.Transport, transport), self
        self.start_timer()
        self._handler.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        del self._protocols[self._handler]
        self._timer.cancel()
        self._handler.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._received_bytes += len(data)
        if self._received_bytes <= MAX_ANONYMOUS_REQUEST_BYTES:
            self._handler.data_received(data)
        elif not self._transport.is_closing():
            self._transport.write(_OVERSIZE_REPLY)
            self._transport.close()

    def pause_writing(self) -> None:
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()

    def accept_request(self) -> None:
        self._received_bytes = 0
        self._timer.cancel()

    def start_timer(self) -> None:
        if self._handler in self._protocols:
            self._timer = asyncio.get_running_loop().call_later(ANONYMOUS_REQUEST_TIMEOUT_S, self._transport.abort)


def _limit_requests(server: web.Server) -> ProtocolFactory:
    protocols: dict[web.RequestHandler, _LimitedProtocol] = {}
    handle_request = server.request_handler

    async def track_request(request: web.BaseRequest) -> web.StreamResponse:
        if (protocol := protocols.get(request.protocol)) is None:
            raise web.HTTPRequestTimeout
        protocol.accept_request()
        try:
            return await handle_request(request)
        finally:
            protocol.start_timer()

    server.request_handler = track_request
    return lambda: _LimitedProtocol(server(), protocols)


def create_json_response(message: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(message), status=status, content_type="application/json")


async def send_liveness(_: web.Request) -> web.Response:
    """Show only that the event loop runs. A restart repairs neither a lost majority nor a shortage of key."""
    return web.Response(text="ok\n")


@contextlib.asynccontextmanager
async def serve_application(
    application: web.Application, address: Address, context: ssl.SSLContext | None, setting_name: str
) -> AsyncIterator[int]:
    """Yield the bound port, and serve until the block ends. `setting_name` is the key of `address`."""
    runner = web.AppRunner(
        application,
        access_log=None,
        keepalive_timeout=KEEPALIVE_TIMEOUT_S,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        # A compressed body could expand beyond the application's size limit.
        auto_decompress=False,
        # A browser sends all cookies in one header, which aiohttp would limit to 8,190 bytes.
        max_field_size=MAX_ANONYMOUS_REQUEST_BYTES,
    )
    await runner.setup()
    try:
        assert runner.server is not None
        is_anonymous = context is None or context.verify_mode != ssl.CERT_REQUIRED
        create_protocol = _limit_requests(runner.server) if is_anonymous else runner.server
        async with listen(address, context, create_protocol, setting_name) as port:
            yield port
    finally:
        await runner.cleanup()
