"""A key server that is resumed from a memory snapshot. A stopped fork of its process stands in for the snapshot."""

import asyncio
import os
import re
import signal
import sys
from contextlib import AsyncExitStack

import msgspec
import pytest

from padsum.keys.etsi import STANDARD_PREFIX
from padsum.keys.socket_endpoint import SocketEndpoint
from padsum.keys.wire import EXTENSION_PREFIX, HEALTH_PATH, FetchRequest, StockRequest
from padsum.transport.tls import Address, create_client_context
from tests.support.keys import read_material
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

PAD_BYTES = 256
MAX_REPLY_BYTES = 4096
KNOWN_ISSUE = {"strict": True, "raises": KnownIssueError}
SERVER_SCRIPT = """
import asyncio, os, signal, sys
from pathlib import Path
from padsum.config.nodes import NodeConfig, load_node_config
from padsum.key_server.daemon import run_key_server

def take_snapshot(loop):
    if pid := os.fork():
        os.waitpid(pid, os.WUNTRACED)
        print(pid, flush=True)
    else:
        os.kill(os.getpid(), signal.SIGSTOP)
        asyncio._set_running_loop(loop)

async def main():
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGUSR1, take_snapshot, loop)
    await run_key_server(load_node_config(Path(sys.argv[1]), NodeConfig))

asyncio.run(main())
"""


class Wiretap:
    """Relays one TCP connection, and has no key."""

    def __init__(self, address):
        self.requests, self.replies = bytearray(), bytearray()
        self._address = address

    async def handle_connection(self, client_reader, client_writer):
        async def copy_bytes(reader, writer, recording):
            while data := await reader.read(1 << 16):
                recording += data
                if self.is_relaying:
                    writer.write(data)

        server_reader, self.server_writer = await asyncio.open_connection(self._address.host, self._address.port)
        self.is_relaying = True
        copies = [
            asyncio.create_task(copy_bytes(client_reader, self.server_writer, self.requests)),
            asyncio.create_task(copy_bytes(server_reader, client_writer, self.replies)),
        ]
        try:
            await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in copies:
                task.cancel()
            client_writer.close()
            self.server_writer.close()


async def record_both_replies(network, open_connection, send_request):
    """Return the result of `send_request`, and the XOR of both runs' records in reply to that request."""

    async def has_stock():
        return (await client.get_stock([0], 0)).stock_bytes[0] >= 2 * PAD_BYTES

    async def has_reply():
        return len(tap.replies) > 64

    await network.stop_server(0)
    client, tap = network.create_client(1), Wiretap(network.load_config("key-server-0").listen_address)
    async with AsyncExitStack() as stack:
        command = sys.executable, "-c", SERVER_SCRIPT, network.directory / "key-server-0"
        first_run = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE, process_group=0)
        stack.push_async_callback(first_run.wait)
        stack.callback(os.killpg, first_run.pid, signal.SIGKILL)
        await wait_until_async(has_stock)
        proxy = await stack.enter_async_context(await asyncio.start_server(tap.handle_connection, "127.0.0.1"))
        context = create_client_context(network.load_config("hospital-0").credentials)
        endpoint = SocketEndpoint("key-server-0", Address(*proxy.sockets[0].getsockname()), context)
        stack.push_async_callback(endpoint.close)
        await open_connection(endpoint)
        first_run.send_signal(signal.SIGUSR1)
        second_pid = int(await first_run.stdout.readline())

        tap.requests.clear()
        tap.replies.clear()
        result = await send_request(endpoint, client)
        first_reply, tap.is_relaying = bytes(tap.replies), False

        first_run.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, first_run.pid, os.WSTOPPED)
        os.kill(second_pid, signal.SIGCONT)
        tap.replies.clear()
        tap.server_writer.write(bytes(tap.requests))
        await wait_until_async(has_reply)
    return result, xor_bytes(first_reply, tap.replies)


def xor_bytes(first, second):
    return bytes(left ^ right for left, right in zip(first, second, strict=False))


def list_revealed_texts(difference, key):
    """Return the second run's plaintext for each position at which the first run's may have had `key`."""
    return [xor_bytes(difference[start:], key) for start in range(len(difference))]


@pytest.mark.parametrize(
    "is_committed", [True, pytest.param(False, marks=pytest.mark.xfail(reason="0.5.0 has only TLS", **KNOWN_ISSUE))]
)
async def test_replayed_request_reveals_no_key_that_the_first_run_has_delivered(network, is_committed):
    async def open_socket(endpoint):
        endpoint.encrypts_replies = is_committed
        request = msgspec.msgpack.encode(StockRequest(peer_ids=[], min_lifetime_s=0.0))
        assert await endpoint.send_request(f"{EXTENSION_PREFIX}/stock", request, MAX_REPLY_BYTES)

    async def fetch_pad(endpoint, sender):
        pad = (await sender.draw_pads(1, [0], PAD_BYTES, 0, 25, b"plan", WAIT_TIMEOUT_S))[0]
        request = FetchRequest(peer_ids=[1], round_id=1, size_bytes=PAD_BYTES, key_ids=pad.key_id, nonce=os.urandom(16))
        reply = await endpoint.send_request(
            f"{EXTENSION_PREFIX}/fetch", msgspec.msgpack.encode(request), MAX_REPLY_BYTES
        )
        assert reply.body[:PAD_BYTES] == read_material(pad)
        return read_material(pad)

    key, difference = await record_both_replies(network, open_socket, fetch_pad)
    # The second run has no such key, so its reply has only a header, whose text an observer knows.
    with mark_known_issue():
        assert not any(b"key_ids" in text for text in list_revealed_texts(difference, key))


@pytest.mark.xfail(reason="ETSI GS QKD 014 fixes the reply, and both runs use the same TLS nonce", **KNOWN_ISSUE)
async def test_standard_key_of_one_run_reveals_no_key_of_the_other(network):
    async def read_health(endpoint):
        assert await endpoint.send_request(HEALTH_PATH, None, MAX_REPLY_BYTES)

    async def draw_key(endpoint, _):
        path = f"{STANDARD_PREFIX}/hospital-1/enc_keys?size={8 * PAD_BYTES}"
        return msgspec.json.decode((await endpoint.send_request(path, None, MAX_REPLY_BYTES)).body)["keys"][0]["key"]

    key, difference = await record_both_replies(network, read_health, draw_key)
    texts = list_revealed_texts(difference, key.encode())
    with mark_known_issue():
        assert not any(re.fullmatch(rb"[\w+/=]{%d}" % len(key), text) for text in texts)
