from collections import Counter

from padsum.bench.dropouts import PHASES, draw_dropouts
from padsum.bench.scenario import Dropout, Scenario


def count_dropouts(scenario):
    return Counter(
        hospital_id for round_id in range(1000) for hospital_id in draw_dropouts(scenario, round_id, range(40))
    )


def test_rules_draw_their_exact_counts_from_distinct_members():
    scenario = Scenario(dropouts=(Dropout(count=3, action="kill"), Dropout(count=2, action="pause")))
    member_ids = [1, 4, 9, 16, 25, 36]
    for round_id in range(50):
        dropouts = draw_dropouts(scenario, round_id, member_ids)
        assert Counter(dropout.action for dropout in dropouts.values()) == {"kill": 3, "pause": 2}
        assert set(dropouts) < set(member_ids)
        assert dropouts == draw_dropouts(scenario, round_id, member_ids[::-1])


def test_any_phase_draws_all_four():
    scenario = Scenario(dropouts=(Dropout(count=40),))
    assert {dropout.phase for dropout in draw_dropouts(scenario, 1, range(40)).values()} == set(PHASES)


def test_uniform_draw_spreads_over_all_hospitals():
    counts = count_dropouts(Scenario(dropouts=(Dropout(count=5),)))
    assert len(counts) == 40
    assert 80 < min(counts.values()) <= max(counts.values()) < 170  # The mean is 125 and the deviation 10.5.


def test_zipf_draw_follows_the_weights():
    counts = count_dropouts(Scenario(dropouts=(Dropout(count=1, zipf_exponent=1.0),)))
    expected_count = 1000 / sum(1 / rank for rank in range(1, 41))
    assert abs(max(counts.values()) - expected_count) < 55
