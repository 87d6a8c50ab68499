"""Prime fields: choice of the prime, exact arithmetic in floating point, and the byte encoding of symbols."""

import itertools
import math
from functools import lru_cache
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.bit_packing import PackedData, get_packed_size, pack_values, unpack_values
from padsum.masking.errors import FieldError

# Integers in [0, prime). Results have the narrow unsigned `Field.dtype`; widen them before any arithmetic.
Symbols: TypeAlias = NDArray[np.integer[Any]]
Floats: TypeAlias = NDArray[np.floating[Any]]

# Below 2**24 a float64 holds a sum of at least 16 products exactly.
MAX_PRIME = 2**24 - 3
# By item size: half of the range in which a float holds every integer.
_EXACT_FLOAT_LIMITS = {4: 2**23, 8: 2**52}
_MAX_FLOAT32_PRIME = 2**9
# Elements per block of a blocked operation: larger blocks cost memory and page faults
# (journal/decisions/masking-arithmetic.md).
BLOCK_ELEMENTS = 2**16


def _is_prime(number: int) -> bool:
    return number > 1 and all(number % divisor for divisor in range(2, math.isqrt(number) + 1))


@lru_cache(maxsize=4096)
def find_next_prime(minimum: int) -> int:
    """Return the smallest prime that is at least `minimum`."""
    return next(filter(_is_prime, itertools.count(minimum)))


def compute_magnitude(values: NDArray[np.integer[Any]]) -> int:
    """Return the largest absolute value, without a temporary array and without overflow at the type's minimum."""
    return max(int(values.max(initial=0)), -int(values.min(initial=0)))


class Field:
    """The integers modulo an odd prime. Bulk arithmetic is fastest, and still exact, in `float_dtype`."""

    def __init__(self, prime: int) -> None:
        if not 3 <= prime <= MAX_PRIME or not _is_prime(prime):
            raise FieldError(f"prime={prime} is not a prime from 3 to {MAX_PRIME}")
        self.prime = prime
        self.max_abs_value = prime // 2
        self.dtype: np.dtype[np.unsignedinteger[Any]] = np.dtype(np.min_scalar_type(prime - 1))
        self.float_dtype: type[np.floating[Any]] = np.float32 if prime <= _MAX_FLOAT32_PRIME else np.float64
        self._bit_width = prime.bit_length()

    def __repr__(self) -> str:
        return f"Field(prime={self.prime})"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Field) and other.prime == self.prime

    def __hash__(self) -> int:
        return hash(self.prime)

    def convert_to_symbols(self, values: NDArray[np.integer[Any]]) -> Symbols:
        """Return integers of any type modulo the prime, with temporary arrays of bounded size."""
        if values.dtype.kind not in "iu":
            raise FieldError(f"dtype={values.dtype} is not an integer type")
        flat, symbols = values.reshape(-1), np.empty(values.size, self.dtype)
        # The narrowest type that holds the prime is the fastest. An overflow in `reduce` wraps around and cancels.
        block_type = np.promote_types(values.dtype, np.min_scalar_type(-self.prime))
        for start in range(0, values.size, BLOCK_ELEMENTS):
            block = flat[start : start + BLOCK_ELEMENTS].astype(block_type, copy=False)
            symbols[start : start + BLOCK_ELEMENTS] = self.reduce(block)
        return symbols.reshape(values.shape)

    def convert_to_signed(self, symbols: Symbols) -> NDArray[np.int32]:
        """Map symbols to their representatives within +-`max_abs_value`."""
        values = symbols.astype(np.int32, order="C")
        for start in range(0, values.size, BLOCK_ELEMENTS):
            block = values.reshape(-1)[start : start + BLOCK_ELEMENTS]
            block -= np.multiply(block > self.max_abs_value, self.prime, dtype=np.int32)
        return values

    def reduce(self, values: NDArray[np.integer[Any]]) -> Symbols:
        """Return `values` modulo the prime. NumPy vectorizes `//` by a scalar, but not `%`."""
        remainders = values // self.prime
        remainders *= self.prime
        np.subtract(values, remainders, out=remainders)
        return remainders.astype(self.dtype)

    def reduce_in_place(self, values: NDArray[np.signedinteger[Any]]) -> None:
        """`values` is contiguous, and its type holds the prime. The temporary arrays have a bounded size."""
        for start in range(0, values.size, BLOCK_ELEMENTS):
            block = values.reshape(-1)[start : start + BLOCK_ELEMENTS]
            multiples = block // self.prime
            multiples *= self.prime
            block -= multiples

    def reduce_floats(self, values: Floats) -> Floats:
        """Reduce integer-valued `values` in place. The rounded quotient of exact integers has the exact floor."""
        multiples = values / self.prime
        np.floor(multiples, out=multiples)
        multiples *= self.prime
        values -= multiples
        return values

    def multiply_matrices(self, left: Floats, right: Floats, addend: Symbols | Floats | None = None) -> Floats:
        """Return `left @ right + addend` modulo the prime, for integer entries of magnitude up to the prime.

        Every partial sum is an exact integer, so the result does not depend on the BLAS summation order.
        """
        step = _EXACT_FLOAT_LIMITS[right.itemsize] // self.prime**2
        for start in range(0, max(len(right), 1), step):
            product = left[:, start : start + step] @ right[start : start + step]
            if addend is not None:
                product += addend
            addend = self.reduce_floats(product)
        return product

    def is_product_exact(self, term_count: int) -> bool:
        """Return whether `float_dtype` holds a sum of `term_count` products of magnitudes up to the prime."""
        return term_count * self.prime**2 <= _EXACT_FLOAT_LIMITS[np.dtype(self.float_dtype).itemsize]

    def get_encoded_size(self, symbol_count: int) -> int:
        """Return the length in bytes of `encode`'s result."""
        return get_packed_size(symbol_count, self._bit_width)

    def encode(self, symbols: Symbols) -> bytes:
        """Serialize symbols in row-major order, with as many bits each as the prime has."""
        return pack_values(symbols.reshape(-1), self._bit_width)

    def decode(self, data: PackedData, symbol_count: int) -> Symbols:
        """Validate and deserialize `symbol_count` symbols. The result may be a view of `data`."""
        symbols = unpack_values(data, symbol_count, self._bit_width)
        if symbol_count and symbols.max() >= self.prime:
            raise FieldError(f"a symbol is not below prime={self.prime}")
        return symbols


@lru_cache(maxsize=1024)
def choose_field(max_abs_sum: int, min_size: int = 3) -> Field:
    """Return the smallest field that holds every sum within +-`max_abs_sum`.

    `min_size` is the number of distinct evaluation points that the scheme needs.
    """
    min_prime = max(2 * max_abs_sum + 1, min_size, 3)
    if max_abs_sum < 0 or min_prime > MAX_PRIME:
        raise FieldError(
            f"max_abs_sum={max_abs_sum} with min_size={min_size} could overflow the largest supported field, "
            f"which holds sums from 0 to +-{MAX_PRIME // 2}"
        )
    return Field(find_next_prime(min_prime))
