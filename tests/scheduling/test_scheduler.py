from functools import partial

import numpy as np
import pytest

from padsum.masking.layout import Layout, compute_pad_bytes
from padsum.masking.policy import Policy, create_policy
from padsum.masking.task import Task
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.capacity import SharedCapacity, Trunk
from padsum.scheduling.decisions import Overlap, RoundResult, Wait, WaitCause
from padsum.scheduling.network import list_pads
from padsum.scheduling.scheduler import Scheduler
from padsum.scheduling.settings import RoundSettings
from padsum.scheduling.stock import LinkStock, StockTable

SIZER = partial(compute_pad_bytes, Task("training", 150_000, 127))
HOSPITAL_IDS = range(40)


def create_scheduler(stock_bytes=1e7, **settings):
    scheduler = Scheduler(create_policy(40), RoundSettings(**{"interval_s": 0} | settings), StockTable())
    scheduler.availability.set_members(HOSPITAL_IDS, 0)
    set_states(scheduler, 0)
    report_stock(scheduler, stock_bytes, now=0)
    return scheduler


def report_stock(scheduler, stock_bytes, now, rate=10_000.0, drawn_round_ids=range(100), factors=(1.0,) * 40):
    """`factors` scale the links of each hospital to higher-numbered ones."""
    for hospital_id in HOSPITAL_IDS:
        peer_ids = np.arange(hospital_id + 1, 40)
        scheduler.stock.record_draws(hospital_id, drawn_round_ids)
        scheduler.stock.record_report(
            hospital_id,
            peer_ids,
            LinkStock(*np.full((len(peer_ids), 2), [stock_bytes, rate]).T * factors[hospital_id]),
            now,
            3.0,
            2 * scheduler.required_pad_bytes,
        )


def set_states(scheduler, now, live_ids=HOSPITAL_IDS, ready_ids=HOSPITAL_IDS):
    live_ids = set(live_ids)
    scheduler.availability.set_states(set(HOSPITAL_IDS) - live_ids, HospitalState.ABSENT, now)
    scheduler.availability.set_states(live_ids - set(ready_ids), HospitalState.TRAINING, now)
    scheduler.availability.set_states(live_ids & set(ready_ids), HospitalState.READY, now)


def plan_round(scheduler, now, live_ids=HOSPITAL_IDS, ready_ids=HOSPITAL_IDS, narrow_sizer=SIZER, **options):
    set_states(scheduler, now, live_ids, ready_ids)
    return scheduler.plan_next_round(now, narrow_sizer, SIZER, **options)


def plan_layout(scheduler, now, *id_sets, **options):
    decision = plan_round(scheduler, now, *id_sets, **options)
    return decision if isinstance(decision, Wait) else decision.layout


def reserve_round(scheduler, round_id, layout, now):
    stripe_count = len(layout.holder_ids) - layout.spare_count - layout.skip_limit - 4
    scheduler.reserve_round(round_id, layout, SIZER(40, 40, stripe_count), now)


def run_round(scheduler, now, failed_ids=(), saved=True):
    report_stock(scheduler, 1e7, now)
    layout = plan_layout(scheduler, now)
    reserve_round(scheduler, now, layout, now)
    participant_ids = tuple(set(layout.contributor_ids) - set(failed_ids))
    scheduler.finish_round(now, RoundResult(saved, participant_ids, tuple(failed_ids)), now)
    for hospital_id in HOSPITAL_IDS:
        scheduler.stock.record_draws(hospital_id, [now])
    return layout


def test_first_round_survives_five_dropouts():
    layout = plan_layout(create_scheduler(), 0)

    assert layout.contributor_ids == layout.holder_ids == tuple(HOSPITAL_IDS)
    assert layout.spare_count >= 5


@pytest.mark.parametrize("scheme", ["striped", "graph"])
def test_extrapolated_stock_opens_no_round(scheme):
    scheduler = create_scheduler(stock_bytes=100, scheme=scheme)
    report_stock(scheduler, 100, now=0, rate=1e6)

    assert plan_layout(scheduler, 2.9).cause in (WaitCause.KEY, WaitCause.KEY_SHORTAGE)


def test_stale_reports_count_as_nothing():
    assert plan_layout(create_scheduler(), 10).cause is WaitCause.HOSPITALS


@pytest.mark.parametrize("value", [np.nan, np.inf, -1e9])
def test_invalid_reports_count_as_nothing(value):
    scheduler = create_scheduler()
    report_stock(scheduler, value, now=0, rate=value)

    assert plan_layout(scheduler, 0).cause is WaitCause.KEY_SHORTAGE


