import math

import pytest

from padsum.protocol.leader.latency import MIN_STRAGGLER_TIMEOUT_S, PhaseTimer


def test_deadline_follows_the_majority():
    timer = PhaseTimer(range(10), 0.0, 100.0)
    for hospital_id in range(5):
        timer.record_arrival(hospital_id, 101.0)
    assert timer.deadline == math.inf
    for hospital_id in range(5, 9):
        timer.record_arrival(hospital_id, 97.0 + hospital_id)
    assert timer.deadline == pytest.approx(104.0 + MIN_STRAGGLER_TIMEOUT_S)


def test_repeated_answers_count_once_and_disconnections_lower_the_majority():
    timer = PhaseTimer(range(5), 6.0, 0.0)
    for hospital_id in (0, 0, 0, 1, 77):
        timer.record_arrival(hospital_id, 0.1)
    assert timer.deadline == math.inf
    timer.remove_hospital(3, 0.2)
    timer.remove_hospital(4, 0.2)
    assert timer.deadline == 6.0
