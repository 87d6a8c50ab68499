import base64
import os
import shutil
import uuid

import pytest
from aiohttp import web

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.events import KeysDelivered
from padsum.keys import repeat_guard, seen_ids, standard
from padsum.transport.tls import Address, create_server_context
from tests.support.keys import read_material
from tests.support.waiting import wait_until_async


async def draw(client, peer_ids, size_bytes=1000, min_lifetime_s=30):
    return await client.draw_pads(1, peer_ids, size_bytes, min_lifetime_s, void_after_s=20)


@pytest.mark.parametrize(("size_bytes", "key_count"), [(33, 1), (128, 1), (129, 2), (40_001, 313)])
async def test_pad_is_joined_from_keys_and_dated_by_the_age_bound(standard_network, size_bytes, key_count):
    started_at = get_monotonic_time()
    pad = (await draw(standard_network.create_client(0), [5], size_bytes))[5]
    recipient = standard_network.create_client(5)
    copy = (await recipient.fetch_pads(1, {0: pad.key_id}, size_bytes))[0]
    assert (pad.size, len(pad.key_id)) == (size_bytes, 16 * key_count)
    assert (read_material(copy), copy.key_id) == (read_material(pad), pad.key_id)
    assert started_at + 300 <= pad.expires_at <= copy.expires_at <= get_monotonic_time() + 300
    assert await recipient.fetch_pads(1, {0: pad.key_id}, size_bytes) == {}


async def test_simulator_keeps_the_age_bound_at_both_ends(standard_network):
    standard_network.links[0].reset_pools(900)
    sender, recipient = standard_network.create_client(0), standard_network.create_client(1)
    pads = [(await draw(sender, [1]))[1] for _ in range(2)]
    standard_network.clock.now += 119
    assert await recipient.fetch_pads(1, {0: pads[0].key_id}, 1000)
    standard_network.clock.now += 1
    assert not await recipient.fetch_pads(1, {0: pads[1].key_id}, 1000)
    assert min(event.remaining_lifetimes_s[0] for event in standard_network.events.select(KeysDelivered)) == 301


async def test_no_key_is_drawn_if_the_age_bound_leaves_too_little_lifetime(standard_network, caplog):
    client = standard_network.create_client(0)
    assert await draw(client, [1], min_lifetime_s=301) == {}
    assert (await client.get_stock([1], 301))[0].tolist() == [0]
    assert not standard_network.events.select(KeysDelivered)
    assert "max_key_age_s=600" in caplog.text


async def test_each_direction_has_its_own_pool(standard_network):
    lower, higher = standard_network.create_client(0), standard_network.create_client(1)
    await draw(lower, [1], 12_800)
    assert (await lower.get_stock([1], 30))[0].tolist() == [499_968 - 12_800]
    assert (await higher.get_stock([0], 30))[0].tolist() == [499_968]


async def test_void_fetches_and_discards(standard_network):
    pad = (await draw(standard_network.create_client(0), [1]))[1]
    recipient = standard_network.create_client(1)
    await recipient.void_round(1, {0: pad.key_id})
    await wait_until_async(lambda: len(standard_network.events.select(KeysDelivered)) == 2)
    assert await recipient.fetch_pads(1, {0: pad.key_id}, 1000) == {}


async def test_short_or_malformed_id_list_gives_no_pad(standard_network):
    pad = (await draw(standard_network.create_client(0), [1]))[1]
    recipient = standard_network.create_client(1)
    for key_ids in (b"", pad.key_id[:-1], pad.key_id[:16] * 8, pad.key_id[16:]):
        assert await recipient.fetch_pads(1, {0: key_ids}, 1000) == {}


async def test_key_is_refused_while_its_ids_cannot_be_recorded(standard_network, monkeypatch):
    def raise_disk_full(path, data):
        raise OSError(28, "No space left on device")

    client = standard_network.create_client(0)
    with monkeypatch.context() as patch:
        patch.setattr(seen_ids, "write_durably", raise_disk_full)
        assert await draw(client, [1]) == {}
    assert list(await draw(client, [1])) == [1]


