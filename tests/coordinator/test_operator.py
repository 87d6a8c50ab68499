from unittest import mock

import msgspec
import pytest

from padsum.coordinator import operator
from padsum.coordinator.maintenance_requests import GetLogPosition
from padsum.coordinator.requests import GetModel, GetStatus
from padsum.protocol.log import JobState, LogState, ModelVersion
from padsum.replication.errors import LeadershipLostError, StorageUnavailableError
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


@pytest.mark.parametrize("request_", [GetModel(), GetLogPosition()])
async def test_leader_does_not_answer_from_a_log_that_a_hospital_contradicts(tmp_path, request_):
    leadership = mock.Mock(require_no_conflict=mock.AsyncMock(side_effect=StorageUnavailableError("a hospital holds")))
    replica, term = mock.Mock(get_round_leadership=lambda: leadership), mock.AsyncMock()
    service = operator.OperatorService(mock.MagicMock(data_directory=tmp_path), replica, mock.Mock(), lambda: term)
    with pytest.raises(NotLeaderError, match="a hospital holds"):
        await service.handle_request(request_)


@pytest.mark.parametrize(
    ("committed_index", "committed_model", "has_model"), [(4, None, False), (4, "model", True), (0, None, True)]
)
async def test_unconfirmed_entry_hides_no_loss_of_all_models(
    tmp_path, monkeypatch, committed_index, committed_model, has_model
):
    def build_state(index):
        return LogState(jobs={"": JobState("running", version=ModelVersion(index, index, bytes(index)))})

    replica = mock.Mock(state=build_state(committed_index), remaining_log=mock.Mock(state=build_state(5)))
    replica.summarize_log = mock.AsyncMock(return_value=msgspec.defstruct("Summary", ["has_model"])(True))
    service = operator.OperatorService(mock.MagicMock(data_directory=tmp_path), replica, mock.Mock(), lambda: None)
    monkeypatch.setattr(operator.Archive, "list_jobs", mock.AsyncMock(return_value=["job"]))
    monkeypatch.setattr(operator, "find_recoverable_model", mock.AsyncMock(side_effect=[None, committed_model]))
    assert (await service._summarize_log()).has_model == has_model
