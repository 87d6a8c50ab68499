"""A change of the authority is refused, or leaves every member and job working."""

import shutil
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.config.trust import install_trust, prepare_etcd_credentials
from padsum.coordinator.maintenance_requests import GetReplicationStatus
from padsum.coordinator.requests import GetLatestRoster
from padsum.errors import ConfigError
from padsum.operations import certificates
from padsum.operations.authority import load_authority
from padsum.operations.client import CoordinatorClient, OperatorClient
from padsum.operations.provision import provision_federation
from padsum.operations.reconciliation import reconcile_rosters
from padsum.operations.replacement import move_server
from padsum.protocol.operators import is_certified, is_issued_by
from padsum.transport import sessions
from padsum.transport.pem import read_certificate
from padsum.transport.tls import Address, Identity
from tests.operations.test_succession import fresh_sessions, load_site, office, rotate, run_command
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.statuses import create_status

__all__ = ["fresh_sessions", "office"]


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="etcd gets no credentials before the new ones are valid")
def test_etcd_can_start_after_a_rotation_with_a_clock_that_is_ahead(office):
    with mock.patch.object(certificates, "datetime", wraps=datetime) as clock:
        clock.now.return_value = datetime.now(UTC) + timedelta(days=2)
        signed_roster = rotate(office)
    (config := load_site(office, "coordinator-0")).data_directory.mkdir()
    sessions.apply_roster(signed_roster)
    try:
        certificate = read_certificate(prepare_etcd_credentials(config).certificate_path)
    except ConfigError as error:
        assert "valid only from" in str(error)
        raise KnownIssueError(str(error)) from error
    assert certificate.not_valid_before_utc <= datetime.now(UTC)


@pytest.mark.parametrize(
    "directory_name",
    [
        "other-machine",
        pytest.param(
            "office",
            marks=pytest.mark.xfail(
                strict=True, raises=KnownIssueError, reason="a bundle beside the authority gets only the roster"
            ),
        ),
    ],
)
async def test_next_command_of_an_operator_installs_its_rotated_certificate(office, monkeypatch, directory_name):
    async def answer_request(_, request, *_arguments, **_options):
        return {GetReplicationStatus: status, GetLatestRoster: signed_roster}[type(request)]

    shutil.copytree(office / "operator-admin", office.with_name("other-machine") / "operator-admin")
    signed_roster = rotate(office)
    status = replace(create_status().replication, roster_version=signed_roster.roster.version)
    monkeypatch.setattr(CoordinatorClient, "_call", answer_request)
    async with OperatorClient(config := load_operator_config(office.with_name(directory_name))) as client:
        await client.get_replica_statuses()
    certificate, issuer = (
        read_certificate(config.credentials.certificate_path),
        load_authority(office).issuers["tls"][0],
    )
    with mark_known_issue():
        assert is_issued_by(certificate, issuer)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a rotation copies the hosts of its last certificates")
def test_rotation_by_an_old_copy_certifies_the_current_host_of_a_moved_server(office):
    shutil.copytree(office, copy := office.with_name("copy"))
    shutil.copytree(office.with_name("sites") / "coordinator-1", office / "coordinator-1")
    config = move_server(load_authority(office), Identity("coordinator", "1"), Address("127.0.0.2", 7400))
    assert "127.0.0.2" in certificates.list_certified_hosts(read_certificate(config.credentials.certificate_path))
    reconcile_rosters(load_authority(copy), [load_authority(office).read_roster()] * 3)
    try:
        signed_roster = rotate(copy)
    except ConfigError as error:
        assert "coordinator-1" in str(error)
        return
    install_trust(config, signed_roster)
    hosts = certificates.list_certified_hosts(read_certificate(config.credentials.certificate_path))
    with mark_known_issue():
        assert "127.0.0.2" in hosts


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the operators of the federation file are not required")
def test_replacement_keeps_the_job_signatures_of_an_operator_on_another_machine(tmp_path):
    provision_federation(
        Federation(hospital_count=12, operators=("admin", "ada")), directory := tmp_path / "federation"
    )
    operator = load_operator_config((directory / "operator-ada").rename(tmp_path / "operator-ada"))
    signer_certificate = read_certificate(operator.credentials.certificate_path)
    assert is_certified(signer_certificate, operator.load_authority_certificate(), operator.roster)
    shutil.rmtree(directory / "authority")
    (federation_path := tmp_path / "federation.toml").write_text('hospital_count = 12\noperators = ["admin", "ada"]')
    try:
        run_command("authority", "replace", directory, "--federation", federation_path)
    except ConfigError as error:
        assert "operator-ada" in str(error)
        return
    roster = load_authority(directory).read_roster().roster
    with mark_known_issue():
        assert is_certified(signer_certificate, operator.load_authority_certificate(), roster)
