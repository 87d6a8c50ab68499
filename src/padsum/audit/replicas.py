"""Reads a replica's round log and aggregates, with decoders that share no code, and so no bug, with the writer."""

import contextlib
import hashlib
import struct
import sys
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.errors import ConfigError

LOG_FORMAT_VERSION = 4
FRAME_HEADER = struct.Struct(">II")  # payload size, CRC-32
AGGREGATE_HEADER = struct.Struct("<4sBBxx")  # magic, format version, bytes per value
COMPRESSED_VALUES_OFFSET = 62  # In format version 2, the length, the bound and the checksums come first.


class SavedRound(NamedTuple):
    round_id: int
    participant_ids: tuple[int, ...]
    aggregate_digest: bytes
    model_digest: bytes


class _Bitmap(msgspec.Struct):
    bitmap: bytes

    def __iter__(self) -> Iterator[int]:
        return iter(np.flatnonzero(np.unpackbits(np.frombuffer(self.bitmap, np.uint8), bitorder="little")).tolist())


class _Body(msgspec.Struct):
    """The fields, of all entry types, that the checks need."""

    type: str
    round_id: int = 0
    participant_ids: tuple[int, ...] | _Bitmap = ()
    aggregate_digest: bytes = b""
    model_digest: bytes = b""
    checkpoint_round_id: int = 0
    round_id_floor: int = 0
    is_forced: bool = False
    is_last: bool = False


class _Entry(msgspec.Struct):
    index: int
    body: _Body


class _Record(msgspec.Struct):
    entry: msgspec.Raw
    commit_index: int


class _Position(msgspec.Struct):
    index: int = 0


class _Progress(msgspec.Struct):
    pruned_index: int = 0
    checkpoint: _Position = msgspec.field(default_factory=_Position)


class _SegmentHeader(msgspec.Struct):
    format_version: int


@dataclass
class Replica:
    """`saves` includes the entries after `commit_index`, which the replica has stored but not seen committed."""

    directory: Path
    commit_index: int = 0
    # The last round that has ended. Rounds end in order, but a later one may close before this one is saved.
    last_round_id: int = 0
    entry_checksums: dict[int, int] = field(default_factory=dict)
    saves: dict[SavedRound, int] = field(default_factory=dict)  # -> entry index
    final_round_ids: set[int] = field(default_factory=set)  # Each has finished its job.
    pruned_round_id: int = 0
    reissued_round_ids: set[int] = field(default_factory=set)
    # A forced recovery has given up the rounds whose IDs lie strictly between the two of a pair.
    lost_round_bounds: list[tuple[int, int]] = field(default_factory=list)

    def read_blob(self, digest: bytes) -> bytes | None:
        """Return None if the file is missing or its content has another digest."""
        try:
            data = (self.directory / "blobs" / digest.hex()[:2] / digest.hex()).read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return None
        return data if hashlib.sha256(data).digest() == digest else None


def _split_frames(data: bytes) -> Iterator[bytes]:
    """Yield the payloads before the first frame that is torn or corrupt."""
    offset = 0
    while offset + FRAME_HEADER.size <= len(data):
        size, checksum = FRAME_HEADER.unpack_from(data, offset)
        offset += FRAME_HEADER.size + size
        payload = data[offset - size : offset]
        if not size or offset > len(data) or zlib.crc32(payload) != checksum:
            return
        yield payload


def _read_records(path: Path) -> Iterator[tuple[_Record, _Entry]]:
    payloads = _split_frames(path.read_bytes())
    try:
        if header := next(payloads, None):
            version = msgspec.msgpack.decode(header, type=_SegmentHeader).format_version
            if not 1 <= version <= LOG_FORMAT_VERSION:
                raise ConfigError(f"{path} has format_version={version}; this program reads {LOG_FORMAT_VERSION}")
        for payload in payloads:
            record = msgspec.msgpack.decode(payload, type=_Record)
            yield record, msgspec.msgpack.decode(record.entry, type=_Entry)
    except msgspec.DecodeError as error:
        raise ConfigError(f"{path} is not a round log: {error}") from None


