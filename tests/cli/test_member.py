"""A `member` command that is repeated after it was interrupted between its signature and the cluster's commit."""

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from padsum.cli.member import app
from padsum.config.address import Address
from padsum.config.federation import Federation, HospitalSpec
from padsum.config.keys import KeyDevice, KeySupply
from padsum.config.nodes import load_hospital_config
from padsum.errors import ConfigError, PadsumError
from padsum.operations import rosters
from padsum.operations.authority import load_authority
from padsum.operations.enrolment import create_request
from padsum.operations.provision import provision_federation
from padsum.protocol.roster import check_successor, sign_roster


class Publisher:
    """Stands in for the cluster."""

    def __init__(self, directory):
        self.directory, self.is_interrupted, self.committed = directory, False, load_authority(directory).read_roster()

    async def send_roster(self, config, signed_roster, report):
        if self.is_interrupted:
            raise KeyboardInterrupt
        self.committed = signed_roster

    def run_command(self, name, *arguments, is_interrupted=False):
        self.is_interrupted = is_interrupted
        result = CliRunner().invoke(app, [name, str(self.directory), *map(str, arguments)], catch_exceptions=False)
        assert (result.exit_code != 0) == is_interrupted


@pytest.fixture
def publisher(tmp_path, monkeypatch):
    provision_federation(Federation(hospital_count=12), tmp_path / "federation")
    publisher = Publisher(tmp_path / "federation")
    monkeypatch.setattr(rosters, "_send_roster", publisher.send_roster)
    monkeypatch.setattr(rosters, "fetch_rosters", lambda _: [publisher.committed] * 3)
    return publisher


@pytest.mark.parametrize(
    "command",
    [
        "add",
        "add --name East --request REQUEST",
        "add --aggregator",
        "add-operator ada",
        "replace-key hospital-0 --request REQUEST",
    ],
)
def test_repeated_command_publishes_its_first_roster(publisher, tmp_path, command):
    arguments = command.replace("REQUEST", str(create_request(tmp_path / "site"))).split()
    publisher.run_command(*arguments, is_interrupted=True)
    signed_roster = load_authority(publisher.directory).read_roster()

    publisher.run_command(*arguments)

    assert (publisher.committed, signed_roster.roster.version) == (signed_roster, 2)


def test_finished_command_is_not_taken_for_an_interrupted_one(publisher, tmp_path):
    for arguments in (["add"], ["add", "--offline"], ["add"]):
        publisher.run_command(*arguments)
    assert len(publisher.committed.roster.hospitals) == 15
    arguments = ["replace-key", "hospital-0", "--request", create_request(tmp_path / "site")]
    publisher.run_command(*arguments)
    with pytest.raises(ConfigError, match="the key that is being replaced"):
        publisher.run_command(*arguments)


@pytest.mark.parametrize("command", ["add", "add --aggregator"])
def test_running_addition_is_not_taken_for_an_interrupted_one(publisher, monkeypatch, command):
    def publish_roster(directory, report):
        monkeypatch.setattr(rosters, "publish_roster", original)
        with pytest.raises(PadsumError, match="in use by another process"):
            publisher.run_command(*command.split())
        original(directory, report)

    original = rosters.publish_roster
    monkeypatch.setattr(rosters, "publish_roster", publish_roster)
    for _ in range(2):
        publisher.run_command(*command.split())
    assert publisher.committed.roster.version == 3


def test_publish_restores_the_key_record_that_an_earlier_release_has_dropped(publisher):
    for command in ("add-operator zoe", "replace-key hospital-1", "remove key-server-0"):
        publisher.run_command(*command.split())
    authority, held = load_authority(publisher.directory), publisher.committed
    # Release 0.4.0 kept this copy.
    (authority.directory / "recorded-roster.json").write_bytes(msgspec.json.encode(held))
    # On the way back, release 0.3.0 signs a roster while the node with `held` is down.
    publisher.committed = sign_roster(replace(held.roster, version=held.roster.version + 1), authority.signer)
    (authority.directory / "roster.json").write_bytes(msgspec.json.encode(publisher.committed))

    for _ in range(2):
        publisher.run_command("publish")

    assert check_successor(held, publisher.committed, authority.signer.public_key)
    assert publisher.committed.roster.version == held.roster.version + 2


def test_addition_names_an_unusable_operator_bundle_instead_of_the_cluster(publisher, monkeypatch):
    monkeypatch.setattr(rosters, "fetch_rosters", lambda _: [])
    (publisher.directory / "operator-admin/tls/private-key.pem").unlink()
    with pytest.raises(PadsumError, match=r"private-key\.pem does not exist"):
        publisher.run_command("add")


def test_removal_says_when_too_few_hubs_remain(tmp_path):
    provision_federation(Federation(hospital_count=14, key=KeySupply(hub_count=3)), tmp_path)
    outputs = [CliRunner().invoke(app, ["remove", str(tmp_path), member, "--offline"]).output for member in "501"]
    assert ["hubs" in output for output in outputs] == [False, False, True]
    assert "replaced by hospitals 3, 4" in outputs[-1]
    assert load_authority(tmp_path).read_roster().roster.hub_ids == (2, 3, 4)


@pytest.mark.parametrize(("options", "answer"), [(["--yes"], ""), ([], "y\n")])
def test_removal_that_leaves_key_devices_too_few_hubs_needs_a_confirmation(tmp_path, options, answer):
    hospital = HospitalSpec(key_devices=(KeyDevice(address=Address("127.0.0.1", 1), max_key_age_s=600),))
    provision_federation(Federation(hospitals=(hospital,) * 14, key=KeySupply(hub_count=2)), tmp_path)
    assert CliRunner().invoke(app, ["remove", str(tmp_path), "13", "--offline"]).exit_code == 0
    arguments = ["remove", str(tmp_path), "0", "--offline"]

    result = CliRunner().invoke(app, arguments)
    assert result.exit_code == 1 and "No round can run once hospital-0 is removed" in result.output
    assert load_authority(tmp_path).read_roster().roster.hub_ids == (0, 1)

    assert "No round can run" in CliRunner().invoke(app, [*arguments, *options], input=answer).output
    roster = load_authority(tmp_path).read_roster().roster
    assert (roster.hub_ids, load_hospital_config(tmp_path / "hospital-5").list_peer_ids(roster)) == ((1,), [1])


def test_removal_of_a_hub_is_published_despite_an_unreadable_hospital_table(tmp_path, monkeypatch):
    provision_federation(Federation(hospital_count=14, key=KeySupply(hub_count=2)), tmp_path)
    publisher = Publisher(tmp_path)
    monkeypatch.setattr(rosters, "_send_roster", publisher.send_roster)
    monkeypatch.setattr(rosters, "fetch_rosters", lambda _: [publisher.committed] * 3)
    publisher.run_command("add")
    (load_authority(tmp_path).directory / "hospitals/14.toml").write_text("damaged")
    with pytest.warns(UserWarning, match=r"14\.toml"):
        publisher.run_command("remove", 0)
    assert 0 not in publisher.committed.roster.hospital_ids
