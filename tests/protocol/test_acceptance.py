import dataclasses

import pytest

from padsum.protocol.messages import JobAccepted, StockReport
from tests.protocol.scripting import Script


def test_acceptance_names_as_many_saved_rounds_as_can_overlap():
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 5)
    assert script.state.update_count == 5 * script.hospital_count
    script.disconnect_hospital(0)
    script.connect_hospital(0)
    script.run_until(lambda: script.get_in_transit(0, JobAccepted))
    assert script.get_in_transit(0, JobAccepted)[0].included_round_ids == (3, 4, 5)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_hospital_with_buffered_key_is_ready_only_after_the_stock_report_of_its_session(has_new_leader):
    def record_message(hospital_id, message):
        if hospital_id == 3:
            sent.extend([message, *getattr(message, "subscriptions", ())])
        return message

    script, sent = Script(interval_s=5.0), []
    script.hospitals[3]._identity = dataclasses.replace(script.hospitals[3]._identity, buffers_key=True)
    script.run_until(lambda: script.state.saved_round_count == 1)
    script.run_for(1)
    script.alter_message = record_message
    if has_new_leader:
        script.replace_leader()
    else:
        script.disconnect_hospital(3)
        script.connect_hospital(3)
    script.run_for(1)
    is_offer = [bool(getattr(item, "is_ready", False) or getattr(item, "ready_task_id", "")) for item in sent]
    assert is_offer.index(True) > list(map(type, sent)).index(StockReport)
