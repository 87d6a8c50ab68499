"""The checks before a start or restart."""

import json
import shutil
import socket

import pytest
import typer
from typer.testing import CliRunner

from padsum.cli.doctor import check_installation
from padsum.config.address import Address
from padsum.config.federation import Federation, parse_federation
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator import preflight
from padsum.errors import PadsumError
from padsum.operations import certificates, doctor, renewal
from padsum.operations.authority import load_authority
from padsum.operations.membership import remove_member
from padsum.operations.provision import provision_federation
from padsum.operations.replacement import move_server
from padsum.transport.tls import Identity


@pytest.fixture
def config(tmp_path):
    provision_federation(Federation(hospital_count=11), tmp_path)
    return load_coordinator_config(tmp_path / "coordinator-0")


@pytest.mark.parametrize("token", [None, b"too short", b"\xff" * 32])
def test_unusable_dashboard_token_is_a_failure(config, token):
    path = config.bundle_directory / "dashboard.token"
    path.unlink() if token is None else path.write_bytes(token)
    findings = doctor.check_bundle(config.bundle_directory, is_offline=True)
    assert [item.check for item in findings if item.severity == "failure" and str(path) in item.detail] == ["secrets"]


def test_damaged_privacy_ledger_is_a_failure(config):
    (data_directory := config.bundle_directory.with_name("hospital-0") / "data").mkdir()
    (data_directory / "privacy-ledger.json").write_text('{"format_version": 1, "costs": ')
    findings = doctor.check_bundle(data_directory.parent, is_offline=True)
    assert [item.check for item in findings if item.severity == "failure" and "ledger" in item.detail] == ["privacy"]


async def test_restart_is_refused_while_another_program_has_a_new_port(config, monkeypatch):
    monkeypatch.setattr(preflight, "_run_installed_check", lambda _: None)
    path = config.bundle_directory / "node.toml"
    with socket.create_server(("127.0.0.1", 0)) as server:
        path.write_text(path.read_text().replace(str(config.dashboard_address), f"127.0.0.1:{server.getsockname()[1]}"))
        with pytest.raises(PadsumError, match=r"dashboard_address .* is in use"):
            await preflight.check_restart(config)
    await preflight.check_restart(config)


def test_renewed_copy_at_the_authority_is_not_shown_to_the_coordinators(tmp_path, monkeypatch):
    async def probe_coordinators(config):
        probed_directories.append(config.bundle_directory)
        return [None, None]

    table = {
        "hospital_count": 11,
        "coordinator": [{"address": f"coordinator-{index}.example.org:7400"} for index in range(3)],
        "key_server": [{"address": "keys.example.org:7443"}],
    }
    provision_federation(parse_federation(table, "test"), directory := tmp_path / "federation")
    authority, probed_directories = load_authority(directory), []
    renewal.install_local_renewals(authority, renewal.renew_certificates(authority))
    site_directory = shutil.copytree(directory / "coordinator-0", tmp_path / "site")
    monkeypatch.setattr(doctor, "probe_coordinators", probe_coordinators)

    for bundle_directory in (directory / "coordinator-0", site_directory):
        doctor.check_bundle(bundle_directory)

    assert probed_directories == [site_directory]


def test_bundles_of_removed_members_are_not_checked(config, tmp_path):
    for name in ("hospital-3", "coordinator-2"):
        remove_member(load_authority(tmp_path), name)
    (app := typer.Typer()).command()(check_installation)
    output = CliRunner().invoke(app, [str(tmp_path), "--offline", "--json"]).stdout
    names = {finding["node"] for finding in json.loads(output)}
    assert {"hospital-4", "coordinator-1"} <= names and not {"hospital-3", "coordinator-2"} & names


def test_renewal_from_before_a_move_is_refused(config, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "BACKDATING", 2 * certificates.BACKDATING)
        renewal.renew_certificates(authority := load_authority(tmp_path), [config.name])
    move_server(authority, Identity("coordinator", "0"), Address("127.0.0.8", 7000))
    with pytest.raises(PadsumError, match="older than the installed"):
        renewal.install_certificates(config, renewal.get_renewed_path(authority, config.name))
