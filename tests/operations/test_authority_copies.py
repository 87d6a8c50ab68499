"""Rosters of two copies of the authority directory, and the authority's own records."""

import base64
import itertools
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.federation import AggregatorSpec, Federation, HospitalSpec, OperatorSpec
from padsum.config.keys import KeyDevice
from padsum.config.nodes import load_coordinator_config, load_hospital_config, load_operator_config, read_latest_roster
from padsum.errors import ConfigError, PadsumError
from padsum.operations import membership, renewal, rosters
from padsum.operations.authority import load_authority
from padsum.operations.bundles import build_operator_config, create_node_keys, write_bundle
from padsum.operations.enrolment import create_request
from padsum.operations.membership import UnknownMemberError
from padsum.operations.provision import provision_federation
from padsum.operations.reconciliation import reconcile_rosters
from padsum.operations.replacement import move_server
from padsum.protocol.errors import ProtocolError
from padsum.protocol.operators import compute_key_digest, is_read_only, verify_operator_signature
from padsum.protocol.roster import check_successor, verify_roster
from padsum.transport.pem import read_certificate
from padsum.transport.tls import Identity

CHANGES = {
    "add": lambda authority: membership.add_hospital(authority, HospitalSpec()),
    "add-aggregator": lambda authority: membership.add_aggregator(authority, AggregatorSpec()),
    "add-operator": lambda authority: membership.add_operator(authority, OperatorSpec(name="eve")),
    "remove": lambda authority: membership.remove_member(authority, "7"),
    "revoke": lambda authority: membership.remove_member(authority, "key-server-0"),
    "replace-key": lambda authority: membership.replace_key(authority, "hospital-3"),
    "move": lambda authority: move_server(authority, Identity("coordinator", "0"), Address("127.0.0.1", 9000)),
}
# Repeated by another copy, these certify another key for the same name.
KEY_CHANGE_NAMES = ("add", "add-aggregator", "add-operator", "replace-key")


@pytest.fixture(scope="module")
def template(tmp_path_factory):
    provision_federation(Federation(hospital_count=12), directory := tmp_path_factory.mktemp("template"))
    for path in directory.glob("hospital-[1-9]*"):
        shutil.rmtree(path)
    return directory


@pytest.fixture
def latest(template, tmp_path):
    return load_authority(shutil.copytree(template, tmp_path / "latest"))


@pytest.fixture
def restored(template, tmp_path):
    return load_authority(shutil.copytree(template, tmp_path / "restored"))


def get_key_digest(authority, name):
    return compute_key_digest(read_certificate(authority.directory.parent / name / "tls/certificate.pem"))


def test_each_roster_succeeds_all_earlier_ones(latest):
    chain = [latest.read_roster()]
    for change in (
        *CHANGES.values(),
        CHANGES["replace-key"],
        lambda authority: membership.remove_member(authority, "12"),
    ):
        change(latest)
        chain.append(latest.read_roster())
    for earlier, later in itertools.combinations(chain, 2):
        assert check_successor(earlier, later, latest.signer.public_key)
        assert not check_successor(later, earlier, latest.signer.public_key)


@pytest.mark.parametrize(
    ("name", "is_repeated"), [*((key, False) for key in CHANGES), *((key, True) for key in KEY_CHANGE_NAMES)]
)
def test_fork_is_refused_at_any_version_and_its_merge_succeeds_both(latest, restored, name, is_repeated):
    CHANGES[name](latest)
    committed = latest.read_roster()
    if is_repeated:
        CHANGES[name](restored)
    for reference in ("hospital-1", "coordinator-2"):
        membership.remove_member(restored, reference)
        with pytest.raises(ProtocolError, match="two copies of the authority"):
            check_successor(committed, fork := restored.read_roster(), latest.signer.public_key)

    assert len(reconcile_rosters(restored, [committed, committed])) == is_repeated

    merged = restored.read_roster()
    assert all(check_successor(earlier, merged, latest.signer.public_key) for earlier in (committed, fork))
    assert merged.roster.hospital_ids == committed.roster.hospital_ids - {1}
    assert merged.keys_by_name == committed.keys_by_name
    assert [member.member_id for member in merged.roster.coordinators] == [0, 1]


