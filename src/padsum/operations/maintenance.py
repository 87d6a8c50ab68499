"""An operator's side of pruning, the handover and the rolling restart."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from padsum.clock import get_monotonic_time
from padsum.coordinator.maintenance_requests import (
    FreeDiskSpace,
    HandOverLeadership,
    PruneAggregates,
    RestartCoordinator,
)
from padsum.errors import ConfigError, PadsumError
from padsum.operations.client import (
    LEADER_TIMEOUT_S,
    REQUEST_TIMEOUT_S,
    CoordinatorsUnavailableError,
    NoLeaderError,
    OperatorClient,
    ReplicaStatuses,
    describe_problem,
    find_leader_status,
)
from padsum.replication.errors import ReplicationError
from padsum.replication.messages import ReplicationStatus
from padsum.transport.rpc import RemoteError, RpcUnavailableError

REJOIN_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.2


async def prune_aggregates(
    client: OperatorClient, before_round_id: int, job_number: int | None = None, before_index: int | None = None
) -> int:
    """Return the round ID from which all aggregates of the job, or of all jobs, stay, or 0 if none has been pruned."""
    scope = before_round_id, job_number, before_index
    statuses = await client.get_replica_statuses()
    if describe_problem(statuses) and any(status.own_replica.state == "disk full" for status in statuses.values()):
        # The reserve usually suffices for the commit, and then nothing is deleted ahead of it.
        if find_leader_status(statuses) is not None:
            with contextlib.suppress(RemoteError, NoLeaderError):
                return await client.call_leader(PruneAggregates(*scope), int)
        await client.call_all(FreeDiskSpace(*scope), type(None), timeout_s=REQUEST_TIMEOUT_S)
        # The deletion runs in the background, and nothing can be committed until it has freed enough.
        deadline = get_monotonic_time() + REJOIN_TIMEOUT_S
        while True:
            try:
                return await client.call_leader(PruneAggregates(*scope), int)
            except (RemoteError, NoLeaderError) as error:
                if get_monotonic_time() > deadline:
                    raise ReplicationError(
                        "the outcome is unknown: full coordinators may already have deleted their copies, and the "
                        f"leader then completes this prune as soon as it can commit, so add disk space; {error}"
                    ) from None
            await asyncio.sleep(POLL_INTERVAL_S)
    return await client.call_leader(PruneAggregates(*scope), int)


async def _wait_until(
    client: OperatorClient, find_problem: Callable[[ReplicaStatuses], str | None], timeout_s: float
) -> ReplicaStatuses:
    """Return the first statuses in which `find_problem` finds none. At the timeout, raise the last one."""
    deadline = get_monotonic_time() + timeout_s
    while True:
        try:
            if (problem := find_problem(statuses := await client.get_replica_statuses())) is None:
                return statuses
            raise ReplicationError(problem)
        except (CoordinatorsUnavailableError, ReplicationError):
            if get_monotonic_time() > deadline:
                raise
        await asyncio.sleep(POLL_INTERVAL_S)


async def hand_over_leadership(client: OperatorClient, successor_id: int | None) -> tuple[int, int]:
    """Return the IDs of the former leader and of the new one. The request is not repeated: it is not idempotent."""
    if successor_id is not None and successor_id not in client.coordinators:
        raise ConfigError(f"--to={successor_id} is not among the coordinator IDs {sorted(client.coordinators)}")
    statuses = await _wait_until(client, describe_problem, LEADER_TIMEOUT_S)
    if (status := find_leader_status(statuses)) is None:
        raise CoordinatorsUnavailableError("the leader does not answer")
    leader = client.coordinators[status.coordinator_id]
    calls = [
        asyncio.create_task(leader.transfer(HandOverLeadership(successor_id), int, REQUEST_TIMEOUT_S)),
        asyncio.create_task(_wait_for_failover(client, status, successor_id)),
    ]
    try:
        done, _ = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        return status.coordinator_id, done.pop().result()
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


async def _wait_for_failover(client: OperatorClient, former: ReplicationStatus, successor_id: int | None) -> int:
    """Return the new leader's ID once the `former` one is replaced and no longer answers, as after a power loss."""
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        with contextlib.suppress(CoordinatorsUnavailableError):
            leader = find_leader_status(statuses := await client.get_replica_statuses())
            if leader is not None and former.coordinator_id not in statuses:
                if successor_id not in (None, leader.coordinator_id):
                    raise ReplicationError(
                        f"coordinator-{former.coordinator_id} has stopped answering, and "
                        f"coordinator-{leader.coordinator_id} leads instead of coordinator-{successor_id}"
                    )
                return leader.coordinator_id


