from padsum.coordinator import key_relay
from padsum.protocol.key_messages import BufferDemand, BufferDemands, KeyForward, KeyProblem, KeyProblemCause, KeyReport
from tests.support.keys import ManualClock
from tests.support.waiting import wait_until_async


async def test_each_recipient_gets_one_message_that_names_the_senders():
    sent, demands = {}, BufferDemands(BufferDemand(500, 500, 500))
    relay = key_relay.KeyRelay(sent.__setitem__, lambda hospital_id: demands)
    relay.handle_report(0, KeyReport({2: b"a"}, ()))
    relay.handle_report(1, KeyReport({2: b"b"}, ()))
    await wait_until_async(lambda: sent)
    assert sent == {0: KeyForward([], demands), 1: KeyForward([], demands), 2: KeyForward([(0, b"a"), (1, b"b")], None)}


async def test_payload_for_its_own_sender_returns_at_once():
    sent = {}
    key_relay.KeyRelay(sent.__setitem__, lambda hospital_id: BufferDemands()).handle_report(3, KeyReport({3: b"a"}, ()))
    assert sent == {3: KeyForward([(3, b"a")], None)}


async def test_problems_are_merged_by_source_and_cause_until_they_are_withdrawn_or_stale(monkeypatch):
    clock = ManualClock()
    monkeypatch.setattr(key_relay, "get_monotonic_time", clock)
    relay = key_relay.KeyRelay(lambda hospital_id, message: None, lambda hospital_id: BufferDemands())
    for hospital_id, cause, peer_ids in (
        (5, KeyProblemCause.UNREACHABLE, (0, 1)),
        (0, KeyProblemCause.UNREACHABLE, (5,)),
        (7, KeyProblemCause.HEALTH_TEST, (3,)),
    ):
        relay.handle_report(hospital_id, KeyReport({}, (KeyProblem(cause, "key-server-0", peer_ids, "no\nreply"),)))
    assert relay.get_problems()[0].description == (
        "key-server-0 is unreachable: no reply (links 0-5, 1-5; reported by hospitals 0, 5)"
    )
    relay.handle_report(7, KeyReport({}, ()))
    assert len(relay.get_problems()) == 1
    clock.now += 11
    assert relay.get_problems() == []
