"""Reads a replica's round log and aggregates, with decoders that share no code, and so no bug, with the writer."""

import contextlib
import hashlib
import struct
import sys
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from padsum.errors import ConfigError

UNNAMED_JOB_ID = ""  # Of all events and entries of releases up to 0.4.0.
LOG_FORMAT_VERSION = 4
FRAME_HEADER = struct.Struct(">II")  # payload size, CRC-32
AGGREGATE_HEADER = struct.Struct("<4sBBxx")  # magic, format version, bytes per value
COMPRESSED_VALUES_OFFSET = 62  # In format version 2, the length, the bound and the checksums come first.


class SavedRound(NamedTuple):
    round_id: int
    participant_ids: tuple[int, ...]
    aggregate_digest: bytes
    model_digest: bytes


class LostRounds(NamedTuple):
    """A forced recovery has given up the rounds with IDs strictly between their job's low ID and `high_id`."""

    low_ids: dict[str, int]
    default_low_id: int
    high_id: int

    def contains_round(self, job_id: str, round_id: int) -> bool:
        return self.low_ids.get(job_id, self.default_low_id) < round_id < self.high_id


class _Bitmap(msgspec.Struct):
    bitmap: bytes

    def __iter__(self) -> Iterator[int]:
        return iter(np.flatnonzero(np.unpackbits(np.frombuffer(self.bitmap, np.uint8), bitorder="little")).tolist())


class _JobSummary(msgspec.Struct):
    cohort_ids: tuple[int, ...] | _Bitmap | None = None


class _Body(msgspec.Struct):
    """The fields, of all entry types, that the checks need."""

    type: str
    job_id: str = UNNAMED_JOB_ID
    summary: _JobSummary | None = None
    round_id: int = 0
    participant_ids: tuple[int, ...] | _Bitmap = ()
    aggregate_digest: bytes = b""
    model_digest: bytes = b""
    checkpoint_round_id: int = 0
    round_id_floor: int = 0
    is_forced: bool = False
    is_last: bool = False
    replica_counts: tuple[int, ...] = ()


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
    released_indexes: dict[str, int] = {}


class _SegmentHeader(msgspec.Struct):
    format_version: int


@dataclass
class Replica:
    """`saves` includes the entries after `commit_index`, which the replica has stored but not seen committed."""

    directory: Path
    commit_index: int = 0
    entry_checksums: dict[int, int] = field(default_factory=dict)
    saves: dict[SavedRound, int] = field(default_factory=dict)  # -> entry index
    job_ids: dict[int, str] = field(default_factory=dict)  # By the ID of a saved round.
    final_round_ids: set[int] = field(default_factory=set)  # Each has finished its job.
    reissued_round_ids: set[int] = field(default_factory=set)
    lost_rounds: list[LostRounds] = field(default_factory=list)
    # By job ID: the last round that has ended, the last one whose aggregate a prune has released, and the cohort,
    # which is None for the whole roster. A job's rounds end in order, but one may close before the last is saved.
    last_round_ids: dict[str, int] = field(default_factory=dict)
    pruned_round_ids: dict[str, int] = field(default_factory=dict)
    cohorts: dict[str, frozenset[int] | None] = field(default_factory=dict)
    # By entry index: the numbers of replicas of which the later entries need a majority.
    replica_counts: dict[int, tuple[int, ...]] = field(default_factory=dict)
    # The segments that have records after a corrupt frame. Those were not read.
    damaged_segments: list[str] = field(default_factory=list)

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


def _is_damaged(data: bytes, is_last_segment: bool) -> bool:
    """A crash can tear only the last frame of the last segment. Each record has the key "commit_index" once."""
    remainder = data[sum(FRAME_HEADER.size + len(payload) for payload in _split_frames(data)) :]
    return remainder.count(b"commit_index") > 1 if is_last_segment else any(remainder)


def _read_records(path: Path, data: bytes) -> Iterator[tuple[_Record, _Entry]]:
    payloads = _split_frames(data)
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


