import asyncio
import itertools
import math
import os
import random
import shutil
import uuid

import pytest
from aiohttp import web

from padsum.clock import get_monotonic_time
from padsum.coordinator import key_relay
from padsum.events import KeysDelivered
from padsum.keys import device as device_module
from padsum.keys import endpoint, refill_timer, repeat_guard, seen_ids, standard
from padsum.keys.device_peer import PAD_MARGIN_FACTOR, DevicePeer
from padsum.scheduling.buffers import DrawSummary
from tests.support.key_relay import PAD_BYTES
from tests.support.keys import read_material
from tests.support.waiting import wait_until_async


def create_error(status):
    return web.json_response({"message": "try again"}, status=status)


@pytest.mark.parametrize(("size_bytes", "key_count"), [(33, 5), (609, 6), (200_001, 1563)])
async def test_pad_is_joined_from_keys_and_dated_by_the_age_bound(standard_network, relay, size_bytes, key_count):
    relay.pad_bytes, started_at = size_bytes, get_monotonic_time()
    await relay.start_clients(standard_network)
    pad = await relay.run_round()
    assert (pad.size, len(pad.key_id), len(pad.reference)) == (size_bytes, 16 * key_count, 32)
    assert started_at + 300 <= pad.expires_at <= get_monotonic_time() + 300


