"""The log on disk: segment files of a fixed entry count, each of which starts with the state before its entries.

A file is a sequence of frames: payload length and CRC-32 as big-endian 32-bit integers, then a MessagePack payload.
The first payload is a SegmentHeader and the others are Records. All functions block.
DamagedLogError follows only from successful reads. A failed one raises FileReadError, and never shortens the log.
"""

import contextlib
import itertools
import struct
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Generic

import msgspec

from padsum.errors import PadsumError, check_format_version
from padsum.replication.correction import correct_payload
from padsum.replication.disk import Disk
from padsum.replication.errors import DamagedLogError, FormatVersionError
from padsum.replication.records import (
    EntryT,
    LogFormat,
    LogRecord,
    LogSnapshot,
    StateT,
    bind_entry_type,
    get_segment_name,
)
from padsum.storage import FileReadError, list_directory, read_if_exists, remove_temporary_files

# Version 1 has no bitmaps of IDs. Version 2 has no key record in a roster, and no job figures in a saved round.
FORMAT_VERSION = 4
SEGMENT_ENTRY_COUNT = 512
FRAME_HEADER = struct.Struct(">II")


class Versioned(msgspec.Struct, frozen=True):
    format_version: int


class SegmentHeader(Versioned, frozen=True):
    """`state` is one map with the fields of the application's state and those of _Voters."""

    state: msgspec.Raw


class _Voters(msgspec.Struct):
    excluded_ids: tuple[int, ...] = ()


def encode_frame(value: object) -> bytes:
    return _add_frame_header(msgspec.msgpack.encode(value))


def _add_frame_header(payload: bytes | memoryview) -> bytes:
    return FRAME_HEADER.pack(len(payload), zlib.crc32(payload)) + payload


def split_frames(data: bytes) -> list[memoryview]:
    """Return the payloads before the first frame that is incomplete or corrupt."""
    payloads, offset = [], 0
    while payload := _get_payload(data, offset):
        payloads.append(payload)
        offset += FRAME_HEADER.size + len(payload)
    return payloads


def has_intact_frame(data: bytes) -> bool:
    """Search at every offset."""
    return any(_get_payload(data, offset) for offset in range(len(data)))


def _get_payload(data: bytes, offset: int) -> memoryview | None:
    """Return that of the frame at `offset`, if the frame is intact."""
    if (start := offset + FRAME_HEADER.size) > len(data):
        return None
    size_bytes, checksum = FRAME_HEADER.unpack_from(data, offset)
    payload = memoryview(data)[start : start + size_bytes]
    return payload if 0 < size_bytes == len(payload) and zlib.crc32(payload) == checksum else None


def read_frames(path: Path, read_file: Callable[[Path], bytes] | None = None) -> list[memoryview]:
    """Return the intact payloads of a file that starts with a Versioned one. An absent file has none."""
    payloads = split_frames(read_if_exists(path, read_file) or b"")
    if payloads:
        version = msgspec.msgpack.decode(payloads[0], type=Versioned).format_version
        if version not in (1, 2, 3):
            check_format_version(path, version, FORMAT_VERSION, FormatVersionError)
    return payloads


def _get_size(payloads: Sequence[memoryview]) -> int:
    return sum(FRAME_HEADER.size + len(payload) for payload in payloads)


