"""`padsum prune` frees the disks when all are so full that no coordinator leads."""

import contextlib

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.coordinator.maintenance_requests import FreeDiskSpace, GetReplicationStatus, PruneAggregates
from padsum.coordinator.requests import GetLogSummary, JobInfo, LogSummary, QueryRemainingLog
from padsum.operations import client
from padsum.operations.provision import provision_federation
from padsum.replication.messages import LocalState, Report
from padsum.transport.rpc import NotLeaderError
from tests.operations.test_succession import fresh_sessions, run_command
from tests.support.statuses import create_status

__all__ = ["fresh_sessions"]


@pytest.mark.parametrize(("job", "job_number"), [(None, None), ("2", 2), ("fast", 2)])
def test_full_coordinators_are_asked_to_free_space(tmp_path, monkeypatch, job, job_number):
    async def answer_request(coordinator, request, *_, **__):
        if isinstance(request, FreeDiskSpace):
            freed_numbers.add(request.job_number)
            return None
        if isinstance(request, QueryRemainingLog):
            return [JobInfo(1, 0.0, "slow"), JobInfo(2, 0.0, "fast")]
        if isinstance(request, GetLogSummary):
            report = Report(replica_id=coordinator.peer.node_id, incarnation=("", 0), local=LocalState())
            return LogSummary(report=report, wall_time=None, round_id=0, unknown_entries=(), witnessed_job_ids=set())
        status = replace(create_status().replication, coordinator_id=coordinator.peer.node_id)
        if not freed_numbers:
            replicas = tuple(replace(item, state="disk full") for item in status.replicas)
            status = replace(status, leader_id=None, waiting_for="waiting for disk space", replicas=replicas)
        return {GetReplicationStatus: status, PruneAggregates: 10}[type(request)]

    freed_numbers = set()
    provision_federation(Federation(hospital_count=12), tmp_path)
    monkeypatch.setattr(client.CoordinatorClient, "_call", answer_request)
    monkeypatch.setattr(client, "LEADER_TIMEOUT_S", 0.1)
    with pytest.warns(match="using the log of") if job else contextlib.nullcontext():
        run_command("prune", tmp_path, "--yes", "--before-round", 10, *(["--job", job] if job else []))
    assert freed_numbers == {job_number}


def test_prune_goes_to_the_next_leader_however_long_the_first_one_has_held_it(tmp_path, monkeypatch):
    async def answer_request(coordinator, request, *_, **__):
        if isinstance(request, PruneAggregates):
            pruning_ids.append(coordinator.peer.node_id)
            if len(pruning_ids) == 1:
                raise NotLeaderError("the term has ended")
            return 10
        return replace(create_status().replication, coordinator_id=coordinator.peer.node_id, leader_id=len(pruning_ids))

    pruning_ids = []
    provision_federation(Federation(hospital_count=12), tmp_path)
    monkeypatch.setattr(client.CoordinatorClient, "_call", answer_request)
    monkeypatch.setattr(client, "get_monotonic_time", lambda: 2 * client.LEADER_TIMEOUT_S * len(pruning_ids))
    run_command("prune", tmp_path, "--yes", "--before-round", 10)
    assert pruning_ids == [0, 1]
