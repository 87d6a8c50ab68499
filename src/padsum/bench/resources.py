"""Measures the CPU time, memory and file descriptors of the nodes' processes, by role."""

import contextlib
import os
import re
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

import msgspec
import psutil

BYTES_PER_MB = 1e6


class RoleUsage(msgspec.Struct):
    """`cpu_s` is the total of the role since the measured interval started.

    `data_mb` is the data directory of its first node. The others are maxima over its nodes.
    """

    cpu_s: float = 0.0
    rss_mb: float = 0.0
    peak_rss_mb: float = 0.0
    descriptor_count: int = 0
    data_mb: float = 0.0


def list_process_groups() -> dict[int, list[int]]:
    """Return the process IDs of this machine by process group ID."""
    groups = defaultdict(list)
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            groups[os.getpgid(pid)].append(pid)
    return groups


class ResourceMeter:
    """The roles are those of the nodes, plus `etcd` and `harness`. A node's other child processes count as the node."""

    def __init__(self) -> None:
        self._cpu_s_by_process: dict[psutil.Process, float] = {}
        self._cpu_s_by_role: dict[str, float] = defaultdict(float)
        self._peak_mb_by_role: dict[str, float] = defaultdict(float)

    def reset_cpu(self) -> None:
        self._cpu_s_by_role.clear()

    def measure_node(self, role: str, pids: list[int]) -> dict[str, RoleUsage]:
        """Account for the processes of one node, and return their present memory and descriptors."""
        usages: dict[str, RoleUsage] = defaultdict(RoleUsage)
        for pid in pids:
            with contextlib.suppress(psutil.Error, OSError):
                process = psutil.Process(pid)
                status = Path(f"/proc/{pid}/status").read_text()
                process_role = "etcd" if status.startswith("Name:\tetcd") else role
                cpu_s = sum(process.cpu_times()[:2])
                self._cpu_s_by_role[process_role] += cpu_s - self._cpu_s_by_process.get(process, 0.0)
                self._cpu_s_by_process[process] = cpu_s
                usage = usages[process_role]
                usage.rss_mb += _parse_megabytes(status, "VmRSS")
                usage.peak_rss_mb += _parse_megabytes(status, "VmHWM")
                usage.descriptor_count += process.num_fds()
        for process_role, usage in usages.items():
            self._peak_mb_by_role[process_role] = max(self._peak_mb_by_role[process_role], usage.peak_rss_mb)
        return usages

    def measure_nodes(self, roles_by_group_id: Mapping[int, str]) -> dict[str, RoleUsage]:
        """Account for all running nodes and for this process, and return the usage by role."""
        groups = list_process_groups()
        measurements = [self.measure_node(role, groups[group_id]) for group_id, role in roles_by_group_id.items()]
        measurements.append(self.measure_node("harness", [os.getpid()]))
        usages = {
            role: RoleUsage(cpu_s=round(self._cpu_s_by_role[role], 2), peak_rss_mb=round(peak_mb, 1))
            for role, peak_mb in self._peak_mb_by_role.items()
        }
        for measurement in measurements:
            for role, usage in measurement.items():
                usages[role].rss_mb = max(usages[role].rss_mb, round(usage.rss_mb, 1))
                usages[role].descriptor_count = max(usages[role].descriptor_count, usage.descriptor_count)
        return usages


def _parse_megabytes(status: str, field_name: str) -> float:
    match = re.search(rf"^{field_name}:\s*(\d+) kB", status, re.MULTILINE)
    return int(match[1]) * 1024 / BYTES_PER_MB if match else 0.0  # A zombie has no memory fields.
