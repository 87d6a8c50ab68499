"""Key connections behind a firewall that silently drops those that are idle for 60 s. Durations are scaled down."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from padsum.keys import endpoint, socket_endpoint
from padsum.keys.wire import HEALTH_PATH
from padsum.transport.tls import Address, create_client_context
from tests.keys.test_client import draw

TIME_SCALE = 0.01


class Firewall:
    def __init__(self, server_address):
        self.address, self._server_address, self._forwarded_writers = None, server_address, set()

    async def forward_connection(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(
            self._server_address.host, self._server_address.port
        )
        self._forwarded_writers |= {client_writer, server_writer}
        await asyncio.gather(
            self._copy_bytes(client_reader, server_writer), self._copy_bytes(server_reader, client_writer)
        )

    async def drop_idle_connections(self):
        await asyncio.sleep(60 * TIME_SCALE)
        self._forwarded_writers.clear()

    async def _copy_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(65536):
                if writer in self._forwarded_writers:
                    writer.write(chunk)


@pytest.fixture
async def firewall(network, monkeypatch):
    timeout_s = endpoint.KEEPALIVE_TIMEOUT_S * TIME_SCALE
    for module in (endpoint, socket_endpoint):
        monkeypatch.setattr(module, "KEEPALIVE_TIMEOUT_S", timeout_s)
    firewall = Firewall(network.load_config("key-server-0").listen_address)
    with contextlib.closing(await asyncio.start_server(firewall.forward_connection, "127.0.0.1", 0)) as server:
        firewall.address = Address(*server.sockets[0].getsockname())
        yield firewall


async def test_batch_draw_succeeds_after_an_idle_period(network, firewall):
    first_shard, *other_shards = network.load_config("hospital-0").keys.shards
    client = network.create_client(0, shards=(replace(first_shard, address=firewall.address), *other_shards))
    assert list(await draw(client, [5], round_id=1)) == [5]
    await firewall.drop_idle_connections()
    assert list(await draw(client, [5], round_id=2)) == [5]


async def test_plain_request_succeeds_after_an_idle_period(network, firewall):
    context = create_client_context(network.load_config("hospital-0").credentials, check_hostname=True)
    client = endpoint.Endpoint("key-server-0", firewall.address, context, HEALTH_PATH)
    try:
        assert (await client.send_request(HEALTH_PATH, None, 4096)).status == 200
        await firewall.drop_idle_connections()
        assert await client.send_request(HEALTH_PATH, None, 4096) is not None
    finally:
        await client.close()
