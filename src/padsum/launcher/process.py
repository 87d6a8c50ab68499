"""Child processes that cannot outlive their launcher."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

import psutil

from padsum.launcher import BLAS_THREAD_VARIABLES, watchdog

STOP_TIMEOUT_S = 5.0
_POLL_INTERVAL_S = 0.02
_LOG_TAIL_BYTES = 8192
_SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(BLAS_THREAD_VARIABLES, "1")
# The child's standard input is the write end of the watchdog's pipe. The child registers itself before it closes
# that end, so the watchdog cannot see end-of-file between the fork and the registration.
_REGISTER_AND_EXECUTE = ("/bin/sh", "-c", 'echo "+$$" >&0 && exec "$@" </dev/null', "sh")


class NodeProcess:
    """One restartable command in its own process group. Signals reach the whole group, such as a coordinator's etcd."""

    def __init__(
        self, name: str, command: Sequence[str], log_path: Path, environment: Mapping[str, str], watchdog_fd: int
    ) -> None:
        self.name = name
        self.command = list(command)
        self.log_path = log_path
        self.environment = {**os.environ, **_SINGLE_THREAD_ENVIRONMENT, **environment}
        self.exit_code: int | None = None
        self._watchdog_fd = watchdog_fd
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        """The process ID, which is also the process group ID, or None if the process is not running."""
        return None if self._process is None else self._process.pid

    @property
    def is_running(self) -> bool:
        """Whether the process exists; a paused process does."""
        if self._process is not None and self._process.poll() is not None:
            self.kill()
        return self._process is not None

    def start(self) -> None:
        if self.is_running:
            raise RuntimeError(f"{self.name} is already running with pid={self.pid}")
        self.log_path.parent.mkdir(parents=True, exist_ok=True)
        self.exit_code = None
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [*_REGISTER_AND_EXECUTE, *self.command],
                stdin=self._watchdog_fd,
                stdout=log_file,
                stderr=log_file,
                env=self.environment,
                start_new_session=True,
            )

    def send_signal(self, signal_number: int) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal_number)

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def request_stop(self) -> None:
        """Send SIGTERM to the group leader alone, which stops its own children in order."""
        self.resume()
        if self._process is not None:
            self._process.terminate()

    def stop(self, timeout_s: float = STOP_TIMEOUT_S) -> None:
        """Send SIGTERM, and SIGKILL after `timeout_s`."""
        stop_processes([self], timeout_s)

    def kill(self) -> None:
        """Send SIGKILL to the group, and reap its leader."""
        if self._process is None:
            return
        self.send_signal(signal.SIGKILL)
        self.exit_code = self._process.wait()
        os.write(self._watchdog_fd, f"-{self._process.pid}\n".encode())
        self._process = None

    def read_log_tail(self, line_count: int = 10) -> str:
        if not self.log_path.exists():
            return ""
        with self.log_path.open("rb") as log_file:
            log_file.seek(max(0, self.log_path.stat().st_size - _LOG_TAIL_BYTES))
            return "\n".join(log_file.read().decode(errors="replace").splitlines()[-line_count:])


def stop_processes(processes: Sequence[NodeProcess], timeout_s: float = STOP_TIMEOUT_S) -> None:
    """Stop `processes` in parallel, and wait until no member of their groups is left."""
    group_ids = {process.pid for process in processes if process.pid is not None}
    for process in processes:
        process.request_stop()
    deadline = time.monotonic() + timeout_s
    while any(process.is_running for process in processes) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)
    for process in processes:
        process.kill()
    deadline = time.monotonic() + STOP_TIMEOUT_S
    while group_ids and _has_live_member(group_ids) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)


def _has_live_member(group_ids: set[int]) -> bool:
    for pid in psutil.pids():
        with contextlib.suppress(OSError, psutil.Error):
            if os.getpgid(pid) in group_ids and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                return True
    return False


class ProcessManager:
    """Creates NodeProcess objects, and ends them when it is closed or when this process exits."""

    def __init__(self) -> None:
        self.processes: list[NodeProcess] = []
        read_fd, self._watchdog_fd = os.pipe()
        self._watchdog = subprocess.Popen(
            [sys.executable, "-I", "-S", watchdog.__file__],
            stdin=read_fd,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        os.close(read_fd)

    def create_process(
        self, name: str, command: Sequence[str], log_path: Path, environment: Mapping[str, str] | None = None
    ) -> NodeProcess:
        """Return a process that is not started yet. `environment` extends this process's environment."""
        process = NodeProcess(name, command, log_path, environment or {}, self._watchdog_fd)
        self.processes.append(process)
        return process

    def close(self, timeout_s: float = STOP_TIMEOUT_S) -> None:
        if self._watchdog.returncode is not None:
            return
        try:
            stop_processes(self.processes, timeout_s)
        finally:
            # If a second Ctrl-C interrupts the stop, the watchdog kills the remaining groups.
            os.close(self._watchdog_fd)
            self._watchdog.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
