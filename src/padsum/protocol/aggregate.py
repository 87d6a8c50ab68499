"""The stored and published form of a round's sum.

Both formats start with `PSAG`, the format version, the bytes per value and two zero bytes. All integers are
little-endian. In format 1, which is only read, signed values follow. In format 2 there follow the number of values (8
bytes), the task's bound (4), the plan hash (32), five checksums (2 each) and one zlib stream. The stream has the lowest
byte of every value, then the next byte, and so on, with the values 0, -1, 1, -2 coded as 0, 1, 2, 3.
"""

import struct
import zlib
from collections.abc import Collection

import numpy as np

from padsum.errors import check_format_version
from padsum.masking.checksum import CHECKSUM_LENGTH, ChecksumContext
from padsum.masking.errors import ChecksumError
from padsum.masking.field import BLOCK_ELEMENTS, Symbols, compute_magnitude
from padsum.masking.task import IntegerVector
from padsum.protocol.errors import ProtocolError

AGGREGATE_FORMAT_VERSION = 2
MAGIC = b"PSAG"
HEADER = struct.Struct("<4sBBxx")
CHECK_HEADER = struct.Struct(f"<QI32s{CHECKSUM_LENGTH}H")
MAX_VALUE_COUNT = 2**27


def encode_aggregate(total: IntegerVector, context: ChecksumContext, checksums: Symbols) -> bytes:
    """`checksums` are those that were unmasked with `total`, so that they also detect damage from then on."""
    width = max(-(-(2 * compute_magnitude(total)).bit_length() // 8), 1)
    parts = [
        HEADER.pack(MAGIC, AGGREGATE_FORMAT_VERSION, width),
        CHECK_HEADER.pack(len(total), context.bound, context.plan_hash, *checksums.tolist()),
    ]
    # Sums have no repeated strings, so searching for them would only cost time. The high bytes are runs of zeros.
    compressor = zlib.compressobj(memLevel=9, strategy=zlib.Z_RLE)
    for shift in range(0, 8 * width, 8):
        for start in range(0, len(total), BLOCK_ELEMENTS):
            values = total[start : start + BLOCK_ELEMENTS].astype(np.int32, copy=False)
            parts.append(compressor.compress((((values << 1) ^ (values >> 31)) >> shift).astype(np.uint8).data))
    return b"".join([*parts, compressor.flush()])


def decode_aggregate(data: bytes) -> IntegerVector:
    """Return the values, without verifying the checksums. The result may be read-only."""
    return widen_values(_parse_aggregate(data)[0])


def widen_values(total: IntegerVector) -> IntegerVector:
    return total.astype(np.promote_types(total.dtype, np.int32), copy=False)


def verify_aggregate(data: bytes, round_id: int, participant_ids: Collection[int]) -> IntegerVector:
    """Return the values, in a type that may be as narrow as int8.

    Raise ProtocolError unless they are this round's sum over this list; format 1 cannot tell.
    """
    total, checks = _parse_aggregate(data)
    if checks is not None:
        plan_hash, bound, checksums = checks
        try:
            ChecksumContext(plan_hash, round_id, bound).verify_sum(total, participant_ids, checksums)
        except ChecksumError as error:
            raise ProtocolError(f"the aggregate of round_id={round_id} is wrong: {error}") from None
    return total


def _parse_aggregate(data: bytes) -> tuple[IntegerVector, tuple[bytes, int, Symbols] | None]:
    """Return the values and, for format 2, (plan_hash, bound, checksums)."""
    if len(data) < HEADER.size or data[: len(MAGIC)] != MAGIC:
        raise ProtocolError("the aggregate has no valid header")
    _, format_version, width = HEADER.unpack_from(data)
    size_error = ProtocolError(f"aggregate size_bytes={len(data)} does not fit value width={width}")
    if format_version == 1:
        if width not in (1, 2, 4, 8) or (len(data) - HEADER.size) % width:
            raise size_error
        return np.frombuffer(data, dtype=f"<i{width}", offset=HEADER.size), None
    check_format_version("aggregate", format_version, AGGREGATE_FORMAT_VERSION, ProtocolError)
    if width not in (1, 2, 3) or len(data) < HEADER.size + CHECK_HEADER.size:
        raise size_error
    length, bound, plan_hash, *checksums = CHECK_HEADER.unpack_from(data, HEADER.size)
    total = _decompress_values(memoryview(data)[HEADER.size + CHECK_HEADER.size :], length, width)
    return total, (plan_hash, bound, np.array(checksums))


def _decompress_values(stream: memoryview, length: int, width: int) -> IntegerVector:
    if not 1 <= length <= MAX_VALUE_COUNT:
        raise ProtocolError(f"the aggregate's length={length} is not between 1 and {MAX_VALUE_COUNT}")
    decompressor = zlib.decompressobj()
    try:
        content = decompressor.decompress(stream, length * width + 1)
    except zlib.error as error:
        raise ProtocolError(f"the aggregate's values are damaged: {error}") from None
    if len(content) != length * width or not decompressor.eof or decompressor.unused_data:
        raise ProtocolError(f"the aggregate does not have length={length} values of width={width}")
    planes = np.frombuffer(content, np.uint8).reshape(width, length)
    total: IntegerVector = np.empty(length, (np.int8, np.int16, np.int32)[width - 1])
    for start in range(0, length, BLOCK_ELEMENTS):
        # Unsigned arithmetic in the result's own width is several times faster than in 32 bits.
        codes = planes[-1, start : start + BLOCK_ELEMENTS].astype(f"u{total.itemsize}")
        for plane in planes[-2::-1, start : start + BLOCK_ELEMENTS]:
            codes <<= 8
            codes |= plane
        total[start : start + BLOCK_ELEMENTS] = ((codes >> 1) ^ -(codes & 1)).view(total.dtype)
    return total
