"""What the log tells a hospital about uploads that its other processes have made."""

import dataclasses

from padsum.protocol import log
from padsum.protocol.round_messages import Response
from tests.protocol.scripting import Script


def reconnect_hospital(script, hospital_id, import_id):
    script.disconnect_hospital(hospital_id)
    hospital = script.hospitals[hospital_id]
    hospital._identity, hospital.acceptance = dataclasses.replace(hospital._identity, import_id=import_id), None
    script.connect_hospital(hospital_id)
    script.run_until(lambda: hospital.acceptance is not None)
    return hospital.acceptance


def test_log_names_each_data_set_once_and_before_its_first_unmasking():
    script = Script()
    for import_ids in [("a",), ("a", "b")]:
        assert reconnect_hospital(script, 0, import_ids[-1]).import_ids == import_ids[:-1]
        script.run_until(lambda expected=import_ids: script.state.job_import_ids.get(0) == expected)
        assert script.state.last_listed_round_ids[0] > script.state.last_included_round_ids.get(0, 0)
        script.replace_leader()
        count = script.state.saved_round_count + 5
        script.run_until(lambda expected=count: script.state.saved_round_count >= expected)
    bodies = script.get_bodies(log.RoundClosed).values()
    assert [body.import_ids for body in bodies if body.import_ids] == [((0, "a"),), ((0, "b"),)]
    assert reconnect_hospital(script, 1, "c").import_ids == ()
    assert reconnect_hospital(script, 1, "b").import_ids == ("b",)


def test_acceptance_names_a_closed_round_that_was_abandoned():
    script = Script(max_active_rounds=1)
    script.delay_messages(Response)
    script.run_until(lambda: script.state.abandoned_round_count, 600)
    acceptance = reconnect_hospital(script, 0, "")
    assert acceptance.included_round_id == 0
    assert acceptance.listed_round_id in script.get_bodies(log.RoundClosed)
