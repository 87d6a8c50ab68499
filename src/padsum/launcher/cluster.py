"""A provisioned federation, running as processes on this machine."""

import re
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Self

from padsum.config.address import is_loopback
from padsum.config.federation import Federation
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    CoordinatorConfig,
    HospitalConfig,
    NodeConfig,
    OperatorConfig,
    list_listen_addresses,
    load_node_config,
    load_operator_config,
)
from padsum.errors import ConfigError, PadsumError
from padsum.launcher.process import NodeProcess, ProcessManager, stop_processes
from padsum.operations.limits import accept_limits, read_accepted_limits
from padsum.operations.ports import PortAllocator
from padsum.operations.provision import provision_federation
from padsum.replication.etcd.installation import find_etcd

LOG_DIRECTORY_NAME = "logs"
DAEMON_ROLES = ("key-server", "coordinator", "aggregator", "hospital")
_DAEMON_NAME_PATTERN = re.compile(rf"({'|'.join(DAEMON_ROLES)})-(\d+)")

# Takes the role and the bundle directory, and returns the command line.
CommandBuilder = Callable[[str, Path], Sequence[str]]


class NodeExitedError(PadsumError):
    """A node has ended without being asked to."""


def build_node_command(role: str, bundle_directory: Path) -> list[str]:
    # -P keeps the working directory off sys.path, so that its files cannot shadow a library.
    return [sys.executable, "-P", "-m", "padsum", role, str(bundle_directory)]


def list_daemon_names(directory: Path) -> list[str]:
    """Return the names of the daemons' bundles in `directory`, in start order."""
    matches = [_DAEMON_NAME_PATTERN.fullmatch(path.parent.name) for path in directory.glob(f"*/{CONFIG_FILE_NAME}")]
    nodes = sorted((DAEMON_ROLES.index(match[1]), int(match[2]), match[0]) for match in matches if match)
    return [name for _, _, name in nodes]


def check_local_servers(directory: Path) -> None:
    """Raise ConfigError unless every server in `directory` binds only to loopback and can find etcd."""
    for name in list_daemon_names(directory):
        if name.startswith("hospital-"):
            continue
        config = load_node_config(directory / name, NodeConfig)
        for key, address in list_listen_addresses(config).items():
            if not is_loopback(address):
                raise ConfigError(
                    f'{name}: {key} = "{address}" is not a loopback address; '
                    f"start the nodes of a federation on separate machines with `padsum {config.role} BUNDLE`"
                )
        if isinstance(config, CoordinatorConfig):
            find_etcd(config.etcd.binary)


class LocalCluster:
    """A context manager. Node `name` has the bundle `directory/name` and the log `directory/logs/name.log`."""

    def __init__(
        self,
        directory: Path,
        *,
        build_command: CommandBuilder = build_node_command,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        self.directory = directory.absolute()
        self.nodes: dict[str, NodeProcess] = {}
        self.port_allocator = PortAllocator()
        self._build_command = build_command
        self._environment = environment
        self._manager = ProcessManager()

    def provision_federation(self, federation: Federation) -> Federation:
        """Write the bundles, with ports that stay reserved until the cluster is closed."""
        return provision_federation(federation, self.directory, self.port_allocator)

    def start(self, names: Sequence[str] | None = None) -> None:
        """Start the named nodes, by default all that are not running. Does not wait for them."""
        if names is None:
            names = [name for name in list_daemon_names(self.directory) if not self.is_running(name)]
            if not names and not self.nodes:
                raise ConfigError(f"{self.directory} holds no bundle: expected the output directory of `padsum init`")
        for name in names:
            if name not in self.nodes:
                self._add_node(name)
        for name in names:
            self.nodes[name].start()

    def list_hospitals(self) -> list[NodeProcess]:
        return [node for name, node in self.nodes.items() if name.startswith("hospital-")]

    def is_running(self, name: str) -> bool:
        return name in self.nodes and self.nodes[name].is_running

    def check_nodes(self, names: Sequence[str] | None = None) -> None:
        """Raise NodeExitedError if one of the named nodes, by default any node, is not running."""
        for name in self.nodes if names is None else names:
            node = self.nodes[name]
            if not node.is_running:
                raise NodeExitedError(
                    f"{name} exited with code {node.exit_code}; {node.log_path} ends with:\n{node.read_log_tail()}"
                )

    def check_crashes(self) -> None:
        """Like `check_nodes`, but ignore nodes that were stopped or killed by a signal."""
        self.check_nodes(
            [name for name, node in self.nodes.items() if not node.is_running and (node.exit_code or 0) > 0]
        )

    def load_operator_config(self) -> OperatorConfig:
        return load_operator_config(self.directory)

    def close(self) -> None:
        try:
            # Hospitals go first, so that they do not report the servers' shutdown as a failure.
            stop_processes(self.list_hospitals())
        finally:
            self._manager.close()
            self.port_allocator.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _add_node(self, name: str) -> None:
        config = load_node_config(self.directory / name, NodeConfig)
        if isinstance(config, HospitalConfig) and read_accepted_limits(config.bundle_directory) is None:
            # Whoever runs every node on one machine has written the federation file, and so has chosen the limits.
            accept_limits(config)
        for key, address in list_listen_addresses(config).items():
            if not self.port_allocator.reserve_address(address):
                raise PadsumError(f'{name}: {key} = "{address}" is in use; is this federation already running?')
        self.nodes[name] = self._manager.create_process(
            name,
            self._build_command(config.role, config.bundle_directory),
            self.directory / LOG_DIRECTORY_NAME / f"{name}.log",
            self._environment,
        )
