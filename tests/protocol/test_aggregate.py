import numpy as np
import pytest

from padsum.masking.checksum import ChecksumContext
from padsum.protocol.aggregate import decode_aggregate, encode_aggregate, verify_aggregate
from padsum.protocol.errors import ProtocolError
from tests.support.aggregates import build_aggregate

ROUND_ID, PARTICIPANT_IDS = 7, tuple(range(12))
CONTEXT = ChecksumContext(bytes(32), ROUND_ID, 127)
TOTAL = np.array([1, -2, 300, 6])
FORMAT_2_BYTES = bytes.fromhex(
    "505341470202000004000000000000007f000000" + "00" * 32 + "fe4a2bc837c0f2e4bde7780163628ee0616060620000027d006c"
)


def test_stored_bytes_of_both_formats_stay_readable():
    for data in (b"PSAG\x01\x02\0\0" + bytes.fromhex("0100 feff 2c01 0600"), FORMAT_2_BYTES):
        assert np.array_equal(verify_aggregate(data, ROUND_ID, PARTICIPANT_IDS), TOTAL)


@pytest.mark.parametrize("magnitude", [0, 127, 128, 2**15 - 1, 2**15, 2**23 - 2])
def test_values_survive_at_the_limits_of_each_width(magnitude):
    total = np.tile([0, magnitude, -magnitude], 30_000)
    assert np.array_equal(verify_aggregate(build_aggregate(total, 1, [0], magnitude), 1, [0]), total)


@pytest.mark.parametrize("deviation", [3, 9.5, 27.4])
def test_size_is_close_to_the_entropy(deviation):
    total = np.random.default_rng(0).normal(0, deviation, 150_000).round().astype(int)
    entropy_bytes = len(total) * np.log2(deviation * np.sqrt(2 * np.pi * np.e)) / 8
    assert len(build_aggregate(total, ROUND_ID, PARTICIPANT_IDS)) < 1.03 * entropy_bytes


@pytest.mark.parametrize("wrong_total", [TOTAL ^ [0, 0, 0, 1], TOTAL ^ [0, 0, 0, 2**14], TOTAL[::-1], TOTAL[:3]])
def test_values_that_changed_after_unmasking_are_refused(wrong_total):
    data = encode_aggregate(wrong_total, CONTEXT, CONTEXT.compute_checksums(TOTAL, PARTICIPANT_IDS))
    with pytest.raises(ProtocolError, match="round_id=7 is wrong"):
        verify_aggregate(data, ROUND_ID, PARTICIPANT_IDS)


def test_sum_that_is_zeroed_with_its_checksums_is_refused():
    with pytest.raises(ProtocolError, match="checksums do not match"):
        verify_aggregate(encode_aggregate(0 * TOTAL, CONTEXT, np.zeros(5, int)), ROUND_ID, PARTICIPANT_IDS)


def test_value_beyond_the_range_is_refused_despite_matching_checksums():
    with pytest.raises(ProtocolError, match="exceeds bound=127 times participant_count=12"):
        verify_aggregate(build_aggregate(np.array([-1525]), ROUND_ID, PARTICIPANT_IDS), ROUND_ID, PARTICIPANT_IDS)


@pytest.mark.parametrize(("round_id", "participant_ids"), [(8, range(12)), (7, range(11)), (7, range(1, 13))])
def test_sum_of_another_round_or_list_is_refused(round_id, participant_ids):
    with pytest.raises(ProtocolError, match="checksums do not match"):
        verify_aggregate(FORMAT_2_BYTES, round_id, participant_ids)


def test_any_changed_byte_or_length_is_refused():
    data = FORMAT_2_BYTES
    changed = [data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :] for index in range(len(data))]
    del changed[6:8]  # padding
    for variant in [*changed, *(data[:length] for length in range(len(data))), data + b"\0"]:
        with pytest.raises(ProtocolError):
            verify_aggregate(variant, ROUND_ID, PARTICIPANT_IDS)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "no valid header"),
        (b"PSAG\x01", "no valid header"),
        (b"GASP\x01\x01\0\0", "no valid header"),
        (b"PSAG\x03\x01\0\0", "format_version=3"),
        (b"PSAG\x01\x00\0\0", "width=0"),
        (b"PSAG\x01\x03\0\0abc", "width=3"),
        (b"PSAG\x01\x02\0\0abc", "size_bytes=11"),
    ],
)
def test_malformed_data_is_refused(data, message):
    with pytest.raises(ProtocolError, match=message):
        decode_aggregate(data)


@pytest.mark.parametrize(("magnitude", "item_bytes"), [(127, 1), (128, 2), (32767, 2), (32768, 4)])
def test_verified_values_take_the_narrowest_type(magnitude, item_bytes):
    data = build_aggregate(total := np.array([magnitude, -magnitude, 0]), 1, [0], magnitude)
    assert (values := verify_aggregate(data, 1, [0])).itemsize == item_bytes and np.array_equal(values, total)
    assert decode_aggregate(data).itemsize == 4