async def restart_coordinators(
    client: OperatorClient, report_progress: Callable[[str], None], timeout_s: float = LEADER_TIMEOUT_S
) -> None:
    """Restart one coordinator at a time, once all are healthy, which may take `timeout_s`."""
    remaining_ids = set(client.coordinators)
    find_unhealthy = partial(_find_unhealthy, client, remaining_ids)
    statuses = await _wait_until(client, find_unhealthy, timeout_s)
    # Every member has a status, but `padsum resize-coordinators` can retire two at any time.
    while member_ids := remaining_ids & statuses.keys():
        replica_id = min(map(statuses.__getitem__, member_ids), key=_get_restart_order).coordinator_id
        if statuses[replica_id].leader_id == replica_id and describe_problem(statuses) is None:
            # A stopping leader waits only a minute for its rounds. If this fails, it tries again by itself.
            with contextlib.suppress(PadsumError):
                await hand_over_leadership(client, None)
            statuses = await _wait_until(client, find_unhealthy, REJOIN_TIMEOUT_S)
        remaining_ids.remove(replica_id)
        if replica_id in statuses:
            incarnation = statuses[replica_id].own_replica.incarnation
            statuses = await _restart_coordinator(client, replica_id, incarnation, remaining_ids)
            report_progress(f"coordinator-{replica_id} has restarted and caught up")


def _get_restart_order(status: ReplicationStatus) -> tuple[bool, bool, int]:
    """The leader is last, unless it cannot dial a peer: outdated addresses are reloaded first."""
    return not status.own_replica.undialable_ids, status.leader_id == status.coordinator_id, status.coordinator_id


async def _restart_coordinator(
    client: OperatorClient, replica_id: int, incarnation: str, remaining_ids: set[int]
) -> ReplicaStatuses:
    def find_problem(statuses: ReplicaStatuses) -> str | None:
        if replica_id in statuses and statuses[replica_id].own_replica.incarnation == incarnation:
            return f"coordinator-{replica_id} has not restarted"
        return _find_unhealthy(client, remaining_ids, statuses)

    # The process may end before its reply leaves.
    with contextlib.suppress(RpcUnavailableError):
        await client.coordinators[replica_id].call(RestartCoordinator(), type(None), REQUEST_TIMEOUT_S)
    return await _wait_until(client, find_problem, REJOIN_TIMEOUT_S)


def _find_unhealthy(client: OperatorClient, remaining_ids: set[int], statuses: ReplicaStatuses) -> str | None:
    states = dict.fromkeys(client.coordinators, "unreachable")
    for replica_id, status in statuses.items():
        # Only these faults reduce a quorum. The others mean that a coordinator is slower than another.
        details = [fault.detail for fault in status.own_replica.faults if fault.cause in ("etcd", "lag")]
        states[replica_id] = "; ".join(details) or status.own_replica.state
    # With an outdated address of the leader, the next one cannot rejoin etcd before its restart.
    upcoming = min((statuses[key] for key in remaining_ids & statuses.keys()), key=_get_restart_order, default=None)
    if upcoming is not None and upcoming.leader_id in upcoming.own_replica.undialable_ids:
        del states[upcoming.coordinator_id]
    problems = [
        f"coordinator-{replica_id}: {state}"
        for replica_id, state in states.items()
        if state not in ("leader", "follower")
    ]
    if problems:
        return f"a rolling restart needs all coordinators to be healthy ({', '.join(problems)})"
    return None if find_leader_status(statuses) else "no coordinator leads"
