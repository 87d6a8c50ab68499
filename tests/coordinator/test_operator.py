from unittest import mock

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from padsum.coordinator import operator
from padsum.coordinator.maintenance_requests import GetLogPosition
from padsum.coordinator.requests import GetLatestRoster, GetModel, GetStatus
from padsum.errors import PadsumError
from padsum.protocol.log import LogState
from padsum.replication.errors import LeadershipLostError, StorageUnavailableError
from padsum.transport.rpc import NotLeaderError
from tests.simulation.sites import OPERATOR_KEY, issue_certificate


async def test_deposed_leader_answers_as_a_follower(tmp_path, monkeypatch):
    replica = mock.Mock(state=LogState(), confirm_leadership=mock.AsyncMock(return_value=False))
    term = mock.Mock(confirm=mock.AsyncMock(side_effect=LeadershipLostError))
    service = operator.OperatorService(mock.MagicMock(data_directory=tmp_path), replica, mock.Mock(), lambda: term)
    monkeypatch.setattr(service.status_builder, "build_status", build_status := mock.Mock())

    await service.handle_request(GetStatus())

    assert not {term, term.leader} & set(build_status.call_args.args)
    with pytest.raises(NotLeaderError):
        await service.handle_request(GetModel())


async def test_defect_in_a_request_fails_only_that_request(tmp_path, monkeypatch):
    service = operator.OperatorService(mock.MagicMock(data_directory=tmp_path), mock.Mock(), mock.Mock(), lambda: None)
    service.rosters = mock.Mock(**{"signed_roster.roster.is_revoked.return_value": False})
    service.rosters.signed_roster.refuses_key.return_value = False
    monkeypatch.setattr(service, "handle_request", mock.AsyncMock(side_effect=KeyError("defect")))
    monkeypatch.setattr(operator, "serve_requests", lambda connection, _, handle: handle(GetLatestRoster()))
    monkeypatch.setattr(operator, "run_unless_stalled", lambda reply, _: reply)
    certificate = issue_certificate("operator-admin", OPERATOR_KEY).public_bytes(Encoding.DER)
    with pytest.raises(PadsumError, match="failed with KeyError"):
        await service.serve_operator(mock.Mock(get_peer_certificate=lambda: certificate))


@pytest.mark.parametrize("request_", [GetModel(), GetLogPosition()])
async def test_leader_does_not_answer_from_a_log_that_a_hospital_contradicts(tmp_path, request_):
    leadership = mock.Mock(require_no_conflict=mock.AsyncMock(side_effect=StorageUnavailableError("a hospital holds")))
    replica, term = mock.Mock(get_round_leadership=lambda: leadership), mock.AsyncMock()
    service = operator.OperatorService(mock.MagicMock(data_directory=tmp_path), replica, mock.Mock(), lambda: term)
    with pytest.raises(NotLeaderError, match="a hospital holds"):
        await service.handle_request(request_)
