"""Disruptions of the coordinators' disks: old, empty, unreadable and restored ones."""

import asyncio
import contextlib
import shutil

from padsum.bench import disks
from padsum.clock import get_monotonic_time
from tests.traffic.commands import MEAN_COMMAND_GAP_S, MEAN_DISRUPTION_GAP_S
from tests.traffic.recording import read_disk
from tests.traffic.tap import READ_ERROR_SUFFIX, TAP_DIRECTORY_NAME

# After a restore, a cluster without a leader for this long needs `padsum recover`.
RESTORE_TIMEOUT_S = 25.0
MAX_RECOVERY_COUNT = 3


class DiskSteps:
    def __init__(self, operator, generator, jobs):
        self._operator, self._harness, self._generator, self._jobs = operator, operator.harness, generator, jobs
        self.read_error_names = set()

    @property
    def _coordinators(self):
        return self._harness.list_nodes("coordinator")

    def _draw_minority(self):
        return self._generator.sample(self._coordinators, len(self._coordinators) // 2)

    async def restart_coordinators(self):
        with self._harness.hold_killed(self._coordinators, "restart"):
            pass

    async def wipe_disk(self):
        if await self._operator.wait_for_replicas():
            with self._harness.hold_killed(nodes := self._draw_minority(), "empty disk at"):
                for node in nodes:
                    disks.replace_directory(node.data_directory, None)

    @contextlib.contextmanager
    def copy_disks(self, nodes):
        copies = {node: self._harness.layout.directory / f"old-{node.name}" for node in nodes}
        for node, copy in copies.items():
            with node.hold_paused():
                shutil.copytree(node.data_directory, copy, ignore=shutil.ignore_patterns("etcd"))
        yield copies
        for copy in copies.values():
            shutil.rmtree(copy)

    async def restore_old_disk(self):
        with self.copy_disks(self._draw_minority()) as copies:
            await asyncio.sleep(MEAN_DISRUPTION_GAP_S)
            await self.restore_copies(copies)

    async def restore_copies(self, copies):
        if await self._operator.wait_for_replicas():
            with self._harness.hold_killed(copies, "old disk at"):
                for node, copy in copies.items():
                    disks.replace_directory(node.data_directory, copy)

    async def restore_old_disks(self):
        """A majority or all return to a snapshot. The backup may then be ahead of them, so a new one begins."""

        async def restore_disk(node):
            disks.replace_directory(node.data_directory, copies[node])

        count = self._generator.choice((len(self._coordinators) // 2 + 1, len(self._coordinators)))
        if await self._operator.wait_for_replicas():
            with self.copy_disks(self._generator.sample(self._coordinators, count)) as copies:
                await asyncio.sleep(MEAN_DISRUPTION_GAP_S)
                await self._lose_disks(copies, restore_disk, "old disks", needs_new_backup=True)

    async def fail_reads(self):
        """One coordinator and two hospitals cannot read, while a backup needs that. One of them restarts."""
        nodes = [
            self._generator.choice(self._coordinators),
            *self._generator.sample(self._harness.list_nodes("hospital"), 2),
        ]
        tap_directory = self._harness.layout.directory / TAP_DIRECTORY_NAME
        flag_paths = [tap_directory / f"{node.name}{READ_ERROR_SUFFIX}" for node in nodes]
        self.read_error_names |= {node.name for node in nodes}
        self._harness.show_event(f"disruption: read errors at {', '.join(node.name for node in nodes)}")
        for path in flag_paths:
            path.touch()
        await self._operator.back_up_and_prune()
        await self._operator.read_current_models()
        with self._harness.hold_killed([self._generator.choice(nodes)], "restart"):
            pass
        await asyncio.sleep(MEAN_DISRUPTION_GAP_S / 2)
        for path in flag_paths:
            path.unlink()

    async def restore_majority(self):
        intact_nodes = self._draw_minority()
        await self._restore_backup([node for node in self._coordinators if node not in intact_nodes])

    async def restore_all(self):
        await self._restore_backup(self._coordinators)

    async def _restore_backup(self, nodes):
        async def restore_disk(node):
            disks.replace_directory(node.data_directory, None)
            arguments = {"directory": self._operator.federation_directory / node.name, "is_required": True}
            await self._operator.run_command("restore", self._operator.backup_directory, **arguments)

        if await self._operator.wait_for_replicas() and await self._operator.back_up():
            await asyncio.sleep(MEAN_COMMAND_GAP_S)
            await self._lose_disks(nodes, restore_disk, "backup")

    async def _lose_disks(self, nodes, restore_disk, description, needs_new_backup=False):
        """Stop all coordinators, replace the disks of `nodes`, and follow docs/operations.md."""
        operator = self._operator
        async with operator.backup_lock:
            started_at = get_monotonic_time()
            with self._harness.hold_killed(
                self._coordinators, f"{description} at {[node.name for node in nodes]}; restart"
            ):
                for node in nodes:
                    await restore_disk(node)
                kept_index = max(read_disk(node.data_directory / "replica").commit_index for node in self._coordinators)
            operator.record_operation("lose disks", started_at, number=kept_index)
            if needs_new_backup and operator.backup_directory.exists():
                operator.backup_directory.rename(f"{operator.backup_directory}-{started_at:.0f}")
            for _ in range(MAX_RECOVERY_COUNT):
                if await operator.wait_for_replicas(timeout_s=RESTORE_TIMEOUT_S, is_required=False):
                    break
                await operator.run_command("recover", "--yes")
        await self._operator.read_current_models()
        await self._jobs.continue_jobs()