def test_open_round_is_debited_also_from_a_report_that_arrives_during_it():
    scheduler = create_scheduler(stock_bytes=20_000)
    layout = plan_layout(scheduler, 0)
    reserve_round(scheduler, 1, layout, 0)
    report_stock(scheduler, 20_000, now=0.1, drawn_round_ids=())
    scheduler.finish_round(1, RoundResult(True, layout.contributor_ids, ()), 0.2)

    assert plan_layout(scheduler, 0.2).cause is WaitCause.KEY
    assert all(0 < status.stock_bytes < 4000 for status in scheduler.get_link_table(0.2))
    assert len(scheduler.get_link_table(0.2)) == 780


def test_expiring_stock_is_discounted():
    scheduler = create_scheduler(stock_bytes=25_000)
    report_stock(scheduler, 20_000, now=0.5, rate=0)

    assert plan_layout(scheduler, 0.5).cause is WaitCause.KEY_SHORTAGE


def test_outage_is_named():
    scheduler = create_scheduler()
    report_stock(scheduler, 0, now=0, rate=0)

    wait = plan_layout(scheduler, 0)

    assert wait.reason.startswith("key shortage: 780 of 780 links")
    assert "0-1 (0 B/s)" in wait.reason
    assert wait.links[0] == (0, 1)


def test_missing_hospitals_are_named():
    wait = plan_layout(create_scheduler(), 0, live_ids=range(38), ready_ids=range(13))

    assert "to compute their updates: 13 are ready and min_participants is 14" in wait.reason
    assert "disconnected or silent: hospitals 38, 39" in wait.reason


def test_blocked_link_is_skipped_by_both_ends():
    layout = plan_layout(create_scheduler(), 0, blocked_links={(3, 9)})

    assert 9 in layout.skips[3]
    assert 3 in layout.skips[9]
    assert len(layout.contributor_ids) == 40


def test_paced_rounds_keep_the_interval_and_spend_key_on_spares():
    scheduler = create_scheduler(interval_s=180)

    assert run_round(scheduler, 0).spare_count == 17
    wait = plan_layout(scheduler, 100)
    assert (wait.cause, wait.retry_at) == (WaitCause.PACING, 180)


def test_spares_ignore_one_burst_and_follow_lasting_failures():
    scheduler = create_scheduler()
    for now in range(40):
        layout = run_round(scheduler, now)
    assert layout.spare_count == 1

    run_round(scheduler, 40, failed_ids=range(14), saved=False)
    assert run_round(scheduler, 41).spare_count <= 2

    for now in range(42, 48):
        layout = run_round(scheduler, now, failed_ids=range(9), saved=layout.spare_count >= 9)
    assert 9 <= layout.spare_count <= 10

    for now in range(48, 90):
        layout = run_round(scheduler, now)
    assert layout.spare_count == 1


@pytest.mark.parametrize("interval_s", [0, 60])
def test_first_lost_round_is_retried_at_once_and_further_ones_back_off(interval_s):
    scheduler = create_scheduler(interval_s=interval_s)
    delays = []
    for now in range(0, 1200, 100):
        run_round(scheduler, now, saved=False)
        report_stock(scheduler, 1e7, now + 1e-6)
        decision = plan_layout(scheduler, now)
        delays.append(0 if isinstance(decision, Layout) else decision.retry_at - now)

    assert delays[0] == 0 < delays[1] < delays[2] / 2
    assert delays[-1] == max(interval_s, 25)


def test_no_history_of_failures_demands_more_key_than_the_links_hold():
    scheduler = create_scheduler()
    for now in range(0, 1000, 100):
        run_round(scheduler, now, failed_ids=range(16), saved=False)
    scheduler.usable_lifetime_s = 1.6
    report_stock(scheduler, 16_000, now=1000)

    assert plan_layout(scheduler, 1000).spare_count <= 4


def test_result_of_an_earlier_leaders_round_is_ignored():
    scheduler = create_scheduler()
    scheduler.finish_round(1, RoundResult(False, (), ()), 0)

    assert isinstance(plan_layout(scheduler, 0), Layout)


def test_hospitals_are_named_as_missing_only_some_time_after_a_saved_round():
    scheduler = create_scheduler()
    run_round(scheduler, 0)

    assert plan_layout(scheduler, 0.1, ready_ids=()).cause is WaitCause.READINESS
    assert plan_layout(scheduler, 2.1, ready_ids=()).cause is WaitCause.HOSPITALS


def test_lost_round_is_followed_only_by_new_reports():
    scheduler = create_scheduler()
    run_round(scheduler, 0, saved=False)

    assert isinstance(plan_layout(scheduler, 0.1), Wait)
    report_stock(scheduler, 1e7, 0.1)
    assert isinstance(plan_layout(scheduler, 0.1), Layout)


def get_stock_bytes(scheduler):
    return scheduler.get_link_table(0)[0].stock_bytes


