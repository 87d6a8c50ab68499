"""An operator's side of status, pruning, forced recovery and the rolling restart."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Self, TypeVar

from padsum.clock import get_monotonic_time
from padsum.config.nodes import OperatorConfig
from padsum.errors import PadsumError
from padsum.replication import messages
from padsum.replication.errors import ReplicationError
from padsum.replication.generations import FORCE_DURATION_S
from padsum.replication.messages import ReplicationStatus
from padsum.replication.recovery import get_majority
from padsum.transport.rpc import RpcClient, RpcUnavailableError
from padsum.transport.tls import Identity, create_client_context

STATUS_TIMEOUT_S = 3.0
REQUEST_TIMEOUT_S = 120.0
ELECTION_TIMEOUT_S = 15.0
REJOIN_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.2

Reply = TypeVar("Reply")
Statuses = dict[int, ReplicationStatus]


class RemoteReplica:
    def __init__(self, client: RpcClient) -> None:
        self.client = client

    async def call(self, request: object, reply_type: type[Reply]) -> Reply:
        return await self.client.call(request, reply_type, REQUEST_TIMEOUT_S)


def find_leader_status(statuses: Statuses) -> ReplicationStatus | None:
    leaders = [status for status in statuses.values() if status.leader_id == status.coordinator_id]
    return max(leaders, key=lambda status: status.term, default=None)


def describe_problem(statuses: Statuses) -> str | None:
    """Return what keeps the coordinators from committing."""
    if (leader := find_leader_status(statuses)) is not None:
        return leader.waiting_for
    reasons = [status.waiting_for for status in statuses.values() if status.waiting_for]
    return max(reasons, key=len, default="the coordinators are electing a leader")


class MaintenanceClient:
    def __init__(self, config: OperatorConfig) -> None:
        context = create_client_context(config.credentials)
        self.replicas = {
            replica_id: RemoteReplica(RpcClient(address, context, Identity("coordinator", str(replica_id))))
            for replica_id, address in config.coordinator_addresses.items()
        }

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for replica in self.replicas.values():
            replica.client.close()

    async def get_statuses(self) -> Statuses:
        """Return the status of each coordinator that answers. Raise if none does."""
        errors, statuses = [], {}

        async def get_status(replica_id: int) -> None:
            try:
                client = self.replicas[replica_id].client
                statuses[replica_id] = await client.call(
                    messages.GetReplicationStatus(), ReplicationStatus, STATUS_TIMEOUT_S
                )
            except PadsumError as error:
                errors.append(str(error))

        await asyncio.gather(*map(get_status, self.replicas))
        if not statuses:
            raise ReplicationError(f"no coordinator answers: {'; '.join(sorted(errors))}")
        return statuses

    async def wait_until(self, find_problem: Callable[[Statuses], str | None], timeout_s: float) -> Statuses:
        """Return the first statuses in which `find_problem` finds none. At the timeout, raise the last one."""
        deadline = get_monotonic_time() + timeout_s
        while (problem := find_problem(statuses := await self.get_statuses())) is not None:
            if get_monotonic_time() > deadline:
                raise ReplicationError(problem)
            await asyncio.sleep(POLL_INTERVAL_S)
        return statuses

    async def call_leader(self, request: object, reply_type: type[Reply]) -> Reply:
        """Send an idempotent request, and repeat it while the leader changes."""
        deadline = get_monotonic_time() + ELECTION_TIMEOUT_S
        while True:
            statuses = await self.get_statuses()
            try:
                if (leader := find_leader_status(statuses)) is None:
                    raise ReplicationError(f"no coordinator leads: {describe_problem(statuses)}")
                return await self.replicas[leader.coordinator_id].call(request, reply_type)
            except PadsumError:
                if get_monotonic_time() > deadline:
                    raise
            await asyncio.sleep(POLL_INTERVAL_S)

    async def force_recovery(self) -> None:
        statuses = await self.get_statuses()
        if len(statuses) < get_majority(len(self.replicas)):
            raise ReplicationError(
                f"only {len(statuses)} of {len(self.replicas)} coordinators answer: start replacements first, "
                "with empty disks if need be"
            )
        for replica_id in statuses:
            await self.replicas[replica_id].call(messages.ForceRecovery(), type(None))
        await self.wait_until(describe_problem, FORCE_DURATION_S + REJOIN_TIMEOUT_S)

    async def restart_coordinators(
        self, report_progress: Callable[[str], None], timeout_s: float = ELECTION_TIMEOUT_S
    ) -> None:
        """Restart one coordinator at a time, the leader last, once all are healthy, which may take `timeout_s`."""
        remaining_ids = set(self.replicas)
        statuses = await self.wait_until(self._find_unhealthy, timeout_s)
        while remaining_ids:
            replica_id = min(
                remaining_ids, key=lambda replica_id: (statuses[replica_id].leader_id == replica_id, replica_id)
            )
            statuses = await self._restart_coordinator(replica_id, _get_incarnation(statuses, replica_id))
            remaining_ids.remove(replica_id)
            report_progress(f"coordinator-{replica_id} has restarted and caught up")

    async def _restart_coordinator(self, replica_id: int, incarnation: str) -> Statuses:
        def find_problem(statuses: Statuses) -> str | None:
            if replica_id in statuses and _get_incarnation(statuses, replica_id) == incarnation:
                return f"coordinator-{replica_id} has not restarted"
            return self._find_unhealthy(statuses)

        # The process may end before its reply leaves.
        with contextlib.suppress(RpcUnavailableError):
            await self.replicas[replica_id].call(messages.RestartCoordinator(), type(None))
        return await self.wait_until(find_problem, REJOIN_TIMEOUT_S)

    def _find_unhealthy(self, statuses: Statuses) -> str | None:
        states = dict.fromkeys(self.replicas, "unreachable")
        for replica_id, status in statuses.items():
            states[replica_id] = next(
                replica.state for replica in status.replicas if replica.coordinator_id == replica_id
            )
        problems = [
            f"coordinator-{replica_id}: {state}"
            for replica_id, state in states.items()
            if state not in ("leader", "follower")
        ]
        if problems:
            return f"a rolling restart needs all coordinators to be healthy ({', '.join(problems)})"
        return None if find_leader_status(statuses) else "no coordinator leads"


def _get_incarnation(statuses: Statuses, replica_id: int) -> str:
    return next(
        replica.incarnation for replica in statuses[replica_id].replicas if replica.coordinator_id == replica_id
    )