def read_replica(
    directory: Path, last_index: int | None = None, read_segment: Callable[[Path], bytes] = Path.read_bytes
) -> Replica:
    """`last_index` is a backup's: the entries up to it are committed, and later ones are left by a failed run."""
    replica = Replica(directory, last_index or 0)
    # The last saved round: of each job at present, and of each model's job when that model was the current one.
    saved_round_ids, model_round_ids = dict[str, int](), {b"": 0}
    for path in (paths := _list_segments(directory)):
        data = read_segment(path)
        for record, entry in _read_records(path, data):
            if last_index is not None and entry.index > last_index:
                return replica
            replica.commit_index = max(replica.commit_index, record.commit_index)
            replica.entry_checksums[entry.index] = zlib.crc32(memoryview(record.entry))
            body, job_id = entry.body, entry.body.job_id
            if body.type in ("RoundSaved", "RoundAbandoned"):
                replica.last_round_ids[job_id] = max(replica.last_round_ids.get(job_id, 0), body.round_id)
            if body.summary is not None:
                cohort_ids = body.summary.cohort_ids
                replica.cohorts.setdefault(job_id, None if cohort_ids is None else frozenset(cohort_ids))
            if body.type == "RoundSaved":
                save = SavedRound(body.round_id, tuple(body.participant_ids), body.aggregate_digest, body.model_digest)
                replica.saves[save], replica.job_ids[body.round_id] = entry.index, job_id
                if body.is_last:
                    replica.final_round_ids.add(body.round_id)
                saved_round_ids[job_id] = model_round_ids[body.model_digest] = body.round_id
            elif body.type == "JobChanged":
                saved_id = saved_round_ids.get(job_id, 0)
                earlier_id = model_round_ids.setdefault(body.model_digest, saved_id)
                if earlier_id < saved_id < max(replica.reissued_round_ids, default=0):
                    # The recovery has returned to an earlier model, because the later ones had lost a blob.
                    replica.lost_rounds.append(LostRounds({job_id: earlier_id}, saved_id, saved_id + 1))
            elif body.type == "ReplicasChanged":
                replica.replica_counts[entry.index] = body.replica_counts
            elif body.type == "AggregatesPruned":
                pruned_id = replica.pruned_round_ids.get(job_id, 0)
                replica.pruned_round_ids[job_id] = max(pruned_id, body.checkpoint_round_id)
            elif body.type == "LogRecovered" and body.is_forced:
                replica.reissued_round_ids.add(body.round_id_floor)
                replica.lost_rounds.append(LostRounds(dict(saved_round_ids), 0, body.round_id_floor))
        if last_index is not None and last_index in replica.entry_checksums:
            break
        if _is_damaged(data, path == paths[-1]):
            replica.damaged_segments.append(path.name)
    return replica


def read_released_indexes(directory: Path) -> dict[str, int]:
    """Return, by job ID, the entry before which a prune may have deleted blobs, even one that the log's files lack.

    A replica records that in `progress` before it deletes. Without that file, the bound is the job's last checkpoint
    in `blobs/`, since a prune keeps its own. A blob that the log does not name may be a later checkpoint of any job.
    """
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        for payload in _split_frames((directory / "progress").read_bytes()):
            progress = msgspec.msgpack.decode(payload, type=_Progress)
            return progress.released_indexes or {UNNAMED_JOB_ID: max(progress.pruned_index, progress.checkpoint.index)}
    blob_names = {path.name for path in directory.glob("blobs/*/*")}
    unknown_names, indexes = set(blob_names), dict[str, int]()
    for path in _list_segments(directory):
        for _, entry in _read_records(path, path.read_bytes()):
            body = entry.body
            unknown_names -= {body.aggregate_digest.hex(), body.model_digest.hex()}
            indexes[body.job_id] = entry.index if body.model_digest.hex() in blob_names else indexes.get(body.job_id, 0)
    return dict.fromkeys(indexes, sys.maxsize) if unknown_names else indexes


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
