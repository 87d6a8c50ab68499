"""A coordinator's view of one aggregator process and of the connections in it."""

import asyncio
import socket
from typing import NamedTuple

from padsum.coordinator.aggregators import messages
from padsum.protocol.round_messages import Upload
from padsum.transport.connection import Connection, ConnectionClosedError
from padsum.transport.sessions import record_peer_expiry_time
from padsum.transport.tls import Identity


class AddedUpload(NamedTuple):
    """An upload without its payload, which the aggregator keeps."""

    aggregator_id: int
    upload: Upload


class RemoteConnection:
    """Stands in for the Connection to a hospital."""

    def __init__(self, aggregator: "RemoteAggregator", connection_id: int, peer: Identity) -> None:
        self.peer = peer
        # It changes whenever bytes have arrived, but does not count them.
        self.received_bytes = 0
        # None is the end of the connection.
        self.inbox: asyncio.Queue[bytes | AddedUpload | None] = asyncio.Queue()
        self._aggregator = aggregator
        self._connection_id = connection_id

    @property
    def is_receiving(self) -> bool:
        return self._connection_id in self._aggregator.receiving_connection_ids

    def send(self, frame: bytes, is_urgent: bool = False) -> None:
        """A frame for several hospitals is passed to their aggregator once."""
        commands = self._aggregator.commands
        last = commands.pending_items[-1] if commands.pending_items else None
        if isinstance(last, messages.SendFrame) and last.frame is frame and last.is_urgent == is_urgent:
            last.connection_ids.append(self._connection_id)
        else:
            commands.send(messages.SendFrame([self._connection_id], frame, is_urgent))

    async def receive(self) -> bytes | AddedUpload:
        if (item := await self.inbox.get()) is None:
            raise ConnectionClosedError("closed at the aggregator")
        return item

    def resume_upload(self) -> None:
        self._aggregator.commands.send(messages.ResumeUpload(self._connection_id))

    def close(self) -> None:
        self._aggregator.commands.send(messages.EndConnection(self._connection_id, is_abort=False))

    def abort(self, reason: str = "") -> None:
        self._aggregator.commands.send(messages.EndConnection(self._connection_id, is_abort=True))
        self.inbox.put_nowait(None)


HospitalConnection = Connection | RemoteConnection


class RemoteAggregator:
    """A restarted process has another `aggregator_id`."""

    def __init__(self, aggregator_id: int, channel: Connection, descriptor_socket: socket.socket) -> None:
        self.aggregator_id = aggregator_id
        self.channel = channel
        self.commands = messages.BatchSender[messages.Command](channel)
        self.is_ready = False
        self.receiving_connection_ids: frozenset[int] = frozenset()
        self._descriptor_socket = descriptor_socket
        self._connections: dict[int, RemoteConnection] = {}
        self._partial_sums: dict[int, asyncio.Future[bytes | None]] = {}

    def pass_socket(self, tcp_socket: socket.socket) -> bool:
        try:
            return bool(socket.send_fds(self._descriptor_socket, [b"\0"], [tcp_socket.fileno()]))
        except OSError:
            return False

    def request_partial_sum(self, round_id: int, sender_ids: tuple[int, ...]) -> asyncio.Future[bytes | None]:
        """The result is None if the process ends first."""
        self.commands.send(messages.GetPartialSum(round_id, sender_ids))
        return self._partial_sums.setdefault(round_id, asyncio.get_running_loop().create_future())

    async def receive_notices(self) -> list[RemoteConnection]:
        """Handle the next batch of notices, and return the connections that it opens."""
        opened_connections = []
        for notice in messages.decode_notices(await self.channel.receive()):
            match notice:
                case messages.FrameReceived(connection_id, frame):
                    self._connections[connection_id].inbox.put_nowait(frame)
                case messages.UploadAdded(connection_id, round_id, manifest):
                    upload = Upload(round_id, manifest, b"")
                    self._connections[connection_id].inbox.put_nowait(AddedUpload(self.aggregator_id, upload))
                case messages.ConnectionOpened(connection_id, peer, expires_at):
                    if expires_at is not None:
                        record_peer_expiry_time(str(peer), expires_at)
                    self._connections[connection_id] = RemoteConnection(self, connection_id, peer)
                    opened_connections.append(self._connections[connection_id])
                case messages.ConnectionClosed(connection_id):
                    self._connections.pop(connection_id).inbox.put_nowait(None)
                case messages.PartialSum(round_id, encoded_sum):
                    self._complete_request(round_id, encoded_sum)
                case messages.Traffic(active_ids, receiving_ids):
                    self.is_ready, self.receiving_connection_ids = True, receiving_ids
                    for connection_id in active_ids:
                        self._connections[connection_id].received_bytes += 1
        return opened_connections

    def close(self) -> None:
        self.channel.abort()
        self._descriptor_socket.close()
        for connection in self._connections.values():
            connection.inbox.put_nowait(None)
        for round_id in list(self._partial_sums):
            self._complete_request(round_id, None)

    def _complete_request(self, round_id: int, encoded_sum: bytes | None) -> None:
        if not (future := self._partial_sums.pop(round_id)).cancelled():
            future.set_result(encoded_sum)
