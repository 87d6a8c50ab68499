"""`padsum prune` frees the disks when all are so full that no coordinator leads."""

import pytest
from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.coordinator.maintenance_requests import FreeDiskSpace, GetReplicationStatus, PruneAggregates
from padsum.operations import client
from padsum.operations.provision import provision_federation
from tests.operations.test_succession import fresh_sessions, run_command
from tests.support.known_issues import KnownIssueError
from tests.support.statuses import create_status

__all__ = ["fresh_sessions"]


@pytest.mark.parametrize(
    "job_number",
    [
        None,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="only a leader resolves --job")
        ),
    ],
)
def test_full_coordinators_are_asked_to_free_space(tmp_path, monkeypatch, job_number):
    async def answer_request(coordinator, request, *_, **__):
        if isinstance(request, FreeDiskSpace):
            freed_numbers.add(request.job_number)
            return None
        status = replace(create_status().replication, coordinator_id=coordinator.peer.node_id)
        if not freed_numbers:
            replicas = tuple(replace(item, state="disk full") for item in status.replicas)
            status = replace(status, leader_id=None, waiting_for="waiting for disk space", replicas=replicas)
        return {GetReplicationStatus: status, PruneAggregates: 10}[type(request)]

    freed_numbers = set()
    provision_federation(Federation(hospital_count=12), tmp_path)
    monkeypatch.setattr(client.CoordinatorClient, "_call", answer_request)
    monkeypatch.setattr(client, "LEADER_TIMEOUT_S", 0.1)
    try:
        run_command("prune", tmp_path, "--yes", "--before-round", 10, *(["--job", job_number] if job_number else []))
    except client.NoLeaderError as error:
        raise KnownIssueError(str(error)) from error
    assert freed_numbers == {job_number}
