import pytest

from padsum.keys.rate import RateEstimator


def simulate_pool(rates, draw_bytes, capacity_bytes=10**9):
    """Return the estimate after one status call and one attempted draw per second."""
    estimator, stock_bytes = RateEstimator(), 0
    for now, rate in enumerate(rates):
        stock_bytes = min(stock_bytes + rate, capacity_bytes)
        estimator.observe_stock(stock_bytes, now, now)
        if stock_bytes >= draw_bytes:
            stock_bytes -= draw_bytes
            estimator.start_draw()
            estimator.finish_draw(draw_bytes, now)
    return estimator.rate


@pytest.mark.parametrize("draw_bytes", [0, 3000, 8000])
def test_rate_follows_a_change_despite_draws(draw_bytes):
    assert simulate_pool([5000] * 20 + [1000] * 60, draw_bytes) == pytest.approx(1000, rel=0.01)


def test_full_pool_is_not_an_outage():
    assert simulate_pool([5000] * 200, 0, capacity_bytes=110_000) > 2500


def test_outage_with_a_small_remainder_in_the_pool_tends_to_zero():
    assert simulate_pool([5000] * 20 + [0] * 60, 8000) < 10


def test_status_that_overlaps_a_draw_is_ignored():
    estimator = RateEstimator()
    estimator.observe_stock(10_000, requested_at=0, now=0)
    estimator.start_draw()
    estimator.observe_stock(4000, requested_at=2, now=2)
    estimator.finish_draw(8000, now=2.5)
    estimator.observe_stock(12_400, requested_at=2.4, now=3)
    estimator.observe_stock(6000, requested_at=4, now=4)
    assert estimator.rate == 1000