class SegmentFiles(Generic[EntryT, StateT]):
    """One thread at a time may call `load_tail` or a method that writes. Reads of committed entries may overlap."""

    def __init__(self, directory: Path, log_format: LogFormat[EntryT, StateT], disk: Disk) -> None:
        self.directory = directory
        self.entry_count = disk.segment_entry_count or SEGMENT_ENTRY_COUNT
        self._log_format, self._disk = log_format, disk
        self.decode_record = msgspec.msgpack.Decoder(bind_entry_type(LogRecord, log_format.entry_type)).decode
        # (index of the last entry, size of its file), unless the last write has failed.
        self._end: tuple[int, int] | None = None
        # Hashes from outside the segments. They confirm the correction of a record that no other one follows.
        self.known_hashes: set[bytes] = set()

    def get_path(self, first_index: int) -> Path:
        return self.directory / get_segment_name(first_index)

    def get_start(self, index: int) -> int:
        """Return the index of the first entry in the segment of entry `index`."""
        return (index - 1) // self.entry_count * self.entry_count + 1

    def sync_tail(self) -> None:
        """Make the last segment durable. Earlier ones were synced before it was created."""
        for first_index in self._list_segments()[-1:]:
            self._disk.sync_file(self.get_path(first_index))
            self._disk.sync_directory(self.directory)
            self._disk.sync_directory(self.directory.parent)

    def load_tail(self) -> tuple[LogSnapshot[StateT], list[LogRecord[EntryT]]]:
        """Return a committed state and the records after it. The time does not depend on the log's length.

        The log ends before an uncorrectable record of its last segments, which the next write removes. They are
        read from the device, because after a failed fsync the page cache holds data that will never be written.
        """
        remove_temporary_files(self.directory)
        for first_index in reversed(self._list_segments()):
            payloads = self._read_payloads(first_index, self.entry_count, self._disk.read_uncached)
            if len(payloads) < 2:
                continue
            last = self.decode_record(payloads[-1])
            try:
                count = last.entry.index - last.commit_index
                return self.read_state(last.commit_index), self.read_records(last.commit_index + 1, count)
            except DamagedLogError:
                continue
        return LogSnapshot(self._log_format.initial_state), []

    def read_content(self, first_index: int) -> bytes:
        """Return the unverified bytes of a segment. An absent one has none."""
        return read_if_exists(self.get_path(first_index)) or b""

    def read_corrected_content(self, first_index: int) -> bytes:
        """Return the frames of a segment from which `read_records` reads."""
        return b"".join(map(_add_frame_header, self._read_payloads(first_index, self.entry_count, Path.read_bytes)))

    def read_remainder(self, index: int) -> bytes:
        """Return the bytes that follow the entry `index` in the segments."""
        start, parts = self.get_start(index + 1), []
        for first_index in self._list_segments():
            if first_index >= start:
                offset = self._get_offset(index) if first_index == start else 0
                parts.append(self.read_content(first_index)[offset:])
        return b"".join(parts)

    def read_records(self, first_index: int, count: int) -> list[LogRecord[EntryT]]:
        records: list[LogRecord[EntryT]] = []
        while len(records) < count:
            index = first_index + len(records)
            start = self.get_start(index)
            end = min(first_index + count, start + self.entry_count)
            records += map(self.decode_record, self._read_segment(start, end - start)[1 + index - start :])
        return records

    def read_state(self, index: int) -> LogSnapshot[StateT]:
        """Return the state after entry `index`."""
        if index == 0:
            return LogSnapshot(self._log_format.initial_state)
        start = self.get_start(index)
        return self._replay_segment(start, self._read_segment(start, index + 1 - start))

    def read_final_hash(self, first_index: int) -> bytes:
        """Return the hash of the last entry of a full segment, as the next segment's header states it."""
        return self._decode_header(self._read_segment(first_index + self.entry_count, 0)[0]).state.head_hash

    def write_records(self, snapshots: Sequence[LogSnapshot[StateT]], records: Sequence[LogRecord[EntryT]]) -> None:
        """Durably replace the entries from `records` on. Each of `snapshots` precedes the record of its index."""
        end, self._end, parent_index = self._end, None, snapshots[0].state.index
        if end is None or end[0] != parent_index:
            self._remove_segments_after(parent_index)
            end = parent_index, self._get_offset(parent_index)
        offset = end[1]
        for start, group in itertools.groupby(records, lambda record: self.get_start(record.entry.index)):
            data = b"".join(map(encode_frame, group))
            if start > parent_index:
                data, offset = _encode_header(snapshots[start - parent_index - 1]) + data, 0
                self._disk.create_directory(self.directory)
                self._disk.write_durably(self.get_path(start), data)
            else:
                self._disk.append_durably(self.get_path(start), offset, data)
            offset += len(data)
        self._end = records[-1].entry.index, offset

    def verify_segment(self, first_index: int, last_index: int, last_hash: bytes) -> LogSnapshot[StateT]:
        """Return the state at `last_index`. Raise DamagedLogError unless the device's chain leads to `last_hash`."""
        payloads = read_frames(self.get_path(first_index), self._disk.read_uncached)
        return self._verify_payloads(first_index, payloads[: last_index + 2 - first_index], last_hash)

    def is_header_wrong(self, parent: LogSnapshot[StateT]) -> bool:
        """Return whether the segment that follows `parent` starts with another state. No hash covers that state."""
        return self._is_other_state(self._read_segment(parent.state.index + 1, 0)[0], parent)

    def derive_content(self, first_index: int) -> bytes | None:
        """Return a segment with the state that follows from the previous one, or None if it has that state."""
        if not self.is_header_wrong(parent := self.read_state(first_index - 1)):
            return None
        if not (payloads := split_frames(data := self.read_content(first_index))):
            raise DamagedLogError(first_index)
        return _encode_header(parent) + data[_get_size(payloads[:1]) :]

    def replace_content(self, first_index: int, data: bytes) -> None:
        self._end = None
        self._disk.write_durably(self.get_path(first_index), data)

    def merge_copies(self, first_index: int, copies: Sequence[bytes]) -> bytes:
        """Return the frames of a segment that are intact in one of `copies`, or correctable, up to the first other one.

        A corrected frame counts only if the hash chain confirms it.
        """
        frames: list[bytes] = []
        offset, confirmed_count, last_hash = 0, 0, b""
        while True:
            for payload, is_intact in self._list_candidates(first_index, copies, offset):
                with contextlib.suppress(PadsumError, msgspec.DecodeError):
                    if not frames:
                        last_hash = self._decode_header(payload).state.head_hash
                        break
                    if (entry := self.decode_record(payload).entry).previous_hash == last_hash:
                        last_hash = entry.entry_hash
                        confirmed_count = len(frames) + is_intact
                        break
            else:
                break
            frames.append(_add_frame_header(payload))
            offset += len(frames[-1])
        next_headers = read_frames(self.get_path(first_index + self.entry_count))[:1]
        end_hashes = self.known_hashes.union(self._decode_header(item).state.head_hash for item in next_headers)
        return b"".join(frames if len(frames) > 1 and last_hash in end_hashes else frames[:confirmed_count])

    def restore_end(self, index: int, peer_data: bytes) -> bool:
        """Take from a peer's segment the damaged frames between the entry `index` and later intact ones.

        Return whether the log has grown. It gains no entry after its own last one, whose blobs it would lack.
        """
        first_index = self.get_start(index + 1)
        own_data = read_if_exists(path := self.get_path(first_index), self._disk.read_uncached) or b""
        data = self.merge_copies(first_index, [own_data, peer_data])
        payloads = split_frames(data)
        while len(payloads) > index + 2 - first_index:
            if own_data.startswith(payloads[-1], (size_bytes := _get_size(payloads)) - len(payloads[-1])):
                self._end = None
                self._disk.write_durably(path, data[:size_bytes] + own_data[size_bytes:])
                return True
            payloads.pop()
        return False

    def replace_segment(self, first_index: int, last_index: int, last_hash: bytes, data: bytes) -> None:
        """Store a peer's copy of a segment, up to `last_index`. Raise DamagedLogError if it differs from this log.

        Its state counts only while the previous segment cannot be read. The scrubber compares it later.
        """
        payloads = split_frames(data)[: last_index + 2 - first_index]
        with contextlib.suppress(DamagedLogError, FileReadError):
            if payloads and self._is_other_state(payloads[0], parent := self.read_state(first_index - 1)):
                payloads[0] = split_frames(_encode_header(parent))[0]
        self._verify_payloads(first_index, payloads, last_hash)
        end, self._end, size_bytes = self._end, None, _get_size(payloads)
        self._disk.create_directory(self.directory)
        self._disk.write_durably(self.get_path(first_index), b"".join(map(_add_frame_header, payloads)))
        # The next append needs no read to find its offset.
        if end is not None and end[0] >= last_index:
            self._end = (last_index, size_bytes) if end[0] == last_index else end

    def rewrite_segment(self, records: Sequence[LogRecord[Any]]) -> None:
        """Replace one segment with `records`, which start at its first index. The previous segment must be intact."""
        first, last = (self.decode_record(msgspec.msgpack.encode(records[index])).entry for index in (0, -1))
        data = _encode_header(self.read_state(first.index - 1)) + b"".join(map(encode_frame, records))
        self.replace_segment(first.index, last.index, last.entry_hash, data)

    def _list_segments(self) -> list[int]:
        return [int(path.stem) for path in list_directory(self.directory, "[0-9]" * 12 + ".log")]

    def _read_segment(self, first_index: int, count: int) -> list[memoryview]:
        """Return the header and the first `count` records."""
        payloads = self._read_payloads(first_index, count, lambda path: path.read_bytes())
        if len(payloads) <= count:
            raise DamagedLogError(first_index)
        return payloads[: count + 1]

    def _read_payloads(self, first_index: int, count: int, read_file: Callable[[Path], bytes]) -> list[memoryview]:
        """Correct the frames in memory if fewer than `count` records are intact. Their offsets stay the same."""

        def read_corrected(path: Path) -> bytes:
            data = read_file(path)
            return self.merge_copies(first_index, [data]) if len(data) > _get_size(payloads) else b""

        payloads = read_frames(path := self.get_path(first_index), read_file)
        return payloads if len(payloads) > count else max(payloads, read_frames(path, read_corrected), key=len)

    def _list_candidates(
        self, first_index: int, copies: Sequence[bytes], offset: int
    ) -> Iterator[tuple[memoryview, bool]]:
        """Yield each possible payload of the frame at `offset`, and whether a copy has it intact."""
        start = offset + FRAME_HEADER.size
        for data in copies:
            if payload := _get_payload(data, offset):
                yield payload, True
            elif 0 < offset < start < len(data) and (
                corrected := correct_payload(memoryview(data)[start:], *FRAME_HEADER.unpack_from(data, offset))
            ):
                yield memoryview(corrected), False
        if offset == 0 and (header := self._derive_header(first_index)):
            yield memoryview(header)[start:], False

    def _derive_header(self, first_index: int) -> bytes | None:
        """No hash covers a header, so a damaged one is computed from the previous segment instead of corrected."""
        if first_index == 1:
            return _encode_header(LogSnapshot(self._log_format.initial_state))
        start = first_index - self.entry_count
        with contextlib.suppress(DamagedLogError):
            if len(payloads := read_frames(self.get_path(start))) > self.entry_count:
                return _encode_header(self._replay_segment(start, payloads))
        return None

    def _verify_payloads(
        self, first_index: int, payloads: Sequence[memoryview], last_hash: bytes
    ) -> LogSnapshot[StateT]:
        if not payloads or (snapshot := self._replay_segment(first_index, payloads)).state.head_hash != last_hash:
            raise DamagedLogError(first_index)
        return snapshot

    def _is_other_state(self, payload: memoryview, parent: LogSnapshot[StateT]) -> bool:
        """Only a header at the position of `parent` is compared. One of an earlier format has fewer fields."""
        with contextlib.suppress(msgspec.DecodeError):
            if msgspec.msgpack.decode(payload, type=Versioned).format_version == FORMAT_VERSION:
                stored, (derived,) = self._decode_header(payload), split_frames(_encode_header(parent))
                is_equal = payload == derived or stored == self._decode_header(derived)
                return stored.position == parent.position and not is_equal
        return False

    def _remove_segments_after(self, index: int) -> None:
        for first_index in reversed(self._list_segments()):
            if first_index > index:
                self.get_path(first_index).unlink()
                self._disk.sync_directory(self.directory)

    def _get_offset(self, index: int) -> int:
        """Return the offset in its segment at which the entry after `index` belongs."""
        start = self.get_start(index + 1)
        return 0 if start > index else _get_size(self._read_segment(start, index + 1 - start))

    def _decode_header(self, payload: memoryview) -> LogSnapshot[StateT]:
        header = msgspec.msgpack.decode(payload, type=SegmentHeader)
        fields = msgspec.msgpack.decode(header.state, type=dict[str, msgspec.Raw])
        fields.pop("excluded_ids", None)
        state = self._log_format.decode_state(msgspec.msgpack.encode(fields), header.format_version)
        return LogSnapshot(state, msgspec.msgpack.decode(header.state, type=_Voters).excluded_ids)

    def _replay_segment(self, first_index: int, payloads: Sequence[memoryview]) -> LogSnapshot[StateT]:
        try:
            snapshot = self._decode_header(payloads[0])
            for payload in payloads[1:]:
                snapshot = snapshot.apply_entry(self._log_format, self.decode_record(payload).entry)
        except (PadsumError, msgspec.DecodeError) as error:
            raise DamagedLogError(first_index) from error
        return snapshot


def _encode_header(snapshot: LogSnapshot[Any]) -> bytes:
    fields = msgspec.structs.asdict(snapshot.state) | {"excluded_ids": snapshot.excluded_ids}
    state = {name: value for name, value in fields.items() if value is not msgspec.UNSET}
    return encode_frame(SegmentHeader(FORMAT_VERSION, msgspec.Raw(msgspec.msgpack.encode(state))))
