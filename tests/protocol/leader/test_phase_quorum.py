import math

from padsum.protocol.leader.latency import MIN_SLACK_S, LatencyHistory, PhaseTimer


def test_answers_before_the_phase_count_towards_its_quorum():
    history = LatencyHistory(cheap_wait_s=1.0, max_wait_s=5.0)
    assert PhaseTimer(history, [7], 10.0, arrival_count=26).get_deadline() == 10.0 + MIN_SLACK_S
    assert PhaseTimer(history, range(20), 10.0, arrival_count=7).get_deadline() == math.inf
