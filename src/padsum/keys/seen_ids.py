"""A durable, bounded record of the key IDs that a hospital has received from standard-only devices.

Some devices deliver a key more than once. The record holds a 64-bit fingerprint per ID, so a collision can refuse a
new key but never admit a repeated one.
"""

import asyncio
import hashlib
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.errors import PadsumError
from padsum.keys.bloom_filter import BloomFilter
from padsum.keys.sorted_runs import search_sorted
from padsum.keys.wire import split_key_ids
from padsum.storage import (
    append_durably,
    create_directory,
    list_directory,
    path_exists,
    remove_temporary_files,
    write_durably,
)
from padsum.tasks import wait_for_event

# Version 2 appends fingerprints in the order of their arrival. Version 1 kept them sorted, and is only read.
FILE_HEADER = b"padsum seen key IDs, version 2\n"
VERSION_1_HEADER = b"padsum seen key IDs, version 1\n"
SEGMENT_ID_COUNT = 32_768
MAX_SEGMENT_COUNT = 128
# The IDs that arrive within this time, from all links, share one write. The longer time applies while none is urgent,
# because frequent fsyncs delay those of the rounds.
WRITE_INTERVAL_S = 0.1
MAX_WRITE_INTERVAL_S = 0.6


class SeenKeyIdsFullError(PadsumError):
    """The record cannot take more IDs without forgetting keys that are still alive."""


@dataclass
class _Segment:
    """The sorted fingerprints of one file. `modified_at` is on the clock of `get_monotonic_time`."""

    path: Path
    fingerprints: NDArray[np.uint64]
    modified_at: float
    is_appendable: bool = True


