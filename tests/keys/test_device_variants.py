"""Devices that conform to ETSI GS QKD 014, but differ from the key server where the standard is silent."""

import pytest
from aiohttp import web

from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("detail_bytes", [1000, 6000, 3_000_000])
async def test_refusal_of_a_repeated_fetch_passes_the_repeat_test(device, relay, detail_bytes):
    def refuse_unknown_keys(call, request):
        if call == "dec_keys" and not any(key_id.encode() in request._read_bytes for key_id in device.copies):
            refusals.append(request)
            return web.json_response({"message": "not found", "details": [{"trace": "x" * detail_bytes}]}, status=400)
        return None

    async def is_decided():
        return len(refusals) >= 20 or await relay.get_stock() >= relay.pad_bytes

    refusals, device.intercept = [], refuse_unknown_keys
    await device.start_clients()
    await wait_until_async(is_decided)
    assert await relay.get_stock() >= relay.pad_bytes


async def test_probe_accepts_a_status_with_a_large_extension(device, relay):
    device.status["status_extension"] = {"inventory": "x" * 20_000}
    await device.start_clients()
    endpoint = relay.clients[0]._sources_by_peer[1].endpoint
    await endpoint._probe_task
    endpoint._is_unresponsive, endpoint.is_reachable = True, False
    await endpoint._probe_server()
    assert endpoint.is_reachable
