"""The linear hash behind the checksums of a sum and the tags of pads, uploads and responses."""

import hashlib
import math
from itertools import product

import numpy as np

from padsum.masking.field import Field, Symbols
from padsum.masking.task import IntegerVector

_MIN_MATRIX_WIDTH = 128
_BLOCK_BYTES = 2**18


def derive_nonzero_symbols(field: Field, seed: bytes, row_count: int, column_count: int) -> Symbols:
    """Return a public pseudorandom matrix. Its first rows do not depend on `row_count`."""
    words = np.frombuffer(hashlib.shake_128(seed).digest(4 * row_count * column_count), "<u4")
    symbols: Symbols = (words % (field.prime - 1) + 1).astype(np.int64)
    return symbols.reshape(row_count, column_count)


class LinearHash:
    """Maps `input_length` integers, laid out as a matrix X, to `output_length` symbols u_k . X . v_k.

    u_k and v_k are nonzero and derive from `seed`. An error that is independent of the seed leaves one symbol unchanged
    with probability at most 2 / (prime - 1), and an error in a single input never does. It detects faults, not forgery.
    """

    def __init__(self, field: Field, input_length: int, output_length: int, seed: bytes) -> None:
        self._field = field
        self._width = min(input_length, max(math.isqrt(input_length), _MIN_MATRIX_WIDTH))
        weights = derive_nonzero_symbols(field, seed, self._width + -(-input_length // self._width), output_length)
        self._column_weights = weights[: self._width].astype(field.float_dtype)
        self._row_weights = weights[self._width :]

    def hash_rows(self, rows: IntegerVector) -> Symbols:
        """Return the hash of each row of a matrix."""
        field, width, output_length = self._field, self._width, self._row_weights.shape[1]
        height, weights = len(self._row_weights), self._column_weights
        is_exact = field.is_product_exact(width)
        line_count = max(1, _BLOCK_BYTES // (weights.itemsize * width))
        # A block is some whole rows, or some lines of one row's matrix.
        row_step, line_step = max(1, min(line_count // height, len(rows))), min(line_count, height)
        buffer = np.empty((row_step, line_step * width), field.float_dtype)
        products = np.empty((len(rows), height, output_length), field.float_dtype)
        for first_row, first_line in product(range(0, len(rows), row_step), range(0, height, line_step)):
            target = products[first_row : first_row + row_step, first_line : first_line + line_step]
            values = rows[first_row : first_row + row_step, first_line * width : (first_line + line_step) * width]
            block = buffer[: len(target), : target.shape[1] * width]
            block[:, : values.shape[1]], block[:, values.shape[1] :] = values, 0
            lines = block.reshape(-1, width)
            target[:] = (lines @ weights if is_exact else field.multiply_matrices(lines, weights)).reshape(target.shape)
        buffer.fill(0)
        return field.reduce(np.einsum("rhk,hk->rk", field.reduce_floats(products).astype(np.int64), self._row_weights))
