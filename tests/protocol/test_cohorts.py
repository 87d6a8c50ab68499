"""Any hospital holds pads, but only the consenting members of a cohort get its job's sums and models."""

import dataclasses

import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused
from padsum.protocol import log
from padsum.protocol.aggregate import MAX_VALUE_COUNT
from padsum.protocol.hospital import round_table
from padsum.protocol.messages import HolderProbe, JobOffer, ModelSnapshot, Publish, Status, Subscribe, Unsubscribe
from padsum.protocol.round_messages import Acknowledge, Confirm, Decline, Open, Response, Upload
from tests.protocol.jobs import JobScript

COHORT_IDS = set(range(13))
OUTSIDER_ID = 15


def start_script(**fields):
    script = JobScript()
    script.start_job("a", sorted(COHORT_IDS), **fields)
    return script


def receive_plan(script, hospital_id):
    script.run_until(lambda: script.get_in_transit(hospital_id, Open))
    return script.get_in_transit(hospital_id, Open)[0]


def send_plan(script, hospital_id, message, **changes):
    """Return the reason of the hospital's refusal, or an empty string."""
    script._deliver_item(hospital_id, replace(message, plan=(plan := replace(message.plan, **changes))))
    declines = script.get_in_transit(hospital_id, Decline)
    return "".join(item.reason for item in declines if item.round_id == plan.round_id and not item.is_holding)


def test_outsiders_hold_pads_and_witness_the_log_but_get_no_sum_or_model():
    script = start_script(planned_round_count=8)
    script.run_until(lambda: script.leader.sessions.get_accepted_ids() == list(range(script.hospital_count)))
    script.leader.handle_message(OUTSIDER_ID, Subscribe("a"), script.now)
    script.save_rounds(8, "a")
    script.run_for(1)
    script.check_saved_sums()
    last_round = script.get_job_bodies(log.RoundClosed, "a")[-1]
    assert set(last_round.participant_ids) == COHORT_IDS and OUTSIDER_ID in last_round.plan.layout.holder_ids
    assert script.get_recipient_ids(Publish | ModelSnapshot | JobOffer, "a") == COHORT_IDS
    assert script.voided_round_ids[last_round.round_id] == script.hospital_count
    assert all(hospital.build_witness().entry == script.state.version_entry for hospital in script.hospitals)


@pytest.mark.parametrize("is_connected", [False, True])
def test_site_gets_no_model_of_another_revision_until_it_has_approved_that(is_connected):
    script = JobScript()
    (host := script.hosts[0]).approved_revision = 0
    script.start_job("a")
    script.save_rounds(2, "a")
    script.leader.quiesce_job("a")
    script.run_until(lambda: script.leader.is_job_idle("a"))
    script.run_for(1)
    if not is_connected:
        script.disconnect_hospital(0)
    model = dataclasses.replace(script.leader.jobs["a"].model, revision=1)
    script.delivered.clear()
    script.commit_change(log.JobChanged("running", model.digest, False, "a"), model)
    script.leader.unquiesce_job("a")
    host.get_abstention = lambda job: "awaiting approval" if isinstance(job, JobOffer) and job.job_id == "a" else None
    script.save_rounds(2, "a")
    if not is_connected:
        script.connect_hospital(0)
    script.run_until(lambda: 0 in script.leader.jobs["a"].subscriptions.refusals)
    assert 0 not in script.get_recipient_ids(Publish | ModelSnapshot, "a")
    del host.get_abstention
    host.approved_revision = 1
    script.hospitals[0].recheck_jobs()
    script.run_until(lambda: 0 in script.get_job_bodies(log.RoundSaved, "a")[-1].participant_ids)


@pytest.mark.parametrize("abstention", ["refused", "awaiting approval"])
def test_member_gets_models_only_while_it_consents(abstention):
    script = JobScript()
    script.set_abstention(3, abstention, "a")
    script.start_job("a")
    script.save_rounds(5, "a")
    last_round = script.get_job_bodies(log.RoundClosed, "a")[-1]
    assert 3 in last_round.plan.layout.holder_ids and 3 not in last_round.participant_ids
    assert 3 in script.get_recipient_ids(JobOffer, "a") - script.get_recipient_ids(Publish | ModelSnapshot, "a")
    assert script.leader.jobs["a"].subscriptions.abstentions[3] == abstention

    script.set_abstention(3, None, "a")
    script.run_until(lambda: script.state.jobs["a"].get_included_round_id(3))
    script.set_abstention(3, abstention, "a")
    script.run_for(1)
    script.delivered.clear()
    script.replace_leader()
    script.save_rounds(5, "a")
    assert 3 not in script.get_recipient_ids(Publish | ModelSnapshot, "a")
    assert not script.get_events(MessageRefused)


def test_member_whose_limits_refuse_the_job_gets_no_model():
    script = JobScript()
    script.hosts[3].refusals["a"] = script.hosts[4].refusals["a"] = "no data set"
    script.start_job("a", planned_round_count=30)
    script.save_rounds(3, "a")
    assert script.get_recipient_ids(Publish | ModelSnapshot, "a").isdisjoint({3, 4})
    assert script.leader.jobs["a"].subscriptions.refusals[3].problem == "no data set"

    script.hosts[4].refusals.clear()
    script.hospitals[4].recheck_jobs()
    script.run_until(lambda: "a" not in script.hospitals[3].jobs)
    assert script.state.jobs["a"].is_finished and script.state.jobs["a"].get_included_round_id(4)
    assert 3 not in script.get_recipient_ids(Publish | ModelSnapshot, "a")


