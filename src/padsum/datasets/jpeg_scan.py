"""A check of a sequential JPEG scan's Huffman codes (ITU-T T.81, annex F), for layouts that TurboJPEG refuses."""

import math
import re
from collections.abc import Iterable
from itertools import chain, repeat
from typing import Final, TypeAlias

SEQUENTIAL_FRAME_MARKERS: Final = (0xC0, 0xC1)
_HUFFMAN_TABLE_MARKER: Final = 0xC4
_RESTART_INTERVAL_MARKER: Final = 0xDD
_FIRST_RESTART_MARKER: Final = 0xD0
_END_MARKER: Final = 0xD9
_MARKER_PATTERN: Final = re.compile(rb"\xff([^\0\xff])")
_MAX_CODE_BITS: Final = 16
_COEFFICIENT_COUNT: Final = 64
_ZERO_RUN_SYMBOL: Final = 0xF0

# By the next 16 bits: the length of a code with its value, and the number of coefficients that it covers.
_Table: TypeAlias = list[tuple[int, int]]


def check_sequential_scan(segments: list[tuple[int, bytearray]], scan_data: bytes) -> None:
    """Raise ValueError unless `scan_data` holds exactly the frame's blocks. `segments` ends with the scan's header."""
    headers, scan = dict(segments), segments[-1][1]
    frame = next((headers[marker] for marker in SEQUENTIAL_FRAME_MARKERS if marker in headers), None)
    if frame is None or frame[6::3] != scan[1:-3:2]:
        raise ValueError("JPEG data with this color subsampling must be sequential and have one scan; save it as gray")
    tables = _build_tables(b"".join(data for marker, data in segments if marker == _HUFFMAN_TABLE_MARKER))
    factors = [divmod(value, 16) for value in frame[7::3]]
    unit_tables = [
        (tables.get(selector >> 4, []), tables.get(16 + selector % 16, []))
        for selector, (horizontal, vertical) in zip(scan[2:-3:2], factors, strict=True)
        for _ in range(horizontal * vertical)
    ]
    size = int.from_bytes(frame[3:5]), int.from_bytes(frame[1:3])
    unit_count = math.prod(math.ceil(size[axis] / (8 * max(item[axis] for item in factors))) for axis in range(2))
    interval = int.from_bytes(headers.get(_RESTART_INTERVAL_MARKER, b"")) or unit_count
    offset = 0
    for index, remaining_count in enumerate(range(unit_count, 0, -interval)):
        expected_marker = _FIRST_RESTART_MARKER + index % 8 if remaining_count > interval else _END_MARKER
        if not (match := _MARKER_PATTERN.search(scan_data, offset)) or ord(match[1]) != expected_marker:
            raise ValueError(f"Corrupt JPEG data: marker 0x{expected_marker:x} is missing")
        data = scan_data[offset : match.start()].rstrip(b"\xff").replace(b"\xff\0", b"\xff")
        _check_blocks(data, chain.from_iterable(repeat(unit_tables, min(remaining_count, interval))))
        offset = match.end()


def _build_tables(data: bytes) -> dict[int, _Table]:
    """The key is the table's class and ID. An invalid code is an index beyond the table."""
    tables: dict[int, _Table] = {}
    while data:
        key, counts, data = data[0], data[1 : 1 + _MAX_CODE_BITS], data[1 + _MAX_CODE_BITS :]
        lengths = [length for length, count in enumerate(counts, 1) for _ in range(count)]
        tables[key] = []
        for length, symbol in zip(lengths, data, strict=False):
            zero_count, value_bits = divmod(symbol, 16)
            ends_block = key >= 16 and not value_bits and symbol != _ZERO_RUN_SYMBOL
            entry = length + value_bits, _COEFFICIENT_COUNT if ends_block else zero_count + 1
            tables[key] += [entry] * 2 ** (_MAX_CODE_BITS - length)
        data = data[len(lengths) :]
    return tables


def _check_blocks(data: bytes, block_tables: Iterable[tuple[_Table, _Table]]) -> None:
    """`block_tables` has each block's tables for the DC and the AC coefficients."""
    padded, bit_offset = data + bytes(3), 0
    try:
        for table, ac_table in block_tables:
            coefficient_index = 0
            while coefficient_index < _COEFFICIENT_COUNT:
                offset = bit_offset >> 3
                window = padded[offset] << 16 | padded[offset + 1] << 8 | padded[offset + 2]
                bit_count, coefficient_count = table[window >> (8 - bit_offset % 8) & 0xFFFF]
                bit_offset += bit_count
                coefficient_index += coefficient_count
                table = ac_table
    except IndexError:
        raise ValueError("Corrupt JPEG data: invalid Huffman code, or premature end of the scan") from None
    if (expected_length := math.ceil(bit_offset / 8)) != len(data):
        raise ValueError(f"Corrupt JPEG data: a scan segment has {len(data)} bytes; expected {expected_length}")
