import asyncio
import itertools

import pytest
from aiohttp import web

from padsum.clock import get_monotonic_time
from padsum.keys import shared_pools
from padsum.keys.device import choose_key_bytes
from padsum.keys.etsi import DeviceStatus
from padsum.protocol.key_messages import BufferDemand
from tests.support.key_relay import PAD_BYTES
from tests.support.keys import read_material
from tests.support.waiting import wait_until_async

PLANNED = BufferDemand(PAD_BYTES, PAD_BYTES, PAD_BYTES, group_bytes_per_s=1e6)
IDLE = BufferDemand(group_bytes_per_s=1e6)


@pytest.mark.parametrize(
    ("min_pad_bytes", "max_pad_bytes", "expected_bytes"),
    [(2_048_000, 2_048_000, 32_000), (4096, 4096, 64), (4096, 100_000, 64), (4096, 100_000_000, 512)],
)
def test_key_size_follows_the_smallest_pad(min_pad_bytes, max_pad_bytes, expected_bytes):
    status = DeviceStatus(stored_key_count=10**6, key_size=256, max_key_size=2**20)
    assert choose_key_bytes(status, BufferDemand(min_pad_bytes, max_pad_bytes)) == expected_bytes


async def test_buffer_serves_one_pad_of_each_job_in_any_order_of_round_ids(standard_network, relay):
    sizes = {9: 100_000, 4: 40, 7: PAD_BYTES}
    relay.other_jobs = [(100_000, 180), (40, 180)]
    await relay.start_clients(standard_network)

    async def has_all_pads():
        return await relay.get_stock() >= sum(sizes.values()) + 1000

    await wait_until_async(has_all_pads)
    sender, recipient = relay.clients[0], relay.clients[1]
    pads = {key: (await sender.draw_pads(key, [1], size_bytes, 25, 250))[1] for key, size_bytes in sizes.items()}
    for round_id in (4, 7, 9):
        copy = (await recipient.fetch_pads(round_id, {0: pads[round_id].reference}, sizes[round_id]))[0]
        assert read_material(copy) == read_material(pads[round_id])
        await sender.void_round(round_id, {})
        await relay.wait_for_reports(10)


async def test_idle_link_of_a_group_draws_nothing_and_keeps_its_rate(device, relay):
    relay.demands_by_peer = {0: IDLE, 1: PLANNED}
    await device.start_clients()
    await wait_until_async(lambda: relay.draw_pad(0))
    stock = await relay.clients[0].get_stock([1], 30)
    assert (list(device.delivered_bytes), stock.rates[0], stock.failed_peer_ids) == ([(0, 1)], 1e6, ())
    relay.demands_by_peer[0] = PLANNED
    await relay.run_round()


async def test_link_of_a_group_is_dead_while_its_pool_stays_empty(device, relay):
    async def has_rate(expected_rate):
        return (await relay.clients[0].get_stock([1], 30)).rates[0] == expected_rate

    relay.demands_by_peer, device.find_pool = {0: PLANNED, 1: PLANNED}, lambda *_: "trunk"
    device.stored_counts["trunk"] = 50
    await device.start_clients()
    await wait_until_async(lambda: not device.stored_counts["trunk"])
    await wait_until_async(lambda: has_rate(0))
    device.stored_counts["trunk"] = 10_000
    await relay.run_round()
    await wait_until_async(lambda: has_rate(1e6))


async def test_draw_that_another_link_has_preempted_is_no_error(device, relay, caplog):
    draw_numbers = itertools.count()

    def empty_pool_before_a_draw(call, request):
        if call == "enc_keys" and next(draw_numbers) % 4 == 3:
            emptied_paths.add(request.path.replace(call, "status"))
            return web.json_response({"message": "not enough key"}, status=400)
        if request.path in emptied_paths:
            emptied_paths.remove(request.path)
            return web.json_response(device.status | {"stored_key_count": 0})
        return None

    emptied_paths, device.intercept, device.status["max_key_per_request"] = set(), empty_pool_before_a_draw, 20
    await device.start_clients()
    await relay.run_round()
    assert next(draw_numbers) > 8 and "key device" not in caplog.text


@pytest.mark.parametrize("pool_kind", ["site", "pair", "declared site"])
async def test_only_an_undeclared_pool_of_several_links_is_reported(device, relay, monkeypatch, pool_kind):
    monkeypatch.setattr(shared_pools, "OFFER_DELAY_S", 0.5 if pool_kind == "site" else 3.0)
    relay.member_ids, relay.pad_bytes = (0, 1, 2, 3), 10**7
    if pool_kind == "declared site":
        relay.demands_by_peer = dict.fromkeys(range(4), BufferDemand(500, 500, 10**7, group_bytes_per_s=1e6))
    device.status |= {"max_key_count": 10_000, "max_key_per_request": 1000}
    device.find_pool = lambda *ends: frozenset(ends) if pool_kind == "pair" else ("site", ends[0])
    await device.start_clients()
    for step in itertools.count():
        if relay.find_problem("shared_pool") or step == (500 if pool_kind == "site" else 80):
            break
        for pool in set(itertools.starmap(device.find_pool, itertools.permutations(range(4), 2))):
            device.stored_counts[pool] += 20
        await asyncio.sleep(0.1)
    assert bool(relay.find_problem("shared_pool")) == (pool_kind == "site")
    assert device.delivered_bytes.total() > 0 and not relay.find_problem("error_replies")


async def test_draw_limit_covers_both_directions_of_all_links(device, relay):
    relay.member_ids, relay.pad_bytes, started_at = (0, 1, 2), 10**6, get_monotonic_time()
    await device.start_clients([1, 2])
    await device.start_clients([0], draw_limit_bytes_per_s=8000)
    directions = [(0, 1), (1, 0), (0, 2), (2, 0)]
    await wait_until_async(lambda: min(device.delivered_bytes[ends] for ends in directions) > 2000)
    assert sum(device.delivered_bytes[ends] for ends in directions) < 8000 * (get_monotonic_time() - started_at + 0.5)
    assert [(await relay.clients[key].get_stock([], 30)).draw_limit_bytes_per_s for key in (0, 1)] == [8000, None]
