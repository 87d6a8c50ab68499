"""A hospital contributes again after its line was congested."""

from padsum.masking import task
from padsum.protocol.history import MAX_STEP_COUNT
from padsum.protocol.hospital.inputs import MAX_QUEUED_SUM_COUNT
from padsum.protocol.messages import CoordinatorMessage, Publish, SessionMessage
from padsum.protocol.round_messages import Open
from tests.protocol.hospital.test_inputs import SizedScript

HOSPITAL_ID = 10


class HubScript(SizedScript):
    """HOSPITAL_ID is no hub, so it holds no pads."""

    hub_count = 3


def test_hospital_that_drops_the_sum_of_a_round_that_planned_it_is_planned_again(monkeypatch):
    monkeypatch.setattr(task, "MIN_THREADED_VALUE_COUNT", 10)
    script = HubScript()
    script.start_job("a")
    script.save_rounds(2, "a")
    # Its offer of an update reaches the leader late, so it is planned while it is some sums behind.
    script.delay_messages(SessionMessage, [HOSPITAL_ID])
    script.save_rounds(3, "a")
    script.delay_messages(SessionMessage | CoordinatorMessage, [HOSPITAL_ID])
    script.save_rounds(1, "a")
    script.delay_messages(CoordinatorMessage, [HOSPITAL_ID])
    script.save_rounds(MAX_STEP_COUNT + 3, "a")
    sum_ids = [item.entry.body.round_id for item in script.get_in_transit(HOSPITAL_ID, Publish)]
    planned_ids = [item.plan.round_id for item in script.get_in_transit(HOSPITAL_ID, Open)]
    assert planned_ids == [sum_ids[MAX_QUEUED_SUM_COUNT]]
    script.delay_messages()
    script.run_for(15)
    round_id = script.state.jobs["a"].saved_round_id
    script.save_rounds(5, "a")
    assert script.state.jobs["a"].get_included_round_id(HOSPITAL_ID) > round_id
