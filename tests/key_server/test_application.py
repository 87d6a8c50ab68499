import asyncio
import errno
import io
import random
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from padsum.compatibility import CLUSTER_VERSION
from padsum.config.nodes import read_latest_roster
from padsum.events import KeyTotals
from padsum.key_server.daemon import create_link_table
from padsum.keys.wire import HEALTH_PATH, MAX_KEY_BYTES, MAX_REQUEST_BYTES, ROSTER_PATH
from padsum.protocol.roster import IssuedKey
from tests.support.hung_disk import block_fsync
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

DRAW = {"peer_ids": [1, 2], "round_id": 1, "size_bytes": 64, "min_lifetime_s": 30.0, "void_after_s": 9.0}
VALID_BODIES = {
    "/padsum/v1/draw": msgspec.msgpack.encode(DRAW),
    "/padsum/v1/fetch": msgspec.msgpack.encode(DRAW | {"key_ids": bytes(32)}),
    "/padsum/v1/stock": msgspec.msgpack.encode(DRAW | {"void_round_ids": [1]}),
    "/padsum/v1/void": b'{"round_id": 1}',
    "/api/v1/keys/hospital-1/enc_keys": b'{"number": 1, "size": 256, "extension_optional": [{"padsum_round_id": 1}]}',
    "/api/v1/keys/hospital-1/dec_keys": b'{"key_IDs": [{"key_ID": "bc490419-7d60-487f-adc1-4ddcc177c139"}]}',
}


async def post(session, path, body):
    async with session.post(path, data=body) as response:
        await response.read()
        return response.status


@pytest.mark.parametrize("name", ["coordinator-0", "operator-admin", "key-server-1"])
async def test_other_roles_get_no_key(network, name):
    session = network.create_session(name)
    assert {await post(session, path, body) for path, body in VALID_BODIES.items()} == {401}
    async with session.get(HEALTH_PATH) as response:
        assert await response.json() == {
            "name": "key-server-0",
            "roster_version": 1,
            "cluster_version": CLUSTER_VERSION,
        }


async def test_removal_holds_on_open_connections_against_replay_and_after_a_restart(network):
    removed, operator = network.create_session("hospital-0"), network.create_session("operator-admin")
    path = "/padsum/v1/draw"
    assert await post(removed, path, VALID_BODIES[path]) == 200
    assert await post(operator, ROSTER_PATH, msgspec.json.encode(network.sign_roster(range(1, 12)))) == 200
    assert await post(removed, path, VALID_BODIES[path]) == 401
    await post(removed, ROSTER_PATH, msgspec.json.encode(network.load_config("hospital-0").signed_roster))
    assert await post(removed, path, VALID_BODIES[path]) == 401
    await network.stop_server(0)
    await network.start_server(0)
    assert await post(network.create_session("hospital-0"), path, VALID_BODIES[path]) == 401


async def test_hung_disk_delays_neither_a_removal_nor_the_other_hospitals(network):
    operator, path = network.create_session("operator-admin"), "/padsum/v1/draw"
    rosters = {11: network.sign_roster(range(11)), 10: network.sign_roster(range(10), version=3)}
    replies = []
    with block_fsync() as descriptors:
        for removed_id, signed in rosters.items():
            replies.append(asyncio.create_task(post(operator, ROSTER_PATH, msgspec.json.encode(signed))))
            session = network.create_session(f"hospital-{removed_id}")
            async with asyncio.timeout(WAIT_TIMEOUT_S):
                while await post(session, path, VALID_BODIES[path]) != 401:
                    pass
        assert await post(network.create_session("hospital-0"), path, VALID_BODIES[path]) == 200
        assert len(await wait_until_async(lambda: descriptors)) == 1
        done, _ = await asyncio.wait(replies, timeout=1.5)
        assert not done, "a roster is confirmed before it is stored"
    assert await asyncio.gather(*replies) == [200, 200]
    await network.stop_server(0)
    assert read_latest_roster(network.load_config("key-server-0")) == rosters[10]


