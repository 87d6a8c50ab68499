"""A hospital's timeout of a round runs while the leader commits that round's list."""

from padsum.events import AuditRecord, MessageRefused, PlanAccepted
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
    accepted = AuditRecord(0.0, 0.0, script.get_events(PlanAccepted)[0])
    early, late = (AuditRecord(0.0, fraction * closed.plan.timeout_s, refusals[0]) for fraction in (0.5, 1))
    assert not select_unexpected_refusals([accepted, late])
    assert select_unexpected_refusals([accepted, early]) == select_unexpected_refusals([late]) == refusals[:1]
    script.check_saved_sums()
