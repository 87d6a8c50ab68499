"""A coordinator that `padsum resize-coordinators 3` has retired is no member."""

import pytest

from padsum.compatibility import CLUSTER_VERSION
from padsum.config import dashboard_tokens
from padsum.config.federation import CoordinatorSpec, Federation
from padsum.config.nodes import DASHBOARD_TOKEN_FILE_NAME, load_operator_config
from padsum.errors import ConfigError
from padsum.operations import membership, resizing
from padsum.operations.authority import load_authority
from padsum.operations.operator_bundle import update_operator_bundle
from padsum.operations.provision import provision_federation
from tests.operations.test_succession import fresh_sessions, run_command

__all__ = ["fresh_sessions"]


@pytest.fixture
def directory(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path)
    resizing.request_five_coordinators(load_authority(tmp_path), [CoordinatorSpec()] * 2)
    resizing.request_three_coordinators(load_authority(tmp_path))
    resizing.retire_coordinators(load_authority(tmp_path))
    assert len(load_authority(tmp_path).read_roster().roster.coordinators) == 3
    return tmp_path


def test_member_list_omits_it(directory):
    output = run_command("member", "list", directory)
    assert "coordinator-2 at" in output
    assert "coordinator-3 at" not in output


def test_replacement_of_its_key_is_refused(directory):
    with pytest.raises(ConfigError, match="'coordinator-3' is not in roster"):
        membership.replace_key(load_authority(directory), "coordinator-3")


def test_its_dashboard_token_is_revoked(directory):
    signed_roster, config = load_authority(directory).read_roster(), load_operator_config(directory)
    shared_token = (directory / "coordinator-4" / DASHBOARD_TOKEN_FILE_NAME).read_text().strip()
    update_operator_bundle(config, signed_roster)
    arguments = shared_token, config.load_authority_certificate(), signed_roster.roster
    assert not dashboard_tokens.is_valid_token(shared_token, *arguments)
    assert dashboard_tokens.is_valid_token(config.load_dashboard_token(), *arguments)


def test_removal_revokes_a_token_that_its_retirement_has_left_valid(tmp_path, monkeypatch):
    """That was the case before the commit of cluster version 2."""
    provision_federation(Federation(hospital_count=12, coordinator_count=5), tmp_path)
    resizing.request_three_coordinators(authority := load_authority(tmp_path))
    with monkeypatch.context() as patch:
        patch.setattr(dashboard_tokens, "MIN_CLUSTER_VERSION", CLUSTER_VERSION + 1)
        resizing.retire_coordinators(authority)
    digest = dashboard_tokens.compute_token_digest(authority.dashboard_token)
    assert not authority.read_roster().roster.is_revoked(digest)

    run_command("member", "remove", tmp_path, "coordinator-4", "--offline")
    assert authority.read_roster().roster.is_revoked(digest)
