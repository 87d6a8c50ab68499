"""Frames on a byte stream, without I/O.

The stream is a sequence of records. A header holds the protocol version (2 bytes), the record's kind (1 byte) and its
size (3 bytes). A small frame is one record. A large frame is a START record followed by CHUNK records, between which
whole urgent frames may pass.
"""

import io
import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

from padsum.errors import PadsumError

PROTOCOL_VERSION = 5
HEADER = struct.Struct(">HI")
# TLS encrypts a write at once, into a buffer that never shrinks. Chunks keep that buffer small and in the CPU cache.
CHUNK_BYTES = 2**17

_KIND_FACTOR = 2**24
_START = struct.Struct(">I")  # frame size

Record = tuple[bytes, bytes | memoryview]  # header, payload
# Returns why no further byte of a queued frame may be sent, or None.
SendCheck = Callable[[], str | None]


class FramingError(PadsumError):
    """The peer has sent an invalid record. The message is a predicate whose subject is the peer."""


class FrameWithdrawnError(PadsumError):
    """The SendCheck of a queued frame has failed. The frame may be sent in part, so the stream is unusable."""


class _Kind(IntEnum):
    FRAME = 0
    START = 1
    CHUNK = 2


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
        self._get_frame_limit = get_frame_limit
        self._urgent_records: deque[tuple[Record, SendCheck | None]] = deque()
        self._normal_records: deque[tuple[Record, SendCheck | None]] = deque()
        self._unparsed = bytearray()
        self._chunk_remainder_bytes = 0
        # A normal frame, and the urgent one that has interrupted it.
        self._partial_frames: list[_PartialFrame] = []

    @property
    def is_receiving(self) -> bool:
        """Whether a frame has arrived in part."""
        return bool(self._partial_frames or self._unparsed)

    def queue_frame(self, frame: bytes, is_urgent: bool = False, check: SendCheck | None = None) -> None:
        """Frames of equal urgency keep their order. `frame` is not copied. `check` runs before each of its records."""
        records = self._urgent_records if is_urgent else self._normal_records

        def queue_record(kind: _Kind, payload: bytes | memoryview) -> None:
            records.append((_build_record(kind, payload), check))
            self.unsent_bytes += len(payload)

        if len(frame) <= CHUNK_BYTES:
            queue_record(_Kind.FRAME, frame)
            return
        view = memoryview(frame)
        queue_record(_Kind.START, _START.pack(len(frame)))
        for start in range(0, len(frame), CHUNK_BYTES):
            queue_record(_Kind.CHUNK, view[start : start + CHUNK_BYTES])

    def pop_record(self) -> Record | None:
        """Return the next record to write, if there is one, or raise FrameWithdrawnError."""
        if not (records := self._urgent_records or self._normal_records):
            return None
        record, check = records.popleft()
        self.unsent_bytes -= len(record[1])
        if check is not None and (reason := check()):
            raise FrameWithdrawnError(reason)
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
            else:
                self._start_frame(*_START.unpack_from(view, start))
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
            is_valid = (kind, size_bytes) == (_Kind.START, _START.size)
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