def _list_segments(directory: Path) -> list[Path]:
    return sorted(directory.glob("log/[0-9]*.log"))


def read_replica(directory: Path) -> Replica:
    replica = Replica(directory)
    # The last saved round: at present, and when each model was the current one.
    saved_round_id, saved_round_ids = 0, dict[bytes, int]()
    for path in _list_segments(directory):
        for record, entry in _read_records(path):
            replica.commit_index = max(replica.commit_index, record.commit_index)
            replica.entry_checksums[entry.index] = zlib.crc32(memoryview(record.entry))
            body = entry.body
            if body.type in ("RoundSaved", "RoundAbandoned"):
                replica.last_round_id = max(replica.last_round_id, body.round_id)
            if body.type == "RoundSaved":
                save = SavedRound(body.round_id, tuple(body.participant_ids), body.aggregate_digest, body.model_digest)
                replica.saves[save] = entry.index
                if body.is_last:
                    replica.final_round_ids.add(body.round_id)
                saved_round_id = saved_round_ids[body.model_digest] = body.round_id
            elif body.type == "JobChanged":
                earlier_round_id = saved_round_ids.setdefault(body.model_digest, saved_round_id)
                if replica.lost_round_bounds and earlier_round_id < saved_round_id < replica.lost_round_bounds[-1][1]:
                    # The recovery has returned to an earlier model, because the later ones had lost a blob.
                    replica.lost_round_bounds.append((earlier_round_id, saved_round_id + 1))
            elif body.type == "AggregatesPruned":
                replica.pruned_round_id = max(replica.pruned_round_id, body.checkpoint_round_id)
            elif body.type == "LogRecovered" and body.is_forced:
                replica.reissued_round_ids.add(body.round_id_floor)
                replica.lost_round_bounds.append((saved_round_id, body.round_id_floor))
    return replica


def read_released_index(directory: Path) -> int:
    """Return the entry before which a prune may have deleted blobs, also one that the log's files do not have yet.

    A replica records that in `progress` before it deletes. Without that file, the bound is the last checkpoint in
    `blobs/`, since a prune keeps its own. A blob that the log does not name may be a later checkpoint.
    """
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        for payload in _split_frames((directory / "progress").read_bytes()):
            progress = msgspec.msgpack.decode(payload, type=_Progress)
            return max(progress.pruned_index, progress.checkpoint.index)
    indexes: dict[str, int] = {}
    for path in _list_segments(directory):
        for _, entry in _read_records(path):
            indexes |= {entry.body.aggregate_digest.hex(): 0, entry.body.model_digest.hex(): entry.index}
    return max((indexes.get(path.name, sys.maxsize) for path in directory.glob("blobs/*/*")), default=0)


def parse_aggregate(data: bytes) -> NDArray[np.signedinteger[Any]] | None:
    """Return the values, or None if `data` is not an aggregate of the known format."""
    if len(data) < AGGREGATE_HEADER.size:
        return None
    magic, version, width = AGGREGATE_HEADER.unpack_from(data)
    if magic != b"PSAG" or version not in (1, 2) or not 1 <= width <= 8:
        return None
    try:
        if version == 1:
            return np.frombuffer(data, f"<i{width}", offset=AGGREGATE_HEADER.size)
        planes = np.frombuffer(zlib.decompress(data[COMPRESSED_VALUES_OFFSET:]), np.uint8).reshape(width, -1)
    except (TypeError, ValueError, zlib.error):
        return None
    zigzag_codes = np.zeros(planes.shape[1], np.int64)
    for index, plane in enumerate(planes):
        zigzag_codes |= plane.astype(np.int64) << 8 * index
    return (zigzag_codes >> 1) ^ -(zigzag_codes & 1)
