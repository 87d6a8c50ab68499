import asyncio
import weakref
from functools import partial
from unittest.mock import Mock

import pytest

from padsum.transport.connection import (
    MAX_BURST_BYTES,
    MAX_QUEUED_FRAME_COUNT,
    MAX_UNSENT_BYTES,
    Connection,
    ConnectionClosedError,
    abort_when_silent,
)
from padsum.transport.framing import FrameParser
from padsum.transport.records import CHUNK_BYTES, HEADER, PROTOCOL_VERSION

FRAME_LIMIT_BYTES = 100


def open_connection(common_name="hospital-7"):
    transport = Mock(**{"is_closing.return_value": False, "get_write_buffer_size.return_value": 0})
    transport.get_extra_info.return_value = {"subject": ((("commonName", common_name),),)}
    connection = Connection(lambda _: FRAME_LIMIT_BYTES)
    connection.connection_made(transport)
    return connection, transport


def encode_frame(frame, version=PROTOCOL_VERSION):
    return HEADER.pack(version, len(frame)) + frame


@pytest.mark.parametrize("chunk_bytes", [1, 7, 1000])
async def test_frames_survive_any_segmentation_and_a_later_closure(chunk_bytes):
    connection, _ = open_connection()
    frames = [b"first", b"", bytes(FRAME_LIMIT_BYTES)]
    data = b"".join(map(encode_frame, [*frames, b"truncated"]))[:-1]
    for offset in range(0, len(data), chunk_bytes):
        connection.data_received(data[offset : offset + chunk_bytes])
    connection.connection_lost(None)
    assert [await connection.receive() for _ in frames] == frames
    with pytest.raises(ConnectionClosedError, match="closed by the peer"):
        await connection.receive()


async def test_oversized_frame_is_refused_from_its_header():
    connection, transport = open_connection()
    connection.data_received(HEADER.pack(PROTOCOL_VERSION, FRAME_LIMIT_BYTES + 1))
    transport.close.assert_called_once()
    with pytest.raises(ConnectionClosedError, match="hospital-7 sent frame_bytes=101, above the limit of 100"):
        await connection.receive()


async def test_other_protocol_version_is_named_and_answered_with_this_one():
    connection, transport = open_connection()
    connection.data_received(encode_frame(b"hello", version=99))
    assert b"".join(transport.writelines.call_args.args[0]) == encode_frame(b"")
    with pytest.raises(ConnectionClosedError, match=f"protocol_version=99; this node has {PROTOCOL_VERSION}"):
        await connection.receive()


async def test_reading_pauses_while_frames_are_not_consumed():
    connection, transport = open_connection()
    connection.data_received(encode_frame(b"x") * MAX_QUEUED_FRAME_COUNT)
    transport.pause_reading.assert_not_called()
    connection.data_received(encode_frame(b"x"))
    transport.pause_reading.assert_called_once()
    for _ in range(MAX_QUEUED_FRAME_COUNT + 1):
        await connection.receive()
    transport.resume_reading.side_effect = partial(
        asyncio.get_running_loop().call_soon, connection.data_received, encode_frame(b"after the pause")
    )
    assert await connection.receive() == b"after the pause"


async def test_silence_timeout_counts_bytes_and_not_whole_frames(monkeypatch):
    connection, transport = open_connection()
    unsent_bytes, elapsed_s = bytearray(encode_frame(bytes(FRAME_LIMIT_BYTES))), 0.0

    async def receive_one_byte(duration_s):
        nonlocal elapsed_s
        elapsed_s += duration_s
        if unsent_bytes:
            connection.data_received(bytes([unsent_bytes.pop(0)]))

    monkeypatch.setattr(asyncio, "sleep", receive_one_byte)
    await abort_when_silent(connection, timeout_s=12.0)
    assert elapsed_s == 2.0 * (HEADER.size + FRAME_LIMIT_BYTES) + 12.0
    assert await connection.receive() == bytes(FRAME_LIMIT_BYTES)
    transport.abort.assert_called_once()


def test_closed_connection_is_freed_without_the_cycle_collector():
    connection, _ = open_connection()
    reference = weakref.ref(connection)
    connection.pause_writing()
    connection.send(b"unsent")
    connection.connection_lost(None)
    assert not connection.has_backlog
    del connection
    assert reference() is None


def test_peer_that_does_not_read_is_disconnected():
    connection, transport = open_connection()
    transport.get_write_buffer_size.return_value = MAX_UNSENT_BYTES + 1
    connection.send(b"x")
    transport.writelines.assert_not_called()
    assert "unsent" in connection.close_reason


def test_certificate_without_an_identity_is_refused():
    connection, transport = open_connection("www.example.org")
    transport.abort.assert_called_once()
    assert "common_name='www.example.org'" in connection.close_reason


@pytest.mark.parametrize("method_name", ["resume_writing", "close"])
def test_large_frame_waits_for_the_transport_and_keeps_its_order(method_name):
    connection, transport = open_connection()
    transport.writelines.side_effect = lambda _: connection.pause_writing()
    frames = [bytes(range(251)) * (CHUNK_BYTES // 100), b"", b"last"]
    for frame in frames:
        connection.send(frame)
    assert transport.writelines.call_count == 1
    transport.writelines.side_effect = None
    getattr(connection, method_name)()
    receiver = FrameParser(lambda: 2**30)
    for call in transport.writelines.call_args_list:
        receiver.receive_data(b"".join(call.args[0]))
    assert list(receiver.frames) == frames


@pytest.mark.parametrize("frame_count", [1, 6 * MAX_BURST_BYTES // CHUNK_BYTES])
async def test_peer_that_never_pauses_the_writer_does_not_block_the_event_loop(frame_count):
    (connection, transport), parser = open_connection(), FrameParser(lambda: 2**30)
    transport.writelines.side_effect = lambda parts: parser.receive_data(b"".join(parts))
    frames = [bytes([index]) * (3 * MAX_BURST_BYTES // frame_count) for index in range(frame_count)]
    for frame in frames:
        connection.send(frame)
    assert parser.received_bytes < MAX_BURST_BYTES + 2 * CHUNK_BYTES
    for _ in range(4):
        await asyncio.sleep(0)
    assert list(parser.frames) == frames


async def test_buffers_follow_the_rate_of_the_line(monkeypatch):
    def write_record(record):
        connection.pause_writing()
        clock.now += len(record[1]) / rate_bytes_per_s

    monkeypatch.setattr("padsum.transport.connection.get_monotonic_time", clock := Mock(side_effect=lambda: clock.now))
    (connection, transport), clock.now, limits_bytes = open_connection(), 0.0, []
    transport.writelines.side_effect = write_record
    for rate_bytes_per_s in (160e3, 1e8, 160e3, 2e6):  # noqa: B007
        connection.send(bytes(2**21))
        while connection.has_backlog:
            await asyncio.sleep(0)
            connection.resume_writing()
        connection.resume_writing()
        clock.now += 100
        limits_bytes.append(transport.set_write_buffer_limits.call_args.args[0])
    assert limits_bytes == [2**14, CHUNK_BYTES, 2**14, 2**16]
