import asyncio
import os
import shutil

import pytest
import uvloop

from padsum.clock import get_monotonic_time
from padsum.events import KeysDelivered
from padsum.key_server import service
from padsum.keys import batch, endpoint
from padsum.transport.tls import create_client_context, create_server_context, get_peer_identity
from tests.support.keys import read_material, start_key_network
from tests.support.waiting import wait_until_async

SIZE = 8000


async def draw(client, peer_ids, round_id=1, size_bytes=SIZE):
    return await client.draw_pads(round_id, peer_ids, size_bytes, min_lifetime_s=30, void_after_s=20)


async def fetch(client, sender_id, pad, round_id=1, size_bytes=SIZE):
    return (await client.fetch_pads(round_id, {sender_id: pad.key_id}, size_bytes)).get(sender_id)


def copy_credentials(source_config, target_config):
    shutil.copyfile(source_config.credentials.private_key_path, target_config.credentials.private_key_path)
    shutil.copyfile(source_config.credentials.certificate_path, target_config.credentials.certificate_path)


async def test_both_ends_get_equal_bytes_once_across_shards(network):
    peer_ids = [0, 2, 4, 11]
    pads = await draw(network.create_client(5), peer_ids)
    assert sorted(pads) == peer_ids
    assert len({read_material(pad) for pad in pads.values()}) == len(peer_ids)
    for peer_id, pad in pads.items():
        recipient = network.create_client(peer_id)
        assert read_material(await fetch(recipient, 5, pad)) == read_material(pad)
        assert await fetch(recipient, 5, pad) is None


async def test_each_link_gives_a_sender_one_pad_per_plan(network):
    """A second client stands for a process that was resumed from a snapshot before the plan."""

    async def draw_for_plan(sender_id, peer_ids, plan_hash):
        client = network.create_client(sender_id)
        pads = await client.draw_pads(1, peer_ids, SIZE, 30, 20, plan_hash)
        await client.void_round(1, {})
        await client.get_stock(peer_ids, 30)
        return sorted(pads)

    assert await draw_for_plan(5, [0, 11], b"first") == [0, 11]
    assert await draw_for_plan(5, [0, 2, 11], b"first") == [2]
    assert await draw_for_plan(0, [5], b"first") == [5]
    assert await draw_for_plan(5, [0, 11], b"second") == [0, 11]


async def test_only_the_recipient_gets_the_copy_and_only_for_its_round_and_size(network):
    sender, recipient = network.create_client(0), network.create_client(1)
    pad = (await draw(sender, [1]))[1]
    assert await fetch(network.create_client(2), 0, pad) is None
    assert await fetch(sender, 1, pad) is None
    assert await fetch(recipient, 2, pad) is None
    assert await fetch(recipient, 0, pad, round_id=2) is None
    assert await fetch(recipient, 0, pad, size_bytes=SIZE - 1) is None
    assert read_material(await fetch(recipient, 0, pad)) == read_material(pad)


async def test_links_that_cannot_deliver_are_absent(network):
    client = network.create_client(0)
    assert list(await draw(client, [1], size_bytes=999_000)) == [1]
    assert list(await draw(client, [0, 1, 2, 2, 99])) == [2]


async def test_malformed_key_id_costs_only_its_own_pad(network):
    pad = (await draw(network.create_client(0), [2]))[2]
    pads = await network.create_client(2).fetch_pads(1, {1: b"short", 0: pad.key_id}, SIZE)
    assert list(pads) == [0]


async def test_lifetime_counts_from_before_the_request(network):
    recorded_times = []
    network.events.record = lambda event: (
        isinstance(event, KeysDelivered) and recorded_times.append(get_monotonic_time())
    )
    started_at = get_monotonic_time()
    pad = (await draw(network.create_client(0), [1]))[1]
    assert started_at + 800 <= pad.expires_at < recorded_times[0] + 800


async def test_deliveries_are_audited_with_their_remaining_lifetimes(network):
    pad = (await draw(network.create_client(0), [1], round_id=7))[1]
    network.clock.now += 5
    await fetch(network.create_client(1), 0, pad, round_id=7)
    assert network.events.select(KeysDelivered) == [
        KeysDelivered(0, "enc_keys", 7, (1,), (pad.key_id,), SIZE, (800,)),
        KeysDelivered(1, "dec_keys", 7, (0,), (pad.key_id,), SIZE, (795,)),
    ]


