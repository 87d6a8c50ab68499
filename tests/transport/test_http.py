"""The limits for clients that show no certificate."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from padsum.transport import http
from padsum.transport.tls import Address
from tests.support.waiting import WAIT_TIMEOUT_S

REQUEST_START = b"GET / HTTP/1.1\r\nHost: localhost\r\n"
HEADER_LINE = b"X-Filler: " + b"a" * 4000 + b"\r\n"


@contextlib.asynccontextmanager
async def open_stream():
    async def send_reply(_):
        return web.Response()

    application = web.Application()
    application.router.add_get("/", send_reply)
    async with (
        asyncio.timeout(WAIT_TIMEOUT_S),
        http.serve_application(application, Address("127.0.0.1", 0), None, "") as port,
    ):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            yield reader, writer


async def test_size_limit_applies_to_each_request():
    async with open_stream() as (reader, writer):
        for line_count, expected_status in ((3, b"200"), (3, b"200"), (5, b"431")):
            writer.write(REQUEST_START + HEADER_LINE * line_count + b"\r\n")
            assert (await reader.readuntil(b"\r\n\r\n")).split()[1] == expected_status
        assert await reader.read() == b""


async def test_one_header_may_fill_the_size_limit():
    async with open_stream() as (reader, writer):
        for cookie_bytes, expected_status in ((9000, b"200"), (16_000, b"200"), (17_000, b"431")):
            writer.write(REQUEST_START + b"Cookie: name=" + b"x" * cookie_bytes + b"\r\n\r\n")
            assert (await reader.readuntil(b"\r\n\r\n")).split()[1] == expected_status


@pytest.mark.parametrize("sent", [b"", REQUEST_START, REQUEST_START + b"\r\n" + REQUEST_START])
async def test_incomplete_request_times_out(monkeypatch, sent):
    monkeypatch.setattr(http, "ANONYMOUS_REQUEST_TIMEOUT_S", 0.2)
    async with open_stream() as (reader, writer):
        writer.write(sent)
        with contextlib.suppress(ConnectionResetError):
            await reader.read()
        assert reader.at_eof() or reader.exception()
