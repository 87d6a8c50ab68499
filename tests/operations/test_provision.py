import shutil
from datetime import timedelta

import msgspec
import pytest
from msgspec.structs import replace

import padsum.operations.renewal as renewal
from padsum.config.federation import Federation, HospitalSpec, parse_federation
from padsum.config.nodes import (
    CONFIG_FILE_NAME,
    NodeConfig,
    check_secret_permissions,
    encode_node_config,
    load_coordinator_config,
    load_hospital_config,
    load_key_server_config,
    load_node_config,
)
from padsum.config.toml import build_table
from padsum.errors import ConfigError
from padsum.operations.authority import load_authority
from padsum.operations.certificates import encode_pem
from padsum.operations.enrolment import create_request
from padsum.operations.membership import add_hospital, remove_member
from padsum.operations.provision import provision_federation
from padsum.transport.pem import describe_expiry, read_certificate, read_private_key


@pytest.fixture
def directory(tmp_path):
    provision_federation(Federation(hospital_count=12, key_server_count=2), tmp_path / "federation")
    return tmp_path / "federation"


def renew_certificate(directory, node_name):
    renewal.renew_certificates(authority := load_authority(directory), [node_name])
    return renewal.get_renewed_path(authority, node_name)


def list_private_keys(directory):
    return [path for path in directory.rglob("*") if path.name in ("private-key.pem", "signing.key")]


def test_every_bundle_loads_after_a_move_and_is_owner_only(directory, tmp_path):
    moved = directory.rename(tmp_path / "moved")
    configs = [load_node_config(path.parent, NodeConfig) for path in moved.glob("*/node.toml")]
    assert len(configs) == 12 + 3 + 2 + 1
    for config in configs:
        assert config.data_directory == moved / config.name / "data"
        assert describe_expiry(renewal.check_credentials(config)) is None
    assert [path for path in [moved, *moved.rglob("*")] if path.stat().st_mode & 0o077] == []


def test_no_private_key_is_in_two_places(directory):
    contents = [path.read_bytes() for path in list_private_keys(directory)]
    assert len(contents) == len(set(contents)) == 3 + 12 * 2 + 3 * 3 + 2 + 1


def test_key_servers_cover_the_shards_that_hospitals_dial(directory):
    keys = load_hospital_config(directory / "hospital-5").keys
    first, last = (load_key_server_config(directory / f"key-server-{index}") for index in range(2))
    assert (first.first_hospital_id, first.end_hospital_id, last.end_hospital_id) == (0, last.first_hospital_id, None)
    assert keys.get_device(11, last.first_hospital_id - 1).address == first.listen_address
    assert keys.get_device(11, last.first_hospital_id).address == last.listen_address


def test_saved_config_loads_unchanged(directory):
    config = replace(load_hospital_config(directory / "hospital-0"), max_staleness_s=5.0)
    (config.bundle_directory / CONFIG_FILE_NAME).write_bytes(encode_node_config(config))
    assert load_hospital_config(config.bundle_directory) == config


def test_existing_federation_is_never_overwritten(directory):
    with pytest.raises(ConfigError, match="not empty"):
        provision_federation(Federation(hospital_count=12), directory)


def test_failed_provisioning_leaves_nothing(tmp_path):
    federation = Federation(hospital_count=12, hospitals=(HospitalSpec(request=tmp_path / "missing.pem"),))
    with pytest.raises(ConfigError, match=r"missing\.pem"):
        provision_federation(federation, tmp_path / "federation")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("file_name", "old", "new", "expected_message"),
    [
        ("node.toml", "version = 1", "version = 2", "version = 2 is not supported"),
        ("node.toml", 'role = "hospital"', 'role = "coordinator"', "role = 'coordinator'; expected 'hospital'"),
        ("node.toml", "min_participants = 11", "min_participants = 9", "min_participants=9"),
        ("roster.json", '"content":"', '"content":"AAAA', r"roster\.json: "),
    ],
)
def test_edited_bundle_is_refused(directory, file_name, old, new, expected_message):
    path = directory / "hospital-0" / file_name
    path.write_text(path.read_text().replace(old, new, 1))
    with pytest.raises(ConfigError, match=expected_message):
        load_hospital_config(path.parent)


def test_edited_roster_is_refused(directory):
    signed = load_hospital_config(directory / "hospital-0").signed_roster
    content = msgspec.msgpack.encode(replace(signed.statement, roster=replace(signed.roster, version=2)))
    (directory / "hospital-0/roster.json").write_bytes(msgspec.json.encode(replace(signed, content=content)))
    with pytest.raises(ConfigError, match="signature of the roster authority is invalid"):
        load_hospital_config(directory / "hospital-0")


@pytest.mark.parametrize("mode", [0o640, 0o660, 0o460, 0o444, 0o404])
def test_readable_secret_is_refused(directory, mode):
    (directory / "hospital-0" / "signing.key").chmod(mode)
    with pytest.raises(ConfigError, match=rf"signing\.key has mode={mode:o}"):
        check_secret_permissions(load_hospital_config(directory / "hospital-0"))


