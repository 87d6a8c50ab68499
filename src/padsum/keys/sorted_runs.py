"""A growing set of 64-bit fingerprints, whose additions and searches both take logarithmic time."""

import numpy as np
from numpy.typing import NDArray

from padsum.keys.bloom_filter import Words

MAX_UNSORTED_BYTES = 2**14


def search_sorted(stored: Words, candidates: Words) -> NDArray[np.bool_]:
    """Return which `candidates` are in `stored`, which is sorted and not empty."""
    is_found: NDArray[np.bool_] = stored.take(stored.searchsorted(candidates), mode="clip") == candidates
    return is_found


class SortedRuns:
    """Each run is over twice as long as the next. The latest fingerprints are sorted only when a search needs them."""

    def __init__(self) -> None:
        self.count = 0
        self._runs: list[Words] = []
        self._unsorted = bytearray()

    def add_fingerprints(self, fingerprints: Words) -> None:
        self.count += len(fingerprints)
        self._unsorted += fingerprints.tobytes()
        if len(self._unsorted) > MAX_UNSORTED_BYTES:
            self._sort_latest()

    def list_runs(self) -> list[Words]:
        self._sort_latest()
        return self._runs

    def _sort_latest(self) -> None:
        if self._unsorted:
            parts, self._unsorted = [np.frombuffer(self._unsorted, np.uint64)], bytearray()
            while self._runs and len(self._runs[-1]) <= 2 * sum(map(len, parts)):
                parts.append(self._runs.pop())
            self._runs.append(run := np.concatenate(parts))
            run.sort()