async def test_copy_dies_at_its_timeout(network):
    pad = (await draw(network.create_client(0), [1]))[1]
    network.clock.now += 20
    assert await fetch(network.create_client(1), 0, pad) is None


async def test_void_travels_with_the_next_request_and_spares_other_rounds_and_senders(network):
    sender, recipient = network.create_client(0), network.create_client(1)
    voided_pad, later_pad = (await draw(sender, [1]))[1], (await draw(sender, [1], round_id=2))[1]
    other_pad = (await draw(network.create_client(2), [1]))[1]
    await sender.void_round(1, {})
    await sender.get_stock([1], 30)
    assert await fetch(recipient, 0, voided_pad) is None
    assert await fetch(recipient, 0, later_pad, round_id=2) is not None
    assert await fetch(recipient, 2, other_pad) is not None


async def test_stock_rates_and_expiry(network):
    client = network.create_client(4)
    network.links[0].set_rates({(4, 1): 500})
    await draw(client, [7])
    stock_bytes, rates, *_ = await client.get_stock([7, 1, 99, 5], 30)
    assert stock_bytes.tolist() == [1_000_000 - SIZE, 1_000_000, 0, 1_000_000]
    assert rates.tolist() == [10_000, 500, 0, 10_000]
    network.clock.now += 810
    for _ in range(2):
        assert (await client.get_stock([7, 5], 30)).expired_bytes == 200_000 - SIZE


async def test_corrupt_link_fails_the_pad_tag(network):
    network.links[0].set_corrupt([(1, 0)], True)
    pads = await draw(network.create_client(0), [1, 2])
    copies = {peer_id: await fetch(network.create_client(peer_id), 0, pad) for peer_id, pad in pads.items()}
    assert read_material(copies[1]) != read_material(pads[1])
    assert read_material(copies[2]) == read_material(pads[2])


async def test_draw_above_the_batch_limit_is_split(network, monkeypatch):
    monkeypatch.setattr(batch, "TARGET_BATCH_BYTES", 2 * SIZE)
    assert sorted(await draw(network.create_client(0), range(1, 6))) == [1, 2, 3, 4, 5]
    assert len(network.events.select(KeysDelivered)) == 3


async def test_stopped_shard_costs_only_its_links_and_its_copies(network):
    client = network.create_client(5)
    pad = (await draw(client, [0]))[0]
    await network.stop_server(0)
    assert list(await draw(client, [0, 7])) == [7]
    assert (await client.get_stock([0], 30))[0].tolist() == [0]
    [problem] = client.list_problems()
    assert (problem.cause, problem.source_name.split()[0], problem.peer_ids) == (
        "unreachable",
        "key-server-0",
        (0, 1, 2),
    )
    await network.start_server(0)
    assert await fetch(network.create_client(0), 5, pad) is None
    assert sorted(await draw(client, [0, 7])) == [0, 7]
    assert client.list_problems() == []


async def test_server_restart_between_calls_costs_no_draw(network):
    client = network.create_client(0)
    assert list(await draw(client, [1])) == [1]
    await network.stop_server(0)
    await network.start_server(0)
    assert list(await draw(client, [1])) == [1]


async def test_hospital_outside_the_hubs_has_links_to_the_hubs_only(tmp_path):
    async with start_key_network(tmp_path, hub_count=4) as network:
        assert sorted(await draw(network.create_client(7), range(12))) == [0, 1, 2, 3]
        assert len(network.events.select(KeysDelivered)) == 1
        assert len(await draw(network.create_client(3), range(12))) == 11


@pytest.mark.parametrize("is_stuck", [True, False])
async def test_stuck_or_replayed_key_gives_no_pad_until_a_retest_passes(network, monkeypatch, is_stuck):
    client = network.create_client(0)
    peer_pad = (await draw(network.create_client(3), [0]))[0]
    faulty_key = bytes(SIZE) if is_stuck else read_material(await fetch(client, 3, peer_pad))

    async def generate_faulty_bytes(size_bytes):
        return faulty_key + os.urandom(size_bytes - SIZE)

    with monkeypatch.context() as patch:
        patch.setattr(batch, "QUARANTINE_S", 0)
        patch.setattr(service, "_generate_random_bytes", generate_faulty_bytes)
        assert list(await draw(client, [1, 2])) == [2]
    assert [(problem.cause, problem.peer_ids) for problem in client.list_problems()] == [("health_test", (1,))]
    assert list(await draw(client, [1, 2])) == [2]
    assert (await client.get_stock([1, 2], 30))[1].tolist() == [0, 10_000]
    task = asyncio.create_task(client.run(lambda report: None, lambda: True))
    await wait_until_async(lambda: not client.list_problems())
    task.cancel()
    assert list(await draw(client, [1, 2])) == [1, 2]


