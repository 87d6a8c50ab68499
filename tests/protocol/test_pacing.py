"""When rounds open, and what the leader knows between them."""

from dataclasses import replace

import pytest

from padsum.masking.policy import Policy
from padsum.protocol.hospital.effects import Compute
from padsum.scheduling.availability import HospitalState
from tests.protocol.scripting import Script


class SlowScript(Script):
    """Each update of hospital 0 takes TRAINING_S."""

    hospital_count = hub_count = 12
    policy, TRAINING_S, trained_at = Policy(1, 11), 40, None

    def _execute_effects(self, hospital_id, pending_effects):
        for effect in pending_effects:
            if hospital_id == 0 and isinstance(effect, Compute):
                self.trained_at, self._model = self.now + self.TRAINING_S, effect.model
            else:
                super()._execute_effects(hospital_id, [effect])

    def _run_tick(self):
        if self.trained_at is not None and self.now >= self.trained_at:
            self.trained_at = None
            self.hospitals[0].handle_contribution(self._encoder.compute(self._model))
        super()._run_tick()


def test_slow_hospital_does_not_set_the_pace_of_a_small_federation():
    script = SlowScript(interval_s=5.0)
    script.run_until(lambda: 0 in script.state.last_included_round_ids, timeout_s=100)
    saved_count = script.state.saved_round_count
    script.run_for(80)
    assert script.state.saved_round_count - saved_count >= 12


@pytest.mark.xfail(reason="a new leader does not know when the last round opened", strict=True)
def test_change_of_leader_keeps_the_interval():
    script = Script(interval_s=180.0)
    script.run_until(lambda: script.state.saved_round_count == 1)
    script.replace_leader()
    script.run_for(20)
    assert script.state.saved_round_count == 1


@pytest.mark.xfail(reason="a hospital does not report its policy, and refuses only the plan", strict=True)
def test_hospital_with_a_stricter_policy_does_not_count_as_ready():
    script = Script(interval_s=180.0)
    script.run_until(lambda: script.state.saved_round_count == 1)
    script.disconnect_hospital(0)
    script.hospitals[0]._identity = replace(script.hospitals[0]._identity, policy=Policy(5, 15))
    script.connect_hospital(0)
    script.run_for(10)
    assert script.leader.scheduler.availability.rows["state"][0] != HospitalState.READY


@pytest.mark.xfail(reason="opening a round needs no commit, so a successor does not know of its key", strict=True)
def test_key_of_a_round_that_was_lost_with_its_leader_counts_as_destroyed():
    script = Script(max_active_rounds=1)
    script.run_until(lambda: script.updates)
    script.replace_leader()
    script.run_until(lambda: script.state.saved_round_count == 1)
    reference = Script(max_active_rounds=1)
    reference.run_until(lambda: reference.state.saved_round_count == 1)
    assert script.state.drawn_key_bytes > 1.5 * reference.state.drawn_key_bytes
