import asyncio

import numpy as np
import pytest

from padsum.key_server import draining
from padsum.key_server.copies import CopyStore
from padsum.keys import batch, client
from padsum.keys.link_failures import MAX_BACKOFF_S, LinkFailures
from padsum.scheduling.stock import LinkStock, StockTable
from tests.keys.test_client import draw, fetch
from tests.support.waiting import wait_until_async


async def get_failed_ids(key_client):
    return (await key_client.get_stock([], 30)).failed_peer_ids


async def wait_for_failed_ids(key_client, expected_ids):
    async def has_expected_ids():
        return await get_failed_ids(key_client) == expected_ids

    await wait_until_async(has_expected_ids)


@pytest.fixture
async def run_client(monkeypatch):
    monkeypatch.setattr(client, "REPORT_INTERVAL_S", 0.02)
    tasks = []
    yield lambda key_client: tasks.append(asyncio.create_task(key_client.run(lambda report: None, lambda: True)))
    for task in tasks:
        task.cancel()


def test_link_that_fails_at_its_higher_end_has_no_key_until_that_end_reports_again():
    table = StockTable()

    def report(hospital_id, failed_peer_ids=()):
        peer_ids = np.arange(hospital_id + 1, 4)
        stock = LinkStock(np.full(len(peer_ids), 500.0), np.full(len(peer_ids), 10.0), 0, failed_peer_ids)
        table.record_report(hospital_id, peer_ids, stock, 0.0, 3.0, 0)

    def list_empty_links():
        network = table.build_network([0, 1, 2, 3], [], (), 0.0)
        return np.argwhere(np.triu(network.stock_bytes + network.rates == 0, 1)).tolist()

    for hospital_id in range(3):
        report(hospital_id)
    report(3, (0, 9))
    table.add_failed_links(2, (1,))
    report(0)
    assert list_empty_links() == [[0, 3], [1, 2]]
    report(2)
    report(3)
    assert list_empty_links() == []


def test_link_that_passes_its_tests_and_fails_every_pad_is_tested_ever_later():
    failures, now, delays_s = LinkFailures(), 0, []
    for _ in range(9):
        failures.record_failures("draw", [4], now)
        failures.record_successes("fetch", [4])
        delays_s.append(next(delay_s for delay_s in range(99) if failures.list_due_tests(now + delay_s)))
        now += delays_s[-1]
        failures.record_passed_tests([4])
    assert delays_s == [0, 1, 2, 4, 8, 16, 32, MAX_BACKOFF_S, MAX_BACKOFF_S]
    failures.record_successes("draw", [4])
    failures.record_failures("draw", [4], now)
    assert failures.list_due_tests(now) == [4]


async def test_higher_end_finds_a_lost_server_and_its_return_without_a_round(network, monkeypatch, run_client):
    monkeypatch.setattr(batch, "MAX_IDLE_S", 0.05)
    key_client = network.create_client(11)
    run_client(key_client)
    await network.stop_server(0)
    await wait_for_failed_ids(key_client, (0, 1, 2))
    await network.start_server(0)
    await wait_for_failed_ids(key_client, ())


async def test_link_that_reports_stock_and_fails_its_draws_is_failed_until_it_delivers(network, monkeypatch):
    key_client = network.create_client(5)
    with monkeypatch.context() as patch:
        patch.setattr(CopyStore, "has_capacity", lambda *arguments: False)
        assert await draw(key_client, [0, 7]) == {}
        stock = await key_client.get_stock([0, 7], 30)
        assert (stock.stock_bytes.all(), stock.failed_peer_ids) == (True, (0, 7))
    await wait_for_failed_ids(key_client, ())
    assert key_client.list_problems() == []


async def test_stopping_server_reports_no_stock_and_serves_the_open_round(network, monkeypatch):
    monkeypatch.setattr(draining, "QUIET_PERIOD_S", 0)
    reporter, sender = network.create_client(0), network.create_client(5)
    assert (await reporter.get_stock([5], 30)).stock_bytes.all()
    stopping = asyncio.create_task(network.stop_server(0, drains=True))
    await asyncio.sleep(3 * draining.POLL_INTERVAL_S)
    pad = (await draw(sender, [0]))[0]
    stock = await reporter.get_stock([5], 30)
    assert (stock.stock_bytes.any(), stock.rates.any()) == (False, False)
    await asyncio.sleep(3 * draining.POLL_INTERVAL_S)
    assert await fetch(reporter, 5, pad) is not None
    await asyncio.wait_for(stopping, draining.DRAIN_TIMEOUT_S / 2)


async def test_stopping_server_voids_overdue_copies_and_shows_no_stock_in_its_status(network, monkeypatch):
    monkeypatch.setattr(draining, "QUIET_PERIOD_S", 0)
    assert await draw(network.create_client(5), [0])
    session = network.create_session("hospital-0")
    stopping = asyncio.create_task(network.stop_server(0, drains=True))

    async def has_no_stock():
        async with session.get("/api/v1/keys/hospital-1/status") as response:
            return (await response.json())["stored_key_count"] == 0

    await wait_until_async(has_no_stock)
    network.clock.now += 1000
    await asyncio.wait_for(stopping, draining.DRAIN_TIMEOUT_S / 2)
