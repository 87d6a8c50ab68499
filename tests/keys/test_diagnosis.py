import pytest
from aiohttp import web
from msgspec.structs import replace

from padsum.config.keys import KeyDevice
from padsum.keys import diagnosis
from padsum.keys.etsi import DeviceStatus
from padsum.transport.tls import Address
from tests.support.key_device import start_mock_device


@pytest.mark.parametrize(
    ("status_changes", "rates", "requests_per_s", "expected_interval_s", "expected_text"),
    [
        ({}, [], 800, 27.5, "22,000 requests (max_key_per_request=1"),
        ({}, [100, 100, 9000], 800, 320, "key rate of 100 B/s"),
        ({"max_key_count": 2}, [], 800, 50, "store of max_key_count=2"),
        ({"max_key_count": 0}, [], 800, 27.5, "22,000 requests"),
        ({"max_key_count": 0, "stored_key_count": 0}, [], 800, 27.5, "22,000 requests"),
        ({"max_key_per_request": 128}, [], 800, 4.72, "key IDs"),
    ],
)
def test_tightest_limit_is_named(status_changes, rates, requests_per_s, expected_interval_s, expected_text):
    status = DeviceStatus(**{"stored_key_count": 2, "max_key_count": 100} | status_changes)
    device = KeyDevice(address=Address("127.0.0.1", 1))
    limit = diagnosis.find_tightest_limit(device, dict.fromkeys(range(11), status), rates, requests_per_s, 32_000)
    assert limit.interval_s == pytest.approx(expected_interval_s, rel=0.01)
    assert expected_text in limit.description


@pytest.mark.parametrize(
    ("parameter_count", "interval_s", "expected_severity", "expected_text"),
    [
        (1000, 180, "ok", "the devices sustain rounds of 1,000 parameters"),
        (30_000_000, 60, "failure", "cannot sustain a round of 30,000,000 parameters"),
        (30_000_000, 0, "failure", "before its key expires"),
    ],
)
async def test_devices_are_judged_against_the_job_with_one_key_per_link(
    network, monkeypatch, parameter_count, interval_s, expected_severity, expected_text
):
    monkeypatch.setattr(diagnosis, "MEASUREMENT_S", 0.1)
    config = network.load_config("hospital-0")
    async with start_mock_device(network.load_config("key-server-0").credentials) as device:
        device.intercept = lambda call, request: web.Response(status=429) if device.call_counts[call] == 1 else None
        devices = (replace(device.settings, max_key_age_s=600),)
        keys = replace(config.keys, devices=devices, parameter_count=parameter_count, round_interval_s=interval_s)
        severity, detail = await diagnosis.check_key_links(replace(config, keys=keys))
    assert (severity, len(device.copies), device.call_counts["dec_keys"]) == (expected_severity, 11, 0)
    assert expected_text in detail
    assert "status 429" in detail


@pytest.mark.parametrize(
    ("delivered_size", "expected_severity", "expected_text"),
    [
        (256, "ok", "max_key_size=1024 but delivers only key_size=256"),
        (None, "failure", "enc_keys returned status=400"),
    ],
)
async def test_refused_key_size_is_named(network, monkeypatch, delivered_size, expected_severity, expected_text):
    monkeypatch.setattr(diagnosis, "MEASUREMENT_S", 0.1)
    config = network.load_config("hospital-0")
    async with start_mock_device(network.load_config("key-server-0").credentials) as device:
        device.status |= {"max_key_size": 1024, "stored_key_count": 5000, "max_key_count": 5000}
        device.accepts_request = lambda number, size: size == delivered_size
        keys = replace(config.keys, devices=(device.settings,))
        severity, detail = await diagnosis.check_key_links(replace(config, keys=keys))
    assert severity == expected_severity
    assert expected_text in detail


@pytest.mark.parametrize(("has_key", "expected_text"), [(True, "11 of 11 have key"), (False, "the pools are empty")])
async def test_device_that_reports_no_stock_is_judged_by_a_draw(network, monkeypatch, has_key, expected_text):
    monkeypatch.setattr(diagnosis, "MEASUREMENT_S", 0.1)
    config = network.load_config("hospital-0")
    async with start_mock_device(network.load_config("key-server-0").credentials) as device:
        device.status["stored_key_count"], device.accepts_request = 0, lambda number, size: has_key
        keys = replace(config.keys, devices=(device.settings,))
        assert expected_text in (await diagnosis.check_key_links(replace(config, keys=keys)))[1]


async def test_dead_key_server_is_named(network):
    config = network.load_config("hospital-5")
    assert await diagnosis.check_key_links(config) == ("ok", "11 of 11 have key, median stock 1,000,000 B")
    await network.stop_server(0)
    severity, detail = await diagnosis.check_key_links(config)
    assert severity == "failure"
    assert "hospitals 0, 1, 2 from key-server-0 at" in detail


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [({"parameter_count": 2**31}, "key expires before a link holds a pad"), ({"hub_count": 1}, "needs more links")],
)
async def test_key_server_links_that_can_never_supply_a_round_fail(network, changes, expected_text):
    config = network.load_config("hospital-5")
    assert (await diagnosis.check_key_links(config))[0] == "ok"
    severity, text = await diagnosis.check_key_links(replace(config, keys=replace(config.keys, **changes)))
    assert (severity, expected_text in text) == ("failure", True)
