"""A job's large arithmetic suspends that job alone, and a round or session may end meanwhile."""

import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused, PadsUsed
from padsum.masking import task
from padsum.protocol import log
from padsum.protocol.history import apply_step
from padsum.protocol.hospital.effects import Calculate
from padsum.protocol.hospital.round import HospitalRound
from padsum.protocol.messages import SessionMessage
from padsum.protocol.round_messages import Open, Response, Unmask
from tests.protocol.jobs import JobModel, JobScript

HOSPITAL_ID = 3


class SizedModel(JobModel):
    @property
    def task(self):
        return task.Task(self.job_id, 12 if self.job_id == "a" else 6, 127)


class SizedScript(JobScript):
    model_type = SizedModel

    def suspend_job(self, function):
        """Return the next calculation of job "a" that calls `function`, which stays in transit."""

        def is_delayed(hospital_id, item):
            is_own = hospital_id == HOSPITAL_ID and isinstance(item, Calculate)
            target = is_own and getattr(item.compute, "func", item.compute)
            if is_own and not calculations and getattr(target, "__func__", target) is function:
                calculations.append(item)
            return item in calculations

        calculations, self.is_delayed = [], is_delayed
        self.run_until(lambda: calculations)
        return calculations[0]

    def wait_for_inclusion(self, job_id):
        round_id = self.state.jobs[job_id].saved_round_id
        self.run_until(lambda: self.state.jobs[job_id].get_included_round_id(HOSPITAL_ID) > round_id)


@pytest.fixture
def script(monkeypatch):
    monkeypatch.setattr(task, "MIN_THREADED_VALUE_COUNT", 10)
    script = SizedScript()
    script.start_job("a", interval_s=2.0)
    script.start_job("b")
    script.save_rounds(2, "a", "b")
    return script


@pytest.mark.parametrize("function", [apply_step, HospitalRound.handle_fetched_pads, HospitalRound.handle_unmask])
def test_other_job_goes_on_during_a_calculation(script, function):
    script.delivered.clear()
    script.suspend_job(function)
    for _ in range(2):
        script.wait_for_inclusion("b")
    assert {item.job_id for _, item in script.delivered if isinstance(item, Calculate)} == {"a"}
    script.delay_messages()
    script.wait_for_inclusion("a")
    script.check_saved_sums()
    assert not script.get_events(MessageRefused)


def test_round_that_ends_during_its_response_keeps_its_pads_until_then_and_sends_nothing(script):
    calculation = script.suspend_job(HospitalRound.handle_unmask)
    round_ = calculation.compute.func.__self__
    script.disconnect_hospital(HOSPITAL_ID)
    script.run_until(lambda: round_.round_id in script.get_bodies(log.RoundSaved))
    script.connect_hospital(HOSPITAL_ID)
    script.run_until(lambda: script.hospitals[HOSPITAL_ID].session.is_accepted)
    symbols = [array for arrays in round_._held_symbols.values() for array in arrays]
    assert any(array.any() for array in symbols)

    script.events.clear()
    script._deliver_item(HOSPITAL_ID, calculation)
    assert [event.round_id for event in script.get_events(PadsUsed)] == [round_.round_id]
    assert not any(array.any() for array in symbols)
    assert round_.round_id not in [item.round_id for item in script.get_in_transit(HOSPITAL_ID, Response)]
    script.wait_for_inclusion("a")


def test_version_that_is_calculated_across_two_sessions_is_not_applied_twice(script):
    calculation = script.suspend_job(apply_step)
    script.replace_leader()
    script.save_rounds(1, "a")
    script._deliver_item(HOSPITAL_ID, calculation)
    script.wait_for_inclusion("a")
    assert not script.get_events(MessageRefused)


def test_hospital_that_falls_far_behind_drops_the_sums_and_subscribes_again(script):
    script.suspend_job(apply_step)
    script.save_rounds(6, "a")
    assert "has yet to apply" in script.get_events(MessageRefused)[0].reason
    script.delay_messages()
    script.wait_for_inclusion("a")


def test_message_in_one_jobs_queue_cannot_reach_the_round_of_another_job(script):
    """Two threads could otherwise use one round's pads, while one of them destroys those."""
    calculation, hospital = script.suspend_job(apply_step), script.hospitals[HOSPITAL_ID]
    held_items = [calculation]

    def is_delayed(hospital_id, item):
        """Hold back everything from the next plan of job "b" on."""
        if hospital_id != HOSPITAL_ID or isinstance(item, SessionMessage):
            return False
        if len(held_items) == 1 and isinstance(item, Open) and item.plan.job_id == "b":
            held_items.append(item)
        return item is calculation or len(held_items) > 1

    script.is_delayed = is_delayed
    script.run_until(lambda: len(held_items) > 1)
    opening, leader_id = held_items[1], hospital.session.leader_id
    round_id = opening.plan.round_id
    decoy = replace(opening, plan=replace(opening.plan, job_id="a"))
    for message in (decoy, Unmask(round_id, {}), opening):
        hospital.handle_message(leader_id, message)
    assert hospital._rounds.get_round(round_id).job_id == "b"
    script._deliver_item(HOSPITAL_ID, calculation)
    reasons = [event.reason for event in script.get_events(MessageRefused) if event.round_id == round_id]
    assert reasons[-1] == f"round_id={round_id} is not active at this hospital"
