"""Jobs share the sessions and the log, and no job waits for another."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from padsum.events import MessageRefused
from padsum.protocol import log
from padsum.protocol.messages import Beacon, Hello, JobAccepted, Publish, SessionAccepted
from padsum.protocol.round_messages import Response
from tests.protocol.jobs import JobScript
from tests.support.planting import plant_wrappers


def start_script(script_type=JobScript):
    script = script_type()
    script.start_job("a", range(13))
    script.start_job("b", range(3, 16))
    script.save_rounds(2, "a", "b")
    return script


def delay_job(script, job_id, message_type=object):
    script.is_delayed = lambda _, item: isinstance(item, message_type) and script.get_job_id(item) == job_id


@pytest.mark.parametrize("seed", range(3))
def test_only_the_order_within_a_job_matters(seed):
    """Each connection stalls each job's messages at random. The leader changes in between."""
    script = start_script()

    def is_stalled(hospital_id, item):
        job_id = script.get_job_id(item)
        return job_id and random.Random(f"{seed} {hospital_id} {job_id} {script.now}").random() < 0.4

    script.is_delayed = is_stalled
    for _ in range(3):
        script.save_rounds(8, "a", "b")
        script.replace_leader()
    script.check_saved_sums()
    round_ids = list(script.get_bodies(log.RoundSaved))
    assert round_ids != sorted(round_ids) and not script.get_events(MessageRefused)


def test_job_goes_on_while_another_is_stalled_drained_stopped_or_started():
    script = start_script()
    delay_job(script, "a")
    script.run_until(lambda: script.leader.jobs["a"].rounds)
    script.leader.quiesce_job("a")
    script.save_rounds(5, "b")
    assert not script.leader.is_job_idle("a")
    script.delay_messages()
    script.delivered.clear()
    script.stop_job("a")
    script.start_job("c")
    script.save_rounds(3, "b", "c")
    assert not script.get_recipient_ids(JobAccepted, "b") and not script.get_job_bodies(log.RoundAbandoned, "b")
    assert {host.job_costs["a"].state for host in script.hosts} == {"closed"}


def test_drain_of_all_jobs_stops_a_fast_job_only_after_the_slow_round():
    script = start_script()
    delay_job(script, "a", log.RoundSaved)
    script.run_for(3)
    script.leader.is_scheduling_paused = True
    script.save_rounds(10, "b")
    script.delay_messages()
    script.run_until(lambda: script.leader.is_idle, timeout_s=2)


@pytest.mark.parametrize(("slow_length", "expected_saved_count"), [(6, 0), (600, 1)])
def test_drain_delays_the_first_round_of_a_job_unless_it_is_much_smaller(slow_length, expected_saved_count):
    script = start_script()
    delay_job(script, "a", log.RoundSaved)
    script.run_for(3)
    script.leader.is_scheduling_paused = True
    oldest_round = next(iter(script.leader.rounds.values()))
    oldest_round.plan = replace(oldest_round.plan, task=replace(oldest_round.plan.task, length=slow_length))
    script.start_job("c", interval_s=10)
    script.run_for(3)
    assert script.state.jobs["c"].saved_round_count == expected_saved_count


def test_wrong_sum_ends_one_subscription_and_no_session():
    class DamagingScript(JobScript):
        damage_count = 0

        def _deliver_item(self, hospital_id, item):
            if self.damage_count and hospital_id == 5 and isinstance(item, Publish) and item.job_id == "a":
                self.damage_count, item = self.damage_count - 1, replace(item, aggregate=b"damaged")
            super()._deliver_item(hospital_id, item)

    script = start_script(DamagingScript)
    script.damage_count = 10**6
    script.delivered.clear()
    script.run_until(lambda: 5 in script.leader.jobs["a"].subscriptions.refusals)
    assert "digest" in script.leader.jobs["a"].subscriptions.refusals[5].problem
    script.damage_count, round_id = 0, script.state.next_round_id
    script.run_until(lambda: script.state.jobs["a"].get_included_round_id(5) >= round_id)
    assert all(5 in body.participant_ids for body in script.get_job_bodies(log.RoundSaved, "b")[2:])
    assert not any(isinstance(item, Hello | SessionAccepted) for _, item in script.delivered)


def test_successor_serves_other_jobs_until_it_has_a_model_and_then_finishes_that_jobs_round():
    script = start_script()
    delay_job(script, "a", Response)
    script.run_for(1)
    [round_id, *_], history = script.state.jobs["a"].active_round_ids, script.leader.jobs.pop("a").history
    script.delay_messages()
    script.replace_leader()
    script.save_rounds(5, "b")
    script.leader.add_job("a", history, script.masked_sums, script.now, script.now)
    script.save_rounds(5, "a")
    assert round_id in script.get_bodies(log.RoundSaved)
    script.check_saved_sums()


def test_leader_of_an_earlier_term_needs_a_fence_for_its_subscriptions():
    """The hospital may have no version of a job in memory, and an old one on its disk."""
    script = start_script()
    script.replace_leader()
    script.save_rounds(1, "a")
    for term, is_confirmed in ((1, False), (2, True), (3, True)):
        script._deliver_item(0, Beacon(term))
        assert script.get_in_transit(0, Hello)[-1].is_confirmed == is_confirmed


def test_hospital_refuses_a_log_that_lacks_its_version_of_any_job():
    script = start_script()
    hospital, costs = script.hospitals[0], script.hosts[0].job_costs
    script._deliver_item(0, replace(hospital.acceptance, job_ids=(), job_costs={}))
    assert not hospital.session.is_accepted and "a" in hospital.jobs and script.hosts[0].job_costs == costs


def test_new_session_gets_the_costs_of_other_jobs_only_if_it_has_missed_a_change():
    def reconnect_hospital():
        script.connect_hospital(0)
        script.run_until(lambda: script.hospitals[0].session.is_accepted)
        return script.hospitals[0].acceptance.job_costs.keys()

    script = start_script()
    script.disconnect_hospital(0)
    assert reconnect_hospital() == {"0", "a"} and script.hosts[0].job_costs["b"].state == "open"
    script.disconnect_hospital(0)
    script.stop_job("b")
    assert reconnect_hospital() == {"0", "a", "b"} and script.hosts[0].job_costs["b"].state == "closed"


def test_evicted_job_keeps_its_durable_version():
    script = start_script()
    script.stop_job("a")
    version = script.state.jobs["a"].version
    for index in range(log.MAX_ENDED_JOB_COUNT + 1):
        script.start_job(f"c{index}", range(3, 16), "queued")
        script.stop_job(f"c{index}")
    script.run_until(lambda: "a" not in script.hospitals[0].jobs)
    assert "a" not in script.leader.jobs and script.hospitals[0]._durable.get_version("a") == version
    script.save_rounds(3, "b")


def test_rounds_of_one_job_poll_no_other_job(monkeypatch):
    def count_poll(method, self, *arguments):
        counts[self.job_id] += 1
        return method(self, *arguments)

    script, counts = start_script(), Counter()
    script.set_status("b", "paused")
    script.run_for(3)
    names = ("leader.job.JobCoordinator.poll", "hospital.participant.JobParticipant.start_training")
    plant_wrappers(monkeypatch, {f"protocol.{name}": count_poll for name in names})
    script.save_rounds(40, "a")
    assert counts.keys() == {"a"}
