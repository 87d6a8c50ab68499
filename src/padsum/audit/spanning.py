"""The rank condition on a spanning group (docs/protocol.md), computed independently of padsum.masking."""

from collections.abc import Iterable, Sequence

import numpy as np


def is_spanning_group(skipped_points_by_sender: Iterable[Sequence[int]], skip_limit: int, prime: int) -> bool:
    """Return whether the polynomials of degree below `skip_limit` that vanish on one sender's points span them all."""
    rows = []
    for points in skipped_points_by_sender:
        if not points:
            return True
        coefficients = np.ones(1, np.int64)
        for point in points:
            coefficients = np.convolve(coefficients, [-point, 1]) % prime
        dimension = skip_limit - len(points)
        rows += [np.pad(coefficients, (shift, dimension - 1 - shift)) for shift in range(dimension)]
    matrix = np.array(rows, np.int64).reshape(len(rows), skip_limit)
    for column in range(skip_limit):
        if not len(indexes := np.flatnonzero(matrix[:, column])):
            return False
        pivot_row = matrix[indexes[0]]
        matrix = (matrix * pivot_row[column] - np.outer(matrix[:, column], pivot_row)) % prime
    return True
