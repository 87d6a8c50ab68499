"""A segment may begin after any entry, so every state that a release computed must continue as a replay does."""

import lzma
from functools import reduce

import msgspec
import pytest
from msgspec.structs import replace

from padsum.coordinator.round_log import RoundStore
from padsum.protocol.log import Entry, LogState
from padsum.protocol.log_transitions import apply_entry
from padsum.replication.segments import SegmentHeader
from tests.released.log_states import STATES_PATH, read_entries
from tests.released.recording import FOURTH_COMMIT
from tests.support.latest_job import get_job_state

STATES = msgspec.msgpack.decode(lzma.decompress(STATES_PATH.read_bytes()), type=dict[str, list[msgspec.Raw]])


def select_stored_facts(state, is_fourth_release):
    """No release stored the block of IDs, and only the fourth stored the times and the participation counts."""
    state = replace(state, round_id_floor=0, reserved_round_id=0, reserved_term=0)
    job = replace(get_job_state(state), last_round_id=0)
    if not is_fourth_release:
        state = replace(state, first_job_index=0, forced_recovery_time=0.0)
        last_ids = {key: round_ids[-1:] for key, round_ids in job.included_round_ids.items()}
        job = replace(
            job, abandoned_round_id=0, saved_wall_time=None, included_round_counts={}, included_round_ids=last_ids
        )
    return replace(state, jobs={"": job})


@pytest.mark.parametrize("archive_name", STATES)
def test_every_segment_header_continues_like_a_replay(tmp_path, archive_name):
    entries = [msgspec.msgpack.decode(item, type=Entry) for item in read_entries(STATES_PATH.with_name(archive_name))]
    segments, is_fourth_release = RoundStore(tmp_path).segments, archive_name.startswith(FOURTH_COMMIT)
    expected_state = LogState()
    for index, stored_state in enumerate(STATES[archive_name]):
        state = segments._decode_header(msgspec.msgpack.encode(SegmentHeader(3, stored_state))).state
        fields = msgspec.msgpack.decode(stored_state)
        opened_round_id = max(fields["last_round_id"], fields.get("reserved_round_id", 0))
        assert min(state.next_round_id, expected_state.next_round_id) > opened_round_id
        for later_entries in ([], entries[index : index + 8]):
            actual, expected = (reduce(apply_entry, later_entries, item) for item in (state, expected_state))
            assert select_stored_facts(actual, is_fourth_release) == select_stored_facts(expected, is_fourth_release)
        expected_state = reduce(apply_entry, entries[index : index + 1], expected_state)
    assert expected_state.saved_round_count
