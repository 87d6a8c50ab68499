"""Unsigned integers of any bit width as bytes.

The lowest byte of every value comes first, then the next byte. The remaining high bits are cut into eight rows, and
each column's eight bit fields form one little-endian bit string, whose bytes are stored row by row. So every operation
acts on long rows. See journal/decisions/field-and-packing.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from padsum.masking.errors import FieldError

PackedData = bytes | bytearray | memoryview | NDArray[np.uint8]


def get_packed_size(value_count: int, bit_width: int) -> int:
    return value_count * (bit_width // 8) + bit_width % 8 * -(-value_count // 8)


def _shift_left(values: NDArray[np.uint8], bit_count: int) -> NDArray[np.uint8]:
    """NumPy multiplies bytes seven times faster than it shifts them to the left."""
    return values * np.uint8(1 << bit_count)


def pack_values(values: NDArray[np.integer[Any]], bit_width: int) -> bytes:
    """`values` is a vector. Bits beyond `bit_width` must be zero."""
    byte_count, bit_count = divmod(bit_width, 8)
    parts = [(values >> 8 * index if index else values).astype(np.uint8).data for index in range(byte_count)]
    if bit_count:
        fields = np.zeros((8, -(-len(values) // 8)), np.uint8)
        np.right_shift(values, 8 * byte_count, out=fields.reshape(-1)[: len(values)], casting="unsafe")
        rows = np.zeros_like(fields[:bit_count])
        for index, field in enumerate(fields):
            row, shift = divmod(index * bit_count, 8)
            rows[row] |= _shift_left(field, shift)
            if shift + bit_count > 8:
                rows[row + 1] = field >> 8 - shift
        del fields, field
        parts.append(rows.reshape(-1).data)
    return b"".join(parts)


def unpack_values(data: PackedData, value_count: int, bit_width: int) -> NDArray[np.integer[Any]]:
    """Return the values in the narrowest unsigned type. Raise FieldError unless `pack_values` can return `data`.

    A matrix has one packed string per row, and gives one row of values for each.
    """
    content = data if isinstance(data, np.ndarray) else np.frombuffer(data, np.uint8)
    *shape, size = content.shape
    if size != (expected_size := get_packed_size(value_count, bit_width)):
        raise FieldError(f"size={size} bytes, expected {expected_size} for {value_count=} and {bit_width=}")
    byte_count, bit_count = divmod(bit_width, 8)
    planes = [content[..., index * value_count : (index + 1) * value_count] for index in range(byte_count)]
    if bit_count:
        column_count = -(-value_count // 8)
        fields = np.empty((*shape, 8, column_count), np.uint8)
        rows = content[..., byte_count * value_count :].reshape(*shape, bit_count, column_count)
        for index in range(8):
            (row, shift), field = divmod(index * bit_count, 8), fields[..., index, :]
            np.right_shift(rows[..., row, :], shift, field)
            if shift + bit_count > 8:
                field |= _shift_left(rows[..., row + 1, :], 8 - shift)
        fields &= (1 << bit_count) - 1
        high_bits = fields.reshape(*shape, 8 * column_count)
        if high_bits[..., value_count:].any():
            raise FieldError(f"the padding after value_count={value_count} is not zero")
        planes.append(high_bits[..., :value_count])
    values: NDArray[np.integer[Any]] = planes.pop().astype(np.min_scalar_type((1 << bit_width) - 1), copy=False)
    for plane in reversed(planes):
        values <<= 8
        values |= plane
    return values
