"""Which hospitals a round waits for. Key is plentiful, and the hospitals follow a timetable."""

import numpy as np
import pytest

from padsum.scheduling.availability import HospitalState
from padsum.scheduling.decisions import RoundResult, Wait, WaitCause
from tests.scheduling.test_scheduler import HOSPITAL_IDS, SIZER, create_scheduler, report_stock, reserve_round

TICK_S = 0.05
ROUND_S = 0.2


class Federation:
    """A hospital is absent while `is_down(now)` marks it, and trains for its `training_s` after each round."""

    def __init__(self, training_s=0.2, is_down=lambda now: False, **settings):
        self.scheduler = create_scheduler(**settings)
        self.now, self.rounds, self.wait = 0.0, [], None
        self.training_s = np.broadcast_to(training_s, len(HOSPITAL_IDS)).copy()
        self.is_down = is_down
        self._ready_at = np.zeros(len(HOSPITAL_IDS))

    def run_until(self, end_time, round_count=np.inf, **options):
        table = self.scheduler.availability
        while self.now < end_time and len(self.rounds) < round_count:
            is_down = np.broadcast_to(self.is_down(self.now), len(HOSPITAL_IDS))
            is_ready = self._ready_at <= self.now
            table.set_states(np.flatnonzero(is_down), HospitalState.ABSENT, self.now)
            table.set_states(np.flatnonzero(~is_down & ~is_ready), HospitalState.TRAINING, self.now)
            table.set_states(np.flatnonzero(~is_down & is_ready), HospitalState.READY, self.now)
            if round(self.now / TICK_S) % 20 == 0:
                report_stock(self.scheduler, 1e9, self.now, rate=1e6)
            decision = self.scheduler.plan_next_round(self.now, SIZER, SIZER, **options)
            if isinstance(decision, Wait):
                self.wait, self.now = decision, self.now + TICK_S
            else:
                self._run_round(decision.layout)

    def get_sizes(self, start_time=0.0, end_time=np.inf):
        return np.array([len(ids) for opened_at, ids in self.rounds if start_time <= opened_at < end_time])

    def _run_round(self, layout):
        self.rounds.append((self.now, layout.contributor_ids))
        reserve_round(self.scheduler, len(self.rounds), layout, self.now)
        self.now += ROUND_S
        ids = list(layout.contributor_ids)
        self._ready_at[ids] = self.now + self.training_s[ids]
        self.scheduler.finish_round(len(self.rounds), RoundResult(True, layout.contributor_ids, ()), self.now)
        report_stock(self.scheduler, 1e9, self.now, rate=1e6)


def mark_down(count, start_time, end_time):
    return lambda now: (np.arange(len(HOSPITAL_IDS)) < count) & (start_time <= now < end_time)


@pytest.mark.parametrize("down_count", [4, 8, 14, 20])
def test_outage_never_stops_the_rounds_and_a_long_one_does_not_slow_them(down_count):
    federation = Federation(is_down=mark_down(down_count, 10, 30))
    federation.run_until(35)

    opening_times = np.array([opened_at for opened_at, _ in federation.rounds])
    assert np.diff(opening_times[opening_times > 5]).max() <= 2.5
    assert len(federation.get_sizes(25, 30)) >= 0.9 * len(federation.get_sizes(5, 10))
    assert federation.get_sizes(10.5, 30).min() == 40 - down_count
    assert federation.get_sizes(31).min() == 40


@pytest.mark.parametrize(("sigma", "down_count"), [(1.0, 0), (2.0, 0), (1.0, 8)])
def test_rounds_average_seventy_percent_of_the_roster_however_uneven_the_training(sigma, down_count):
    training_s = 0.5 * np.random.default_rng(3).lognormal(0, sigma, 40)
    federation = Federation(training_s, mark_down(down_count, 0, np.inf))
    federation.run_until(np.inf, round_count=60)

    assert federation.get_sizes().mean() >= 28
    assert federation.get_sizes()[10:].min() > 20