async def test_pad_below_the_minimum_key_size(network):
    pad = (await draw(network.create_client(0), [1, 2], size_bytes=12))[2]
    assert read_material(await fetch(network.create_client(2), 0, pad, size_bytes=12)) == read_material(pad)


@pytest.fixture
async def start_silent_server(network):
    """Replace shard 0 by a server that reads requests and never replies."""
    servers, writers = [], []

    async def start_server(certificate_name):
        received = bytearray()

        async def read_requests(reader, writer):
            writers.append(writer)
            while chunk := await reader.read(1 << 16):
                received.extend(chunk)

        await network.stop_server(0)
        address = network.load_config("key-server-0").listen_address
        context = create_server_context(network.load_config(certificate_name).credentials)
        servers.append(await asyncio.start_server(read_requests, address.host, address.port, ssl=context))
        return servers[-1], received

    yield start_server
    for closable in servers + writers:
        closable.close()


async def test_silent_shard_gets_one_delivering_request_and_is_used_again_after_recovery(
    network, start_silent_server, monkeypatch
):
    monkeypatch.setattr(endpoint, "MAX_TIMEOUT_S", 2.0)
    server, received = await start_silent_server("key-server-0")
    client = network.create_client(5)
    for round_id in range(3):
        assert list(await draw(client, [0, 7], round_id)) == [7]
    assert received.count(b"/socket") == 1
    server.close()
    await network.start_server(0)
    await wait_until_async(lambda: draw(client, [0]))


@pytest.fixture
async def stalled_client(network, monkeypatch):
    """Return a client whose calls to shard 0 time out after 0.05 s, and the event that ends that shard's stall."""
    monkeypatch.setattr(endpoint, "MIN_TIMEOUT_S", 0.05)
    client, may_reply = network.create_client(5), asyncio.Event()
    server = client._sources_by_peer[0].endpoint
    transfer_bytes = server._transfer_bytes

    async def reply_late(*arguments):
        await may_reply.wait()
        return await transfer_bytes(*arguments)

    monkeypatch.setattr(server, "_transfer_bytes", reply_late)
    monkeypatch.setattr(server, "_get_peak_latency", lambda now: 0.0)
    return client, may_reply


@pytest.mark.parametrize("has_timed_out", [False, True])
async def test_draw_with_a_minimum_timeout_awaits_a_stalled_shard(stalled_client, has_timed_out):
    client, may_reply = stalled_client
    if has_timed_out:
        assert not await draw(client, [0])
    asyncio.get_running_loop().call_later(0.5, may_reply.set)
    assert list(await client.draw_pads(2, [0], SIZE, 30, 20, min_timeout_s=25)) == [0]


async def test_fetch_with_a_minimum_timeout_awaits_a_stalled_shard(network, stalled_client):
    client, may_reply = stalled_client
    pad = (await network.create_client(0).draw_pads(1, [5], SIZE, 30, 20, min_timeout_s=25))[5]
    asyncio.get_running_loop().call_later(0.5, may_reply.set)
    assert read_material((await client.fetch_pads(1, {0: pad.key_id}, SIZE, 25))[0]) == read_material(pad)


async def test_shard_that_has_been_silent_for_the_minimum_timeout_is_not_awaited_again(stalled_client):
    client, _ = stalled_client
    assert not await client.draw_pads(1, [0], SIZE, 30, 20, min_timeout_s=0.2)
    server = client._sources_by_peer[0].endpoint
    server._responsiveness = None  # A wait would raise.
    assert not await client.draw_pads(2, [0], SIZE, 30, 20, min_timeout_s=0.2)


async def test_socket_opens_before_the_first_draw(network, monkeypatch):
    monkeypatch.setattr(batch, "MAX_IDLE_S", 1000)
    source = network.create_client(5)._sources_by_peer[0]
    source.start_due_tasks()

    async def has_socket():
        return source.endpoint._idle_sockets

    await wait_until_async(has_socket)


