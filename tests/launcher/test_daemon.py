import json
import sys

from padsum.launcher.process import ProcessManager
from tests.support.waiting import wait_until

DAEMON_SCRIPT = """
import asyncio, logging
from padsum.launcher.daemon import run_daemon
async def serve():
    loop_module = type(asyncio.get_running_loop()).__module__
    try:
        for _ in range(3):
            logging.getLogger("test").warning("two\\nlines", extra={"loop": loop_module})
        await asyncio.Event().wait()
    finally:
        logging.getLogger("test").info("cleaned up")
run_daemon("hospital-7", serve)
"""


def test_daemon_logs_json_lines_and_stops_cleanly(tmp_path):
    with ProcessManager() as manager:
        node = manager.create_process("node", [sys.executable, "-c", DAEMON_SCRIPT], tmp_path / "log")
        node.start()
        wait_until(lambda: "lines" in node.read_log_tail(), "the daemon serves")
        node.stop(timeout_s=60)
    records = [json.loads(line) for line in node.read_log_tail().splitlines()]
    assert node.exit_code == 0
    assert [record["message"] for record in records] == ["starting", "two\nlines", "cleaned up", "stopped"]
    assert (records[1]["node"], records[1]["level"], records[1]["loop"]) == ("hospital-7", "warning", "uvloop")
