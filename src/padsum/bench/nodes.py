"""The harness's handle on each node. Faults may overlap: a node runs again only when the last one is undone."""

import asyncio
import contextlib
import resource
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
from msgspec.structs import replace

from padsum.bench.control import CONTROL_SIGNAL, NodeControl, write_control
from padsum.bench.resources import ResourceMeter, list_process_groups
from padsum.launcher.process import NodeProcess

ETCD_POLL_INTERVAL_S = 0.1


class Node:
    def __init__(
        self, role: str, process: NodeProcess, data_directory: Path, control_path: Path, meter: ResourceMeter
    ) -> None:
        self.role = role
        self.name = process.name
        self.process = process
        self.data_directory = data_directory
        self.is_ready = role in ("coordinator", "aggregator")  # The others send a Notice.
        self.is_retired = False  # Set when the run ends, so that undoing a fault starts no process.
        self._control_path = control_path
        self._control_changes: list[dict[str, Any]] = []
        self._meter = meter
        self._kill_count = 0
        self._pause_count = 0
        self._partition_count = 0

    @property
    def is_down(self) -> bool:
        return bool(self._kill_count or self._pause_count or self._partition_count)

    @property
    def has_crashed(self) -> bool:
        """Whether the process has ended although no fault killed it."""
        return not self._kill_count and not self.is_retired and not self.process.is_running

    def get_pids(self) -> list[int]:
        return [] if self.process.pid is None else list_process_groups()[self.process.pid]

    @contextlib.contextmanager
    def hold_killed(self) -> Iterator[None]:
        self._kill_count += 1
        try:
            self.process.pause()  # The measurement below must not delay the fault.
            self._meter.measure_node(self.role, self.get_pids())
            self.process.kill()
            yield
        finally:
            self._kill_count -= 1
            if not self._kill_count and not self.is_retired:
                self.process.start()
                if self._pause_count:
                    self.process.pause()

    @contextlib.contextmanager
    def hold_paused(self) -> Iterator[None]:
        self._pause_count += 1
        try:
            self.process.pause()
            yield
        finally:
            self._pause_count -= 1
            if not self._pause_count:
                self.process.resume()

    @contextlib.contextmanager
    def hold_partitioned(self) -> Iterator[None]:
        """Count the node as down. The Network cuts its connections."""
        self._partition_count += 1
        try:
            yield
        finally:
            self._partition_count -= 1

    @contextlib.contextmanager
    def hold_disk_full(self) -> Iterator[None]:
        etcd_task = asyncio.create_task(self._fail_etcd_writes()) if self.role == "coordinator" else None
        try:
            with self.hold_control(is_disk_full=True):
                yield
        finally:
            if etcd_task is not None:
                etcd_task.cancel()

    @contextlib.contextmanager
    def hold_control(self, **changes: Any) -> Iterator[None]:
        """Change fields of the node's NodeControl. Tuples are joined; for other values the latest change wins."""
        self.change_control(changes)
        try:
            yield
        finally:
            self._control_changes = [other for other in self._control_changes if other is not changes]
            if not self.is_retired:
                self._publish_control()

    def change_control(self, changes: dict[str, Any]) -> None:
        self._control_changes.append(changes)
        self._publish_control()

    async def _fail_etcd_writes(self) -> None:
        """Until cancelled, make every file write of the node's etcd member fail, also after the member restarts."""
        try:
            while True:
                self._set_etcd_file_limit(0)
                await asyncio.sleep(ETCD_POLL_INTERVAL_S)
        finally:
            self._set_etcd_file_limit(resource.getrlimit(resource.RLIMIT_FSIZE)[0])

    def _set_etcd_file_limit(self, limit_bytes: int) -> None:
        for pid in self.get_pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if process.name() == "etcd":
                    process.rlimit(resource.RLIMIT_FSIZE, (limit_bytes, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))

    def _publish_control(self) -> None:
        control = NodeControl()
        for changes in self._control_changes:
            for name, value in changes.items():
                combined_value = getattr(control, name) + value if isinstance(value, tuple) else value
                control = replace(control, **{name: combined_value})
        write_control(self._control_path, control)
        self.process.send_signal(CONTROL_SIGNAL)
