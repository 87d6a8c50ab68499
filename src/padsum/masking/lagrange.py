"""Lagrange interpolation matrices over a prime field."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from padsum.masking.field import Field, Floats


@lru_cache(maxsize=64)
def _build_inverse_table(prime: int, size: int) -> Floats:
    """Return the inverse of each d with |d| < `size` at index d (negative indexes too), and 1 at index 0."""
    inverses = [pow(difference, -1, prime) for difference in range(1, size)]
    return np.array([1, *inverses, *(prime - inverse for inverse in reversed(inverses))], np.float64)


def _multiply_rows(factors: Floats, field: Field) -> Floats:
    """Return the product of the rows, elementwise, by halving their number in each step."""
    while len(factors) > 1:
        half = len(factors) // 2
        products = field.reduce_floats(factors[:half] * factors[half : 2 * half])
        factors = np.concatenate([products, factors[2 * half :]])
    return factors.reshape(-1)


def build_lagrange_matrix(field: Field, source_points: Sequence[int], target_points: Sequence[int]) -> Floats:
    """Return the matrix from a polynomial's values at `source_points` to its values at `target_points`.

    All points are distinct, small, non-negative integers below the prime. In barycentric form, entry (t, s) is
    prod_r (t - r) / (t - s) / prod_{r != s} (s - r).
    """
    sources, targets = np.array(source_points), np.array(target_points)
    size = min(field.prime, 2 ** int(max(sources.max(), targets.max())).bit_length())
    inverses = _build_inverse_table(field.prime, size)
    differences = targets - sources[:, None]
    source_weights = _multiply_rows(inverses[sources - sources[:, None]], field)
    target_weights = _multiply_rows(differences.astype(np.float64), field)
    matrix = field.reduce_floats(inverses[differences.T] * source_weights)
    matrix *= target_weights[:, None]
    return field.reduce_floats(matrix)
