"""A Bloom filter of 64-bit fingerprints, which spares nearly all new ones the search of a history."""

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.uint64]
# For each fingerprint: the index of its word, and its bits in that word.
Locations = tuple[NDArray[np.int64], Words]

# A full filter then matches about one new fingerprint in 1,000.
BITS_PER_FINGERPRINT = 32

_TWO_BIT_MASKS = np.array([1 << index // 64 | 1 << index % 64 for index in range(4096)], np.uint64)


class BloomFilter:
    """A fingerprint's four bits lie in one word, so that a look-up costs one cache miss.

    Filters of equal `capacity` share their locations.
    """

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self._index_bits = (max(capacity * BITS_PER_FINGERPRINT // 64, 1) - 1).bit_length()
        self._words: Words = np.zeros(2**self._index_bits, np.uint64)

    def locate_bits(self, fingerprints: Words) -> Locations:
        """Use the high bits, which must be uniform."""
        values = (fingerprints >> 64 - 24 - self._index_bits).view(np.int64)
        return values >> 24, _TWO_BIT_MASKS.take(values & 4095) | _TWO_BIT_MASKS.take(values >> 12 & 4095)

    def set_bits(self, locations: Locations) -> None:
        np.bitwise_or.at(self._words, *locations)

    def match_bits(self, locations: Locations) -> NDArray[np.bool_]:
        indexes, masks = locations
        is_match: NDArray[np.bool_] = self._words.take(indexes) & masks == masks
        return is_match
