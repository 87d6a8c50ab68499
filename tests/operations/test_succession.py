"""Rotations and replacements of the authority, with real bundles and TLS handshakes, and without daemons."""

import asyncio
import contextlib
import shutil
import ssl
from datetime import timedelta
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from padsum.cli.main import create_app
from padsum.config.federation import CoordinatorSpec, Federation, HospitalSpec, OperatorSpec
from padsum.config.nodes import NodeConfig, load_node_config, read_latest_roster
from padsum.config.trust import install_trust, prepare_etcd_credentials
from padsum.errors import ConfigError
from padsum.operations import membership, renewal, resizing
from padsum.operations.adoption import compute_record_fingerprint
from padsum.operations.authority import load_authority
from padsum.operations.authority_keys import PASSPHRASE_VARIABLE
from padsum.operations.certificates import encode_pem, encode_private_key, generate_private_key
from padsum.operations.enrolment import create_request
from padsum.operations.joining import join_federation
from padsum.operations.provision import provision_federation
from padsum.operations.reconciliation import reconcile_rosters
from padsum.operations.succession import rotate_authority
from padsum.operations.transaction import complete_transaction
from padsum.protocol.authorities import VERSIONS_PER_AUTHORITY
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import is_issued_by, verify_operator_signature
from padsum.protocol.roster import check_successor, sign_roster
from padsum.storage import hold_lock
from padsum.transport import sessions
from padsum.transport.pem import read_certificate, read_certificates
from padsum.transport.tls import create_client_context, create_server_context
from tests.support.interruptions import iterate_interruptions, read_tree
from tests.support.operators import create_operator_signer


@pytest.fixture(autouse=True)
def fresh_sessions(monkeypatch):
    monkeypatch.setattr(sessions, "_applied_roster", None)
    monkeypatch.setattr(sessions, "_authority_keys", [])
    monkeypatch.setattr(sessions, "_revoked_keys", set())
    monkeypatch.setattr(sessions, "_revoked_etcd_serials", set())
    monkeypatch.delenv(PASSPHRASE_VARIABLE, raising=False)


@pytest.fixture
def office(tmp_path):
    """The authority with one operator. The nodes' bundles are in `sites`."""
    provision_federation(Federation(hospital_count=12), sites := tmp_path / "sites")
    (office := tmp_path / "office").mkdir()
    for name in ("authority", "operator-admin"):
        (sites / name).rename(office / name)
    return office


def load_site(office, name):
    return load_node_config(office.parent / "sites" / name, NodeConfig)


