"""The daemons of a federation that an earlier release has created."""

import json
import subprocess
import sys

import msgspec

from padsum.api.calls import call_coordinators
from padsum.config.nodes import NodeConfig, list_listen_addresses, load_node_config
from padsum.launcher.cluster import list_daemon_names
from padsum.operations.client import CoordinatorsUnavailableError
from tests.support.waiting import wait_until


def get_status(federation_directory):
    """Return what `padsum status --json` prints, or {} while no coordinator answers."""
    try:
        return json.loads(
            msgspec.json.encode(call_coordinators(federation_directory, lambda client: client.get_status()))
        )
    except CoordinatorsUnavailableError:
        return {}


class Nodes:
    """The daemons of a federation, each of the current code or of `release`."""

    def __init__(self, release, log_directory):
        self.directory = release.directory / "federation"
        self.names = list_daemon_names(self.directory)
        self._release, self._log_directory, self._processes = release, log_directory, {}

    def start(self, names, *, is_release=False):
        for name in names:
            command = [sys.executable, "-m", "padsum", name.rpartition("-")[0], self.directory / name]
            options = self._release.process_options if is_release else {}
            with (self._log_directory / f"{name}.log").open("w") as log:
                self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log, **options)

    def stop(self, names):
        processes = [self._processes.pop(name) for name in names if name in self._processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def read_log(self, name):
        return (self._log_directory / f"{name}.log").read_text()

    def wait_for_status(self, is_expected, description):
        def get_expected_status():
            status = get_status(self.directory)
            return status if status.get("is_leader") and is_expected(status) else None

        return wait_until(get_expected_status, description)


def reserve_ports(port_allocator, federation_directory):
    """Return whether `port_allocator` now holds every port of the federation."""
    names = list_daemon_names(federation_directory)
    configs = (load_node_config(federation_directory / name, NodeConfig) for name in names)
    addresses = (address for config in configs for address in list_listen_addresses(config).values())
    return all(map(port_allocator.reserve_address, addresses))