def test_each_round_in_flight_has_its_own_reservation():
    scheduler = create_scheduler(stock_bytes=10_000)
    layout = Layout("striped", tuple(HOSPITAL_IDS), tuple(HOSPITAL_IDS))
    for round_id, pad_bytes in ((1, 1000), (2, 200), (3, 30)):
        scheduler.reserve_round(round_id, layout, pad_bytes, 0)
    assert get_stock_bytes(scheduler) == 7540

    report_stock(scheduler, 8000, now=0.1, drawn_round_ids=())
    assert get_stock_bytes(scheduler) == 7540

    scheduler.finish_round(2, RoundResult(True, layout.contributor_ids, ()), 0.2)
    report_stock(scheduler, 9000, now=0.2, drawn_round_ids=[1])
    assert get_stock_bytes(scheduler) == 8540


@pytest.mark.parametrize(
    ("rate", "expected_overlap", "expected_spare_counts"),
    [(1e3, Overlap.NONE, range(6, 8)), (1.4e4, Overlap.TRAINING, range(6, 8)), (1e6, Overlap.UNMASKING, range(11, 18))],
)
def test_rounds_overlap_as_far_as_the_key_allows_and_then_have_more_spares(
    rate, expected_overlap, expected_spare_counts
):
    scheduler = create_scheduler()
    scheduler.availability.rows["training_s"] = 0.5
    for round_id in range(30):
        report_stock(scheduler, 800 * rate, round_id, rate)
        planned = plan_round(scheduler, round_id)
        reserve_round(scheduler, round_id, planned.layout, round_id)
        failed_ids = tuple(range(10 if planned.overlap is Overlap.UNMASKING else 5))
        scheduler.finish_round(round_id, RoundResult(True, tuple(HOSPITAL_IDS), failed_ids), round_id + 1)

    assert planned.overlap is expected_overlap
    assert planned.layout.spare_count in expected_spare_counts


