from padsum.masking.policy import Policy
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.acceptance import MAX_TRANSFERS_PER_POLL
from padsum.protocol.leader.effects import Fence, Send
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import JobState, LogState
from padsum.protocol.messages import (
    NONCE_BYTES,
    Hello,
    JobAccepted,
    ModelSnapshot,
    SessionAccepted,
    StockReport,
    Subscribe,
)
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer
from padsum.scheduling.settings import RoundSettings
from tests.protocol.scripting import TrainingModel

HOSPITAL_COUNT = 30
JOB_ID = TrainingModel.job_id


def create_leader():
    signer = Signer(bytes(32))
    members = tuple(Member(key, f"hospital-{key}", signer.public_key) for key in range(HOSPITAL_COUNT))
    signed_roster = sign_roster(Roster("test", 1, members, (), HOSPITAL_COUNT), signer)
    state = LogState(jobs={JOB_ID: JobState("running")}, signed_roster=signed_roster)
    leader = Leader(1, state, {JOB_ID: ModelHistory(TrainingModel())}, {}, Policy(1, 11), RoundSettings(), 0.0)
    leader.poll(0.0)
    return leader


def create_hello(boot_index=0, is_confirmed=False):
    return Hello(1, bytes([boot_index]) * NONCE_BYTES, is_confirmed, 1, subscriptions=(Subscribe(JOB_ID),))


def start_session(leader, hospital_id, boot_index=0):
    leader.handle_hello(hospital_id, create_hello(boot_index, is_confirmed=True), 0.0)
    leader.poll(0.0)


def test_expired_key_accumulates_across_reconnections_and_restarts():
    leader, hospital_id, totals = create_leader(), HOSPITAL_COUNT - 1, []
    for boot_index, expired_bytes in ((0, 100), (0, 150), (1, 140), (2, 190)):
        start_session(leader, hospital_id, boot_index)
        leader.handle_message(hospital_id, StockReport((), 1, b"", b"", expired_bytes), 0.0)
        leader.handle_disconnect(hospital_id, 0.0)
        totals.append(leader.sessions.key_totals.expired_bytes)
    assert totals == [100, 150, 150, 200]


def test_restarted_hospitals_are_accepted_after_one_fence_and_a_few_per_poll():
    leader = create_leader()
    for hospital_id in range(HOSPITAL_COUNT):
        leader.handle_hello(hospital_id, create_hello(), 0.0)
    assert [type(effect) for effect in leader.poll(0.0)] == [Fence]
    leader.handle_fence()
    batches = [leader.poll(1.0)]
    while leader.deadline <= 1.0:
        batches.append(leader.poll(1.0))
    assert (
        max(sum(type(item.message) is ModelSnapshot for item in batch) for batch in batches) == MAX_TRANSFERS_PER_POLL
    )
    effects = [effect for batch in batches for effect in batch]
    assert {type(effect) for effect in effects} == {Send}
    for message_type in (SessionAccepted, JobAccepted):
        recipient_ids = [
            key for effect in effects if type(effect.message) is message_type for key in effect.hospital_ids
        ]
        assert recipient_ids == list(range(HOSPITAL_COUNT))
