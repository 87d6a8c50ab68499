"""The size check for uncompressed and RLE pixel data, whose excess pydicom takes for padding."""

import math
import struct
from typing import Final

import pydicom
from pydicom.encaps import generate_frames
from pydicom.pixels.utils import get_expected_length
from pydicom.uid import RLELossless

from padsum.datasets.dicom_elements import get_code, get_number
from padsum.datasets.pixels import ImageError

_RLE_HEADER: Final = struct.Struct("<3I")  # The segment count and the first two offsets.
_RLE_NO_OPERATION: Final = 128
_UNDEFINED_LENGTH: Final = 0xFFFF_FFFF  # That of compressed pixel data.


def describe_size_conflict(dicom: pydicom.Dataset, pixel_data_length: int) -> str:
    """Return a message if uncompressed pixel data has room for a further row or column. This reads no pixel.

    Beside a black border, the excess that a damaged Columns leaves is zeros, so only the user can tell it from padding.
    """
    if pixel_data_length == _UNDEFINED_LENGTH:
        return ""
    keywords = "Rows", "Columns", "BitsAllocated", "SamplesPerPixel", "NumberOfFrames"
    try:
        rows, columns, bit_count, sample_count, frame_count = (int(get_number(dicom, name) or 0) for name in keywords)
    except ImageError:
        return ""  # The decoder names this fault and the next ones, unless the file is left out.
    if not (rows and columns and bit_count) or frame_count > 1:
        return ""
    if get_code(dicom, "PhotometricInterpretation") == "YBR_FULL_422":
        sample_count = 2  # Two pixels share their color samples.
    pixel_bytes = bit_count * max(sample_count, 1) / 8
    excess = pixel_data_length - math.ceil(rows * columns * pixel_bytes)
    if excess < max(min(rows, columns) * pixel_bytes, 2):
        return ""
    return f"the DICOM file has {excess} bytes more pixel data than Rows={rows} and Columns={columns} allow"


def check_pixel_data_size(dicom: pydicom.Dataset) -> None:
    """Refuse excess data other than zero bytes. A wrong Columns shears the image, and a wrong Rows crops it.

    One byte of any value may pad the data to an even length.
    """
    rows, columns = dicom.Rows, dicom.Columns
    if dicom.file_meta.TransferSyntaxUID == RLELossless:
        pixel_count = _count_rle_pixels(next(generate_frames(dicom.PixelData, number_of_frames=1)))
        has_excess = pixel_count - rows * columns >= max(min(rows, columns), 2)  # Some encoders add a few pixels.
    else:
        has_excess = bool(dicom.PixelData[get_expected_length(dicom) + 1 :].strip(b"\0"))
    if has_excess:
        raise ImageError(f"the DICOM file has more pixel data than Rows={rows} and Columns={columns} allow")


def _count_rle_pixels(frame: bytes) -> int:
    """Return the decoded length of the first segment, which has one byte per pixel, without trailing zero bytes."""
    segment_count, start, end = _RLE_HEADER.unpack_from(frame)
    # One zero may be the value of the last run.
    segment = frame[start : end if segment_count > 1 else None].rstrip(b"\0") + b"\0"
    offset, pixel_count, last_offset = 0, 0, len(segment) - 1
    while offset < last_offset:
        code = segment[offset]
        if code < _RLE_NO_OPERATION:
            pixel_count += min(code + 1, last_offset - offset)
            offset += code + 1
        elif code > _RLE_NO_OPERATION:
            pixel_count += 257 - code
            offset += 1
        offset += 1
    return pixel_count