def test_change_that_crosses_the_end_of_a_subscription_is_offered():
    script = start_script()
    script.save_rounds(2, "a")
    script.delay_messages(Unsubscribe)
    script.set_abstention(3, "refused", "a")
    script.stop_job("a")
    script.run_for(1)
    script.delay_messages()
    script.run_until(lambda: (offer := script.hospitals[3].jobs["a"].offer) and offer.status == "stopped")


@pytest.mark.parametrize("is_stopped", [False, True])
def test_members_release_the_last_model_and_do_not_fetch_it_again(is_stopped):
    script = start_script(planned_round_count=100 if is_stopped else 3)
    script.save_rounds(3, "a")
    if is_stopped:
        script.stop_job("a")
    jobs = [script.hospitals[key].jobs["a"] for key in COHORT_IDS]
    script.run_until(lambda: all(job.model is None for job in jobs))
    assert {job.versions.version for job in jobs} == {script.state.jobs["a"].version}
    script.delivered.clear()
    script.replace_leader()
    script.run_for(3)
    assert script.get_recipient_ids(JobOffer, "a") and not script.get_recipient_ids(ModelSnapshot, "a")


def test_last_model_goes_to_an_absent_participant_but_not_to_a_site_that_approves_afterwards():
    script = JobScript()
    script.set_abstention(3, "awaiting approval", "a")
    script.start_job("a", planned_round_count=8)
    script.run_until(lambda: script.state.jobs["a"].get_included_round_id(4))
    script.disconnect_hospital(4)
    script.run_until(lambda: script.state.jobs["a"].is_finished)
    script.set_abstention(3, None, "a")
    script.connect_hospital(4)
    versions, final_version = script.hospitals[4].jobs["a"].versions, script.state.jobs["a"].version
    script.run_until(lambda: versions.version == final_version and "a" not in script.hospitals[3].jobs)
    assert 3 not in script.get_recipient_ids(Publish | ModelSnapshot, "a")


def test_queued_job_is_only_offered():
    script = start_script(status="queued")
    script.run_for(3)
    assert script.get_recipient_ids(JobOffer, "a") == COHORT_IDS
    assert not script.get_recipient_ids(ModelSnapshot, "a")


def test_outsider_that_stops_answering_holds_again_only_once_it_answers():
    def is_holder():
        return OUTSIDER_ID in script.get_job_bodies(log.RoundClosed, "a")[-1].plan.layout.holder_ids

    script = start_script()
    script.save_rounds(3, "a")
    script.delay_messages(Acknowledge | Confirm | Response | HolderProbe, [OUTSIDER_ID])
    script.save_rounds(5, "a")
    for _ in range(10):
        script.save_rounds(1, "a")
        assert not is_holder()
    script.delay_messages()
    script.run_until(is_holder)


def test_contributor_refuses_a_plan_with_a_contributor_outside_the_signed_cohort():
    message = receive_plan(script := start_script(), 0)
    layout = replace(message.plan.layout, contributor_ids=(*message.plan.layout.contributor_ids, OUTSIDER_ID))
    assert "signed cohort" in send_plan(script, 0, message, layout=layout)
    assert not script.get_in_transit(0, Upload)


def test_member_masks_nothing_under_the_plan_of_a_job_whose_model_it_lacks():
    message = receive_plan(script := start_script(), 0)
    assert not send_plan(script, 0, message, job_id="b")
    assert "no subscription" in script.get_in_transit(0, Decline)[0].reason and not script.get_in_transit(0, Upload)


def test_holder_without_a_model_checks_the_plan_and_bounds_its_memory(monkeypatch):
    message = receive_plan(script := start_script(), OUTSIDER_ID)
    task = replace(message.plan.task.widen(), length=MAX_VALUE_COUNT)
    assert "roster_version" in send_plan(script, OUTSIDER_ID, message, roster_version=2)
    assert "length=" in send_plan(script, OUTSIDER_ID, message, task=replace(task, length=MAX_VALUE_COUNT + 1))
    reasons = [
        send_plan(script, OUTSIDER_ID, message, task=task, round_id=key, job_id=str(key)) for key in range(50, 90)
    ]
    assert "pad_bytes=" in reasons[-1]
    monkeypatch.setattr(round_table, "MAX_JOB_COUNT", 60)
    reasons = [send_plan(script, OUTSIDER_ID, message, round_id=key, job_id=str(key)) for key in range(100, 161)]
    assert not reasons[0] and "MAX_JOB_COUNT" in reasons[-1]


def test_leader_keeps_a_snapshot_only_until_its_last_recipient_has_loaded_it():
    script = JobScript()
    script.delay_messages(Status, [3])
    script.start_job("a", status="paused")
    script.run_for(2)
    assert script.leader.jobs["a"].history.has_snapshot
    script.delay_messages()
    script.run_for(1)
    assert not script.leader.jobs["a"].history.has_snapshot