@pytest.mark.parametrize("name", ["operator-eve", "key-server-0", "coordinator-2", "aggregator-0"])
@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("later_change_count", [0, 1])
def test_removal_by_an_old_copy_revokes_the_key_that_has_replaced_the_known_one(
    latest, tmp_path, name, is_offline, later_change_count
):
    CHANGES["add-operator"](latest), CHANGES["add-aggregator"](latest)
    restored = load_authority(shutil.copytree(latest.directory, tmp_path / "restored/authority").parent)
    config = membership.replace_key(latest, name)
    for _ in range(later_change_count):
        CHANGES["add"](latest)
    committed = latest.read_roster()

    if not is_offline:
        reconcile_rosters(restored, [committed, committed])
    membership.remove_member(restored, name)
    assert reconcile_rosters(restored, [committed, committed]) == []

    assert check_successor(committed, published := restored.read_roster(), latest.signer.public_key)
    assert config.is_revoked(published.roster)
    assert published.roster.aggregator_ids == (set() if name == "aggregator-0" else {0})
    if name == "coordinator-2":
        serial_number = read_certificate(config.etcd_credentials.certificate_path).serial_number
        assert f"{serial_number:x}" in published.roster.revoked_etcd_serials


@pytest.mark.parametrize("is_removed_again", [False, True])
def test_merge_keeps_a_coordinator_that_was_admitted_again_after_the_copy(latest, tmp_path, is_removed_again):
    membership.remove_member(latest, "coordinator-2")
    restored = load_authority(shutil.copytree(latest.directory, tmp_path / "restored/authority").parent)
    config, committed = membership.replace_key(latest, "coordinator-2"), latest.read_roster()
    CHANGES["remove"](restored)
    if is_removed_again:
        membership.replace_key(restored, "coordinator-2"), membership.remove_member(restored, "coordinator-2")

    reconcile_rosters(restored, [committed, committed])

    roster = restored.read_roster().roster
    assert roster.coordinators == committed.roster.coordinators[: 3 - is_removed_again]
    assert config.is_revoked(roster) == is_removed_again


def test_one_coordinator_cannot_cause_a_merge(latest, restored):
    CHANGES["add"](latest), CHANGES["remove"](restored)
    own = latest.read_roster()
    assert reconcile_rosters(latest, [restored.read_roster(), own, own]) == []
    assert latest.read_roster() == own


def test_only_the_recorded_key_acts_as_an_added_hospital(latest, restored):
    CHANGES["add"](latest), CHANGES["add"](restored)
    signed_roster = latest.read_roster()
    assert signed_roster.find_refusal(12, get_key_digest(latest, "hospital-12")) is None
    assert "another key" in signed_roster.find_refusal(12, get_key_digest(restored, "hospital-12"))


def test_key_record_is_signed(latest):
    CHANGES["add-operator"](latest)
    signed_roster = latest.read_roster()
    content = msgspec.msgpack.encode(replace(signed_roster.statement, keys=()))
    with pytest.raises(ProtocolError, match="signature"):
        verify_roster(replace(signed_roster, content=content), latest.signer.public_key)


def test_node_keeps_its_roster_if_its_bundle_gets_a_fork(latest, restored):
    CHANGES["remove"](latest), CHANGES["add"](restored), CHANGES["add"](restored)
    (data_directory := latest.directory.parent / "hospital-0/data").mkdir()
    shutil.copy(latest.directory / "roster.json", data_directory)
    shutil.copy(restored.directory / "roster.json", data_directory.parent)
    assert read_latest_roster(load_hospital_config(data_directory.parent)) == latest.read_roster()


def test_restored_copy_revokes_keys_and_serial_numbers_that_it_has_not_issued(latest, restored):
    CHANGES["add-operator"](latest), CHANGES["move"](latest), CHANGES["add"](latest)
    renewal.install_local_renewals(latest, renewal.renew_certificates(latest, ["coordinator-2"]))
    reconcile_rosters(restored, [latest.read_roster()])
    with pytest.raises(ConfigError, match=r"another copy .* hospital-12"):
        renewal.renew_certificates(restored)

    for name in ("operator-eve", "coordinator-2"):
        membership.remove_member(restored, name)
    membership.replace_key(restored, "hospital-12")
    CHANGES["add-aggregator"](restored)

    roster = restored.read_roster().roster
    assert all(roster.is_revoked(get_key_digest(latest, name)) for name in ("operator-eve", "hospital-12"))
    credentials = load_coordinator_config(latest.directory.parent / "coordinator-2").etcd_credentials
    assert f"{read_certificate(credentials.certificate_path).serial_number:x}" in roster.revoked_etcd_serials
    assert roster.list_endpoints("coordinator")[0].address == "127.0.0.1:9000"
    assert "hospital-12" in renewal.renew_certificates(restored)


