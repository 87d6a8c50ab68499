"""The headers of JPEG streams, and strict decoding, in which every warning of libjpeg is an error."""

import struct
from collections.abc import Iterator
from typing import Final

import numpy as np
import simplejpeg
from numpy.typing import NDArray

_MARKER_PREFIX: Final = 0xFF
_APP0_MARKER: Final = 0xE0
_SEQUENTIAL_FRAME_MARKERS: Final = (0xC0, 0xC1)
_FRAME_MARKERS: Final = {*range(0xC0, 0xD0), 0xF7} - {0xC4, 0xC8, 0xCC}
_FRAME_HEADER: Final = struct.Struct(">xHHB")
_SCAN_MARKER: Final = 0xDA
_JFIF_IDENTIFIER: Final = b"JFIF\0"
_SEQUENTIAL_SCAN_PARAMETERS: Final = bytes((0, 63, 0))  # Ss, Se, and Ah with Al (ITU-T T.81, table B.3).


def decode_jpeg(stream: bytes, color_space: str, min_width: int, min_height: int) -> NDArray[np.uint8]:
    pixels: NDArray[np.uint8] = simplejpeg.decode_jpeg(
        reset_unused_fields(stream), color_space, min_height=min_height, min_width=min_width, strict=True
    )
    return pixels


def reset_unused_fields(stream: bytes) -> bytes:
    """Set the header fields that no pixel depends on to their standard values, since libjpeg warns of any others."""
    result, is_sequential = bytearray(stream), False
    for marker, start, end in _iterate_segments(stream):
        is_sequential |= marker in _SEQUENTIAL_FRAME_MARKERS
        if marker == _APP0_MARKER and stream.startswith(_JFIF_IDENTIFIER, start, end - 1):
            result[start + len(_JFIF_IDENTIFIER)] = 1  # The major version.
        elif marker == _SCAN_MARKER and is_sequential:
            result[end - len(_SEQUENTIAL_SCAN_PARAMETERS) : end] = _SEQUENTIAL_SCAN_PARAMETERS
    return bytes(result)


def read_frame_shape(stream: bytes) -> tuple[int, ...] | None:
    """Return the height, width and component count of any kind of JPEG or JPEG-LS stream."""
    starts = (start for marker, start, _ in _iterate_segments(stream) if marker in _FRAME_MARKERS)
    return next((_FRAME_HEADER.unpack_from(stream, start) for start in starts), None)


def _iterate_segments(stream: bytes) -> Iterator[tuple[int, int, int]]:
    """Yield the marker and the range of the parameters of each complete segment, up to the first scan's header."""
    offset, marker = 2, 0
    while marker != _SCAN_MARKER and offset + 4 <= len(stream) and stream[offset] == _MARKER_PREFIX:
        marker, start = stream[offset + 1], offset + 4
        if marker == _MARKER_PREFIX:  # A fill byte.
            offset += 1
            continue
        offset += 2 + int.from_bytes(stream[offset + 2 : start])
        if offset <= len(stream):
            yield marker, start, offset
