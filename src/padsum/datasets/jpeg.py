"""The headers of JPEG streams, and strict decoding, in which every warning of libjpeg is an error."""

import re
import struct
from collections.abc import Iterator
from contextlib import suppress
from typing import Final

import numpy as np
import simplejpeg
from numpy.typing import NDArray

from padsum.datasets.jpeg_scan import SEQUENTIAL_FRAME_MARKERS, check_sequential_scan

_MARKER_PREFIX: Final = 0xFF
_START_OF_IMAGE: Final = b"\xff\xd8"
_END_OF_IMAGE: Final = b"\xff\xd9"
_PADDING_BYTES: Final = b"\0\xff"
_MAX_AMBIGUOUS_BYTES: Final = 4  # So many bytes of the last codes may look like padding.
_SEGMENT_HEADER: Final = struct.Struct(">BBH")
_SEGMENT_PATTERN: Final = re.compile(rb"[\0\xff]*\xff([^\0\xff])(..)", re.DOTALL)  # Padding, marker and length.
# A gap is shorter than any segment that sets the orientation or the color space. The shortest, Adobe's, has 16 bytes.
_GAP_PATTERN: Final = re.compile(rb".{1,15}?\xff([^\0\xff])(..)", re.DOTALL)  # Any bytes, marker and length.
_APPLICATION_MARKERS: Final = range(0xE0, 0xF0)
_APP0_MARKER: Final = 0xE0
_ICC_PROFILE_MARKER: Final = 0xE2
_LOSSLESS_FRAME_MARKER: Final = 0xC3
_FRAME_MARKERS: Final = {*range(0xC0, 0xD0), 0xF7} - {0xC4, 0xC8, 0xCC}
_FRAME_HEADER: Final = struct.Struct(">xHHB")
_SCAN_MARKER: Final = 0xDA
_COMMENT_MARKER: Final = 0xFE
_TABLE_MARKERS: Final = (0xC4, 0xDB, 0xDD)
_JFIF_LENGTH: Final = 14  # Without a thumbnail.
_JFIF_IDENTIFIER: Final = b"JFIF\0"
_SEQUENTIAL_SCAN_PARAMETERS: Final = bytes((0, 63, 0))  # Ss, Se, and Ah with Al (ITU-T T.81, table B.3).

_Segment = tuple[int, bytearray]  # The marker and its parameters.


def decode_jpeg(stream: bytes, color_space: str, min_width: int, min_height: int) -> NDArray[np.uint8] | None:
    """Return None for an intact stream with a subsampling that TurboJPEG does not support.

    Zeros before the end marker are padding if the image is complete without them. Zeroed data leaves it short.
    """

    def decode_strictly(data: bytes) -> NDArray[np.uint8] | None:
        try:
            pixels: NDArray[np.uint8] = simplejpeg.decode_jpeg(
                reset_unused_fields(data), color_space, min_height=min_height, min_width=min_width, strict=True
            )
        except ValueError as error:
            if "determine subsampling" not in str(error):
                raise
            segments, scan_data = _split_header(data)
            check_sequential_scan(segments, scan_data)
            _check_markers(segments)
            return None
        return pixels

    try:
        return decode_strictly(stream)
    except ValueError:
        data = stream.rpartition(_END_OF_IMAGE)[0]
        length = len(data.rstrip(_PADDING_BYTES))
        for end in range(length, min(length + _MAX_AMBIGUOUS_BYTES + 1, len(data))):
            with suppress(ValueError):
                return decode_strictly(data[:end] + _END_OF_IMAGE)
        raise


def check_precision(stream: bytes, bits_allocated: int, bits_stored: int) -> None:
    """Raise ValueError unless the precision is valid (ITU-T T.81, table B.2) and fits the DICOM header's samples."""
    for marker, start, _ in _iterate_segments(stream):
        if marker in _FRAME_MARKERS:
            lossy_precisions = (8, 12) if bits_stored > 8 else (8,)
            precisions = range(2, 17) if marker == _LOSSLESS_FRAME_MARKER else lossy_precisions
            if (precision := stream[start]) not in precisions or precision > bits_allocated:
                raise ValueError(
                    f"the JPEG stream has {precision=}, which is invalid for its coding process with "
                    f"BitsAllocated={bits_allocated} and BitsStored={bits_stored}"
                )


