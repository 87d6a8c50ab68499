"""Key requests through a loopback proxy that opens its tunnels with another status than 200."""

import asyncio
import contextlib

import pytest

from padsum.transport.proxy import parse_proxy, use_proxy
from tests.keys.test_client import draw


async def copy_stream(reader, writer):
    with contextlib.suppress(ConnectionError), contextlib.closing(writer):
        while data := await reader.read(2**16):
            writer.write(data)


@pytest.mark.parametrize(("status", "expected_peer_ids"), [(200, [1]), (204, [1]), (407, [])])
async def test_any_successful_status_opens_a_tunnel_to_the_key_server(network, status, expected_peer_ids):
    async def serve_tunnel(reader, writer):
        host, _, port = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode().rpartition(":")
        writer.write(f"HTTP/1.1 {status} Reason\r\n\r\n".encode())
        server_reader, server_writer = await asyncio.open_connection(host, int(port))
        await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    async with await asyncio.start_server(serve_tunnel, "127.0.0.1", 0) as listener:
        with use_proxy(parse_proxy(f"127.0.0.1:{listener.sockets[0].getsockname()[1]}", "", "proxy")):
            client = network.create_client(0)
        assert list(await draw(client, [1])) == expected_peer_ids
        assert any("status=407" in problem.detail for problem in client.list_problems()) == (status == 407)
        await client.close()
