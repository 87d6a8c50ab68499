"""Each paced job is due once in each interval of its own fixed grid."""

import pytest

from padsum.protocol import log
from padsum.scheduling.scheduler import Scheduler
from tests.protocol.jobs import JobScript


def list_save_times(script, job_id):
    entries = (entry for entry in script.entries if isinstance(entry.body, log.RoundSaved))
    return [entry.wall_time for entry in entries if entry.body.job_id == job_id]


def approximate_times(*due_times):
    """A round is saved within 1.6 s after it is due."""
    return pytest.approx([time + 0.8 for time in due_times], abs=0.8)


def run_to(script, time):
    script.run_for(time - script.now)


def test_each_job_keeps_its_grid_after_a_late_round_and_a_change_of_leader():
    script = JobScript()
    run_to(script, 1)
    script.start_job("a", interval_s=10)
    run_to(script, 4)
    script.start_job("b", interval_s=7)
    run_to(script, 6)
    script.leader.quiesce_job("a")
    run_to(script, 27)
    script.leader.unquiesce_job("a")
    run_to(script, 29)
    assert [script.leader.jobs[key].lateness.count_intervals(script.now) for key in "ab"] == [(2, 3), (4, 4)]
    script.replace_leader()
    run_to(script, 43)

    assert list_save_times(script, "a") == approximate_times(1, 27, 31, 41)
    assert list_save_times(script, "b") == approximate_times(4, 11, 18, 25, 32, 39)


def test_resumption_and_a_new_interval_start_a_new_grid_but_a_new_weight_does_not():
    script = JobScript()
    run_to(script, 1)
    script.start_job("a", interval_s=10)
    for time, status, schedule in (
        (3, "paused", log.JobSchedule(10)),
        (5, "running", log.JobSchedule(10)),
        (9, "running", log.JobSchedule(10, 3)),
        (18, "running", log.JobSchedule(4, 3)),
    ):
        run_to(script, time)
        script.commit_change(log.JobScheduled("a", status, schedule))
    run_to(script, 28)

    assert list_save_times(script, "a") == approximate_times(1, 5, 15, 18, 22, 26)
    assert script.leader.jobs["a"].wait.get_reason(script.now) == "the next round is due in 2 s"


def test_jobs_between_their_rounds_make_few_decisions(monkeypatch):
    script = JobScript()
    for index in range(1, 9):
        script.start_job(str(index), interval_s=100)
    script.run_for(5)
    decision_times, plan_next_round = [], Scheduler.plan_next_round

    def record_decision(scheduler, now, *arguments, **options):
        decision_times.append(now)
        return plan_next_round(scheduler, now, *arguments, **options)

    monkeypatch.setattr(Scheduler, "plan_next_round", record_decision)
    script.run_for(20)

    assert script.state.saved_round_count == 8
    assert len(decision_times) <= 16


def test_punctual_job_can_become_unpaced():
    script = JobScript()
    script.start_job("a", interval_s=3)
    script.save_rounds(3, "a")
    # The measured cycle never falls below the interval.
    script.leader.jobs["a"].scheduler.quorum.cycle_s = 3.0
    script.commit_change(log.JobScheduled("a", "running", log.JobSchedule(0.0)))
    script.save_rounds(3, "a")
