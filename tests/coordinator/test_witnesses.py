"""The witnesses of a log include the hospitals of a later roster that the coordinator has seen."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from padsum.coordinator.witnesses import Witnesses
from padsum.protocol.log import JobChanged
from tests.support.terms import HOSPITAL_COUNT, POLICY, MemoryLog

QUORUM_SIZE = HOSPITAL_COUNT - POLICY.min_participants + 1


def create_witnesses(memory_log, known_roster):
    store = SimpleNamespace(state=memory_log.state, head_state=memory_log.state)
    return Witnesses(SimpleNamespace(policy=POLICY, job=None), store, None, bool, lambda: known_roster)


async def count_until_quorum(witnesses, hospital_ids):
    """Return how many of `hospital_ids` must answer, or None if all are too few."""
    for count, hospital_id in enumerate(hospital_ids, 1):
        witnesses.observe_entry(hospital_id, None)
        await witnesses.find_unknown_entries()
        if witnesses.has_quorum(since=0.0):
            return count
    return None


@pytest.mark.parametrize(
    ("enrolled_count", "removed_count", "expected_count"),
    [
        (0, 0, QUORUM_SIZE),
        (2, 0, QUORUM_SIZE + 2),
        (POLICY.min_participants, 0, HOSPITAL_COUNT + 1),
        (0, POLICY.min_participants - 1, QUORUM_SIZE),
        (0, POLICY.min_participants, None),
    ],
)
async def test_quorum_covers_the_rounds_of_a_roster_that_the_log_lacks(enrolled_count, removed_count, expected_count):
    (memory_log := MemoryLog()).apply_body(JobChanged("running", b"model", True, "a"))
    roster, next_id = memory_log.state.signed_roster.roster, HOSPITAL_COUNT + enrolled_count
    members = tuple(replace(roster.hospitals[0], member_id=key) for key in range(removed_count, next_id))
    known_roster = replace(roster, version=2, hospitals=members, next_hospital_id=next_id)
    witnesses = create_witnesses(memory_log, known_roster)
    assert await count_until_quorum(witnesses, range(removed_count, next_id)) == expected_count


async def test_log_without_work_awaits_hospitals_that_its_first_roster_has_removed():
    memory_log = MemoryLog()
    signed_roster = memory_log.state.signed_roster
    roster = replace(signed_roster.roster, next_hospital_id=HOSPITAL_COUNT + 3)
    memory_log.state = replace(memory_log.state, signed_roster=SimpleNamespace(roster=roster))
    assert await count_until_quorum(create_witnesses(memory_log, roster), range(HOSPITAL_COUNT)) == QUORUM_SIZE + 3
