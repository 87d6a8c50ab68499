"""In a graph, the senders of buffered pads await each planned hospital's fsync, even if it then misses the list."""

from padsum.protocol.round_messages import Upload
from tests.protocol.scripting import POLICY, Script
from tests.support.statuses import describe_roster

SLOW_ID = 1


class SpareScript(Script):
    hospital_count = hub_count = POLICY.min_participants + 3

    def run_round(self):
        """Return the contributors of the next round, once it is saved."""
        self.run_until(lambda: self.leader.rounds)
        [round_], saved_count = self.leader.rounds.values(), self.state.saved_round_count
        self.run_until(lambda: self.state.saved_round_count > saved_count)
        return round_.plan.layout.contributor_ids


def miss_list(is_disk_slow, interval_s=0.2):
    script = SpareScript(scheme="graph", interval_s=interval_s, max_active_rounds=1)
    script.hosts[SLOW_ID].is_disk_slow = is_disk_slow
    assert all(SLOW_ID in script.run_round() for _ in range(3))
    script.delay_messages(Upload, [SLOW_ID])
    assert SLOW_ID in script.run_round()
    script.delay_messages()
    return script


def test_hospital_with_a_slow_disk_is_left_out_for_a_time_once_it_misses_a_list():
    script = miss_list(is_disk_slow=True)
    assert SLOW_ID not in script.run_round()
    assert "disk is slow" in describe_roster(script.leader, script.now)[SLOW_ID].problem
    assert any(SLOW_ID in script.run_round() for _ in range(40))


def test_hospital_with_a_fast_disk_stays_in_the_plans():
    assert SLOW_ID in miss_list(is_disk_slow=False).run_round()


def test_hospital_misses_no_further_round_if_the_interval_has_time_for_its_disk():
    assert SLOW_ID in miss_list(is_disk_slow=True, interval_s=5.0).run_round()


def test_hospital_with_a_slow_disk_returns_when_the_rounds_need_it(monkeypatch):
    monkeypatch.setattr("padsum.protocol.leader.health.SLOW_DISK_AVOIDANCE_FACTOR", 1000)
    script = miss_list(is_disk_slow=True)
    for hospital_id in range(POLICY.min_participants, script.hospital_count):
        script.disconnect_hospital(hospital_id)
    assert SLOW_ID in script.run_round()
    assert not describe_roster(script.leader, script.now)[SLOW_ID].problem
