import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from padsum.config.federation import Federation, HospitalSpec, OperatorSpec
from padsum.config.nodes import NodeConfig, load_hospital_config, load_node_config
from padsum.errors import ConfigError
from padsum.hospital.state import StateWriter
from padsum.learning.settings import LearningSettings
from padsum.operations import renewal, service
from padsum.operations.authority import load_authority
from padsum.operations.doctor import check_bundle
from padsum.operations.enrolment import create_request, read_request
from padsum.operations.joining import join_federation
from padsum.operations.limits import ACCEPTED_FILE_PATTERN, accept_limits
from padsum.operations.membership import add_hospital, add_operator, remove_member, replace_key
from padsum.operations.provision import provision_federation
from padsum.operations.systemd import build_unit
from padsum.protocol.hospital.effects import DurableState
from tests.support.cluster import run_padsum, write_dataset
from tests.support.interruptions import read_tree

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changes the owner of files")


@pytest.fixture
def authority(tmp_path):
    provision_federation(Federation(hospital_count=20), tmp_path / "federation")
    return load_authority(tmp_path / "federation")


@pytest.fixture
def site(tmp_path):
    return tmp_path / "site"


@pytest.fixture
def received(authority, site):
    return add_hospital(authority, HospitalSpec(request=create_request(site))).bundle_directory


def edit_config(bundle_directory, old, new):
    content = (path := bundle_directory / "node.toml").read_text()
    assert old in content
    path.write_text(content.replace(old, new))


def get_privacy_finding(site):
    return next(finding for finding in check_bundle(site, is_offline=True) if finding.check == "privacy")


def test_joined_site_uses_its_own_data_and_passes_doctor(site, received):
    write_dataset(site / "dataset")
    config = join_federation(site, received)
    assert (config.learning.data, config.data_directory) == (site / "dataset", site / "data")
    assert [finding for finding in check_bundle(site, is_offline=True) if finding.severity == "failure"] == []
    assert get_privacy_finding(site).severity == "ok"


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("enabled = true", "enabled = false"),
        ("epsilon = 8.0", "epsilon = 9.0"),
        ('hospital_level = "label"', 'hospital_level = "off"'),
        ("delta = 1e-05", "delta = 0.001"),
        ("lifetime_epsilon = 32.0", "lifetime_epsilon = 40.0"),
        ('trainer = "builtin"', 'trainer = "other:create_trainer"'),
        ("collusion_threshold = 2", "collusion_threshold = 1"),
        ("min_participants = 12", "min_participants = 10"),
    ],
)
def test_received_settings_cannot_weaken_the_limits_unnoticed(site, received, old, new):
    edit_config(received, old, new)
    before = read_tree(site)
    with pytest.raises(ConfigError, match=new):
        join_federation(site, received)
    assert read_tree(site) == before

    shutil.copytree(received, site, dirs_exist_ok=True)
    assert get_privacy_finding(site).severity == "failure"
    accept_limits(load_hospital_config(site))
    finding = get_privacy_finding(site)
    assert finding.severity == "warning" and new in finding.detail


@pytest.mark.parametrize("has_joined", [False, True])
@pytest.mark.parametrize("has_state", [False, True])
def test_files_copied_over_a_bundle_cannot_accept_weaker_limits(site, received, has_joined, has_state):
    if has_joined:
        join_federation(site, received)
    edit_config(received, "enabled = true", "enabled = false")
    accept_limits(load_hospital_config(received))
    if has_state:
        next(received.glob(ACCEPTED_FILE_PATTERN)).unlink()
        (received / "data").mkdir()
        StateWriter(received / "data").write_state(DurableState())
    shutil.copytree(received, site, dirs_exist_ok=True)
    assert get_privacy_finding(site).severity == "failure"
    accept_limits(load_hospital_config(site))
    assert get_privacy_finding(site).severity == "warning"


def test_newcomer_joins_after_a_removal_and_keeps_its_former_ids(authority, site):
    spec = HospitalSpec(request=create_request(site), learning=LearningSettings(former_hospital_ids=(7,)))
    received = add_hospital(authority, spec).bundle_directory
    assert join_federation(site, received).learning.former_hospital_ids == (7,)
    edit_config(site, "former_hospital_ids = [\n    7,\n]", "former_hospital_ids = []")
    assert "former_hospital_ids" in get_privacy_finding(site).detail


def test_daemon_names_a_wrong_data_path_and_refuses_weaker_limits(site, received):
    join_federation(site, received, data_directory=site / "mistyped")
    assert "learning.data" in run_padsum("hospital", site, expected_exit_code=1).stderr
    write_dataset(site / "mistyped")
    edit_config(site, "enabled = true", "enabled = false")
    assert "privacy.enabled = false" in run_padsum("hospital", site, expected_exit_code=2).stderr


def test_join_copies_no_limits_data_or_keys(site, received):
    (received / "data").mkdir()
    for name in ("limits.toml", "signing.key", "tls/private-key.pem", "data/ledger"):
        (received / name).write_bytes(b"foreign")
    join_federation(site, received)
    assert b"foreign" not in read_tree(site).values()