def certify_unrecorded_operator(authority, name):
    """Add an operator, or replace its key, as releases up to 0.3.0 did."""
    with authority.open_transaction() as transaction:
        roster, issued = authority.read_roster().roster, authority.read_issued("tls", f"operator-{name}")
        if issued:
            revoked_keys = (compute_key_digest(issued[0]),)
            authority.sign_roster(transaction, replace(roster, version=roster.version + 1, revoked_keys=revoked_keys))
        config = build_operator_config(authority, authority.read_roster(), name)
        write_bundle(transaction, authority, config, create_node_keys())
    return config


def assert_revoked(config, signed_roster):
    assert config.is_revoked(signed_roster.roster)
    signature = config.load_signer().sign("job", b"")
    with pytest.raises(ProtocolError, match="revoked"):
        verify_operator_signature(signature, "job", b"", config.load_authority_certificate(), signed_roster.roster)


def test_restored_copy_revokes_an_operator_that_an_earlier_release_has_added(latest, restored):
    config = certify_unrecorded_operator(latest, "eve")
    reconcile_rosters(restored, [latest.read_roster()] * 3)
    with pytest.raises(UnknownMemberError, match="--by-name"):
        membership.remove_member(restored, "operator-eve")

    membership.remove_member(restored, "operator-eve", is_by_name=True)

    assert_revoked(config, restored.read_roster())
    reconcile_rosters(latest, [restored.read_roster()] * 3)
    assert "operator-eve" not in renewal.list_member_names(latest)
    with pytest.raises(ConfigError, match="every key of operator-eve"):
        membership.replace_key(latest, "operator-eve")
    with pytest.raises(ConfigError, match="every key of operator-eve"):
        CHANGES["add-operator"](restored)


@pytest.mark.parametrize("command", ["remove", "remove --offline", "replace-key"])
def test_restored_copy_revokes_an_operator_whose_key_an_earlier_release_has_replaced(latest, restored, command):
    certify_unrecorded_operator(latest, "eve")
    shutil.copytree(latest.directory, restored.directory, dirs_exist_ok=True)
    config = certify_unrecorded_operator(latest, "eve")
    if command == "remove --offline":
        membership.remove_member(restored, "operator-eve")
    reconcile_rosters(restored, [latest.read_roster()] * 3)

    (membership.replace_key if command == "replace-key" else membership.remove_member)(restored, "operator-eve")

    assert restored.read_roster().refuses_key(config.name, get_key_digest(latest, config.name))
    if command != "replace-key":
        assert_revoked(config, restored.read_roster())


def test_restored_copy_writes_no_address_that_another_copy_has_changed(latest, restored):
    addresses = {key: Address("127.0.0.8", 7000 + 10 * key) for key in (0, 1)}
    for key, address in addresses.items():
        move_server(latest, Identity("coordinator", str(key)), address)
    reconcile_rosters(restored, [latest.read_roster()] * 3)
    with pytest.raises(ConfigError, match=r"has moved coordinator-0.* 0 127.0.0.8:7000"):
        move_server(restored, Identity("coordinator", "2"), Address("127.0.0.9", 7100))
    with pytest.raises(ConfigError, match="has moved coordinator-1"):
        membership.replace_key(restored, "coordinator-1")
    with pytest.raises(ConfigError, match="has moved coordinator-1"):
        renewal.renew_certificates(restored, ["coordinator-1"])
    assert not renewal.get_renewed_path(restored, "coordinator-1").exists()

    for key, address in (addresses := addresses | {2: Address("127.0.0.9", 7100)}).items():
        move_server(restored, Identity("coordinator", str(key)), address)

    peers = load_coordinator_config(restored.directory.parent / "coordinator-2").peers
    assert {peer.coordinator_id: peer.address for peer in peers} == addresses


def test_operator_whose_key_was_replaced_by_request_is_not_chosen(latest, tmp_path):
    membership.add_operator(latest, OperatorSpec(name="ada"))
    membership.replace_key(latest, "operator-ada", create_request(tmp_path / "laptop"))
    assert load_operator_config(latest.directory.parent).operator_name == "admin"


