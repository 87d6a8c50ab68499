import math

import pytest

from padsum.events import RoundOpenCommitted
from padsum.protocol.leader.round_ids import BLOCK_SIZE, RoundIds
from padsum.protocol.log import LogState, RoundsReserved
from padsum.replication.machine.recovery import MAX_IDS_PER_S
from tests.protocol.scripting import Script


def test_ids_grow_no_faster_than_a_forced_recovery_assumes():
    round_ids = RoundIds()
    block = round_ids.request_block(LogState())
    assert round_ids.available_at == math.inf
    round_ids.handle_commit(block)
    round_ids.assign_id(0.0)
    with pytest.raises(RuntimeError, match="no round ID"):
        round_ids.assign_id(0.9 / MAX_IDS_PER_S)
    round_ids.assign_id(1 / MAX_IDS_PER_S)
    assert round_ids.peek_id() == 3


def test_leader_opens_only_reserved_ids_and_its_successor_skips_the_unused_ones():
    def list_opened_ids():
        return [event.round_id for event in script.get_events(RoundOpenCommitted)]

    script = Script()
    script.run_until(list_opened_ids)
    script.delay_messages(RoundsReserved)
    script.run_until(lambda: script.state.saved_round_count == BLOCK_SIZE)
    script.run_for(2)
    assert list_opened_ids() == list(range(1, BLOCK_SIZE + 1))
    script.delay_messages()
    script.run_until(lambda: len(list_opened_ids()) > BLOCK_SIZE)
    script.replace_leader()
    script.run_until(lambda: len(list_opened_ids()) > BLOCK_SIZE + 1)
    assert list_opened_ids()[-2:] == [BLOCK_SIZE + 1, 2 * BLOCK_SIZE + 1]
