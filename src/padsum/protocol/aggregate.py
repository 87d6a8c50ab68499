"""The stored and transmitted form of an integer vector: an aggregate or a masked sum.

An 8-byte header (`PSAG`, format version, bytes per value, two zero bytes) precedes little-endian signed integers.
"""

import struct

import numpy as np

from padsum.errors import check_format_version
from padsum.masking.task import IntegerVector
from padsum.protocol.errors import ProtocolError

AGGREGATE_FORMAT_VERSION = 1
MAGIC = b"PSAG"
HEADER = struct.Struct("<4sBBxx")
VALUE_WIDTHS = (1, 2, 4, 8)


def encode_aggregate(values: IntegerVector) -> bytes:
    """Encode `values` with the smallest width that holds them."""
    magnitude = max(int(values.max(initial=0)), -int(values.min(initial=0)))
    width = next(width for width in VALUE_WIDTHS if magnitude < 1 << (8 * width - 1))
    return HEADER.pack(MAGIC, AGGREGATE_FORMAT_VERSION, width) + values.astype(f"<i{width}").tobytes()


def decode_aggregate(data: bytes) -> IntegerVector:
    """Return a read-only view of the values."""
    if len(data) < HEADER.size or not data.startswith(MAGIC):
        raise ProtocolError("the aggregate has no valid header")
    _, format_version, width = HEADER.unpack_from(data)
    check_format_version("aggregate", format_version, AGGREGATE_FORMAT_VERSION, ProtocolError)
    if width not in VALUE_WIDTHS or (len(data) - HEADER.size) % width:
        raise ProtocolError(f"aggregate size_bytes={len(data)} does not fit value width={width}")
    return np.frombuffer(data, dtype=f"<i{width}", offset=HEADER.size)