@pytest.mark.parametrize(
    ("rate", "interval_s", "is_wide"), [(1e4, 0, False), (1e7, 0, False), (1e4, 180, True), (60, 180, False)]
)
def test_worst_case_field_is_used_for_paced_rounds_with_plentiful_key(rate, interval_s, is_wide):
    scheduler = create_scheduler(interval_s=interval_s)
    report_stock(scheduler, 600 * rate, now=0, rate=rate)

    planned = plan_round(scheduler, 0, narrow_sizer=lambda *counts: SIZER(*counts) // 2)

    assert planned.is_wide == is_wide


@pytest.mark.parametrize(("unlisted_count", "expected_minimum"), [(0, 36), (2, 36), (5, 32), (19, 14)])
def test_participant_minimum_follows_the_unlisted_contributors(unlisted_count, expected_minimum):
    scheduler = create_scheduler()
    for now in range(50):
        run_round(scheduler, now, failed_ids=range(unlisted_count))

    assert plan_round(scheduler, 50).min_participants == expected_minimum


def test_required_pad_size_follows_the_task_between_paced_rounds():
    scheduler = create_scheduler(stock_bytes=20_000, interval_s=180)
    reserve_round(scheduler, 1, plan_layout(scheduler, 0), 0)
    scheduler.end_round(1, 1)
    pad_bytes = scheduler.required_pad_bytes

    wait = plan_round(scheduler, 1, narrow_sizer=lambda *counts: 10 * SIZER(*counts))

    assert wait.cause is WaitCause.PACING
    assert scheduler.required_pad_bytes > 5 * pad_bytes


def test_first_round_waits_for_links_that_are_still_starting():
    scheduler = create_scheduler()
    for hospital_id in range(15):
        peer_ids = np.arange(hospital_id + 1, 40)
        scheduler.stock.record_report(hospital_id, peer_ids, LinkStock(0 * peer_ids, 0 * peer_ids), 0, 3.0, 0)

    assert plan_layout(scheduler, 0).cause is WaitCause.KEY
    assert len(plan_layout(scheduler, 3).contributor_ids) == 25


def test_shortage_is_known_between_paced_rounds():
    scheduler = create_scheduler(interval_s=180)
    run_round(scheduler, 0)
    plan_layout(scheduler, 1)
    assert scheduler.expected_shortage is None

    report_stock(scheduler, 0, now=10, rate=0)
    plan_layout(scheduler, 10)

    assert scheduler.expected_shortage.reason.startswith("key shortage: 780 of 780 links")
    assert scheduler.get_network(HOSPITAL_IDS, 10).rates.shape == (40, 40)
    assert scheduler.get_network([], 10).rates.size == 0


def test_expected_shortage_ends_once_the_due_round_awaits_links_that_generate_key():
    scheduler = create_scheduler(interval_s=180)
    run_round(scheduler, 0)
    report_stock(scheduler, 0, now=179, rate=0)
    plan_layout(scheduler, 179)
    assert scheduler.expected_shortage.is_endless

    report_stock(scheduler, 0, now=180)
    assert plan_layout(scheduler, 180).cause is WaitCause.KEY
    assert scheduler.expected_shortage is None


def report_buffers(table, links, now):
    for hospital_id in HOSPITAL_IDS:
        peer_ids = range(hospital_id + 1, 40)
        outgoing = np.array([1e6 * ((hospital_id, key) in links) for key in peer_ids])
        incoming = np.array([1e6 * ((key, hospital_id) in links) for key in peer_ids])
        stock = LinkStock(outgoing + incoming, np.full(len(peer_ids), 1e4), outgoing_bytes=outgoing)
        table.record_report(hospital_id, peer_ids, stock, now, 3.0, 0)


@pytest.mark.parametrize("live_ids", [HOSPITAL_IDS, set(HOSPITAL_IDS) - {7}])
def test_graph_round_needs_a_groups_buffers_in_only_one_direction(live_ids):
    """Both directions would take twice the round's key. A hospital's absence changes no other link's direction."""
    table = StockTable(SharedCapacity(site_bytes_per_s=10**6))
    scheduler = Scheduler(create_policy(40), RoundSettings(interval_s=0, scheme="graph"), table)
    scheduler.availability.set_members(HOSPITAL_IDS, 0)
    report_buffers(table, set(), 0)
    assert plan_layout(scheduler, 0).cause is WaitCause.KEY
    links = {(key, peer_id) for key in HOSPITAL_IDS for peer_id in table.groups.get_link_demands(key)}
    assert len(links) == 780

    report_buffers(table, links, 10)
    layout = plan_layout(scheduler, 10, live_ids)
    assert layout.member_ids == set(live_ids) and set(zip(*list_pads(layout), strict=True)) <= links


@pytest.mark.parametrize(
    ("degree", "cohort_ids", "absent_ids", "max_count"),
    [(0, range(24), (), 80), (6, None, (), 12), (6, None, (7,), 12)],
)
def test_graph_job_buffers_only_the_links_of_a_scarce_trunk_that_its_round_needs(
    degree, cohort_ids, absent_ids, max_count
):
    """The trunk has 400 links, and generates about 110 pads before the first one expires."""

    def list_demanded_links():
        return {(key, peer_id) for key in HOSPITAL_IDS for peer_id in table.groups.get_link_demands(key)}

    def select_trunk_links(links):
        return {link for link in links if min(link) < 20 <= max(link)}

    trunk = Trunk(tuple(range(20)), tuple(range(20, 40)), 110 * SIZER(40, 0, 1) / 300)
    table, live_ids = StockTable(SharedCapacity(trunks=(trunk,))), set(HOSPITAL_IDS) - set(absent_ids)
    scheduler = Scheduler(Policy(2, 20), RoundSettings(interval_s=0, scheme="graph", graph_degree=degree), table)
    scheduler.usable_lifetime_s = 300.0
    scheduler.availability.set_members(HOSPITAL_IDS, 0, cohort_ids)
    for now in (0, 100, 200):
        report_buffers(table, set(), now)
        assert isinstance(plan_layout(scheduler, now, live_ids), Wait)
    links = list_demanded_links()
    assert 0 < len(select_trunk_links(links)) <= max_count

    report_buffers(table, select_trunk_links(links), 210)
    assert isinstance(plan_layout(scheduler, 210, live_ids), Wait) and list_demanded_links() == links
    report_buffers(table, links, 220)
    layout = plan_layout(scheduler, 220, live_ids)
    assert layout.member_ids == live_ids & set(cohort_ids or HOSPITAL_IDS)
    assert set(zip(*list_pads(layout), strict=True)) <= links


def test_wait_for_absent_hospitals_does_not_grow_while_others_drop_out():
    scheduler, generator = create_scheduler(), np.random.default_rng(0)
    opened_times, dropout_ids = [0.0], set()
    for now in np.arange(0, 60, 0.1).tolist():
        # Twelve hospitals are down from the start, and each round's dropouts are back after 0.3 s.
        live_ids = set(range(28)) - (dropout_ids if now < opened_times[-1] + 0.3 else set())
        report_stock(scheduler, 1e7, now)
        if not isinstance(layout := plan_layout(scheduler, now, live_ids), Wait):
            round_id, dropout_ids = len(opened_times), set(generator.choice(28, 5, replace=False).tolist())
            reserve_round(scheduler, round_id, layout, now)
            participant_ids = tuple(set(layout.contributor_ids) - dropout_ids)
            scheduler.finish_round(round_id, RoundResult(True, participant_ids, tuple(dropout_ids)), now)
            opened_times.append(now)
    assert np.diff(opened_times).max() <= 3.1
