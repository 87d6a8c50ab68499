"""TCP proxies that add a round trip, limit bandwidth and cut partitions.

A proxy listens on a node's advertised address and forwards to its listen address. While a partition separates the two
ends of a connection, nothing passes in either direction, a close included, and neither end is told. What was held
arrives after the partition heals, as it would through TCP retransmission.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple, TypeVar, cast

from padsum.bench.layout import parse_role
from padsum.bench.sockets import SocketAddress, find_socket_inode, list_socket_inodes

# During a partition, new connections wait up to this long, so that one search of /proc identifies several.
IDENTIFICATION_INTERVAL_S = 0.02
MAX_QUEUED_BYTES = 8 << 20  # Per direction; stands in for the TCP window.
SOCKET_BUFFER_BYTES = 1 << 16  # On a limited line, a sender that closes loses the queued data beyond this.
PACING_INTERVAL_S = 0.02
MIN_SEGMENT_BYTES = 4096

Rule = TypeVar("Rule")


class Line:
    """One direction of a node's network link. Its connections alternate, one segment each."""

    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s = bytes_per_s
        self._end_times: deque[float] = deque([0.0])  # Of the reserved segments, and always of the last one.

    def get_segment_bytes(self, now: float) -> int:
        """Busy connections share one pacing interval, so that a small message never waits for many intervals."""
        while len(self._end_times) > 1 and self._end_times[0] <= now:
            self._end_times.popleft()
        interval_bytes = max(1, round(self._bytes_per_s * PACING_INTERVAL_S))
        return max(interval_bytes // len(self._end_times), min(interval_bytes, MIN_SEGMENT_BYTES))

    def reserve_time(self, byte_count: int, now: float) -> float:
        """Return when the last byte has passed. A timer that is up to one interval late costs no bandwidth."""
        self._end_times.append(max(self._end_times[-1], now - PACING_INTERVAL_S) + byte_count / self._bytes_per_s)
        return self._end_times[-1]


class Limit(NamedTuple):
    """A node's bandwidth. None is unlimited."""

    uplink: Line | None
    downlink: Line | None
    includes_key_delivery: bool


class Stream(asyncio.Protocol):
    """One socket of a tunnel, with the queue of data that waits to be written to it."""

    def __init__(self, tunnel: "Tunnel") -> None:
        self.tunnel = tunnel
        self.transport: asyncio.Transport | None = None
        self.peer = self
        self.lines: list[Line] = []
        self._is_head_reserved = False
        self._queue: deque[tuple[float, memoryview | None]] = deque()  # None is the end of the stream.
        self._queued_bytes = 0
        self._timer: asyncio.TimerHandle | None = None
        self._is_writable = True
        self._is_reading = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.tunnel.handle_connected(self)

    def data_received(self, data: bytes) -> None:
        self.peer.enqueue_data(memoryview(data))

    def connection_lost(self, exc: Exception | None) -> None:
        self.peer.enqueue_data(None)
        self._is_writable = True
        self.flush()

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self.flush()

    def enqueue_data(self, data: memoryview | None) -> None:
        while data is None and self.lines and len(self._queue) > 1 and self._queued_bytes > SOCKET_BUFFER_BYTES:
            self._queued_bytes -= len(self._queue.pop()[1] or b"")
        delay_s = self.tunnel.one_way_delay_s
        self._queue.append((self.tunnel.loop.time() + delay_s if delay_s else 0.0, data))
        self._queued_bytes += len(data or b"")
        self.flush()

    def flush(self) -> None:
        """Write the queued data that is due, unless the tunnel is cut or the socket's buffer is full."""
        while self._queue and self.transport and self._is_writable and self.tunnel.is_open and self._timer is None:
            due_at, data = self._queue[0]
            remaining_s = due_at - self.tunnel.loop.time()
            if remaining_s > 0:
                self._timer = self.tunnel.loop.call_later(max(remaining_s, 0.001), self._handle_timer)
                break
            self._queue.popleft()
            if data is None:
                self.transport.close()
                self.tunnel.unregister_tunnel()
                continue
            if self.lines and not self._is_head_reserved and not self.transport.is_closing():
                self._reserve_segment(data)
                continue
            self._is_head_reserved = False
            self._queued_bytes -= len(data)
            if not self.transport.is_closing():
                self.transport.write(data)
        self.peer.set_reading(self._queued_bytes < MAX_QUEUED_BYTES)

    def set_reading(self, is_reading: bool) -> None:
        if is_reading == self._is_reading or self.transport is None or self.transport.is_closing():
            return
        self._is_reading = is_reading
        if is_reading:
            self.transport.resume_reading()
        else:
            self.transport.pause_reading()

    def _reserve_segment(self, data: memoryview) -> None:
        now = self.tunnel.loop.time()
        segment_bytes = min(line.get_segment_bytes(now) for line in self.lines)
        segment, remainder = data[:segment_bytes], data[segment_bytes:]
        if remainder:
            self._queue.appendleft((0.0, remainder))
        self._queue.appendleft((max(line.reserve_time(len(segment), now) for line in self.lines), segment))
        self._is_head_reserved = True

    def _handle_timer(self) -> None:
        self._timer = None
        self.flush()


class Tunnel:
    """One proxied connection."""

    def __init__(self, network: "Network", node_name: str, listen_address: SocketAddress, delay_s: float) -> None:
        self.loop = asyncio.get_running_loop()
        self.node_name = node_name
        self.one_way_delay_s = delay_s
        self.client_inode: int | None = None  # Of the client's socket; None if it was closed at once.
        self.client_name: str | None = None  # Looked up only for a partition or a limited line.
        self.is_open = False
        self.client, self.server = Stream(self), Stream(self)
        self.client.peer, self.server.peer = self.server, self.client
        self._network = network
        self._listen_address = listen_address
        self._connect_task: asyncio.Task[None] | None = None

    def handle_connected(self, stream: Stream) -> None:
        if stream is self.client and stream.transport is not None:
            client_address, proxy_address = map(stream.transport.get_extra_info, ("peername", "sockname"))
            if client_address and proxy_address:
                self.client_inode = find_socket_inode(client_address, proxy_address) if self._network.can_cut else None
            self._network.register_tunnel(self)
        else:
            stream.flush()

    def set_open(self, is_open: bool) -> None:
        self.is_open = is_open
        if is_open and self._connect_task is None:
            self._connect_task = self.loop.create_task(self._connect_server())
        self.client.flush()
        self.server.flush()

    def unregister_tunnel(self) -> None:
        self._network.tunnels.discard(self)

    def abort(self) -> None:
        if self._connect_task is not None:
            self._connect_task.cancel()
        for stream in (self.client, self.server):
            if stream.transport is not None:
                stream.transport.abort()

    async def _connect_server(self) -> None:
        # The proxy accepted at once. A remote server receives its first byte after the TCP handshake: 1.5 round trips.
        await asyncio.sleep(3 * self.one_way_delay_s)
        try:
            await self.loop.create_connection(lambda: self.server, *self._listen_address)
        except OSError:
            self.client.enqueue_data(None)


class Network:
    """All proxies of a cluster and the partitions in force."""

    def __init__(self, list_pids: Callable[[Iterable[str]], Mapping[str, Iterable[int]]], can_cut: bool) -> None:
        """`list_pids` returns the process IDs of the named nodes. Partitions and limited lines need `can_cut`."""
        self.tunnels: set[Tunnel] = set()
        self.can_cut = can_cut
        self._list_pids = list_pids
        self._servers: list[asyncio.Server] = []
        self._partitions: list[frozenset[str]] = []
        self._cuts: list[tuple[frozenset[str], str]] = []
        self._limits: dict[str, list[Limit]] = {}
        self._new_tunnels: list[Tunnel] = []
        self._timer: asyncio.TimerHandle | None = None

    async def add_proxy(
        self, node_name: str, advertised_address: SocketAddress, listen_address: SocketAddress, round_trip_s: float
    ) -> None:
        server = await asyncio.get_running_loop().create_server(
            lambda: Tunnel(self, node_name, listen_address, round_trip_s / 2).client, *advertised_address, backlog=4096
        )
        self._servers.append(server)

    def limit_bandwidth(
        self, node_name: str, uplink_bytes_per_s: float | None, downlink_bytes_per_s: float | None
    ) -> None:
        """Limit the sum of the node's connections, except those to key servers. None is unlimited."""
        uplink, downlink = (Line(rate) if rate else None for rate in (uplink_bytes_per_s, downlink_bytes_per_s))
        if uplink or downlink:
            self._limits.setdefault(node_name, []).append(Limit(uplink, downlink, includes_key_delivery=False))

    def register_tunnel(self, tunnel: Tunnel) -> None:
        self.tunnels.add(tunnel)
        if not self._partitions and not self._cuts and not any(self._limits.values()):
            tunnel.set_open(True)
            return
        self._new_tunnels.append(tunnel)
        self._timer = self._timer or tunnel.loop.call_later(IDENTIFICATION_INTERVAL_S, self._admit_new_tunnels)

    def hold_partition(self, node_names: frozenset[str]) -> contextlib.AbstractContextManager[None]:
        """Let `node_names` reach each other and no other process."""
        return self._hold_rule(self._partitions, node_names)

    def hold_cut(self, node_names: frozenset[str], peer_name: str) -> contextlib.AbstractContextManager[None]:
        """Cut only the routes between `node_names` and `peer_name`."""
        return self._hold_rule(self._cuts, (node_names, peer_name))

    def hold_bandwidth(self, node_name: str, bytes_per_s: float) -> contextlib.AbstractContextManager[None]:
        """Limit the sum of all connections of the node, in each direction."""
        limit = Limit(Line(bytes_per_s), Line(bytes_per_s), includes_key_delivery=True)
        return self._hold_rule(self._limits.setdefault(node_name, []), limit)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        for server in self._servers:
            server.close()
        for tunnel in list(self.tunnels):
            tunnel.abort()

    @contextlib.contextmanager
    def _hold_rule(self, rules: list[Rule], rule: Rule) -> Iterator[None]:
        rules.append(rule)
        try:
            self._update_tunnels(self.tunnels.difference(self._new_tunnels))
            yield
        finally:
            rules.remove(rule)
            self._update_tunnels(self.tunnels.difference(self._new_tunnels))

    def _admit_new_tunnels(self) -> None:
        tunnels, self._new_tunnels, self._timer = self._new_tunnels, [], None
        for tunnel in tunnels:
            # A client that has already left cannot be identified, and it may have been cut off.
            if tunnel.client_inode is None or tunnel.client.transport is None or tunnel.client.transport.is_closing():
                tunnel.unregister_tunnel()
                tunnel.abort()
        self._update_tunnels(self.tunnels.intersection(tunnels))

    def _update_tunnels(self, tunnels: Iterable[Tunnel]) -> None:
        node_names = frozenset(self._limits).union(*self._partitions, *(side | {peer} for side, peer in self._cuts))
        names_by_inode: dict[int | None, str] = {
            inode: name
            for name, pids in self._list_pids(node_names).items()
            for pid in pids
            for inode in list_socket_inodes(pid)
        }
        for tunnel in tunnels:
            tunnel.client_name = tunnel.client_name or names_by_inode.get(tunnel.client_inode)
            client, server = tunnel.client_name, tunnel.node_name
            is_key_delivery = parse_role(server) == "key_server"
            tunnel.server.lines = self._list_lines(client, server, is_key_delivery)
            tunnel.client.lines = self._list_lines(server, client, is_key_delivery)
            is_partitioned = any((client in side) != (server in side) for side in self._partitions)
            is_cut = any(
                (client in side and server == peer) or (server in side and client == peer) for side, peer in self._cuts
            )
            tunnel.set_open(not is_partitioned and not is_cut)

    def _list_lines(self, sender_name: str | None, receiver_name: str | None, is_key_delivery: bool) -> list[Line]:
        return [
            line
            for name, is_sender in ((sender_name, True), (receiver_name, False))
            for limit in self._limits.get(name or "", ())
            if (line := limit.uplink if is_sender else limit.downlink)
            and sender_name != receiver_name
            and (limit.includes_key_delivery or not is_key_delivery)
        ]
