"""Changes of a running cluster's servers, with the authority and each started node on a machine of its own."""

import shutil
import tempfile
from pathlib import Path

from padsum.config.nodes import NodeConfig, list_listen_addresses, load_node_config
from padsum.launcher.cluster import build_node_command
from tests.support.waiting import wait_until


def copy_authority(cluster):
    """Return a copy of the output of `padsum init`, without the data of the running nodes."""
    directory = cluster.directory.parent / "authority-machine"
    shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data", "audit", "logs", ".*"))
    return directory


def start_bundle(cluster, name):
    """Start a copy of the bundle `name` of `cluster.authority_directory`, as `cluster.nodes[name]`."""
    machine_directory = Path(tempfile.mkdtemp(prefix="machine-", dir=cluster.directory.parent))
    config = load_node_config(shutil.copytree(cluster.authority_directory / name, machine_directory / name), NodeConfig)
    for address in list_listen_addresses(config).values():
        cluster.port_allocator.reserve_address(address)
    command = build_node_command(config.role, config.bundle_directory)
    cluster.nodes[name] = cluster._manager.create_process(name, command, machine_directory / f"{name}.log", None)
    cluster.nodes[name].start()
    return config


def wait_for_exit(node):
    wait_until(lambda: not node.is_running, f"{node.log_path.stem} exits")
    return node.exit_code


def wait_for_voters(cluster, count):
    def has_voters(status):
        states = [replica.state for replica in status.replication.replicas]
        return sorted(states) == ["follower"] * (count - 1) + ["leader"] and not status.replication.is_resizing

    return cluster.wait_for_status(has_voters, f"{count} coordinators vote")