def run_command(*arguments):
    result = CliRunner().invoke(create_app(arguments[0]), list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def rotate(office):
    return rotate_authority(load_authority(office)).signed_roster


def adopt(office, name, *options):
    fingerprint = compute_record_fingerprint(load_authority(office).succession[-1])
    arguments = office / "authority/roster.json", "--fingerprint", fingerprint, *options
    return run_command("authority", "adopt", office.parent / "sites" / name, *arguments)


def open_session(client_credentials, server_credentials):
    """Return the server's end. Both ends have the roster that this process has applied."""
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = create_client_context(client_credentials).wrap_bio(to_client, to_server)
    server = create_server_context(server_credentials).wrap_bio(to_server, to_client, server_side=True)
    for session in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            session.do_handshake()
    assert server.getpeercert() and client.getpeercert()
    return server


def certify_other_key(authority, config):
    """Give the bundle a key that no roster knows, with the links that `authority` has."""
    private_key = generate_private_key()
    certificate = authority.get_issuer("tls").issue_certificate(config.name, private_key.public_key(), timedelta(1))
    links = read_certificates(config.credentials.certificate_path)[1:]
    config.credentials.certificate_path.write_bytes(b"".join(map(encode_pem, (certificate, *links))))
    config.credentials.private_key_path.write_bytes(encode_private_key(private_key))


@pytest.mark.parametrize("known_count", [0, 1, 2])
def test_node_that_has_missed_rotations_connects_to_one_that_has_a_new_key(office, known_count):
    signed_rosters, hospital = [rotate(office) for _ in range(3)], load_site(office, "hospital-0")
    server = membership.replace_key(load_authority(office), "coordinator-1")
    for signed_roster in signed_rosters[:known_count]:
        assert install_trust(hospital, signed_roster)
        sessions.apply_roster(signed_roster)
    open_session(hospital.credentials, server.credentials)

    sessions.apply_roster(latest := load_authority(office).read_roster())
    open_session(hospital.credentials, server.credentials)
    assert check_successor(hospital.signed_roster, latest, hospital.authority_public_key)


@pytest.mark.parametrize("earlier_count", [0, 1])
@pytest.mark.parametrize("name", ["hospital-0", "coordinator-1", "key-server-0"])
def test_former_authority_certifies_no_other_key(office, name, earlier_count):
    server, peer = load_site(office, "coordinator-0"), load_site(office, name)
    for _ in range(earlier_count):
        install_trust(peer, rotate(office))
    certify_other_key(load_authority(office), peer)
    session = open_session(peer.credentials, server.credentials)

    install_trust(server, signed_roster := rotate(office))
    sessions.apply_roster(signed_roster)

    with pytest.raises(ssl.SSLEOFError):
        session.read()
    with pytest.raises(ssl.SSLError, match="only by a former authority"):
        open_session(peer.credentials, server.credentials)


def test_revoked_keys_stay_revoked_and_get_no_new_certificate(office):
    authority, server = load_authority(office), load_site(office, "coordinator-0")
    membership.replace_key(authority, "hospital-1")
    membership.remove_member(authority, "hospital-2")
    membership.remove_member(authority, "key-server-0")
    install_trust(server, signed_roster := rotate(office))
    sessions.apply_roster(signed_roster)

    assert not {"hospital-2", "key-server-0"} & signed_roster.roster.read_renewals().keys()
    open_session(load_node_config(office / "hospital-1", NodeConfig).credentials, server.credentials)
    for name in ("hospital-1", "hospital-2", "key-server-0"):
        config = load_site(office, name)
        assert not install_trust(config, signed_roster)
        with pytest.raises(ssl.SSLError, match=r"revoked|former authority"):
            open_session(config.credentials, server.credentials)


def test_job_signature_outlasts_a_rotation_and_the_former_authority_adds_no_signer(office):
    former, operator = load_authority(office), load_node_config(office / "operator-admin", NodeConfig)
    reader = membership.add_operator(former, OperatorSpec(name="reader", read_only=True))
    signature, first_certificate = operator.load_signer().sign("job", 1), operator.load_authority_certificate()
    roster = rotate(office).roster

    assert verify_operator_signature(signature, "job", 1, first_certificate, roster) == "admin"
    reader_key = read_certificate(reader.credentials.certificate_path).public_key()
    promoted = former.get_issuer("tls").issue_certificate(reader.name, reader_key, timedelta(1))
    reader.credentials.certificate_path.write_bytes(encode_pem(promoted))
    for signer in (create_operator_signer(authority=former.get_issuer("tls")), reader.load_signer()):
        with pytest.raises(ProtocolError, match="no certificate of this federation's authority"):
            verify_operator_signature(signer.sign("job", 1), "job", 1, first_certificate, roster)


def test_former_authority_signs_no_roster_that_a_node_accepts_even_without_its_data_directory(office):
    shutil.copytree(office, copy := office.with_name("copy"))
    former, site = load_authority(copy), load_site(office, "hospital-0")
    install_trust(site, rotated := rotate(office))
    held, trusted_key = read_latest_roster(load_site(office, "hospital-0")), site.authority_public_key
    assert held == rotated

    assert not check_successor(held, sign_roster(replace(site.roster, version=99_999), former.signer), trusted_key)
    first, second = rotated.roster.authorities
    for fields, message in [
        ({"version": 100_002, "authorities": ()}, "outside its authority's range"),
        ({"version": 100_002}, "signature of the roster authority is invalid"),
        ({"version": 100_002, "authorities": (first, replace(second, public_key=trusted_key))}, "is invalid"),
        ({"version": 100 * VERSIONS_PER_AUTHORITY + 1, "authorities": (second, first)}, "as a replacement"),
    ]:
        with pytest.raises(ProtocolError, match=message):
            check_successor(held, sign_roster(replace(rotated.roster, **fields), former.signer), trusted_key)
    with pytest.raises(ProtocolError, match="lacks a change of the authority"):
        check_successor(held, (rotate(copy), rotate(copy))[1], trusted_key)


def test_old_copy_cannot_continue_after_a_rotation(office):
    shutil.copytree(office, copy := office.with_name("copy"))
    rotated, before = rotate(office), read_tree(copy)
    with pytest.raises(ConfigError, match="keys of a former authority"):
        reconcile_rosters(load_authority(copy), [rotated] * 3)
    assert read_tree(copy) == before


def test_rotation_by_an_old_copy_is_merged_with_the_revocations_that_it_lacked(office):
    shutil.copytree(office, copy := office.with_name("copy"))
    added = membership.add_hospital(authority := load_authority(office), HospitalSpec())
    membership.replace_key(authority, "hospital-1")
    committed, server = authority.read_roster(), load_site(office, "coordinator-0")
    with pytest.raises(ProtocolError, match="lacks"):
        check_successor(committed, rotate(copy), server.authority_public_key)

    reconcile_rosters(load_authority(copy), [committed] * 3)

    merged, revoked = load_authority(copy).read_roster(), load_site(office, "hospital-1")
    assert check_successor(committed, merged, server.authority_public_key)
    install_trust(server, merged)
    sessions.apply_roster(merged)
    open_session(added.credentials, server.credentials)
    assert not install_trust(revoked, merged)
    with pytest.raises(ssl.SSLError, match="revoked"):
        open_session(revoked.credentials, server.credentials)


def test_coordinator_with_an_unwritable_bundle_gives_etcd_only_the_new_authority(office):
    (config := load_site(office, "coordinator-0")).data_directory.mkdir()
    sessions.apply_roster(rotate(office))
    with hold_lock(config.bundle_directory):
        credentials = prepare_etcd_credentials(config)
    assert read_certificates(credentials.authority_path) == load_authority(office).issuers["etcd-tls"][:1]
    assert is_issued_by(read_certificate(credentials.certificate_path), read_certificate(credentials.authority_path))
    open_session(credentials, credentials)


def test_site_joins_and_installs_files_after_rotations_that_it_has_missed(office, tmp_path):
    rotate(office)
    membership.add_hospital(load_authority(office), HospitalSpec(request=create_request(site := tmp_path / "new")))
    join_federation(site, office / "hospital-12", accepts_limits=True)
    rotate(office)
    membership.replace_key(load_authority(office), "hospital-12", create_request(site))
    assert renewal.has_current_certificate(join_federation(site, office / "hospital-12"))

    renewal.renew_certificates(authority := load_authority(office), [name := "coordinator-0"])
    path = renewal.get_renewed_path(authority, name)
    with pytest.raises(ConfigError, match="first install the authority's roster"):
        renewal.install_certificates(load_site(office, name), path)
    renewal.install_roster_certificates(load_site(office, name), office / "authority/roster.json")
    renewal.install_certificates(config := load_site(office, name), path)
    assert read_certificate(config.etcd_credentials.certificate_path) == authority.read_issued("etcd-tls", name)[0]
    open_session(load_site(office, "hospital-0").credentials, config.credentials)


async def test_interrupted_rotation_takes_effect_completely_or_not_at_all(office):
    site, versions = load_site(office, "hospital-0"), set()
    async for _ in iterate_interruptions(office, lambda: rotate(office), write_stride=7):
        authority = load_authority(office)
        versions.add((signed_roster := authority.read_roster()).roster.version)
        check_successor(site.signed_roster, signed_roster, site.authority_public_key)
        assert is_issued_by(authority.read_issued("tls", site.name)[0], authority.issuers["tls"][0])
    assert versions == {1, 100_001}


async def test_next_start_completes_an_interrupted_installation(office):
    signed_roster, config = rotate(office), load_site(office, "coordinator-0")
    async for _ in iterate_interruptions(config.bundle_directory, lambda: install_trust(config, signed_roster)):
        restarted = load_site(office, config.name)
        install_trust(restarted, read_latest_roster(restarted))
        renewal.check_credentials(restarted)
        assert renewal.has_current_certificate(restarted)


def test_passphrase_protects_every_key_and_outlasts_a_rotation(office, tmp_path, monkeypatch):
    secret, wrong = tmp_path / "secret", tmp_path / "wrong"
    secret.write_bytes("\ufeffcafe\u0301 au\u00a0lait, no sugar \r\n \r\n".encode())
    wrong.write_text("café au lait, no sugar!")
    signing_key = load_authority(office).signer.get_private_key().hex().encode()
    run_command("authority", "passphrase", office, "--new-file", secret)
    secret.write_text("caf\u00e9 au lait, no sugar")

    before = read_tree(office / "authority")
    assert not any(b"PRIVATE KEY" in content or signing_key in content for content in filter(None, before.values()))
    run_command("member", "list", office)
    with pytest.raises(ConfigError, match=PASSPHRASE_VARIABLE):
        run_command("member", "remove", office, "3", "--offline")
    monkeypatch.setenv(PASSPHRASE_VARIABLE, str(wrong))
    with pytest.raises(ConfigError, match="passphrase is wrong"):
        rotate(office)
    assert read_tree(office / "authority") == before

    monkeypatch.setenv(PASSPHRASE_VARIABLE, str(secret))
    rotate(office)
    assert not any(b"PRIVATE KEY" in content for content in filter(None, read_tree(office / "authority").values()))
    run_command("authority", "passphrase", office, "--remove")
    monkeypatch.delenv(PASSPHRASE_VARIABLE)
    run_command("member", "remove", office, "3", "--offline")


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"short\n", "has 5 characters"),
        (b"first of two lines\nsecond", "one line"),
        ("x".encode("utf-16") * 9, "UTF-8"),
    ],
)
def test_unusable_passphrase_is_refused(office, tmp_path, content, message):
    (path := tmp_path / "secret").write_bytes(content)
    with pytest.raises(ConfigError, match=message):
        run_command("authority", "passphrase", office, "--new-file", path)


