import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, re, resource
from pathlib import Path
from unittest.mock import AsyncMock, Mock
from padsum.aggregator.links import open_aggregator_end
from padsum.protocol.messages import encode_message
from padsum.transport.rpc import RpcClient, RpcUnavailableError

async def main():
    client, link, data = RpcClient(Mock(), Mock(), Mock()), open_aggregator_end(Mock()), bytes(2**28)
    client._get_connection = AsyncMock(return_value=Mock())
    used_bytes = int(re.search(r"VmData:\\s*(\\d+)", Path("/proc/self/status").read_text())[1]) * 1024
    resource.setrlimit(resource.RLIMIT_DATA, (used_bytes + 2**25,) * 2)
    try:
        {statement}
    except (MemoryError, RpcUnavailableError):
        print("raised")

asyncio.run(main())
"""


@pytest.mark.parametrize(
    "statement", ["encode_message([data])", "link.send_separately(data, False)", "await client.call(data, object, 1)"]
)
def test_lack_of_memory_for_a_large_message_raises_an_exception(statement):
    command = [sys.executable, "-c", SCRIPT.format(statement=statement)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (0, "raised\n"), result.stderr
