"""Key servers in the roster."""

import pytest
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.endpoints import get_key_settings, get_shard_range
from padsum.config.federation import Federation, KeyServerSpec, parse_federation
from padsum.config.nodes import load_hospital_config, load_key_server_config
from padsum.errors import ConfigError
from padsum.key_server.links import LinkTable
from padsum.operations.authority import load_authority
from padsum.operations.certificates import list_certified_hosts
from padsum.operations.enrolment import create_request
from padsum.operations.joining import join_federation
from padsum.operations.membership import add_key_server
from padsum.operations.provision import provision_federation
from padsum.operations.replacement import move_server
from padsum.protocol.roster import find_conflict
from padsum.transport.pem import read_certificate
from padsum.transport.tls import Identity

ADDRESS, KEY_SERVER = Address("127.0.0.8", 7000), Identity("key-server", "0")


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize("supply", [{}, {"hub_count": 6}])
def test_both_ends_and_one_server_agree_on_each_link_after_a_move_and_additions(tmp_path, supply, is_listed):
    """Rosters of releases up to 0.4.0 list no key server."""
    provision_federation(parse_federation({"hospital_count": 20, "key": supply}, "test"), tmp_path)
    authority = load_authority(tmp_path)
    if not is_listed:
        with authority.open_transaction() as transaction:
            authority.sign_roster(transaction, replace(authority.read_roster().roster, endpoints=()))
    move_server(authority, KEY_SERVER, ADDRESS)
    for _ in range(2):
        roster = add_key_server(authority, KeyServerSpec()).roster

    hospital = load_hospital_config(tmp_path / "hospital-0")
    settings, addresses, link_counts = get_key_settings(hospital.keys, roster), {}, []
    for config in (load_key_server_config(tmp_path / f"key-server-{key}") for key in range(4)):
        links = LinkTable(config.supply, *get_shard_range(config, roster))
        links.set_hospitals(roster.hospital_ids, roster.hub_ids)
        addresses |= dict.fromkeys(links.get_links(), config.listen_address)
        link_counts.append(len(links.get_links()))
    assert len(addresses) == sum(link_counts) == (15 + 6 * 14 if supply else 190)
    assert max(link_counts) < 1.5 * min(link_counts) and ADDRESS in addresses.values()
    for link, address in addresses.items():
        assert settings.get_device(*link).address == settings.get_device(*link[::-1]).address == address


@pytest.mark.parametrize(
    ("supply", "expected_text"),
    [({"site_bytes_per_s": 1e5}, "cannot share a pool"), ({"hub_count": 6}, "must not exceed key.hub_count=6")],
)
def test_key_server_that_cannot_take_links_changes_nothing(tmp_path, supply, expected_text):
    table = {"hospital_count": 20, "key": supply, "key_server_count": supply.get("hub_count", 1)}
    provision_federation(parse_federation(table, "test"), tmp_path)
    with pytest.raises(ConfigError, match=expected_text):
        add_key_server(authority := load_authority(tmp_path), KeyServerSpec())
    assert authority.read_roster().roster.version == 1


def test_enrolled_key_server_joins_at_its_new_address_and_a_repeated_move_changes_nothing(tmp_path):
    site, directory = tmp_path / "site", tmp_path / "federation"
    provision_federation(
        Federation(hospital_count=12, key_servers=(KeyServerSpec(request=create_request(site)),)), directory
    )
    before = join_federation(site, directory / "key-server-0")
    for _ in range(2):
        move_server(load_authority(directory), KEY_SERVER, ADDRESS)

    config = join_federation(site, directory / "key-server-0")

    assert (config.listen_address, config.move_count, config.roster.version) == (ADDRESS, 1, 2)
    assert ADDRESS.host in list_certified_hosts(read_certificate(config.credentials.certificate_path))
    authority = load_authority(directory)
    with authority.open_transaction() as transaction:
        undone = authority.sign_roster(transaction, replace(before.roster, version=3))
    assert "lacks the move of key-server-0" in find_conflict(config.signed_roster, undone)
