"""A paced job is due once in each interval."""

import pytest

from padsum.protocol.leader.lateness import LatenessMonitor
from padsum.scheduling.intervals import IntervalGrid
from tests.protocol.scripting import Script


def list_verdicts(periods_s):
    """Return the lateness of a job with an interval of 10 s, just before and after each of its rounds is saved."""
    monitor, now, verdicts = LatenessMonitor(IntervalGrid(10)), 0.0, []
    monitor.start_intervals(now)
    for period_s in periods_s:
        monitor.record_delay("key", "waiting for key", now)
        now += period_s
        monitor.record_delay("round", "a round is active", now - 0.5)
        verdicts.append(monitor.find_lateness(now))
        monitor.record_saved_round(now)
        verdicts.append(monitor.find_lateness(now))
    return verdicts


def test_uneven_rounds_that_fill_their_intervals_are_never_late():
    assert not any(list_verdicts([1, *[10.2, 15, 4.8] * 100]))


@pytest.mark.parametrize("periods_s", [[12], [15], [125], [125, 10], [125, 10, 10]])
def test_job_that_keeps_missing_intervals_stays_late_for_its_longest_delay(periods_s):
    assert {item and item.reason for item in list_verdicts(periods_s * 30)[24:]} == {"waiting for key"}


def test_outage_is_not_made_up():
    verdicts = list_verdicts([1, 10, 300, 10, 10, 10, 10])
    assert [item is not None for item in verdicts[1::2]] == [False, False, True, True, True, False, False]


@pytest.mark.parametrize("interval_s", [0.0, 2.0])
def test_leader_and_its_successor_say_why_only_a_paced_job_is_late(interval_s):
    script = Script(interval_s=interval_s)
    script.run_for(10)
    assert script.job_coordinator.lateness.find_lateness(script.now) is None
    script.is_delayed = lambda hospital_id, _: hospital_id in range(8)
    script.run_for(20)
    script.replace_leader()
    script.run_for(1)
    lateness = script.job_coordinator.lateness.find_lateness(script.now)
    assert "waiting for hospitals: 8 are ready" in lateness.reason if interval_s else lateness is None
    script.is_delayed = lambda *_: False
    script.run_for(15)
    assert script.job_coordinator.lateness.find_lateness(script.now) is None
