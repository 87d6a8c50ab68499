import math

import numpy as np
import pytest

from padsum.masking.checksum import CHECKSUM_LENGTH, append_checksum, verify_checksum
from padsum.masking.errors import ChecksumError, FieldError
from padsum.masking.field import MAX_PRIME, Field, choose_field
from padsum.masking.lagrange import build_lagrange_matrix

# Both sides of each boundary between two encodings.
PRIMES = [3, 83, 251, 257, 10321, 65521, 65537, 104021, 262139, 1048573, 1048583, MAX_PRIME]


def test_reference_load_packs_three_symbols_into_five_bytes():
    field = choose_field(40 * 127)
    assert (field.prime, field.word_symbols, field.word_bits) == (10321, 3, 40)


def test_chosen_field_holds_the_sum_and_wastes_little_key():
    for max_abs_sum in np.geomspace(40, MAX_PRIME // 2, 300).astype(int).tolist():
        field = choose_field(max_abs_sum)
        assert field.max_abs_value >= max_abs_sum
        assert field.key_bits_per_symbol < 1.05 * math.log2(2 * max_abs_sum + 1)
    assert choose_field(10, min_size=128).prime >= 128


@pytest.mark.parametrize("max_abs_sum", [-1, MAX_PRIME // 2 + 1, 10**400])
def test_sum_that_could_overflow_is_refused(max_abs_sum):
    with pytest.raises(FieldError, match=f"max_abs_sum={max_abs_sum}"):
        choose_field(max_abs_sum)


@pytest.mark.parametrize("prime", [0, 2, 9, 10323, 2**31 - 1])
def test_unsupported_modulus_is_refused(prime):
    with pytest.raises(FieldError, match=f"prime={prime}"):
        Field(prime)


@pytest.mark.parametrize("prime", PRIMES)
def test_signed_values_round_trip(prime):
    field = Field(prime)
    values = np.array([-(prime // 2), -1, 0, 1, prime // 2])
    assert field.convert_to_symbols(values).tolist() == [value % prime for value in values.tolist()]
    assert np.array_equal(field.convert_to_signed(field.convert_to_symbols(values)), values)
    for value in (prime // 2 + 1, -(prime // 2) - 1):
        with pytest.raises(FieldError, match="max_abs_value"):
            field.convert_to_symbols(np.array([value]))


def test_narrow_signed_values_convert_and_floats_do_not():
    assert Field(104021).convert_to_symbols(np.array([-128, 127], np.int8)).tolist() == [104021 - 128, 127]
    with pytest.raises(FieldError, match="float64"):
        Field(83).convert_to_symbols(np.array([np.nan]))


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("count", [0, 1, 7, 8, 1001])
def test_encoding_round_trips(prime, count):
    field = Field(prime)
    symbols = np.random.default_rng(count).integers(0, prime, count).astype(field.dtype)
    symbols[-1:] = prime - 1
    data = field.encode(symbols)
    assert len(data) == field.get_encoded_size(count)
    assert np.array_equal(field.decode(data, count), symbols)


@pytest.mark.parametrize("prime", PRIMES)
def test_invalid_encoding_is_refused(prime):
    field = Field(prime)
    with pytest.raises(FieldError, match="not below"):
        field.decode(field.encode(np.array([0, prime, 0], field.dtype)), 3)
    with pytest.raises(FieldError, match="expected"):
        field.decode(field.encode(np.zeros(3, field.dtype)) + b"\0", 3)


@pytest.mark.parametrize("prime", PRIMES)
def test_product_is_exact_for_the_largest_entries(prime):
    rng = np.random.default_rng(prime)
    left, right = prime - 1 - rng.integers(0, 2, (4, 400)), prime - 1 - rng.integers(0, 2, (400, 5))
    left[0] *= -1
    assert np.array_equal(Field(prime).multiply(left * 1.0, right * 1.0), left @ right % prime)


@pytest.mark.parametrize("prime", PRIMES)
def test_reduction_is_exact_next_to_large_multiples(prime):
    values = np.add.outer((2**52 // prime - np.arange(2000)) * prime, [-1, 0, 1])
    for signed in (values, -values):
        assert np.array_equal(Field(prime).reduce_floats(signed.astype(np.float64)), signed % prime)
        assert np.array_equal(Field(prime).reduce(signed), signed % prime)


@pytest.mark.parametrize("prime", [83, 10321, MAX_PRIME])
@pytest.mark.parametrize("source_count", [1, 2, 37, 82])
def test_lagrange_matrix_evaluates_a_polynomial(prime, source_count):
    rng = np.random.default_rng(source_count)
    points, coefficients = rng.permutation(83).tolist(), rng.integers(0, prime, source_count).tolist()
    values = np.array([sum(c * point**power for power, c in enumerate(coefficients)) % prime for point in points])
    matrix = build_lagrange_matrix(Field(prime), points[:source_count], points[source_count:]).astype(np.int64)
    assert np.array_equal(matrix @ values[:source_count] % prime, values[source_count:])


@pytest.mark.parametrize("length", [1, 15, 16, 17, 200])
def test_checksum_detects_an_error_in_any_symbol(length):
    field, rng = Field(83), np.random.default_rng(length)
    vector = append_checksum(rng.integers(0, 83, length).astype(field.dtype), field, b"plan")
    assert np.array_equal(verify_checksum(vector, field, b"plan"), vector[:length])
    for index in range(length + CHECKSUM_LENGTH):
        corrupt = vector.copy()
        corrupt[index] = (corrupt[index] + rng.integers(1, 83)) % 83
        with pytest.raises(ChecksumError):
            verify_checksum(corrupt, field, b"plan")


def test_checksum_covers_order_seed_and_the_end_of_a_long_vector():
    field = Field(10321)
    vector = append_checksum((np.arange(150_001) % 10321).astype(field.dtype), field, b"plan")
    for index in (0, 70_000, 149_999):
        swapped = vector.copy()
        swapped[[index, index + 1]] = vector[[index + 1, index]]
        with pytest.raises(ChecksumError):
            verify_checksum(swapped, field, b"plan")
    with pytest.raises(ChecksumError):
        verify_checksum(vector, field, b"another plan")
