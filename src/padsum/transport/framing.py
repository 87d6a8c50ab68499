"""Frames on a byte stream, without I/O.

The stream is a sequence of records. A header holds the protocol version (2 bytes), the record's kind (1 byte) and its
size (3 bytes). A small frame is one record. A large frame is a START record followed by CHUNK records, between which
whole urgent frames may pass. Each record of a paced message is followed by a MARKER, which says how much of the message
remains, and which the receiver answers with an ECHO (pacing.py).
"""

import io
import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

from padsum.errors import PadsumError

PROTOCOL_VERSION = 3
HEADER = struct.Struct(">HI")
# TLS encrypts a write at once, into a buffer that never shrinks. Chunks keep that buffer small and in the CPU cache.
CHUNK_BYTES = 2**17
# Smaller messages leave a narrow link too soon for flow control to be worth its records and round trips.
MIN_PACED_BYTES = 2**20

# What a queued record takes besides its payload, so that a limit on `unsent_bytes` also bounds many tiny records.
RECORD_MEMORY_BYTES = 256

_KIND_FACTOR = 2**24
_SIZE = struct.Struct(">I")

Record = tuple[bytes, bytes | memoryview]  # header, payload


class FramingError(PadsumError):
    """The peer has sent an invalid record. The message is a predicate whose subject is the peer."""


class _Kind(IntEnum):
    FRAME = 0
    START = 1
    CHUNK = 2
    MARKER = 3
    ECHO = 4


def _build_record(kind: _Kind, payload: bytes | memoryview) -> Record:
    return HEADER.pack(PROTOCOL_VERSION, kind * _KIND_FACTOR + len(payload)), payload


@dataclass(frozen=True)
class _PartialFrame:
    size_bytes: int
    prefix: io.BytesIO


