"""Turns the tapped bytes of a hospital's connections into messages and keys. Only this file knows the wire formats."""

import struct
from typing import NamedTuple

import msgspec
import numpy as np

from padsum.datapath.blobs import BlobReceiver
from padsum.keys import wire
from padsum.protocol.messages import BlobPart, decode_coordinator_message, decode_hospital_message
from padsum.transport.connection import MAX_FRAME_BYTES
from padsum.transport.framing import FrameParser

WEBSOCKET_BINARY = 2
HTTP_HEADER_END = b"\r\n\r\n"


class Message(NamedTuple):
    """`time` is that of its last byte at the hospital."""

    time: float
    hospital_id: int
    is_sent: bool
    body: object


class Key(NamedTuple):
    """One end's copy. `expires_at` is an upper bound, because the lifetime counts from the reply's arrival."""

    time: float
    is_drawn: bool
    key_id: bytes
    sender_id: int
    recipient_id: int
    round_id: int
    expires_at: float
    material: bytes


class SessionDecoder:
    """A connection to a coordinator or an aggregator. The connections of one hospital share `sent_parts`."""

    def __init__(self, hospital_id, sent_parts: BlobReceiver):
        self._hospital_id = hospital_id
        self._sent_parts = sent_parts
        self._parsers = [FrameParser(lambda: MAX_FRAME_BYTES) for _ in range(2)]

    def decode_data(self, time, is_sent, data):
        parser = self._parsers[is_sent]
        parser.receive_data(data)
        while parser.frames:
            body = (decode_hospital_message if is_sent else decode_coordinator_message)(parser.frames.popleft())
            if is_sent and isinstance(body, BlobPart):
                self._sent_parts.add_part(body)
                if (frame := self._sent_parts.pop_complete_blob(body.digest)) is None:
                    continue
                body = decode_hospital_message(frame)
            yield Message(time, self._hospital_id, is_sent, body)


class KeyDecoder:
    """A connection to a key server. A WebSocket carries one call at a time; other HTTP requests deliver no key."""

    def __init__(self, hospital_id):
        self._hospital_id = hospital_id
        self._buffers = [bytearray(), bytearray()]
        self._has_header = [False, False]
        self._is_websocket = False
        self._request = b""

    def decode_data(self, time, is_sent, data):
        self._is_websocket |= is_sent and data.startswith(f"GET {wire.SOCKET_PATH} ".encode())
        if not self._is_websocket:
            return
        buffer = self._buffers[is_sent]
        buffer += data
        if not self._has_header[is_sent] and HTTP_HEADER_END in buffer:
            del buffer[: buffer.index(HTTP_HEADER_END) + len(HTTP_HEADER_END)]
            self._has_header[is_sent] = True
        while self._has_header[is_sent] and (frame := pop_websocket_frame(buffer)):
            opcode, payload = frame
            if opcode == WEBSOCKET_BINARY and is_sent:
                self._request = payload
            elif opcode == WEBSOCKET_BINARY:
                yield from self._decode_reply(time, payload)

    def _decode_reply(self, time, reply):
        call = wire.SOCKET_CALL_PATHS[self._request[0]].rpartition("/")[2]
        body, trailer = reply[: -wire.SOCKET_TRAILER.size], reply[-wire.SOCKET_TRAILER.size :]
        if call not in ("draw", "fetch") or wire.SOCKET_TRAILER.unpack(trailer)[0] != 200:
            return
        is_drawn = call == "draw"
        request = msgspec.msgpack.decode(self._request[1:], type=wire.DrawRequest if is_drawn else wire.FetchRequest)
        header = wire.decode_delivery_header(body, size_bytes := request.size_bytes)
        for index, key_id in enumerate(wire.split_key_ids(header.key_ids)):
            end_ids = (self._hospital_id, header.peer_ids[index])[:: 1 if is_drawn else -1]
            material = body[index * size_bytes : (index + 1) * size_bytes]
            yield Key(time, is_drawn, key_id, *end_ids, request.round_id, time + header.lifetimes_s[index], material)


def pop_websocket_frame(buffer):
    """Remove the first frame (RFC 6455, section 5.2) and return (opcode, payload), or None if it is incomplete."""
    if len(buffer) < 2:
        return None
    size_bytes, mask_bytes = buffer[1] & 0x7F, 4 * (buffer[1] >> 7)
    size_format = {126: ">H", 127: ">Q"}.get(size_bytes, "")
    if len(buffer) < (start := 2 + struct.calcsize(size_format) + mask_bytes):
        return None
    size_bytes = struct.unpack_from(size_format, buffer, 2)[0] if size_format else size_bytes
    if len(buffer) < start + size_bytes:
        return None
    opcode, payload = buffer[0] & 0x0F, bytes(buffer[start : start + size_bytes])
    if mask_bytes:
        mask = np.resize(np.frombuffer(bytes(buffer[start - mask_bytes : start]), np.uint8), size_bytes)
        payload = (np.frombuffer(payload, np.uint8) ^ mask).tobytes()
    del buffer[: start + size_bytes]
    return opcode, payload
