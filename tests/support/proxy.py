"""A real HTTP CONNECT proxy on loopback."""

import contextlib
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from padsum.operations.ports import PortAllocator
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