async def test_shard_that_is_much_slower_than_the_others_is_reported(network, monkeypatch):
    for name in ("MIN_TIMEOUT_S", "MAX_TIMEOUT_S"):
        monkeypatch.setattr(endpoint, name, 1000)
    client = network.create_client(5)
    server = client._sources_by_peer[0].endpoint
    transfer_bytes = server._transfer_bytes

    async def reply_late(*arguments):
        await asyncio.sleep(4.5)
        return await transfer_bytes(*arguments)

    monkeypatch.setattr(server, "_transfer_bytes", reply_late)
    await draw(client, [0, 7])
    assert [problem.source_name for problem in client.list_problems()] == [server.problems.source_name]


async def test_stock_report_does_not_wait_for_a_slow_shard_and_omits_the_key_of_later_rounds(network, monkeypatch):
    monkeypatch.setattr(endpoint, "MIN_TIMEOUT_S", 1000)
    client, may_reply = network.create_client(5), asyncio.Event()
    server = client._sources_by_peer[0].endpoint
    transfer_bytes = server._transfer_bytes

    async def reply_late(*arguments):
        await may_reply.wait()
        return await transfer_bytes(*arguments)

    async def has_stock(expected_bytes):
        stock = await client.get_stock([0, 7], 30)
        return (stock.stock_bytes.tolist(), stock.latencies_s) == ([expected_bytes] * 2, {})

    await wait_until_async(lambda: has_stock(1_000_000))
    await draw(client, [0, 7], size_bytes=1000)
    monkeypatch.setattr(server, "_transfer_bytes", reply_late)
    await client.get_stock([0, 7], 30)
    stock = await client.get_stock([0, 7], 30)
    assert (stock.stock_bytes.tolist(), list(stock.latencies_s)) == ([998_000, 999_000], [0, 1, 2])
    may_reply.set()
    await wait_until_async(lambda: has_stock(999_000))


async def test_coordinator_cannot_act_as_a_key_server(network, start_silent_server, caplog):
    _, received = await start_silent_server("coordinator-0")
    assert await draw(network.create_client(0), [1]) == {}
    assert not received
    assert "the peer is coordinator-0; expected a key server" in caplog.text


async def test_roster_reaches_the_key_servers_through_a_hospital(network):
    client, removed_client = network.create_client(4), network.create_client(5)
    pad = (await draw(removed_client, [4, 0]))[4]
    client.set_roster(network.sign_roster([0, 1, 2, 3, 4, 12]), [0, 1, 2, 3, 12])
    await wait_until_async(lambda: (0, 12) in network.links[0].get_links() and (4, 12) in network.links[1].get_links())
    network.clock.now += 1
    assert await draw(removed_client, [4, 0]) == {}
    assert await fetch(network.create_client(4), 5, pad) is None
    assert list(await draw(client, [5, 12])) == [12]


async def test_renewed_certificate_is_used_without_a_restart(network):
    server_config = network.load_config("key-server-0")
    copy_credentials(network.load_config("key-server-1"), server_config)
    context = create_client_context(network.load_config("hospital-0").credentials)

    async def is_renewed():
        address = server_config.listen_address
        _, writer = await asyncio.open_connection(address.host, address.port, ssl=context)
        identity = get_peer_identity(writer.get_extra_info("peercert"))
        writer.close()
        return str(identity) == "key-server-1"

    await wait_until_async(is_renewed)


async def test_large_pads(network):
    network.links[0].reset_pools(800)
    pads = await draw(network.create_client(0), [1, 2], size_bytes=2_500_000)
    copy = await fetch(network.create_client(2), 0, pads[2], size_bytes=2_500_000)
    assert read_material(copy) == read_material(pads[2]) != read_material(pads[1])


def test_role_check_holds_on_uvloop(tmp_path):
    async def draw_from_both_servers():
        async with start_key_network(tmp_path) as network:
            pads = await draw(network.create_client(0), [1])
            copy_credentials(network.load_config("coordinator-0"), network.load_config("key-server-0"))
            return list(pads), list(await draw(network.create_client(0), [1]))

    assert uvloop.run(draw_from_both_servers()) == ([1], [])
