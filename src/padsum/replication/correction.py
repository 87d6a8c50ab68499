"""Locates one wrong byte in a frame by its CRC-32.

Other damage gives a wrong result with a probability of 255 * size / 2**32, so the caller must confirm it by a hash.
"""

import zlib

_TABLE = [zlib.crc32(bytes([value])) ^ zlib.crc32(b"\0") for value in range(256)]
_VALUES_BY_TOP_BYTE = {remainder >> 24: value for value, remainder in enumerate(_TABLE)}


def correct_payload(data: memoryview, size_bytes: int, checksum: int) -> bytes | None:
    """Return the payload at the start of `data`, if one byte of it, of `size_bytes` or of `checksum` is wrong."""
    for shift in range(0, 32, 8):
        for value in range(256):
            other_size = size_bytes & ~(255 << shift) | value << shift
            if 0 < other_size <= len(data) and zlib.crc32(data[:other_size]) == checksum:
                return bytes(data[:other_size])
    if not 0 < size_bytes <= len(data):
        return None
    payload = bytearray(data[:size_bytes])
    syndrome = zlib.crc32(payload) ^ checksum
    if syndrome.to_bytes(4).count(0) == 3:
        return bytes(payload)
    # The CRC is linear. Run backwards over zeros, it leaves the error in its low byte at the error's offset.
    for offset in reversed(range(size_bytes)):
        value = _VALUES_BY_TOP_BYTE[syndrome >> 24]
        syndrome = (syndrome ^ _TABLE[value]) << 8 | value
        if syndrome < 256:
            payload[offset] ^= syndrome
            return bytes(payload)
    return None
