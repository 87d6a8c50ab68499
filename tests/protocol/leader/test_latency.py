import math

import pytest

from padsum.protocol.leader.latency import MAX_SILENT_COUNT, MIN_SLACK_S, SLOW_SITE_PERIOD, LatencyHistory, PhaseTimer

SLOW_ID = 9


def run_phase(history, slow_latency_s):
    """Nine hospitals answer after 0.1 s. Return how long the phase waits for the tenth."""
    timer = PhaseTimer(history, range(10), 0.0)
    for hospital_id in range(9):
        timer.record_arrival(hospital_id, 0.1)
    deadline = timer.get_deadline(timer.pending_ids)
    if slow_latency_s > deadline:
        timer.finish_phase()
    if slow_latency_s < math.inf:
        timer.record_arrival(SLOW_ID, slow_latency_s)
    return deadline


@pytest.fixture
def history():
    return LatencyHistory(straggler_timeout_s=1.0)


def test_deadline_follows_the_quorum_and_ends_with_the_last_answer(history):
    timer = PhaseTimer(history, range(10), 100.0)
    for hospital_id in range(5):
        timer.record_arrival(hospital_id, 101.0)
    assert timer.get_deadline(timer.pending_ids) == math.inf
    timer.record_arrival(5, 102.0)
    assert timer.get_deadline(timer.pending_ids) == pytest.approx(104.0 + MIN_SLACK_S)
    for hospital_id in range(6, 10):
        timer.record_arrival(hospital_id, 102.5)
    assert timer.get_deadline(timer.pending_ids) <= 102.5


def test_repeated_answers_count_once_and_disconnections_lower_the_quorum(history):
    timer = PhaseTimer(history, range(5), 0.0)
    for hospital_id in (0, 0, 0, 1, 77):
        timer.record_arrival(hospital_id, 0.1)
    assert timer.get_deadline(timer.pending_ids) == math.inf
    timer.remove_hospital(3, 0.2)
    timer.remove_hospital(4, 0.2)
    assert timer.get_deadline(timer.pending_ids) < math.inf


def test_slightly_slow_site_is_awaited_from_its_second_round(history):
    assert [run_phase(history, 0.6) > 0.6 for _ in range(3)] == [False, True, True]


def test_very_slow_site_is_awaited_once_per_period(history):
    is_awaited = [run_phase(history, 3.0) > 3.0 for _ in range(2 * SLOW_SITE_PERIOD)]
    assert is_awaited == ([False] * (SLOW_SITE_PERIOD - 1) + [True]) * 2


def test_silent_site_is_not_awaited_until_it_answers_again(history):
    deadlines = [run_phase(history, math.inf) for _ in range(MAX_SILENT_COUNT + 1)]
    assert min(deadlines[:-1]) > deadlines[-1] == 0
    run_phase(history, 0.2)
    assert run_phase(history, 0.2) > 0.2


def test_site_that_is_still_sending_gets_unlimited_time_once_per_period(history):
    timeouts_s = []
    for _ in range(SLOW_SITE_PERIOD):
        timeouts_s.append(history.get_timeout(SLOW_ID, 0.5, transfer_timeout_s=2.0))
        history.record_miss(SLOW_ID, is_transferring=True)
    assert timeouts_s == [2.0] * (SLOW_SITE_PERIOD - 1) + [math.inf]


def test_answers_before_the_phase_count_towards_its_quorum():
    history = LatencyHistory(straggler_timeout_s=1.0)
    assert PhaseTimer(history, [7], 10.0, arrival_count=26).get_deadline([7]) == 10.0 + MIN_SLACK_S
    assert PhaseTimer(history, range(20), 10.0, arrival_count=7).get_deadline([7]) == math.inf
