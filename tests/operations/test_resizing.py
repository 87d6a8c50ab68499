"""The rosters and bundles of a change of the number of coordinators."""

import shutil

import pytest

from padsum.config.address import Address
from padsum.config.endpoints import build_coordinator_list, get_coordinator_addresses
from padsum.config.federation import CoordinatorSpec, Federation
from padsum.config.nodes import load_coordinator_config, load_hospital_config, load_operator_config
from padsum.errors import ConfigError, PadsumError
from padsum.operations import membership, resizing
from padsum.operations.authority import load_authority
from padsum.operations.enrolment import create_request
from padsum.operations.joining import join_federation
from padsum.operations.lost_authority import restore_federation
from padsum.operations.provision import provision_federation
from padsum.operations.reconciliation import reconcile_rosters
from padsum.operations.renewal import check_credentials, renew_certificates
from padsum.operations.replacement import move_server
from padsum.protocol.roster import find_conflict
from padsum.transport.tls import Identity
from tests.support.cluster import run_padsum


def build_specs(host):
    return [CoordinatorSpec(address=Address(host, port)) for port in (7000, 7010)]


def shrink(authority):
    resizing.request_three_coordinators(authority)
    resizing.retire_coordinators(authority)


@pytest.fixture
def directory(tmp_path):
    provision_federation(Federation(hospital_count=11), tmp_path / "federation")
    return tmp_path / "federation"


def test_nodes_follow_repeated_changes_from_any_earlier_roster(directory):
    authority, hospital = load_authority(directory), load_hospital_config(directory / "hospital-0")
    rosters, retired_configs = [authority.read_roster()], []
    for host in ("127.0.0.8", "127.0.0.9"):
        for _ in range(2):
            resizing.request_five_coordinators(authority, build_specs(host))
        rosters.append(signed := authority.read_roster())
        config = load_coordinator_config(directory / "coordinator-4")
        check_credentials(config)
        config.load_signer()
        assert config.listen_address == get_coordinator_addresses(hospital, signed.roster)[4] == Address(host, 7010)
        assert config.move_count == signed.roster.get_move_count(config.name) == len(retired_configs)
        coordinators = build_coordinator_list(config, signed.roster)
        assert (coordinators.initial_count, coordinators.count) == (3, 5)
        for _ in range(2):
            shrink(authority)
        rosters.append(signed := authority.read_roster())
        assert config.load_dashboard_token() == authority.dashboard_token
        (config.bundle_directory / "dashboard.token").write_text("a token that has been changed since")
        retired_configs.append(config)
        assert config.is_revoked(signed.roster)
        assert get_coordinator_addresses(config, signed.roster) == hospital.coordinator_addresses
        assert sorted(load_operator_config(directory).dashboard_addresses) == [0, 1, 2]
    assert [signed.roster.version for signed in rosters] == [1, 2, 4, 5, 7]
    assert not any(find_conflict(first, second) for first in rosters for second in rosters)
    assert "coordinator-3" not in renew_certificates(load_authority(directory))


def test_federation_that_began_with_five_shrinks(tmp_path):
    provision_federation(Federation(hospital_count=11, coordinator_count=5), tmp_path)
    shrink(authority := load_authority(tmp_path))
    coordinators = build_coordinator_list(
        load_coordinator_config(tmp_path / "coordinator-0"), authority.read_roster().roster
    )
    assert (coordinators.initial_count, coordinators.count, sorted(coordinators.addresses)) == (5, 3, [0, 1, 2])


def test_interrupted_shrinking_is_undone_with_the_same_keys(directory):
    config, _ = resizing.request_five_coordinators(authority := load_authority(directory), build_specs("127.0.0.8"))
    resizing.request_three_coordinators(authority)
    with pytest.raises(ConfigError, match=r"already at 127\.0\.0\.8:7000"):
        resizing.request_five_coordinators(authority, build_specs("127.0.0.9"))

    assert resizing.request_five_coordinators(authority, [CoordinatorSpec()] * 2) == []

    with pytest.raises(PadsumError, match="has asked for 5"):
        resizing.retire_coordinators(authority)
    roster = authority.read_roster().roster
    assert roster.coordinator_counts == (3, 5, 3, 5) and not config.is_revoked(roster)


