import asyncio
import base64
import uuid

import pytest

from padsum.key_server import copies, service
from padsum.keys.etsi import NOT_FOUND_MESSAGE


async def call(session, path, body=None):
    async with session.request("GET" if body is None else "POST", f"/api/v1/keys/{path}", json=body) as response:
        return response.status, await response.json()


def list_key_ids(keys):
    return {"key_IDs": [{"key_ID": key["key_ID"]} for key in keys]}


async def test_get_forms_deliver_a_key_once(network):
    master, slave = network.create_session("hospital-0"), network.create_session("hospital-1")
    _, container = await call(master, "hospital-1/enc_keys?number=2&size=512")
    key = container["keys"][1]
    assert (len(base64.b64decode(key["key"])), uuid.UUID(key["key_ID"]).version) == (64, 4)
    path = f"hospital-0/dec_keys?key_ID={key['key_ID']}"
    assert (await call(slave, path))[1]["keys"] == [key]
    assert await call(slave, path) == (400, {"message": NOT_FOUND_MESSAGE})


async def test_failed_dec_keys_delivers_nothing(network):
    master, slave = network.create_session("hospital-0"), network.create_session("hospital-1")
    keys = (await call(master, "hospital-1/enc_keys", {"number": 2}))[1]["keys"]
    assert (await call(network.create_session("hospital-2"), "hospital-0/dec_keys", list_key_ids(keys)))[0] == 401
    assert (await call(master, "hospital-1/dec_keys", list_key_ids(keys)))[0] == 401
    assert (await call(slave, "hospital-2/dec_keys", list_key_ids(keys)))[0] == 400
    for invalid_keys in ([], keys * 2, [*keys, {"key_ID": str(uuid.uuid4())}]):
        assert (await call(slave, "hospital-0/dec_keys", list_key_ids(invalid_keys)))[0] == 400
    assert (await call(slave, "hospital-0/dec_keys", list_key_ids(keys)))[1]["keys"] == keys


async def test_extensions_select_younger_key_and_void_a_round(network):
    master, slave = network.create_session("hospital-0"), network.create_session("hospital-1")
    request = {"extension_mandatory": [{"padsum_min_lifetime_s": 850}], "extension_optional": [{"padsum_round_id": 3}]}
    _, container = await call(master, "hospital-1/enc_keys", request)
    assert container["keys"][0]["key_extension"] == {"padsum_remaining_lifetime_s": 850}
    expected_supply = {"padsum_stock_bytes": 500_000 - 32, "padsum_rate_bytes_per_s": 10_000}
    assert container["key_container_extension"] == expected_supply
    assert (await call(master, "hospital-1/status"))[1]["status_extension"] == expected_supply
    async with master.post("/padsum/v1/void", json={"round_id": 3}) as response:
        assert await response.json() == {"voided_key_count": 1}
    assert (await call(slave, "hospital-0/dec_keys", list_key_ids(container["keys"])))[0] == 400


async def test_invalid_requests_name_their_cause_and_draw_nothing(network):
    session = network.create_session("hospital-0")
    for path, body, expected_status, expected_text in [
        ("hospital-1/enc_keys", {"size": 257}, 400, "size shall be a multiple of 8"),
        ("hospital-1/enc_keys", {"size": 0}, 400, "size=0"),
        ("hospital-1/enc_keys", {"number": 129}, 400, "number=129"),
        ("hospital-1/enc_keys", {"number": "1"}, 400, "number"),
        ("hospital-1/enc_keys", {"number": 128, "size": 2**27}, 400, "exceed"),
        ("hospital-1/enc_keys", {"size": 2**24}, 503, "stock_bytes=1000000"),
        ("hospital-1/enc_keys", {"additional_slave_SAE_IDs": ["hospital-2"]}, 400, "max_SAE_ID_count"),
        ("hospital-1/enc_keys", {"extension_mandatory": [{"other": 1}]}, 400, "not all extension_mandatory"),
        ("hospital-1/enc_keys", {"extension_optional": [{"padsum_round_id": -1}]}, 400, "padsum_round_id"),
        ("hospital-1/enc_keys?size=large", None, 400, "size='large'"),
        ("hospital-1/dec_keys?key_ID=7", None, 400, "key_ID='7'"),
        ("hospital-0/enc_keys", {}, 400, "no link"),
        ("hospital-99999/status", None, 400, "no link"),
        ("hospital-1/other", None, 404, "Not Found"),
    ]:
        status, error = await call(session, path, body)
        assert status == expected_status, (path, body)
        assert expected_text in error["message"]
    assert network.links[0].get_totals().delivered_bytes == 0


@pytest.mark.parametrize("body", [{"size": 1032}, {"number": 129}, {"extension_mandatory": [{"padsum_round_id": 1}]}])
async def test_standard_only_server_refuses_more_than_the_standard(standard_network, body):
    assert (await call(standard_network.create_session("hospital-0"), "hospital-1/enc_keys", body))[0] == 400


async def test_standard_only_server_offers_no_extension(standard_network):
    session = standard_network.create_session("hospital-0")
    _, status = await call(session, "hospital-1/status")
    assert (status["max_key_size"], status["max_key_per_request"], "status_extension" in status) == (1024, 128, False)
    _, container = await call(session, "hospital-1/enc_keys")
    assert (list(container), list(container["keys"][0])) == (["keys"], ["key_ID", "key"])
    for name in ("draw", "fetch", "stock", "void"):
        async with session.post(f"/padsum/v1/{name}") as response:
            assert response.status == 404


async def test_concurrent_draws_stay_within_the_limit_on_copies(network, monkeypatch):
    monkeypatch.setattr(service, "MIN_THREADED_RANDOM_BYTES", 0)
    monkeypatch.setattr(copies, "MAX_HELD_BYTES_PER_SENDER", 2 * (32 + copies.KEY_OVERHEAD_BYTES))
    key_service = service.KeyService(network.links[0], network.events)
    draws = [key_service.draw_keys(0, [1], 32, service.DrawOptions(1, 25, 25)) for _ in range(5)]
    assert sum(len(delivery.material) for delivery in await asyncio.gather(*draws)) == 2 * 32
