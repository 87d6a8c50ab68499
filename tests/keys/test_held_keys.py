import pytest

from padsum.keys.held_keys import SERIAL_TIMEOUT_S, DropDetector

# The keys in an offer, and those of them that the peer has fetched. A call gives 4 keys.
DROPPED, ALL_LOST, HELD, TRIAL_PASSED, TRIAL_FAILED = (12, 4), (12, 0), (12, 12), (4, 4), (4, 0)


@pytest.mark.parametrize(
    ("offers", "is_serial"),
    [
        ([DROPPED], True),
        ([TRIAL_FAILED], False),
        ([(12, 8)], False),
        ([ALL_LOST, TRIAL_FAILED], False),
        ([ALL_LOST, TRIAL_PASSED], False),
        ([ALL_LOST, TRIAL_PASSED, HELD, ALL_LOST, TRIAL_PASSED], False),
        ([DROPPED, TRIAL_PASSED, DROPPED, TRIAL_PASSED], True),
        ([DROPPED, TRIAL_PASSED, DROPPED, TRIAL_PASSED, TRIAL_FAILED], True),
    ],
)
def test_calls_stay_serial_only_if_that_has_twice_ended_a_loss(offers, is_serial):
    detector, index = DropDetector(), 0
    for key_count, fetched_count in offers:
        end_index = index + key_count
        missing_ranges = [(index, end_index - fetched_count)] * (fetched_count < key_count)
        detector.record_receipt(range(index, end_index), missing_ranges, end_index, 4, now=0)
        index = end_index
    assert detector.is_serial(1) == is_serial
    assert detector.is_serial(SERIAL_TIMEOUT_S) == (offers == [DROPPED])
