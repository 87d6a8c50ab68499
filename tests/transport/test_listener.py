import asyncio
import socket

import pytest

from padsum.errors import PadsumError
from padsum.transport.listener import listen
from padsum.transport.tls import Address


async def test_port_that_is_taken_between_bind_and_listen_counts_as_busy(monkeypatch):
    """A hospital takes another metrics port only after a PadsumError."""
    loop = asyncio.get_running_loop()
    create_server = loop.create_server

    async def create_server_and_lose_port(*arguments, **options):
        server = await create_server(*arguments, **options)
        other_socket.listen()
        return server

    monkeypatch.setattr(loop, "create_server", create_server_and_lose_port)
    with socket.socket() as other_socket:
        other_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        other_socket.bind(("127.0.0.1", 0))
        with pytest.raises(PadsumError, match=r"cannot listen on metrics_port=127\.0\.0\.1:\d+: .* in use"):
            async with listen(Address(*other_socket.getsockname()), None, asyncio.Protocol, "metrics_port"):
                pass
