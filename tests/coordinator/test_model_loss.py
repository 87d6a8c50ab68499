"""The operator's part of a recovery that loses the last model."""

from unittest import mock

from padsum.operations import recovery
from padsum.operations.client import CoordinatorsUnavailableError, NoLeaderError
from padsum.replication.errors import ReplicationError


async def test_recovery_repeats_the_accepted_loss_after_a_restart_of_all_coordinators(monkeypatch):
    send_permit = mock.AsyncMock(side_effect=[None, ReplicationError("the permit is refused")])
    monkeypatch.setattr(recovery, "_send_permit", send_permit)
    monkeypatch.setattr(recovery, "POLL_INTERVAL_S", 0.0)
    client, plan = mock.AsyncMock(), mock.Mock(loses_model=True)
    plan.kept.report.local.lineage.recovery.term = 0
    status = mock.Mock(coordinator_id=0, leader_id=0, recovery_term=1, is_forcing=False, waiting_for=None)
    client.get_replica_statuses.return_value = {0: status}
    client.call_leader.side_effect = [CoordinatorsUnavailableError(), NoLeaderError(), []]

    assert await recovery.force_recovery(client, plan)

    assert (send_permit.await_count, client.call_leader.await_count) == (2, 3)
