"""A change of the authority is refused, or leaves every member and job working."""

import asyncio
import contextlib
import shutil
import time
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from cryptography import x509
from msgspec.structs import replace

from padsum.config import trust
from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.config.trust import prepare_etcd_credentials
from padsum.coordinator.maintenance_requests import GetReplicationStatus
from padsum.coordinator.requests import GetLatestRoster
from padsum.errors import ConfigError, PadsumError
from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.operations import certificates, jobs, renewal
from padsum.operations.authority import load_authority
from padsum.operations.client import CoordinatorClient, OperatorClient
from padsum.operations.provision import provision_federation
from padsum.operations.reconciliation import reconcile_rosters
from padsum.operations.replacement import move_server
from padsum.protocol.operators import is_certified, is_issued_by, verify_operator_signature
from padsum.transport import sessions
from padsum.transport.pem import read_certificate
from padsum.transport.tls import Address, Identity
from tests.operations.test_succession import fresh_sessions, load_site, office, rotate, run_command
from tests.support.interruptions import read_tree
from tests.support.statuses import create_status

__all__ = ["fresh_sessions", "office"]


@contextlib.contextmanager
def shift_clock(module, days):
    with mock.patch.object(module, "datetime", wraps=datetime) as clock:
        clock.now.return_value = datetime.now(UTC) + timedelta(days)
        yield


def read_etcd_certificates(config):
    credentials = prepare_etcd_credentials(config)
    return read_certificate(credentials.certificate_path), read_certificate(credentials.authority_path)


@pytest.mark.parametrize(("offset_days", "is_renewed"), [(2, False), (2, True), (-400, True)])
def test_etcd_keeps_its_certificate_until_that_of_a_rotation_is_valid(office, offset_days, is_renewed):
    with shift_clock(certificates, offset_days):
        signed_roster = rotate(office)
    (config := load_site(office, "coordinator-0")).data_directory.mkdir()
    installed = read_etcd_certificates(config)
    sessions.apply_roster(signed_roster)
    assert read_etcd_certificates(config) == installed
    if is_renewed:
        renewal.sign_renewals(authority := load_authority(office), renewal.renew_certificates(authority))
        sessions.apply_roster(authority.read_roster())
    with shift_clock(trust, 0 if is_renewed else 2):
        certificate, issuer = read_etcd_certificates(config)
        assert max(certificate.not_valid_before_utc, issuer.not_valid_before_utc) <= trust.datetime.now(UTC)
    assert issuer == load_authority(office).issuers["etcd-tls"][0] and is_issued_by(certificate, issuer)


@pytest.mark.parametrize("is_installed", [False, True])
@pytest.mark.parametrize("offset_days", [2, -400])
def test_renewal_corrects_the_local_bundle_after_a_rotation_with_a_wrong_clock(office, offset_days, is_installed):
    with shift_clock(certificates, offset_days), shift_clock(trust, offset_days * is_installed):
        rotate(office)
        OperatorClient(load_operator_config(office)).close()
    names = renewal.renew_certificates(authority := load_authority(office))
    renewal.install_local_renewals(authority, names)
    renewal.check_credentials(load_operator_config(office))
    renewal.sign_renewals(authority, names)
    OperatorClient(config := load_operator_config(office)).close()
    assert read_certificate(config.credentials.certificate_path) == authority.read_issued("tls", config.name)[0]


@pytest.mark.parametrize("offset_days", [-2, 366])
@pytest.mark.parametrize(
    "command",
    [
        "authority rotate DIR",
        "authority replace DIR",
        "certificate renew DIR",
        "member add-operator DIR ada",
        "member replace-key DIR hospital-0",
        "resize-coordinators DIR 5",
    ],
)
def test_no_certificate_is_issued_that_the_coordinators_would_refuse(office, monkeypatch, command, offset_days):
    statuses = {key: mock.Mock(wall_time=time.time() + offset_days * 86400) for key in range(3)}
    monkeypatch.setattr(OperatorClient, "get_replica_statuses", mock.AsyncMock(return_value=statuses))
    files = read_tree(office)
    with pytest.raises(PadsumError, match="correct the clock"):
        run_command(*(office if word == "DIR" else word for word in command.split()))
    assert read_tree(office) == files


