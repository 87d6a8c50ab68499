"""The listening socket and the JSON replies of an aiohttp application."""

import contextlib
import ssl
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from padsum.transport.listener import listen
from padsum.transport.tls import Address

KEEPALIVE_TIMEOUT_S = 3600.0
SHUTDOWN_TIMEOUT_S = 0.5


def create_json_response(message: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(message), status=status, content_type="application/json")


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
    )
    await runner.setup()
    try:
        assert runner.server is not None
        async with listen(address, context, runner.server, setting_name) as port:
            yield port
    finally:
        await runner.cleanup()
