"""HTTP CONNECT proxies on loopback: a real one, and one whose behavior a test sets."""

import asyncio
import contextlib
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from padsum.operations.ports import PortAllocator
from padsum.transport.proxy import parse_proxy, use_proxy
from tests.support.waiting import wait_until

PASSWORD = "secret-password"


@contextlib.contextmanager
def start_proxy(directory):
    """Yield the proxy's `address`, its `url` with credentials, and its `log_path`."""
    if shutil.which("tinyproxy") is None:
        pytest.skip("tinyproxy is not installed")
    config_path, log_path = directory / "tinyproxy.conf", directory / "tinyproxy.log"
    with PortAllocator() as allocator, log_path.open("w") as log_file:
        address = allocator.allocate_address()
        config_path.write_text(f"Listen 127.0.0.1\nPort {address.port}\nMaxClients 500\nBasicAuth site {PASSWORD}\n")
        with subprocess.Popen(["tinyproxy", "-d", "-c", config_path], stdout=log_file) as process:
            try:
                wait_until(lambda: "Accepting connections" in log_path.read_text(), "the proxy listens")
                yield SimpleNamespace(address=address, url=f"http://site:{PASSWORD}@{address}", log_path=log_path)
            finally:
                process.kill()


@contextlib.asynccontextmanager
async def use_tunnel(status=200):
    """Send new clients through a proxy that answers with `status`. Yield its settings, which a test may change."""
    line = SimpleNamespace(packet_bytes=2**16, packet_interval_s=0.0)

    async def copy_stream(reader, writer):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            while data := await reader.read(2**16):
                for start in range(0, len(data), packet_bytes := line.packet_bytes):
                    writer.write(data[start : start + packet_bytes])
                    await asyncio.sleep(line.packet_interval_s)

    async def serve_tunnel(reader, writer):
        host, _, port = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode().rpartition(":")
        writer.write(f"HTTP/1.1 {status} Reason\r\n\r\n".encode())
        server_reader, server_writer = await asyncio.open_connection(host, int(port))
        await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    async with await asyncio.start_server(serve_tunnel, "127.0.0.1", 0) as listener:
        with use_proxy(parse_proxy(f"127.0.0.1:{listener.sockets[0].getsockname()[1]}", "", "proxy")):
            yield line