async def test_reported_stock_covers_as_many_pads_as_it_promises(standard_network, relay):
    relay.pad_bytes, relay.interval_s = 129, 0
    await relay.start_clients(standard_network)
    await relay.wait_for_stock()
    pad_count = int((await relay.clients[0].get_stock([1], 30)).outgoing_bytes[0] // relay.pad_bytes)
    assert pad_count > 1
    assert all([await relay.draw_pad() for _ in range(pad_count)])


async def test_pad_that_the_peer_drew_during_a_partition_is_not_reported(standard_network, relay, monkeypatch):
    await relay.start_clients(standard_network)
    await relay.wait_for_stock()
    isolated_client = relay.clients.pop(0)
    with monkeypatch.context() as patch:
        # The isolated holder would otherwise be awaited for its grant until it counts as silent.
        patch.setattr("padsum.keys.client.DRAW_TIMEOUT_FRACTION", 0.0)
        assert await relay.draw_pad(1) is not None
    relay.elapsed_s += 3
    stock = await isolated_client.get_stock([1], 30)
    relay.clients[0] = isolated_client
    assert stock.stock_bytes[0] - stock.outgoing_bytes[0] < PAD_BYTES <= stock.outgoing_bytes[0]
    await relay.run_round()


async def test_key_of_a_stopped_peer_is_not_planned_with(device, relay):
    await device.start_clients()
    await relay.wait_for_stock()
    await relay.stop_clients([1])
    await asyncio.sleep(10 * key_relay.FORWARD_INTERVAL_S)
    relay.elapsed_s += 7
    assert not (await relay.clients[0].get_stock([1], 30)).stock_bytes.any()
    await device.start_clients([1])
    assert (await relay.clients[1].get_stock([], 30)).failed_peer_ids == (0,)

    async def is_usable():
        return not (await relay.clients[1].get_stock([], 30)).failed_peer_ids

    await wait_until_async(is_usable)
    await relay.run_round()


async def test_simulator_keeps_the_age_bound_at_both_ends(standard_network):
    standard_network.links[0].reset_pools(900)
    sender, recipient = standard_network.create_session("hospital-0"), standard_network.create_session("hospital-1")
    keys = (await (await sender.get("/api/v1/keys/hospital-1/enc_keys?number=2")).json())["keys"]
    for key, elapsed_s, expected_status in zip(keys, (119, 1), (200, 400), strict=True):
        standard_network.clock.now += elapsed_s
        response = await recipient.get(f"/api/v1/keys/hospital-0/dec_keys?key_ID={key['key_ID']}")
        assert response.status == expected_status
    assert min(event.remaining_lifetimes_s[0] for event in standard_network.events.select(KeysDelivered)) == 301


async def test_no_key_is_drawn_if_the_age_bound_leaves_too_little_lifetime(device, relay):
    await device.start_clients(max_key_age_s=880)
    assert await relay.get_stock() == 0
    assert "max_key_age_s=880" in await relay.wait_for_problem("device_limits")
    assert device.call_counts["enc_keys"] == 0


async def test_store_smaller_than_a_pad_with_one_key_per_request_and_errors(device, relay):
    device.status["max_key_per_request"] = 1
    statuses = itertools.cycle([None] * 9 + [503] + [None] * 300 + [429])
    device.intercept = lambda call, request: create_error(status) if (status := next(statuses)) else None
    await device.start_clients(peer_sae_ids={1: "site B/1"})
    await relay.run_round()
    await relay.wait_for_stock()
    await wait_until_async(lambda: len(device.copies) == 4)  # Each end's two keys of the repeat test.
    assert "/api/v1/keys/site%20B%2F1/enc_keys" in device.paths
    assert device.call_counts["enc_keys"] < 1.3 * 4 * PAD_BYTES / 32


async def test_late_copies_and_dropped_connections_are_retried(device, relay, monkeypatch):
    monkeypatch.setattr(device_module, "COPY_ARRIVAL_TIMEOUT_S", 1000)

    def intercept(call, request):
        if device.call_counts[call] % 7 == 0:
            request.transport.abort()
            return create_error(500)
        return create_error(400) if call == "dec_keys" and device.call_counts[call] % 3 == 0 else None

    device.intercept = intercept
    await device.start_clients()
    await relay.run_round()
    await wait_until_async(lambda: len(device.copies) == 4)


@pytest.mark.parametrize("generate_id", [lambda: str(uuid.uuid4()).upper(), lambda: f"Key {os.urandom(8).hex()}"])
async def test_key_ids_return_as_spelled_and_limits_may_be_absent(device, relay, generate_id):
    device.generate_id, device.status = generate_id, {"stored_key_count": 1000}
    await device.start_clients()
    await relay.run_round()


@pytest.mark.parametrize("max_number", [8, 1])
async def test_device_that_refuses_its_advertised_limits_gets_smaller_requests(device, relay, max_number):
    device.status |= {"max_key_size": 1024, "stored_key_count": 1000, "max_key_count": 1000}
    device.accepts_request = lambda number, size: size == 256 and number <= max_number
    relay.pad_bytes = 10_000
    await device.start_clients()
    await relay.run_round()
    await wait_until_async(lambda: not relay.find_problem("error_replies"))


async def test_offers_and_receipts_do_not_wait_for_the_idle_poll(standard_network, relay, monkeypatch):
    await relay.start_clients(standard_network)
    await relay.wait_for_stock()
    monkeypatch.setattr(standard, "IDLE_POLL_INTERVAL_S", math.inf)
    monkeypatch.setattr(DevicePeer, "is_busy", lambda *_: False)
    monkeypatch.setattr(standard.StandardSource, "_is_refill_due", lambda *_: False)
    await relay.run_round()

    async def refill_buffers():
        for hospital_id, key_client in relay.clients.items():
            source = key_client._sources_by_peer[1 - hospital_id]
            await source._refiller.refill_buffer(source._peers[1 - hospital_id])
        return await relay.get_stock() >= relay.pad_bytes

    await wait_until_async(refill_buffers)


async def test_buffer_of_a_skipped_link_grows_with_the_use_of_the_others(standard_network, relay):
    relay.member_ids = (0, 1, 2)
    await relay.start_clients(standard_network, relay.member_ids)

    async def use_first_link():
        standard_network.clock.now += 1  # Only a link with a rate buffers a margin.
        await relay.run_round()
        return (await relay.clients[0].get_stock([2], 30)).outgoing_bytes[0] >= 3 * relay.pad_bytes

    await wait_until_async(use_first_link)


async def test_full_buffer_needs_no_calls(device, relay, caplog):
    await device.start_clients()
    await relay.wait_for_stock()
    relay.elapsed_s += 4

    async def is_idle():
        call_count, report_count = device.call_counts.total(), relay.report_count
        for _ in range(100):
            await relay.get_stock()
        await wait_until_async(lambda: relay.report_count > report_count + 20)
        return device.call_counts.total() == call_count

    await wait_until_async(is_idle)
    assert (await relay.clients[0].get_stock([1], 30))[1][0] > 0
    assert "key device" not in caplog.text


@pytest.mark.parametrize("hospital_id", [0, 1])
async def test_link_recovers_from_the_restart_of_one_end(device, relay, hospital_id):
    await device.start_clients()
    await relay.wait_for_stock()
    device.status["stored_key_count"] = 0
    await device.start_clients([hospital_id])

    async def is_empty():
        return await relay.get_stock() < PAD_BYTES

    await wait_until_async(is_empty)
    device.status["stored_key_count"] = 20
    await relay.run_round()


async def test_device_whose_requests_are_too_slow_is_named(device, relay):
    def advance_clock(call, request):
        relay.elapsed_s += 0.02

    device.status["max_key_per_request"], device.intercept, relay.pad_bytes = 1, advance_clock, 10**6
    await device.start_clients()
    for key_client in relay.clients.values():
        key_client._demand.round_interval_s = 0
    assert "max_key_per_request=1" in await relay.wait_for_problem("device_limits")


async def test_key_is_refused_while_its_ids_cannot_be_recorded(device, relay, monkeypatch):
    def raise_disk_full(path, data):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(seen_ids, "write_durably", raise_disk_full)
        await device.start_clients()
        assert "No space left" in await relay.wait_for_problem("storage")
        await wait_until_async(lambda: device.call_counts["enc_keys"] > 20)
        assert device.call_counts["dec_keys"] == 0
        assert len(device.copies) < 2 * 20 + device.call_counts["enc_keys"]  # One store per end, then single keys.
    await relay.run_round()


@pytest.mark.parametrize(
    ("key", "expected_test"), [(bytes(32), "repetition count"), (bytes(range(3, 227, 7)), "repeated content")]
)
async def test_stuck_or_repeating_key_gives_no_pad_until_the_link_is_healthy(device, relay, key, expected_test):
    device.status["stored_key_count"] = device.status["max_key_count"] = 10
    device.generate_key = lambda: key
    await device.start_clients()
    description = await relay.wait_for_problem("health_test")
    assert expected_test in description
    assert "link 0-1" in description
    assert (await relay.get_stock(), await relay.draw_pad()) == (0, None)
    device.generate_key = lambda: os.urandom(32)

    def has_recovered():
        relay.elapsed_s += 1
        return not relay.find_problem("health_test")

    await wait_until_async(has_recovered)
    await relay.run_round()


@pytest.mark.parametrize("repeated_call", ["enc_keys", "dec_keys"])
async def test_repeating_device_is_refused_for_one_lifetime_after_a_disk_loss(device, relay, network, repeated_call):
    await device.start_clients()
    await relay.run_round()
    await relay.stop_clients()
    shutil.rmtree(network.load_config("hospital-0").data_directory / "seen-key-ids", ignore_errors=True)
    generate_id, key_id = device.generate_id, device.generate_id()
    if repeated_call == "enc_keys":
        device.generate_id = lambda: key_id
    else:
        device.keeps_fetched_keys = True
    await device.start_clients()
    assert "refused for another" in await relay.wait_for_problem("repeated_delivery")
    device.generate_id = generate_id
    relay.elapsed_s += 800
    await relay.wait_for_reports(20)
    assert (await relay.get_stock(), await relay.draw_pad(0), await relay.draw_pad(1)) == (0, None, None)
    relay.elapsed_s += 100
    await relay.run_round()


async def test_transient_error_does_not_pass_the_repeat_test(device, relay):
    requested_bodies = []

    def fail_first_repeat(call, request):
        requested_bodies.append(request._read_bytes)
        return create_error(503) if call == "dec_keys" and requested_bodies.count(request._read_bytes) == 2 else None

    device.status["max_key_per_request"], device.keeps_fetched_keys, device.intercept = 1, True, fail_first_repeat
    await device.start_clients()
    await relay.wait_for_problem("repeated_delivery")


@pytest.mark.parametrize("elapsed_s", [0, 900])
async def test_key_id_of_an_earlier_process_is_refused(device, relay, network, elapsed_s):
    key_ids = [device.generate_id() for _ in range(1000)]
    for hospital_id in (0, 1):
        directory = network.load_config(f"hospital-{hospital_id}").data_directory / "seen-key-ids"
        binary_ids = b"".join(uuid.UUID(key_id).bytes for key_id in key_ids)
        await seen_ids.SeenKeyIds(directory, 900).admit_keys(1 - hospital_id, binary_ids)
    device.generate_id = itertools.cycle(key_ids).__next__
    await device.start_clients()
    relay.elapsed_s += elapsed_s
    await relay.wait_for_problem("repeated_delivery")
    assert (await relay.get_stock(), device.call_counts["dec_keys"]) == (0, 0)


def start_key_stream(device, first_index=0):
    """Make `device` deliver fixed keys from `first_index` on, under new IDs. Return the delivered indexes."""
    indexes, delivered_indexes = itertools.count(first_index), []

    def generate_key():
        delivered_indexes.append(next(indexes))
        return random.Random(delivered_indexes[-1]).randbytes(32)

    device.generate_key = generate_key
    return delivered_indexes


@pytest.mark.parametrize("has_empty_disks", [False, True])
async def test_restarted_hospitals_wait_until_a_restored_device_has_no_earlier_key(
    device, relay, network, has_empty_disks
):
    delivered_indexes = start_key_stream(device)
    await device.start_clients()
    first_material = read_material(await relay.run_round())
    await relay.stop_clients()
    for hospital_id in (0, 1) if has_empty_disks else ():
        shutil.rmtree(network.load_config(f"hospital-{hospital_id}").data_directory / "seen-key-ids")
    repeated_indexes = start_key_stream(device)
    await device.start_clients(max_key_age_s=600)
    relay.elapsed_s += 300
    await relay.wait_for_reports(100)
    assert (repeated_indexes, await relay.draw_pad(0), await relay.draw_pad(1)) == ([], None, None)
    assert "max_key_age_s=600" in await relay.wait_for_problem("restart_wait")
    start_key_stream(device, len(delivered_indexes))  # The earlier key has reached its maximum age.
    relay.elapsed_s += 300
    assert read_material(await relay.run_round()) != first_material
    await wait_until_async(lambda: not relay.find_problem("restart_wait"))


@pytest.mark.parametrize("pad_bytes", [33, PAD_BYTES])
async def test_stuck_bit_in_short_deliveries_gives_no_pad(device, relay, pad_bytes):
    generator, relay.pad_bytes = random.Random(0), pad_bytes
    device.status["stored_key_count"] = device.status["max_key_count"] = 4
    device.generate_key = lambda: bytes(value & 0x7F for value in generator.randbytes(32))
    await device.start_clients()
    await relay.wait_for_stock()
    assert await relay.draw_pad() is None
    assert "a bit is stuck" in await relay.wait_for_problem("health_test")


async def test_device_whose_keys_are_too_short_is_named(device, relay):
    device.status["key_size"] = device.status["max_key_size"] = 128
    await device.start_clients()
    assert "max_key_size=128" in await relay.wait_for_problem("device_limits")
    assert device.call_counts["enc_keys"] == 0


@pytest.mark.parametrize(
    ("body", "cause", "expected_text"),
    [
        (b"", "error_replies", "is invalid"),
        (b'{"keys": [{"key_ID": "\xffc2VjcmV0"}]}', "error_replies", "is invalid"),
        (b'{"keys": []}', "error_replies", "returned 0 keys"),
        (b'{"keys": [{"key_ID": "1", "key": "c2VjcmV0"}]}', "error_replies", "0 keys of at least 256 bits"),
        (b" " * 100_000, "unreachable", "exceeds max_bytes"),
    ],
    ids=["empty", "binary", "no keys", "short key", "oversized"],
)
async def test_invalid_reply_is_logged_without_key(device, relay, caplog, body, cause, expected_text):
    device.intercept = lambda call, request: None if call == "status" else web.Response(body=body)
    await device.start_clients()
    assert expected_text in await relay.wait_for_problem(cause)
    assert expected_text in caplog.text
    assert "c2VjcmV0" not in caplog.text


async def test_default_key_size_below_the_minimum_survives_refused_draws(device, relay):
    device.status |= {"key_size": 128, "max_key_size": 1024, "stored_key_count": 1000, "max_key_count": 1000}
    relay.pad_bytes = 10_000
    device.accepts_request = lambda number, size: size == 256
    await device.start_clients()
    await relay.run_round()
    assert not relay.find_problem("device_limits")


@pytest.mark.parametrize("failed_call", ["enc_keys", "dec_keys"])
async def test_link_with_a_status_but_no_deliveries_is_failed_until_it_delivers(device, relay, failed_call):
    device.intercept = lambda call, request: create_error(400) if call == failed_call else None
    await device.start_clients()

    async def is_failed():
        return (await relay.clients[0].get_stock([1], 30)).failed_peer_ids == (1,)

    await wait_until_async(is_failed)
    device.intercept = lambda call, request: None
    await relay.run_round()
    assert not await is_failed()


async def stream_chunks(chunk_count, interval_s):
    for _ in range(chunk_count):
        await asyncio.sleep(interval_s)
        yield b" "


async def test_device_that_hangs_about_its_first_peer_serves_the_others(device, network, monkeypatch):
    for name in ("MAX_TIMEOUT_S", "PROBE_TIMEOUT_S"):
        monkeypatch.setattr(endpoint, name, 0.3)
    device.intercept = lambda call, request: (
        web.Response(body=stream_chunks(1, 1000)) if "/hospital-0/" in request.path else None
    )
    source = network.create_client(5, devices=(device.settings,))._sources_by_peer[0]
    assert await source.endpoint.send_request("/api/v1/keys/hospital-0/status", None, 1000) is None
    await wait_until_async(lambda: source.endpoint.send_request("/api/v1/keys/hospital-1/status", None, 1000))


async def test_reply_whose_bytes_keep_arriving_does_not_time_out(device, network, monkeypatch):
    monkeypatch.setattr(endpoint, "MAX_TIMEOUT_S", 0.5)
    device.intercept = lambda call, request: web.Response(body=stream_chunks(40, 0.05)) if call == "enc_keys" else None
    source = network.create_client(5, devices=(device.settings,))._sources_by_peer[0]
    assert await source.endpoint.send_request("/api/v1/keys/hospital-0/enc_keys", None, 1000) is not None


async def test_device_that_generates_key_on_request_supplies_rounds(device, relay, monkeypatch):
    monkeypatch.setattr(refill_timer, "FIRST_EMPTY_TIMEOUT_S", 0.3)
    device.status["stored_key_count"] = 0
    await device.start_clients()
    async with asyncio.timeout(50):
        for _ in range(2):
            await relay.run_round()


@pytest.mark.parametrize("fault", ["rate limit", "late copies", "empty pool"])
async def test_link_that_stops_delivering_without_an_error_is_failed(device, relay, monkeypatch, fault):
    async def is_failed():
        return (await relay.clients[0].get_stock([1], 30)).failed_peer_ids == (1,)

    monkeypatch.setattr(device_module, "RATE_LIMIT_TIMEOUT_S", 1000)
    failed_call, status = "dec_keys" if fault == "late copies" else "enc_keys", 503 if fault == "empty pool" else 429
    device.intercept = lambda call, request: create_error(status) if call == failed_call else None
    device.status["stored_key_count"] = 0 if fault == "empty pool" else 20
    await device.start_clients()
    async with asyncio.timeout(50):
        await wait_until_async(is_failed)
    assert not relay.clients[0].list_problems()
    device.intercept, device.status["stored_key_count"] = lambda call, request: None, 20
    await relay.run_round()
    assert not await is_failed()


async def test_start_up_test_that_hangs_on_one_link_is_repeated_on_another(monkeypatch):
    async def find_no_repeat():
        return False

    monkeypatch.setattr(repeat_guard, "TEST_TIMEOUT_S", 0.01, raising=False)
    guard, now = repeat_guard.RepeatGuard(0, 900), get_monotonic_time()
    hung_task = asyncio.create_task(guard.check_call("enc_keys", now, asyncio.Event().wait))
    await asyncio.sleep(0)
    assert await asyncio.wait_for(guard.check_call("enc_keys", now, find_no_repeat), 30)
    monkeypatch.setattr(repeat_guard, "TEST_TIMEOUT_S", 1000)
    assert await asyncio.wait_for(guard.check_call("enc_keys", now, asyncio.Event().wait), 30)
    assert hung_task.cancel()


async def test_status_429_delays_only_the_same_call_on_the_same_link(device, network, monkeypatch):
    monkeypatch.setattr(endpoint, "MAX_RETRY_AFTER_S", 1000)
    limited_path = "/api/v1/keys/hospital-1/status"
    device.intercept = lambda call, request: (
        web.Response(status=429, headers={"Retry-After": "1000"}) if request.path == limited_path else None
    )
    server = network.create_client(5, devices=(device.settings,))._sources_by_peer[0].endpoint
    assert (await server.send_request(limited_path, None, 1000)).status == 429
    tasks = [server.start_task(server.send_request(limited_path, None, 1000)) for _ in range(endpoint.MAX_CONNECTIONS)]
    async with asyncio.timeout(30):
        reply = await server.start_task(server.send_request("/api/v1/keys/hospital-2/status", None, 1000))
    assert reply.status == 200 and not any(task.done() for task in tasks)


async def test_server_that_replies_long_after_each_timeout_stays_omitted_and_reported(device, network, monkeypatch):
    """Plans would use its links, and every round would wait for it although the other links suffice."""
    paths = []

    async def reply_after_ten_probes(path, *_):
        paths.append(path)
        reply_at_count = len(paths) + 10
        await wait_until_async(lambda: len(paths) >= reply_at_count)
        return 200, bytearray()

    key_client = network.create_client(5, devices=(device.settings,))
    server = key_client._sources_by_peer[0].endpoint
    await server._probe_task
    for name in ("MAX_TIMEOUT_S", "PROBE_TIMEOUT_S", "MAX_PROBE_TIMEOUT_S"):
        monkeypatch.setattr(endpoint, name, getattr(endpoint, name) / 200)
    monkeypatch.setattr(server, "_transfer_bytes", reply_after_ten_probes)
    assert await server.send_request("/api/v1/keys/hospital-0/enc_keys", None, 1000) is None
    await wait_until_async(lambda: server.is_reachable or len(paths) >= 30)
    assert not server.is_reachable
    assert "unreachable" in [problem.cause for problem in key_client.list_problems()]


async def test_reply_of_an_overloaded_server_is_awaited_for_ten_seconds(device, network, monkeypatch):
    async def reply_late(*_):
        for _ in range(100):
            await asyncio.sleep(0.1)
        return 200, bytearray()

    server = network.create_client(5, devices=(device.settings,))._sources_by_peer[0].endpoint
    monkeypatch.setattr(server, "_transfer_bytes", reply_late)
    assert await server.send_request("/api/v1/keys/hospital-0/enc_keys", None, 1000) is not None


@pytest.mark.parametrize("cause", ["session", "restart", "expiry"])
async def test_every_delivered_byte_is_in_one_total(standard_network, relay, monkeypatch, cause):
    draw_keys, delivered_sizes = device_module.DeviceApi.draw_keys, []

    async def record_draw(*arguments):
        if (drawn := await draw_keys(*arguments)) is not None:
            delivered_sizes.append(len(drawn.block.material))
        return drawn

    async def read_stocks():
        """As in a stock report, the highest hospital asks for no link."""
        return [await relay.clients[0].get_stock([1], 30), await relay.clients[1].get_stock([], 30)]

    async def are_totals_complete():
        stocks = await read_stocks()
        counted_bytes = sum(stock.expired_bytes + stock.discarded_bytes + stock.buffered_bytes for stock in stocks)
        is_full = all(stock.buffered_bytes > PAD_MARGIN_FACTOR * PAD_BYTES for stock in stocks)
        return is_full and counted_bytes + 2 * PAD_BYTES == sum(delivered_sizes)

    async def has_lost_a_pad():
        lost_sizes = [each.expired_bytes if cause == "expiry" else each.discarded_bytes for each in await read_stocks()]
        return min(lost_sizes) > PAD_BYTES

    monkeypatch.setattr(device_module.DeviceApi, "draw_keys", record_draw)
    await relay.start_clients(standard_network)
    await relay.run_round()
    await wait_until_async(are_totals_complete)
    assert not await has_lost_a_pad()
    if cause == "session":
        for key_client in relay.clients.values():
            key_client.start_session(1, DrawSummary())
    elif cause == "restart":
        await relay.start_clients(standard_network)
    else:
        relay.elapsed_s = 301
    await wait_until_async(has_lost_a_pad)
    await wait_until_async(are_totals_complete)


async def test_stock_names_the_links_whose_rate_is_only_a_lower_bound(standard_network, relay, monkeypatch):
    await relay.start_clients(standard_network)
    await relay.wait_for_stock()
    estimator = relay.clients[0]._sources_by_peer[1]._peers[1].timer.estimator
    monkeypatch.setattr(estimator, "observe_stock", lambda *_: None)
    for is_measured in (False, True):
        estimator.is_measured = is_measured
        assert (await relay.clients[0].get_stock([1], 30)).is_lower_bound.tolist() == [not is_measured]
