"""Continuous health tests of key material (journal/decisions/key-health-tests.md).

The repetition count and adaptive proportion tests are those of NIST SP 800-90B, section 4.4, on bytes of full entropy.
They miss a stuck bit and a source that replays good key, so there are also tests for bias and for repeated content.
"""

import math
import os
from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from padsum.clock import get_monotonic_time
from padsum.keys.bloom_filter import BloomFilter, Locations, Words

# The false alarm probability of one comparison is at most 2^-FALSE_ALARM_BITS.
FALSE_ALARM_BITS = 64
REPETITION_CUTOFF = 1 + FALSE_ALARM_BITS // 8
PROPORTION_WINDOW_BYTES = 512
PROPORTION_CUTOFF = 27
# In less key, one of the 64 bit positions of its words is constant too often by chance.
MIN_BIAS_TEST_BYTES = 8 * (FALSE_ALARM_BITS + 7)
SAMPLE_BYTES = 16
# A shorter overlap of two deliveries is too likely by chance.
MIN_OVERLAP_BYTES = 8
# The history holds the start of every key, and about this many further samples of each tested material.
HISTORY_SAMPLE_COUNT = 8
HISTORY_SEGMENT_LENGTH = 32_768
# The full segments that the history keeps at least, without and with a device.
MIN_SEGMENT_COUNT = 8
MIN_DEVICE_SEGMENT_COUNT = 128
MAX_RECORDED_BATCH_COUNT = 64
# A link whose key has failed is not used for this long, and is then tested again.
QUARANTINE_S = 60.0

Bytes = NDArray[np.uint8]
Indexes = NDArray[np.intp]
Mask = NDArray[np.bool_]