def check_entropy_coding(stream: bytes) -> None:
    """Raise ValueError for corrupt data in a stream of any precision, lossless or not.

    The decoder returns only 8 bits and converts no lossless colors, but the codes parse alike at every precision and
    in every color space. So it gets a header with 8 bits and no color space, and its pixels are discarded.
    """
    segments, scan_data = _split_header(stream)
    is_lossless = any(marker == _LOSSLESS_FRAME_MARKER for marker, _ in segments)
    for marker, parameters in segments:
        if marker in _FRAME_MARKERS:
            parameters[0] = 8
        elif marker == _SCAN_MARKER and is_lossless:
            parameters[-2:] = bytes(2)  # The point transform must be below the precision.
    segments = [segment for segment in segments if segment[0] not in _APPLICATION_MARKERS]
    height, width, component_count = read_frame_shape(stream) or (0, 0, 0)
    size = (width, height) if is_lossless else (1, 1)  # Lossless data cannot be scaled.
    decode_jpeg(_join_stream(segments, scan_data), "GRAY" if component_count == 1 else "RGB", *size)


def reset_unused_fields(stream: bytes) -> bytes:
    """Drop or reset the parts of the header that no pixel depends on, since libjpeg warns of nonstandard ones."""
    segments, scan_data = _split_header(stream)
    is_sequential = any(marker in SEQUENTIAL_FRAME_MARKERS for marker, _ in segments)
    for marker, parameters in segments:
        if marker == _APP0_MARKER and parameters[:-1].startswith(_JFIF_IDENTIFIER):
            parameters[len(_JFIF_IDENTIFIER)] = 1  # The major version.
        elif marker == _SCAN_MARKER and is_sequential:
            parameters[-len(_SEQUENTIAL_SCAN_PARAMETERS) :] = _SEQUENTIAL_SCAN_PARAMETERS
    return _join_stream([segment for segment in segments if segment[0] != _ICC_PROFILE_MARKER], scan_data)


def read_frame_shape(stream: bytes) -> tuple[int, ...] | None:
    """Return the height, width and component count of any kind of JPEG or JPEG-LS stream."""
    starts = (start for marker, start, _ in _iterate_segments(stream) if marker in _FRAME_MARKERS)
    return next((_FRAME_HEADER.unpack_from(stream, start) for start in starts), None)


def _check_markers(segments: list[_Segment]) -> None:
    """TurboJPEG reports an unsupported subsampling in place of any warning about the header."""
    known_markers = {*_APPLICATION_MARKERS, *_FRAME_MARKERS, *_TABLE_MARKERS, _COMMENT_MARKER, _SCAN_MARKER}
    for marker, _ in segments:
        if marker not in known_markers:
            raise ValueError(f"Corrupt JPEG data: unexpected marker 0x{marker:x} in the header")


def _split_header(stream: bytes) -> tuple[list[_Segment], bytes]:
    """Return the header's segments, and the bytes after them."""
    segments, end = [], len(_START_OF_IMAGE)
    for marker, start, end in _iterate_segments(stream):
        segments.append((marker, bytearray(stream[start:end])))
    return segments, stream[end:]


def _join_stream(segments: list[_Segment], scan_data: bytes) -> bytes:
    parts = (_SEGMENT_HEADER.pack(_MARKER_PREFIX, marker, len(data) + 2) + data for marker, data in segments)
    return b"".join((_START_OF_IMAGE, *parts, scan_data))


def _iterate_segments(stream: bytes) -> Iterator[tuple[int, int, int]]:
    """Yield the marker and the range of the parameters of each complete segment, up to the first scan's header."""
    offset, marker, allows_gap = len(_START_OF_IMAGE), 0, False
    while marker != _SCAN_MARKER:
        match = _SEGMENT_PATTERN.match(stream, offset) or (_GAP_PATTERN.match(stream, offset) if allows_gap else None)
        if match is None:
            return
        marker, offset = ord(match[1]), match.start(2) + int.from_bytes(match[2])
        allows_gap = _has_verifiable_length(marker, stream[match.end() : offset])
        if offset <= len(stream):
            yield marker, match.end(), offset


def _has_verifiable_length(marker: int, parameters: bytes) -> bool:
    """Behind a segment with a damaged length, a gap could be the rest of a segment that holds the orientation."""
    if marker == _APP0_MARKER:
        return parameters.startswith(_JFIF_IDENTIFIER) and len(parameters) == _JFIF_LENGTH
    if marker == _COMMENT_MARKER:
        return _MARKER_PREFIX not in parameters  # It overlaps no other segment.
    return marker in _FRAME_MARKERS or marker in _TABLE_MARKERS  # libjpeg compares their length with their content.
