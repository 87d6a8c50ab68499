import pytest

from padsum.keys.rate import RateEstimator


def simulate_pool(rates, draw_bytes, capacity_bytes=10**9):
    """Return the estimate after one status call and one attempted draw per second."""
    estimator, stock_bytes = RateEstimator(), 0
    for now, rate in enumerate(rates):
        stock_bytes = min(stock_bytes + rate, capacity_bytes)
        estimator.observe_stock(stock_bytes, stock_bytes == capacity_bytes, now)
        if stock_bytes >= draw_bytes:
            stock_bytes -= draw_bytes
            estimator.record_draw(draw_bytes)
    return estimator.rate


@pytest.mark.parametrize("draw_bytes", [0, 3000, 8000])
def test_rate_follows_a_change_despite_draws(draw_bytes):
    assert simulate_pool([5000] * 20 + [1000] * 60, draw_bytes) == pytest.approx(1000, rel=0.01)


def test_full_pool_is_not_an_outage():
    assert simulate_pool([5000] * 200, 0, capacity_bytes=110_000) > 2500


def test_outage_with_a_small_remainder_in_the_pool_tends_to_zero():
    assert simulate_pool([5000] * 20 + [0] * 60, 8000) < 10


def test_small_store_shows_at_least_what_was_drawn():
    assert simulate_pool([5000] * 60, 3000, capacity_bytes=3200) == pytest.approx(3000, rel=0.01)


def test_link_whose_keys_are_seconds_apart_keeps_a_rate():
    estimator, rates = RateEstimator(), []
    for step in range(200):
        stock_bytes = 320 if step == 0 else 32 * (step % 6 == 0)
        estimator.observe_stock(stock_bytes, False, step / 2)
        estimator.record_draw(stock_bytes)
        rates.append(estimator.rate)
    assert min(rates[6:]) > 0 and rates[-1] == pytest.approx(32 / 3, rel=0.3)


@pytest.mark.parametrize("duration_s", range(100, 120, 3))
def test_pool_that_grows_in_blocks_keeps_its_rate_between_them(duration_s):
    rates = [10_000 * (now % 20 == 0) for now in range(duration_s)]
    assert simulate_pool(rates, 5000) == pytest.approx(500, rel=0.2)
    assert simulate_pool(rates + [0] * 100, 5000) < 10


@pytest.mark.parametrize(
    ("stocks_bytes", "is_measured"),
    [([0, 5000], False), ([0, 5000, 9000], True), ([5000, 9000], True), ([90_000] * 9, False), ([0] * 9, False)],
)
def test_rate_is_only_a_lower_bound_while_the_link_starts_or_its_pool_is_saturated(stocks_bytes, is_measured):
    estimator = RateEstimator()
    for now, stock_bytes in enumerate(stocks_bytes):
        estimator.observe_stock(stock_bytes, False, now)
        estimator.record_draw(min(stock_bytes, 100))
    assert estimator.is_measured == is_measured