class Framing:
    """Both directions of one stream. `get_frame_limit` returns the size of the largest frame that the peer may send."""

    def __init__(self, get_frame_limit: Callable[[], int]) -> None:
        self.frames: deque[bytes] = deque()
        self.received_bytes = 0
        self.unsent_bytes = 0
        # The values of the markers, and the number of echoes, that have arrived.
        self.markers: list[int] = []
        self.echo_count = 0
        self._get_frame_limit = get_frame_limit
        self._urgent_records: deque[Record] = deque()
        # With the bytes of its message that follow it, if it is paced.
        self._normal_records: deque[tuple[Record, int | None]] = deque()
        self._unparsed = bytearray()
        self._chunk_remainder_bytes = 0
        # A normal frame, and the urgent one that has interrupted it.
        self._partial_frames: list[_PartialFrame] = []

    @property
    def is_receiving(self) -> bool:
        """Whether a frame has arrived in part."""
        return bool(self._partial_frames or self._unparsed)

    @property
    def paced_bytes(self) -> int | None:
        """If the next record is paced, the bytes of its message that follow it."""
        return self._normal_records[0][1] if self._normal_records and not self._urgent_records else None

    def queue_frame(self, frame: bytes, is_urgent: bool = False, following_bytes: int | None = None) -> None:
        """Frames of equal urgency keep their order. `frame` is not copied.

        With `following_bytes`, the frame is a part of a paced message, and that many bytes of it follow.
        """
        if len(frame) <= CHUNK_BYTES:
            self._queue_record(_Kind.FRAME, frame, is_urgent, following_bytes)
            return
        view, is_paced = memoryview(frame), len(frame) >= MIN_PACED_BYTES
        self._queue_record(_Kind.START, _SIZE.pack(len(frame)), is_urgent, len(frame) if is_paced else None)
        for start in range(0, len(frame), CHUNK_BYTES):
            following_bytes = max(len(frame) - start - CHUNK_BYTES, 0) if is_paced else None
            self._queue_record(_Kind.CHUNK, view[start : start + CHUNK_BYTES], is_urgent, following_bytes)

    def queue_marker(self, following_bytes: int) -> None:
        self._queue_record(_Kind.MARKER, _SIZE.pack(following_bytes), True)

    def queue_echo(self) -> None:
        self._queue_record(_Kind.ECHO, b"", True)

    def pop_record(self) -> Record | None:
        """Return the next record to write, if there is one."""
        if not self._urgent_records and not self._normal_records:
            return None
        record = self._urgent_records.popleft() if self._urgent_records else self._normal_records.popleft()[0]
        self.unsent_bytes -= len(record[1]) + RECORD_MEMORY_BYTES
        return record

    def end_stream(self) -> None:
        """Free the buffers. The callback would hold the connection's TLS buffers in a cycle."""
        self._get_frame_limit = lambda: 0
        self._urgent_records.clear()
        self._normal_records.clear()
        self._partial_frames.clear()
        self.unsent_bytes = 0

    def receive_data(self, data: bytes) -> None:
        """Append the frames that `data` completes to `frames`. After a FramingError the stream is unusable."""
        self.received_bytes += len(data)
        if self._unparsed:
            self._unparsed += data
            with memoryview(self._unparsed) as view:
                parsed_bytes = self._parse_records(view)
            del self._unparsed[:parsed_bytes]
        else:
            view = memoryview(data)
            self._unparsed += view[self._parse_records(view) :]

    def _queue_record(
        self, kind: _Kind, payload: bytes | memoryview, is_urgent: bool, following_bytes: int | None = None
    ) -> None:
        if is_urgent:
            self._urgent_records.append(_build_record(kind, payload))
        else:
            self._normal_records.append((_build_record(kind, payload), following_bytes))
        self.unsent_bytes += len(payload) + RECORD_MEMORY_BYTES

    def _parse_records(self, view: memoryview) -> int:
        """Return the number of bytes consumed."""
        offset = 0
        while offset < len(view):
            if self._chunk_remainder_bytes:
                offset += self._append_chunk(view[offset : offset + self._chunk_remainder_bytes])
                continue
            start = offset + HEADER.size
            if start > len(view):
                break
            kind, size_bytes = self._check_header(*HEADER.unpack_from(view, offset))
            if kind == _Kind.CHUNK:
                offset, self._chunk_remainder_bytes = start, size_bytes
                continue
            if start + size_bytes > len(view):
                break
            offset = start + size_bytes
            if kind == _Kind.FRAME:
                self.frames.append(bytes(view[start:offset]))
            elif kind == _Kind.START:
                self._start_frame(*_SIZE.unpack_from(view, start))
            elif kind == _Kind.MARKER:
                self.markers += _SIZE.unpack_from(view, start)
            else:
                self.echo_count += 1
        return offset

    def _check_header(self, version: int, descriptor: int) -> tuple[int, int]:
        """Return the record's kind and size."""
        if version != PROTOCOL_VERSION:
            raise FramingError(
                f"has protocol_version={version}; this node has {PROTOCOL_VERSION}, and all nodes need the same"
            )
        kind, size_bytes = divmod(descriptor, _KIND_FACTOR)
        if kind == _Kind.FRAME:
            self._check_frame_size(size_bytes)
            is_valid = size_bytes <= CHUNK_BYTES
        elif kind == _Kind.CHUNK and self._partial_frames:
            partial = self._partial_frames[-1]
            is_valid = size_bytes <= partial.size_bytes - partial.prefix.tell()
        else:
            is_valid = (kind, size_bytes) in ((_Kind.START, _SIZE.size), (_Kind.MARKER, _SIZE.size), (_Kind.ECHO, 0))
        if not is_valid:
            raise FramingError(f"sent an invalid record with kind={kind} and size_bytes={size_bytes}")
        return kind, size_bytes

    def _check_frame_size(self, frame_bytes: int) -> None:
        if frame_bytes > (limit := self._get_frame_limit()):
            raise FramingError(f"sent frame_bytes={frame_bytes}, above the limit of {limit}")

    def _start_frame(self, frame_bytes: int) -> None:
        self._check_frame_size(frame_bytes)
        if frame_bytes <= CHUNK_BYTES or len(self._partial_frames) > 1:
            raise FramingError(f"started an unexpected frame with frame_bytes={frame_bytes}")
        self._partial_frames.append(_PartialFrame(frame_bytes, io.BytesIO()))

    def _append_chunk(self, data: memoryview) -> int:
        partial = self._partial_frames[-1]
        self._chunk_remainder_bytes -= partial.prefix.write(data)
        if partial.prefix.tell() == partial.size_bytes:
            self.frames.append(self._partial_frames.pop().prefix.getvalue())
        return len(data)
