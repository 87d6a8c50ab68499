"""The messages between a coordinator and its aggregator. Each frame is a list of them."""

import asyncio
import socket
from datetime import datetime
from typing import Generic, TypeVar

import msgspec

from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import Manifest
from padsum.transport.connection import Connection
from padsum.transport.tls import Identity

Item = TypeVar("Item")


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Configure(_Message, frozen=True):
    roster: Roster
    frame_limit_bytes: int


class SendFrame(_Message, frozen=True):
    connection_ids: list[int]
    frame: bytes
    is_urgent: bool


class EndConnection(_Message, frozen=True):
    connection_id: int
    is_abort: bool


class ResumeUpload(_Message, frozen=True):
    connection_id: int


class StartRound(_Message, frozen=True):
    """Only one round collects uploads at a time, so this discards what is left of the previous one."""

    plan: RoundPlan


class GetPartialSum(_Message, frozen=True):
    round_id: int
    sender_ids: tuple[int, ...]


class ConnectionOpened(_Message, frozen=True):
    connection_id: int
    peer: Identity
    certificate_expires_at: datetime | None


class ConnectionClosed(_Message, frozen=True):
    connection_id: int


class FrameReceived(_Message, frozen=True):
    connection_id: int
    frame: bytes


class UploadAdded(_Message, frozen=True):
    """The aggregator has verified this upload, and keeps its payload."""

    connection_id: int
    round_id: int
    manifest: Manifest


class PartialSum(_Message, frozen=True):
    round_id: int
    encoded_sum: bytes


class Traffic(_Message, frozen=True):
    """The aggregator's heartbeat: the connections with bytes since the last one, and those in mid-frame."""

    active_connection_ids: list[int]
    receiving_connection_ids: frozenset[int]


Command = Configure | SendFrame | EndConnection | ResumeUpload | StartRound | GetPartialSum
Notice = ConnectionOpened | ConnectionClosed | FrameReceived | UploadAdded | PartialSum | Traffic

decode_commands = msgspec.msgpack.Decoder(list[Command]).decode
decode_notices = msgspec.msgpack.Decoder(list[Notice]).decode


class BatchSender(Generic[Item]):
    """Sends the items of one event loop iteration as one frame."""

    def __init__(self, connection: Connection) -> None:
        self.pending_items: list[Item] = []
        self._connection = connection

    def send(self, item: Item) -> None:
        if not self.pending_items:
            asyncio.get_running_loop().call_soon(self._flush_items)
        self.pending_items.append(item)

    def _flush_items(self) -> None:
        items, self.pending_items = self.pending_items, []
        self._connection.send(msgspec.msgpack.encode(items))


async def open_channel(stream_socket: socket.socket) -> Connection:
    connection = Connection(peer=Identity("coordinator", "local"))
    await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, stream_socket)
    return connection
