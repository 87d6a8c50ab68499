import pytest
from aiohttp import ClientWebSocketResponse, WSServerHandshakeError
from msgspec.structs import replace

from padsum.key_server import application
from padsum.keys.batch import read_health
from padsum.keys.reply_cipher import OVERHEAD_BYTES, SECRET_HEADER, decrypt_reply, encrypt_reply
from padsum.keys.wire import SOCKET_PATH
from padsum.operations.authority import load_authority
from padsum.protocol.roster import sign_roster
from tests.support.keys import read_material
from tests.support.waiting import WAIT_TIMEOUT_S

SECRET, REPLY, PAD_BYTES = bytes(range(32)), bytes(100), 256


def test_equal_replies_share_no_key_stream():
    messages = [encrypt_reply(SECRET, REPLY) for _ in range(2)]
    assert [decrypt_reply(SECRET, message) for message in messages] == [REPLY] * 2
    assert len(messages[0]) == len(REPLY) + OVERHEAD_BYTES
    assert not any(messages[0][start : start + 16] in messages[1] for start in range(len(messages[0]) - 16))


def test_changed_or_truncated_reply_is_rejected():
    message = encrypt_reply(SECRET, REPLY)
    changed = [message[:index] + bytes([byte ^ 1]) + message[index + 1 :] for index, byte in enumerate(message)]
    for forgery in [*changed, *(message[:end] for end in range(len(message))), encrypt_reply(bytes(32), REPLY)]:
        with pytest.raises(ValueError, match="not encrypted"):
            decrypt_reply(SECRET, forgery)


async def test_socket_from_before_the_commit_carries_no_key(network, monkeypatch):
    async def record_message(socket, *arguments):
        messages.append(await receive(socket, *arguments))
        return messages[-1]

    receive, messages, client = ClientWebSocketResponse.receive, [], network.create_client(0)
    monkeypatch.setattr(ClientWebSocketResponse, "receive", record_message)
    committed = client._roster
    client.set_roster(
        sign_roster(replace(committed.roster, cluster_version=1), load_authority(network.directory).signer), [1]
    )
    assert (await client.get_stock([1], 25)).stock_bytes[0]
    client.set_roster(committed, [1])
    pad = (await client.draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S))[1]
    frames = [message.data for message in messages if isinstance(message.data, bytes)]
    assert len(frames[-1]) > PAD_BYTES
    assert not any(read_material(pad)[:16] in frame for frame in frames)


async def test_unencrypted_reply_gives_no_pad(network, monkeypatch):
    monkeypatch.setattr(application, "encrypt_reply", lambda _, reply: reply)
    client = network.create_client(0)
    assert not await client.draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)
    assert any(SECRET_HEADER in problem.detail for problem in client.list_problems())


@pytest.mark.parametrize("needs_encryption", [True, False])
async def test_unencrypted_replies_remain_a_problem_until_a_call_succeeds(network, monkeypatch, needs_encryption):
    """The status would otherwise blame the links. Without encryption, as at a server of 0.5.0, a draw has no socket."""
    client = network.create_client(0)
    source = client._sources_by_peer[1]
    with monkeypatch.context() as patch:
        patch.setattr(application, "encrypt_reply", lambda _, reply: reply)
        assert await source.read_stock([1], 25) is None
        assert await read_health(source.endpoint)
        assert any(SECRET_HEADER in problem.detail for problem in client.list_problems())
    source.set_committed(needs_encryption)
    assert await client.draw_pads(1, [1], PAD_BYTES, 25, 25, b"plan", WAIT_TIMEOUT_S)
    assert not any(SECRET_HEADER in problem.detail for problem in client.list_problems())


@pytest.mark.parametrize("header_value", ["", "00", "x" * 64, "00" * 33])
async def test_server_refuses_a_malformed_secret(network, header_value):
    with pytest.raises(WSServerHandshakeError) as error:
        await network.create_session("hospital-0").ws_connect(SOCKET_PATH, headers={SECRET_HEADER: header_value})
    assert error.value.status == 400
