import pytest

from padsum.protocol.leader.traffic import Traffic

LARGE_VALUE_COUNT, SMALL_VALUE_COUNT = 8_000_000, 14_000


@pytest.mark.parametrize(
    ("active_value_count", "now", "expected_ids"),
    [(LARGE_VALUE_COUNT, 20, set()), (SMALL_VALUE_COUNT, 5, set()), (SMALL_VALUE_COUNT, 20, {1})],
)
def test_large_job_excuses_a_silence_only_during_and_just_after_its_round(active_value_count, now, expected_ids):
    traffic = Traffic()
    traffic.record_open(range(3), LARGE_VALUE_COUNT)
    traffic.record_traffic({}, set(), 0.25, 3.2, LARGE_VALUE_COUNT, 0)
    traffic.record_traffic({0: 3.0, 1: 4.0}, set(), 0.25, 3.2, active_value_count, now)
    assert traffic.silent_ids == expected_ids
