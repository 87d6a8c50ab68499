"""The headers of JPEG streams, and strict decoding, in which every warning of libjpeg is an error."""

import io
import math
import re
import struct
from collections.abc import Iterator
from contextlib import suppress
from typing import Final

import numpy as np
import simplejpeg
from numpy.typing import NDArray
from PIL import Image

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
_SEQUENTIAL_FRAME_MARKERS: Final = (0xC0, 0xC1)
_LOSSLESS_FRAME_MARKER: Final = 0xC3
_JPEG_LS_FRAME_MARKER: Final = 0xF7
_FRAME_MARKERS: Final = {*range(0xC0, 0xD0), _JPEG_LS_FRAME_MARKER} - {0xC4, 0xC8, 0xCC}
_FRAME_HEADER: Final = struct.Struct(">xHHB")
_SCAN_MARKER: Final = 0xDA
_COMMENT_MARKER: Final = 0xFE
_RESTART_INTERVAL_MARKER: Final = 0xDD
_TABLE_MARKERS: Final = (0xC4, 0xDB, _RESTART_INTERVAL_MARKER)
_RESTART_MARKERS: Final = bytes(range(0xD0, 0xD8))
_MARKER_PATTERN: Final = re.compile(rb"\xff([^\0\xff])")
_FILLERS: Final = (bytes(254), bytes(range(254, 0, -1)))
_TAIL_LENGTH: Final = 16  # Fewer bytes may hold only coefficients that change no pixel.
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
            _check_markers(segments)
            _check_scan_length(segments, scan_data)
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


def read_precision(stream: bytes, bits_allocated: int, bits_stored: int) -> int:
    """Raise ValueError unless the precision is valid (ITU-T T.81, table B.2) and fits the DICOM header's samples."""
    marker, start = next((marker, start) for marker, start, _ in _iterate_segments(stream) if marker in _FRAME_MARKERS)
    precision = stream[start]
    if marker == _JPEG_LS_FRAME_MARKER:  # pydicom takes the size of these samples from the stream.
        is_valid = 2 <= precision <= 16
    elif marker == _LOSSLESS_FRAME_MARKER:
        is_valid = 2 <= precision <= min(bits_allocated, 16)
    else:
        is_valid = precision in ((8, 12) if bits_stored > 8 else (8,)) and precision <= bits_allocated
    if not is_valid:
        raise ValueError(
            f"the JPEG stream has {precision=}, which is invalid for its coding process with "
            f"BitsAllocated={bits_allocated} and BitsStored={bits_stored}"
        )
    return precision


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
    is_sequential = any(marker in _SEQUENTIAL_FRAME_MARKERS for marker, _ in segments)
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


def _check_scan_length(segments: list[_Segment], scan_data: bytes) -> None:
    """Raise ValueError if a scan that TurboJPEG cannot decode has too few or too many bytes, as most damage leaves it.

    Pillow ignores both. But it has read beyond an offset only if its pixels depend on the bytes that follow.
    """
    headers, scan_header = dict(segments), segments[-1][1]
    frame = next((headers[marker] for marker in _SEQUENTIAL_FRAME_MARKERS if marker in headers), None)
    if frame is None or frame[6::3] != scan_header[1:-3:2]:
        raise ValueError("JPEG data with this color subsampling must be sequential and have one scan; save it as gray")
    unit_count = 1
    for offset, shift in ((1, 0), (3, 4)):  # Extend the height and width to whole coded units, to crop no block.
        unit_size = 8 * max(factors >> shift & 15 for factors in frame[7::3])
        count = math.ceil(int.from_bytes(frame[offset : offset + 2]) / unit_size)
        frame[offset : offset + 2] = (count * unit_size).to_bytes(2)
        unit_count *= count
    data, end_marker, _ = scan_data.partition(_END_OF_IMAGE)
    restart_count = (unit_count - 1) // (int.from_bytes(headers.get(_RESTART_INTERVAL_MARKER, b"")) or unit_count)
    parts = _MARKER_PATTERN.split(data + end_marker)
    intervals, markers = [part.rstrip(b"\xff") for part in parts[:-1:2]], parts[1::2]
    if b"".join(markers) != (_RESTART_MARKERS * restart_count)[:restart_count] + _END_OF_IMAGE[1:]:
        raise ValueError(f"Corrupt JPEG data: expected {restart_count} restart markers in order, and the end marker")

    def reads_beyond(prefixes: list[bytes]) -> bool:
        pairs = [(prefix.rstrip(b"\xff"), b"\xff" + marker) for prefix, marker in zip(prefixes, markers, strict=True)]
        streams = (_join_stream(segments, b"".join(map(filler.join, pairs))) for filler in _FILLERS)
        return len({Image.open(io.BytesIO(stream), formats=("JPEG",)).tobytes() for stream in streams}) > 1

    last_prefix = intervals[-1][:-_TAIL_LENGTH]
    if reads_beyond(intervals) or (last_prefix and not reads_beyond([*intervals[:-1], last_prefix])):
        raise ValueError(f"Corrupt JPEG data: the scan's {len(data)} bytes do not end with its last block")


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
