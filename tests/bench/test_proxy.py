import asyncio
import os
import time

import pytest

from padsum.bench.proxy import Network
from padsum.operations.ports import PortAllocator
from tests.support.waiting import wait_until_async


class EchoCluster:
    """An echo server named "server" behind a proxy. The test process owns the sockets of the node "client"."""

    def __init__(self, allocator):
        self.network = Network(lambda names: {name: [os.getpid()] for name in names if name == "client"}, can_cut=True)
        self.advertised, self.listen = ((each.host, each.port) for each in (allocator.allocate_address() for _ in "ab"))
        self.received = bytearray()
        self.closed = asyncio.Event()

    async def start(self, round_trip_s=0.0, name="server"):
        self.server = await asyncio.start_server(self._echo, *self.listen)
        await self.network.add_proxy(name, self.advertised, self.listen, round_trip_s)

    def count_held_chunks(self):
        """For each identified tunnel that is cut, count the chunks queued for the server. A close counts as one."""
        tunnels = self.network.tunnels.difference(self.network._new_tunnels)
        return sorted(len(tunnel.server._queue) for tunnel in tunnels if not tunnel.is_open)

    async def _echo(self, reader, writer):
        while data := await reader.read(65536):
            self.received += data
            writer.write(data)
        writer.close()
        self.closed.set()


@pytest.fixture
async def cluster():
    with PortAllocator() as allocator:
        cluster = EchoCluster(allocator)
        yield cluster
        cluster.network.close()
        cluster.server.close()


async def exchange(reader, writer, data):
    writer.write(data)
    return await reader.readexactly(len(data))


async def test_round_trip_delays_and_preserves_a_stream_above_the_queue_limit(cluster):
    await cluster.start(round_trip_s=0.1)
    reader, writer = await asyncio.open_connection(*cluster.advertised)
    data = os.urandom(20 << 20)
    assert await exchange(reader, writer, data) == data
    started_at = time.monotonic()
    await exchange(reader, writer, b"ping")
    assert time.monotonic() - started_at >= 0.098
    writer.close()


@pytest.mark.parametrize("side", [{"server"}, {"client"}])
async def test_partition_holds_data_and_close_until_it_heals(cluster, side):
    await cluster.start()
    reader, writer = await asyncio.open_connection(*cluster.advertised)
    await exchange(reader, writer, b"a")
    with cluster.network.hold_partition(frozenset(side)):
        writer.write(b"b")
        writer.close()
        new_reader, new_writer = await asyncio.open_connection(*cluster.advertised)
        new_exchange = asyncio.create_task(exchange(new_reader, new_writer, b"b"))
        await wait_until_async(lambda: cluster.count_held_chunks() == [1, 2])
        assert (cluster.received, cluster.closed.is_set(), new_exchange.done()) == (b"a", False, False)
    await cluster.closed.wait()
    assert await new_exchange == b"b"
    assert cluster.received == b"abb"
    new_writer.close()


@pytest.mark.parametrize("side", [{"server", "client"}, {"other"}])
async def test_nodes_on_one_side_reach_each_other(cluster, side):
    await cluster.start()
    with cluster.network.hold_partition(frozenset(side)):
        reader, writer = await asyncio.open_connection(*cluster.advertised)
        assert await exchange(reader, writer, b"a") == b"a"
    writer.close()


async def test_dead_server_closes_the_connection(cluster):
    await cluster.start()
    cluster.server.close()
    reader, writer = await asyncio.open_connection(*cluster.advertised)
    assert await reader.read() == b""
    writer.close()


@pytest.mark.parametrize("rates", [(200_000, None), (None, 200_000)])
async def test_connections_share_the_bandwidth_of_their_line(cluster, rates):
    await cluster.start(name="coordinator-0")
    cluster.network.limit_bandwidth("client", *rates)
    connections = [await asyncio.open_connection(*cluster.advertised) for _ in range(2)]
    data, started_at = os.urandom(50_000), time.monotonic()
    assert await asyncio.gather(*(exchange(*connection, data) for connection in connections)) == [data, data]
    assert time.monotonic() - started_at >= 0.47
    for _, writer in connections:
        writer.close()


async def test_a_slow_server_link_is_shared_by_its_clients_until_the_fault_ends(cluster):
    await cluster.start(name="key-server-0")
    connections = [await asyncio.open_connection(*cluster.advertised) for _ in range(2)]
    with cluster.network.hold_bandwidth("key-server-0", 200_000):
        data, started_at = os.urandom(50_000), time.monotonic()
        assert await asyncio.gather(*(exchange(*connection, data) for connection in connections)) == [data, data]
        assert time.monotonic() - started_at >= 0.47
    assert [(tunnel.client.lines, tunnel.server.lines) for tunnel in cluster.network.tunnels] == [([], [])] * 2
    for _, writer in connections:
        writer.close()


@pytest.mark.parametrize(
    ("target", "peer", "is_cut"),
    [("client", "server", True), ("server", "client", True), ("client", "other", False), ("other", "server", False)],
)
async def test_a_cut_affects_only_the_route_to_the_peer(cluster, target, peer, is_cut):
    await cluster.start()
    reader, writer = await asyncio.open_connection(*cluster.advertised)
    await exchange(reader, writer, b"a")
    with cluster.network.hold_cut(frozenset({target}), peer):
        assert [tunnel.is_open for tunnel in cluster.network.tunnels] == [not is_cut]
    assert await exchange(reader, writer, b"b") == b"b"
    writer.close()
