"""Aggregator nodes and the servers' addresses in the roster."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.endpoints import get_aggregator_addresses, get_coordinator_addresses
from padsum.config.federation import parse_federation
from padsum.config.nodes import load_aggregator_config, load_hospital_config
from padsum.errors import ConfigError
from padsum.operations.authority import load_authority
from padsum.operations.doctor import check_bundle
from padsum.operations.provision import provision_federation
from padsum.operations.replacement import move_server
from padsum.protocol.errors import ProtocolError
from padsum.protocol.roster import verify_roster
from padsum.transport.tls import Identity
from tests.support.cluster import run_padsum

TABLE = {
    "hospital_count": 12,
    "coordinator": [{"address": f"coordinator-{index}.example.org:7400"} for index in range(3)],
    "aggregator": [{"address": "aggregator-0.example.org:7400"}],
    "key_server": [{"address": "keys.example.org:7443"}],
}


@pytest.fixture
def directory(tmp_path):
    provision_federation(parse_federation(TABLE, "test"), tmp_path)
    return tmp_path


def read_roster(directory):
    return load_authority(directory).read_roster().roster


def test_init_writes_a_usable_aggregator_bundle(directory):
    config = load_aggregator_config(directory / "aggregator-0")
    assert (config.listen_address, config.metrics_address) == (Address("0.0.0.0", 7400), Address("127.0.0.1", 7401))
    assert (
        "padsum aggregator /var/lib/padsum/aggregator-0"
        in (config.bundle_directory / "padsum-aggregator-0.service").read_text()
    )
    assert [item for item in check_bundle(config.bundle_directory, is_offline=True) if item.severity == "failure"] == []
    hospital = load_hospital_config(directory / "hospital-0")
    assert get_aggregator_addresses(hospital.roster) == {0: Address("aggregator-0.example.org", 7400)}


def test_aggregators_are_added_and_removed(directory):
    run_padsum("member", "add", directory, "--aggregator", "--address", "east.example.org:443", "--offline")
    run_padsum("member", "remove", directory, "aggregator-0", "--offline")
    roster = read_roster(directory)
    assert get_aggregator_addresses(roster) == {1: Address("east.example.org", 443)}
    assert load_aggregator_config(directory / "aggregator-0").is_revoked(roster)
    assert not load_aggregator_config(directory / "aggregator-1").is_revoked(roster)
    # The replacement of a removed aggregator may take its address.
    run_padsum("member", "add", directory, "--aggregator", "--address", "aggregator-0.example.org:7400", "--offline")
    assert read_roster(directory).aggregator_ids == {1, 2}


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ([], "loopback address or none"),
        (["--address", "coordinator-0.example.org:7400"], "used 2 times"),
        (["--name", "East"], "apply to a hospital"),
    ],
)
def test_unusable_aggregator_changes_nothing(directory, options, expected_text):
    result = run_padsum("member", "add", directory, "--aggregator", *options, "--offline", expected_exit_code=2)
    assert expected_text in result.stderr
    assert read_roster(directory).version == 1
    assert not (directory / "aggregator-1").exists()


def test_loopback_aggregator_is_refused_among_remote_servers(tmp_path):
    with pytest.raises(ConfigError, match="aggregator"):
        provision_federation(parse_federation(TABLE | {"aggregator_count": 2}, "test"), tmp_path)


@pytest.mark.parametrize("has_endpoints", [True, False])
def test_hospital_follows_a_moved_coordinator_without_an_edit(directory, has_endpoints):
    if not has_endpoints:
        authority = load_authority(directory)
        with authority.open_transaction() as transaction:
            authority.sign_roster(transaction, replace(read_roster(directory), endpoints=()))
    config = load_hospital_config(directory / "hospital-0")
    for host in ("first.example.org", "second.example.org", "coordinator-1.example.org"):
        move_server(load_authority(directory), Identity("coordinator", "1"), Address(host, 7400))
        assert load_hospital_config(directory / "hospital-0") == config
        expected_addresses = config.coordinator_addresses | {1: Address(host, 7400)}
        assert get_coordinator_addresses(config, read_roster(directory)) == expected_addresses


def test_site_keeps_its_own_route_to_a_coordinator(directory):
    config = load_hospital_config(directory / "hospital-0")
    config = replace(config, coordinator_addresses=config.coordinator_addresses | {1: Address("firewall.local", 9001)})
    assert get_coordinator_addresses(config, config.roster) == config.coordinator_addresses


def test_changed_address_invalidates_the_signature(directory):
    config = load_hospital_config(directory / "hospital-0")
    endpoints = tuple(replace(endpoint, address="other.example.org:1") for endpoint in config.roster.endpoints)
    statement = replace(config.signed_roster.statement, roster=replace(config.roster, endpoints=endpoints))
    changed = replace(config.signed_roster, content=msgpack.encode(statement))
    with pytest.raises(ProtocolError, match="signature"):
        verify_roster(changed, config.authority_public_key)


def test_aggregator_joins_with_its_own_key(directory, tmp_path_factory):
    site = tmp_path_factory.mktemp("site")
    run_padsum("certificate", "request", site)
    options = ["--address", "east.example.org:443", "--request", site / "request.pem", "--offline"]
    run_padsum("member", "add", directory, "--aggregator", *options)
    assert not (directory / "aggregator-1/tls/private-key.pem").exists()
    run_padsum("join", site, directory / "aggregator-1")
    assert [item for item in check_bundle(site, is_offline=True) if item.severity == "failure"] == []
