import hashlib

import msgspec
import pytest
from msgspec.structs import replace

from padsum.masking.layout import Layout
from padsum.masking.policy import Policy
from padsum.masking.task import Task
from padsum.protocol import log
from padsum.protocol.errors import LogError, ProtocolError
from padsum.protocol.log_transitions import apply_entry
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer
from tests.support.latest_job import get_job_state

SIGNER = Signer(bytes(32))
ROSTER = Roster("test", 1, (), (Member(0, "coordinator-0", SIGNER.public_key),), 0)
HOSPITAL_IDS = tuple(range(10))
JOB_ID = "a1"
JOB = log.JobChanged("running", b"first model", True, JOB_ID)
RESERVATION = log.RoundsReserved(1, 3)
ROSTER_CHANGE = log.RosterChanged(sign_roster(ROSTER, SIGNER))


def create_plan(round_id):
    layout = Layout("striped", HOSPITAL_IDS, HOSPITAL_IDS)
    return RoundPlan(round_id, 1, 1, b"", Task("train", 1, 1), Policy(1, 10), layout, b"", 25.0)


def close_round(round_id, job_id=JOB_ID):
    return log.RoundClosed(round_id, b"", HOSPITAL_IDS, b"", create_plan(round_id), job_id=job_id)


def save_round(round_id, participant_ids=HOSPITAL_IDS, job_id=JOB_ID):
    return log.RoundSaved(round_id, participant_ids, 1, b"", b"next model", has_checkpoint=False, job_id=job_id)


def abandon_round(round_id, job_id=JOB_ID):
    return log.RoundAbandoned(round_id, "timeout", job_id=job_id)


def create_entry(state, body, term=1):
    return log.create_entry(state, body, term, 0, 0.0, SIGNER)


def extend_log(state, *bodies, term=1):
    for body in bodies:
        state = apply_entry(state, create_entry(state, body, term))
    return state


def apply_bodies(*bodies):
    return extend_log(log.LogState(), JOB, RESERVATION, *bodies)


def test_only_a_saved_round_changes_the_version_but_every_closed_one_counts():
    abandoned = close_round(1), abandon_round(1)
    assert get_job_state(apply_bodies(*abandoned)).version.digest == b"first model"
    assert get_job_state(apply_bodies(*abandoned, close_round(2))).ended_round_id == 1
    job = (state := apply_bodies(*abandoned, close_round(2), save_round(2))).jobs[JOB_ID]
    assert job.version == log.ModelVersion(2, state.index, b"next model")
    assert job.checkpoint.digest == b"first model"
    assert (state.saved_round_count, state.abandoned_round_count, job.closed_round_count) == (1, 1, 2)
    assert (job.active_round_ids, job.ended_round_id, job.get_included_round_id(9)) == ((), 2, 2)


@pytest.mark.parametrize(
    ("bodies", "message"),
    [
        ([close_round(1), replace(JOB, is_new_job=False)], "round_id=1 is active"),
        ([close_round(1), ROSTER_CHANGE], "round_id=1 is active"),
        ([abandon_round(1), close_round(1)], "last_round_id=1"),
        ([close_round(1), close_round(1)], "already closed"),
        ([save_round(1)], "round_id=1 is not active"),
        ([replace(close_round(1), plan=create_plan(2))], "the plan of round_id=2"),
        ([close_round(1), save_round(1, HOSPITAL_IDS[1:])], "was not closed with these"),
        ([close_round(1), save_round(1), abandon_round(1)], "round_id=1 is not active"),
        ([close_round(1), abandon_round(1), save_round(1)], "round_id=1 is not active"),
        ([close_round(1), close_round(4)], "reserved_round_id=3"),
        ([log.RoundsReserved(3, 3)], "below next_round_id=4"),
        ([close_round(2), close_round(1)], "last_round_id=2"),
        ([close_round(1), close_round(2), save_round(2)], "not the first"),
        ([close_round(1), abandon_round(2)], "not the first"),
        ([close_round(1, "b2")], "job_id=b2 is not"),
        ([log.JobChanged("paused", b"model", False, "b2")], "job_id=b2 is not"),
        ([ROSTER_CHANGE, ROSTER_CHANGE], "version=1 is not newer"),
        ([close_round(3), log.LogRecovered(2, is_forced=False)], "round_id_floor=2"),
        ([log.LogRecovered(2, is_forced=False), close_round(2)], "last_round_id=2"),
        ([log.AggregatesPruned(2, 0, JOB_ID)], "checkpoint_index=2"),
        ([JOB], "has already been started"),
        ([log.JobScheduled(JOB_ID, "queued", log.JobSchedule())], "from running to queued"),
    ],
)
def test_invalid_transition_is_refused(bodies, message):
    apply_bodies(*bodies[:-1])
    with pytest.raises(LogError, match=message):
        apply_bodies(*bodies)


