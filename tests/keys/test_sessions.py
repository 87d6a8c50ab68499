import pytest

from padsum.scheduling.buffers import BufferTable
from tests.support.key_relay import PAD_BYTES
from tests.support.waiting import wait_until_async


async def count_buffered_bytes(relay):
    return (await relay.clients[0].get_stock([1], 30)).buffered_bytes


async def test_pad_accumulates_over_sessions_that_are_shorter_than_its_refill(device, relay):
    leader, device.find_pool = BufferTable(), lambda *ends: ends
    await device.start_clients()
    for _ in range(5):
        relay.clients[0].start_session(1, leader.planned_draws[0])
        device.stored_counts[0, 1] += PAD_BYTES // 32 // 5 + 2
        await wait_until_async(lambda: not device.stored_counts[0, 1])
    await wait_until_async(relay.draw_pad)


@pytest.mark.parametrize(
    ("term", "planned_ids", "drawn_ids", "keeps_key"),
    [(1, [5, 8], [8, 5], True), (1, [5, 8], [8], False), (1, [8], [3], False), (2, [], [], False)],
)
async def test_key_outlives_a_session_only_if_no_other_run_can_have_used_it(
    device, relay, term, planned_ids, drawn_ids, keeps_key
):
    leader = BufferTable()
    leader.record_plan(3, [0])
    await device.start_clients()
    relay.clients[0].start_session(1, leader.planned_draws[0])
    await relay.wait_for_stock()
    for round_id in planned_ids:
        leader.record_plan(round_id, [0])
    for round_id in drawn_ids:
        assert await relay.clients[0].draw_pads(round_id, [1], 100, 25, 25)
    relay.clients[0].start_session(term, leader.planned_draws[0])
    assert bool(await count_buffered_bytes(relay)) == keeps_key


async def test_failed_draw_does_not_show_that_no_other_run_has_used_the_key(device, relay):
    """Another run from a snapshot may have drawn for that plan earlier, while enough of the key was fresh."""
    leader = BufferTable()
    await device.start_clients()
    relay.clients[0].start_session(1, leader.planned_draws[0])
    await relay.wait_for_stock()
    leader.record_plan(5, [0])
    assert not await relay.clients[0].draw_pads(5, [1], 1000 * PAD_BYTES, 25, 25)
    assert await count_buffered_bytes(relay)
    relay.clients[0].start_session(1, leader.planned_draws[0])
    assert not await count_buffered_bytes(relay)
