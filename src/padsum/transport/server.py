"""Serves the connections of authenticated peers."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Coroutine
from typing import Any

from padsum.transport.connection import MAX_FRAME_BYTES, Connection, ConnectionClosedError
from padsum.transport.listener import listen
from padsum.transport.tls import Address, Identity

Handler = Callable[[Connection], Coroutine[Any, Any, None]]


async def serve_connections(
    address: Address,
    context: ssl.SSLContext | None,
    handle_connection: Handler,
    get_frame_limit: Callable[[Identity], int] = lambda _: MAX_FRAME_BYTES,
) -> None:
    """Run `handle_connection` for each authenticated peer, until cancelled. An unexpected error stops the server.

    `context` is None on a simulated network, which has neither TLS nor sockets.
    """
    accepted: asyncio.Queue[Connection] = asyncio.Queue()

    def create_connection() -> Connection:
        return Connection(get_frame_limit, accepted.put_nowait)

    async with contextlib.AsyncExitStack() as stack:
        if context is None:
            server = await asyncio.get_running_loop().create_server(create_connection, address.host, address.port)
            stack.callback(server.close)
        else:
            await stack.enter_async_context(listen(address, context, create_connection))
        async with asyncio.TaskGroup() as handlers:
            while True:
                handlers.create_task(_run_handler(handle_connection, await accepted.get()))


async def _run_handler(handle_connection: Handler, connection: Connection) -> None:
    with contextlib.suppress(ConnectionClosedError), contextlib.closing(connection):
        await handle_connection(connection)
