"""Matrix products without rounding, so that a row's result cannot depend on its index or on the other rows.

BLAS adds a row's terms in an order that depends on the row's index, and a forged model can amplify the difference until
it decides the score. Here both factors are rounded to integers first. By the Cauchy-Schwarz inequality every partial
sum fits the significand, so all orders give the same bits. See journal/decisions/patient-independence.md.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

_MAX_ROW_NORM: Final = 1.05


class ExactProduct:
    """Multiplies rows of norm at most 1.05 by `matrix`, up to a factor `unit`.

    With float32, the factors keep 12 bits of their norms. `spare_bits` leaves room for exact sums of results.
    """

    def __init__(self, matrix: NDArray[np.float32], dtype: type[np.floating], spare_bits: int = 0) -> None:
        bit_count = np.finfo(dtype).nmant + 1 - spare_bits
        rounding_norm = math.sqrt(len(matrix)) / 2
        max_integer_norm = 2 ** (bit_count / 2) - rounding_norm - 1
        column_norm = math.sqrt(np.square(matrix, dtype=np.float64, order="C").sum(axis=0).max())
        self._row_scale = dtype(max_integer_norm / _MAX_ROW_NORM)
        matrix_scale = dtype(max_integer_norm / max(column_norm, 1e-20))
        self._matrix = np.rint(matrix * matrix_scale)
        self.unit = 1 / (float(self._row_scale) * float(matrix_scale))

    def multiply_rows(self, rows: NDArray[np.float32]) -> NDArray[np.floating]:
        """Return integers that equal `rows @ matrix / unit`, within the rounding of the factors."""
        integers = rows * self._row_scale
        product: NDArray[np.floating] = np.rint(integers, out=integers) @ self._matrix
        return product
