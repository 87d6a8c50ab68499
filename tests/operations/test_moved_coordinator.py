import shutil
from datetime import timedelta

import pytest
from msgspec.structs import replace

from padsum.config.address import Address
from padsum.config.endpoints import get_coordinator_addresses
from padsum.config.federation import CoordinatorSpec, Federation, KeyServerSpec
from padsum.config.nodes import load_coordinator_config
from padsum.config.trust import install_trust
from padsum.errors import ConfigError
from padsum.operations import certificates
from padsum.operations.authority import load_authority
from padsum.operations.enrolment import create_request
from padsum.operations.joining import join_federation
from padsum.operations.provision import provision_federation
from padsum.operations.renewal import (
    check_credentials,
    get_renewed_path,
    install_certificates,
    install_local_renewals,
    list_credentials,
    renew_certificates,
)
from padsum.operations.replacement import move_server
from padsum.operations.succession import rotate_authority
from padsum.transport.tls import Identity


def provision_enrolled_coordinators(tmp_path):
    sites, directory = [tmp_path / f"site-{key}" for key in range(3)], tmp_path / "federation"
    specs = [
        CoordinatorSpec(address=Address(f"{site.name}.example.org", 7400), request=create_request(site))
        for site in sites
    ]
    key_servers = (KeyServerSpec(address=Address("keys.example.org", 7443)),)
    provision_federation(Federation(hospital_count=12, coordinators=tuple(specs), key_servers=key_servers), directory)
    return sites, directory


def test_repeated_join_keeps_the_token_and_the_renewed_certificates(tmp_path, monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(certificates, "BACKDATING", certificates.BACKDATING + timedelta(days=1))
        (site, *_), directory = provision_enrolled_coordinators(tmp_path)
    config, authority = join_federation(site, directory / "coordinator-0"), load_authority(directory)
    (site / "dashboard.token").write_text(token := "a token that the site has chosen")
    names, renewed_path = renew_certificates(authority, [config.name]), get_renewed_path(authority, config.name)
    install_certificates(config, renewed_path)

    def read_certificates(config):
        return b"".join(paths.certificate_path.read_bytes() for paths in list_credentials(config))

    join_federation(site, directory / config.name)
    assert (config.load_dashboard_token(), read_certificates(config)) == (token, renewed_path.read_bytes())
    assert install_local_renewals(authority, names) == []
    assert read_certificates(load_coordinator_config(directory / config.name)) == renewed_path.read_bytes()


def test_join_gives_enrolled_coordinators_the_new_addresses_and_keeps_their_settings(tmp_path):
    sites, directory = provision_enrolled_coordinators(tmp_path)
    for key, site in enumerate(sites):
        join_federation(site, directory / f"coordinator-{key}")
        path = site / "node.toml"
        path.write_text(path.read_text().replace("interval_s = 180.0", "interval_s = 60.0").replace(":7403", ":8403"))

    move_server(load_authority(directory), Identity("coordinator", "2"), Address("new.example.org", 7500))
    for key, site in enumerate(sites):
        config = join_federation(site, directory / f"coordinator-{key}")
        expected = load_coordinator_config(directory / f"coordinator-{key}")
        assert (config.peers, config.listen_address, config.etcd, config.move_count) == (
            expected.peers,
            expected.listen_address,
            expected.etcd,
            key == 2,
        )
        roster = load_authority(directory).read_roster().roster
        assert get_coordinator_addresses(config, roster)[2] == Address("new.example.org", 7500)
        assert config.dashboard_address.port == (7503 if key == 2 else 8403)
        assert config.rounds == replace(expected.rounds, interval_s=60.0)


@pytest.mark.parametrize("has_later_move", [False, True])
def test_join_applies_the_latest_move_after_a_rotation(tmp_path, has_later_move):
    (site, *_), directory = provision_enrolled_coordinators(tmp_path)
    config, identity = join_federation(site, directory / "coordinator-0"), Identity("coordinator", "0")
    moved = move_server(load_authority(directory), identity, Address("new.example.org", 7500))
    returned_directory = shutil.copytree(moved.bundle_directory, tmp_path / "returned")
    if has_later_move:
        move_server(load_authority(directory), identity, Address("later.example.org", 7600))
    install_trust(config, rotated := rotate_authority(load_authority(directory)).signed_roster)
    if has_later_move:
        with pytest.raises(ConfigError, match="older than the installed version"):
            join_federation(site, returned_directory)
        return

    paths = [path for item in list_credentials(config) for path in (item.certificate_path, item.authority_path)]
    contents = [path.read_bytes() for path in paths]
    for _ in range(2):
        check_credentials(config := join_federation(site, returned_directory))
        assert (config.listen_address, config.move_count, config.signed_roster) == (moved.listen_address, 1, rotated)
        assert [path.read_bytes() for path in paths] == contents


def test_join_applies_a_move_if_only_the_site_has_the_generated_keys(tmp_path):
    provision_federation(Federation(hospital_count=12), directory := tmp_path / "federation")
    site = shutil.copytree(directory / "coordinator-0", tmp_path / "site")
    for paths in list_credentials(load_coordinator_config(directory / "coordinator-0")):
        paths.private_key_path.unlink()
    moved = move_server(load_authority(directory), Identity("coordinator", "0"), Address("127.0.0.8", 7500))

    check_credentials(config := join_federation(site, moved.bundle_directory))
    assert config.listen_address == moved.listen_address
