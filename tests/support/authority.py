"""A cluster whose authority is in a directory without nodes, so that nothing reaches those by a file."""

import contextlib
import shutil
import socket
import ssl
from datetime import timedelta

from padsum.config.nodes import NodeConfig, load_coordinator_config, load_node_config
from padsum.config.trust import list_credentials
from padsum.operations.authority import load_authority
from padsum.operations.certificates import encode_pem, encode_private_key, generate_private_key
from padsum.transport.pem import read_certificate
from padsum.transport.tls import Credentials
from tests.support.cluster import start_cluster
from tests.support.waiting import wait_until


@contextlib.contextmanager
def start_remote_cluster(directory):
    """The authority and a copy of the operator's bundle are in `directory`/office."""
    with start_cluster(directory, {"hospital_count": 13, "aggregator_count": 1}) as cluster:
        (office := directory / "office").mkdir()
        (cluster.directory / "authority").rename(office / "authority")
        shutil.copytree(cluster.directory / "operator-admin", office / "operator-admin")
        cluster.wait_for_inclusion(0)
        yield cluster


def wait_for_certificates(cluster, office, names):
    def has_latest_certificates(name):
        return all(
            read_certificate(paths.certificate_path) == authority.read_issued(paths.authority_path.parent.name, name)[0]
            for paths in list_credentials(load_node_config(cluster.directory / name, NodeConfig))
        )

    authority = load_authority(office)
    wait_until(lambda: all(map(has_latest_certificates, names)), "every node has its latest certificates")


def wait_for_voters(cluster):
    cluster.wait_for_status(
        lambda status: all(item.state in ("leader", "follower") for item in status.replication.replicas), "all vote"
    )


def issue_credentials(directory, authority, tls_directory_name, name):
    """Certify a new key, as the holder of `authority` can."""
    private_key, issuer = generate_private_key(), authority.get_issuer(tls_directory_name)
    credentials = Credentials(directory / "unused", directory / "certificate.pem", directory / "key.pem")
    certificate = issuer.issue_certificate(name, private_key.public_key(), timedelta(days=1), ["127.0.0.1"])
    credentials.certificate_path.write_bytes(encode_pem(certificate))
    credentials.private_key_path.write_bytes(encode_private_key(private_key))
    return credentials


def is_answered(address, credentials):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials.certificate_path, credentials.private_key_path)
    with socket.create_connection((address.host, address.port)) as connection:
        try:
            with context.wrap_socket(connection) as tls_connection:
                tls_connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return tls_connection.recv(1000) != b""
        except (ConnectionError, ssl.SSLError):
            return False


def check_former_authority_is_refused(cluster, former, directory):
    operator = cluster.load_operator_config()
    coordinator = load_coordinator_config(cluster.directory / "coordinator-0")
    for address in (*operator.coordinator_addresses.values(), operator.key_shards[0].address):
        assert is_answered(address, operator.credentials)
        assert not is_answered(address, issue_credentials(directory, former, "tls", "operator-admin"))
    address = coordinator.etcd.peer_listen_address
    assert is_answered(address, coordinator.etcd_credentials)
    assert not is_answered(address, issue_credentials(directory, former, "etcd-tls", "coordinator-1"))