def generate_keys():
    return [{"key_ID": str(uuid.uuid4()), "key": base64.b64encode(os.urandom(32)).decode()} for _ in range(4)]


class RepeatingDevice:
    """Has 256-bit keys. `enc_keys` repeats `keys` unless that is None; `dec_keys` returns keys in reverse order."""

    def __init__(self):
        self.keys = generate_keys()
        self.key_size = 256
        self.copies = {}
        self.keeps_fetched_keys = True
        self.drops_second_fetch = False
        self.paths = []
        self.body = None

    async def handle_request(self, request):
        self.paths.append(request.raw_path)
        if request.path.endswith("/status"):
            names = dict.fromkeys(["source_KME_ID", "target_KME_ID", "master_SAE_ID", "slave_SAE_ID"], "name")
            sizes = dict.fromkeys(["key_size", "max_key_size", "min_key_size"], self.key_size)
            counts = dict.fromkeys(["stored_key_count", "max_key_count", "max_key_per_request"], 4)
            return web.json_response(names | sizes | counts | {"max_SAE_ID_count": 0})
        if self.body is not None:
            return web.Response(body=self.body)
        message = await request.json()
        if request.path.endswith("/enc_keys"):
            keys = (self.keys or generate_keys())[: message["number"]]
            self.copies |= {key["key_ID"]: key for key in keys}
            return web.json_response({"keys": keys})
        key_ids = [each["key_ID"] for each in reversed(message["key_IDs"])]
        if not self.copies.keys() >= set(key_ids):
            if self.drops_second_fetch:
                request.transport.abort()
            return web.json_response({"message": "not found"}, status=400)
        get_copy = self.copies.get if self.keeps_fetched_keys else self.copies.pop
        return web.json_response({"keys": [get_copy(key_id) for key_id in key_ids]})

    def count_calls(self, call):
        return sum(path.endswith(f"/{call}") for path in self.paths)


@pytest.fixture
async def device(network, monkeypatch):
    device = RepeatingDevice()
    device.elapsed_s = 0
    for module in (repeat_guard, standard):
        monkeypatch.setattr(module, "get_monotonic_time", lambda: get_monotonic_time() + device.elapsed_s)
    runner = web.ServerRunner(web.Server(device.handle_request), shutdown_timeout=0.1)
    await runner.setup()
    context = create_server_context(network.load_config("key-server-0").credentials)
    await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
    settings = KeyDevice(address=Address(*runner.addresses[0]), peer_ids=(0, 1), peer_sae_ids={1: "site B/1"})
    device.create_client = lambda hospital_id: network.create_client(hospital_id, devices=(settings,))
    yield device
    await runner.cleanup()


async def test_repeated_delivery_is_refused_at_both_ends_after_a_restart_too(device):
    sender, recipient = device.create_client(0), device.create_client(1)
    device.elapsed_s += 900
    pads = await draw(sender, [1, 2], 128)
    assert (len(pads[1].key_id), len(pads[2].key_id)) == (64, 16)
    assert "/api/v1/keys/site%20B%2F1/enc_keys" in device.paths
    assert read_material((await recipient.fetch_pads(1, {0: pads[1].key_id}, 128))[0]) == read_material(pads[1])
    restarted_sender, restarted_recipient = device.create_client(0), device.create_client(1)
    device.elapsed_s += 900
    for client in (sender, restarted_sender):
        assert await draw(client, [1], 128) == {}
        assert await client.fetch_pads(1, {1: pads[1].key_id}, 128) == {}
    for client in (recipient, restarted_recipient):
        assert await client.fetch_pads(1, {0: pads[1].key_id}, 128) == {}


