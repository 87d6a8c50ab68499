"""Many paced jobs do not open at once, and a round costs little at the hospitals outside it."""

from collections import Counter

from padsum.events import RoundOpenCommitted
from padsum.protocol import log
from padsum.protocol.messages import LogHead
from padsum.protocol.round_messages import Abandon, Response, Upload
from padsum.scheduling.spreading import OpeningSpreader
from tests.protocol.jobs import JobScript
from tests.protocol.scripting import POLICY


class HubScript(JobScript):
    hospital_count, hub_count = 120, 14


def test_paced_jobs_that_are_due_together_are_spread_over_most_of_their_interval():
    script, job_ids, open_times = JobScript(), [f"a{number}" for number in range(60)], {}
    for job_id in job_ids:
        script.start_job(job_id, interval_s=20.0)

    def have_all_opened_twice():
        for event in script.get_events(RoundOpenCommitted):
            open_times.setdefault(event.round_id, script.now)
        return len(open_times) >= 2 * len(job_ids)

    script.run_until(have_all_opened_twice)
    second_times = list(open_times.values())[len(job_ids) :]
    assert min(second_times) >= 20 and max(second_times) < 34
    assert max(Counter(map(int, second_times)).values()) <= len(job_ids) / 2


def test_large_round_delays_no_unpaced_job_and_a_fast_one_by_a_tenth_of_its_interval():
    spreader = OpeningSpreader()
    spreader.record_open("large", 4000, 600.0, now=100.0)
    assert [spreader.get_open_time(interval_s) for interval_s in (0.0, 5.0, 600.0)] == [100.0, 100.5, 109.0]


def test_hospitals_outside_the_rounds_get_few_heads_but_always_the_last():
    script = HubScript()
    for job_id in "abcdef":
        script.start_job(job_id, range(14, 28), planned_round_count=4)
    script.run_until(lambda: all(script.state.jobs[job_id].is_ended for job_id in "abcdef"))
    script.run_until(lambda: script.hospitals[-1].build_witness().entry == script.state.version_entry)
    heads = [item.entry.body for key, item in script.delivered if key == 119 and isinstance(item, LogHead)]
    assert sum(isinstance(body, log.RoundSaved) for body in heads) < len(script.get_bodies(log.RoundSaved)) / 2


def test_all_participants_without_pads_witness_a_round_before_it_is_saved():
    """Any of them may be cut off, and the others must then not verify a snapshot that lacks the round."""
    script = HubScript()
    script.start_job("a", range(14, 40))
    script.delay_messages(Response)
    script.run_until(lambda: script.get_in_transit(0, Response))
    entry = next(entry for entry in script.entries if isinstance(entry.body, log.RoundClosed))
    witnesses = [script.hospitals[key].build_witness().entry for key in entry.body.participant_ids]
    assert len(witnesses) > POLICY.min_participants
    assert all(witness.index >= entry.index for witness in witnesses)


def test_only_hubs_and_the_cohort_hear_of_an_abandoned_round():
    script = HubScript()
    script.start_job("a", range(14, 28))
    script.delay_messages(Upload)
    script.run_until(lambda: script.get_recipient_ids(Abandon, "a"))
    assert script.get_recipient_ids(Abandon, "a") == set(range(28))


def test_delayed_head_does_not_disturb_a_later_subscription():
    script = JobScript()
    script.start_job("a", range(14))
    script.save_rounds(3, "a")
    first_entry = next(entry for entry in script.entries if isinstance(entry.body, log.RoundSaved))
    job = script.hospitals[0].jobs["a"]
    ended_round_id = job._ended_round_id
    script.hospitals[0].handle_message(0, LogHead(first_entry))
    assert job._ended_round_id == ended_round_id > first_entry.body.round_id


def test_start_of_a_job_synchronizes_no_ledger_but_its_end_does():
    script = JobScript()
    script.start_job("a", range(14))
    script.save_rounds(1, "a")
    script.start_job("b", range(14))
    script.save_rounds(1, "b")
    assert not any("b" in host.job_costs for host in script.hosts)
    script.stop_job("b")
    script.run_until(lambda: all("b" in host.job_costs for host in script.hosts))
