from unittest import mock

import pytest

from padsum.coordinator import operator
from padsum.coordinator.requests import GetModel, GetStatus
from padsum.protocol.log import LogState
from padsum.replication.errors import LeadershipLostError
from padsum.transport.rpc import NotLeaderError


async def test_deposed_leader_answers_as_a_follower(tmp_path, monkeypatch):
    replica = mock.Mock(state=LogState(), confirm_leadership=mock.AsyncMock(return_value=False))
    term = mock.Mock(confirm=mock.AsyncMock(side_effect=LeadershipLostError))
    service = operator.OperatorService(mock.MagicMock(data_directory=tmp_path), replica, mock.Mock(), lambda: term)
    monkeypatch.setattr(service.status_builder, "build_status", build_status := mock.Mock())

    await service.handle_request(GetStatus())

    assert not {term, term.leader} & set(build_status.call_args.args)
    with pytest.raises(NotLeaderError):
        await service.handle_request(GetModel())