async def test_roster_whose_write_has_failed_applies_but_is_not_confirmed(network):
    operator, path = network.create_session("operator-admin"), "/padsum/v1/draw"
    body = msgspec.json.encode(signed := network.sign_roster(range(1, 12)))
    with mock.patch("os.fsync", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        assert await post(operator, ROSTER_PATH, body) == 507
        assert await post(network.create_session("hospital-0"), path, VALID_BODIES[path]) == 401
    assert await post(operator, ROSTER_PATH, body) == 200
    assert read_latest_roster(network.load_config("key-server-0")) == signed


async def test_neither_a_fork_nor_another_certified_key_restores_access(network):
    operator, path = network.create_session("operator-admin"), "/padsum/v1/draw"
    committed = network.sign_roster(range(1, 12), issued_keys=[IssuedKey("hospital-3", bytes(32))])
    assert await post(operator, ROSTER_PATH, msgspec.json.encode(committed)) == 200
    assert await post(operator, ROSTER_PATH, msgspec.json.encode(network.sign_roster(range(12), version=3))) == 400
    for hospital_id, expected_status in ((0, 401), (3, 401), (4, 200)):
        assert (
            await post(network.create_session(f"hospital-{hospital_id}"), path, VALID_BODIES[path]) == expected_status
        )


async def test_roster_without_the_authoritys_signature_is_refused(network):
    signed = network.sign_roster(range(13))
    forged = replace(signed, content=network.sign_roster(range(13), version=3).content)
    assert await post(network.create_session("coordinator-0"), ROSTER_PATH, msgspec.json.encode(forged)) == 400
    assert (0, 12) not in network.links[0].get_links()


async def test_batch_limits(network):
    session = network.create_session("hospital-0")
    for changes in (
        {"peer_ids": [1, 1]},
        {"peer_ids": [-1]},
        {"peer_ids": list(range(4097))},
        {"peer_ids": [1, 2, 3], "size_bytes": MAX_KEY_BYTES},
        {"size_bytes": 0},
        {"min_lifetime_s": -1.0},
        {"min_lifetime_s": float("nan")},
    ):
        assert await post(session, "/padsum/v1/draw", msgspec.msgpack.encode(DRAW | changes)) == 400, changes
    assert await post(session, "/padsum/v1/fetch", msgspec.msgpack.encode(DRAW | {"key_ids": bytes(17)})) == 400
    assert await post(session, "/padsum/v1/draw", io.BytesIO(bytes(MAX_REQUEST_BYTES + 1))) == 413
    assert network.links[0].get_totals().delivered_bytes == 0


async def test_mutated_bodies_cause_no_server_error(network):
    session = network.create_session("hospital-0")
    generator = random.Random(1)
    roster_body = msgspec.json.encode(network.load_config("hospital-0").signed_roster)
    for path, valid_body in (VALID_BODIES | {ROSTER_PATH: roster_body}).items():
        bodies = [b"", b'{"a":' + b"[" * 100_000, b"\x81\xa1a" + b"\x91" * 100_000]
        for _ in range(150):
            start = generator.randrange(len(valid_body))
            inserted = generator.randbytes(generator.randrange(3))
            bodies.append(valid_body[:start] + inserted + valid_body[start + generator.randrange(3) :])
        for body in bodies:
            assert await post(session, path, body) in (200, 400, 503), (path, body)


async def test_totals_are_recorded_at_shutdown(network):
    await network.stop_server(1)
    await post(network.create_session("hospital-0"), "/padsum/v1/draw", VALID_BODIES["/padsum/v1/draw"])
    link_count = len(network.links[0].get_links())
    network.clock.now += 801
    await network.stop_server(0)
    assert network.events[-1] == KeyTotals(link_count * 9_010_000, 128, link_count * 10_000 - 128)


async def test_only_the_first_start_fills_the_pools(network, tmp_path):
    config = network.load_config("key-server-0")
    restarted = replace(config, supply=replace(config.supply, initial_age_s=900))
    fresh = replace(restarted, data_directory=tmp_path / "empty")
    full_bytes = len(network.links[0].get_links()) * 9_000_000
    assert create_link_table(fresh).get_totals().generated_bytes >= full_bytes
    assert create_link_table(restarted).get_totals().generated_bytes < full_bytes / 2