def test_lost_directory_is_replaced_from_the_sites_certificates(office, tmp_path):
    membership.replace_key(load_authority(office), "hospital-1")
    old_hospital = shutil.copytree(tmp_path / "sites/hospital-1", tmp_path / "sites/revoked")
    shutil.rmtree(tmp_path / "sites/hospital-1")
    (office / "hospital-1").rename(tmp_path / "sites/hospital-1")
    addresses = [spec.address for spec in load_authority(office).federation.coordinators]
    shutil.rmtree(office / "authority")
    (federation_path := tmp_path / "federation.toml").write_text("hospital_count = 12")
    with pytest.raises(ConfigError, match="--federation"):
        run_command("authority", "replace", office)
    with pytest.raises(ConfigError, match=r"hospital-0, .*key-server-0 are unknown"):
        run_command("authority", "replace", office, "--federation", federation_path)
    shutil.rmtree(tmp_path / "sites/hospital-5/tls")

    arguments = "--federation", federation_path, "--certificates", tmp_path / "sites", "--allow-missing"
    assert "hospital-5 has no new certificate" in run_command("authority", "replace", office, *arguments)

    federation_key = load_site(office, "hospital-1").federation_key
    for name in ("hospital-1", "coordinator-0", "coordinator-1"):
        assert "Warning" not in adopt(office, name)
        renewal.check_credentials(load_site(office, name))
    assert "already" in adopt(office, "hospital-1")
    assert "no certificate for the key" in adopt(office, old_hospital.name)
    assert load_site(office, "hospital-1").federation_key == federation_key
    first, second = (load_site(office, f"coordinator-{key}") for key in range(2))
    open_session(first.etcd_credentials, second.etcd_credentials)
    assert [spec.address for spec in load_authority(office).federation.coordinators] == addresses
    replaced = membership.replace_key(load_authority(office), "hospital-5")
    sessions.apply_roster(latest := rotate(office))
    assert check_successor(first.signed_roster, latest, first.authority_public_key)
    open_session(replaced.credentials, first.credentials)
    with pytest.raises(ssl.SSLError, match="revoked"):
        open_session(load_site(office, old_hospital.name).credentials, first.credentials)


