"""Membership changes and certificate renewal on one running cluster. No test here restarts a server."""

import json
import shutil
import socket

import pytest
from cryptography import x509

from padsum.config.nodes import load_coordinator_config, load_hospital_config, load_key_server_config
from padsum.operations.authority import load_authority
from padsum.operations.renewal import renew_certificates
from padsum.transport.pem import read_certificate
from padsum.transport.tls import create_client_context
from tests.support.cluster import run_padsum
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def check_that_no_node_restarts(cluster):
    pids = {name: node.pid for name, node in cluster.nodes.items()}
    yield
    cluster.check_nodes()
    assert {name: cluster.nodes[name].pid for name in pids} == pids


def run_doctor(bundle_directory, expected_exit_code=0):
    output = run_padsum("doctor", bundle_directory, "--json", expected_exit_code=expected_exit_code).stdout
    return {finding["check"]: finding for finding in json.loads(output)}


def read_served_certificate(address, credentials):
    with (
        socket.create_connection((address.host, address.port)) as connection,
        create_client_context(credentials).wrap_socket(connection) as tls_connection,
    ):
        return x509.load_der_x509_certificate(tls_connection.getpeercert(binary_form=True))


def test_doctor_passes_beside_a_running_hospital(cluster):
    findings = run_doctor(cluster.directory / "hospital-0")
    assert findings["coordinators"]["detail"] == "3 of 3 reachable"
    assert findings["key links"]["detail"].startswith("11 of 11 have key")
    cluster.wait_for_inclusion(0)


def test_hospital_enrols_by_request_and_contributes(cluster, tmp_path):
    fingerprint = run_padsum("certificate", "request", tmp_path).stdout.split("fingerprint is ")[1][:32]
    output = run_padsum("member", "add", cluster.directory, "--name", "East", "--request", tmp_path / "request.pem")
    assert fingerprint in output.stdout
    run_padsum("join", tmp_path, cluster.directory / "hospital-12")
    shutil.copytree(tmp_path, cluster.directory / "hospital-12", dirs_exist_ok=True)
    cluster.start(["hospital-12"])
    status = cluster.wait_for_inclusion(12)
    assert (len(status.hospitals), status.hospitals[-1].name) == (13, "East")


def test_removed_hospital_is_locked_out(cluster):
    run_padsum("member", "remove", cluster.directory, "hospital-5")
    removal_round_id = cluster.get_status().version_round_id
    findings = run_doctor(cluster.directory / "hospital-5", expected_exit_code=1)
    assert findings["key links"]["detail"].startswith("0 of")
    wait_until(
        lambda: run_doctor(cluster.directory / "hospital-5", 1)["coordinators"]["detail"].startswith("0 of 3"),
        "every coordinator refuses the hospital",
    )
    cluster.wait_for_rounds(2)
    rounds = [info for info in cluster.call_operator(lambda client: client.get_rounds(50)) if info.participant_ids]
    later_rounds = [info for info in rounds if info.round_id > removal_round_id]
    assert later_rounds and not any(5 in info.participant_ids for info in later_rounds)


def test_outdated_copy_of_the_authority_is_refused(cluster, tmp_path):
    for name in ("authority", "operator-admin"):
        shutil.copytree(cluster.directory / name, tmp_path / name)
    run_padsum("member", "add", cluster.directory, "--offline", "--new-site")
    for _ in range(2):
        run_padsum("member", "publish", cluster.directory)
    assert "use the latest copy" in run_padsum("member", "add", tmp_path, expected_exit_code=1).stderr


def test_servers_present_renewed_certificates(cluster):
    coordinator = load_coordinator_config(cluster.directory / "coordinator-0")
    key_server = load_key_server_config(cluster.directory / "key-server-0")
    client_credentials = load_hospital_config(cluster.directory / "hospital-0").credentials
    servers = [
        (coordinator.listen_address, coordinator.credentials, client_credentials),
        (key_server.listen_address, key_server.credentials, client_credentials),
        (coordinator.etcd.peer_listen_address, coordinator.etcd_credentials, coordinator.etcd_credentials),
    ]
    previous = [read_served_certificate(address, client) for address, _, client in servers]
    run_padsum("certificate", "renew", cluster.directory)
    for (address, server, client), previous_certificate in zip(servers, previous, strict=True):
        expected_certificate = read_certificate(server.certificate_path)
        assert read_served_certificate(address, client) == expected_certificate != previous_certificate
    cluster.wait_for_rounds(2)


def test_certificate_list_shows_a_renewal_until_the_site_has_installed_it(cluster, tmp_path):
    def describe_hospital():
        lines = run_padsum("certificate", "list", tmp_path).stdout.splitlines()
        return next(line for line in lines if line.startswith("hospital-1 "))

    for name in ("authority", "operator-admin"):
        shutil.copytree(cluster.directory / name, tmp_path / name)
    federation_path = tmp_path / "authority" / "federation.toml"
    federation_path.write_text(federation_path.read_text().replace("days = 365", "days = 400"))
    cluster.wait_for_inclusion(1)
    # Unlike the command, this publishes no roster.
    renew_certificates(load_authority(tmp_path), ["hospital-1"])
    assert "is not installed" in describe_hospital()
    run_padsum("certificate", "install", cluster.directory / "hospital-1", tmp_path / "renewed" / "hospital-1.pem")
    assert "renewal" not in describe_hospital()
