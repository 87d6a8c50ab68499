"""The cores and the memory that this process may use, within the limits of its container or systemd unit."""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
MEMBERSHIP_PATH = Path("/proc/self/cgroup")


def get_core_count() -> float:
    """A CPU quota may be a fraction of a core."""
    limits = [*_read_limits("", "cpu.max"), *_read_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us")]
    return min([len(os.sched_getaffinity(0)), *(quota / period for quota, period in limits)])


def get_available_memory() -> int:
    limits = [*_read_limits("", "memory.max"), *_read_limits("memory", "memory.limit_in_bytes")]
    return min([psutil.virtual_memory().available, *(limit for (limit,) in limits)])


def get_whole_core_count() -> int:
    return math.ceil(get_core_count())


def _read_limits(controller: str, *file_names: str) -> Iterator[list[int]]:
    """Yield the numbers in `file_names` for each limited cgroup, from this process's own to the root.

    `controller` is empty for cgroup v2. A file without a limit holds "max" or -1.
    """
    relative_path = Path()
    with suppress(OSError):
        for _, controllers, path in (line.split(":", 2) for line in MEMBERSHIP_PATH.read_text().splitlines()):
            if controller in controllers.split(","):
                relative_path = Path(path.lstrip("/"))
    for directory in (CGROUP_DIRECTORY / controller / path for path in (relative_path, *relative_path.parents)):
        with suppress(OSError, ValueError):
            numbers = [int(field) for name in file_names for field in (directory / name).read_text().split()]
            if min(numbers) > 0:
                yield numbers
