import pytest

from padsum.config.federation import MAX_HOSPITAL_COUNT
from padsum.datapath import messages
from padsum.datapath.aggregator import Aggregator
from padsum.masking import task
from padsum.protocol.log import LogState, RosterChanged, create_entry
from padsum.protocol.messages import Witness, encode_message
from padsum.protocol.roster import Member, Roster, sign_roster
from padsum.protocol.round_messages import Open, Upload
from padsum.protocol.signing import Signer, generate_signing_key
from tests.datapath.test_dispatcher import Relay
from tests.protocol.scripting import Script


def test_frame_limit_admits_a_witness_with_the_largest_roster():
    signer = Signer(generate_signing_key())
    members = tuple(Member(key, "\N{HOSPITAL}" * 100, signer.public_key) for key in range(MAX_HOSPITAL_COUNT))
    roster = Roster("federation", 2, members, members[:5], MAX_HOSPITAL_COUNT)
    entry = create_entry(LogState(), RosterChanged(sign_roster(roster, signer)), 1, 0, 0.0, signer)

    assert (
        len(encode_message(Witness(entry)))
        <= Aggregator(lambda: entry.body.signed_roster, None, None).get_frame_limit()
    )


@pytest.mark.xfail(reason="an aggregator adds every upload on its event loop", strict=True, raises=AssertionError)
def test_large_upload_is_not_added_on_the_event_loop(monkeypatch):
    script = Script()
    script.delay_messages(Open, [0])
    script.run_until(lambda: script.get_in_transit(0, Open))
    plan = script.get_in_transit(0, Open)[0].plan
    script.delay_messages(Upload, [0])
    script.run_until(lambda: script.get_in_transit(0, Upload))
    upload = script.get_in_transit(0, Upload)[0]
    relay = Relay(Script().leader)
    relay.start_session(0)
    relay.link.link.send(messages.Configure(2**20, 1.0, True))
    relay.link.link.send(messages.StartRound(plan))
    monkeypatch.setattr(task, "MIN_THREADED_VALUE_COUNT", plan.task.length)

    relay.aggregator.handle_frame(*relay.aggregator.connections.values(), encode_message(upload))

    assert relay.aggregator.upload_count == 0
