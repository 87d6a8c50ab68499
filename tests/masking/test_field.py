import math

import numpy as np
import pytest

from padsum.masking.errors import FieldError
from padsum.masking.field import MAX_PRIME, Field, choose_field
from padsum.masking.hashing import LinearHash
from padsum.masking.polynomials import build_coefficient_matrix, build_lagrange_matrix, build_power_matrix

# Both sides of each boundary between two encodings.
PRIMES = [3, 83, 251, 257, 509, 521, 10321, 65521, 65537, 104021, 262139, 1048573, 1048583, MAX_PRIME]


def test_chosen_field_holds_the_sum_and_wastes_little_key():
    for max_abs_sum in np.geomspace(40, MAX_PRIME // 2, 300).astype(int).tolist():
        field = choose_field(max_abs_sum)
        assert field.max_abs_value >= max_abs_sum
        assert math.log2(field.prime) < 1.03 * math.log2(2 * max_abs_sum + 1)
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
    assert field.convert_to_symbols(np.array([5 * prime + 1, -prime - 1])).tolist() == [1, prime - 1]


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
    field = Field(prime)
    product = field.multiply_matrices(left.astype(field.float_dtype), right.astype(field.float_dtype))
    assert np.array_equal(product, left @ right % prime)


@pytest.mark.parametrize("prime", PRIMES)
def test_reduction_is_exact_next_to_large_multiples(prime):
    float_dtype = Field(prime).float_dtype
    values = np.add.outer((2 ** np.finfo(float_dtype).nmant // prime - np.arange(2000)) * prime, [-1, 0, 1])
    for signed in (values, -values):
        assert np.array_equal(Field(prime).reduce_floats(signed.astype(float_dtype)), signed % prime)
        assert np.array_equal(Field(prime).reduce(signed), signed % prime)


@pytest.mark.parametrize("prime", [83, 10321, MAX_PRIME])
@pytest.mark.parametrize("source_count", [1, 2, 37, 82])
def test_matrices_evaluate_and_interpolate_a_polynomial(prime, source_count):
    rng = np.random.default_rng(source_count)
    points, coefficients = rng.permutation(83).tolist(), rng.integers(0, prime, source_count).tolist()
    values = np.array([sum(c * point**power for power, c in enumerate(coefficients)) % prime for point in points])
    matrix = build_lagrange_matrix(Field(prime), points[:source_count], points[source_count:]).astype(np.int64)
    assert np.array_equal(matrix @ values[:source_count] % prime, values[source_count:])
    assert np.array_equal(
        coefficients @ build_power_matrix(Field(prime), points, source_count).astype(int) % prime, values
    )
    for count in {1, source_count // 2 + 1, source_count}:
        matrix = build_coefficient_matrix(Field(prime), points[:source_count], count).astype(np.int64)
        assert (matrix @ values[:source_count] % prime).tolist() == coefficients[-count:]


@pytest.mark.parametrize("length", [1, 127, 128, 129, 700])
def test_hash_of_a_single_error_is_never_zero(length):
    assert LinearHash(Field(17), length, 3, b"seed").hash_rows(np.eye(length, dtype=np.uint8)).all()


@pytest.mark.parametrize("error_indexes", [(0, 1), (0, 128), (0, 1, 128, 129), range(300)])
def test_error_passes_one_hash_symbol_no_more_often_than_stated(error_indexes):
    error = np.zeros((1, 300), np.int8)
    error[0, list(error_indexes)] = 1
    assert np.mean(LinearHash(Field(17), 300, 20_000, b"seed").hash_rows(error) == 0) < 1.03 * 2 / 16


@pytest.mark.parametrize("prime", [251, 509, 65521, MAX_PRIME])
def test_hash_is_linear_and_covers_the_seed_and_the_end_of_a_long_row(prime):
    rows = np.random.default_rng(0).integers(0, prime, (4, 300_001))
    rows[2] = (rows[0] + rows[1]) % prime
    rows[3] = np.append(rows[0, :-1], (rows[0, -1] + 1) % prime)
    hashes, other_hashes = (LinearHash(Field(prime), 300_001, 4, seed).hash_rows(rows) for seed in (b"a", b"b"))
    assert np.array_equal(hashes[:2].sum(axis=0) % prime, hashes[2])
    assert (hashes[3] != hashes[0]).all() and not np.array_equal(hashes, other_hashes)
