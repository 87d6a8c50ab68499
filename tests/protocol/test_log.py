import hashlib

import msgspec
import pytest
from msgspec.structs import replace

from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol import log
from padsum.protocol.errors import LogError, ProtocolError
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer

SIGNER = Signer(bytes(32))
ROSTER = Roster("test", 1, (), (Member(0, "coordinator-0", SIGNER.public_key),), 0)
HOSPITAL_IDS = tuple(range(10))
JOB = log.JobChanged("running", b"first model", is_new_job=True)
RESERVATION = log.RoundsReserved(1)
ROSTER_CHANGE = log.RosterChanged(sign_roster(ROSTER, SIGNER))


def open_round(round_id):
    layout = Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS)
    return log.RoundOpened(RoundPlan(round_id, 1, 1, b"", Task("train", 1, 1), Policy(1, 10), layout, {}, 25.0))


def close_round(round_id):
    return log.RoundClosed(round_id, b"", HOSPITAL_IDS, b"")


def close_unlogged_round(round_id):
    return replace(close_round(round_id), plan=open_round(round_id).plan)


def save_round(round_id, participant_ids=HOSPITAL_IDS):
    return log.RoundSaved(round_id, participant_ids, 1, b"", b"next model", has_checkpoint=False)


def create_entry(state, body):
    return log.create_entry(state, body, 1, 0, 0.0, SIGNER)


def apply_bodies(*bodies):
    state = log.LogState()
    for body in (JOB, *bodies):
        state = log.apply_entry(state, create_entry(state, body))
    return state


def test_only_a_saved_round_changes_the_version_but_every_closed_one_counts():
    abandoned = open_round(1), close_round(1), log.RoundAbandoned(1, "timeout")
    assert apply_bodies(*abandoned).version.digest == b"first model"
    assert apply_bodies(*abandoned, open_round(2)).ended_round_id == 1
    state = apply_bodies(*abandoned, open_round(2), close_round(2), save_round(2))
    assert state.version == log.ModelVersion(2, state.index, b"next model")
    assert state.checkpoint.digest == b"first model"
    assert (state.saved_round_count, state.abandoned_round_count, state.job_closed_round_count) == (1, 1, 2)
    assert (state.plan, state.ended_round_id, state.last_included_round_ids[9]) == (None, 2, 2)


@pytest.mark.parametrize(
    ("bodies", "message"),
    [
        ([open_round(1), open_round(2)], "round_id=1 is active"),
        ([open_round(1), JOB], "round_id=1 is active"),
        ([open_round(1), ROSTER_CHANGE], "round_id=1 is active"),
        ([open_round(1), log.RoundAbandoned(1, ""), open_round(1)], "does not exceed last_round_id=1"),
        ([open_round(1), close_round(2)], "round_id=2 is not active"),
        ([open_round(1), close_round(1), close_round(1)], "already closed"),
        ([open_round(1), save_round(1)], "was not closed"),
        ([open_round(1), close_round(1), save_round(1, HOSPITAL_IDS[1:])], "was not closed with these"),
        ([open_round(1), close_round(1), save_round(1), log.RoundAbandoned(1, "")], "round_id=1 is not active"),
        ([open_round(1), close_round(1), log.RoundAbandoned(1, ""), save_round(1)], "round_id=1 is not active"),
        ([close_unlogged_round(1)], "reserved_round_id=0"),
        ([RESERVATION, close_unlogged_round(4)], "reserved_round_id=3"),
        ([RESERVATION, close_unlogged_round(1), log.RoundsReserved(4)], "below next_round_id=5"),
        ([RESERVATION, log.RoundsReserved(4), close_unlogged_round(1)], "last_round_id=3"),
        ([RESERVATION, close_unlogged_round(2), close_unlogged_round(1)], "last_round_id=2"),
        ([RESERVATION, close_unlogged_round(1), close_unlogged_round(1)], "already closed"),
        ([RESERVATION, close_unlogged_round(1), close_unlogged_round(2), save_round(2)], "not the first"),
        ([RESERVATION, close_unlogged_round(1), log.RoundAbandoned(2, "")], "not the first"),
        ([RESERVATION, close_unlogged_round(1), JOB], "round_id=1 is active"),
        ([ROSTER_CHANGE, ROSTER_CHANGE], "version=1 is not newer"),
        ([open_round(5), log.LogRecovered(4, is_forced=False)], "round_id_floor=4"),
        ([log.LogRecovered(100, is_forced=False), open_round(100)], "does not exceed last_round_id=100"),
        ([log.AggregatesPruned(2, 0)], "checkpoint_index=2"),
    ],
)
def test_invalid_transition_is_refused(bodies, message):
    apply_bodies(*bodies[:-1])
    with pytest.raises(LogError, match=message):
        apply_bodies(*bodies)


