"""The relay behind a slow resolver and dead addresses."""

import asyncio
import contextlib
import socket

import pytest

from padsum.replication.etcd.relay import Destination, RelayProcess
from padsum.transport.proxy import open_tunnel, parse_proxy
from padsum.transport.tls import Address
from tests.support.blackhole import create_blackhole, list_candidates
from tests.support.waiting import WAIT_TIMEOUT_S


async def dial_peer(destination):
    with await destination.open_socket() as connection:
        return connection.getpeername()


async def test_dial_passes_dead_addresses_and_awaits_only_the_first_lookup(monkeypatch):
    async def resolve_name(*arguments, **options):
        return list_candidates(*await replies.get())

    replies = asyncio.Queue()
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
    with create_blackhole() as blackhole, contextlib.ExitStack() as stack:
        old, new = (stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname() for _ in range(2))
        replies.put_nowait([blackhole] * 6 + [old])
        destination = Destination("coordinator.test:1")
        assert [await dial_peer(destination) for _ in range(3)] == [old] * 3
        replies.put_nowait([new])
        await destination._lookup
        assert await dial_peer(destination) == new
        destination._lookup.cancel()


async def test_relay_serves_only_its_own_etcd_and_ends_with_its_coordinator():
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.closing(RelayProcess([])) as relay:
        url, address = relay.start()["HTTPS_PROXY"], Address(*listener.getsockname())
        with (
            await open_tunnel(parse_proxy(url, "", "url"), address, WAIT_TIMEOUT_S) as tunnel,
            listener.accept()[0] as peer,
        ):
            tunnel.sendall(b"x")
            assert peer.recv(1) == b"x"
        with pytest.raises(ConnectionError):
            await open_tunnel(parse_proxy(url.replace("@", "0@"), "", "url"), address, WAIT_TIMEOUT_S)
        relay._process.stdin.close()
        assert relay._process.wait(WAIT_TIMEOUT_S) == 0
