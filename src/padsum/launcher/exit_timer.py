"""Ends a daemon whose shutdown waits for a thread that may never return, such as a write to a hung disk.

A timeout around that wait would release the lock on the data directory while the write can still complete. After
`os._exit`, the kernel keeps the lock until the process's last system call has returned.
"""

import logging
import os
import threading

# With `tasks.MAX_DRAIN_S` and LOG_TIMEOUT_S, this stays below the 90 s after which supervisors send SIGKILL.
CLEANUP_TIMEOUT_S = 8.0
LOG_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


class ExitTimer:
    def __init__(self) -> None:
        self._timer: threading.Timer | None = None

    def start(self, drain_s: float) -> None:
        """Exit with code 1 after `drain_s` plus CLEANUP_TIMEOUT_S. This replaces an earlier deadline."""
        if self._timer is not None:
            self._timer.cancel()
        self._timer = threading.Timer(drain_s + CLEANUP_TIMEOUT_S, _exit_process)
        self._timer.daemon = True
        self._timer.start()


def _exit_process() -> None:
    message = f"the cleanup has not ended in {CLEANUP_TIMEOUT_S:g} s, so the process exits without it; check the disk"
    # The log may be on the hung disk.
    thread = threading.Thread(target=logger.error, args=(message,), daemon=True)
    thread.start()
    thread.join(LOG_TIMEOUT_S)
    os._exit(1)
