"""Runs the nodes of one machine through a scenario: start-up, the measured interval and its faults."""

import asyncio
import contextlib
import os
import socket
import sys
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import Any

import msgspec

from padsum.bench import records
from padsum.bench.control import MAX_NOTICE_BYTES, NodeControl, Notice, bind_notice_socket, write_control
from padsum.bench.disks import measure_directory
from padsum.bench.dropouts import RoundDropout
from padsum.bench.faults import FaultInjector
from padsum.bench.job_driver import JobDriver, have_jobs_ended
from padsum.bench.layout import RunLayout, format_node_name, parse_role
from padsum.bench.monitor import fetch_first_model, fetch_snapshot
from padsum.bench.nodes import Node
from padsum.bench.provision import build_job_specs
from padsum.bench.proxy import Network
from padsum.bench.resources import BYTES_PER_MB, ResourceMeter, list_process_groups
from padsum.bench.scenario import Scenario
from padsum.bench.shims import get_true_wall_time
from padsum.bench.sockets import has_socket_diagnostics
from padsum.bench.synthetic import draw_bandwidths
from padsum.clock import get_monotonic_time
from padsum.config.federation import Federation
from padsum.errors import PadsumError
from padsum.launcher.cluster import LOG_DIRECTORY_NAME, LocalCluster
from padsum.launcher.supervisor import RESTART_DELAY_S
from padsum.operations.client import OperatorClient
from padsum.tasks import unwrap_task_errors

STARTUP_TIMEOUT_S = 120.0  # Without any further node becoming ready.
PROBLEM_TIMEOUT_S = 20.0  # The same, while a hospital says why it cannot contribute.
POLL_INTERVAL_S = 0.25
MIN_SAMPLE_INTERVAL_S = 2.0
MAX_SAMPLE_COUNT = 300


