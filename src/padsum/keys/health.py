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
from padsum.keys.sorted_runs import SortedRuns, search_sorted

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
# The offsets in a sample at which a word of 8 bytes starts.
_WORD_OFFSETS = np.arange(SAMPLE_BYTES - 7)
# The history holds the start of every key, and about this many further samples of each tested material.
HISTORY_SAMPLE_COUNT = 8
# The history keeps at least MIN_SEGMENT_COUNT full segments. Their lengths, without and with a device.
MIN_SEGMENT_COUNT = 8
SEGMENT_LENGTH = 2**15
DEVICE_SEGMENT_LENGTH = 2**19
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
        # The samples from `record_keys`, which enter the history together before the next test.
        self._recorded: list[tuple[Words, Words]] = []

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
            self._recorded.append(self._compute_samples(data, np.arange(0, len(data), key_bytes)))
        if len(self._recorded) >= MAX_RECORDED_BATCH_COUNT:
            self._store_recorded_keys()

    def _store_recorded_keys(self) -> None:
        if self._recorded:
            self._history.add_fingerprints(*map(np.concatenate, zip(*self._recorded, strict=True)))
            self._recorded.clear()

    def _compute_samples(self, data: Bytes, offsets: Indexes) -> tuple[Words, Words]:
        fingerprints = self._compute_fingerprints(data, offsets)
        return fingerprints, self._compute_filter_keys(data, offsets, fingerprints)

    def _compute_fingerprints(self, data: Bytes, offsets: Indexes) -> Words:
        words = _view_words(data)
        fingerprints: Words = words[offsets] * self._multipliers[0] + words[offsets + 8] * self._multipliers[1]
        return fingerprints

    def _compute_filter_keys(self, data: Bytes, offsets: Indexes, fingerprints: Words) -> Words:
        """With a device, the filter knows a sample by its *anchor*: the one of its words with the lowest rank."""
        if not self._has_device:
            return fingerprints
        ranks = _view_ranks(data)[offsets[:, None] + _WORD_OFFSETS]
        return self._hash_words(_view_words(data)[offsets + ranks.argmin(axis=1)])

    def _hash_words(self, words: Words) -> Words:
        hashes: Words = words * self._multipliers[0]
        return hashes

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
        stored = fingerprints[is_stored]
        filter_keys = self._compute_filter_keys(data, offsets[is_stored], stored)
        is_repeated[is_stored] |= self._history.add_fingerprints(stored, filter_keys)
        if self._has_device:
            self._store_end(data)
        return [offset // row_bytes for offset in offsets[is_repeated].tolist() + replayed_offsets]

    def _find_replayed_offsets(self, data: Bytes) -> list[int]:
        """A restored device may cut its key anew, so an earlier sample can be at any offset.

        Overlapping samples share their anchor, so the filter is asked about only a fifth of the offsets.
        """
        anchors = _find_anchors(data)
        anchors = anchors[self._history.match_filter(self._hash_words(_view_words(data)[anchors]))]
        offsets = (anchors[:, None] - _WORD_OFFSETS).ravel().clip(0, len(data) - SAMPLE_BYTES)
        short_fingerprints = self._hash_words(_view_words(data[: SAMPLE_BYTES - 1]))
        short_offsets = self._history.match_filter(short_fingerprints).nonzero()[0]
        fingerprints = np.concatenate([self._compute_fingerprints(data, offsets), short_fingerprints[short_offsets]])
        return list(np.concatenate([offsets, short_offsets])[self._history.search_segments(fingerprints)].tolist())

    def _store_end(self, data: Bytes) -> None:
        """A replay runs up to the end of the last delivery, so a short one holds little else."""
        short_fingerprint = self._hash_words(_view_words(data[-MIN_OVERLAP_BYTES:]))
        self._recorded += [self._compute_samples(data, np.array([len(data) - SAMPLE_BYTES])), (short_fingerprint,) * 2]


def _view_ranks(data: Bytes) -> NDArray[np.uint16]:
    """Return the rank of the word at every offset, which is its first two bytes."""
    return np.ndarray(len(data) - 7, np.uint16, data.data, strides=(1,))


def _find_anchors(data: Bytes) -> Indexes:
    """Return the offsets of the words that have the lowest rank in some SAMPLE_BYTES of `data`."""
    ranks = _view_ranks(data).copy()
    padding = np.zeros(len(_WORD_OFFSETS) - 1, np.uint16)
    minima = np.concatenate([padding, _reduce_windows(np.minimum, ranks), padding])
    anchors: Indexes = (_reduce_windows(np.maximum, minima) == ranks).nonzero()[0]
    return anchors


def _reduce_windows(operation: np.ufunc, values: NDArray[np.uint16]) -> NDArray[np.uint16]:
    """Reduce each 9 consecutive values, one per word of a sample, as three groups of three."""
    for step in (1, 3):
        values = operation(operation(values[: -2 * step], values[step:-step]), values[2 * step :])
    return values


def _view_words(data: Bytes) -> Words:
    """Return the 8 bytes at every offset."""
    return np.ndarray(len(data) - 7, np.uint64, data.data, strides=(1,))


class _FingerprintHistory:
    """Segments of fingerprints. They stay in memory, since they derive from pads.

    Each fingerprint has a key, under which the Bloom filters know it. Equal samples must have equal keys.
    """

    def __init__(self, retention_s: float) -> None:
        self._retention_s = retention_s
        self._segment_length = DEVICE_SEGMENT_LENGTH if retention_s else SEGMENT_LENGTH
        # Sorted, and with the time of each one's last fingerprint.
        self._full_segments: deque[tuple[Words, float]] = deque()
        self._last_segment = SortedRuns()
        # The last filter covers that and the latest `_filtered_count` full segments, and the other the rest.
        self._filters = deque([BloomFilter(MIN_SEGMENT_COUNT * self._segment_length)], maxlen=2)
        self._filtered_count = 0

    @property
    def is_full(self) -> bool:
        """Whether further segments would add to the memory, because none of the latest ones may be dropped yet."""
        segments, count = self._full_segments, MIN_SEGMENT_COUNT
        return len(segments) >= count and segments[-count][1] > get_monotonic_time() - self._retention_s

    def match_filter(self, filter_keys: Words) -> Mask:
        """Return True for the key of every present fingerprint, and for few others."""
        return self._match_locations(self._filters[-1].locate_bits(filter_keys))

    def search_segments(self, fingerprints: Words) -> Mask:
        """Return which fingerprints are present."""
        is_found = np.zeros(len(fingerprints), np.bool_)
        if len(fingerprints):
            for stored in (*self._last_segment.list_runs(), *(segment for segment, _ in self._full_segments)):
                is_found |= search_sorted(stored, fingerprints)
        return is_found

    def add_fingerprints(self, fingerprints: Words, filter_keys: Words) -> Mask:
        """Return which fingerprints were present. Those are kept for as long as new ones."""
        locations = self._filters[-1].locate_bits(filter_keys)
        is_present = self._match_locations(locations)
        if len(indexes := is_present.nonzero()[0]):
            is_present[indexes] = self.search_segments(fingerprints[indexes])
        self._filters[-1].set_bits(locations)
        self._last_segment.add_fingerprints(fingerprints)
        if self._last_segment.count >= self._segment_length:
            self._close_segment()
        return is_present

    def _match_locations(self, locations: Locations) -> Mask:
        is_match = self._filters[0].match_bits(locations)
        if len(self._filters) > 1:
            is_match |= self._filters[1].match_bits(locations)
        return is_match

    def _close_segment(self) -> None:
        segments, now = self._full_segments, get_monotonic_time()
        segments.append((np.sort(np.concatenate(self._last_segment.list_runs())), now))
        self._last_segment = SortedRuns()
        while len(segments) > MIN_SEGMENT_COUNT and segments[0][1] <= now - self._retention_s:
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
