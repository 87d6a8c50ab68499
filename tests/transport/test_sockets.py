"""Listening and dialing on real sockets: descriptor limits, and names with several addresses."""

import asyncio
import contextlib
import os
import resource
import selectors
import socket
import subprocess
import sys

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.operations.provision import provision_federation
from padsum.transport.connection import Connection, connect
from padsum.transport.listener import listen
from padsum.transport.tls import Address, Identity, create_client_context, create_server_context
from tests.support.blackhole import create_blackhole, list_candidates
from tests.support.proxy import use_tunnel
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until, wait_until_async

SERVER_IDENTITY = Identity("coordinator", "0")
DESCRIPTOR_LIMIT = 128
# Answers each frame after opening a file, as a coordinator does for a blob. Its second port has no TLS.
SERVER_SCRIPT = f"""
import asyncio, resource, sys, uvloop
from pathlib import Path
from padsum.config.nodes import load_coordinator_config
from padsum.transport.connection import Connection
from padsum.transport.listener import listen
from padsum.transport.tls import Address, create_server_context

def answer(connection):
    with open(sys.executable, "rb") as file:
        connection.send(file.read(1))

async def main():
    context = create_server_context(load_coordinator_config(Path(sys.argv[1])).credentials)
    address = Address("127.0.0.1", 0)
    async with listen(address, context, lambda: Connection(on_open=answer)) as port:
        async with listen(address, None, asyncio.Protocol) as plain_port:
            print(port, plain_port, flush=True)
            await asyncio.Future()

resource.setrlimit(resource.RLIMIT_NOFILE, ({DESCRIPTOR_LIMIT}, {DESCRIPTOR_LIMIT}))
uvloop.run(main())
"""


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    provision_federation(Federation(hospital_count=11), directory)
    return load_coordinator_config(directory / "coordinator-0")


def has_ipv6_loopback():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


@pytest.mark.parametrize("port_index", [0, 1], ids=["TLS port", "plain port"])
async def test_idle_connections_leave_descriptors_for_files_and_for_members(config, port_index):
    command = [sys.executable, "-c", SERVER_SCRIPT, config.bundle_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server, contextlib.ExitStack() as stack:
        stack.callback(server.kill)
        ports = [int(word) for word in server.stdout.readline().split()]
        for _ in range(2 * DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection(("127.0.0.1", ports[port_index])))
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            address, context = Address("127.0.0.1", ports[0]), create_client_context(config.credentials)
            connection = await connect(address, context, SERVER_IDENTITY)
            assert len(await connection.receive()) == 1
            connection.abort()
        assert len(os.listdir(f"/proc/{server.pid}/fd")) < resource.prlimit(server.pid, resource.RLIMIT_NOFILE)[0] - 16


def test_burst_at_the_plain_port_ends_no_handshake_at_the_tls_port(config):
    command = [sys.executable, "-c", SERVER_SCRIPT, config.bundle_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server, contextlib.ExitStack() as stack:
        stack.callback(server.kill)
        tls_port, plain_port = map(int, server.stdout.readline().split())
        member_socket, *idle_sockets = (
            stack.enter_context(socket.create_connection(("127.0.0.1", port), WAIT_TIMEOUT_S))
            for port in [tls_port] + [plain_port] * 3 * DESCRIPTOR_LIMIT
        )
        selector = stack.enter_context(selectors.DefaultSelector())
        for idle_socket in idle_sockets:
            selector.register(idle_socket, selectors.EVENT_READ)
        wait_until(lambda: len(selector.select(0)) >= 2 * DESCRIPTOR_LIMIT, "the server has closed the excess")
        with create_client_context(config.credentials).wrap_socket(member_socket) as tls_socket:
            assert tls_socket.recv(1)


async def test_backlog_is_served_from_the_newest_connection_on_without_the_closed_ones(config, monkeypatch):
    served_ports = []

    async def record_connection(tcp_socket, *_):
        with tcp_socket:
            served_ports.append(tcp_socket.getpeername()[1])

    monkeypatch.setattr("padsum.transport.listener._open_connection", record_connection)
    async with listen(Address("127.0.0.1", 0), create_server_context(config.credentials), asyncio.Protocol) as port:
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(4)]
            clients.pop(2).close()
            await wait_until_async(lambda: len(served_ports) >= 3, "the connections were served")

            assert served_ports == [client.getsockname()[1] for client in reversed(clients)]


async def test_name_whose_first_address_drops_packets_is_reached(config, monkeypatch):
    async with listen(Address("127.0.0.1", 0), create_server_context(config.credentials), asyncio.Protocol) as port:
        with create_blackhole() as blackhole:

            async def resolve_name(*arguments, **options):
                # At 0.25 s each, these would outlast CONNECT_TIMEOUT_S.
                return list_candidates(*[blackhole] * 50, ("127.0.0.1", port))

            monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
            context = create_client_context(config.credentials)
            (await connect(Address("coordinator.test", port), context, SERVER_IDENTITY)).abort()


async def test_lookup_that_outlasts_a_timeout_serves_the_next_attempt(config, monkeypatch):
    async def resolve_name(*arguments, **options):
        replies.append(reply := asyncio.Event())
        await reply.wait()
        return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", ("127.0.0.1", port))]

    replies, context = [], create_client_context(config.credentials)
    async with listen(Address("127.0.0.1", 0), create_server_context(config.credentials), asyncio.Protocol) as port:
        monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
        attempt = asyncio.create_task(connect(address := Address("coordinator.test", port), context, SERVER_IDENTITY))
        await wait_until_async(lambda: replies)
        attempt.cancel()
        replies[0].set()

        (await connect(address, context, SERVER_IDENTITY)).abort()

    assert len(replies) == 1


@pytest.mark.skipif(not has_ipv6_loopback(), reason="this machine has no IPv6")
@pytest.mark.parametrize("wildcard", ["0.0.0.0", "::"])
async def test_wildcard_address_listens_on_both_families(config, wildcard):
    address, context = Address(wildcard, config.listen_address.port), create_client_context(config.credentials)
    async with listen(address, create_server_context(config.credentials), asyncio.Protocol) as port:
        for host in ("127.0.0.1", "::1"):
            (await connect(Address(host, port), context, SERVER_IDENTITY)).abort()


async def test_bytes_of_an_incomplete_tls_record_count_as_received(config):
    frame, accepted = bytes(15_000), asyncio.Queue()
    context = create_server_context(config.credentials)
    async with (
        listen(Address("127.0.0.1", 0), context, lambda: Connection(on_open=accepted.put_nowait)) as port,
        use_tunnel() as line,
    ):
        client = await connect(Address("127.0.0.1", port), create_client_context(config.credentials), SERVER_IDENTITY)
        server = await accepted.get()
        line.packet_bytes, line.packet_interval_s = 100, 0.02
        received_bytes = server.received_bytes
        client.send(frame)
        await wait_until_async(lambda: server.received_bytes > received_bytes + 500)
        assert not server.framing.frames
        client.abort()
        server.abort()
