"""The size check for uncompressed and RLE pixel data, whose excess pydicom takes for padding."""

import math
import struct
from typing import Any, Final

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.encaps import generate_frames
from pydicom.pixels.utils import get_expected_length, pixel_array
from pydicom.uid import RLELossless

from padsum.datasets.pixels import ImageError, check_pixel_count

_RLE_HEADER: Final = struct.Struct("<3I")  # The segment count and the first two offsets.
_RLE_NO_OPERATION: Final = 128
_MAX_SAMPLE_COUNT: Final = 2**20
_SHEAR_SAMPLE_COUNT: Final = 2**15
_MAX_DIFFERENCE_RATIO: Final = 0.8  # Valid images had at least 1 (journal/bugs/dicom-rows-and-columns-swapped.md).
_MIN_STANDARD_ERRORS: Final = 6
_MAX_ROW_DISTANCE: Final = 16


def check_pixel_data_size(dicom: pydicom.Dataset) -> None:
    """Refuse excess data that belongs to the image. A wrong Columns shears the image, and a wrong Rows crops it."""
    rows, columns = dicom.Rows, dicom.Columns
    if dicom.file_meta.TransferSyntaxUID == RLELossless:
        pixel_count = _count_rle_pixels(next(generate_frames(dicom.PixelData, number_of_frames=1)))
        check_pixel_count(columns, row_count := pixel_count // columns)
        has_excess = row_count > rows and bool(pixel_array(dicom, raw=True, rows=row_count)[rows:].any())
    else:
        expected_length = get_expected_length(dicom)
        pixel_count = len(dicom.PixelData) * rows * columns // expected_length
        has_excess = bool(dicom.PixelData[expected_length + 1 :].strip(b"\0"))
    width, remainder = divmod(pixel_count, rows)  # One byte may pad the data to an even length.
    if has_excess or (width > columns and remainder <= 1 and _is_smoother_at_width(dicom, width)):
        raise ImageError(f"the DICOM file has more pixel data than Rows={rows} and Columns={columns} allow")
    # Rows and Columns may be swapped, or some of the trailing zeros may be a black border.
    widths = {rows, *range(columns, min(width, 2 * columns) + 1)} - {columns}
    if widths and (true_width := _find_true_width(pixel_array(dicom, raw=True), sorted(widths))):
        raise ImageError(
            f"the DICOM file has Rows={rows} and Columns={columns}, but its pixels form rows of width={true_width}"
        )


def _find_true_width(pixels: NDArray[Any], widths: list[int]) -> int | None:
    """Return the one of `widths` at which adjacent rows agree clearly better, in their values and in their slopes.

    The slopes keep a valid image with horizontal stripes from being refused.
    """
    values = pixels.reshape(pixels.shape[0] * pixels.shape[1], -1)[:, 0]
    stated_width = pixels.shape[1]
    if (index_count := len(values) - max(stated_width, *widths) - 1) <= 0:
        return None
    indices = np.random.default_rng(0).choice(index_count, min(index_count, _SHEAR_SAMPLE_COUNT), replace=False)

    def compute_differences(start: int, end: int) -> NDArray[np.float64]:
        return np.asarray(values[indices + end], np.float64) - np.asarray(values[indices + start], np.float64)

    def sum_differences(width: int, pixel_count: int = 1) -> float:
        return float(np.abs(sum(compute_differences(-offset, width - offset) for offset in range(pixel_count))).sum())

    def correlate_slopes(width: int) -> float:
        return abs(float(np.sign(compute_differences(0, 1) * compute_differences(width, width + 1)).sum()))

    best_width = min(widths, key=sum_differences)
    if sum_differences(best_width) >= _MAX_DIFFERENCE_RATIO * sum_differences(stated_width):
        return None
    # A diagonal pattern repeats after whole rows, and cancels in the sum of as many adjacent pixels.
    period, remainder = divmod(best_width, stated_width)
    may_be_periodic = not remainder and period <= _MAX_ROW_DISTANCE
    if may_be_periodic and sum_differences(stated_width, period) <= sum_differences(best_width, period):
        return None
    gain = correlate_slopes(best_width) - correlate_slopes(stated_width)
    if gain <= _MIN_STANDARD_ERRORS * math.sqrt(len(indices)):
        return None
    return None if _has_aligned_distant_rows(values, indices, stated_width, best_width) else best_width


def _has_aligned_distant_rows(values: NDArray[Any], indices: NDArray[Any], stated_width: int, other_width: int) -> bool:
    """Return whether rows at some distance agree better at `stated_width` than at `other_width`.

    A shear grows with the distance, while a periodic diagonal pattern cancels after one period. The shear must stay
    within half a row, since it wraps around.
    """
    max_distance = min(stated_width, other_width) // (2 * abs(other_width - stated_width))
    for distance in range(2, min(max_distance, _MAX_ROW_DISTANCE) + 1):
        starts = indices[indices + distance * max(stated_width, other_width) < len(values)]
        samples = values[starts].astype(np.float64)
        stated_sum, other_sum = (
            np.abs(values[starts + distance * width] - samples).sum() for width in (stated_width, other_width)
        )
        if stated_sum < other_sum:
            return True
    return False


def _is_smoother_at_width(dicom: pydicom.Dataset, width: int) -> bool:
    """Trailing zeros may be padding or a black border. Adjacent rows differ least at the true width."""
    values = pixel_array(dicom, raw=True, columns=width).reshape(dicom.Rows * width, -1)
    indices = np.arange(0, dicom.Rows * dicom.Columns - width, len(values) // _MAX_SAMPLE_COUNT + 1)
    samples = values[indices].astype(np.float64)
    wide_sum, stated_sum = (np.abs(values[indices + offset] - samples).sum() for offset in (width, dicom.Columns))
    return bool(wide_sum < stated_sum)


def _count_rle_pixels(frame: bytes) -> int:
    """Return the decoded length of the first segment, which has one byte per pixel."""
    segment_count, start, end = _RLE_HEADER.unpack_from(frame)
    segment = frame[start : end if segment_count > 1 else None]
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
