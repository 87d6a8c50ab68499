"""The files in which a benchmark records each hospital's quantized updates.

A file is a sequence of records: UPDATE_HEADER, then little-endian signed integers. Only its last record can be torn.
The `format_version` of the node's NodeStarted event covers this layout.
"""

import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from padsum.audit.findings import Findings

UPDATE_HEADER = struct.Struct("<QIB")  # round_id, value count, bytes per value
UPDATE_FILE_PATTERN = "updates-*.bin"
VALUE_WIDTHS = (1, 2, 4, 8)


class UpdateLocation(NamedTuple):
    path: Path
    offset: int
    value_count: int
    value_width: int


def index_updates(directory: Path, findings: Findings) -> Iterator[tuple[int, UpdateLocation]]:
    """Yield the round ID and location of each complete record, without reading its values."""
    for path in sorted(directory.glob(UPDATE_FILE_PATTERN)):
        with path.open("rb", buffering=0) as file:
            offset, size = 0, os.fstat(file.fileno()).st_size
            while offset + UPDATE_HEADER.size <= size:
                round_id, count, width = UPDATE_HEADER.unpack(os.pread(file.fileno(), UPDATE_HEADER.size, offset))
                if width not in VALUE_WIDTHS:
                    findings.add_gap("P5", f"{path} is unreadable from offset={offset}")
                    break
                location = UpdateLocation(path, offset + UPDATE_HEADER.size, count, width)
                offset = location.offset + count * width
                if offset <= size:
                    yield round_id, location


def read_update(location: UpdateLocation) -> NDArray[np.signedinteger[Any]]:
    with location.path.open("rb", buffering=0) as file:
        data = os.pread(file.fileno(), location.value_count * location.value_width, location.offset)
    return np.frombuffer(data, f"<i{location.value_width}")
