"""Turns the tapped bytes of a hospital's connections into messages and keys. Only this file knows the wire formats."""

import re
import struct
import uuid
from typing import NamedTuple

import msgspec
import numpy as np

from padsum.datapath.blobs import BlobReceiver
from padsum.keys import etsi, reply_cipher, wire
from padsum.keys.grants import GRANT_PREFIX
from padsum.keys.link import LinkMessage
from padsum.protocol.messages import BlobPart, decode_coordinator_message, decode_hospital_message
from padsum.transport.connection import MAX_FRAME_BYTES
from padsum.transport.framing import FrameParser

WEBSOCKET_BINARY = 2
_DEVICE_CALL_PATTERN = re.compile(rf"[A-Z]+ {etsi.STANDARD_PREFIX}/hospital-(\d+)/(enc|dec)_keys".encode())
_SECRET_PATTERN = re.compile(rf"\r\n{reply_cipher.SECRET_HEADER}: (\w+)".encode())


class Message(NamedTuple):
    """`time` is that of its last byte at the hospital."""

    time: float
    hospital_id: int
    is_sent: bool
    body: object


class Key(NamedTuple):
    """One end's copy. `expires_at` is an upper bound, because the lifetime counts from the reply's arrival.

    A device's key has no `round_id`.
    """

    time: float
    is_drawn: bool
    key_id: bytes
    sender_id: int
    recipient_id: int
    round_id: int | None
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
    """A connection to a key server, with one call at a time: in HTTP as to a device, or after an upgrade in frames.

    The cluster version is committed, so a reply in a frame that is not encrypted raises ValueError.
    """

    def __init__(self, hospital_id, device_lifetime_s):
        self._hospital_id = hospital_id
        self._device_lifetime_s = device_lifetime_s
        self._buffers = [bytearray(), bytearray()]
        self._is_websocket = False
        self._request = self._secret = b""

    def decode_data(self, time, is_sent, data):
        buffer = self._buffers[is_sent]
        buffer += data
        while not self._is_websocket and (message := pop_http_message(buffer)):
            header, body = message
            self._is_websocket = header.startswith(b"HTTP/1.1 101")
            if is_sent:
                self._request = header
                if match := _SECRET_PATTERN.search(header):
                    self._secret = reply_cipher.parse_secret(match[1].decode())
            elif header.startswith(b"HTTP/1.1 200") and (match := _DEVICE_CALL_PATTERN.match(self._request)):
                yield from self._decode_device_reply(time, int(match[1]), match[2] == b"enc", body)
        while self._is_websocket and (frame := pop_websocket_frame(buffer)):
            opcode, payload = frame
            if opcode == WEBSOCKET_BINARY and is_sent:
                self._request = payload
            elif opcode == WEBSOCKET_BINARY:
                yield from self._decode_reply(time, reply_cipher.decrypt_reply(self._secret, bytes(payload)))

    def _decode_device_reply(self, time, peer_id, is_drawn, body):
        end_ids, expires_at = (self._hospital_id, peer_id)[:: 1 if is_drawn else -1], time + self._device_lifetime_s
        for key in msgspec.json.decode(body, type=etsi.KeyContainer).keys:
            yield Key(time, is_drawn, uuid.UUID(key.key_ID).bytes, *end_ids, None, expires_at, bytes(key.key))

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


def decode_key_offers(hospital_id, report):
    """Yield ((stream ID, index), key ID) for each buffered key that a KeyReport announces."""
    for peer_id, payload in report.payloads.items():
        # A payload for the hospital itself is a nonce, which the leader returns.
        if peer_id == hospital_id or payload.startswith(GRANT_PREFIX):
            continue
        message = msgspec.msgpack.decode(payload, type=LinkMessage)
        for offer in message.offers:
            for index, key_id in enumerate(offer.key_ids, offer.first_index):
                yield (message.state.stream_id, index), uuid.UUID(key_id).bytes


def decode_pad_reference(reference):
    """Yield the (stream ID, index) of each key of a buffered pad. The last 16 bytes are a checksum and a MAC."""
    for part in wire.split_key_ids(reference)[:-1]:
        first_index, key_count = int.from_bytes(part[8:13]), int.from_bytes(part[13:])
        yield from ((int.from_bytes(part[:8]), index) for index in range(first_index, first_index + key_count))


def pop_http_message(buffer):
    """Remove the first message and return (header, body), or None if it is incomplete."""
    if (start := buffer.find(b"\r\n\r\n") + 4) < 4:
        return None
    match = re.search(rb"content-length: *(\d+)", header := bytes(buffer[:start]), re.IGNORECASE)
    if len(buffer) < (end := start + (int(match[1]) if match else 0)):
        return None
    body = bytes(buffer[start:end])
    del buffer[:end]
    return header, body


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
