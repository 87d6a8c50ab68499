"""A key server's drain counts toward the deadline of its exit."""

import sys

from padsum.config.federation import Federation
from padsum.launcher.process import ProcessManager
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from tests.support.waiting import wait_until

SLOW_DRAIN_SCRIPT = """
import asyncio, pathlib, sys, threading
from padsum.config.nodes import KeyServerConfig, load_node_config
from padsum.key_server.daemon import run_key_server
from padsum.key_server.draining import Drain
from padsum.launcher import daemon, exit_timer
exit_timer.CLEANUP_TIMEOUT_S = 1.0
class Observer:
    is_drained = False
    def record(self, event):
        print(type(event).__name__, flush=True)
        if self.is_drained:
            threading.Event().wait()
async def drain_slowly(self, clock):
    await asyncio.sleep(2 * exit_timer.CLEANUP_TIMEOUT_S)
    print("drained", flush=True)
    Observer.is_drained = True
Drain.wait_until_unused = drain_slowly
config = load_node_config(pathlib.Path(sys.argv[1]), KeyServerConfig)
daemon.run_daemon(config.name, lambda: run_key_server(config, observer=Observer()))
"""


def test_cleanup_timeout_starts_only_after_the_drain(tmp_path):
    """The last write to the audit log hangs."""
    with PortAllocator() as ports, ProcessManager() as manager:
        provision_federation(Federation(hospital_count=12), tmp_path / "federation", ports)
        command = [sys.executable, "-c", SLOW_DRAIN_SCRIPT, str(tmp_path / "federation" / "key-server-0")]
        (node := manager.create_process("node", command, tmp_path / "log")).start()
        wait_until(lambda: "KeyTotals" in node.read_log_tail(), "the key server serves")
        node.stop(timeout_s=30)
    assert "drained" in node.read_log_tail()
    assert node.exit_code == 1 and "the cleanup has not ended" in node.read_log_tail()
