"""Accepts connections. Peers without a certificate cannot use up the descriptors that the node needs for its files."""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import Callable, Coroutine
from typing import Any

from padsum.errors import PadsumError
from padsum.transport.connection import CONNECT_TIMEOUT_S, MAX_FRAME_BYTES, Connection, ConnectionClosedError
from padsum.transport.tls import Address, Identity

SHUTDOWN_TIMEOUT_S = 2.0
LISTEN_BACKLOG = 4096
ACCEPT_RETRY_S = 0.1
# This share of the descriptor limit is left to files and outgoing connections.
RESERVED_DESCRIPTOR_FRACTION = 0.25

Handler = Callable[[Connection], Coroutine[Any, Any, None]]

logger = logging.getLogger(__name__)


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

    try:
        server = await asyncio.get_running_loop().create_server(
            create_connection, address.host, address.port, start_serving=context is None
        )
    except OSError as error:
        raise PadsumError(f"cannot listen on {address}: {error}") from None
    with contextlib.closing(server):
        async with asyncio.TaskGroup() as tasks:
            if context is not None:
                acceptor = _Acceptor(context, create_connection, tasks)
                for listener in server.sockets:
                    tasks.create_task(acceptor.accept_sockets(listener.fileno()))
            while True:
                tasks.create_task(_run_handler(handle_connection, await accepted.get()))


async def _run_handler(handle_connection: Handler, connection: Connection) -> None:
    with contextlib.suppress(ConnectionClosedError), contextlib.closing(connection):
        await handle_connection(connection)


class _Acceptor:
    def __init__(
        self, context: ssl.SSLContext, create_connection: Callable[[], Connection], tasks: asyncio.TaskGroup
    ) -> None:
        self._context = context
        self._create_connection = create_connection
        self._tasks = tasks
        # The unfinished handshakes, oldest first.
        self._handshakes: dict[socket.socket, asyncio.Task[None]] = {}

    async def accept_sockets(self, descriptor: int) -> None:
        with socket.socket(fileno=socket.dup(descriptor)) as listener:
            listener.setblocking(False)
            listener.listen(LISTEN_BACKLOG)
            while True:
                try:
                    await self._start_handshake((await asyncio.get_running_loop().sock_accept(listener))[0])
                except OSError as error:
                    logger.warning("cannot accept a connection: %s", error)
                    await asyncio.sleep(ACCEPT_RETRY_S)

    async def _start_handshake(self, tcp_socket: socket.socket) -> None:
        """The kernel allocates the lowest free descriptor, so a high one shows that all below it are in use."""
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        if 0 < limit * (1 - RESERVED_DESCRIPTOR_FRACTION) <= tcp_socket.fileno():
            with tcp_socket:
                if not self._handshakes:
                    raise OSError(f"the connections are close to the descriptor limit of {limit}")
                oldest = next(iter(self._handshakes.values()))
                oldest.cancel()
                await asyncio.wait([oldest])
                # The event loop closes the descriptor in its next iteration, and the copy then takes its number.
                await asyncio.sleep(0)
                tcp_socket = tcp_socket.dup()
        self._handshakes[tcp_socket] = task = self._tasks.create_task(self._run_handshake(tcp_socket))
        task.add_done_callback(lambda _: self._handshakes.pop(tcp_socket))
        # A task that is cancelled before its first step would not close its socket.
        await asyncio.sleep(0)

    async def _run_handshake(self, tcp_socket: socket.socket) -> None:
        with contextlib.suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().connect_accepted_socket(
                self._create_connection,
                tcp_socket,
                ssl=self._context,
                ssl_handshake_timeout=CONNECT_TIMEOUT_S,
                ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_S,
            )
