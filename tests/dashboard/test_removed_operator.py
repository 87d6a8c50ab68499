"""`padsum member remove` ends an operator's access."""

import asyncio
import shutil
from http import HTTPStatus
from unittest import mock

import pytest
from aiohttp.test_utils import TestClient, TestServer

from padsum.cli.up import start_federation
from padsum.config.dashboard_tokens import compute_token_digest, update_operator_token
from padsum.config.federation import Federation, OperatorSpec
from padsum.config.nodes import load_coordinator_config, load_operator_config
from padsum.dashboard.server import create_application
from padsum.operations.authority import load_authority
from padsum.operations.client import OperatorClient
from padsum.operations.membership import add_operator, describe_token_change, remove_member, replace_key
from padsum.operations.provision import provision_federation
from padsum.transport.sessions import apply_roster
from tests.operations.test_succession import fresh_sessions, rotate, run_command
from tests.support.statuses import create_status

__all__ = ["fresh_sessions"]


async def request_metrics(bundle_directory, token):
    """Start the coordinator's dashboard, and return the status code of the request."""
    operators = mock.Mock(get_status=mock.AsyncMock(return_value=create_status()), **{"backup_time.wall_time": 0.0})
    application = create_application(load_coordinator_config(bundle_directory), mock.Mock(), mock.Mock(), operators)
    async with TestClient(TestServer(application)) as client:
        return (await client.get("/metrics", headers={"Authorization": f"Bearer {token}"})).status


@pytest.fixture
def directory(tmp_path):
    provision_federation(Federation(hospital_count=12, read_only_operators=("reader", "ada")), tmp_path)
    return tmp_path


def read_token(directory, name):
    """Return the operator's token after its next command."""
    OperatorClient(config := load_operator_config(directory / f"operator-{name}")).close()
    return config.load_dashboard_token()


async def is_accepted(directory, token):
    apply_roster(load_authority(directory).read_roster())
    status_code = await request_metrics(directory / "coordinator-0", token)
    assert status_code in (HTTPStatus.OK, HTTPStatus.UNAUTHORIZED)
    return status_code == HTTPStatus.OK


@pytest.mark.parametrize("revoke", [remove_member, replace_key])
@pytest.mark.parametrize("name", ["operator-reader", "coordinator-1"])
async def test_revocation_ends_the_shared_token_and_the_others_get_personal_ones(directory, revoke, name):
    assert await is_accepted(directory, shared_token := read_token(directory, "reader"))
    revoke(load_authority(directory), name)
    assert not await is_accepted(directory, shared_token)
    assert await is_accepted(directory, read_token(directory, "ada"))
    is_removed = (revoke, name) == (remove_member, "operator-reader")
    assert await is_accepted(directory, read_token(directory, "reader")) != is_removed


@pytest.mark.parametrize("revoke", [remove_member, replace_key])
async def test_personal_token_ends_only_with_its_own_key(directory, revoke):
    remove_member(load_authority(directory), "operator-reader")
    tokens = [read_token(directory, name) for name in ("admin", "ada")]
    rotate(directory)
    assert [await is_accepted(directory, token) for token in tokens] == [True, True]
    revoke(load_authority(directory), "operator-ada")
    assert [await is_accepted(directory, token) for token in tokens] == [True, False]
    assert await is_accepted(directory, read_token(directory, "ada")) == (revoke is replace_key)
    assert read_token(directory, "admin") == tokens[0]


async def test_removal_of_a_hospital_and_a_token_that_is_changed_by_hand_stay_valid(directory):
    remove_member(load_authority(directory), "hospital-11")
    assert await is_accepted(directory, read_token(directory, "admin"))
    remove_member(load_authority(directory), "operator-reader")
    for name in ("authority", "operator-admin", "coordinator-0"):
        (directory / name / "dashboard.token").write_text("a token that was chosen\n")
    assert read_token(directory, "admin") == "a token that was chosen"
    assert await is_accepted(directory, "a token that was chosen")
    remove_member(load_authority(directory), "operator-ada")
    assert not await is_accepted(directory, "a token that was chosen")


