"""Strict decoding of JPEG streams, in which every warning of libjpeg is an error."""

from typing import Final

import numpy as np
import simplejpeg
from numpy.typing import NDArray

_MARKER_PREFIX: Final = 0xFF
_APP0_MARKER: Final = 0xE0
_SEQUENTIAL_FRAME_MARKERS: Final = (0xC0, 0xC1)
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
    result, offset, is_sequential = bytearray(stream), 2, False
    while offset + 4 <= len(stream) and stream[offset] == _MARKER_PREFIX:
        marker, start = stream[offset + 1], offset + 4
        if marker == _MARKER_PREFIX:  # A fill byte.
            offset += 1
            continue
        offset += 2 + int.from_bytes(stream[offset + 2 : start])
        is_sequential |= marker in _SEQUENTIAL_FRAME_MARKERS
        if marker == _APP0_MARKER and stream.startswith(_JFIF_IDENTIFIER, start, offset - 1):
            result[start + len(_JFIF_IDENTIFIER) : start + len(_JFIF_IDENTIFIER) + 1] = b"\1"  # The major version.
        elif marker == _SCAN_MARKER:
            if is_sequential:
                result[offset - len(_SEQUENTIAL_SCAN_PARAMETERS) : offset] = _SEQUENTIAL_SCAN_PARAMETERS
            break
    return bytes(result)