@pytest.mark.parametrize("directory_name", ["other-machine", "office"])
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
    assert is_issued_by(certificate, issuer)


@pytest.fixture
def old_copy(office):
    """It has the roster in which `office` has moved coordinator-1, and the certificates from before."""
    shutil.copytree(office, copy := office.with_name("copy"))
    shutil.copytree(office.with_name("sites") / "coordinator-1", office / "coordinator-1")
    move_server(load_authority(office), Identity("coordinator", "1"), Address("127.0.0.2", 7400))
    reconcile_rosters(load_authority(copy), [load_authority(office).read_roster()] * 3)
    return copy


def test_rotation_by_an_old_copy_names_the_move_that_it_lacks(old_copy):
    with pytest.raises(ConfigError, match="has moved coordinator-1"):
        rotate(old_copy)


def test_replacement_by_an_old_copy_certifies_the_current_host_of_a_moved_server(office, old_copy):
    with pytest.raises(ConfigError, match="certificates of coordinator-1 are unknown"):
        run_command("authority", "replace", old_copy)
    run_command("authority", "replace", old_copy, "--certificates", office / "coordinator-1/tls")
    renewed = load_authority(old_copy).read_roster().roster.read_renewals()["coordinator-1"]
    hosts = [certificates.list_certified_hosts(x509.load_der_x509_certificate(item)) for item in renewed]
    assert ["127.0.0.2" in items for items in hosts] == [True, True]


@pytest.fixture
def replacement_arguments(tmp_path):
    """The authority is lost, and operator-ada works on another machine."""
    provision_federation(Federation(hospital_count=12, operators=("admin", "ada")), tmp_path / "federation")
    (tmp_path / "federation/operator-ada").rename(tmp_path / "operator-ada")
    shutil.rmtree(tmp_path / "federation/authority")
    (federation_path := tmp_path / "federation.toml").write_text('hospital_count = 12\noperators = ["admin", "ada"]')
    return "authority", "replace", tmp_path / "federation", "--federation", federation_path


def test_replacement_keeps_the_job_signatures_of_an_operator_on_another_machine(tmp_path, replacement_arguments):
    with pytest.raises(ConfigError, match="certificates of operator-ada are unknown"):
        run_command(*replacement_arguments)
    run_command(*replacement_arguments, "--certificates", tmp_path / "operator-ada/tls")
    operator, roster = (
        load_operator_config(tmp_path / "operator-ada"),
        load_operator_config(tmp_path / "federation").roster,
    )
    certificate = read_certificate(operator.credentials.certificate_path)
    assert is_certified(certificate, operator.load_authority_certificate(), roster)


async def test_job_of_an_operator_that_a_replacement_has_omitted_is_signed_again(
    tmp_path, replacement_arguments, monkeypatch
):
    signer = load_operator_config(tmp_path / "operator-ada").load_signer()
    progress = create_model(create_vector_job(10), signer=signer).progress
    await asyncio.to_thread(run_command, *replacement_arguments, "--allow-missing")
    monkeypatch.setattr(jobs, "fetch_progress", mock.AsyncMock(return_value=progress))
    monkeypatch.setattr(OperatorClient, "update_job", mock.AsyncMock(return_value=[]))
    async with OperatorClient(config := load_operator_config(tmp_path / "federation")) as client:
        signed = (await jobs.update_job(client, None, None, print, (reviewed := []).append)).signed_job
    issuer = config.load_authority_certificate()
    assert verify_operator_signature(signed.signature, "job", signed.content, issuer, config.roster) == "admin"
    assert reviewed == [progress.job]
