"""A sum in a narrow integer type stays exact for any number of terms."""

import numpy as np
import pytest

from padsum.masking.checksum import ChecksumContext
from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.masking.field import MAX_PRIME, Field
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme


@pytest.mark.parametrize("prime", [17, 127, 1021, 1031, 65521, MAX_PRIME])
@pytest.mark.parametrize("operation", [np.add, np.subtract])
def test_many_terms_of_the_highest_symbol_do_not_overflow(prime, operation):
    scheme = StripedScheme(VectorFormat(Field(prime), 20), 1, range(4), 0)
    total, term_count = MaskedSum(RoundCoder(scheme, ChecksumContext(bytes(32), 1, 127))), 2500
    term = [np.full((4, item.row_length), item.field.prime - 1, item.field.dtype) for item in scheme.segments]
    for _ in range(term_count):
        total._combine_rows(operation, range(4), term)
    for segment, symbols in zip(scheme.segments, total.get_symbols(), strict=True):
        assert (symbols == int(operation(0, -term_count)) % segment.field.prime).all()
