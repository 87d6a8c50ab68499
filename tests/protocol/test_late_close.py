"""A hospital's timeout of a round runs while the leader commits that round's list."""

from padsum.events import MessageRefused
from padsum.protocol import log
from padsum.protocol.round_messages import Close
from tests.protocol.scripting import Script
from tests.support.refusals import select_unexpected_refusals


def test_hospital_refuses_a_list_after_its_timeout_and_takes_part_again():
    script = Script()
    script.delay_messages(Close)
    script.run_until(lambda: script.get_bodies(log.RoundClosed))
    [closed] = script.get_bodies(log.RoundClosed).values()
    script.now += closed.plan.timeout_s
    script.delay_messages()
    script.run_until(lambda: script.get_bodies(log.RoundSaved), timeout_s=600.0)
    refusals = script.get_events(MessageRefused)
    assert {event.reason for event in refusals} == {f"round_id={closed.round_id} is not active at this hospital"}
    assert not select_unexpected_refusals(script.get_events(object))
    assert select_unexpected_refusals(refusals) == refusals
    script.check_saved_sums()
