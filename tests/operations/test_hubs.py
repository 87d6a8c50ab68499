import shutil

import pytest
from msgspec.structs import replace

from padsum.config.federation import parse_federation
from padsum.config.nodes import load_hospital_config, load_key_server_config
from padsum.key_server.daemon import create_link_table
from padsum.operations.authority import load_authority
from padsum.operations.membership import describe_lost_links, remove_member
from padsum.operations.provision import provision_federation
from padsum.operations.reconciliation import reconcile_rosters


def create_authority(directory, **table):
    table = {"hospital_count": 16, "policy": {"collusion_threshold": 1}, "key": {"hub_count": 3}} | table
    provision_federation(parse_federation(table, "test"), directory)
    return load_authority(directory)


@pytest.mark.parametrize(
    ("removed_ids", "expected_hub_ids"), [("", (0, 1, 2)), ("1", (0, 2)), ("01", (2, 3, 4)), ("3014", (2, 5, 6))]
)
def test_all_nodes_have_the_links_of_the_listed_hubs(tmp_path, removed_ids, expected_hub_ids):
    authority = create_authority(tmp_path)
    for removed_id in removed_ids:
        remove_member(authority, removed_id)
    roster = authority.read_roster().roster
    assert roster.hub_ids == expected_hub_ids
    server_config = replace(load_key_server_config(tmp_path / "key-server-0"), signed_roster=authority.read_roster())
    links = set()
    for hospital_id in roster.hospital_ids:
        config = load_hospital_config(tmp_path / f"hospital-{hospital_id}")
        links |= {tuple(sorted((hospital_id, peer_id))) for peer_id in config.list_peer_ids(roster)}
        # The roster of an earlier release lists no hubs.
        assert config.list_peer_ids(replace(roster, hub_ids=None)) == config.list_peer_ids(roster)
    assert config.list_peer_ids(roster) == list(expected_hub_ids)
    assert set(create_link_table(server_config).get_links()) == links


def test_hospital_follows_the_roster_instead_of_its_own_settings(tmp_path):
    create_authority(tmp_path)
    config = load_hospital_config(tmp_path / "hospital-9")
    assert config.list_peer_ids(replace(config.roster, hub_ids=(0, 1, 2, 3))) == [0, 1, 2, 3]


def test_merge_of_two_removals_replaces_the_hubs(tmp_path):
    first = create_authority(tmp_path / "first")
    second = load_authority(shutil.copytree(tmp_path / "first", tmp_path / "second"))
    remove_member(first, "0")
    remove_member(second, "1")
    reconcile_rosters(second, [first.read_roster()] * 3)
    assert second.read_roster().roster.hub_ids == (2, 3, 4)


def test_site_with_a_device_neither_becomes_a_hub_nor_gains_a_link(tmp_path):
    tables = [{"key_device": [{"address": "127.0.0.1:9", "max_key_age_s": 5, "peer_ids": [key]}]} for key in (3, 2)]
    authority = create_authority(tmp_path, hospital=[{}, {}, *tables])
    assert describe_lost_links(authority, "0") is None
    remove_member(authority, "0")
    assert "No round can run with hospital 3 once hospital-1" in describe_lost_links(authority, "1")
    remove_member(authority, "1")
    roster = authority.read_roster().roster
    assert (roster.hub_ids, load_hospital_config(tmp_path / "hospital-3").list_peer_ids(roster)) == ((2, 4), [2])
    assert describe_lost_links(authority, "9") is None