def test_overlapping_rounds_end_in_order_and_extend_the_reservation():
    closed = RESERVATION, log.RoundAbandoned(1, "no uploads"), *map(close_unlogged_round, (2, 3, 4))
    state = apply_bodies(*closed)
    assert (state.active_round_ids, state.ended_round_id, state.next_round_id) == ((2, 3, 4), 1, 8)
    state = apply_bodies(*closed, log.RoundsReserved(8), log.RoundAbandoned(2, "timeout"), save_round(3))
    assert [entry.body.round_id for entry in state.closed_entries] == [4]
    assert (state.version.round_id, state.abandoned_round_count, state.next_round_id) == (3, 2, 11)
    state = apply_bodies(*closed, log.LogRecovered(100, is_forced=True))
    assert (state.closed_entries, state.abandoned_round_count, state.next_round_id) == ((), 4, 101)


def test_only_a_forced_recovery_abandons_the_closed_round_and_reissues_the_model():
    closed = open_round(1), close_round(1)
    state = apply_bodies(*closed, log.LogRecovered(100, is_forced=False), save_round(1))
    assert (state.version.round_id, state.ended_round_id) == (1, 100)
    state = apply_bodies(*closed, log.LogRecovered(100, is_forced=True))
    assert (state.plan, state.version.round_id, state.version.digest) == (None, 100, b"first model")


@pytest.mark.parametrize("change", [{"index": 3}, {"previous_hash": bytes(32)}, {"coordinator_id": 1}, {"term": 2}])
def test_changed_entry_breaks_its_signature_and_the_chain(change):
    state = apply_bodies()
    entry = create_entry(state, log.TermStarted())
    log.verify_entry(entry, ROSTER)
    successor = create_entry(log.apply_entry(state, entry), log.TermStarted())
    changed_entry = replace(entry, **change)
    with pytest.raises(ProtocolError, match="coordinator_id="):
        log.verify_entry(changed_entry, ROSTER)
    with pytest.raises(LogError, match="does not extend"):
        log.apply_entry(log.apply_entry(state, changed_entry), successor)


def test_hash_and_signature_cover_the_stored_body():
    stored_body = msgspec.Raw(msgspec.msgpack.encode({"type": "RoundAbandoned", "round_id": 1, "reason": "timeout"}))
    content = msgspec.msgpack.encode(create_entry(apply_bodies(), stored_body))
    entry = msgspec.msgpack.decode(content, type=log.Entry)
    assert entry.body == log.RoundAbandoned(1, "timeout")
    assert entry.entry_hash == hashlib.sha256(content).digest()
    assert msgspec.msgpack.encode(entry) == content
    log.verify_entry(entry, ROSTER)


def test_malformed_body_is_refused_with_its_entry():
    content = msgspec.msgpack.encode(create_entry(apply_bodies(), log.TermStarted()))
    with pytest.raises(msgspec.DecodeError, match="is malformed"):
        msgspec.msgpack.decode(content.replace(b"TermStarted", b"TermUnknown"), type=log.Entry)
