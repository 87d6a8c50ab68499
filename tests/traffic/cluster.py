"""The benchmark's harness with tapped nodes, under a script in place of its status samples."""

import os
import sys
from pathlib import Path

import uvloop
from msgspec.structs import replace

from padsum.bench.control import NodeControl, write_control
from padsum.bench.harness import Harness
from padsum.bench.layout import RunLayout, parse_role
from padsum.bench.nodes import Node
from padsum.bench.provision import provision_local_run
from padsum.bench.records import NodeCrashed
from padsum.launcher.cluster import LocalCluster, list_daemon_names
from padsum.launcher.daemon import raise_open_file_limit

# The script ends the run. This only bounds one that hangs.
MAX_SETTLING_S = 1800
MAX_ADDED_HOSPITAL_COUNT = 4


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

    def start_added_node(self, name):
        write_control(control_path := self.layout.get_control_path(name), NodeControl(is_started=True))
        self.cluster.start([name])
        data_directory = self.layout.get_data_directory(name)
        self.nodes[name] = Node(parse_role(name), self.cluster.nodes[name], data_directory, control_path, self._meter)

    def _list_pids(self, node_names):
        """A fault may draw a hospital that has not joined yet."""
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
