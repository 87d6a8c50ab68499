import signal
import subprocess
import sys

import psutil
import pytest

from padsum.launcher.process import ProcessManager
from tests.support.cluster import is_process_alive
from tests.support.waiting import wait_until

# Starts a child that has a grandchild, as a coordinator has etcd, and pauses both.
LAUNCHER_SCRIPT = """
import pathlib, sys, time, psutil
from padsum.launcher.process import ProcessManager
from padsum.launcher.supervisor import interrupt_on_termination
interrupt_on_termination()
with ProcessManager() as manager:
    node = manager.create_process("node", ["sh", "-c", "sleep 600 & exec sleep 601"], pathlib.Path(sys.argv[1]))
    node.start()
    while not psutil.Process(node.pid).children():
        time.sleep(0.01)
    node.pause()
    print("ready", flush=True)
    time.sleep(600)
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT, signal.SIGTERM])
def test_no_process_outlives_its_launcher(tmp_path, signal_number):
    command = [sys.executable, "-c", LAUNCHER_SCRIPT, str(tmp_path / "log")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as launcher:
        assert launcher.stdout.readline() == b"ready\n"
        descendants = psutil.Process(launcher.pid).children(recursive=True)
        launcher.send_signal(signal_number)
    assert len(descendants) == 3
    wait_until(lambda: not any(map(is_process_alive, descendants)), "the descendants end")


def test_process_reports_its_exit_and_restarts(tmp_path):
    with ProcessManager() as manager:
        node = manager.create_process("node", ["sh", "-c", "echo $OPENBLAS_NUM_THREADS; exit 3"], tmp_path / "log")
        for _ in range(2):
            node.start()
            wait_until(lambda: not node.is_running, "the node exits")
            assert node.exit_code == 3
        assert node.read_log_tail() == "1\n1"


def test_process_that_ignores_sigterm_is_killed(tmp_path):
    with ProcessManager() as manager:
        node = manager.create_process("node", ["sh", "-c", "trap '' TERM; echo ready; sleep 600"], tmp_path / "log")
        node.start()
        wait_until(node.read_log_tail, "the handler is installed")
        node.stop(timeout_s=0.1)
        assert node.exit_code == -signal.SIGKILL
