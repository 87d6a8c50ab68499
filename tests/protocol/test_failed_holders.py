"""A holder that fails after the list is left out of the next plans, and returns once it is healthy."""

import pytest

from padsum.protocol.log import RoundAbandoned, RoundSaved
from padsum.protocol.round_messages import Decline, Response
from tests.protocol import scripting
from tests.protocol.scripting import POLICY, Script

FAILING_ID = 1


class HubScript(Script):
    """Its hubs allow no spare, but a round without one of them."""

    hub_count = POLICY.collusion_threshold + 2

    def count_rounds(self, body_type):
        return len(self.get_bodies(body_type))

    def run_rounds(self, round_count, timeout_s=60.0):
        expected_count = self.state.saved_round_count + round_count
        self.run_until(lambda: self.state.saved_round_count >= expected_count, timeout_s)

    def wait_for_holder(self, hospital_id, timeout_s=60.0):
        self.run_until(
            lambda: any(hospital_id in item.plan.layout.holder_ids for item in self.leader.rounds.values()), timeout_s
        )


def fail_responses(script, failure):
    def decline_response(hospital_id, message):
        is_failing = hospital_id == FAILING_ID and isinstance(message, Response)
        return Decline(message.round_id, "planted", is_holding=False) if is_failing else message

    if failure == "decline":
        script.alter_message = decline_response
    else:
        script.delay_messages(Response, [FAILING_ID])


def heal_responses(script):
    script.alter_message = lambda hospital_id, message: message
    script.delay_messages()


@pytest.mark.parametrize("failure", ["decline", "hang"])
def test_holder_that_costs_a_closed_round_is_left_out_of_the_next(failure):
    script = HubScript(max_active_rounds=1)
    script.run_rounds(2)
    script.wait_for_holder(FAILING_ID)
    fail_responses(script, failure)
    script.run_until(lambda: script.count_rounds(RoundAbandoned))
    script.run_rounds(2)
    assert script.count_rounds(RoundAbandoned) == 1

    heal_responses(script)
    script.wait_for_holder(FAILING_ID)
    script.run_rounds(2)
    assert script.count_rounds(RoundAbandoned) == 1
    script.check_saved_sums()


def test_failing_holder_costs_a_paced_job_few_of_its_rounds(monkeypatch):
    monkeypatch.setattr(scripting, "TICK_S", 0.5)
    script = HubScript(interval_s=90.0)
    script.run_rounds(1)
    fail_responses(script, "decline")
    script.run_rounds(10, timeout_s=1000)
    assert script.count_rounds(RoundAbandoned) <= 4

    heal_responses(script)
    script.wait_for_holder(FAILING_ID, timeout_s=17 * 90)


def test_holder_that_reports_a_problem_is_in_no_plan_until_it_ends():
    script = HubScript(max_active_rounds=1)
    script.hosts[FAILING_ID].holder_problem = "planted"
    fail_responses(script, "decline")
    script.run_rounds(3)
    assert not script.count_rounds(RoundAbandoned)
    assert script.job_coordinator.health.get_penalty(FAILING_ID).reason == "planted"

    script.hosts[FAILING_ID].holder_problem = ""
    heal_responses(script)
    script.wait_for_holder(FAILING_ID)


def test_timeout_grows_to_responses_that_are_slower_than_the_uploads(monkeypatch):
    def is_delayed(hospital_id, item):
        if not isinstance(item, Response):
            return False
        is_arriving = script.now < sent_times.setdefault((hospital_id, item.round_id), script.now) + 12
        (script.sending_ids.add if is_arriving else script.sending_ids.discard)(hospital_id)
        return is_arriving

    monkeypatch.setattr(scripting, "TICK_S", 0.1)
    script, sent_times = HubScript(timeout_s=6.0, max_active_rounds=1), {}
    script.run_rounds(2)
    script.is_delayed = is_delayed
    script.run_rounds(4, timeout_s=120)
    assert script.count_rounds(RoundAbandoned) == 1
    assert script.count_rounds(RoundSaved) == 6

    measurements = script.leader.export_scheduler_state(script.now)
    timeout_s = script.job_coordinator.choose_timeout()
    script.replace_leader()
    script.leader.import_scheduler_state(measurements, 0.0, script.now)
    script.run_rounds(2, timeout_s=120)
    assert script.job_coordinator.choose_timeout() == timeout_s


def test_holder_that_stalls_a_plan_with_the_fewest_holders_is_left_out_of_the_next():
    script = HubScript(max_active_rounds=1)
    script.disconnect_hospital(0)
    script.run_rounds(2)
    script.wait_for_holder(FAILING_ID)
    [round_] = script.leader.rounds.values()
    assert len(round_.plan.layout.holder_ids) == POLICY.collusion_threshold + 1
    fail_responses(script, "hang")
    script.connect_hospital(0)
    script.run_until(lambda: script.count_rounds(RoundAbandoned))
    script.run_rounds(2)
    assert script.count_rounds(RoundAbandoned) == 1


class MinimalHubScript(HubScript):
    """Every round needs every hub."""

    hub_count = POLICY.collusion_threshold + 1


def stall_needed_hub(monkeypatch):
    """Return a script in which the hub's slow disk has just earned it a suspension of 40 s."""
    monkeypatch.setattr(scripting, "TICK_S", 0.1)
    script = MinimalHubScript(max_active_rounds=1)
    script.run_rounds(2)
    script.hosts[FAILING_ID].is_disk_slow = True
    fail_responses(script, "hang")
    script.run_until(lambda: script.count_rounds(RoundAbandoned) == 4, 120)
    script.run_for(2)
    assert script.job_coordinator.health.get_penalty(FAILING_ID).ends_at > script.now + 30
    return script


def test_rounds_resume_once_the_slow_disk_of_a_needed_hub_has_recovered(monkeypatch):
    script = stall_needed_hub(monkeypatch)
    assert script.job_coordinator.wait.reason.startswith("waiting for hubs")
    script.hosts[FAILING_ID].is_disk_slow = False
    heal_responses(script)
    script.run_rounds(1, timeout_s=5)


def test_disk_that_only_seems_to_recover_costs_one_further_round(monkeypatch):
    script = stall_needed_hub(monkeypatch)
    for is_slow in (False, True) * 8:
        script.hosts[FAILING_ID].is_disk_slow = is_slow
        script.run_for(3)
    assert script.count_rounds(RoundAbandoned) == 5