class SeenKeyIds:
    """Forgets the oldest segment only when the record is full and that segment is older than `retention_s`."""

    def __init__(
        self,
        directory: Path,
        retention_s: float,
        *,
        segment_id_count: int = SEGMENT_ID_COUNT,
        max_segment_count: int = MAX_SEGMENT_COUNT,
    ) -> None:
        self._directory = directory
        self._retention_s = retention_s
        self._segment_id_count = segment_id_count
        self._max_segment_count = max_segment_count
        self._queue: list[tuple[int, bytes, asyncio.Future[bool]]] = []
        self._write_task: asyncio.Task[None] | None = None
        self._has_urgent_ids = asyncio.Event()
        remove_temporary_files(directory)
        self._segments = _read_segments(directory)
        # It covers all segments, and `_filtered_count` fingerprints with those of evicted ones.
        self._filter: BloomFilter | None = None
        self._filtered_count = 0

    async def admit_keys(self, peer_id: int, key_ids: bytes, is_urgent: bool = True) -> bool:
        """Record the IDs durably, and return whether all were new. Raise OSError if the disk fails."""
        future: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._queue.append((peer_id, key_ids, future))
        if is_urgent:
            self._has_urgent_ids.set()
        if self._write_task is None or self._write_task.done():
            self._write_task = asyncio.create_task(self._write_queue())
        return await future

    async def _write_queue(self) -> None:
        while self._queue:
            batch, self._queue = self._queue, []
            self._has_urgent_ids.clear()
            try:
                results = await asyncio.to_thread(self._admit_batch, [item[:2] for item in batch])
            except Exception as error:
                for _, _, future in batch:
                    if not future.cancelled():
                        future.set_exception(error)
            else:
                for (_, _, future), are_new in zip(batch, results, strict=True):
                    if not future.cancelled():
                        future.set_result(are_new)
            await asyncio.sleep(WRITE_INTERVAL_S)
            await wait_for_event(self._has_urgent_ids, MAX_WRITE_INTERVAL_S - WRITE_INTERVAL_S)

    def _admit_batch(self, batch: Sequence[tuple[int, bytes]]) -> list[bool]:
        per_peer = [_compute_fingerprints(peer_id, key_ids) for peer_id, key_ids in batch]
        fingerprints, inverse, counts = np.unique(np.concatenate(per_peer), return_inverse=True, return_counts=True)
        bloom_filter = self._prepare_filter(len(fingerprints))
        is_seen = bloom_filter.match_bits(locations := bloom_filter.locate_bits(fingerprints))
        bloom_filter.set_bits(locations)
        if len(candidates := fingerprints[is_seen]):
            is_found = np.zeros(len(candidates), np.bool_)
            for segment in self._segments:
                is_found |= search_sorted(segment.fingerprints, candidates)
            is_seen[is_seen.nonzero()] = is_found
        self._append_fingerprints(fingerprints[~is_seen])
        if len(fingerprints) == len(inverse) and not is_seen.any():
            return [True] * len(batch)
        batch_indexes = np.repeat(np.arange(len(batch)), [len(each) for each in per_peer])
        repeated_indexes = set(batch_indexes[(is_seen | (counts > 1))[inverse]].tolist())
        return [index not in repeated_indexes for index in range(len(batch))]

    def _prepare_filter(self, added_count: int) -> BloomFilter:
        """Return the filter, rebuilt if it has no capacity for `added_count` further fingerprints."""
        if self._filter is None or self._filtered_count + added_count > self._filter.capacity:
            stored_count = sum(len(segment.fingerprints) for segment in self._segments)
            bloom_filter = BloomFilter(max(3 * (stored_count + added_count) // 2, self._segment_id_count))
            for segment in self._segments:
                bloom_filter.set_bits(bloom_filter.locate_bits(segment.fingerprints))
            self._filter, self._filtered_count = bloom_filter, stored_count
        self._filtered_count += added_count
        return self._filter

    def _append_fingerprints(self, fingerprints: NDArray[np.uint64]) -> None:
        while len(fingerprints):
            last = self._segments[-1] if self._segments else None
            if (
                last is not None
                and last.is_appendable
                and len(last.fingerprints) < self._segment_id_count
                and path_exists(last.path)
            ):
                free_count = self._segment_id_count - len(last.fingerprints)
                _extend_segment(last, fingerprints[:free_count])
            else:
                self._evict_if_full()
                # Created on first use, so that a hospital with a full disk still starts and reports the problem.
                create_directory(self._directory)
                free_count = self._segment_id_count
                path = self._directory / f"{0 if last is None else int(last.path.stem) + 1:012d}.ids"
                self._segments.append(_write_segment(path, fingerprints[:free_count].copy()))
            fingerprints = fingerprints[free_count:]

    def _evict_if_full(self) -> None:
        if len(self._segments) < self._max_segment_count:
            return
        if get_monotonic_time() - self._segments[0].modified_at < self._retention_s:
            raise SeenKeyIdsFullError(
                f"more than {self._segment_id_count * self._max_segment_count} key IDs arrived within "
                f"lifetime_s={self._retention_s}"
            )
        self._segments[0].path.unlink(missing_ok=True)
        del self._segments[0]


def _compute_fingerprints(peer_id: int, key_ids: bytes) -> NDArray[np.uint64]:
    """The link is part of the fingerprint, because two devices may number their keys alike."""
    prefix = peer_id.to_bytes(4)
    digests = [hashlib.blake2s(prefix + key_id, digest_size=8).digest() for key_id in split_key_ids(key_ids)]
    return np.frombuffer(b"".join(digests), "<u8")


def _write_segment(path: Path, fingerprints: NDArray[np.uint64]) -> _Segment:
    write_durably(path, FILE_HEADER + fingerprints.astype("<u8").tobytes())
    return _Segment(path, fingerprints, get_monotonic_time())


def _extend_segment(segment: _Segment, fingerprints: NDArray[np.uint64]) -> None:
    offset = len(FILE_HEADER) + segment.fingerprints.nbytes
    append_durably(segment.path, offset, fingerprints.astype("<u8").tobytes())
    segment.fingerprints = np.insert(
        segment.fingerprints, segment.fingerprints.searchsorted(fingerprints), fingerprints
    )
    segment.modified_at = get_monotonic_time()


def _read_segments(directory: Path) -> list[_Segment]:
    """Only wall times survive a reboot. A file that a wrong clock has dated ahead gets the age of the next one."""
    segments, age_s = [], 0.0
    for path in reversed(list_directory(directory, "*.ids")):
        if (own_age_s := time.time() - path.stat().st_mtime) >= 0:
            age_s = own_age_s
        segments.append(_read_segment(path, get_monotonic_time() - age_s))
    return segments[::-1]


def _read_segment(path: Path, modified_at: float) -> _Segment:
    data = path.read_bytes()
    header, body = data[: len(FILE_HEADER)], data[len(FILE_HEADER) :]
    if header not in (FILE_HEADER, VERSION_1_HEADER):
        raise PadsumError(f"{path} has the unknown format {header!r}; expected {FILE_HEADER!r}")
    # A crash can leave part of an appended fingerprint, whose key was never used.
    if len(body) < 8 or (len(body) % 8 and header == VERSION_1_HEADER):
        raise PadsumError(f"{path} is damaged: its size of {len(data)} bytes fits no list of fingerprints")
    fingerprints = np.sort(np.frombuffer(body, "<u8", len(body) // 8))
    return _Segment(path, fingerprints, modified_at, is_appendable=header == FILE_HEADER)
