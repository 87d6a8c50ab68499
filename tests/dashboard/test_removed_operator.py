"""`padsum member remove` ends an operator's access."""

from http import HTTPStatus
from unittest import mock

import pytest
from aiohttp.test_utils import TestClient, TestServer

from padsum.config.federation import Federation
from padsum.config.nodes import load_coordinator_config, load_operator_config
from padsum.config.trust import install_trust
from padsum.dashboard.server import create_application
from padsum.operations.authority import load_authority
from padsum.operations.membership import remove_member
from padsum.operations.provision import provision_federation
from padsum.transport.sessions import apply_roster
from tests.operations.test_succession import fresh_sessions
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.statuses import create_status

__all__ = ["fresh_sessions"]


async def request_metrics(bundle_directory, token):
    """Start the coordinator's dashboard, and return the status code of the request."""
    operators = mock.Mock(get_status=mock.AsyncMock(return_value=create_status()), **{"backup_time.wall_time": 0.0})
    application = create_application(load_coordinator_config(bundle_directory), mock.Mock(), mock.Mock(), operators)
    async with TestClient(TestServer(application)) as client:
        return (await client.get("/metrics", headers={"Authorization": f"Bearer {token}"})).status


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="all operators share one token, which never changes")
async def test_token_of_a_removed_operator_is_refused(tmp_path):
    provision_federation(Federation(hospital_count=12, read_only_operators=("reader",)), tmp_path)
    token = load_operator_config(tmp_path / "operator-reader").load_dashboard_token()
    assert await request_metrics(tmp_path / "coordinator-0", token) == HTTPStatus.OK
    remove_member(load_authority(tmp_path), "operator-reader")
    apply_roster(signed_roster := load_authority(tmp_path).read_roster())
    install_trust(load_coordinator_config(tmp_path / "coordinator-0"), signed_roster)
    status_code = await request_metrics(tmp_path / "coordinator-0", token)
    with mark_known_issue():
        assert status_code == HTTPStatus.UNAUTHORIZED