def test_overlapping_rounds_end_in_order_across_blocks_and_terms():
    closed = apply_bodies(abandon_round(1), log.RoundsReserved(4, 4), *map(close_round, (2, 3, 4)))
    assert (get_job_state(closed).active_round_ids, get_job_state(closed).ended_round_id, closed.next_round_id) == (
        (2, 3, 4),
        1,
        8,
    )
    state = extend_log(closed, log.RoundsReserved(8, 3), abandon_round(2), save_round(3), term=2)
    assert [entry.body.round_id for entry in state.closed_entries] == [4]
    assert (get_job_state(state).version.round_id, state.abandoned_round_count, state.next_round_id) == (3, 2, 11)
    with pytest.raises(LogError, match="last_round_id=7"):
        extend_log(state, close_round(5), term=2)
    state = extend_log(closed, log.LogRecovered(100, is_forced=True))
    assert (state.closed_entries, state.abandoned_round_count, state.next_round_id) == ((), 4, 101)


def test_rounds_are_ordered_only_within_their_job():
    state = apply_bodies(replace(JOB, job_id="b2"))
    pause = log.JobChanged("paused", b"next model", False, JOB_ID)
    state = extend_log(state, close_round(3), close_round(1, "b2"), save_round(3), pause, save_round(1, job_id="b2"))
    versions = {job_id: (job.status, job.version.round_id) for job_id, job in state.jobs.items()}
    assert versions == {JOB_ID: ("paused", 3), "b2": ("running", 1)}


def test_first_change_after_an_upgrade_names_the_job_and_keeps_its_implicit_reservation():
    state, reservation = log.LogState(), {"type": "RoundsReserved", "first_round_id": 1}
    for body in (replace(JOB, job_id=""), reservation, close_round(3, ""), save_round(3, job_id="")):
        state = apply_entry(state, log.Entry(state.index + 1, state.head_hash, 1, 0, 0.0, log.encode_body(body)))
    state = extend_log(state, log.JobChanged("stopped", b"next model", False, JOB_ID))
    assert (list(state.jobs), get_job_state(state).version.round_id, state.next_round_id) == ([JOB_ID], 3, 7)


def test_only_a_forced_recovery_abandons_the_closed_round_and_reissues_the_model():
    job = get_job_state(apply_bodies(close_round(1), log.LogRecovered(100, is_forced=False), save_round(1)))
    assert (job.version.round_id, job.ended_round_id) == (1, 100)
    job = get_job_state(apply_bodies(close_round(1), log.LogRecovered(100, is_forced=True)))
    assert (job.active_round_ids, job.version.round_id, job.version.digest) == ((), 100, b"first model")


@pytest.mark.parametrize("change", [{"index": 4}, {"previous_hash": bytes(32)}, {"coordinator_id": 1}, {"term": 2}])
def test_changed_entry_breaks_its_signature_and_the_chain(change):
    state = apply_bodies()
    entry = create_entry(state, log.TermStarted())
    log.verify_entry(entry, ROSTER)
    successor = create_entry(apply_entry(state, entry), log.TermStarted())
    changed_entry = replace(entry, **change)
    with pytest.raises(ProtocolError, match="coordinator_id="):
        log.verify_entry(changed_entry, ROSTER)
    with pytest.raises(LogError, match="does not extend"):
        apply_entry(apply_entry(state, changed_entry), successor)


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


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [(b"format_version\x02", b"format_version\x03", "format_version"), (b"job_id", b"job_ix", "job_ix")],
)
def test_entry_of_a_later_release_is_refused(old, new, message):
    content = msgspec.msgpack.encode(create_entry(apply_bodies(), abandon_round(1)))
    with pytest.raises(msgspec.DecodeError, match=message):
        msgspec.msgpack.decode(content.replace(old, new), type=log.Entry)