@pytest.mark.parametrize("is_personal", [False, True])
async def test_replacement_of_the_authority_ends_the_token_that_a_thief_has_read(directory, is_personal):
    if is_personal:
        remove_member(load_authority(directory), "operator-reader")
    stolen_token = load_authority(directory).dashboard_token
    await asyncio.to_thread(run_command, "authority", "replace", directory)
    add_operator(load_authority(directory), OperatorSpec(name="new"))
    assert not await is_accepted(directory, stolen_token)
    assert await is_accepted(directory, read_token(directory, "new"))
    assert read_token(directory, "new") != read_token(directory, "admin")


async def test_personal_token_of_another_federation_or_with_damage_is_refused(directory):
    provision_federation(Federation(hospital_count=12, read_only_operators=("reader",)), other := directory / "other")
    for path in (other, directory):
        remove_member(load_authority(path), "operator-reader")
    other_token, token = read_token(other, "admin"), read_token(directory, "admin")
    for refused in (other_token, token[:-9], token[:-20] + "A" * 20, "operator.", "operator.\N{EURO SIGN}"):
        assert not await is_accepted(directory, refused)


async def test_replacement_that_discards_a_revocation_revokes_the_shared_token_again(directory, tmp_path_factory):
    """The operator's bundle is all that is left, and has a personal token since a thief's removal."""
    stolen_token, office = read_token(directory, "admin"), tmp_path_factory.mktemp("office")
    shutil.copytree(directory / "authority", office / "backup", ignore=shutil.ignore_patterns("dashboard.token"))
    remove_member(load_authority(directory), "operator-reader")
    assert read_token(directory, "admin") != stolen_token
    (directory / "operator-admin").rename(office / "operator-admin")
    options = "--roster", office / "backup/roster.json", "--federation", office / "backup/federation.toml"
    options += "--certificates", office / "backup/tls/issued", "--discard-changes"
    await asyncio.to_thread(run_command, "authority", "replace", office, *options)
    assert load_authority(office).read_roster().roster.is_revoked(compute_token_digest(stolen_token))


async def test_copy_of_the_authority_from_before_a_change_by_hand_revokes_the_current_token(directory):
    for name in ("operator-admin", "coordinator-0"):
        (directory / name / "dashboard.token").write_text("a token that was chosen\n")
    remove_member(load_authority(directory), "operator-reader")
    assert not await is_accepted(directory, "a token that was chosen")
    assert await is_accepted(directory, read_token(directory, "admin"))


async def test_up_prints_a_valid_token_after_a_replacement_of_the_authority(directory, monkeypatch, capsys):
    await asyncio.to_thread(run_command, "authority", "replace", directory)
    monkeypatch.setattr("padsum.launcher.cluster.LocalCluster.start", mock.Mock())
    monkeypatch.setattr("padsum.launcher.supervisor.interrupt_on_termination", mock.Mock())
    monkeypatch.setattr("padsum.launcher.supervisor.Supervisor", mock.Mock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        start_federation(directory)
    assert await is_accepted(directory, capsys.readouterr().out.rpartition("#token=")[2].strip())


@pytest.mark.parametrize("revoke", [remove_member, replace_key])
async def test_revocation_of_a_coordinator_ends_the_personal_tokens_that_it_has_received(directory, revoke):
    remove_member(load_authority(directory), "operator-reader")
    received_token, previous = read_token(directory, "ada"), load_authority(directory).read_roster().roster
    revoke(load_authority(directory), "coordinator-1")
    assert not await is_accepted(directory, received_token)
    assert not await is_accepted(directory, received_token.replace(".0.", ".9."))
    assert "Prometheus" in describe_token_change(load_authority(directory), previous, "coordinator-1")
    assert await is_accepted(directory, token := read_token(directory, "ada"))
    update_operator_token(config := load_operator_config(directory / "operator-ada"), previous)
    assert config.load_dashboard_token() == token