class Harness:
    """The caller closes `cluster`."""

    def __init__(self, layout: RunLayout, show_progress: Callable[[str], None]) -> None:
        self._layout = layout
        self._show_progress = show_progress
        self._meter = ResourceMeter()
        self._data_mb_by_role: dict[str, float] = {}  # The latest measurement, which the final sample repeats.
        self._nodes: dict[str, Node] = {}
        self._network = Network(self._list_pids, can_cut=has_socket_diagnostics())
        self._file_stem = ""
        self._notice_path = layout.control_directory
        self._started_at = 0.0
        self._scenario = Scenario()
        self._tasks = asyncio.TaskGroup()
        self._running_tasks: set[asyncio.Task[None]] = set()
        self.cluster = LocalCluster(
            layout.cluster_directory,
            build_command=lambda role, bundle: (
                [sys.executable, "-P", "-m", "padsum.bench.entry", str(self._notice_path), str(bundle)]
            ),
        )

    async def add_proxies(self, federation: Federation) -> None:
        """Put a proxy on every advertised address that differs from its listen address."""
        scenario = self._layout.read_scenario()
        if not self._network.can_cut and (scenario.network.limits_bandwidth or scenario.get_proxied_targets()):
            raise PadsumError(
                'action="partition" and bandwidth limits need a kernel with TCP socket diagnostics (CONFIG_INET_DIAG)'
            )
        for hospital_id in range(scenario.federation.hospitals):
            self._network.limit_bandwidth(
                format_node_name("hospital", hospital_id), *draw_bandwidths(scenario, hospital_id)
            )
        server_rate = scenario.network.coordinator_bytes_per_s
        round_trip_s = scenario.network.round_trip_ms / 1000
        routes = [
            (format_node_name("key_server", node_id), spec.address, spec.listen_address, 0.0)
            for node_id, spec in enumerate(federation.key_servers)
        ]
        for node_id, spec in enumerate(federation.coordinators):
            name = format_node_name("coordinator", node_id)
            self._network.limit_bandwidth(name, server_rate, server_rate)
            routes.append((name, spec.address, spec.listen_address, round_trip_s))
            routes.append((name, spec.etcd_peer_address, spec.etcd_peer_listen_address, round_trip_s))
        for node_id, aggregator in enumerate(federation.aggregators):
            name = format_node_name("aggregator", node_id)
            self._network.limit_bandwidth(name, server_rate, server_rate)
            routes.append((name, aggregator.address, aggregator.listen_address, round_trip_s))
        for name, advertised, listen, delay_s in routes:
            if advertised is not None and listen is not None and advertised != listen:
                await self._network.add_proxy(
                    name, (advertised.host, advertised.port), (listen.host, listen.port), delay_s
                )

    async def run(self, node_names: Sequence[str], start_time: float | None = None) -> None:
        """Run `node_names` until the measured interval ends.

        The interval starts at the Unix time `start_time`, which may be past, or else when all nodes are ready.
        """
        layout = self._layout
        self._scenario = layout.read_scenario()
        self._file_stem = f"{node_names[0]}-{int(get_true_wall_time() * 1000)}"
        self._notice_path = layout.control_directory / f"{self._file_stem}.socket"
        for directory in (layout.control_directory, layout.history_directory, layout.samples_directory):
            directory.mkdir(mode=0o700, exist_ok=True)
        loop = asyncio.get_running_loop()
        with bind_notice_socket(self._notice_path) as notice_socket:
            try:
                with unwrap_task_errors():
                    async with OperatorClient(self.cluster.load_operator_config()) as client, self._tasks:
                        loop.add_reader(notice_socket, self._handle_notices, notice_socket)
                        try:
                            await self._run_interval(node_names, start_time, client)
                        finally:
                            loop.remove_reader(notice_socket)
                            for node in self._nodes.values():
                                node.is_retired = True
                            for task in self._running_tasks:
                                task.cancel()
            finally:
                # No round may continue while the processes are stopped one by one.
                for node in self._nodes.values():
                    node.process.pause()
                for node in self._nodes.values():
                    node.process.kill()
                self._network.close()
                self._notice_path.unlink()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._tasks.create_task(coroutine)
        self._running_tasks.add(task)
        task.add_done_callback(self._running_tasks.discard)

    def _record_sample(self, sample: records.Sample) -> None:
        records.append_record(self._layout.samples_directory / f"{self._file_stem}.jsonl", sample)

    async def _run_interval(self, node_names: Sequence[str], start_time: float | None, client: OperatorClient) -> None:
        job_specs = build_job_specs(self._scenario, self._layout) if self._is_operator(node_names) else {}
        launched_at = get_monotonic_time()
        # Only here is the wall clock read for scheduling, so that a later change of it moves nothing.
        wall_offset_s = get_true_wall_time() - launched_at
        self._start_nodes(node_names, is_started=start_time is not None and start_time <= get_true_wall_time())
        if start_time is None:
            await self._wait_until_ready(client)
        else:
            self._start_task(self._restart_crashed_nodes())
            await asyncio.sleep(max(0.0, start_time - wall_offset_s - get_monotonic_time()))
        self._meter.measure_nodes(self._get_roles_by_group_id())
        self._meter.reset_cpu()
        self._started_at = get_monotonic_time() if start_time is None else start_time - wall_offset_s
        for node in self._nodes.values():
            if node.role == "key_server":
                node.change_control({"is_started": True})
        self._record_sample(
            records.IntervalStarted(
                self._started_at + wall_offset_s,
                startup_s=max(0.0, self._started_at - launched_at),
                unready_names=tuple(name for name, node in self._nodes.items() if not node.is_ready),
                cpu_count=len(os.sched_getaffinity(0)),
            )
        )
        if start_time is None:
            self._start_task(self._restart_crashed_nodes())
        self._start_task(self._create_injector(client, has_other_machines=start_time is not None).run(self._started_at))
        self._start_task(self._sample_resources())
        driver = JobDriver(client, self._started_at, start_time is not None, self._record_sample, self._show_event)
        for job, spec in job_specs.items():
            self._start_task(driver.run_job(job, spec))
        is_job_finished = False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._started_at + self._scenario.duration_s - get_monotonic_time()):
                await self._sample_status(client)
                is_job_finished = True
        ended_at = min(get_monotonic_time(), self._started_at + self._scenario.duration_s)
        self._record_sample(records.IntervalEnded(ended_at + wall_offset_s, is_job_finished))
        self._record_resources()
        if is_job_finished and start_time is not None:
            # The other machines learn from the leader that the job has finished, so it must outlast their next sample.
            await asyncio.sleep(2 * self._get_sample_interval_s())
        if self._scenario.training.data is not None and self._is_operator(node_names):
            try:
                self._layout.model_path.write_bytes(await fetch_first_model(client, self._scenario))
            except PadsumError as error:
                self._show_progress(f"The report will lack test_auc, because the final model is unavailable: {error}")

    @staticmethod
    def _is_operator(node_names: Iterable[str]) -> bool:
        """Of several machines, the one with coordinator 0 starts the jobs and keeps the snapshots."""
        return format_node_name("coordinator", 0) in node_names

    def _show_event(self, text: str) -> None:
        self._show_progress(f"{self._get_elapsed_s():6.1f} s  {text}")

    def _start_nodes(self, node_names: Sequence[str], is_started: bool) -> None:
        control = NodeControl(is_started=is_started)
        for name in node_names:
            write_control(self._layout.get_control_path(name), control)
        self.cluster.start(node_names)
        for name in node_names:
            data_directory = self._layout.get_data_directory(name).resolve()
            control_path = self._layout.get_control_path(name)
            self._nodes[name] = Node(
                parse_role(name), self.cluster.nodes[name], data_directory, control_path, self._meter
            )

    def _create_injector(self, client: OperatorClient, has_other_machines: bool) -> FaultInjector:
        fault_path = self._layout.history_directory / f"faults-{self._file_stem}.jsonl"

        def record_fault(fault: records.FaultRecord) -> None:
            records.append_record(fault_path, fault)
            targets = ", ".join(fault.targets) if len(fault.targets) <= 5 else f"{len(fault.targets)} targets"
            self._show_event(f"fault: {fault.action} {targets}")

        async def find_leader() -> str:
            while True:
                name = (await fetch_snapshot(client)).leader_name
                if name is not None and (name not in self._nodes or not self._nodes[name].is_down):
                    return name
                await asyncio.sleep(POLL_INTERVAL_S)

        snapshot_directory = self._layout.get_snapshot_directory(self._file_stem)
        return FaultInjector(
            self._scenario,
            self._nodes,
            self._network,
            snapshot_directory,
            find_leader,
            record_fault,
            has_other_machines,
        )

    def _get_elapsed_s(self) -> float:
        return get_monotonic_time() - self._started_at

    async def _wait_until_ready(self, client: OperatorClient) -> None:
        """Wait until the key servers listen, every hospital has reported ready, and the replicas are current."""
        unready_names: list[str] = []
        changed_at = get_monotonic_time()
        while True:
            self.cluster.check_nodes()
            names = [name for name, node in self._nodes.items() if not node.is_ready]
            if names != unready_names:
                unready_names, changed_at = names, get_monotonic_time()
            snapshot = await fetch_snapshot(client)
            if not unready_names and snapshot.are_replicas_ready:
                return
            problems = snapshot.fields.get("hospital_problems", {})
            timeout_s = PROBLEM_TIMEOUT_S if problems else STARTUP_TIMEOUT_S
            if get_monotonic_time() - changed_at > timeout_s:
                cause = next(iter(problems.values()), snapshot.summary)
                raise PadsumError(
                    f"start-up made no progress for {timeout_s:g} s: {cause}; "
                    f"not ready: {', '.join(unready_names[:5]) or 'the replicas'}; "
                    f"see {self.cluster.directory / LOG_DIRECTORY_NAME}"
                )
            await asyncio.sleep(POLL_INTERVAL_S)

    def _handle_notices(self, notice_socket: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                notice = msgspec.json.decode(notice_socket.recv(MAX_NOTICE_BYTES), type=Notice)
                node = self._nodes[notice.node_name]
                if notice.dropout is None:
                    node.is_ready = True
                elif notice.dropout.action != "disconnect":
                    self._start_task(_apply_dropout(node, notice.dropout))

    async def _restart_crashed_nodes(self) -> None:
        """Restart a process that ends by itself, as its service manager would, and put that in the report."""

        async def restart_node(node: Node) -> None:
            with node.hold_killed():
                await asyncio.sleep(RESTART_DELAY_S)

        while True:
            for node in self._nodes.values():
                if node.has_crashed:
                    process = node.process
                    self._record_sample(
                        records.NodeCrashed(get_true_wall_time(), node.name, process.exit_code, process.read_log_tail())
                    )
                    self._show_progress(f"{node.name} exited with code {process.exit_code}; see {process.log_path}")
                    self._start_task(restart_node(node))
            await asyncio.sleep(POLL_INTERVAL_S)

    def _get_sample_interval_s(self) -> float:
        return max(MIN_SAMPLE_INTERVAL_S, min(self._scenario.duration_s / MAX_SAMPLE_COUNT, 10.0))

    def _list_pids(self, node_names: Iterable[str]) -> dict[str, list[int]]:
        groups = list_process_groups()
        return {name: groups[pid] for name in node_names if (pid := self._nodes[name].process.pid) is not None}

    def _get_roles_by_group_id(self) -> dict[int, str]:
        return {node.process.pid: node.role for node in self._nodes.values() if node.process.pid is not None}

    async def _sample_resources(self) -> None:
        nodes_by_role = {node.role: node for node in reversed(self._nodes.values())}
        while True:
            # A sample of 400 hospitals takes about 0.1 s, so the interval grows with the node count.
            await asyncio.sleep(max(self._get_sample_interval_s(), len(self._nodes) / 20))
            data_mb_by_role = {
                role: await asyncio.to_thread(measure_directory, node.data_directory) / BYTES_PER_MB
                for role, node in nodes_by_role.items()
            }
            if coordinator := nodes_by_role.get("coordinator"):
                etcd_mb = await asyncio.to_thread(measure_directory, coordinator.data_directory / "etcd") / BYTES_PER_MB
                data_mb_by_role |= {"etcd": etcd_mb, "coordinator": data_mb_by_role["coordinator"] - etcd_mb}
            self._data_mb_by_role = data_mb_by_role
            self._record_resources()

    def _record_resources(self) -> None:
        roles = self._meter.measure_nodes(self._get_roles_by_group_id())
        for role in roles.keys() & self._data_mb_by_role.keys():
            roles[role].data_mb = round(self._data_mb_by_role[role], 1)
        self._record_sample(records.ResourceSample(get_true_wall_time(), roles))

    async def _sample_status(self, client: OperatorClient) -> None:
        """Return only if the jobs finish."""
        shown_at_s, saved_round_count = 0.0, None
        job_count = sum(group.count for group in self._scenario.jobs)
        while True:
            await asyncio.sleep(self._get_sample_interval_s())
            snapshot = await fetch_snapshot(client)
            if self._is_operator(self._nodes):
                self._record_sample(records.StatusSample(get_true_wall_time(), snapshot.fields))
            if self._get_elapsed_s() - shown_at_s >= 10:
                shown_at_s = self._get_elapsed_s()
                self._show_event(snapshot.summary)
            if not job_count and snapshot.is_job_finished:
                return
            previous_count, saved_round_count = saved_round_count, snapshot.fields.get("saved_round_count")
            is_idle = snapshot.leader_name is not None and saved_round_count == previous_count
            if job_count and is_idle and await have_jobs_ended(client, job_count):
                return


async def _apply_dropout(node: Node, dropout: RoundDropout) -> None:
    with node.hold_killed() if dropout.action == "kill" else node.hold_paused():
        await asyncio.sleep(dropout.duration_s)
