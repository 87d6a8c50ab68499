import itertools
import random

import pytest

from padsum.events import HospitalSuspended, LinkQuarantined
from padsum.protocol.leader.health import (
    FAULT_REPORT_S,
    FIRST_FAULT_SUSPENSION_S,
    FIRST_QUARANTINE_S,
    FIRST_SUSPENSION_S,
    LINK_FAILURE_LIMIT,
    HospitalHealth,
    JobHealth,
    RoundObservations,
)
from padsum.protocol.leader.pad_sets import PadSet

HOSPITAL_IDS = range(24)
ALL_PADS = set(itertools.permutations(HOSPITAL_IDS, 2))


def observe_round(health, now, missing_pads=(), corrupt_pads=(), failures=None):
    verified_pads = PadSet(ALL_PADS.difference(missing_pads, corrupt_pads))
    observations = RoundObservations(len(HOSPITAL_IDS), verified_pads, {*missing_pads}, {*corrupt_pads}, failures or {})
    return health.record_observations(observations, now)


def test_corrupt_link_is_quarantined_for_a_doubling_time_until_it_works():
    health = HospitalHealth()
    assert observe_round(health, 0, corrupt_pads=[(5, 2)]) == [LinkQuarantined((2, 5), FIRST_QUARANTINE_S)]
    assert health.get_blocked_links(FIRST_QUARANTINE_S - 1) == {(2, 5)}
    assert not health.get_blocked_links(FIRST_QUARANTINE_S)
    durations_s = [observe_round(health, 100, corrupt_pads=[(2, 5)])[0].duration_s for _ in range(10)]
    assert (durations_s[0], durations_s[-1]) == (2 * FIRST_QUARANTINE_S, 3600)
    observe_round(health, 10_000)
    assert not health.link_penalties


def test_undelivered_pads_quarantine_a_link_only_when_they_repeat():
    health = HospitalHealth()
    event_counts = [len(observe_round(health, 0, missing_pads=[(1, 2)])) for _ in range(LINK_FAILURE_LIMIT)]
    assert event_counts == [0] * (LINK_FAILURE_LIMIT - 1) + [1]


@pytest.mark.parametrize(
    ("missing_pads", "corrupt_pads", "expected_event"),
    [
        ({(1, 2)}, set(), LinkQuarantined((1, 2), FIRST_QUARANTINE_S)),
        (set(), {(1, 2)}, LinkQuarantined((1, 2), FIRST_QUARANTINE_S)),
        ({pad for pad in ALL_PADS if pad[1] == 3}, set(), None),
    ],
)
def test_outage_counts_once_however_many_rounds_are_active(missing_pads, corrupt_pads, expected_event):
    def end_rounds(opened_at):
        verified_pads = PadSet(ALL_PADS - missing_pads - corrupt_pads)
        observations = RoundObservations(24, verified_pads, missing_pads, corrupt_pads, opened_at=opened_at)
        return [event for _ in range(12) for event in health.record_observations(observations, opened_at + 1)]

    health = HospitalHealth()
    if not corrupt_pads:
        assert end_rounds(0) == []
    if expected_event is None:
        assert [(type(event), event.duration_s) for event in end_rounds(2)] == [(HospitalSuspended, FIRST_SUSPENSION_S)]
    else:
        assert (end_rounds(2) or end_rounds(4)) == [expected_event]


def test_hospital_whose_pads_all_fail_is_suspended_instead_of_its_links():
    health, pads = HospitalHealth(), [pad for pad in ALL_PADS if pad[0] == 3]
    assert observe_round(health, 0, corrupt_pads=pads) == []
    [event] = observe_round(health, 1, corrupt_pads=pads)
    assert isinstance(event, HospitalSuspended)
    assert not health.get_blocked_links(1)
    assert health.get_suspended_ids(1) == {3}
    assert health.get_suspended_ids(1 + FIRST_SUSPENSION_S) == set()


def test_failure_of_most_hospitals_suspends_none():
    health = JobHealth(HospitalHealth())
    for now in range(3):
        observe_round(health, now, failures=dict.fromkeys(HOSPITAL_IDS[:20], "no link has key"))
    assert health.get_suspended_ids(3) == set()


def observe_fault(health, hospital_id, now, is_fatal=False):
    observations = RoundObservations(
        len(HOSPITAL_IDS), PadSet(ALL_PADS), fatal_fault_ids={hospital_id} if is_fatal else set()
    )
    observations.record_fault(hospital_id, "response", 9, "wrong symbols")
    return health.record_observations(observations, now)


def test_intermittent_fault_stays_named_and_excludes_nobody():
    health = HospitalHealth()
    observe_fault(health, 3, now=0)
    observe_round(health, 1000)
    assert list(health.hospital_penalties) == [3] and "response in round 9" in health.hospital_penalties[3].reason
    assert health.get_suspended_ids(1) == set()
    observe_round(health, FAULT_REPORT_S)
    assert not health.hospital_penalties


