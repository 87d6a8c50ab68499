import os

import pytest
from aiohttp import web

from padsum.clock import get_monotonic_time
from padsum.config.keys import KeyDevice
from padsum.transport.tls import Address
from tests.support.keys import read_material
from tests.support.waiting import wait_until_async

POOLS = ((0, 1), (1, 0))


@pytest.fixture
async def old_keys(device):
    """Start both hospitals on pools of 2,000 keys. Return the keys that the device delivers from now on."""
    keys = []
    device.generate_key = lambda: keys.append(os.urandom(32)) or keys[-1]
    device.status |= {"max_key_count": 100_000, "max_key_per_request": 128}
    device.find_pool = lambda *ends: ends
    device.stored_counts.update(dict.fromkeys(POOLS, 2000))
    await device.start_clients(max_key_age_s=None, drain_pools=True)
    return keys


async def test_no_pad_has_key_from_before_a_pool_was_last_seen_empty(device, relay, old_keys):
    for _ in range(2):
        await wait_until_async(lambda: not any(device.stored_counts[pool] for pool in POOLS))
        await wait_until_async(
            lambda: all(item._buffered_links[1 - key].is_accepting for key, item in relay.clients.items())
        )
        discarded_keys = set(old_keys)
        device.stored_counts.update(dict.fromkeys(POOLS, 2000))
        pad = await relay.run_round()
        assert read_material(pad)[:32] in set(old_keys) - discarded_keys
        assert pad.expires_at <= get_monotonic_time() + relay.elapsed_s + 600
        await relay.wait_for_stock()
        relay.elapsed_s += 601


@pytest.mark.parametrize("fault", ["never empty", "status error"])
async def test_link_takes_no_key_until_both_ends_have_seen_an_empty_pool(device, relay, old_keys, fault):
    def intercept(call, request):
        device.stored_counts[1, 0] = 5
        is_failing = fault == "status error" and request.path.endswith("hospital-0/status")
        return web.json_response({"stored_key_count": 0}, status=400) if is_failing else None

    device.intercept = intercept
    description = await relay.wait_for_problem("device_limits" if fault == "never empty" else "error_replies")
    assert ("set max_key_age_s instead" if fault == "never empty" else "status=400") in description
    await wait_until_async(lambda: relay.clients[0]._buffered_links[1].is_accepting)
    device.stored_counts[0, 1] = 2000
    await relay.wait_for_reports(30)
    assert (device.call_counts["dec_keys"], await relay.draw_pad(0), await relay.draw_pad(1)) == (0, None, None)


@pytest.mark.parametrize("fields", [{"max_key_age_s": 5}, {"draw_limit_bytes_per_s": 5}, {"standard_only": False}])
def test_draining_excludes_other_settings(fields):
    with pytest.raises(ValueError, match=next(iter(fields))):
        KeyDevice(address=Address("kme", 443), drain_pools=True, **fields)
