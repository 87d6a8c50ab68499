"""The benchmark's harness with tapped nodes, under a script in place of its status samples."""

import contextlib
import os
import shutil
import sys
from pathlib import Path

import uvloop
from msgspec.structs import replace

from padsum.bench.harness import Harness
from padsum.bench.layout import RunLayout, parse_role
from padsum.bench.provision import provision_local_run
from padsum.bench.records import NodeCrashed
from padsum.bench.scenario import COORDINATOR_TARGETS
from padsum.config.nodes import CONFIG_FILE_NAME, NodeConfig, encode_node_config, load_node_config
from padsum.launcher.cluster import LocalCluster, list_daemon_names
from padsum.launcher.daemon import raise_open_file_limit
from padsum.operations.site_resources import add_dataset
from tests.support.cluster import write_dataset

# The script ends the run. This only bounds one that hangs.
MAX_SETTLING_S = 1800
MAX_ADDED_HOSPITAL_COUNT = 4
# Every site has this data set, for the studies.
DATASET_NAME = "study"


def get_node_id(node):
    return int(node.name.rpartition("-")[2])


class TappedHarness(Harness):
    def __init__(self, layout, run_script, show_progress):
        super().__init__(layout, show_progress)
        self.cluster.close()
        self.cluster = LocalCluster(
            layout.cluster_directory,
            build_command=lambda _, bundle: (
                [sys.executable, "-P", "-m", "tests.traffic.tap", str(self._notice_path), str(bundle)]
            ),
            environment={"PYTHONPATH": os.pathsep.join([str(Path(__file__).parents[2]), *sys.path])},
        )
        self.layout, self.nodes, self.show_event = layout, self._nodes, self._show_event
        self.crashes = []
        self._run_script = run_script

    @property
    def started_at(self):
        return self._started_at

    def list_nodes(self, role):
        return sorted(
            (node for node in self.nodes.values() if node.role == role and not node.is_retired), key=get_node_id
        )

    @contextlib.contextmanager
    def hold_killed(self, nodes, description):
        self.show_event(f"disruption: {description} {', '.join(node.name for node in nodes)}")
        with contextlib.ExitStack() as stack:
            for node in nodes:
                node.process.pause()
            for node in nodes:
                stack.enter_context(node.hold_killed())
            yield

    async def start_added_nodes(self, role):
        for name in list_daemon_names(self.layout.cluster_directory):
            if parse_role(name) == role and name not in self.nodes:
                if role != "hospital":
                    await self.add_server_proxies(name)
                self._start_nodes([name], is_started=True)

    async def add_server_proxies(self, name):
        """Let a new machine listen on other ports, so that partitions and round trips apply to its addresses too."""
        config = load_node_config(self.layout.cluster_directory / name, NodeConfig)
        round_trip_s = self._scenario.network.round_trip_ms / 1000 * (config.role == "coordinator")

        async def add_proxy(address):
            target = self.cluster.port_allocator.allocate_address()
            await self._network.add_proxy(name, (address.host, address.port), (target.host, target.port), round_trip_s)
            return target

        config = replace(config, listen_address=await add_proxy(config.listen_address))
        if config.role == "coordinator":
            etcd = replace(config.etcd, peer_listen_address=await add_proxy(config.etcd.peer_listen_address))
            config = replace(config, etcd=etcd)
        (config.bundle_directory / CONFIG_FILE_NAME).write_bytes(encode_node_config(config))

    def start_former_machine(self, node, directory):
        """Move the disk of the killed `node` into a copy of its bundle, and start that, outside all faults."""
        bundle_directory = directory / node.name
        shutil.copytree(node.data_directory.parent, bundle_directory, ignore=shutil.ignore_patterns("data"))
        if node.data_directory.exists():
            node.data_directory.rename(bundle_directory / "data")
        command = [*node.process.command[:-1], str(bundle_directory)]
        process = self.cluster._manager.create_process(node.name, command, directory / "log", node.process.environment)
        process.start()
        return process

    def remove_node(self, node, directory):
        node.is_retired = True
        node.process.kill()
        del self.nodes[node.name], self.cluster.nodes[node.name]
        directory.mkdir(exist_ok=True)
        node.data_directory.parent.rename(directory / node.name)

    def _start_nodes(self, node_names, is_started):
        for name in node_names:
            if parse_role(name) == "hospital":
                write_dataset(directory := self.layout.cluster_directory / name / DATASET_NAME)
                add_dataset(load_node_config(directory.parent, NodeConfig), DATASET_NAME, directory)
        super()._start_nodes(node_names, is_started)

    def _create_injector(self, client, has_other_machines):
        """Faults draw their targets among the current members."""
        injector = super()._create_injector(client, has_other_machines)
        injector._list_candidates = lambda fault: [
            node.name
            for node in self.list_nodes("coordinator" if fault.target in COORDINATOR_TARGETS else fault.target)
            if fault.indexes is None or get_node_id(node) in fault.indexes
        ]
        return injector

    def _list_pids(self, node_names):
        """A partition may outlast a coordinator."""
        return super()._list_pids(name for name in node_names if name in self.nodes)

    def _record_sample(self, sample):
        super()._record_sample(sample)
        if isinstance(sample, NodeCrashed):
            self.crashes.append(sample)

    async def _sample_status(self, client):
        await self._run_script(self, client)


def run_cluster(scenario, directory, run_script, show_progress=lambda _: None):
    """Run `scenario` until `await run_script(harness, client)` returns."""
    raise_open_file_limit()
    layout = RunLayout(directory.resolve())
    harness = TappedHarness(layout, run_script, show_progress)
    with harness.cluster:
        federation = provision_local_run(scenario, layout, harness.cluster.port_allocator)
        # Nodes read their link rates and cohorts from the scenario, so it must cover the hospitals that join later.
        hospital_count = scenario.federation.hospitals + MAX_ADDED_HOSPITAL_COUNT
        counts = replace(scenario.federation, hospitals=hospital_count, key_servers=scenario.key_server_count)
        duration_s = scenario.duration_s + MAX_SETTLING_S
        layout.write_scenario(replace(scenario, federation=counts, duration_s=duration_s))

        async def run_nodes():
            await harness.add_proxies(federation)
            await harness.run(list_daemon_names(layout.cluster_directory))

        uvloop.run(run_nodes())
