"""Applies and undoes a scenario's timed faults."""

import asyncio
import contextlib
import itertools
import shutil
from collections.abc import Awaitable, Callable, Iterator, Mapping
from pathlib import Path

from padsum.bench import disks
from padsum.bench.layout import format_node_name
from padsum.bench.nodes import Node
from padsum.bench.proxy import Network
from padsum.bench.records import FaultRecord
from padsum.bench.scenario import COORDINATOR_TARGETS, Fault, Link, Scenario
from padsum.bench.seeding import Stream, create_generator
from padsum.bench.shims import get_true_wall_time
from padsum.clock import get_monotonic_time

# Several machines look the leader up this long before a fault. One that asked after another had applied the fault
# would find the next leader, and hit that one too.
LEADER_LOOKUP_AHEAD_S = 3.0


class FaultInjector:
    """`nodes` are those of this machine. Targets are drawn among all nodes, so that several machines agree on them.

    `find_leader` waits until there is a leader, and returns its name. With `has_other_machines`, a fault whose
    leader is not known in time is skipped.
    """

    def __init__(
        self,
        scenario: Scenario,
        nodes: Mapping[str, Node],
        network: Network,
        snapshot_directory: Path,
        find_leader: Callable[[], Awaitable[str]],
        record_fault: Callable[[FaultRecord], None],
        has_other_machines: bool = False,
    ) -> None:
        self._scenario = scenario
        self._nodes = nodes
        self._network = network
        self._snapshot_directory = snapshot_directory
        self._find_leader = find_leader
        self._record_fault = record_fault
        self._lookup_ahead_s = LEADER_LOOKUP_AHEAD_S if has_other_machines else 0.0
        self._started_at = 0.0

    async def run(self, started_at: float) -> None:
        """Inject faults until cancelled. `started_at` is the start of the measured interval, on the monotonic clock."""
        self._started_at = started_at
        try:
            async with asyncio.TaskGroup() as tasks:
                for fault_index, fault in enumerate(self._scenario.faults):
                    tasks.create_task(self._repeat_fault(fault_index, fault, tasks))
        finally:
            shutil.rmtree(self._snapshot_directory, ignore_errors=True)

    async def _sleep_until(self, elapsed_s: float) -> None:
        await asyncio.sleep(max(0.0, self._started_at + elapsed_s - get_monotonic_time()))

    async def _repeat_fault(self, fault_index: int, fault: Fault, tasks: asyncio.TaskGroup) -> None:
        # A harness that starts late, as after a power loss, does not repeat what happened to the earlier processes.
        missed_s = get_monotonic_time() - self._started_at - 1.0
        for repetition in itertools.count() if fault.repeat_every_s else (0,):
            at_s = fault.at_s + repetition * fault.repeat_every_s
            if at_s >= self._scenario.duration_s:
                return
            is_over = fault.duration_s is not None and at_s + fault.duration_s < missed_s
            if not is_over and not (at_s < missed_s and fault.action in ("wipe_disk", "restore_old_disk")):
                await self._sleep_until(at_s - max(fault.age_s or 0.0, self._lookup_ahead_s))
                tasks.create_task(self._run_fault(fault, at_s, (fault_index, repetition)))

    async def _run_fault(self, fault: Fault, at_s: float, stream_indexes: tuple[int, int]) -> None:
        snapshot_directory = self._snapshot_directory / "-".join(map(str, stream_indexes))
        if fault.action == "restore_old_disk":
            await self._sleep_until(at_s - (fault.age_s or 0.0))
            # The target is drawn later, so every candidate needs a copy.
            for node in self._iterate_local_nodes(self._list_candidates(fault)):
                await _copy_data_directory(node, snapshot_directory / node.name)
        leader_name = None
        if self._lookup_ahead_s and fault.target in ("leader", "follower"):
            await self._sleep_until(at_s - self._lookup_ahead_s)
            try:
                async with asyncio.timeout(self._started_at + at_s - get_monotonic_time()):
                    leader_name = await self._find_leader()
            except TimeoutError:
                return
        await self._sleep_until(at_s)
        due_at = get_monotonic_time()
        links = self._draw_links(fault, stream_indexes) if fault.target == "link" else []
        peer_name = await self._draw_peer(fault, stream_indexes)
        names = [] if fault.target == "link" else await self._draw_nodes(fault, stream_indexes, leader_name, peer_name)
        drawing_s = get_monotonic_time() - due_at  # Waiting for a leader must not shorten the fault.
        targets = tuple(names or (f"link-{lower_id}-{higher_id}" for lower_id, higher_id in links))
        if targets:
            self._record_fault(
                FaultRecord(get_true_wall_time(), *stream_indexes, fault.action, targets, fault.duration_s)
            )
        async with contextlib.AsyncExitStack() as undo_stack:
            if fault.action in ("link_rate", "corrupt_key"):
                self._apply_to_links(fault, links or self._list_hospital_links(names), undo_stack)
            elif fault.peer is not None:
                undo_stack.enter_context(self._network.hold_cut(frozenset(names), peer_name or ""))
            else:
                await self._apply_to_nodes(fault, names, snapshot_directory, undo_stack)
            await asyncio.to_thread(shutil.rmtree, snapshot_directory, ignore_errors=True)
            if fault.duration_s is None:
                await asyncio.Future()
            else:
                await self._sleep_until(at_s + drawing_s + fault.duration_s)

    def _apply_to_links(self, fault: Fault, links: list[Link], undo_stack: contextlib.AsyncExitStack) -> None:
        changes = (
            {"corrupt_links": tuple(links)}
            if fault.action == "corrupt_key"
            else {"link_factors": tuple((link, fault.factor) for link in links)}
        )
        for node in self._nodes.values():
            if node.role == "key_server":
                undo_stack.enter_context(node.hold_control(**changes))

    async def _apply_to_nodes(
        self, fault: Fault, names: list[str], snapshot_directory: Path, undo_stack: contextlib.AsyncExitStack
    ) -> None:
        nodes = list(self._iterate_local_nodes(names))
        for node in nodes:
            match fault.action:
                case "kill" | "wipe_disk" | "restore_old_disk":
                    undo_stack.enter_context(node.hold_killed())
                case "pause":
                    undo_stack.enter_context(node.hold_paused())
                case "partition":
                    undo_stack.enter_context(node.hold_partitioned())
                case "slow_training":
                    undo_stack.enter_context(node.hold_control(training_s=fault.training_s))
                case "clock_skew":
                    undo_stack.enter_context(node.hold_control(clock_offset_s=fault.offset_s))
                case "corrupt_upload":
                    undo_stack.enter_context(node.hold_control(corrupt_upload_probability=fault.probability))
                case "corrupt_response":
                    undo_stack.enter_context(node.hold_control(corrupt_response_probability=fault.probability))
                case "disk_full":
                    undo_stack.enter_context(node.hold_disk_full())
                case "slow_disk":
                    undo_stack.enter_context(node.hold_control(fsync_delay_s=fault.fsync_s))
                case "slow_network" if fault.bytes_per_s is not None:
                    undo_stack.enter_context(self._network.hold_bandwidth(node.name, fault.bytes_per_s))
        if fault.action == "partition":
            undo_stack.enter_context(self._network.hold_partition(frozenset(names)))
        if fault.action in ("wipe_disk", "restore_old_disk"):
            for node in nodes:
                snapshot = snapshot_directory / node.name if fault.action == "restore_old_disk" else None
                await asyncio.to_thread(disks.replace_directory, node.data_directory, snapshot)

    def _iterate_local_nodes(self, names: list[str]) -> Iterator[Node]:
        return (self._nodes[name] for name in names if name in self._nodes)

    def _list_candidates(self, fault: Fault) -> list[str]:
        role = "coordinator" if fault.target in COORDINATOR_TARGETS else fault.target
        node_ids = fault.get_node_ids() or range(self._scenario.count_targets(role))
        return [format_node_name(role, node_id) for node_id in node_ids]

    async def _draw_peer(self, fault: Fault, stream_indexes: tuple[int, int]) -> str | None:
        if fault.peer is None:
            return None
        names = await self._draw_nodes(Fault(target=fault.peer), stream_indexes, None, None, Stream.FAULT_PEERS)
        return next(iter(names), None)

    async def _draw_nodes(
        self,
        fault: Fault,
        stream_indexes: tuple[int, int],
        leader_name: str | None,
        peer_name: str | None,
        stream: Stream = Stream.FAULT_TARGETS,
    ) -> list[str]:
        names = [name for name in self._list_candidates(fault) if name != peer_name]
        if fault.indexes is not None:
            return names
        generator = create_generator(self._scenario.seed, stream, *stream_indexes)
        names = [names[index] for index in generator.permutation(len(names))]
        if fault.target in ("leader", "follower"):
            leader_name = leader_name or await self._find_leader()
            names = [name for name in names if (name == leader_name) == (fault.target == "leader")]
        names = [name for name in names if name not in self._nodes or not self._nodes[name].is_down]
        return names[: fault.count or 1]

    def _draw_links(self, fault: Fault, stream_indexes: tuple[int, int]) -> list[Link]:
        if fault.indexes is not None:
            return fault.get_links()
        links = self._scenario.list_links()
        generator = create_generator(self._scenario.seed, Stream.FAULT_TARGETS, *stream_indexes)
        return [links[index] for index in sorted(generator.choice(len(links), fault.count or 1, replace=False))]

    def _list_hospital_links(self, names: list[str]) -> list[Link]:
        hospital_ids = range(self._scenario.federation.hospitals)
        target_ids = {hospital_id for hospital_id in hospital_ids if format_node_name("hospital", hospital_id) in names}
        return [link for link in self._scenario.list_links() if not target_ids.isdisjoint(link)]


async def _copy_data_directory(node: Node, copy: Path) -> None:
    changed_since = await asyncio.to_thread(disks.update_copy, node.data_directory, copy)
    with node.hold_paused():
        await asyncio.to_thread(disks.update_copy, node.data_directory, copy, changed_since)
