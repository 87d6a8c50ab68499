from types import SimpleNamespace

import pytest

from padsum.replication.machine.recovery import MAX_IDS_PER_S, Evidence, skip_numbers
from padsum.replication.messages import EntrySummary, Lineage

START_TIME = 1e9
DAY_S = 86_400


@pytest.mark.parametrize("first_offset_s", [0, 30 * DAY_S])
@pytest.mark.parametrize("last_offset_s", [0, 30 * DAY_S])
def test_second_recovery_of_a_log_exceeds_the_first_although_an_entry_has_a_future_time(first_offset_s, last_offset_s):
    """Nobody remembers the first recovery, which may have issued IDs at the highest rate for a minute."""
    last_entry = EntrySummary(max_id=500, wall_time=START_TIME + DAY_S + last_offset_s)
    report = SimpleNamespace(local=SimpleNamespace(lineage=Lineage(last_model_entry=last_entry)))
    first_floor, second_floor = (
        skip_numbers(
            500, [report], Evidence(wall_time=START_TIME + DAY_S + age_s, start_time=START_TIME + first_offset_s)
        )
        for age_s in (60, 120)
    )
    assert first_floor > 500 + 60 * MAX_IDS_PER_S
    # Without any entry from the past, the time gives no order. docs/replication-proofs.md states that limit.
    assert (second_floor >= first_floor + 60 * MAX_IDS_PER_S) != bool(first_offset_s and last_offset_s)