def test_repeated_growth_refuses_another_request(directory, tmp_path):
    wrong, first, second = (CoordinatorSpec(request=create_request(tmp_path / name)) for name in ("a", "b", "c"))
    for _ in range(2):
        resizing.request_five_coordinators(load_authority(directory), [wrong, second])
    with pytest.raises(ConfigError, match=r"coordinator-3 already has another key .*replace-key"):
        resizing.request_five_coordinators(load_authority(directory), [first, second])


def test_new_coordinators_enrol_by_request(directory, tmp_path):
    paths, authority = [create_request(tmp_path / name) for name in ("first", "second")], load_authority(directory)
    with pytest.raises(ConfigError, match="its own request"):
        resizing.request_five_coordinators(authority, [CoordinatorSpec(request=paths[0])] * 2)
    resizing.request_five_coordinators(authority, [CoordinatorSpec(request=path) for path in paths])
    check_credentials(join_federation(tmp_path / "second", directory / "coordinator-4"))


@pytest.mark.parametrize("has_forked", [False, True])
def test_old_copy_of_the_authority_continues_with_five(directory, tmp_path, has_forked):
    restored = load_authority(shutil.copytree(directory, tmp_path / "restored"))
    resizing.request_five_coordinators(latest := load_authority(directory), build_specs("127.0.0.8"))
    if has_forked:
        membership.remove_member(restored, "hospital-3")

    reconcile_rosters(restored, [latest.read_roster()] * 5)

    assert restored.read_roster().roster.coordinators == latest.read_roster().roster.coordinators
    move_server(restored, Identity("coordinator", "0"), Address("127.0.0.9", 7000))
    assert membership.replace_key(restored, "coordinator-3").listen_address == Address("127.0.0.8", 7000)
    shrink(restored)
    assert len(restored.read_roster().roster.coordinators) == 3
    assert find_conflict(latest.read_roster(), restored.read_roster()) is None


def test_change_that_only_an_old_copy_has_signed_is_undone(directory, tmp_path):
    restored = load_authority(shutil.copytree(directory, tmp_path / "restored"))
    membership.remove_member(latest := load_authority(directory), "hospital-3")
    config, _ = resizing.request_five_coordinators(restored, build_specs("127.0.0.8"))

    reconcile_rosters(restored, [latest.read_roster()] * 3)

    merged = restored.read_roster()
    assert merged.roster.coordinator_counts == (3, 5, 3) and config.is_revoked(merged.roster)
    assert find_conflict(config.signed_roster, merged) is find_conflict(latest.read_roster(), merged) is None
    regrown, _ = resizing.request_five_coordinators(restored, build_specs("127.0.0.9"))
    assert find_conflict(config.signed_roster, regrown.signed_roster) is None


@pytest.mark.parametrize("count", [5, 3])
def test_file_of_the_first_start_restores_a_lost_authority_after_a_change(directory, tmp_path, count):
    (path := tmp_path / "federation.toml").write_text("hospital_count = 11")
    resizing.request_five_coordinators(authority := load_authority(directory), build_specs("127.0.0.8"))
    if count == 3:
        shrink(authority)
    roster = authority.read_roster().roster
    federation = restore_federation(load_operator_config(directory), roster, path)
    addresses = [endpoint.address for endpoint in roster.list_endpoints("coordinator")]
    assert [str(spec.address) for spec in federation.coordinators] == addresses and len(addresses) == count


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected_text"),
    [([4], 2, "expected 3 or 5"), ([5, "--address", "host:1"], 2, "given twice"), ([5], 1, "when the cluster is up")],
)
def test_refused_command_changes_nothing(directory, arguments, exit_code, expected_text):
    result = run_padsum("resize-coordinators", directory, *arguments, expected_exit_code=exit_code)
    assert expected_text in result.stderr and "--offline" not in result.stderr
    assert load_authority(directory).read_roster().roster.version == 1
