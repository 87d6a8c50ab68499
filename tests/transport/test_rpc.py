import asyncio
import contextlib
import socket
from unittest import mock

import msgspec
import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config
from padsum.errors import PadsumError
from padsum.operations.provision import provision_federation
from padsum.transport import rpc
from padsum.transport.connection import Connection
from padsum.transport.framing import FrameParser
from padsum.transport.rpc import NotLeaderError, RemoteError, RpcClient, RpcUnavailableError, serve_requests
from padsum.transport.tls import Address, Identity, create_client_context, create_server_context
from tests.transport.test_connection import encode_frame, open_connection

TIMEOUT_S = 30.0
SERVER_IDENTITY = Identity("coordinator", "0")


class Request(msgspec.Struct):
    action: str


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    provision_federation(Federation(hospital_count=11), directory)
    return load_coordinator_config(directory / "coordinator-0").credentials


@pytest.fixture
async def client(credentials):
    is_released, handlers = asyncio.Event(), []

    def serve_connection(connection):
        async def handle_request(request):
            match request.action:
                case "wait":
                    await is_released.wait()
                case "release":
                    is_released.set()
                case "disconnect":
                    connection.abort()
                case "redirect":
                    raise NotLeaderError("any text")
                case "refuse":
                    raise PadsumError("action=refuse is not permitted")
            return request.action

        handlers.append(asyncio.create_task(serve_requests(connection, Request, handle_request)))

    server = await asyncio.get_running_loop().create_server(
        lambda: Connection(on_open=serve_connection), "127.0.0.1", 0, ssl=create_server_context(credentials)
    )
    address = Address(*server.sockets[0].getsockname())
    with contextlib.closing(server):
        with contextlib.closing(RpcClient(address, create_client_context(credentials), SERVER_IDENTITY)) as client:
            yield client
        is_released.set()
        await asyncio.gather(*handlers)


async def test_waiting_call_does_not_block_a_later_one(client):
    calls = (client.call(Request(action), str, TIMEOUT_S) for action in ("wait", "release"))
    assert await asyncio.gather(*calls) == ["wait", "release"]


@pytest.mark.parametrize(
    ("request_value", "reply_type", "error_type", "message"),
    [
        (Request("refuse"), str, RemoteError, "action=refuse is not permitted"),
        (Request("redirect"), str, NotLeaderError, "any text"),
        ({"action": 5}, str, RemoteError, "malformed request"),
        (Request("echo"), int, RemoteError, "malformed reply from coordinator-0"),
        (Request("disconnect"), str, RpcUnavailableError, "coordinator-0"),
    ],
)
async def test_failed_call_names_its_cause_and_the_next_succeeds(
    client, request_value, reply_type, error_type, message
):
    with pytest.raises(error_type, match=message):
        await client.call(request_value, reply_type, TIMEOUT_S)
    assert await client.call(Request("echo"), str, TIMEOUT_S) == "echo"


async def test_reply_after_a_timeout_reaches_no_other_call(client):
    await client.call(Request("connect"), str, TIMEOUT_S)
    with pytest.raises(RpcUnavailableError, match=r"no reply in 0\.05 s"):
        await client.call(Request("wait"), str, 0.05)
    assert await client.call(Request("release"), str, TIMEOUT_S) == "release"


async def test_server_with_another_identity_is_refused(client):
    client.peer = Identity("coordinator", "1")
    with pytest.raises(RpcUnavailableError, match="is coordinator-0; expected coordinator-1"):
        await client.call(Request("echo"), str, TIMEOUT_S)


async def test_port_without_a_listener_is_unavailable(client):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        client.address = Address(*unused.getsockname())
        with pytest.raises(RpcUnavailableError, match=r"^cannot connect to coordinator-0 .*: connection refused$"):
            await client.call(Request("echo"), str, TIMEOUT_S)


async def test_transfer_times_out_only_without_incoming_bytes(client):
    class CountingConnection:
        """Reports new bytes for the first five idle timeouts."""

        read_count = 0

        @property
        def received_bytes(self):
            self.read_count += 1
            return min(self.read_count, 10)

    connection = CountingConnection()
    with pytest.raises(TimeoutError):
        await rpc._wait_while_receiving(asyncio.Future(), connection, 0)
    assert connection.read_count > 10
    assert await client.transfer(Request("echo"), str, TIMEOUT_S) == "echo"
    with pytest.raises(RpcUnavailableError):
        await client.transfer(Request("wait"), str, 0.01)


async def test_large_replies_wait_until_the_connection_has_room(monkeypatch):
    async def handle_request(_):
        return reply

    reply, parser, call_ids = bytes(2**18), FrameParser(lambda: 2**30), range(1, 9)
    monkeypatch.setattr("padsum.transport.connection.MAX_UNSENT_BYTES", len(reply))
    monkeypatch.setattr("padsum.transport.connection.HIGH_WATER_BYTES", len(reply) // 4, raising=False)
    connection, transport = open_connection()
    transport.writelines.side_effect = lambda parts: parser.receive_data(b"".join(parts))
    connection.pause_writing()
    for call_id in call_ids:
        connection.data_received(encode_frame(msgspec.msgpack.encode((call_id, None, Request("read")))))
    server = asyncio.create_task(serve_requests(connection, Request, handle_request))
    for step in (connection.resume_writing, connection.abort):
        for _ in range(20):
            await asyncio.sleep(0)
        step()
    await server
    assert list(map(msgspec.msgpack.decode, parser.frames)) == [[call_id, None, reply] for call_id in call_ids]


@pytest.mark.parametrize("is_reply", [False, True])
async def test_message_that_there_is_no_memory_to_encode_fails_only_its_call(client, is_reply):
    results = [mock.DEFAULT, MemoryError] if is_reply else [MemoryError]
    with (
        mock.patch.object(rpc, "encode_to_buffer", wraps=rpc.encode_to_buffer, side_effect=results),
        pytest.raises(RemoteError if is_reply else RpcUnavailableError, match="no memory"),
    ):
        await client.call(Request("release"), object, TIMEOUT_S)
    await client.call(Request("release"), object, TIMEOUT_S)
