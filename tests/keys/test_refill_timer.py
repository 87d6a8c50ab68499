import pytest

from padsum.keys.etsi import DeviceStatus
from padsum.keys.refill_timer import DRAW_INTERVAL_S, HiddenStock, RefillTimer

RATE = 3200


def create_status(now, max_key_count=10_000):
    return DeviceStatus(stored_key_count=round(now * RATE / 32), key_size=256, max_key_count=max_key_count)


@pytest.fixture
def timer():
    """A timer that has read an empty pool's first second."""
    timer = RefillTimer()
    for now in (0, 0.5, 1):
        timer.record_status(create_status(now), now, now)
    return timer


def test_first_draw_waits_for_a_whole_pad_and_follows_a_smaller_one(timer):
    assert timer.defer_draw(create_status(1), 3 * RATE, 0, 1)
    assert [timer.is_due(3 * RATE, now) for now in (2.9, 3)] == [False, True]
    assert [timer.is_due(2 * RATE, now) for now in (1.9, 2)] == [False, True]


@pytest.mark.parametrize(
    ("pad_bytes", "buffered_bytes", "max_key_count"),
    [(30 * RATE, 0, 10_000), (3 * RATE, 2 * RATE, 10_000), (3 * RATE, 0, 400)],
    ids=["distant pad", "complete pad", "small store"],
)
def test_draw_is_not_deferred(timer, pad_bytes, buffered_bytes, max_key_count):
    assert not timer.defer_draw(create_status(1, max_key_count), pad_bytes, buffered_bytes, 1)


def test_steps_grow_from_a_restart_to_the_draw_interval(timer):
    read_times = [1.0]
    for now in (tick / 10 for tick in range(11, 300)):
        if timer.is_due(RATE, now):
            timer.record_status(create_status(now), now, now)
            read_times.append(now)
    assert read_times[1] - read_times[0] < DRAW_INTERVAL_S / 4
    assert read_times[-1] - read_times[-2] == pytest.approx(DRAW_INTERVAL_S, abs=0.11)


def test_status_is_reused_only_while_it_is_recent_and_its_stock_remains(timer):
    assert not timer.reuse_status(1000, 100)
    assert timer.reuse_status(1000, 2)
    timer.record_draw(2000)
    assert not timer.reuse_status(1000, 2)


@pytest.mark.parametrize(("latency_s", "expected_interval_s"), [(0.01, 0.5), (0.5, 1.5), (4, DRAW_INTERVAL_S)])
def test_slow_replies_lengthen_the_first_steps(timer, latency_s, expected_interval_s):
    timer.restart_ramp(10)
    timer.record_status(create_status(10), 10, 10 + latency_s)
    assert [timer.is_due(RATE, 10 + expected_interval_s + offset_s) for offset_s in (-0.1, 0.1)] == [False, True]


def test_empty_pool_is_not_drawn_from_between_its_usual_blocks():
    timer, hidden_stock, draw_times = RefillTimer(), HiddenStock(), []
    for now in range(160):
        status = create_status(20 * (now % 20 == 0 and now <= 100))
        timer.record_status(status, now, now)
        if hidden_stock.count_keys(status, timer.estimator, now):
            hidden_stock.record_draw(1, False, now)
            draw_times.append(now)
        timer.record_draw(status.stock_bytes)
    assert 120 < min(now for now in draw_times if now > 20) < 145
