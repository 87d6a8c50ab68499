import json
import sys

import pytest

from padsum.config.federation import Federation
from padsum.config.site import read_decisions
from padsum.launcher.process import ProcessManager
from padsum.operations.authority import load_authority
from padsum.operations.membership import replace_key
from padsum.operations.provision import provision_federation
from tests.support.waiting import wait_until

DAEMON_SCRIPT = """
import asyncio, logging
from padsum.launcher.daemon import run_daemon
async def serve():
    loop_module = type(asyncio.get_running_loop()).__base__.__module__
    try:
        for _ in range(3):
            logging.getLogger("test").warning("two\\nlines", extra={"loop": loop_module})
        await asyncio.Event().wait()
    finally:
        logging.getLogger("test").info("cleaned up")
run_daemon("hospital-7", serve)
"""
HUNG_WRITE_SCRIPT = """
import asyncio, pathlib, sys, threading
from padsum.coordinator.round_log import RoundStore
from padsum.launcher import daemon, exit_timer
from padsum.tasks import run_until_cancelled
exit_timer.CLEANUP_TIMEOUT_S = 1.0
def write_forever():
    print("writing", flush=True)
    threading.Event().wait()
async def serve():
    async with RoundStore(pathlib.Path(sys.argv[1])) as store:
        await store.run_write(write_forever)
async def drain():
    await asyncio.sleep(1.5 * exit_timer.CLEANUP_TIMEOUT_S)
    print("drained", flush=True)
daemon.run_daemon("coordinator-0", (lambda: run_until_cancelled(serve(), drain)) if sys.argv[2] == "True" else serve)
"""
NODE_SCRIPT = """
import asyncio, pathlib, sys
from padsum.config.nodes import load_hospital_config
from padsum.launcher import daemon
daemon.BUNDLE_POLL_INTERVAL_S = 0.05
async def serve():
    print("serving", flush=True)
    await asyncio.Event().wait()
daemon.run_node(load_hospital_config(pathlib.Path(sys.argv[1])), serve)
"""


@pytest.fixture
def hospital(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path / "federation")
    with ProcessManager() as manager:
        command = [sys.executable, "-c", NODE_SCRIPT, str(tmp_path / "federation" / "hospital-0")]
        (node := manager.create_process("node", command, tmp_path / "log")).start()
        wait_until(lambda: "serving" in node.read_log_tail(), "the daemon serves")
        yield node


@pytest.mark.parametrize("has_drain", [False, True])
def test_daemon_with_a_hung_write_exits_on_sigterm_after_its_drain(tmp_path, has_drain):
    with ProcessManager() as manager:
        command = [sys.executable, "-c", HUNG_WRITE_SCRIPT, str(tmp_path / "replica"), str(has_drain)]
        (node := manager.create_process("node", command, tmp_path / "log")).start()
        wait_until(lambda: "writing" in node.read_log_tail(), "the write hangs")
        node.stop(timeout_s=30)
    assert node.exit_code == 1
    assert "the cleanup has not ended" in node.read_log_tail()
    assert ("drained" in node.read_log_tail()) == has_drain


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


def test_daemon_exits_instead_of_using_a_new_tls_key_with_its_old_signing_key(hospital, tmp_path):
    replace_key(load_authority(tmp_path / "federation"), "hospital-0")
    wait_until(lambda: not hospital.is_running, "the daemon exits")
    assert hospital.exit_code == 1 and "have been replaced" in hospital.read_log_tail()


def test_approval_setting_that_is_edited_while_the_daemon_runs_is_copied(hospital, tmp_path):
    (bundle_directory := tmp_path / "federation" / "hospital-0").joinpath("site.toml").write_text(
        "require_approval = true"
    )
    assert wait_until(lambda: read_decisions(bundle_directory), "the copy exists").requires_approval