def test_fault_that_costs_a_round_suspends_for_a_doubling_time():
    health = HospitalHealth()
    durations_s = [observe_fault(health, 3, now, is_fatal=True)[-1].duration_s for now in (0, 10_000)]
    assert durations_s == [FIRST_FAULT_SUSPENSION_S, 2 * FIRST_FAULT_SUSPENSION_S]
    assert health.get_suspended_ids(11_000) == {3}


def test_holder_that_misreports_most_pads_is_named_and_no_sender_or_link_is():
    health = HospitalHealth()
    observe_round(health, 0, corrupt_pads=[(sender_id, 23) for sender_id in range(15)])
    assert list(health.hospital_penalties) == [23] and not health.link_penalties


def run_search(health, is_wrong, round_count, is_statistic_round=False):
    """Return the members of each round, and whether it was a probe."""
    rounds = []
    for round_id in range(1, round_count + 1):
        member_ids = set(HOSPITAL_IDS) - health.get_suspended_ids(0)
        if draw := health.suspects.draw_exclusions(round_id, member_ids, 14, is_statistic_round):
            member_ids -= draw.excluded_ids
        assert len(member_ids) >= 14
        wrong_sum_ids = tuple(member_ids) if is_wrong(member_ids) else ()
        observations = RoundObservations(24, has_exact_sum=not wrong_sum_ids, wrong_sum_ids=wrong_sum_ids, draw=draw)
        health.record_observations(observations, 0)
        rounds.append((member_ids, bool(draw and draw.is_probe)))
    return rounds


@pytest.mark.parametrize("fault_probability", [1.0, 0.3])
@pytest.mark.parametrize("faulty_ids", [{0}, {11}, {23}, {3, 14}, {0, 1}, {7, 22}])
def test_search_suspends_the_faulty_hospitals_and_no_other(faulty_ids, fault_probability):
    health, generator = JobHealth(HospitalHealth()), random.Random(min(faulty_ids))
    rounds = run_search(health, lambda ids: any(generator.random() < fault_probability for _ in ids & faulty_ids), 1500)
    assert health.hospital_penalties.keys() == faulty_ids
    assert rounds[-1] == (set(HOSPITAL_IDS) - faulty_ids, False)


@pytest.mark.parametrize("faulty_id", range(0, 24, 4))
def test_hospital_that_spoils_one_round_in_twenty_is_suspended_after_few_lost_rounds(faulty_id):
    health, generator, outcomes = JobHealth(HospitalHealth()), random.Random(faulty_id), []

    def is_wrong(member_ids):
        outcomes.append(faulty_id in member_ids and generator.random() < 0.05)
        return outcomes[-1]

    run_search(health, is_wrong, 2500)
    assert health.hospital_penalties.keys() == {faulty_id}
    assert sum(outcomes) <= 40


def test_hospital_that_spoils_every_twentieth_round_is_found_among_40():
    search, suspended_ids = JobHealth(HospitalHealth()).suspects, []
    for round_id in range(1, 1601):
        draw = search.draw_exclusions(round_id, range(40), 28)
        is_included = draw is None or 3 not in draw.excluded_ids
        suspended_ids += search.record_outcome(draw, is_included and round_id % 20 == 0)
    assert suspended_ids == [3]


@pytest.mark.parametrize("fault_probability", [1.0, 0.3])
def test_wrong_sums_that_no_hospital_causes_blame_none_and_do_not_stop_training(fault_probability):
    health, generator = JobHealth(HospitalHealth()), random.Random(0)
    rounds = run_search(health, lambda _: generator.random() < fault_probability, 1000)
    assert not health.hospital_penalties
    assert all(is_probe == (fault_probability == 1) for _, is_probe in rounds[-500:])


def test_one_wrong_sum_costs_a_few_rounds():
    outcomes = iter([True])
    rounds = run_search(JobHealth(HospitalHealth()), lambda _: next(outcomes, False), 60)
    assert sum(is_probe for _, is_probe in rounds) <= 6
    assert rounds[-1] == (set(HOSPITAL_IDS), False)


def test_exclusions_end_after_two_wrong_sums_without_a_cause():
    outcomes = iter([True, *[False] * 98, True])
    rounds = run_search(JobHealth(HospitalHealth()), lambda _: next(outcomes, False), 300)
    assert rounds[-50:] == [(set(HOSPITAL_IDS), False)] * 50


@pytest.mark.parametrize("faulty_ids", [{0}, {11}, {3, 14}])
def test_statistic_round_is_a_probe_until_it_has_every_healthy_hospital_and_no_other(faulty_ids):
    _, *rounds = run_search(JobHealth(HospitalHealth()), faulty_ids.intersection, 300, is_statistic_round=True)
    assert next(member_ids for member_ids, is_probe in rounds if not is_probe) == set(HOSPITAL_IDS) - faulty_ids


def test_wrong_sums_that_no_hospital_causes_do_not_stop_a_statistic_round():
    generator = random.Random(0)
    rounds = run_search(JobHealth(HospitalHealth()), lambda _: generator.random() < 0.3, 400, is_statistic_round=True)
    assert not any(is_probe for _, is_probe in rounds[-100:])
