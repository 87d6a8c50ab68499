"""The clock for every timeout and key lifetime."""

import time


def get_monotonic_time() -> float:
    """Return seconds on a clock that cannot be set and that counts system suspend, unlike `time.monotonic`."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