def test_secrets_are_accepted_as_kubernetes_mounts_them(directory, tmp_path_factory):
    bundle_directory, volume_directory = directory / "hospital-0", tmp_path_factory.mktemp("volume")
    public_key = load_hospital_config(bundle_directory).load_signer().public_key
    for path in (bundle_directory / "signing.key", bundle_directory / "tls" / "private-key.pem"):
        path.symlink_to(path.rename(volume_directory / path.name))
        path.chmod(0o440)
    check_secret_permissions(config := load_hospital_config(bundle_directory))
    assert config.load_signer().public_key == public_key


def test_enrolled_hospital_keeps_its_private_keys_at_the_site(tmp_path):
    site = tmp_path / "site"
    hospitals = (HospitalSpec(name="St. Mary's", request=create_request(site)),)
    provision_federation(Federation(hospital_count=12, hospitals=hospitals), tmp_path / "federation")
    assert list_private_keys(tmp_path / "federation" / "hospital-0") == []
    shutil.copytree(tmp_path / "federation" / "hospital-0", site, dirs_exist_ok=True)
    config = load_hospital_config(site)
    renewal.check_credentials(config)
    assert config.load_signer().public_key == config.roster.hospitals_by_id[0].public_key
    assert create_request(site) != site / "request.pem"
    renewal.check_credentials(config)


def test_one_request_cannot_enrol_two_hospitals(directory, tmp_path):
    authority, spec = load_authority(directory), HospitalSpec(request=create_request(tmp_path / "site"))
    add_hospital(authority, spec)
    with pytest.raises(ConfigError, match="has the key of hospital_id=12"):
        add_hospital(authority, spec)
    assert authority.read_roster().roster.version == 2


def test_hospital_ids_are_not_reused_and_removed_hospitals_are_not_renewed(directory):
    authority = load_authority(directory)
    remove_member(authority, "Hospital-11")
    config = add_hospital(authority, HospitalSpec(name="North"))
    assert (config.hospital_id, config.roster.version) == (12, 3)
    assert load_hospital_config(directory / "hospital-12") == config
    assert {"hospital-11", "hospital-12"} & set(renewal.list_member_names(authority)) == {"hospital-12"}
    remove_member(authority, "11")
    with pytest.raises(ConfigError, match="member='13' is not in roster version=3"):
        remove_member(authority, "13")


def test_renewal_replaces_both_certificates_of_a_coordinator(directory):
    config = load_coordinator_config(directory / "coordinator-0")
    paths = [credentials.certificate_path for credentials in renewal.list_credentials(config)]
    previous = [read_certificate(path) for path in paths]
    renewal.install_certificates(config, renew_certificate(directory, config.name))
    for old, new in zip(previous, map(read_certificate, paths), strict=True):
        assert new != old
        assert (new.subject, new.issuer, list(new.extensions)) == (old.subject, old.issuer, list(old.extensions))


def test_certificate_of_another_node_or_federation_is_not_installed(directory, tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path / "other")
    config = load_hospital_config(directory / "hospital-0")
    previous = config.credentials.certificate_path.read_bytes()
    with pytest.raises(ConfigError, match="certifies 'hospital-1'"):
        renewal.install_certificates(config, renew_certificate(directory, "hospital-1"))
    with pytest.raises(ConfigError, match="this federation's authority"):
        renewal.install_certificates(config, renew_certificate(tmp_path / "other", config.name))
    assert config.credentials.certificate_path.read_bytes() == previous


def test_expiry_is_announced_ahead_and_then_refused(directory):
    config = load_hospital_config(directory / "hospital-0")
    certificate_authority = load_authority(directory).get_issuer("tls")
    public_key = read_private_key(config.credentials.private_key_path).public_key()

    def write_certificate(lifetime):
        certificate = certificate_authority.issue_certificate(config.name, public_key, lifetime)
        config.credentials.certificate_path.write_bytes(encode_pem(certificate))

    write_certificate(timedelta(days=10))
    assert "expires in 10.0 days" in describe_expiry(renewal.check_credentials(config))
    write_certificate(timedelta(hours=-1))
    with pytest.raises(ConfigError, match="is valid only from"):
        renewal.check_credentials(config)


@pytest.mark.parametrize(
    "options", [{"host": "db", "port": 5432}, {"server_address": "DB:5432"}, {"address": "/run/db"}, {"addresses.0": 1}]
)
def test_trainer_options_are_not_read_or_written_as_addresses(tmp_path, options):
    table = {"hospital_count": 12, "job": {"trainer": "plugin:create_trainer", "trainer_options": options}}
    stored_table = build_table(parse_federation(table, "test federation"))
    federation = parse_federation(stored_table, "test federation")
    assert federation.job.trainer_options == options
    with pytest.raises(ConfigError, match="padsum job start"):
        provision_federation(federation, tmp_path / "federation")


def test_added_hospital_needs_a_key_device_exactly_if_its_peers_have_one(directory, tmp_path):
    table = {"hospital": [{"key_device": [{"address": "127.0.0.1:9", "max_key_age_s": 600}]}] * 12}
    provision_federation(federation := parse_federation(table, "test"), tmp_path / "devices")
    with pytest.raises(ConfigError, match="has no key_device for that link"):
        add_hospital(load_authority(directory), federation.hospitals[0])
    authority = load_authority(tmp_path / "devices")
    with pytest.raises(ConfigError, match="hospital 12, which has no key_device"):
        add_hospital(authority, HospitalSpec())
    assert [add_hospital(authority, federation.hospitals[0]).hospital_id for _ in range(2)] == [12, 13]
