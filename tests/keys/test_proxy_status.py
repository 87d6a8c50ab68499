"""Key requests through a loopback proxy that is slow, or opens its tunnels with another status than 200."""

import pytest

from padsum.keys import endpoint
from tests.keys.test_client import draw
from tests.support.proxy import use_tunnel


@pytest.mark.parametrize(("status", "expected_peer_ids"), [(200, [1]), (204, [1]), (407, [])])
async def test_any_successful_status_opens_a_tunnel_to_the_key_server(network, status, expected_peer_ids):
    async with use_tunnel(status):
        client = network.create_client(0)
        assert list(await draw(client, [1])) == expected_peer_ids
        assert any("status=407" in problem.detail for problem in client.list_problems()) == (status == 407)
        await client.close()


@pytest.mark.parametrize(("round_timeout_s", "expected_peer_ids"), [(180, [1]), (6, [])])
async def test_slow_draw_is_awaited_for_a_part_of_its_round(network, monkeypatch, round_timeout_s, expected_peer_ids):
    """The reply is one TLS record, and takes 3 s."""
    async with use_tunnel() as line:
        client = network.create_client(0)
        assert list(await draw(client, [1])) == [1]
        monkeypatch.setattr(endpoint, "MAX_TIMEOUT_S", 1.0)
        line.packet_bytes, line.packet_interval_s = 100, 0.02
        assert list(await client.draw_pads(2, [1], 15_000, 30, round_timeout_s)) == expected_peer_ids
        assert any("too slow" in problem.detail for problem in client.list_problems()) == (not expected_peer_ids)
        await client.close()
