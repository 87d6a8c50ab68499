import math
from collections import Counter

import pytest

from padsum.datapath.balancer import FIRST_AVOIDANCE_S, Balancer
from padsum.datapath.migrations import SessionMigrations

LEADER = "coordinator-0"
COORDINATORS = [LEADER, "coordinator-1", "coordinator-2"]


def create_balancer(hospital_count, get_round_trips, aggregator_count=None):
    balancer = Balancer(LEADER, aggregator_count)
    balancer.names = dict.fromkeys(range(hospital_count), LEADER)
    balancer.round_trips_s = {key: get_round_trips(key) for key in range(hospital_count)}
    return balancer


def apply_moves(balancer, names, is_load_balanced):
    balancer.names |= balancer.plan_moves(names, is_load_balanced, len(balancer.names))
    assert not balancer.plan_moves(names, is_load_balanced, len(balancer.names))
    return Counter(balancer.names.values())


def record_rounds(balancer, latencies_s, period_s, relay_s=0.02, start_time=0.0):
    for index in range(20):
        opened_at = start_time + index * period_s
        duration_s = min(max(latencies_s.values()), period_s)
        balancer.record_round(latencies_s, dict.fromkeys(COORDINATORS, relay_s), opened_at, opened_at + duration_s)
    return opened_at


@pytest.mark.parametrize(
    ("latency_s", "period_s", "relay_s", "is_load_balanced"),
    [(6.0, 7.0, 0.02, True), (6.0, 180.0, 0.02, False), (0.3, 0.4, 0.08, False), (0.1, 0.85, 0.0003, False)],
    ids=["narrow link", "paced", "latency is the limit", "key is the limit"],
)
def test_hospitals_are_spread_only_if_uploads_limit_the_rate(latency_s, period_s, relay_s, is_load_balanced):
    balancer = Balancer(LEADER, None)
    record_rounds(balancer, {LEADER: latency_s}, period_s, relay_s)
    assert balancer.is_load_balanced(40, has_aggregator_nodes=False) == is_load_balanced


def test_spread_uses_every_link_and_direct_mode_undoes_it():
    balancer = create_balancer(40, lambda key: dict.fromkeys(COORDINATORS[key == 0 :], 0.02))
    loads = apply_moves(balancer, COORDINATORS, True)
    assert 11 <= loads[LEADER] <= min(loads.values()) <= max(loads.values()) <= 14
    assert apply_moves(balancer, COORDINATORS, False)[LEADER] == 39


def test_busy_leader_gives_up_its_share_at_once_and_takes_it_back_late():
    balancer = create_balancer(40, lambda _: dict.fromkeys(COORDINATORS, 0.02))
    moves, cpu_time, leader_loads = SessionMigrations(balancer, 0.0), 0.0, []
    # One burst, then a saturated thread, the same thread without hospitals, and an idle one.
    for tick, share in enumerate([1.0] * 15 + [0.1] * 85 + [0.9] * 100 + [0.4] * 600 + [0.1] * 400):
        balancer.record_cpu_time(cpu_time := cpu_time + share / 10, tick / 10)
        moves.plan_moves(COORDINATORS, True, 40, range(40), tick / 10)
        for hospital_id, name in moves.pop_due_moves(range(40), set(), True, tick / 10).items():
            moves.handle_session(hospital_id, name)
        leader_loads.append(Counter(balancer.names.values())[LEADER])
    assert min(leader_loads[:100]) > 10
    assert not any(leader_loads[125:1100])
    assert leader_loads[-1] > 10


def test_large_roster_uses_near_aggregators_evenly_and_spares_the_leader():
    regions = {f"aggregator-{index}": index % 3 for index in range(6)} | {LEADER: 0}
    balancer = create_balancer(600, lambda key: {name: 0.001 + 0.06 * (key % 3 != r) for name, r in regions.items()})
    loads = apply_moves(balancer, list(regions), True)
    assert LEADER not in loads
    assert max(loads.values()) <= 105
    assert all(regions[name] == key % 3 for key, name in balancer.names.items())


def test_slow_aggregator_is_avoided_for_a_while_but_not_if_all_are_slow():
    balancer = Balancer(LEADER, None)
    now = record_rounds(balancer, dict.fromkeys(COORDINATORS, 5.0), 6.0)
    assert not any(balancer.is_slow(name, now) for name in COORDINATORS)
    now = record_rounds(balancer, dict(zip(COORDINATORS, (0.3, math.inf, 0.3), strict=True)), 1.0, start_time=now + 6)
    assert [balancer.is_slow(name, now) for name in COORDINATORS] == [False, True, False]
    assert not balancer.is_slow(COORDINATORS[1], now + FIRST_AVOIDANCE_S)


def test_hospital_that_never_moves_pauses_the_rounds_rarely():
    balancer = create_balancer(40, lambda _: dict.fromkeys(COORDINATORS, 0.02))
    balancer.names[0] = COORDINATORS[1]
    moves, held_tick_count = SessionMigrations(balancer, 0.0), 0
    for tick in range(6000):
        moves.is_outdated = True
        moves.plan_moves(COORDINATORS, False, 40, range(40), tick / 10)
        if moves.holds_rounds:
            moves.pop_due_moves(range(40), set(), True, tick / 10)
            held_tick_count += 1
    assert 0 < held_tick_count < 6000 / 30
