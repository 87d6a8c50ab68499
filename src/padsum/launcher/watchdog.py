"""Kills the registered process groups when its standard input closes, that is, when the launcher exits.

Input lines are "+PGID" (register) and "-PGID" (unregister). A separate process is necessary because no
code in a SIGKILLed launcher runs, and a stopped daemon cannot notice its parent's death by itself.
"""

import contextlib
import os
import signal
import sys


def main() -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    group_ids: set[int] = set()
    for line in sys.stdin:
        if line.startswith("+"):
            group_ids.add(int(line[1:]))
        else:
            group_ids.discard(int(line[1:]))
    for group_id in group_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(group_id, signal.SIGKILL)


if __name__ == "__main__":
    main()
