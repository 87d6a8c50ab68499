"""Assembles the frames of a received byte stream, without I/O."""

import io
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from padsum.errors import PadsumError
from padsum.transport.records import (
    CHUNK_BYTES,
    FRAME_SIZE,
    HEADER,
    PROTOCOL_VERSION,
    SLOT_COUNT,
    RecordKind,
    parse_header,
)

HEAD_BYTES = 64


class FramingError(PadsumError):
    """The peer has sent an invalid record. The message is a predicate whose subject is the peer."""


class TruncatedFrame(bytes):
    """At most the first HEAD_BYTES of a frame that there was no memory to assemble."""


@dataclass
class _PartialFrame:
    size_bytes: int
    # None once it has failed to grow.
    prefix: io.BytesIO | None
    head: bytes = b""
    received_bytes: int = 0


class FrameParser:
    """`get_frame_limit` returns the size of the largest frame that the peer may send."""

    def __init__(self, get_frame_limit: Callable[[], int]) -> None:
        self.frames: deque[bytes] = deque()
        self.received_bytes = 0
        # Without this, a frame that there is no memory for is a FramingError.
        self.accepts_truncated_frames = False
        self._get_frame_limit = get_frame_limit
        self._unparsed = bytearray()
        self._chunk_slot = self._chunk_remainder_bytes = 0
        # By slot.
        self._partial_frames: dict[int, _PartialFrame] = {}

    @property
    def is_receiving(self) -> bool:
        """Whether a frame has arrived in part."""
        return bool(self._partial_frames or self._unparsed)

    def end_stream(self) -> None:
        """Free the buffers. The callback would hold the connection's TLS buffers in a cycle."""
        self._get_frame_limit = lambda: 0
        self._partial_frames.clear()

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
            version, kind, slot, size_bytes = parse_header(view, offset)
            self._check_header(version, kind, slot, size_bytes)
            if kind == RecordKind.CHUNK:
                offset, self._chunk_slot, self._chunk_remainder_bytes = start, slot, size_bytes
                continue
            if start + size_bytes > len(view):
                break
            offset = start + size_bytes
            if kind == RecordKind.FRAME:
                self.frames.append(bytes(view[start:offset]))
            elif kind == RecordKind.START:
                self._start_frame(slot, *FRAME_SIZE.unpack_from(view, start))
            else:
                del self._partial_frames[slot]
        return offset

    def _check_header(self, version: int, kind: int, slot: int, size_bytes: int) -> None:
        if version != PROTOCOL_VERSION:
            raise FramingError(
                f"has protocol_version={version}; this node has {PROTOCOL_VERSION}, and all nodes need the same"
            )
        if kind == RecordKind.FRAME:
            self._check_frame_size(size_bytes)
            is_valid = not slot and size_bytes <= CHUNK_BYTES
        elif (partial := self._partial_frames.get(slot)) is None:
            is_valid = (kind, size_bytes) == (RecordKind.START, FRAME_SIZE.size) and slot < SLOT_COUNT
        elif kind == RecordKind.CHUNK:
            is_valid = size_bytes <= partial.size_bytes - partial.received_bytes
        else:
            is_valid = (kind, size_bytes) == (RecordKind.CANCEL, 0)
        if not is_valid:
            raise FramingError(f"sent an invalid record with kind={kind}, slot={slot} and size_bytes={size_bytes}")

    def _check_frame_size(self, frame_bytes: int) -> None:
        if frame_bytes > (limit := self._get_frame_limit()):
            raise FramingError(f"sent frame_bytes={frame_bytes}, above the limit of {limit}")

    def _start_frame(self, slot: int, frame_bytes: int) -> None:
        self._check_frame_size(frame_bytes)
        if frame_bytes <= CHUNK_BYTES:
            raise FramingError(f"started an unexpected frame with frame_bytes={frame_bytes}")
        self._partial_frames[slot] = _PartialFrame(frame_bytes, io.BytesIO())

    def _append_chunk(self, data: memoryview) -> int:
        partial = self._partial_frames[self._chunk_slot]
        self._chunk_remainder_bytes -= len(data)
        partial.received_bytes += len(data)
        if len(partial.head) < HEAD_BYTES:
            partial.head += data[: HEAD_BYTES - len(partial.head)]
        is_complete, frame = partial.received_bytes == partial.size_bytes, None
        try:
            if partial.prefix is not None:
                partial.prefix.write(data)
                frame = partial.prefix.getvalue() if is_complete else None
        except MemoryError:
            partial.prefix = None
            if not self.accepts_truncated_frames:
                raise FramingError(f"sent frame_bytes={partial.size_bytes}, for which there is no memory") from None
        if is_complete:
            del self._partial_frames[self._chunk_slot]
            self.frames.append(frame or TruncatedFrame(partial.head))
        return len(data)
