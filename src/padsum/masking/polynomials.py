"""Evaluation and interpolation matrices over a prime field."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from padsum.masking.field import Field, Floats, Symbols, compute_magnitude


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


def _invert_differences(field: Field, differences: Symbols) -> Floats:
    size = min(field.prime, 2 ** compute_magnitude(differences).bit_length())
    inverses: Floats = _build_inverse_table(field.prime, size)[differences]
    return inverses


def _compute_barycentric_weights(field: Field, points: Symbols) -> Floats:
    """Return 1 / prod_{r != s} (s - r) for each point s."""
    return _multiply_rows(_invert_differences(field, points - points[:, None]), field)


def build_lagrange_matrix(field: Field, source_points: Sequence[int], target_points: Sequence[int]) -> Floats:
    """Return the matrix from a polynomial's values at `source_points` to its values at `target_points`.

    All points are distinct, small, non-negative integers below the prime. In barycentric form, entry (t, s) is
    prod_r (t - r) / (t - s) / prod_{r != s} (s - r).
    """
    sources, targets = np.array(source_points), np.array(target_points)
    differences = targets - sources[:, None]
    source_weights = _compute_barycentric_weights(field, sources)
    target_weights = _multiply_rows(differences.astype(np.float64), field)
    matrix = field.reduce_floats(_invert_differences(field, differences.T) * source_weights)
    matrix *= target_weights[:, None]
    return field.reduce_floats(matrix)


def build_lagrange_rows(field: Field, source_points: Symbols, target_points: Symbols) -> Floats:
    """Return in row i the weights from the values at the row `source_points[i]` to the value at `target_points[i]`."""
    sources = source_points.T[:, :, None]
    differences = source_points - sources
    numerators = np.where(differences == 0, 1, target_points[:, None] - sources)
    factors = field.reduce_floats(numerators * _invert_differences(field, differences))
    return _multiply_rows(factors, field).reshape(source_points.shape)


def build_power_matrix(field: Field, points: Sequence[int], power_count: int) -> Floats:
    """Return the matrix whose entry (k, j) is points[j] ** k, by doubling the number of rows in each step."""
    powers = np.ones((1, len(points)))
    factors: Floats = np.array(points, np.float64)
    while len(powers) < power_count:
        powers = np.concatenate([powers, field.reduce_floats(powers[: power_count - len(powers)] * factors)])
        factors = field.reduce_floats(factors * factors)
    return powers


def build_coefficient_matrix(field: Field, points: Sequence[int], coefficient_count: int) -> Floats:
    """Return the matrix from a polynomial's values at `points` to its highest coefficients, lowest first.

    With V the product of (z - point), column j has the coefficients of V / (z - points[j]) / V'(points[j]).
    """
    prime, sources = field.prime, np.array(points)
    vanishing = np.zeros(coefficient_count, np.int64)  # The highest coefficients of V, highest first.
    vanishing[0] = 1
    for point in points:
        vanishing[1:] = (vanishing[1:] - point * vanishing[:-1]) % prime
    weights = _compute_barycentric_weights(field, sources).astype(np.int64)
    rows = [weights]
    for coefficient in vanishing[1:]:
        rows.append((rows[-1] * sources + coefficient * weights) % prime)
    return np.array(rows[::-1], np.float64)
