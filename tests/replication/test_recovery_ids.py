import itertools
import random
from types import SimpleNamespace

import pytest

from padsum.replication.machine.recovery import MAX_IDS_PER_S, Evidence, skip_ids, skip_numbers
from padsum.replication.messages import EntrySummary, Lineage

START_TIME = 1e9
DAY_S = 86_400
LAST_ID = 500


def compute_floor(wall_time, random_number):
    """The log has lasted for a day."""
    last_entry = EntrySummary(max_id=LAST_ID, wall_time=START_TIME + DAY_S)
    report = SimpleNamespace(local=SimpleNamespace(lineage=Lineage(last_model_entry=last_entry)))
    evidence = Evidence(wall_time=wall_time, start_time=START_TIME, random_number=random_number)
    return skip_ids(LAST_ID, [report], evidence)


@pytest.mark.parametrize(
    "wall_times", [[0.0] * 10, [START_TIME + 3600 * hour for hour in range(1, 49)]], ids=["reset", "hours behind"]
)
def test_recoveries_with_wrong_clocks_leave_room_for_a_year_of_each_others_rounds(wall_times):
    generator = random.Random(0)
    floors = sorted(compute_floor(wall_time, generator.getrandbits(64)) for wall_time in wall_times)
    assert all(high - low > 365 * DAY_S * MAX_IDS_PER_S for low, high in itertools.pairwise([LAST_ID, *floors]))


def test_random_part_keeps_the_order_of_recoveries_with_correct_clocks():
    wall_time = START_TIME + 2 * DAY_S
    assert compute_floor(wall_time + 2, 0) > compute_floor(wall_time, 2**64 - 1) + 2 * MAX_IDS_PER_S


def test_ids_stay_exact_as_doubles():
    assert max(compute_floor(wall_time, 2**64 - 1) for wall_time in (0.0, START_TIME + 60 * 365 * DAY_S)) < 2**53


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