@pytest.mark.parametrize("has_old_disk", [False, True])
async def test_repeated_draw_is_refused_for_one_lifetime_after_a_disk_loss(device, network, has_old_disk, caplog):
    sender = device.create_client(0)
    device.elapsed_s += 900
    directory = network.load_config("hospital-0").data_directory / "seen-key-ids"
    assert await draw(sender, [1], 128)
    old_files = {path: path.read_bytes() for path in directory.iterdir()}
    device.keys = generate_keys()
    assert await draw(sender, [1], 128)
    shutil.rmtree(directory)
    if has_old_disk:
        directory.mkdir()
        for path, content in old_files.items():
            path.write_bytes(content)

    restarted = device.create_client(0)
    assert list(await draw(restarted, [1, 2], 128)) == [2]
    assert "refused for another" in caplog.text
    device.keys = generate_keys()
    device.elapsed_s += 800
    assert await draw(restarted, [1], 128) == {}
    assert (await restarted.get_stock([1], 30))[0].tolist() == [0]
    device.elapsed_s += 100
    assert (await restarted.get_stock([1], 30))[0].tolist() == [128]
    assert await draw(restarted, [1], 128)


async def test_repeated_fetch_is_refused_after_a_disk_loss(device, network):
    device.keys = None
    sender, recipient = device.create_client(0), device.create_client(1)
    device.elapsed_s += 900
    key_ids = {0: (await draw(sender, [1], 128))[1].key_id}
    assert await recipient.fetch_pads(1, key_ids, 128)
    shutil.rmtree(network.load_config("hospital-1").data_directory / "seen-key-ids")
    restarted = device.create_client(1)
    assert await restarted.fetch_pads(1, key_ids, 128) == {}
    assert await draw(restarted, [0], 128) == {}


async def test_repeat_after_a_passed_test_starts_the_refusal(device):
    device.keys = None
    sender = device.create_client(0)
    assert await draw(sender, [1], 128)
    device.keys = list(device.copies.values())[-4:]
    assert await draw(sender, [1], 128) == {}
    device.keys = None
    assert await draw(sender, [1], 128) == {}


async def test_device_that_delivers_once_is_usable_without_delay_and_tested_once(device, caplog):
    device.keys, device.keeps_fetched_keys = None, False
    sender, recipient = device.create_client(0), device.create_client(1)
    for _ in range(5):
        pad = (await draw(sender, [1], 128))[1]
        assert read_material((await recipient.fetch_pads(1, {0: pad.key_id}, 128))[0]) == read_material(pad)
    assert (device.count_calls("enc_keys"), device.count_calls("dec_keys")) == (5 + 2, 5 + 1)
    assert "key server" not in caplog.text


async def test_key_is_refused_while_the_repeat_test_gets_no_reply(device):
    device.keys, device.keeps_fetched_keys = None, False
    sender, recipient = device.create_client(0), device.create_client(1)
    for device.drops_second_fetch, expected_ids in ((True, []), (False, [0])):
        pad = (await draw(sender, [1], 128))[1]
        assert list(await recipient.fetch_pads(1, {0: pad.key_id}, 128)) == expected_ids


async def test_repeat_test_leaves_the_reported_stock_available(standard_network):
    devices = (KeyDevice(address=standard_network.load_config("key-server-0").listen_address),)
    sender = standard_network.create_client(0, devices=devices)
    [stock_bytes], _ = await sender.get_stock([1], 30)
    pad = (await draw(sender, [1], int(stock_bytes)))[1]
    assert await standard_network.create_client(1, devices=devices).fetch_pads(1, {0: pad.key_id}, pad.size)


async def test_device_whose_keys_are_too_short_for_a_manifest_gives_no_stock_and_no_pad(device, caplog):
    device.keys, device.key_size = None, 128
    client = device.create_client(0)
    assert (await client.get_stock([1], 30))[0].tolist() == [0]
    assert await draw(client, [1], 64) == {}
    assert device.count_calls("enc_keys") == 0
    assert "max_key_size=128" in caplog.text


@pytest.mark.parametrize(
    "body",
    [b"", b"\xff", b'{"keys": []}', b'{"keys": [{"key_ID": "1", "key": "c2VjcmV0"}]}', b" " * 100_000],
    ids=["empty", "binary", "no keys", "bad ID", "oversized"],
)
async def test_invalid_reply_gives_no_pad_and_logs_no_key(device, body, caplog):
    device.body = body
    assert await draw(device.create_client(0), [1], 128) == {}
    assert device.count_calls("enc_keys") == 1
    assert "c2VjcmV0" not in caplog.text
