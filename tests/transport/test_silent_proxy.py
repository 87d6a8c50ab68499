"""A proxy leaves a CONNECT request open while its own attempt to reach the server gets no answer."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from padsum.hospital.sent_recorder import SentRecorder
from padsum.protocol.round_messages import Response
from padsum.transport.proxy import open_tunnel, parse_proxy
from padsum.transport.tls import Address
from tests.support.waiting import WAIT_TIMEOUT_S, wait_until_async

# The default executor of a machine with 2 CPUs.
THREAD_COUNT = 6


async def test_open_connect_requests_delay_no_write_of_a_hospital(tmp_path):
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
    recorder, writers = SentRecorder(tmp_path, 0), []
    assert recorder.record_message(0, Response(1, b""), b"frame")
    async with await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0) as listener:
        proxy = parse_proxy(f"127.0.0.1:{listener.sockets[0].getsockname()[1]}", "", "proxy")
        destination = Address("silent.example", 7400)
        dials = [asyncio.create_task(open_tunnel(proxy, destination, WAIT_TIMEOUT_S)) for _ in range(THREAD_COUNT)]
        await wait_until_async(lambda: len(writers) == THREAD_COUNT)
        completed, _ = await asyncio.wait([write := asyncio.create_task(recorder.sync_record())], timeout=3)
        for writer in writers:
            writer.close()
        await asyncio.gather(*dials, return_exceptions=True)
    assert await write
    assert completed


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_abandoned_connect_request_closes_its_connection(is_cancelled):
    streams = asyncio.Queue()
    async with await asyncio.start_server(lambda *ends: streams.put_nowait(ends), "127.0.0.1", 0) as listener:
        proxy = parse_proxy(f"127.0.0.1:{listener.sockets[0].getsockname()[1]}", "", "proxy")
        dial = asyncio.create_task(open_tunnel(proxy, Address("silent.example", 7400), 3600 if is_cancelled else 1))
        reader, writer = await streams.get()
        if is_cancelled:
            dial.cancel()
        with pytest.raises(asyncio.CancelledError if is_cancelled else TimeoutError):
            await dial
        await asyncio.wait_for(reader.read(), WAIT_TIMEOUT_S)
        writer.close()
