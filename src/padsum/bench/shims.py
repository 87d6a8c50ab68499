"""Process-wide replacements of the wall clock and of file writes, for `clock_skew`, `disk_full` and `slow_disk`."""

import errno
import os
import sys
import time
from pathlib import Path
from typing import Any

get_true_wall_time = time.time
_get_true_wall_time_ns = time.time_ns


class WallClock:
    """Shifts `time.time` and `time.time_ns`. C libraries and etcd keep the true time."""

    def __init__(self) -> None:
        self.offset_s = 0.0
        time.time = lambda: get_true_wall_time() + self.offset_s
        time.time_ns = lambda: _get_true_wall_time_ns() + round(self.offset_s * 1e9)


class Disk:
    """While `is_full`, creating a file or directory or opening a file for writing under `directory` raises ENOSPC.

    So does an fsync of a file that was opened earlier. Reads, renames and deletions succeed, as on a full disk.
    """

    def __init__(self, directory: Path) -> None:
        self._prefix = os.path.realpath(directory) + os.sep
        self._is_full = False
        self._is_installed = False
        self._fsync_delay_s = 0.0
        self._fsync = os.fsync

    def set_fsync_delay(self, delay_s: float) -> None:
        """Make every fsync of this process block its thread for `delay_s` longer."""
        self._fsync_delay_s = delay_s
        if delay_s:
            os.fsync = os.fdatasync = self._run_fsync  # type: ignore[assignment]

    def set_full(self, is_full: bool) -> None:
        self._is_full = is_full
        # An audit hook cannot be removed and slows the interpreter a little, so it is added on first use.
        if is_full and not self._is_installed:
            self._is_installed = True
            sys.addaudithook(self._check_operation)
            os.fsync = os.fdatasync = self._run_fsync  # type: ignore[assignment]

    def _check_operation(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._is_full and (event == "os.mkdir" or (event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR))):
            path = arguments[0]
            if not isinstance(path, int) and not (event == "os.mkdir" and os.path.exists(path)):
                self._check_path(os.fsdecode(path))

    def _run_fsync(self, descriptor: int) -> None:
        if self._is_full and os.path.isfile(path := f"/proc/self/fd/{descriptor}"):
            self._check_path(path)
        if delay_s := self._fsync_delay_s:
            time.sleep(delay_s)
        self._fsync(descriptor)

    def _check_path(self, path: str) -> None:
        if os.path.realpath(path).startswith(self._prefix):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)
