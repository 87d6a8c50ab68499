"""The log on disk: segment files of a fixed entry count, each of which starts with the state before its entries.

A file is a sequence of frames: payload length and CRC-32 as big-endian 32-bit integers, then a MessagePack payload.
The first payload is a SegmentHeader and the others are Records. All functions block.
"""

import struct
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from padsum.errors import check_format_version
from padsum.protocol.errors import LogError
from padsum.protocol.log import Entry, LogState, apply_entry
from padsum.replication.errors import DamagedLogError, FormatVersionError
from padsum.replication.recovery import Ballot
from padsum.storage import append_durably, create_directory, remove_temporary_files, sync_directory, write_durably

FORMAT_VERSION = 1
SEGMENT_ENTRY_COUNT = 512
FRAME_HEADER = struct.Struct(">II")


class Record(msgspec.Struct, frozen=True):
    """A proposed entry. The entries up to `commit_index` were committed when it was proposed."""

    entry: Entry
    ballot: Ballot
    commit_index: int


class Versioned(msgspec.Struct, frozen=True):
    format_version: int


class SegmentHeader(Versioned, frozen=True):
    state: LogState


decode_record = msgspec.msgpack.Decoder(Record).decode


def encode_frame(value: object) -> bytes:
    payload = msgspec.msgpack.encode(value)
    return FRAME_HEADER.pack(len(payload), zlib.crc32(payload)) + payload


def split_frames(data: bytes) -> list[memoryview]:
    """Return the payloads before the first frame that is incomplete or corrupt."""
    payloads, offset, view = [], 0, memoryview(data)
    while offset + FRAME_HEADER.size <= len(data):
        size_bytes, checksum = FRAME_HEADER.unpack_from(data, offset)
        offset += FRAME_HEADER.size
        payload = view[offset : offset + size_bytes]
        if not 0 < size_bytes == len(payload) or zlib.crc32(payload) != checksum:
            break
        payloads.append(payload)
        offset += size_bytes
    return payloads


def read_frames(path: Path) -> list[memoryview]:
    """Return the intact payloads of a file that starts with a Versioned one. An unreadable file has none."""
    try:
        payloads = split_frames(path.read_bytes())
    except PermissionError:
        raise
    except OSError:
        return []
    if payloads:
        version = msgspec.msgpack.decode(payloads[0], type=Versioned).format_version
        check_format_version(path, version, FORMAT_VERSION, FormatVersionError)
    return payloads


def get_segment_start(index: int) -> int:
    """Return the index of the first entry in the segment of entry `index`."""
    return (index - 1) // SEGMENT_ENTRY_COUNT * SEGMENT_ENTRY_COUNT + 1


def _get_size(payloads: Sequence[memoryview]) -> int:
    return sum(FRAME_HEADER.size + len(payload) for payload in payloads)


def _decode_state(payload: memoryview) -> LogState:
    return msgspec.msgpack.decode(payload, type=SegmentHeader).state