@pytest.mark.parametrize("has_authority", [True, False])
def test_added_operator_does_not_become_the_signer(latest, has_authority):
    membership.add_operator(latest, OperatorSpec(name="ada"))
    if not has_authority:
        shutil.rmtree(latest.directory)
    assert load_operator_config(latest.directory.parent).operator_name == "admin"
    assert load_operator_config(latest.directory.parent / "operator-ada").operator_name == "ada"


def test_signer_changes_only_when_it_is_removed(latest):
    for name in ("zoe", "ada"):
        membership.add_operator(latest, OperatorSpec(name=name))
    for name, next_name in (("admin", "zoe"), ("zoe", "ada")):
        membership.replace_key(latest, f"operator-{name}")
        assert load_operator_config(latest.directory.parent).operator_name == name
        membership.remove_member(latest, f"operator-{name}")
        assert load_operator_config(latest.directory.parent).operator_name == next_name


def test_addition_needs_a_majority_that_confirms_the_copy(latest, restored, monkeypatch):
    def open_restored(*held_rosters):
        monkeypatch.setattr(rosters, "fetch_rosters", lambda _: held_rosters)
        return rosters.open_authority(restored.directory.parent, is_offline=False)

    first = latest.read_roster()
    CHANGES["remove"](latest)
    assert open_restored(first, first).read_roster() == first
    with pytest.raises(PadsumError, match=r"only 1 coordinators confirm.*--offline"):
        open_restored(first)
    with pytest.raises(PadsumError, match="use the latest copy"):
        open_restored(first, first, latest.read_roster())
    CHANGES["add"](restored)
    with pytest.raises(PadsumError, match="use the latest copy"):
        open_restored(latest.read_roster(), latest.read_roster())


@pytest.mark.parametrize("is_aggregator", [False, True])
def test_move_keeps_a_change_made_after_the_authority_was_loaded(latest, is_aggregator):
    other, address = load_authority(latest.directory.parent), Address("127.0.0.1", 9100)
    if is_aggregator:
        membership.add_aggregator(other, AggregatorSpec(address=address))
    else:
        move_server(other, Identity("coordinator", "1"), address)

    CHANGES["move"](latest)

    federation = load_authority(latest.directory.parent).federation
    assert address in [spec.address for spec in (*federation.coordinators, *federation.aggregators)]
    assert {str(address), "127.0.0.1:9000"} <= {endpoint.address for endpoint in latest.read_roster().roster.endpoints}


@pytest.mark.parametrize("name", ["renew", "replace-key"])
def test_damaged_record_of_a_read_only_operator_grants_no_access(tmp_path, name):
    provision_federation(Federation(hospital_count=11, read_only_operators=("ada",)), tmp_path)
    authority, path = load_authority(tmp_path), tmp_path / "authority/tls/issued/operator-ada.pem"
    header, *lines, footer = path.read_bytes().splitlines()
    damaged = base64.b64decode(b"".join(lines)).replace(b"read-only", b"read,only")
    path.write_bytes(b"\n".join([header, base64.encodebytes(damaged).strip(), footer, b""]))

    def run_command():
        if name == "renew":
            renewal.install_local_renewals(authority, renewal.renew_certificates(authority, ["operator-ada"]))
        else:
            membership.replace_key(authority, "operator-ada")

    with pytest.raises(ConfigError, match=r"operator-ada\.pem is damaged"):
        run_command()
    certificate_path = load_operator_config(tmp_path / "operator-ada").credentials.certificate_path
    shutil.copy(certificate_path, path)
    run_command()
    assert is_read_only(read_certificate(certificate_path))


@pytest.mark.parametrize("change_name", ["add-aggregator", "move"])
def test_servers_change_after_a_device_has_named_an_added_hospital(latest, change_name):
    def build_devices(peer_id):
        return (KeyDevice(address=Address("127.0.0.1", 9001), peer_ids=(peer_id,), max_key_age_s=600),)

    first, *others = latest.federation.hospitals
    hospitals = (replace(first, key_devices=build_devices(12)), *others)
    with latest.open_transaction() as transaction:
        latest.write_federation(transaction, replace(latest.federation, hospitals=hospitals))
    membership.add_hospital(latest, HospitalSpec(key_devices=build_devices(0)))

    CHANGES[change_name](latest.reload_federation())

    assert latest.read_roster().roster.version == 3
