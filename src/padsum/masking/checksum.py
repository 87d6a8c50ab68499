"""Dense linear checksums that are summed, under the masks, together with the updates.

With the vector laid out as a matrix X, checksum k is u_k . X . v_k for pseudorandom nonzero u_k and v_k. An error
that is independent of the seed passes one checksum with probability about 2 / prime, and an error in a single
symbol never passes. The checksums detect faults; they do not authenticate.
"""

import hashlib
import math

import numpy as np

from padsum.masking.errors import ChecksumError
from padsum.masking.field import BLOCK_ELEMENTS, Field, Symbols

CHECKSUM_LENGTH = 5


def _compute_checksum(vector: Symbols, field: Field, seed: bytes) -> Symbols:
    side = math.isqrt(len(vector)) + 1
    stream = hashlib.shake_128(b"padsum checksum 1" + seed).digest(2 * CHECKSUM_LENGTH * side * 4)
    coefficients = (np.frombuffer(stream, "<u4") % (field.prime - 1) + 1).astype(np.float64)
    row_weights, column_weights = coefficients.reshape(2, CHECKSUM_LENGTH, side)
    column_sums = np.zeros((CHECKSUM_LENGTH, side))
    step = max(1, BLOCK_ELEMENTS // side)
    for row in range(0, -(-len(vector) // side), step):
        values = vector[row * side : (row + step) * side]
        block = np.zeros((-(-len(values) // side), side))
        block.reshape(-1)[: len(values)] = values
        column_sums = field.multiply(row_weights[:, row : row + len(block)], block, column_sums)
    return field.multiply(column_weights, column_sums.T).diagonal().astype(field.dtype)


def append_checksum(vector: Symbols, field: Field, seed: bytes) -> Symbols:
    """Return the symbols of `vector` followed by CHECKSUM_LENGTH checksums. `seed` is the plan hash."""
    return np.concatenate([vector, _compute_checksum(vector, field, seed)])


def verify_checksum(vector: Symbols, field: Field, seed: bytes) -> Symbols:
    """Return `vector` without its trailing checksums, or raise ChecksumError if they do not match."""
    payload, checksum = vector[:-CHECKSUM_LENGTH], vector[-CHECKSUM_LENGTH:]
    if not np.array_equal(_compute_checksum(payload, field, seed), checksum):
        raise ChecksumError(f"the checksum does not match the {len(payload)} decoded symbols")
    return payload
