"""Reed-Solomon syndromes, which restore the few values of a sum that wrap around a narrow field.

Value i is in block i % block_count, so neighboring large values fall into different blocks. Syndrome k of a block is
the sum of value * LOCATOR_BASE ** (row * k) in CHECK_FIELD. Syndromes add, and 2 * wrap_capacity of them determine up
to wrap_capacity wrong values of any size. They are the first terms of a Fourier transform, so one Cooley-Tukey step
saves three quarters of the products.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from padsum.masking.checksum import CHECK_FIELD
from padsum.masking.field import Floats, Symbols, find_next_prime
from padsum.masking.polynomials import build_power_matrix
from padsum.masking.task import IntegerVector

MAX_BLOCK_LENGTH = 4095
# Of the 16 * 4095 units of CHECK_FIELD, so the multiplicative order of LOCATOR_BASE is MAX_BLOCK_LENGTH.
_GENERATOR = 17
LOCATOR_BASE = pow(_GENERATOR, 16, CHECK_FIELD.prime)
MAX_WRAP_CAPACITY = 64
_BLOCKS_PER_BATCH = 64
_RADIX = 9
_STRIDE = MAX_BLOCK_LENGTH // _RADIX


def count_blocks(length: int) -> int:
    """The count is 1 or a prime, so that a column of a weight matrix seldom falls into a single block."""
    return 1 if length <= MAX_BLOCK_LENGTH else find_next_prime(-(-length // MAX_BLOCK_LENGTH))


@lru_cache(maxsize=1)
def _build_locators() -> Floats:
    return build_power_matrix(CHECK_FIELD, [LOCATOR_BASE], MAX_BLOCK_LENGTH)[:, 0]


@lru_cache(maxsize=1)
def _build_inverses() -> NDArray[np.uint16]:
    """Return the inverse of each element of CHECK_FIELD, and 0 for 0."""
    powers = build_power_matrix(CHECK_FIELD, [_GENERATOR], CHECK_FIELD.prime)[:, 0].astype(np.uint16)
    inverses = np.zeros(CHECK_FIELD.prime, np.uint16)
    inverses[powers] = powers[::-1]
    return inverses


def _raise_base(left: NDArray[np.intp], right: NDArray[np.intp]) -> Floats:
    """Return LOCATOR_BASE to the power of each product of an element of `left` and one of `right`."""
    powers: Floats = _build_locators()[np.multiply.outer(left, right) % MAX_BLOCK_LENGTH]
    return powers


@lru_cache(maxsize=2)
def _build_parity_matrix(length: int) -> Floats:
    return _raise_base(np.arange(MAX_WRAP_CAPACITY + 1), np.arange(-(-length // count_blocks(length))))


@lru_cache(maxsize=1)
def _build_stages() -> tuple[Floats, Floats]:
    """With row = high * _STRIDE + low and k = j * _RADIX + c, return the factors by (c, high) and by (c, j, low)."""
    digits, exponents = np.arange(_RADIX), np.arange(2 * MAX_WRAP_CAPACITY + -2 * MAX_WRAP_CAPACITY % _RADIX)
    return _raise_base(digits, _STRIDE * digits), _raise_base(exponents.reshape(-1, _RADIX).T, np.arange(_STRIDE))


def compute_syndromes(values: IntegerVector, wrap_capacity: int) -> Symbols:
    """Return a matrix of 2 * `wrap_capacity` rows, with one column per block."""
    block_count, count = count_blocks(len(values)), 2 * wrap_capacity
    syndromes = np.empty((count, block_count), CHECK_FIELD.dtype)
    if not wrap_capacity:
        return syndromes
    row_count = -(-len(values) // block_count)
    high_count, low_count = -(-row_count // _STRIDE), min(row_count, _STRIDE)
    first_stage, second_stage = _build_stages()
    first_stage, second_stage = (
        first_stage[:count, :high_count],
        second_stage[:count, : -(-count // _RADIX), :low_count],
    )
    full_rows = values[: len(values) - len(values) % block_count].reshape(-1, block_count)
    for start in range(0, block_count, _BLOCKS_PER_BATCH):
        columns = slice(start, min(start + _BLOCKS_PER_BATCH, block_count))
        blocks = np.empty((high_count * low_count, columns.stop - start))
        blocks[: len(full_rows)], blocks[len(full_rows) :] = full_rows[:, columns], 0
        last_row = values[full_rows.size :][columns]
        blocks[row_count - 1, : len(last_row)] = last_row
        terms = first_stage @ blocks.reshape(high_count, -1)
        # Both stages multiply a magnitude by less than 2 ** 44, so single bytes stay exact without a reduction.
        if values.itemsize > 1:
            CHECK_FIELD.reduce_floats(terms)
        products = CHECK_FIELD.reduce_floats(second_stage @ terms.reshape(len(terms), low_count, -1))
        syndromes[:, columns] = products.transpose(1, 0, 2).reshape(-1, blocks.shape[1])[:count]
    return syndromes


def correct_wraps(total: NDArray[np.int32], syndromes: Symbols, prime: int) -> None:
    """Add multiples of `prime` to `total`, in place, so that it has `syndromes`.

    A block with more wrapped values than the capacity gets wrong corrections, which only the checksums detect.
    """
    wrap_capacity, modulus = len(syndromes) // 2, CHECK_FIELD.prime
    residuals = (syndromes.astype(np.int64) - compute_syndromes(total, wrap_capacity)).T % modulus
    wrapped_blocks = np.flatnonzero(residuals.any(axis=1))
    for start in range(0, len(wrapped_blocks), _BLOCKS_PER_BATCH):
        blocks = wrapped_blocks[start : start + _BLOCKS_PER_BATCH]
        locator, evaluator = _solve_key_equation(residuals[blocks])
        # With the powers reversed, each polynomial is evaluated at the inverse locators, up to a common factor.
        powers = _build_parity_matrix(len(total))[: wrap_capacity + 1]
        is_root = CHECK_FIELD.multiply_matrices(locator[:, ::-1].astype(np.float64), powers) == 0
        batch_indexes, rows = np.divmod(np.flatnonzero(is_root), is_root.shape[1])
        root_powers = powers[::-1, rows].T.astype(np.int64)
        # Forney's formula gives the error, which is `prime` times the wrap count.
        numerators = -(evaluator[batch_indexes] * root_powers).sum(axis=1) % modulus
        denominators = (locator[batch_indexes] * root_powers) @ np.arange(wrap_capacity + 1) % modulus * prime
        inverses = _build_inverses()[denominators % modulus]
        wrap_counts = CHECK_FIELD.convert_to_signed(numerators * inverses % modulus)
        indexes = rows * len(residuals) + blocks[batch_indexes]
        is_inside = indexes < len(total)
        total[indexes[is_inside]] += wrap_counts[is_inside] * prime


def _solve_key_equation(syndromes: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return each row's error locator and evaluator, lowest coefficient first, by inversionless Berlekamp-Massey."""
    modulus, (block_count, syndrome_count) = CHECK_FIELD.prime, syndromes.shape
    coefficient_count = syndrome_count // 2 + 1
    # windows[:, k, j] is syndrome k - j, or zero for j > k.
    padded = np.pad(syndromes, ((0, 0), (coefficient_count - 1, 0)))
    windows = np.lib.stride_tricks.sliding_window_view(padded, coefficient_count, axis=1)[:, :, ::-1]
    locator = np.zeros((block_count, coefficient_count), np.int64)
    locator[:, 0] = 1
    previous, shifted = locator.copy(), np.zeros_like(locator)
    previous_discrepancy, degrees = np.ones((block_count, 1), np.int64), np.zeros((block_count, 1), np.int64)
    for index in range(syndrome_count):
        discrepancy = (locator * windows[:, index]).sum(axis=1, keepdims=True) % modulus
        if not discrepancy.any() and not (np.einsum("bkj,bj->bk", windows[:, index:], locator) % modulus).any():
            break  # The remaining steps would only scale each locator, which changes neither its roots nor the errors.
        shifted[:, 1:] = previous[:, :-1]
        is_growing = (discrepancy != 0) & (2 * degrees <= index)
        previous = np.where(is_growing, locator, shifted)
        locator = (previous_discrepancy * locator - discrepancy * shifted) % modulus
        previous_discrepancy = np.where(is_growing, discrepancy, previous_discrepancy)
        degrees = np.where(is_growing, index + 1 - degrees, degrees)
    return locator, np.einsum("bkj,bj->bk", windows[:, :coefficient_count], locator) % modulus