@pytest.mark.parametrize("count", [3, 5])
def test_rotation_and_replacement_follow_the_number_of_coordinators(office, tmp_path, count):
    resizing.request_five_coordinators(load_authority(office), [CoordinatorSpec()] * 2)
    if count == 3:
        resizing.request_three_coordinators(load_authority(office))
        resizing.retire_coordinators(load_authority(office))
    expected_names = {f"coordinator-{key}" for key in range(count)}
    assert {name for name in rotate(office).roster.read_renewals() if "coordinator" in name} == expected_names
    addresses = [spec.address for spec in load_authority(office).federation.coordinators]
    shutil.rmtree(office / "authority")
    (federation_path := tmp_path / "federation.toml").write_text("hospital_count = 12")

    # After a rotation, the roster has every certificate.
    assert "A thief may have" in run_command("authority", "replace", office, "--federation", federation_path)

    authority = load_authority(office)
    assert {name for name in authority.read_roster().roster.read_renewals() if "coordinator" in name} == expected_names
    assert [spec.address for spec in authority.federation.coordinators] == addresses


def test_replacement_needs_each_administrators_fingerprint(office):
    site = load_site(office, "hospital-0")
    run_command("authority", "replace", office)
    with pytest.raises(ProtocolError, match="has not adopted"):
        check_successor(site.signed_roster, load_authority(office).read_roster(), site.authority_public_key)
    before = read_tree(site.bundle_directory)
    with pytest.raises(ConfigError, match="is not from authority"):
        run_command(
            "authority", "adopt", site.bundle_directory, office / "authority/roster.json", "--fingerprint", "0" * 32
        )
    assert read_tree(site.bundle_directory) == before


