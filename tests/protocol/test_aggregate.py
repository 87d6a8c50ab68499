import numpy as np
import pytest

from padsum.protocol.aggregate import decode_aggregate, encode_aggregate
from padsum.protocol.errors import ProtocolError


def test_stored_bytes_are_stable():
    assert encode_aggregate(np.array([1, -2, 300])) == b"PSAG\x01\x02\0\0" + bytes.fromhex("0100 feff 2c01")


@pytest.mark.parametrize(
    ("magnitude", "width"), [(0, 1), (127, 1), (128, 2), (2**15 - 1, 2), (2**15, 4), (2**31, 8), (2**63 - 1, 8)]
)
@pytest.mark.parametrize("sign", [1, -1])
def test_values_survive_at_the_limits_of_each_width(magnitude, width, sign):
    data = encode_aggregate(np.array([0, sign * magnitude]))
    assert len(data) == 8 + 2 * width
    assert decode_aggregate(data).tolist() == [0, sign * magnitude]


def test_empty_vector_survives():
    assert decode_aggregate(encode_aggregate(np.zeros(0, int))).size == 0


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "no valid header"),
        (b"PSAG\x01", "no valid header"),
        (b"GASP\x01\x01\0\0", "no valid header"),
        (b"PSAG\x02\x01\0\0", "format_version=2"),
        (b"PSAG\x01\x00\0\0", "width=0"),
        (b"PSAG\x01\x03\0\0abc", "width=3"),
        (b"PSAG\x01\x02\0\0abc", "size_bytes=11"),
    ],
)
def test_malformed_data_is_refused(data, message):
    with pytest.raises(ProtocolError, match=message):
        decode_aggregate(data)
