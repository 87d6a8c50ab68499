"""A cloned machine runs a second copy of a server, at an address that no node dials."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from padsum.config.nodes import AggregatorConfig, NodeConfig, encode_node_config, load_node_config
from padsum.launcher.cluster import build_node_command
from padsum.launcher.process import ProcessManager
from tests.support.cluster import start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {"aggregator_count": 1, "rounds": {"aggregator_count": 4}}
    with start_cluster(tmp_path_factory.mktemp("duplicates"), overrides) as cluster:
        yield cluster


@pytest.mark.parametrize("role", ["aggregator", "coordinator"])
def test_status_names_the_copy_and_rounds_continue(cluster, tmp_path, role):
    status = cluster.wait_for_status(
        lambda status: status.aggregators[-1].session_count, "hospitals use the aggregator node"
    )
    name = "aggregator-0" if role == "aggregator" else f"coordinator-{(status.replication.leader_id + 1) % 3}"
    directory, allocate = tmp_path / "copy", cluster.port_allocator.allocate_address
    shutil.copytree(cluster.directory / name, directory, ignore=shutil.ignore_patterns("data", "audit"))
    config = replace(load_node_config(directory, NodeConfig), listen_address=allocate())
    if isinstance(config, AggregatorConfig):
        config = replace(config, metrics_address=allocate())
    else:
        etcd = replace(config.etcd, peer_listen_address=allocate(), client_listen_address=allocate())
        config = replace(config, dashboard_address=allocate(), etcd=etcd)
    (directory / "node.toml").write_bytes(encode_node_config(config))
    with contextlib.closing(ProcessManager()) as manager:
        manager.create_process("copy", build_node_command(role, directory), tmp_path / "copy.log", None).start()
        cluster.wait_for_status(
            lambda status: f"a second copy of {name} is running" in [item.summary for item in status.health.problems],
            "the copy is named",
        )
        cluster.wait_for_rounds(3)
