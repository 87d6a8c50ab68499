"""Eigenpairs of a symmetric matrix, with the same bits on every machine.

LAPACK's results depend on the CPU, so they cannot enter a model version. This module uses only elementwise operations
that IEEE 754 rounds correctly, in a fixed order: Householder tridiagonalization, bisection and inverse iteration.
"""

import math
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

Floats: TypeAlias = NDArray[np.float64]

_BISECTION_STEP_COUNT: Final = 52
_INVERSE_ITERATION_COUNT: Final = 2
_MIN_PIVOT: Final = 1e-20  # For a matrix of Frobenius norm 1.


def sum_rows(rows: Floats) -> Floats:
    """Return the sum over the first axis. NumPy does not specify the order of its own reductions."""
    while (row_count := len(rows)) > 1:
        half = row_count // 2
        sums = rows[:half] + rows[half : 2 * half]
        if row_count % 2:
            sums[-1] += rows[-1]
        rows = sums
    return np.asarray(rows[0])


def compute_eigenpairs(matrix: Floats, min_value: float, max_count: int) -> tuple[Floats, Floats]:
    """Return up to `max_count` eigenvalues above `min_value`, descending, and their unit eigenvectors as columns.

    The eigenvectors are orthogonal unless two eigenvalues are equal, which noise in `matrix` prevents.
    """
    norm = math.sqrt(sum_rows(sum_rows(matrix * matrix)))
    if norm <= min_value:
        return np.zeros(0), np.zeros((len(matrix), 0))
    diagonal, subdiagonal, reflectors = _tridiagonalize(matrix / norm)
    values = _bisect_eigenvalues(diagonal, subdiagonal, min_value / norm, max_count)
    vectors = _iterate_eigenvectors(diagonal, subdiagonal, values)
    for reflector in reversed(reflectors):
        rows = vectors[-len(reflector) :]
        rows -= reflector[:, None] * sum_rows(reflector[:, None] * rows)
    return values * norm, vectors


def _tridiagonalize(matrix: Floats) -> tuple[Floats, Floats, list[Floats]]:
    """Each reflector v stands for the reflection I - v v^T of the last len(v) coordinates."""
    diagonal, subdiagonal, reflectors = [matrix[0, 0]], [], []
    while len(matrix) > 1:
        reflector, matrix = matrix[0, 1:].copy(), matrix[1:, 1:]
        norm = math.copysign(math.sqrt(sum_rows(reflector * reflector)), reflector[0])
        if abs(norm) > _MIN_PIVOT:
            reflector[0] += norm
            reflector /= math.sqrt(norm * reflector[0])
            product = sum_rows(reflector[:, None] * matrix)
            product -= sum_rows(product * reflector) / 2 * reflector
            matrix = matrix - reflector[:, None] * product
            matrix -= product[:, None] * reflector
            reflectors.append(reflector)
        diagonal.append(matrix[0, 0])
        subdiagonal.append(-norm)
    return np.array(diagonal), np.array(subdiagonal), reflectors


def _compute_pivots(diagonal: Floats, subdiagonal: Floats, shifts: Floats) -> Floats:
    """Return D (row, shift) of T - shift I = L D L^T. It has one positive entry per eigenvalue above the shift."""
    pivots = diagonal[:, None] - shifts
    for index, row in enumerate(pivots):
        if index:
            row -= subdiagonal[index - 1] * subdiagonal[index - 1] / pivots[index - 1]
        row += np.copysign(_MIN_PIVOT, row)
    return pivots


def _bisect_eigenvalues(diagonal: Floats, subdiagonal: Floats, min_value: float, max_count: int) -> Floats:
    def count_above(shifts: Floats) -> NDArray[np.intp]:
        return np.asarray(np.count_nonzero(_compute_pivots(diagonal, subdiagonal, shifts) > 0, axis=0))

    ranks = np.arange(min(int(count_above(np.array([min_value]))[0]), max_count))
    low, high = np.full(len(ranks), min_value), np.ones(len(ranks))
    for _ in range(_BISECTION_STEP_COUNT if len(ranks) else 0):
        middle = (low + high) / 2
        is_below = count_above(middle) > ranks
        low, high = np.where(is_below, middle, low), np.where(is_below, high, middle)
    return high


def _iterate_eigenvectors(diagonal: Floats, subdiagonal: Floats, values: Floats) -> Floats:
    pivots = _compute_pivots(diagonal, subdiagonal, values)
    multipliers = subdiagonal[:, None] / pivots[:-1]
    vectors: Floats = np.sqrt(np.arange(1.0, len(diagonal) + 1))[:, None] * np.ones(len(values))
    for _ in range(_INVERSE_ITERATION_COUNT):
        for index, row in enumerate(multipliers):
            vectors[index + 1] -= row * vectors[index]
        vectors /= pivots
        for index in reversed(range(len(multipliers))):
            vectors[index] -= multipliers[index] * vectors[index + 1]
        vectors /= np.sqrt(sum_rows(vectors * vectors))
    return vectors
