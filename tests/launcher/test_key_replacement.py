"""The certificate that a daemon presents between a change of its bundle and its next poll of the signing key."""

import contextlib
import ssl

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import NodeConfig, load_node_config
from padsum.errors import PadsumError
from padsum.launcher import daemon
from padsum.operations.authority import load_authority
from padsum.operations.membership import replace_key
from padsum.operations.provision import provision_federation
from padsum.operations.renewal import install_local_renewals, renew_certificates
from padsum.transport.pem import read_certificate
from padsum.transport.tls import create_client_context, create_server_context


def get_client_serial_number(client_context, server_context):
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for session in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            session.do_handshake()
    return int(server.getpeercert()["serialNumber"], 16)


@pytest.mark.parametrize(
    ("name", "has_signing_key"), [("hospital-0", True), ("coordinator-1", True), ("key-server-0", False)]
)
def test_daemon_with_a_signing_key_loads_a_renewal_but_no_new_tls_key(tmp_path, monkeypatch, name, has_signing_key):
    provision_federation(Federation(hospital_count=11), tmp_path)
    authority, config = load_authority(tmp_path), load_node_config(tmp_path / name, NodeConfig)
    server_context = create_server_context(load_node_config(tmp_path / "coordinator-0", NodeConfig).credentials)

    def change_bundle(*_):
        context = create_client_context(config.credentials)
        renew_certificates(authority, [name])
        install_local_renewals(authority, [name])
        renewed = read_certificate(config.credentials.certificate_path)
        assert get_client_serial_number(context, server_context) == renewed.serial_number
        replace_key(authority, name)
        expected = renewed if has_signing_key else read_certificate(config.credentials.certificate_path)
        assert get_client_serial_number(context, server_context) == expected.serial_number

    monkeypatch.setattr(daemon, "run_daemon", change_bundle)
    with pytest.raises(PadsumError, match="have been replaced") if has_signing_key else contextlib.nullcontext():
        daemon.run_node(config, None)
