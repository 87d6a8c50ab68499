import numpy as np
import pytest

from padsum.masking.bit_packing import pack_values, unpack_values
from padsum.masking.errors import FieldError
from padsum.masking.field import Field


@pytest.mark.parametrize("bit_width", range(1, 25))
def test_values_round_trip(bit_width):
    for count in (0, 1, 7, 8, 9, 1001):
        values = np.random.default_rng(count).integers(0, 2**bit_width, count)
        assert np.array_equal(unpack_values(pack_values(values, bit_width), count, bit_width), values)
        rows = np.array([list(pack_values(row, bit_width)) for row in (values, values[::-1])], np.uint8)
        assert np.array_equal(unpack_values(rows, count, bit_width), [values, values[::-1]])


@pytest.mark.parametrize(("prime", "bit_width"), [(61, 6), (71, 7), (389, 9), (65521, 16), (104021, 17)])
def test_symbols_travel_at_the_width_of_their_prime(prime, bit_width):
    field = Field(prime)
    assert len(field.encode(np.full(8000, prime - 1, field.dtype))) == 1000 * bit_width


def test_nonzero_padding_is_refused():
    with pytest.raises(FieldError, match="padding after value_count=7"):
        unpack_values(pack_values(np.ones(8, np.uint8), 6), 7, 6)
