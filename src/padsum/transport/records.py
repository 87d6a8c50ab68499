"""The records of a connection's byte stream.

A header holds the protocol version (2 bytes), a slot (6 bits), the record's kind (2 bits) and its size (3 bytes).
A small frame is one record. A large frame occupies a slot from its START record to its last CHUNK or its CANCEL, and
the records of other frames may pass in between.
"""

import struct
from enum import IntEnum

PROTOCOL_VERSION = 5
HEADER = struct.Struct(">HI")
FRAME_SIZE = struct.Struct(">I")
# TLS encrypts a write at once, into a buffer that never shrinks. Chunks keep that buffer small and in the CPU cache.
CHUNK_BYTES = 2**17
SLOT_COUNT = 16

Record = tuple[bytes, bytes | bytearray | memoryview]  # header, payload


class RecordKind(IntEnum):
    FRAME = 0
    START = 1
    CHUNK = 2
    CANCEL = 3


def build_record(kind: RecordKind, slot: int, payload: bytes | bytearray | memoryview) -> Record:
    return HEADER.pack(PROTOCOL_VERSION, slot << 26 | kind << 24 | len(payload)), payload


def parse_header(data: memoryview, offset: int) -> tuple[int, int, int, int]:
    """Return the protocol version, the kind, the slot and the payload's size."""
    version, descriptor = HEADER.unpack_from(data, offset)
    return version, descriptor >> 24 & 3, descriptor >> 26, descriptor & 0xFFFFFF
