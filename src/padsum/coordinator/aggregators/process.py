"""The aggregator process. It ends when its coordinator closes the channel.

Arguments: the descriptors of the channel and of the socket on which connections arrive, then the TLS credentials.
"""

import asyncio
import contextlib
import itertools
import signal
import socket
import sys
from pathlib import Path

import uvloop

from padsum.coordinator.aggregators import messages
from padsum.errors import PadsumError
from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.masking.layout import build_scheme
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.messages import decode_hospital_message
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import Upload
from padsum.transport.connection import Connection, ConnectionClosedError, FrameResumer, accept_connection
from padsum.transport.sessions import get_peer_expiry_times, revoke_keys
from padsum.transport.tls import Credentials, create_server_context

TRAFFIC_INTERVAL_S = 0.2
# Above this backlog towards the coordinator, no frame is read from a hospital.
MAX_BACKLOG_BYTES = 16 * 2**20
# Equal frames from this size on, that is, snapshots, share their memory.
MIN_SHARED_FRAME_BYTES = 2**20


class RoundUploads:
    """The uploads of one round that have arrived at this aggregator."""

    def __init__(self, plan: RoundPlan, roster: Roster) -> None:
        self.plan = plan
        self._roster = roster
        self._scheme = build_scheme(plan.layout, plan.task, plan.policy)
        self._masked_sum = MaskedSum(RoundCoder(self._scheme, plan.checksum_context))
        self._uploads: dict[int, Upload] = {}

    def add_upload(self, hospital_id: int, upload: Upload) -> bool:
        """Return whether the sum contains this upload. The leader examines any other one itself."""
        manifest = upload.manifest
        if hospital_id not in self._uploads and manifest.sender_id == hospital_id:
            with contextlib.suppress(PadsumError):
                verify_manifest(manifest, self.plan, self._scheme)
                self._masked_sum.add_upload(hospital_id, manifest.skipped_ids, manifest.tags, upload.payload)
                self._uploads[hospital_id] = upload
        return self._uploads.get(hospital_id) == upload

    def finish_sum(self, sender_ids: tuple[int, ...]) -> bytes:
        for sender_id in self._uploads.keys() - set(sender_ids):
            upload = self._uploads.pop(sender_id)
            self._masked_sum.remove_upload(sender_id, upload.manifest.skipped_ids, upload.payload)
        return self._masked_sum.encode()


class Aggregator:
    def __init__(self, channel: Connection, credentials: Credentials, tasks: asyncio.TaskGroup) -> None:
        self._channel = channel
        self._notices = messages.BatchSender[messages.Notice](channel)
        self._context = create_server_context(credentials)
        self._tasks = tasks
        self._configuration: messages.Configure
        self._connections: dict[int, Connection] = {}
        self._connection_ids = itertools.count()
        self._resumer = FrameResumer()
        self._round: RoundUploads | None = None
        self._shared_frame = b""

    async def run(self, descriptor_socket: socket.socket) -> None:
        """The first command is Configure. Raise ConnectionClosedError when the coordinator has ended."""
        await self._execute_commands()
        asyncio.get_running_loop().add_reader(descriptor_socket, self._receive_socket, descriptor_socket)
        self._tasks.create_task(self._report_traffic())
        while True:
            await self._execute_commands()

    async def _execute_commands(self) -> None:
        for command in messages.decode_commands(await self._channel.receive()):
            match command:
                case messages.SendFrame(connection_ids, frame, is_urgent):
                    if len(frame) >= MIN_SHARED_FRAME_BYTES:
                        frame = self._shared_frame = self._shared_frame if frame == self._shared_frame else frame
                    for connection_id in connection_ids:
                        if connection_id in self._connections:
                            self._connections[connection_id].send(frame, is_urgent)
                case messages.EndConnection(connection_id) if connection := self._connections.get(connection_id):
                    (connection.abort if command.is_abort else connection.close)()
                case messages.ResumeUpload(connection_id) if connection := self._connections.get(connection_id):
                    self._resumer.resume_frame(connection)
                case messages.Configure():
                    self._configuration = command
                    revoke_keys(command.roster.revoked_keys or ())
                case messages.StartRound(plan):
                    self._round = RoundUploads(plan, self._configuration.roster)
                case messages.GetPartialSum(round_id, sender_ids):
                    if self._round is None or self._round.plan.round_id != round_id:
                        raise RuntimeError(f"this aggregator has no uploads of round_id={round_id}")
                    self._notices.send(messages.PartialSum(round_id, self._round.finish_sum(sender_ids)))
                    self._round = None

    def _receive_socket(self, descriptor_socket: socket.socket) -> None:
        for descriptor in socket.recv_fds(descriptor_socket, 1, 1)[1]:
            self._tasks.create_task(self._serve_socket(socket.socket(fileno=descriptor)))

    async def _serve_socket(self, tcp_socket: socket.socket) -> None:
        connection = Connection(lambda _: self._configuration.frame_limit_bytes)
        if not await accept_connection(connection, tcp_socket, self._context):
            return
        if connection.peer.role != "hospital":
            connection.abort()
            return
        connection_id = next(self._connection_ids)
        self._connections[connection_id] = connection
        expires_at = get_peer_expiry_times().get(str(connection.peer))
        self._notices.send(messages.ConnectionOpened(connection_id, connection.peer, expires_at))
        with contextlib.suppress(ConnectionClosedError):
            while True:
                self._handle_frame(connection_id, connection.peer.node_id, await connection.receive())
                while self._channel.framing.unsent_bytes > MAX_BACKLOG_BYTES:
                    await asyncio.sleep(0.01)
        del self._connections[connection_id]
        self._notices.send(messages.ConnectionClosed(connection_id))

    def _handle_frame(self, connection_id: int, hospital_id: int, frame: bytes) -> None:
        with contextlib.suppress(PadsumError):
            message, round_ = decode_hospital_message(frame), self._round
            if (
                isinstance(message, Upload)
                and round_ is not None
                and round_.plan.round_id == message.round_id
                and round_.add_upload(hospital_id, message)
            ):
                self._notices.send(messages.UploadAdded(connection_id, message.round_id, message.manifest))
                return
        self._notices.send(messages.FrameReceived(connection_id, frame))

    async def _report_traffic(self) -> None:
        previous_bytes: dict[int, int] = {}
        while True:
            received_bytes = {key: connection.received_bytes for key, connection in self._connections.items()}
            active_ids = [key for key, byte_count in received_bytes.items() if byte_count != previous_bytes.get(key)]
            receiving_ids = frozenset(key for key, connection in self._connections.items() if connection.is_receiving)
            self._notices.send(messages.Traffic(active_ids, receiving_ids))
            previous_bytes = received_bytes
            await asyncio.sleep(TRAFFIC_INTERVAL_S)


async def _serve_coordinator(arguments: list[str]) -> None:
    channel_socket, descriptor_socket = (socket.socket(fileno=int(argument)) for argument in arguments[:2])
    channel = await messages.open_channel(channel_socket)
    try:
        async with asyncio.TaskGroup() as tasks:
            await Aggregator(channel, Credentials(*map(Path, arguments[2:])), tasks).run(descriptor_socket)
    except* ConnectionClosedError:
        pass


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    uvloop.run(_serve_coordinator(sys.argv[1:]))


if __name__ == "__main__":
    main()
