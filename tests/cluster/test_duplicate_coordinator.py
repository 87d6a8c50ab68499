import shutil
import sys

from msgspec.structs import replace

from padsum.config.nodes import encode_node_config, load_coordinator_config
from padsum.launcher.process import ProcessManager


def test_status_names_a_second_copy_of_a_coordinator(cluster, tmp_path):
    name = f"coordinator-{(cluster.wait_for_rounds().replication.leader_id + 1) % 3}"
    shutil.copytree(cluster.directory / name, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "audit"))
    config, allocate = load_coordinator_config(tmp_path / "copy"), cluster.port_allocator.allocate_address
    etcd = replace(config.etcd, peer_listen_address=allocate(), client_listen_address=allocate())
    config = replace(config, listen_address=allocate(), dashboard_address=allocate(), etcd=etcd)
    (tmp_path / "copy/node.toml").write_bytes(encode_node_config(config))
    manager = ProcessManager()
    try:
        command = [sys.executable, "-m", "padsum", "coordinator", str(tmp_path / "copy")]
        manager.create_process("copy", command, tmp_path / "copy.log", None).start()
        cluster.wait_for_status(
            lambda status: (
                ("coordinator_duplicate", name) in [(item.cause, item.subject) for item in status.health.problems]
            ),
            "the copy is named",
        )
    finally:
        manager.close()
