"""CONNECT requests to a loopback proxy that opens no onward connection."""

import asyncio
from types import SimpleNamespace

import pytest

from padsum.config.federation import parse_federation
from padsum.operations.provision import provision_federation
from padsum.transport.proxy import open_tunnel, parse_proxy
from padsum.transport.tls import Address
from tests.support.cluster import run_padsum


@pytest.fixture
async def proxy_server():
    async def handle_request(reader, writer):
        server.request_lines.append((await reader.readuntil(b"\r\n\r\n")).decode().splitlines()[0])
        writer.write(f"HTTP/1.1 {server.status}\r\n\r\n".encode())
        writer.close()

    async with await asyncio.start_server(handle_request, "127.0.0.1", 0) as listener:
        server = SimpleNamespace(
            url=f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}", request_lines=[], status="403 Forbidden"
        )
        yield server


@pytest.mark.parametrize(
    "status", ["200 OK", "204 No Content", "200", "200 OK\nVia: a", "100 Continue\r\n\r\nHTTP/1.0 200 OK"]
)
@pytest.mark.parametrize(("host", "expected_target"), [("::1", "[::1]:7400"), ("a.example", "a.example:7400")])
async def test_any_successful_status_opens_the_tunnel(proxy_server, status, host, expected_target):
    proxy_server.status = status
    (await open_tunnel(parse_proxy(proxy_server.url, "", "proxy"), Address(host, 7400), 30)).close()
    assert proxy_server.request_lines == [f"CONNECT {expected_target} HTTP/1.1"]


async def test_refusal_names_the_status(proxy_server):
    proxy_server.status = "407 Proxy Authentication Required"
    with pytest.raises(OSError, match=proxy_server.status):
        await open_tunnel(parse_proxy(proxy_server.url, "", "proxy"), Address("a.example", 7400), 30)


@pytest.mark.parametrize("status", ["OK", "100 Continue", "200 OK\r\nVia: " + "a" * 200_000], ids=len)
async def test_invalid_reply_opens_no_tunnel(proxy_server, status):
    proxy_server.status = status
    with pytest.raises(OSError, match="the proxy sent no HTTP reply"):
        await open_tunnel(parse_proxy(proxy_server.url, "", "proxy"), Address("a.example", 7400), 30)


def test_no_proxy_accepts_a_fully_qualified_domain():
    assert parse_proxy("proxy:3128", "clinic.example.", "proxy").is_bypassed(Address("kme.clinic.example", 443))


async def test_operator_commands_use_https_proxy(proxy_server, tmp_path, monkeypatch):
    targets = [*(f"coordinator-{index}.example:7400" for index in range(3)), "keys.example:7443"]
    *coordinators, key_server = ({"address": target} for target in targets)
    table = {"hospital_count": 11, "coordinator": coordinators, "key_server": [key_server]}
    provision_federation(parse_federation(table, "test"), tmp_path)
    for name in ("https_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", proxy_server.url)
    for command, target_count in ((["status"], 3), (["doctor"], 3), (["member", "publish"], 4)):
        proxy_server.request_lines.clear()
        result = await asyncio.to_thread(run_padsum, *command, tmp_path / "operator-admin", expected_exit_code=1)
        assert "through proxy" in result.stdout + result.stderr
        assert {line.split()[1] for line in proxy_server.request_lines} == set(targets[:target_count])
