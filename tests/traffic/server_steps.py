"""Changes of the servers, as docs/operations.md describes them."""

import asyncio
import contextlib
import itertools
from typing import NamedTuple

from padsum.bench import disks
from padsum.bench.monitor import fetch_snapshot
from padsum.bench.shims import get_true_wall_time
from tests.traffic.cluster import get_node_id
from tests.traffic.commands import LIVENESS_TIMEOUT_S, MEAN_COMMAND_GAP_S

MIN_COORDINATOR_COUNT, MAX_COORDINATOR_COUNT = 3, 5
MAX_KEY_SERVER_COUNT = 3


class RestartRequest(NamedTuple):
    started_at: float
    ended_at: float
    exited_names: set[str]


class ServerSteps:
    def __init__(self, operator, generator, disk_steps):
        self._operator, self._harness, self._generator = operator, operator.harness, generator
        self._disks = disk_steps
        self._machine_numbers = itertools.count(1)
        # The coordinators that have been asked to leave, and so may exit.
        self.retired_names = set()
        self.restart_requests = []

    def _create_machine_directory(self):
        return self._harness.layout.directory / f"former-{next(self._machine_numbers)}"

    async def change_leader(self):
        if (name := self._generator.choice(("handover", "restart"))) == "handover":
            await self._operator.run_command(name)
            return
        started_at = get_true_wall_time()
        result = await self._operator.run_command(name)
        # A command that fails may leave a coordinator that is still handing over.
        ended_at = get_true_wall_time() + (LIVENESS_TIMEOUT_S if result.returncode else 0)
        self.restart_requests.append(RestartRequest(started_at, ended_at, set()))

    def consume_restart_request(self, crash):
        """Return whether a `padsum restart` explains `crash`. Each command explains one exit of each coordinator."""
        for request in self.restart_requests:
            is_during_request = request.started_at <= crash.wall_time <= request.ended_at
            if is_during_request and crash.node_name not in request.exited_names:
                request.exited_names.add(crash.node_name)
                return True
        return False

    async def resize_coordinators(self):
        if await self._operator.wait_for_replicas():
            is_growth = len(self._harness.list_nodes("coordinator")) == MIN_COORDINATOR_COUNT
            await (self._add_coordinators() if is_growth else self._retire_coordinators())

    async def _add_coordinators(self):
        """Five tolerate two disks from before the change."""
        with self._disks.copy_disks(self._generator.sample(self._harness.list_nodes("coordinator"), 2)) as copies:
            await self._operator.repeat_command("resize-coordinators", MAX_COORDINATOR_COUNT)
            await self._harness.start_added_nodes("coordinator")
            await asyncio.gather(self._disrupt_resizing(), self._wait_for_count(MAX_COORDINATOR_COUNT))
            if self._generator.random() < 0.5:
                await self._disks.restore_copies(copies)
                if self._generator.random() < 0.5:
                    await self._disks.restart_coordinators()

    async def _retire_coordinators(self):
        nodes = self._harness.list_nodes("coordinator")[MIN_COORDINATOR_COUNT:]
        self.retired_names |= {node.name for node in nodes}
        command = self._operator.repeat_command("resize-coordinators", MIN_COORDINATOR_COUNT)
        await asyncio.gather(self._disrupt_resizing(), command)
        await self._wait_for_count(MIN_COORDINATOR_COUNT)
        directory = self._create_machine_directory()
        for node in nodes:
            self._harness.remove_node(node, directory)

    async def _disrupt_resizing(self):
        """Meanwhile the federation tolerates the faults of three."""
        await asyncio.sleep(self._generator.uniform(0, MEAN_COMMAND_GAP_S))
        if (choice := self._generator.randrange(3)) == 0:
            await self._disks.restart_coordinators()
        elif choice == 1:
            node = self._generator.choice(self._harness.list_nodes("coordinator"))
            with self._harness.hold_killed([node], "empty disk at"):
                disks.replace_directory(node.data_directory, None)

    async def _wait_for_count(self, count):
        async def has_count():
            snapshot = await fetch_snapshot(self._operator.client)
            return snapshot.are_replicas_ready and list(snapshot.fields["replication"]["replica_counts"]) == [count]

        await self._operator.wait_until(has_count, f"{count} coordinators vote")

    async def move_coordinator(self):
        if await self._operator.wait_for_replicas():
            await self._move_server("coordinator", self._operator.wait_for_replicas)

    async def change_key_servers(self):
        """With shared capacity, there can be only one."""
        supply, nodes = self._harness.layout.read_scenario().key, self._harness.list_nodes("key_server")
        if supply.site_bytes_per_s or len(nodes) == MAX_KEY_SERVER_COUNT or self._generator.random() < 0.25:
            await self._move_server("key_server", lambda: asyncio.sleep(MEAN_COMMAND_GAP_S))
        else:
            await self._operator.change_roster("member add", "--key-server")
            await self._harness.start_added_nodes("key_server")

    async def _move_server(self, role, wait_until_ready):
        """The former machine runs from a copy of the bundle, with the disk, beside the new one until it exits."""
        harness = self._harness
        node = self._generator.choice(harness.list_nodes(role))
        with contextlib.ExitStack() as stack:
            with harness.hold_killed([node], "new machine for"):
                former = harness.start_former_machine(node, self._create_machine_directory())
                stack.callback(former.kill)
                await wait_until_ready()
                address = harness.cluster.port_allocator.allocate_address()
                await self._operator.repeat_command(f"move-{role.replace('_', '-')}", get_node_id(node), address)
                await harness.add_server_proxies(node.name)

            async def has_exited():
                return not former.is_running

            await self._operator.wait_until(has_exited, f"the former {node.name} exits")