class HealthTests:
    """One instance tests all links of a hospital in both directions, so it also finds key that two of them share.

    `retention_s` is the longest lifetime of a device's key, or 0 without devices. No younger key is forgotten.
    """

    def __init__(self, retention_s: float = 0.0) -> None:
        self._multipliers = np.frombuffer(os.urandom(SAMPLE_BYTES), np.uint64) | np.uint64(1)
        self._has_device = retention_s > 0
        self._history = _FingerprintHistory(retention_s)
        # Fingerprints from `record_keys`, which enter the history together before the next test.
        self._recorded: list[Words] = []

    def find_failures(self, material: bytearray | memoryview, row_bytes: int, key_bytes: int) -> dict[int, str]:
        """Test each `row_bytes` of `material`, which are whole keys of `key_bytes`. Return the reasons by row index."""
        data = np.frombuffer(material, np.uint8)
        if not len(data):
            return {}
        rows = data.reshape(-1, row_bytes)
        pair_offsets = (data[1:] == data[:-1]).nonzero()[0]
        window_offsets, window_counts = _match_window_starts(rows)
        failures = _find_statistical_failures(rows, pair_offsets, window_counts)
        if len(failures) == len(rows):
            return failures
        repeated_rows = self._find_repeated_rows(data, row_bytes, key_bytes, pair_offsets, window_offsets)
        return dict.fromkeys(repeated_rows, f"repeated content test: {SAMPLE_BYTES} bytes occurred before") | failures

    def record_keys(self, material: memoryview, key_bytes: int) -> None:
        """Add the start of each key to the history, without a test."""
        if len(material):
            data = np.frombuffer(material, np.uint8)
            self._recorded.append(self._compute_fingerprints(data, np.arange(0, len(data), key_bytes)))
        if len(self._recorded) >= MAX_RECORDED_BATCH_COUNT:
            self._store_recorded_keys()

    def _store_recorded_keys(self) -> None:
        if self._recorded:
            self._history.add_fingerprints(np.concatenate(self._recorded))
            self._recorded.clear()

    def _compute_fingerprints(self, data: Bytes, offsets: Indexes) -> Words:
        words = _view_words(data)
        return self._combine_words(words[offsets], words[offsets + 8])

    def _combine_words(self, first_words: Words, second_words: Words) -> Words:
        fingerprints: Words = first_words * self._multipliers[0] + second_words * self._multipliers[1]
        return fingerprints

    def _find_repeated_rows(
        self, data: Bytes, row_bytes: int, key_bytes: int, pair_offsets: Indexes, window_offsets: Indexes
    ) -> Sequence[int]:
        """Compare samples with each other, and some of them with the history.

        Samples at `pair_offsets` follow the content, so they find a repeat at any shift. Those at `window_offsets`
        find a period that is too short to contain a pair.
        """
        stride_bytes = SAMPLE_BYTES if self._has_device and not self._history.is_full else key_bytes
        offsets = np.concatenate([np.arange(0, len(data), stride_bytes), pair_offsets, window_offsets])
        offsets.sort()
        is_kept = offsets % row_bytes <= row_bytes - SAMPLE_BYTES
        is_kept[1:] &= offsets[1:] != offsets[:-1]
        offsets = offsets[is_kept]
        fingerprints = self._compute_fingerprints(data, offsets)
        ordered = np.sort(fingerprints)
        duplicates = ordered[1:][ordered[1:] == ordered[:-1]]
        is_repeated = np.isin(fingerprints, duplicates) if len(duplicates) else np.zeros(len(offsets), np.bool_)
        # One byte in 256 starts a pair. Selection by fingerprint picks the same pairs when the content returns.
        threshold = 2**32 * 256 * HISTORY_SAMPLE_COUNT // row_bytes
        is_stored = (data[offsets] == data[offsets + 1]) & (fingerprints & np.uint64(2**32 - 1) < threshold)
        is_stored |= offsets % stride_bytes == 0
        self._store_recorded_keys()
        replayed_offsets = self._find_replayed_offsets(data) if self._has_device else []
        is_repeated[is_stored] |= self._history.add_fingerprints(fingerprints[is_stored])
        if self._has_device:
            self._store_end(data)
        return [offset // row_bytes for offset in offsets[is_repeated].tolist() + replayed_offsets]

    def _find_replayed_offsets(self, data: Bytes) -> list[int]:
        """A restored device may cut its key anew, so an earlier sample can be at any offset."""
        words = _view_words(data).copy()
        fingerprints = self._combine_words(words[:-8], words[8:])
        short_fingerprints = self._compute_short_fingerprints(data[: SAMPLE_BYTES - 1])
        return [
            offset
            for each in (fingerprints, short_fingerprints)
            for offset in self._history.match_fingerprints(each).nonzero()[0].tolist()
        ]

    def _store_end(self, data: Bytes) -> None:
        """A replay runs up to the end of the last delivery, so a short one holds little else."""
        end = self._compute_fingerprints(data, np.array([len(data) - SAMPLE_BYTES]))
        self._history.add_fingerprints(np.append(end, self._compute_short_fingerprints(data[-MIN_OVERLAP_BYTES:])))

    def _compute_short_fingerprints(self, data: Bytes) -> Words:
        """Return one fingerprint for each MIN_OVERLAP_BYTES of `data`, at every offset."""
        fingerprints: Words = _view_words(data) * self._multipliers[0]
        return fingerprints


def _view_words(data: Bytes) -> Words:
    """Return the 8 bytes at every offset."""
    return np.ndarray(len(data) - 7, np.uint64, data.data, strides=(1,))


class _FingerprintHistory:
    """Segments of fingerprints. They stay in memory, since they derive from pads."""

    def __init__(self, retention_s: float) -> None:
        self._retention_s = retention_s
        self._min_segment_count = MIN_DEVICE_SEGMENT_COUNT if retention_s else MIN_SEGMENT_COUNT
        # Sorted, and with the time of each one's last fingerprint.
        self._full_segments: deque[tuple[Words, float]] = deque()
        # The next segment, unsorted.
        self._recent_bytes = bytearray()
        # The last filter covers that and the latest `_filtered_count` full segments, and the other the rest.
        self._filters = deque([BloomFilter(self._min_segment_count * HISTORY_SEGMENT_LENGTH)], maxlen=2)
        self._filtered_count = 0

    @property
    def is_full(self) -> bool:
        """Whether further segments would add to the memory, because none of the latest ones may be dropped yet."""
        segments, count = self._full_segments, self._min_segment_count
        return len(segments) >= count and segments[-count][1] > get_monotonic_time() - self._retention_s

    def match_fingerprints(self, fingerprints: Words) -> Mask:
        """Return which fingerprints are present."""
        return self._search_segments(fingerprints, self._filters[-1].locate_bits(fingerprints))

    def add_fingerprints(self, fingerprints: Words) -> Mask:
        """Return which fingerprints were present. Those are kept for as long as new ones."""
        locations = self._filters[-1].locate_bits(fingerprints)
        is_present = self._search_segments(fingerprints, locations)
        self._filters[-1].set_bits(locations)
        self._recent_bytes += fingerprints.tobytes()
        if len(self._recent_bytes) >= HISTORY_SEGMENT_LENGTH * fingerprints.itemsize:
            self._close_segment()
        return is_present

    def _search_segments(self, fingerprints: Words, locations: Locations) -> Mask:
        is_present = self._filters[0].match_bits(locations)
        if len(self._filters) > 1:
            is_present |= self._filters[1].match_bits(locations)
        if len(candidates := fingerprints[is_present]):
            recent = np.frombuffer(self._recent_bytes, np.uint64)
            is_found = np.isin(candidates, recent[np.isin(recent, candidates, kind="sort")], kind="sort")
            for segment, _ in self._full_segments:
                is_found |= segment.take(segment.searchsorted(candidates), mode="clip") == candidates
            is_present[is_present.nonzero()] = is_found
        return is_present

    def _close_segment(self) -> None:
        segments, now = self._full_segments, get_monotonic_time()
        segments.append((np.sort(np.frombuffer(self._recent_bytes, np.uint64)), now))
        self._recent_bytes = bytearray()
        while len(segments) > self._min_segment_count and segments[0][1] <= now - self._retention_s:
            segments.popleft()
        self._filtered_count += 1
        if self._filtered_count >= len(segments):
            self._filters.append(BloomFilter(self._filters[-1].capacity))
            self._filtered_count = 0


def find_pad_failure(material: memoryview) -> str | None:
    """Test key that was joined from deliveries, which may each have been too short to show a stuck bit or a bias."""
    data = np.frombuffer(material, np.uint8)
    pair_offsets, rows = (data[1:] == data[:-1]).nonzero()[0], data[None]
    return _find_statistical_failures(rows, pair_offsets, _match_window_starts(rows)[1]).get(0)


def _find_statistical_failures(rows: Bytes, pair_offsets: Indexes, window_counts: Indexes) -> dict[int, str]:
    row_bytes = rows.shape[1]
    failures: dict[int, str] = {}
    for row_indexes, reason in (
        (_find_runs(pair_offsets, row_bytes), f"repetition count test: {REPETITION_CUTOFF} equal bytes in a row"),
        (
            (window_counts >= PROPORTION_CUTOFF).nonzero()[0],
            f"adaptive proportion test: one value {PROPORTION_CUTOFF} times in {PROPORTION_WINDOW_BYTES} bytes",
        ),
        (_find_biased_rows(rows), "bias test: a bit is stuck, or the share of set bits is far from one half"),
    ):
        failures = dict.fromkeys(row_indexes.tolist(), reason) | failures
    return failures


def _find_runs(pair_offsets: Indexes, row_bytes: int) -> Indexes:
    """Return the rows that contain REPETITION_CUTOFF equal bytes in a row."""
    span = REPETITION_CUTOFF - 2
    starts: Indexes = pair_offsets[:-span][pair_offsets[span:] - pair_offsets[:-span] == span]
    if not len(starts):
        return starts
    return np.flatnonzero(np.bincount(starts[starts % row_bytes <= row_bytes - REPETITION_CUTOFF] // row_bytes))


def _match_window_starts(rows: Bytes) -> tuple[Indexes, Indexes]:
    """Return the offsets of the bytes that equal the first byte of their window, and each row's highest count."""
    row_count, row_bytes = rows.shape
    window_count = -(-row_bytes // PROPORTION_WINDOW_BYTES)
    full_bytes = row_bytes - row_bytes % PROPORTION_WINDOW_BYTES
    windows = rows[:, :full_bytes].reshape(row_count, -1, PROPORTION_WINDOW_BYTES)
    is_match = np.empty(rows.shape, np.bool_)
    np.equal(windows, windows[:, :, :1], out=is_match[:, :full_bytes].reshape(windows.shape))
    np.equal(rows[:, full_bytes:], rows[:, full_bytes : full_bytes + 1], out=is_match[:, full_bytes:])
    offsets = is_match.ravel().nonzero()[0]
    row_indexes, columns = np.divmod(offsets, row_bytes)
    counts = np.bincount(row_indexes * window_count + columns // PROPORTION_WINDOW_BYTES)
    return offsets, counts.reshape(row_count, window_count).max(axis=1)


def _find_biased_rows(rows: Bytes) -> Indexes:
    word_count = rows.shape[1] // 8
    words = rows[:, : 8 * word_count].view(np.uint64)
    # Hoeffding's inequality for 64 * word_count fair bits.
    max_deviation = math.sqrt(32 * word_count * (FALSE_ALARM_BITS + 1) * math.log(2))
    is_biased: Mask = np.abs(np.bitwise_count(words).sum(axis=1, dtype=np.int64) - 32 * word_count) > max_deviation
    # One of the 64 bit positions is constant with probability 2^(7 - word_count).
    if rows.shape[1] >= MIN_BIAS_TEST_BYTES:
        is_biased |= (np.bitwise_and.reduce(words, axis=1) | ~np.bitwise_or.reduce(words, axis=1)) != 0
    return is_biased.nonzero()[0]