def test_site_refuses_a_replacement_that_lacks_a_revocation_and_an_earlier_replacement(office):
    shutil.copytree(office, copy := office.with_name("copy"))
    membership.remove_member(authority := load_authority(office), "key-server-0")
    (site := load_site(office, "hospital-0")).data_directory.mkdir()
    (site.data_directory / "roster.json").write_bytes(msgspec.json.encode(authority.read_roster()))
    run_command("authority", "replace", copy)
    with pytest.raises(ConfigError, match="a revocation, the removal of key-server-0"):
        adopt(copy, site.name)

    run_command("authority", "replace", office)
    adopt(office, site.name)
    assert read_latest_roster(load_site(office, site.name)) == load_authority(office).read_roster()
    with pytest.raises(ConfigError, match="does not succeed"):
        adopt(copy, site.name, "--discard-changes")


def test_bundle_from_before_an_adoption_does_not_start_on_later_data(office):
    run_command("authority", "replace", office)
    (site := load_site(office, "hospital-0")).data_directory.mkdir()
    shutil.copy(office / "authority/roster.json", site.data_directory)
    with pytest.raises(ConfigError, match="adopt` again"):
        renewal.check_credentials(site)
    adopt(office, site.name)
    renewal.check_credentials(load_site(office, site.name))


async def test_interrupted_adoption_can_be_repeated(office):
    await asyncio.to_thread(run_command, "authority", "replace", office)
    directory = load_site(office, "coordinator-0").bundle_directory
    async for _ in iterate_interruptions(directory, lambda: adopt(office, directory.name)):
        complete_transaction(directory)
        renewal.check_credentials(load_site(office, directory.name))
        adopt(office, directory.name)
        assert load_site(office, directory.name).roster.version == 100 * VERSIONS_PER_AUTHORITY + 1


@pytest.mark.parametrize("lost_pattern", ["signing.key", "private-key.pem", "*[.-]key*"])
@pytest.mark.parametrize("remaining_bytes", [0, 100])
def test_replacement_of_damaged_keys_keeps_the_passphrase(office, tmp_path, monkeypatch, lost_pattern, remaining_bytes):
    (secret := tmp_path / "secret.txt").write_text("a long passphrase")
    run_command("authority", "passphrase", office, "--new-file", secret)
    for path in filter(Path.is_file, (office / "authority").rglob(lost_pattern)):
        path.write_bytes(path.read_bytes()[:remaining_bytes])
    monkeypatch.setenv(PASSPHRASE_VARIABLE, str(secret))
    assert "no passphrase" not in run_command("authority", "replace", office)
    paths = filter(Path.is_file, (office / "authority").rglob("*"))
    assert not [path for path in paths if b"PRIVATE KEY" in path.read_bytes()]
