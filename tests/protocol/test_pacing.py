"""When rounds open, and what the leader knows between them."""

from dataclasses import replace

import pytest

from padsum.events import MessageRefused
from padsum.masking.policy import Policy
from padsum.protocol.hospital.effects import Compute
from padsum.protocol.log import JobChanged, LogRecovered, RoundSaved
from tests.protocol.scripting import Script, TrainingModel
from tests.support.statuses import describe_roster


class SlowScript(Script):
    """Each update of hospital 0 takes TRAINING_S."""

    hospital_count = hub_count = 12
    policy, TRAINING_S, trained_at = Policy(1, 11), 40, None

    def _execute_effects(self, hospital_id, pending_effects):
        for effect in pending_effects:
            if hospital_id == 0 and isinstance(effect, Compute):
                self.trained_at, self._request = self.now + self.TRAINING_S, effect
            else:
                super()._execute_effects(hospital_id, [effect])

    def _run_tick(self):
        if self.trained_at is not None and self.now >= self.trained_at:
            self.trained_at = None
            self.hospitals[0].handle_contribution(self._request, self._encoder.compute(self._request.model))
        super()._run_tick()


def test_slow_hospital_does_not_set_the_pace_of_a_small_federation():
    script = SlowScript(interval_s=5.0)
    script.run_until(lambda: 0 in script.job_state.included_round_ids, timeout_s=100)
    saved_count = script.state.saved_round_count
    script.run_for(80)
    assert script.state.saved_round_count - saved_count >= 12


@pytest.mark.parametrize(("clock_offset_s", "min_delay_s", "max_delay_s"), [(0, 19, 22), (-9, 19, 27), (-1e6, 0, 8)])
def test_change_of_leader_keeps_the_interval_unless_its_clock_is_far_behind(clock_offset_s, min_delay_s, max_delay_s):
    script = Script(interval_s=20.0)
    script.run_until(lambda: script.state.saved_round_count == 1)
    saved_at = script.now
    script.run_for(5)
    script.replace_leader(clock_offset_s)
    script.run_until(lambda: script.leader.rounds)
    assert min_delay_s <= script.now - saved_at <= max_delay_s


def test_inherited_round_is_followed_by_the_interval():
    script = Script(interval_s=20.0)
    script.run_until(lambda: script.state.closed_entries)
    script.replace_leader()
    script.run_for(19)
    assert script.state.saved_round_count == 1
    script.run_until(lambda: script.state.saved_round_count == 2, timeout_s=5)


@pytest.mark.parametrize(
    ("policy", "expected_problem"),
    [(Policy(2, 10), "collusion_threshold=1 is below"), (Policy(1, 16), "min_participants="), (Policy(1, 11), None)],
)
def test_hospital_whose_policy_refuses_the_next_plan_is_left_out_and_named(policy, expected_problem):
    script = Script()
    script.run_until(lambda: script.state.saved_round_count == 25)
    script.leader.is_scheduling_paused = True
    script.run_until(lambda: script.leader.is_idle)
    script.disconnect_hospital(0)
    script.hospitals[0]._identity = replace(script.hospitals[0]._identity, policy=policy)
    script.connect_hospital(0)
    script.run_for(2)
    status = describe_roster(script.leader, script.now)[0]
    assert status.is_available == (expected_problem is None)
    assert (expected_problem or "") in status.problem
    script.leader.is_scheduling_paused = False
    script.run_for(3)
    assert (script.job_state.count_missed_rounds(0) > 2) == (expected_problem is not None)
    assert not script.get_events(MessageRefused)


@pytest.mark.parametrize("leader_count", [1, 2])
def test_key_of_a_round_that_was_lost_with_its_leader_counts_as_destroyed_once(leader_count):
    script = Script(max_active_rounds=1)
    script.run_until(lambda: script.updates)
    lost_bytes = script.job_coordinator.round.plan.count_key_bytes(script.job_coordinator.round.scheme)
    for _ in range(leader_count):
        script.replace_leader()
        script.run_until(lambda: script.entries[-1].term == script.term)
    for saved_count in (1, 2):
        script.run_until(lambda saved_count=saved_count: script.state.saved_round_count == saved_count)
        logged_bytes = sum(body.drawn_key_bytes for body in script.get_bodies(RoundSaved).values())
        assert script.state.drawn_key_bytes == logged_bytes + lost_bytes
        script.replace_leader()


def test_forced_recovery_makes_no_hospital_count_as_left_out():
    script = Script(max_active_rounds=1)
    script.run_until(lambda: script.state.saved_round_count == 2)
    script.disconnect_hospital(0)
    script._append_entry(LogRecovered(100_000, is_forced=True))
    script.replace_leader()
    assert {item.missed_round_count for item in describe_roster(script.leader, script.now)} == {0}
    script.run_until(lambda: script.state.saved_round_count == 3)
    assert [script.job_state.count_missed_rounds(key) for key in (0, 1)] == [1, 0]


def test_new_job_does_not_wait_for_the_interval_of_its_predecessor():
    class NextModel(TrainingModel):
        job_id = "b2"

    script = Script(interval_s=100.0)
    script.run_until(lambda: script.state.saved_round_count)
    script.load_model = lambda _: NextModel()
    script.commit_change(JobChanged("running", NextModel().digest, True, NextModel.job_id), NextModel())
    script.run_until(lambda: script.state.saved_round_count == 2, timeout_s=10)
    assert script.entries[-1].body.job_id == NextModel.job_id
