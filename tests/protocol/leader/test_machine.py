from padsum.protocol.leader.effects import Fence, Send
from padsum.protocol.leader.machine import MAX_WELCOMES_PER_POLL, Leader
from padsum.protocol.log import LogState
from padsum.protocol.messages import NONCE_BYTES, Hello
from padsum.protocol.policy import Policy, RoundSettings
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.signing import Signer

HOSPITAL_COUNT = 30


def test_restarted_hospitals_are_welcomed_after_one_fence_and_a_few_per_poll():
    signer = Signer(bytes(32))
    members = tuple(Member(key, f"hospital-{key}", signer.public_key) for key in range(HOSPITAL_COUNT))
    state = LogState(signed_roster=sign_roster(Roster("test", 1, members, (), HOSPITAL_COUNT), signer))
    leader = Leader(1, state, None, None, Policy(1, 11), RoundSettings(), 0.0)
    hello = Hello(term=1, boot_nonce=bytes(NONCE_BYTES), is_confirmed=False, roster_version=1, model_digest=b"")
    for member in members:
        leader.handle_hello(member.member_id, hello, 0.0)
    assert [type(effect) for effect in leader.poll(0.0)] == [Fence]
    leader.handle_fence()
    batches = [leader.poll(1.0)]
    while leader.deadline <= 1.0:
        batches.append(leader.poll(1.0))
    assert max(map(len, batches)) == MAX_WELCOMES_PER_POLL
    effects = [effect for batch in batches for effect in batch]
    assert {type(effect) for effect in effects} == {Send}
    assert [key for effect in effects for key in effect.hospital_ids] == list(range(HOSPITAL_COUNT))