class SegmentFiles:
    """One thread at a time may call `open` or a method that writes. Reads of committed entries may overlap."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # (index of the last entry, size of its file), unless the last write has failed.
        self._end: tuple[int, int] | None = None

    def get_path(self, first_index: int) -> Path:
        return self.directory / f"{first_index:012d}.log"

    def open(self) -> tuple[LogState, list[Record]]:
        """Return a committed state and the records after it. The time does not depend on the log's length.

        The log ends before a damaged record of its last segments, which the next write removes.
        """
        remove_temporary_files(self.directory)
        for first_index in reversed(self._list_segments()):
            payloads = read_frames(self.get_path(first_index))
            if len(payloads) < 2:
                continue
            last = decode_record(payloads[-1])
            try:
                count = last.entry.index - last.commit_index
                return self.read_state(last.commit_index), self.read_records(last.commit_index + 1, count)
            except DamagedLogError:
                continue
        return LogState(), []

    def read_records(self, first_index: int, count: int) -> list[Record]:
        records: list[Record] = []
        while len(records) < count:
            index = first_index + len(records)
            start = get_segment_start(index)
            end = min(first_index + count, start + SEGMENT_ENTRY_COUNT)
            records += map(decode_record, self._read_segment(start, end - start)[1 + index - start :])
        return records

    def read_state(self, index: int) -> LogState:
        """Return the state after entry `index`."""
        if index == 0:
            return LogState()
        start = get_segment_start(index)
        return _replay_segment(start, self._read_segment(start, index + 1 - start))

    def read_final_hash(self, first_index: int) -> bytes:
        """Return the hash of the last entry of a full segment, as the next segment's header states it."""
        return _decode_state(self._read_segment(first_index + SEGMENT_ENTRY_COUNT, 0)[0]).head_hash

    def write(self, state: LogState, records: Sequence[Record]) -> None:
        """Durably replace the entries after `state` with `records`."""
        end, self._end = self._end, None
        if end is None or end[0] != state.index:
            end = state.index, self._remove_segments_after(state.index)
        offset = end[1]
        for group in _group_by_segment(records):
            index = group[0].entry.index
            path = self.get_path(get_segment_start(index))
            data = b"".join(map(encode_frame, group))
            if index == get_segment_start(index):
                data, offset = encode_frame(SegmentHeader(FORMAT_VERSION, state)) + data, 0
                create_directory(self.directory)
                write_durably(path, data)
            else:
                append_durably(path, offset, data)
            offset += len(data)
            if group[-1] is not records[-1]:
                for record in group:
                    state = apply_entry(state, record.entry)
        self._end = records[-1].entry.index, offset

    def verify_segment(self, first_index: int, last_index: int, last_hash: bytes) -> None:
        """Raise DamagedLogError unless the segment's hash chain leads to `last_hash` at `last_index`."""
        payloads = self._read_segment(first_index, last_index + 1 - first_index)
        if _replay_segment(first_index, payloads).head_hash != last_hash:
            raise DamagedLogError(first_index)

    def replace_segment(self, first_index: int, last_index: int, last_hash: bytes, data: bytes) -> None:
        """Store a peer's copy of a segment, up to `last_index`. Raise DamagedLogError if it differs from this log."""
        payloads = split_frames(data)[: last_index + 2 - first_index]
        if not payloads or _replay_segment(first_index, payloads).head_hash != last_hash:
            raise DamagedLogError(first_index)
        self._end = None
        create_directory(self.directory)
        write_durably(self.get_path(first_index), data[: _get_size(payloads)])

    def rewrite_segment(self, records: Sequence[Record]) -> None:
        """Replace one segment with `records`, which start at its first index. The previous segment must be intact."""
        first, last = records[0].entry, records[-1].entry
        header = SegmentHeader(FORMAT_VERSION, self.read_state(first.index - 1))
        self.replace_segment(first.index, last.index, last.entry_hash, b"".join(map(encode_frame, (header, *records))))

    def _list_segments(self) -> list[int]:
        return sorted(int(path.stem) for path in self.directory.glob("[0-9]" * 12 + ".log"))

    def _read_segment(self, first_index: int, count: int) -> list[memoryview]:
        """Return the header and the first `count` records."""
        payloads = read_frames(self.get_path(first_index))
        if len(payloads) <= count:
            raise DamagedLogError(first_index)
        return payloads[: count + 1]

    def _remove_segments_after(self, index: int) -> int:
        """Return the offset in its segment at which the entry after `index` belongs."""
        for first_index in reversed(self._list_segments()):
            if first_index > index:
                self.get_path(first_index).unlink()
                sync_directory(self.directory)
        start = get_segment_start(index + 1)
        return 0 if start > index else _get_size(self._read_segment(start, index + 1 - start))


def _replay_segment(first_index: int, payloads: Sequence[memoryview]) -> LogState:
    try:
        state = _decode_state(payloads[0])
        for payload in payloads[1:]:
            state = apply_entry(state, decode_record(payload).entry)
    except (LogError, msgspec.DecodeError) as error:
        raise DamagedLogError(first_index) from error
    return state


def _group_by_segment(records: Sequence[Record]) -> Iterator[Sequence[Record]]:
    while records:
        index = records[0].entry.index
        count = get_segment_start(index) + SEGMENT_ENTRY_COUNT - index
        yield records[:count]
        records = records[count:]