def test_straggler_is_not_awaited_and_joins_whenever_it_is_ready():
    federation = Federation([0.2] * 39 + [8.0])
    federation.run_until(20)

    assert len(federation.get_sizes(10)) >= 22
    assert sum(39 in ids for _, ids in federation.rounds) == 3


def test_third_of_the_hospitals_that_hang_in_training_delay_only_a_few_rounds():
    federation = Federation()
    federation.run_until(5)
    federation.training_s[:14] = 1e6
    federation.run_until(30)

    assert len(federation.get_sizes(25)) >= 11


def test_wait_names_the_quorum_and_each_missing_hospital_by_its_state():
    federation = Federation([0.2] * 38 + [2.0] * 2, mark_down(14, 1, 100))
    federation.run_until(1.6)

    assert federation.wait.cause is WaitCause.READINESS
    assert "24 are ready, and the round opens with " in federation.wait.reason
    assert "disconnected or silent: hospitals 0, 1" in federation.wait.reason
    assert "no update yet: hospitals 38, 39" in federation.wait.reason


@pytest.mark.parametrize(("slow_training_s", "expected_size"), [(8.0, 37), (1e6, 34)])
def test_statistic_round_waits_a_bounded_time_for_every_connected_hospital(slow_training_s, expected_size):
    federation = Federation([0.2] * 37 + [slow_training_s] * 3, mark_down(3, 0, np.inf))
    federation.run_until(3)
    round_count = len(federation.rounds)
    federation.run_until(np.inf, round_count + 1, requires_full_participation=True)

    assert federation.get_sizes()[-1] == expected_size
    assert federation.now <= 3 + min(slow_training_s, 25) + 1


def test_uninvited_hospitals_hold_and_are_not_awaited():
    layout = create_scheduler().plan_next_round(0, SIZER, SIZER, excluded_ids=[0], holder_only_ids=range(1, 20)).layout

    assert (layout.holder_ids, layout.contributor_ids) == (tuple(range(1, 40)), tuple(range(20, 40)))


def test_statistic_round_waits_for_the_key_of_a_hospital_with_slow_links():
    def plan_contributors(now, requires_full_participation):
        report_stock(scheduler, 1e4 * now, now, factors=[0.1] + [1.0] * 39)
        decision = scheduler.plan_next_round(now, SIZER, SIZER, requires_full_participation=requires_full_participation)
        return 0 if isinstance(decision, Wait) else len(decision.layout.contributor_ids)

    scheduler = create_scheduler(stock_bytes=0)
    assert [plan_contributors(4, False), plan_contributors(5, True), plan_contributors(20, True)] == [39, 0, 40]


@pytest.mark.parametrize("spacing_s", [0.22, 0.27])
def test_rounds_do_not_wait_for_returns_while_others_fail_as_fast(spacing_s):
    def is_down(now):
        """The hospitals hang in turn, for 3 s each."""
        elapsed_s = now - spacing_s * np.arange(40)
        return (elapsed_s > 0) & (elapsed_s % (40 * spacing_s) < 3)

    federation = Federation(is_down=is_down)
    federation.run_until(40)

    assert len(federation.get_sizes(10)) >= 45
    assert federation.get_sizes(10).mean() >= 23
    assert np.diff([opened_at for opened_at, _ in federation.rounds]).max() <= 3


@pytest.mark.parametrize(("slow_training_s", "expected_sizes"), [(20.0, [40] * 4), (1e6, [40, 34, 34, 34])])
def test_paced_round_awaits_late_members_for_half_of_its_interval_unless_they_hang(slow_training_s, expected_sizes):
    federation = Federation([0.2] * 34 + [60 + slow_training_s] * 6, interval_s=60)
    federation.run_until(1)
    federation.training_s[:] = 0.2
    federation.run_until(187)

    assert federation.get_sizes().tolist() == expected_sizes
