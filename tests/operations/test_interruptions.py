"""Each command that changes the authority or a bundle, interrupted at each write and run on a full disk."""

import contextlib

import pytest

from padsum.config.address import Address
from padsum.config.endpoints import get_coordinator_addresses
from padsum.config.federation import AggregatorSpec, Federation, HospitalSpec, OperatorSpec
from padsum.config.nodes import HospitalConfig, NodeConfig, load_node_config
from padsum.errors import ConfigError
from padsum.operations import membership, renewal
from padsum.operations.authority import load_authority
from padsum.operations.enrolment import create_request
from padsum.operations.joining import join_federation
from padsum.operations.provision import provision_federation
from padsum.operations.replacement import move_server
from padsum.operations.transaction import complete_transaction
from padsum.storage import write_durably
from padsum.transport.tls import Identity
from tests.support.interruptions import iterate_interruptions, read_tree


@pytest.fixture
def directory(tmp_path):
    """An authority that has kept one bundle of each role."""
    provision_federation(Federation(hospital_count=12), directory := tmp_path / "federation")
    for path in directory.glob("*-[1-9]*"):
        path.rename(tmp_path / path.name)
    return directory


def check_bundle(bundle_directory):
    complete_transaction(bundle_directory)
    config = load_node_config(bundle_directory, NodeConfig)
    renewal.check_credentials(config)
    if config.role in ("hospital", "coordinator"):
        config.load_signer()
    return config


def summarize_federation(directory):
    """Check every bundle against the authority, and return what a command may change."""
    authority = load_authority(directory)
    roster, address = authority.read_roster().roster, authority.federation.coordinators[0].address
    configs = [check_bundle(path) for path in sorted(directory.glob("[a-z]*-*"))]
    for config in configs:
        assert config.is_revoked(roster) == (config.name not in renewal.list_member_names(authority))
        if isinstance(config, HospitalConfig):
            assert get_coordinator_addresses(config, roster)[0] == address
    return roster.version, address, *authority.list_issued_names(), *(config.name for config in configs)


def renew_coordinator(authority):
    renewal.install_local_renewals(authority, renewal.renew_certificates(authority, ["coordinator-0"]))


COMMANDS = {
    "add": lambda authority: membership.add_hospital(authority, HospitalSpec()),
    "add-aggregator": lambda authority: membership.add_aggregator(authority, AggregatorSpec()),
    "add-operator": lambda authority: membership.add_operator(authority, OperatorSpec(name="ada")),
    "remove": lambda authority: membership.remove_member(authority, "7"),
    "revoke": lambda authority: membership.remove_member(authority, "key-server-0"),
    "replace-key": lambda authority: membership.replace_key(authority, "coordinator-0"),
    "renew": renew_coordinator,
    "move": lambda authority: move_server(authority, Identity("coordinator", "0"), Address("127.0.0.1", 9000)),
}


@pytest.mark.parametrize("name", COMMANDS)
async def test_authority_command_takes_effect_completely_or_not_at_all(directory, name):
    before, outcomes = summarize_federation(directory), set()
    async for _ in iterate_interruptions(directory, lambda: COMMANDS[name](load_authority(directory))):
        if summarize_federation(directory) == before:
            COMMANDS[name](load_authority(directory))
        outcomes.add(summarize_federation(directory))
    assert len(outcomes) == 1
    assert (outcomes == {before}) == (name == "renew")


async def test_interrupted_init_can_be_repeated(tmp_path):
    (directory := tmp_path / "federation").mkdir()

    def run_init():
        provision_federation(Federation(hospital_count=11), directory)

    # Its 300 writes to the staging directory are all alike.
    async for _ in iterate_interruptions(directory, run_init, write_stride=31):
        with contextlib.suppress(ConfigError):
            run_init()
        assert len(summarize_federation(directory)) == 2 + 2 * (11 + 3 + 1 + 1)


async def test_interrupted_request_can_be_repeated(directory, tmp_path):
    (site := tmp_path / "site").mkdir()
    async for _ in iterate_interruptions(site, lambda: create_request(site)):
        config = membership.add_hospital(load_authority(directory), HospitalSpec(request=create_request(site)))
        join_federation(site, config.bundle_directory)
        membership.remove_member(load_authority(directory), check_bundle(site).name)


@pytest.mark.parametrize("is_replacement", [False, True])
async def test_interrupted_join_keeps_the_keys_and_can_be_repeated(directory, tmp_path, is_replacement):
    site, authority = tmp_path / ("coordinator-1" if is_replacement else "site"), load_authority(directory)
    if is_replacement:
        received = membership.replace_key(authority, site.name, create_request(site))
    else:
        received = membership.add_hospital(authority, HospitalSpec(request=create_request(site)))
    async for _ in iterate_interruptions(site, lambda: join_federation(site, received.bundle_directory)):
        if is_replacement:
            check_bundle(site)
        join_federation(site, received.bundle_directory)
        assert check_bundle(site).roster.version == 2


async def test_interrupted_export_keeps_the_old_file(tmp_path):
    (directory := tmp_path / "output").mkdir()
    (path := directory / "model.safetensors").write_bytes(b"old")
    async for _ in iterate_interruptions(directory, lambda: write_durably(path, b"new")):
        assert path.read_bytes() in (b"old", b"new")


def test_unwritable_target_fails_before_the_commit_point(directory):
    (directory / "renewed").touch()
    before = read_tree(directory)
    with pytest.raises(ConfigError, match="renewed is not a directory"):
        renewal.renew_certificates(load_authority(directory))
    assert read_tree(directory) == before