def test_join_refuses_another_sites_bundle_and_another_authority(site, received):
    with pytest.raises(ConfigError, match="certifies no key"):
        join_federation(site, received.with_name("hospital-0"))
    with pytest.raises(ConfigError, match="expected 00"):
        join_federation(site, received, expected_fingerprint="00")


def test_key_replacement_keeps_the_settings_and_refuses_the_old_key(authority, site, received):
    join_federation(site, received)
    edit_config(site, "epsilon = 8.0", "epsilon = 2.0")
    with pytest.raises(ConfigError, match=r"revoked key.*BUNDLE/pending/request\.pem"):
        replace_key(authority, "hospital-20", site / "request.pem")
    roster = replace_key(authority, "hospital-20", create_request(site)).roster
    assert load_hospital_config(site).is_revoked(roster)
    config = join_federation(site, received)
    renewal.check_credentials(config)
    assert config.load_signer().public_key == roster.hospitals_by_id[20].public_key
    assert config.learning.privacy.epsilon == 2


@needs_root
def test_root_installs_a_certificate_that_the_owner_can_read(authority):
    renewal.renew_certificates(authority, ["hospital-0"])
    renewed_path = renewal.get_renewed_path(authority, "hospital-0")
    assert renewed_path.stat().st_mode & 0o777 == 0o644
    with tempfile.TemporaryDirectory(dir="/tmp") as site:
        shutil.copytree(authority.directory.with_name("hospital-0"), site, dirs_exist_ok=True)
        subprocess.run(["chown", "-R", "4321:4321", site], check=True)
        renewal.install_certificates(config := load_hospital_config(Path(site)), renewed_path)
        assert config.credentials.certificate_path.read_bytes() == renewed_path.read_bytes()
        assert {path.stat().st_uid for path in Path(site).rglob("*")} == {4321}


def test_service_is_checked_as_its_user_before_it_starts(site, received, tmp_path, monkeypatch):
    config, commands = join_federation(site, received), []
    monkeypatch.setattr(service, "UNIT_DIRECTORY", tmp_path)
    monkeypatch.setattr(service, "_run_command", lambda *command: commands.append(command))
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(shutil, "which", lambda name: name)
    monkeypatch.setattr(pwd, "getpwnam", {}.__getitem__)
    unit_name = service.install_service(config, "padsum")
    assert [command[0] for command in commands] == ["useradd", "chown", "runuser", *["systemctl"] * 3]
    assert f" hospital {site}\n" in (tmp_path / unit_name).read_text()
    with pytest.raises(ConfigError, match="cannot stand in a systemd unit"):
        build_unit(config, Path("/srv/a\nExecStartPre=b"))


@pytest.mark.skipif(shutil.which("systemd-analyze") is None, reason="needs systemd-analyze")
@pytest.mark.parametrize("name", ["hospital-0", "coordinator-0", "key-server-0"])
def test_unit_is_valid_and_hardened(authority, tmp_path, name):
    config = load_node_config(authority.directory.with_name(name), NodeConfig)
    (path := tmp_path / "padsum.service").write_text(
        build_unit(config, config.bundle_directory, service.PADSUM_COMMAND)
    )
    assert subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True).stderr == ""
    subprocess.run(["systemd-analyze", "security", "--offline=true", "--threshold=25", path], check=True)
    assert ("AmbientCapabilities=CAP_NET_BIND_SERVICE" in path.read_text()) == (config.role != "hospital")


def test_last_operator_that_can_publish_is_not_removed(tmp_path):
    provision_federation(Federation(hospital_count=11, read_only_operators=("viewer",)), tmp_path)
    authority = load_authority(tmp_path)
    with pytest.raises(ConfigError, match="operator-admin is the last operator"):
        remove_member(authority, "operator-admin")
    assert authority.read_roster().roster.version == 1
    add_operator(authority, OperatorSpec(name="ada"))
    remove_member(authority, "operator-admin")
    assert "operator-admin" not in renewal.list_member_names(authority)


def test_init_prints_each_server_fingerprint_and_join_installs_the_signed_job(tmp_path):
    request_paths = {name: create_request(tmp_path / name) for name in ("coordinator-0", "key-server-0")}
    (tmp_path / "federation.toml").write_text(
        'hospital_count = 11\ncoordinator_count = 3\nread_only_operators = ["ada"]\njob.parameter_count = 1200\n'
        '[[coordinator]]\nrequest = "coordinator-0/request.pem"\n'
        '[[key_server]]\nrequest = "key-server-0/request.pem"\n'
    )
    output = run_padsum("init", tmp_path / "federation.toml", "--output", tmp_path / "federation").stdout
    assert "operators 2." in output
    for name, path in request_paths.items():
        assert f"{name} is enrolled with fingerprint {read_request(path).fingerprint}." in output
    received = load_node_config(tmp_path / "federation/coordinator-0", NodeConfig)
    assert received.load_signed_job() is not None
    config = join_federation(tmp_path / "coordinator-0", received.bundle_directory)
    assert config.load_signed_job() == received.load_signed_job()
