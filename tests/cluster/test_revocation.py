"""Read-only operators, and revocation and key replacement for every role, on one running cluster."""

import asyncio
import contextlib
import shutil
import socket
import ssl

import psutil
import pytest

from padsum.config.nodes import load_coordinator_config, load_operator_config
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from padsum.transport.rpc import AccessDeniedError
from padsum.transport.tls import create_client_context
from tests.support.cluster import is_process_alive, run_padsum
from tests.support.waiting import wait_until


def test_read_only_operator_reads_and_changes_nothing(cluster, tmp_path):
    run_padsum("member", "add-operator", cluster.directory, "a-viewer", "--read-only")
    run_padsum("certificate", "renew", cluster.directory, "operator-a-viewer")
    viewer = cluster.directory / "operator-a-viewer"
    cluster.wait_for_rounds()
    run_padsum("export", viewer, "-o", tmp_path / "model")
    run_padsum("backup", viewer, tmp_path / "backup")
    for arguments in (("job", "stop"), ("restart",), ("prune", "--before-round", 1, "--yes")):
        assert "read-only" in run_padsum(*arguments, viewer, expected_exit_code=1).stderr
    assert cluster.load_operator_config().operator_name == "admin"


def test_revoked_operator_is_refused_until_its_key_is_replaced(cluster, tmp_path):
    run_padsum("member", "add-operator", cluster.directory, "ada")
    old_bundle = shutil.copytree(cluster.directory / "operator-ada", tmp_path / "old")
    run_padsum("member", "remove", cluster.directory, "operator-ada")
    assert "revoked" in run_padsum("status", old_bundle, expected_exit_code=1).stderr
    run_padsum("member", "replace-key", cluster.directory, "operator-ada")
    run_padsum("job", "list", cluster.directory / "operator-ada")
    assert "revoked" in run_padsum("job", "stop", old_bundle, expected_exit_code=1).stderr


def test_restored_authority_revokes_an_operator_that_was_added_since(cluster, tmp_path):
    for name in ("authority", "operator-admin"):
        shutil.copytree(cluster.directory / name, tmp_path / name)
    run_padsum("member", "add-operator", cluster.directory, "eve")
    bundle = (cluster.directory / "operator-eve").rename(tmp_path / "eve")
    run_padsum("job", "list", bundle)

    run_padsum("member", "remove", tmp_path, "operator-eve")

    assert "revoked" in run_padsum("job", "list", bundle, expected_exit_code=1).stderr
    assert "continues from version" in run_padsum("member", "publish", cluster.directory).stdout


def test_coordinator_that_missed_a_revocation_learns_it_from_the_hospitals(cluster, tmp_path):
    """Its first reply counts, while no other coordinator runs."""

    async def get_summaries():
        async with OperatorClient(load_operator_config(bundle)) as client:
            with contextlib.suppress(CoordinatorsUnavailableError):
                return await client.get_log_summaries()

    run_padsum("member", "add-operator", cluster.directory, "zoe")
    bundle = (cluster.directory / "operator-zoe").rename(tmp_path / "zoe")
    names = [f"coordinator-{(cluster.wait_for_rounds().replication.leader_id + 1) % 3}"]
    cluster.nodes[names[0]].kill()
    assert f"{names[0]} will get" in run_padsum("member", "remove", cluster.directory, "operator-zoe").stdout
    cluster.wait_for_rounds(2)
    for key in range(3):
        cluster.nodes[f"coordinator-{key}"].kill()
    try:
        cluster.start(names)
        with pytest.raises(AccessDeniedError, match="revoked"):
            wait_until(lambda: asyncio.run(get_summaries()), "the coordinator answers")
    finally:
        cluster.start()
    cluster.wait_for_status(
        lambda status: all(item.state in ("leader", "follower") for item in status.replication.replicas), "all vote"
    )


def read_etcd_version(address, credentials):
    with (
        socket.create_connection((address.host, address.port)) as connection,
        create_client_context(credentials).wrap_socket(connection) as tls_connection,
    ):
        try:
            tls_connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return tls_connection.recv(1000)
        except (ConnectionError, ssl.SSLError):
            return b""


def test_revoked_leader_is_disconnected_and_returns_with_a_new_key(cluster, tmp_path):
    leader_id = cluster.wait_for_rounds().replication.leader_id
    name = f"coordinator-{leader_id}"
    old_bundle = shutil.copytree(cluster.directory / name, tmp_path / name, ignore=shutil.ignore_patterns("data"))
    others = [node for key, node in cluster.nodes.items() if key.startswith("coordinator") and key != name]
    etcd_processes = [child for node in others for child in psutil.Process(node.pid).children()]
    assert etcd_processes
    run_padsum("member", "remove", cluster.directory, name)
    wait_until(lambda: not any(map(is_process_alive, etcd_processes)), "no etcd member keeps its connections")
    status = cluster.wait_for_rounds(2)
    assert status.replication.replicas[leader_id].state == "unreachable"

    peer = load_coordinator_config(cluster.directory / f"coordinator-{status.replication.leader_id}")
    assert b"200 OK" in read_etcd_version(peer.etcd.peer_listen_address, peer.etcd_credentials)
    assert read_etcd_version(peer.etcd.peer_listen_address, load_coordinator_config(old_bundle).etcd_credentials) == b""

    run_padsum("member", "replace-key", cluster.directory, name)
    cluster.nodes[name].kill()
    cluster.start()
    cluster.wait_for_status(lambda status: status.replication.replicas[leader_id].state == "follower", "it follows")


def test_coordinators_can_restart_right_after_the_removal_of_a_dead_one(cluster):
    dead_id = (cluster.wait_for_rounds().replication.leader_id + 1) % 3
    names = [f"coordinator-{key}" for key in range(3)]
    cluster.nodes[dead_name := names.pop(dead_id)].kill()
    run_padsum("member", "remove", cluster.directory, dead_name)
    for name in names:
        cluster.nodes[name].kill()

    cluster.start(names)
    cluster.wait_for_rounds(2)

    run_padsum("member", "replace-key", cluster.directory, dead_name)
    cluster.start()
    cluster.wait_for_status(lambda status: status.replication.replicas[dead_id].is_voter, "it votes")


@pytest.mark.parametrize("name", ["key-server-0", "hospital-3"])
def test_old_key_stops_working_on_open_connections(cluster, tmp_path, name):
    cluster.wait_for_inclusion(3)
    for copied_name in ("authority", "operator-admin"):
        shutil.copytree(cluster.directory / copied_name, tmp_path / copied_name)
    bundle = cluster.directory / name
    run_padsum("certificate", "request", bundle)
    run_padsum("member", "replace-key", tmp_path, name, "--request", bundle / "pending" / "request.pem")
    shutil.copytree(tmp_path / "authority", cluster.directory / "authority", dirs_exist_ok=True)
    if name == "hospital-3":
        cluster.wait_for_status(lambda status: status.hospitals[3].state == "disconnected", "it is refused")
    else:
        wait_until(lambda: "key-server-0 is revoked" in cluster.nodes["hospital-3"].read_log_tail(50), "it is refused")

    run_padsum("join", bundle, tmp_path / name)
    cluster.nodes[name].kill()
    cluster.start()
    cluster.wait_for_inclusion(3)
