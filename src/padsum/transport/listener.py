"""Listening sockets. Peers without a certificate cannot use up the descriptors that the node needs for its files."""

import asyncio
import contextlib
import logging
import resource
import select
import socket
import ssl
from collections import deque
from collections.abc import AsyncIterator, Callable

from padsum.errors import PadsumError
from padsum.transport.connection import CONNECT_TIMEOUT_S
from padsum.transport.tls import Address

SHUTDOWN_TIMEOUT_S = 2.0
LISTEN_BACKLOG = 4096
ACCEPT_RETRY_S = 0.1
CLOSURE_CHECK_INTERVAL_S = 5.0
# This share of the descriptor limit is left to files and outgoing connections.
RESERVED_DESCRIPTOR_FRACTION = 0.25
# Either one listens on both families, as in etcd, because a name may have addresses of either.
WILDCARD_HOSTS = ("0.0.0.0", "::")

ProtocolFactory = Callable[[], asyncio.BaseProtocol]

logger = logging.getLogger(__name__)
# Per listener of this process: the connections whose peer has shown no certificate, oldest first.
_anonymous_connections: dict[socket.socket, dict[asyncio.Task[None], None]] = {}


@contextlib.asynccontextmanager
async def listen(
    address: Address, context: ssl.SSLContext | None, create_protocol: ProtocolFactory, setting_name: str = ""
) -> AsyncIterator[int]:
    """Yield the bound port, and accept connections until the block ends. `setting_name` is the key of `address`."""
    host = None if address.host in WILDCARD_HOSTS and address.port else address.host
    with contextlib.ExitStack() as stack:
        try:
            server = await asyncio.get_running_loop().create_server(
                create_protocol, host, address.port, start_serving=False
            )
            stack.callback(server.close)
            listeners = [
                stack.enter_context(socket.socket(fileno=socket.dup(item.fileno()))) for item in server.sockets
            ]
            for listener in listeners:
                listener.setblocking(False)
                # With SO_REUSEADDR, two processes can bind one port. The second then fails only here.
                listener.listen(LISTEN_BACKLOG)
        except OSError as error:
            raise PadsumError(f"cannot listen on {setting_name and f'{setting_name}='}{address}: {error}") from None
        tasks = {asyncio.create_task(_accept_sockets(item, context, create_protocol)) for item in listeners}
        try:
            yield listeners[0].getsockname()[1]
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


async def _accept_sockets(
    listener: socket.socket, context: ssl.SSLContext | None, create_protocol: ProtocolFactory
) -> None:
    """Handshakes start with the newest connection, one per iteration of the event loop.

    In the order of arrival, an overloaded server would reach each client only after that one's timeout, and the retries
    would keep it overloaded (journal/decisions/overload.md).
    """
    waiting: deque[socket.socket] = deque()
    connections = _anonymous_connections.setdefault(listener, {})
    try:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await _drain_backlog(listener, waiting)
                if context is not None and _has_peer_closed(waiting[-1]):
                    waiting.pop().close()
                    continue
                task = tasks.create_task(_open_connection(waiting.pop(), context, create_protocol))
                connections[task] = None
                task.add_done_callback(connections.pop)
                # A task that is cancelled before its first step would not close its socket.
                await asyncio.sleep(0)
    finally:
        del _anonymous_connections[listener]
        for tcp_socket in waiting:
            tcp_socket.close()


async def _drain_backlog(listener: socket.socket, waiting: deque[socket.socket]) -> None:
    """Move the kernel's queue to `waiting`, as far as descriptors allow. Return once `waiting` has a socket."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    while True:
        try:
            tcp_socket, _ = listener.accept() if waiting else await asyncio.get_running_loop().sock_accept(listener)
            # The kernel allocates the lowest free descriptor, so a high one shows that all below it are in use.
            is_scarce = 0 < limit * (1 - RESERVED_DESCRIPTOR_FRACTION) <= tcp_socket.fileno()
            waiting.append(await _replace_oldest(tcp_socket, waiting, limit) if is_scarce else tcp_socket)
            if is_scarce or len(waiting) >= LISTEN_BACKLOG:
                return
        except BlockingIOError:
            return
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error)
            if waiting:
                return
            await asyncio.sleep(ACCEPT_RETRY_S)


def _has_peer_closed(tcp_socket: socket.socket) -> bool:
    poller = select.poll()
    poller.register(tcp_socket, select.POLLRDHUP)
    return bool(poller.poll(0))


async def _replace_oldest(tcp_socket: socket.socket, waiting: deque[socket.socket], limit: int) -> socket.socket:
    """Close a connection whose peer has shown no certificate, and return a copy of `tcp_socket` with its descriptor.

    It is one of the listener that has most, so that a burst at one port ends no handshake at another.
    """
    with tcp_socket:
        if waiting:
            waiting.popleft().close()
        elif connections := max(_anonymous_connections.values(), key=len):
            oldest = next(iter(connections))
            oldest.cancel()
            await asyncio.wait([oldest])
            # The event loop closes its descriptor in the next iteration.
            await asyncio.sleep(0)
        else:
            raise OSError(f"the connections are close to the descriptor limit of {limit}")
        return tcp_socket.dup()


async def _open_connection(
    tcp_socket: socket.socket, context: ssl.SSLContext | None, create_protocol: ProtocolFactory
) -> None:
    """Return once the connection is authenticated or has ended. A cancellation before that closes it."""
    try:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            create_protocol,
            tcp_socket,
            ssl=context,
            ssl_handshake_timeout=None if context is None else CONNECT_TIMEOUT_S,
            ssl_shutdown_timeout=None if context is None else SHUTDOWN_TIMEOUT_S,
        )
    except OSError:
        return
    if not transport.is_closing() and not transport.get_extra_info("peercert"):
        try:
            while not transport.is_closing():
                await asyncio.sleep(CLOSURE_CHECK_INTERVAL_S)
        finally:
            transport.abort()
