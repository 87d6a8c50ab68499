import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from padsum.transport.http_pool import HttpPool
from padsum.transport.tls import Address, create_client_context, create_server_context
from tests.support.keys import network

__all__ = ["network"]

OK_REPLY = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


@pytest.fixture
async def server(network):
    """Answers each request with the next of `replies`. It closes the connection at None, and after HTTP/1.0."""
    server = SimpleNamespace(replies=[], requests=[], connection_count=0)

    async def serve_connection(reader, writer):
        server.connection_count += 1
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                server.requests.append(await reader.readuntil(b"\r\n\r\n"))
                if server.requests[-1].startswith(b"POST"):
                    server.requests[-1] += await reader.readexactly(2)
                writer.write((reply := server.replies.pop(0)) or b"")
                if reply is None or reply.startswith(b"HTTP/1.0"):
                    return

    async def send_request(body=None):
        return await pool.send_request("/path", body, 100, lambda _: None)

    context = create_server_context(network.load_config("key-server-0").credentials)
    with contextlib.closing(await asyncio.start_server(serve_connection, "127.0.0.1", 0, ssl=context)) as listener:
        server.address, server.send_request = Address(*listener.sockets[0].getsockname()), send_request
        pool = HttpPool(server.address, create_client_context(network.load_config("hospital-0").credentials), 60)
        yield server
        pool.close()


@pytest.mark.parametrize(
    ("reply", "expected_connection_count"),
    [
        (OK_REPLY, 1),
        (b"HTTP/1.1 103 Early Hints\r\n\r\n" + OK_REPLY, 1),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n", 1),
        (b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok", 2),
        (b"HTTP/1.0 200 OK\r\n\r\nok", 2),
        (OK_REPLY + b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nstale", 2),
    ],
    ids=["length", "interim", "chunked", "close", "until_eof", "unsolicited"],
)
async def test_connection_is_reused_only_after_exactly_one_delimited_reply(server, reply, expected_connection_count):
    server.replies += [reply, OK_REPLY]
    assert [(await server.send_request(body)).body for body in (None, b"{}")] == [b"ok", b"ok"]
    assert server.connection_count == expected_connection_count
    assert server.requests[0].startswith(f"GET /path HTTP/1.1\r\nHost: {server.address}\r\n".encode())
    assert server.requests[1].endswith(b"Content-Length: 2\r\n\r\n{}")


async def test_only_a_get_is_repeated_after_the_server_has_closed_an_idle_connection(server):
    server.replies += [OK_REPLY, None, OK_REPLY, None]
    assert [(await server.send_request()).body for _ in range(2)] == [b"ok", b"ok"]
    with pytest.raises(OSError):
        await server.send_request(b"{}")
    assert len(server.requests) == 4


@pytest.mark.parametrize(
    ("reply", "expected_message"),
    [
        (b"SECRET\r\n\r\n", "no complete and valid HTTP reply"),
        (b"HTTP/1.0 200 OK\r\nContent-Length: 50\r\n\r\nSECRET", "no complete and valid HTTP reply"),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 120\r\n\r\n" + b"SECRET" * 20, "the reply exceeds max_bytes=100"),
    ],
    ids=["malformed", "truncated", "oversized"],
)
async def test_invalid_reply_is_not_quoted_and_ends_only_its_connection(server, reply, expected_message):
    server.replies += [reply, OK_REPLY]
    with pytest.raises(OSError, match=f"^{expected_message}$"):
        await server.send_request()
    assert (await server.send_request()).body == b"ok"


async def test_oversized_error_reply_keeps_its_status_and_ends_only_its_connection(server):
    server.replies += [b"HTTP/1.1 503 Busy\r\nContent-Length: 9000\r\n\r\n" + b"x" * 5000, OK_REPLY]
    head, body = await server.send_request()
    assert (head.code, body) == (503, b"x" * 100)
    assert (await server.send_request()).body == b"ok"
