"""A key server that is resumed from a memory snapshot. A stopped fork of its process stands in for the snapshot."""

import asyncio
import os
import signal
import sys
from contextlib import AsyncExitStack

import aiohttp
import msgspec
import pytest

from padsum.keys.wire import EXTENSION_PREFIX, SOCKET_CALL_PATHS, SOCKET_PATH, FetchRequest
from padsum.transport.tls import create_client_context
from tests.support.keys import read_material
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

PAD_BYTES = 256
# The headers of a TLS record, and of a WebSocket frame with PAD_BYTES.
MATERIAL_OFFSET = 5 + 4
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


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="both runs encrypt a reply under the same TLS nonce")
async def test_replayed_request_reveals_no_key_that_the_first_run_has_delivered(network):
    async def has_stock():
        return (await sender.get_stock([0], 0)).stock_bytes[0] >= PAD_BYTES

    async def has_reply():
        return len(tap.replies) > 64

    await network.stop_server(0)
    sender, tap = network.create_client(1), Wiretap(network.load_config("key-server-0").listen_address)
    async with AsyncExitStack() as stack:
        command = sys.executable, "-c", SERVER_SCRIPT, network.directory / "key-server-0"
        first_run = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE, process_group=0)
        stack.push_async_callback(first_run.wait)
        stack.callback(os.killpg, first_run.pid, signal.SIGKILL)
        await wait_until_async(has_stock)
        proxy = await stack.enter_async_context(await asyncio.start_server(tap.handle_connection, "127.0.0.1"))
        session = await stack.enter_async_context(aiohttp.ClientSession())
        socket = await session.ws_connect(
            f"https://127.0.0.1:{proxy.sockets[0].getsockname()[1]}{SOCKET_PATH}",
            ssl=create_client_context(network.load_config("hospital-0").credentials),
        )
        first_run.send_signal(signal.SIGUSR1)
        second_pid = int(await first_run.stdout.readline())

        pad = (await sender.draw_pads(1, [0], PAD_BYTES, 0, 25, b"plan", WAIT_TIMEOUT_S))[0]
        request = FetchRequest(peer_ids=[1], round_id=1, size_bytes=PAD_BYTES, key_ids=pad.key_id, nonce=os.urandom(16))
        tap.requests.clear()
        tap.replies.clear()
        call_index = SOCKET_CALL_PATHS.index(f"{EXTENSION_PREFIX}/fetch")
        await socket.send_bytes(bytes([call_index]) + msgspec.msgpack.encode(request))
        assert len(await socket.receive_bytes()) > PAD_BYTES
        first_reply, tap.is_relaying = bytes(tap.replies), False

        first_run.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, first_run.pid, os.WSTOPPED)
        os.kill(second_pid, signal.SIGCONT)
        tap.replies.clear()
        tap.server_writer.write(bytes(tap.requests))
        await wait_until_async(has_reply)

    # The second run has no such key, so its reply has only a header, whose text an observer knows.
    columns = zip(first_reply[MATERIAL_OFFSET:], tap.replies[MATERIAL_OFFSET:], read_material(pad), strict=False)
    with mark_known_issue():
        assert b"key_ids" not in bytes(first ^ second ^ key for first, second, key in columns)
