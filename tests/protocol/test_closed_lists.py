"""What the log tells a hospital about uploads that its other processes have made."""

from padsum.protocol import log
from padsum.protocol.round_messages import Acknowledge, Response, Upload
from tests.protocol.scripting import Script


def reconnect_hospital(script, hospital_id, import_id):
    script.disconnect_hospital(hospital_id)
    hospital = script.hospitals[hospital_id]
    script.hosts[hospital_id].import_id = import_id
    script.connect_hospital(hospital_id)
    script.run_until(lambda: hospital.is_subscribed("0"))
    return hospital.jobs["0"].acceptance


def test_log_names_each_data_set_once_and_before_its_first_unmasking():
    script = Script()
    for import_ids in [("a",), ("a", "b")]:
        assert reconnect_hospital(script, 0, import_ids[-1]).import_ids == import_ids[:-1]
        script.run_until(lambda expected=import_ids: script.job_state.import_ids.get(0) == expected)
        assert any(entry.body.import_ids for entry in script.state.closed_entries)
        script.replace_leader()
        count = script.state.saved_round_count + 5
        script.run_until(lambda expected=count: script.state.saved_round_count >= expected)
    bodies = script.get_bodies(log.RoundClosed).values()
    assert [body.import_ids for body in bodies if body.import_ids] == [((0, "a"),), ((0, "b"),)]
    assert reconnect_hospital(script, 1, "c").import_ids == ()
    assert reconnect_hospital(script, 1, "b").import_ids == ("b",)


def test_acceptance_charges_a_closed_round_that_was_abandoned():
    script = Script(max_active_rounds=1)
    script.delay_messages(Response)
    script.run_until(lambda: script.state.abandoned_round_count, 600)
    acceptance = reconnect_hospital(script, 0, "")
    assert acceptance.included_round_ids == ()
    assert script.hosts[0].job_costs["0"].costs["train"] >= len(script.get_bodies(log.RoundClosed)) > 0


def test_acceptance_charges_an_upload_that_can_still_be_listed():
    script = Script(max_active_rounds=1)
    script.delay_messages(Acknowledge)
    script.run_until(lambda: any(item.has_unlisted_upload(0) for item in script.leader.rounds.values()))
    reconnect_hospital(script, 0, "")
    assert script.hosts[0].job_costs["0"].costs == {"train": 1.0}
    assert not script.get_bodies(log.RoundClosed)


def test_costs_name_each_selection_from_its_first_upload_on():
    script = Script(max_active_rounds=1)
    reconnect_hospital(script, 0, "a.1")
    script.run_until(lambda: script.job_state.import_ids.get(0))
    script.delay_messages(Acknowledge)
    script.hosts[0].import_id = "a.2"
    job = script.leader.jobs["0"]
    script.run_until(lambda: any(item.import_ids.get(0) == "a.2" for item in job.rounds.values()))
    reconnect_hospital(script, 0, "")
    assert (script.hosts[0].job_costs["0"].import_ids, script.job_state.import_ids[0]) == (("a.1", "a.2"), ("a.1",))
    assert reconnect_hospital(script, 1, "a").import_ids == ("a",)


def test_log_names_the_data_set_of_an_upload_that_a_later_import_has_overtaken():
    script = Script(max_active_rounds=1)
    script.hosts[0].import_id = "a"
    script.delay_messages(Upload)
    script.run_until(lambda: script.get_in_transit(0, Upload))
    reconnect_hospital(script, 0, "b")
    script.delay_messages()
    script.run_until(lambda: script.get_bodies(log.RoundClosed))
    [body] = script.get_bodies(log.RoundClosed).values()
    assert body.import_ids == ((0, "a"),)
