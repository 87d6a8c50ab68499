import contextlib
from unittest import mock

import msgspec
import pytest

from padsum.coordinator import operator
from padsum.coordinator.maintenance_requests import GetLogPosition
from padsum.coordinator.requests import GetModel, GetStatus, JobStateError, SetJobStatus
from padsum.learning.job import JobSpec, create_vector_job
from padsum.learning.model import create_model, load_model
from padsum.protocol.log import JobState, LogState, ModelVersion
from padsum.replication.errors import LeadershipLostError, StorageUnavailableError
from padsum.transport.rpc import NotLeaderError
from tests.support.costs import CostLog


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


def create_job_service(tmp_path, model):
    term = mock.AsyncMock()
    term.quiesce_rounds, term.leader.job.history.model = contextlib.nullcontext, model
    term.leader.state = LogState(jobs={"": JobState("running")})
    replica = mock.AsyncMock(get_round_leadership=mock.AsyncMock, require_verified_log=lambda: None)
    return operator.OperatorService(mock.MagicMock(data_directory=tmp_path), replica, mock.Mock(), lambda: term), term


@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_model_of_a_halted_job_has_the_epsilon_of_its_abandoned_rounds(tmp_path, status):
    model = (log := CostLog()).save_round(log.start_job(create_vector_job(10, rounds=100)))
    for _ in range(2):
        log.close_round(model)
    service, term = create_job_service(tmp_path, model)
    term.leader.state = LogState(
        jobs={model.job_id: JobState("running", closed_round_count=3)}, privacy_costs=log.costs
    )
    await service.handle_request(SetJobStatus(status))
    halted = load_model(term.commit_change.call_args.args[1].serialize())
    assert (
        halted.spent_cost
        == log.costs.get_job_cost(model.job_id)
        == pytest.approx(model.progress.charge_attempts(3).spent_cost)
    )
    assert halted.progress.closed_round_count == 3


async def test_stop_of_a_job_that_another_has_replaced_is_refused(tmp_path):
    service, term = create_job_service(tmp_path, model := create_model(JobSpec(name="second", parameter_count=1000)))

    with pytest.raises(JobStateError, match="job 'second' has replaced job_id=first"):
        await service.handle_request(SetJobStatus("stopped", "first"))
    term.commit_change.assert_not_called()

    await service.handle_request(SetJobStatus("stopped", model.progress.job_id))
    assert term.commit_change.call_args.args[0].status == "stopped"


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
