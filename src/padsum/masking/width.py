"""The width that spends the least key on a sum with a given distribution. See journal/decisions/narrow-field.md.

A distribution is described by its *magnitudes*: for each of WRAP_CAPACITIES, the magnitude that only as many values
exceed as that capacity corrects reliably.
"""

import math
from functools import lru_cache
from statistics import NormalDist
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.masking.checksum import CHECK_FIELD
from padsum.masking.field import BLOCK_ELEMENTS, compute_magnitude, find_next_prime
from padsum.masking.segments import MIN_PRIME
from padsum.masking.syndromes import MAX_WRAP_CAPACITY, count_blocks
from padsum.masking.task import IntegerVector, Task, Width

Magnitudes: TypeAlias = NDArray[np.float64]

WRAP_CAPACITIES = (6, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40, 48, MAX_WRAP_CAPACITY)
# The probability that some block has too many wraps, if the sum has exactly the expected distribution.
OVERFLOW_PROBABILITY = 1e-3
# The ratio of a leader's predicted magnitudes to the true ones, while the distribution is constant.
STEADY_MARGIN = 1.06


@lru_cache(maxsize=16)
def _count_tolerated_wraps(length: int) -> NDArray[np.float64]:
    """Return for each capacity the largest expected wrap count of a whole sum. A block's count is Poisson."""
    block_count, counts = count_blocks(length), np.array(WRAP_CAPACITIES) + 1.0
    log_factorials = np.array([math.lgamma(count + 1) for count in counts])
    lower, upper = np.zeros(len(counts)), counts
    for _ in range(30):
        means = (lower + upper) / 2
        # A geometric series bounds the tail.
        tails = np.exp(counts * np.log(means) - means - log_factorials) / (1 - means / (counts + 1))
        is_tolerated = tails * block_count <= OVERFLOW_PROBABILITY
        lower, upper = np.where(is_tolerated, means, lower), np.where(is_tolerated, upper, means)
    return np.minimum(lower * block_count, length / 2)


def measure_magnitudes(total: IntegerVector) -> Magnitudes:
    """Return the magnitudes of a sum. An integer m stands for the interval up to m + 1/2."""
    bin_count = min(compute_magnitude(total), CHECK_FIELD.prime) + 1
    histogram = np.zeros(bin_count, np.int64)
    for start in range(0, len(total), BLOCK_ELEMENTS):
        magnitudes = np.abs(total[start : start + BLOCK_ELEMENTS], dtype=np.int64)
        histogram += np.bincount(np.minimum(magnitudes, bin_count - 1, out=magnitudes), minlength=bin_count)
    tolerated_counts = _count_tolerated_wraps(len(total))
    cumulative_counts = histogram.cumsum()
    bins = np.searchsorted(cumulative_counts, len(total) - tolerated_counts)
    fractions = (cumulative_counts[bins] - (len(total) - tolerated_counts)) / histogram[bins]
    result: Magnitudes = np.maximum(bins + 0.5 - fractions, 0.5)
    return result


def narrow_for_magnitudes(
    task: Task, magnitudes: Magnitudes, max_abs_sum: float = math.inf, min_prime: int = 0
) -> Task:
    """Return `task` with the lowest-cost width, or without one if a field that holds `max_abs_sum` costs no more."""
    syndrome_bits = 2 * math.log2(CHECK_FIELD.prime) * count_blocks(task.length) / task.length
    candidates = []
    for wrap_capacity, magnitude in zip(WRAP_CAPACITIES, magnitudes.tolist(), strict=True):
        prime = find_next_prime(max(math.ceil(min(2 * magnitude, CHECK_FIELD.prime)), min_prime, MIN_PRIME))
        candidates.append((math.log2(prime) + wrap_capacity * syndrome_bits, prime, wrap_capacity))
    bits_per_value, prime, wrap_capacity = min(candidates)
    if bits_per_value >= math.log2(min(2 * max_abs_sum + 1, CHECK_FIELD.prime)):
        return task.widen()
    return replace(task, width=Width(prime, wrap_capacity))


def compute_normal_magnitudes(length: int, deviation: float) -> Magnitudes:
    fractions = _count_tolerated_wraps(length) / length
    return np.array([-deviation * NormalDist().inv_cdf(fraction / 2) for fraction in fractions.tolist()])


def narrow_for_deviation(task: Task, deviation: float) -> Task:
    """Return `task` with the width at which a leader settles for normal sums of this standard deviation."""
    return narrow_for_magnitudes(task, compute_normal_magnitudes(task.length, STEADY_MARGIN * deviation))
