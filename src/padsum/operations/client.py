"""An operator's client of the coordinators."""

import asyncio
from typing import Self, TypeVar

from padsum.clock import get_monotonic_time
from padsum.config.nodes import OperatorConfig
from padsum.coordinator import requests
from padsum.coordinator.status import FederationStatus
from padsum.errors import PadsumError
from padsum.learning.job import JobSpec
from padsum.protocol.log import JobStatus
from padsum.protocol.roster import SignedRoster
from padsum.transport.rpc import RemoteError, RpcClient, RpcUnavailableError
from padsum.transport.tls import Identity, create_client_context

STATUS_TIMEOUT_S = 3.0
LEADER_TIMEOUT_S = 15.0
LEADER_RETRY_S = 0.25
# A change waits for the active round to end.
REQUEST_TIMEOUT_S = 120.0

Reply = TypeVar("Reply")


class CoordinatorsUnavailableError(PadsumError):
    """No coordinator answers, or none leads."""


class OperatorClient:
    """Use it as an asynchronous context manager."""

    def __init__(self, config: OperatorConfig) -> None:
        context = create_client_context(config.credentials)
        self.coordinators = {
            coordinator_id: RpcClient(address, context, Identity("coordinator", str(coordinator_id)))
            for coordinator_id, address in config.coordinator_addresses.items()
        }

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        for client in self.coordinators.values():
            client.close()

    async def get_status(self, *, include_links: bool = False) -> FederationStatus:
        """Return the leader's status, or else that of the most advanced coordinator that answers."""
        request = requests.GetStatus(include_links)
        calls = [
            asyncio.create_task(client.call(request, FederationStatus, STATUS_TIMEOUT_S))
            for client in self.coordinators.values()
        ]
        statuses, errors = [], []
        try:
            for call in asyncio.as_completed(calls):
                try:
                    statuses.append(await call)
                except PadsumError as error:
                    errors.append(str(error))
                else:
                    if statuses[-1].is_leader and not statuses[-1].replication.waiting_for:
                        return statuses[-1]
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if not statuses:
            raise CoordinatorsUnavailableError("no coordinator answers: " + "; ".join(errors))
        return max(statuses, key=lambda status: (status.is_leader, status.replication.commit_index))

    async def call_leader(
        self, request: object, reply_type: type[Reply], timeout_s: float = REQUEST_TIMEOUT_S
    ) -> Reply:
        """Wait for a leader and call it. A request that may have been executed is not repeated."""
        deadline = get_monotonic_time() + LEADER_TIMEOUT_S
        while True:
            status = await self.get_status()
            if status.is_leader:
                try:
                    return await self.coordinators[status.replication.coordinator_id].call(
                        request, reply_type, timeout_s
                    )
                except RemoteError as error:
                    if not str(error).endswith(requests.NOT_LEADER):
                        raise
                except RpcUnavailableError as error:
                    raise RpcUnavailableError(f"{error}; check with `padsum status` whether it took effect") from None
            if get_monotonic_time() > deadline:
                raise CoordinatorsUnavailableError(f"no coordinator leads: {status.waiting_for}")
            await asyncio.sleep(LEADER_RETRY_S)

    async def get_rounds(self, count: int, before_index: int | None = None) -> list[requests.RoundInfo]:
        return await self.call_leader(requests.GetRounds(count, before_index), list[requests.RoundInfo])

    async def get_model(self, round_id: int | None = None) -> requests.StoredModel:
        return await self.call_leader(requests.GetModel(round_id), requests.StoredModel)

    async def get_aggregate(self, round_id: int) -> requests.StoredAggregate:
        return await self.call_leader(requests.GetAggregate(round_id), requests.StoredAggregate)

    async def start_job(self, model: bytes) -> None:
        await self.call_leader(requests.StartJob(model), type(None))

    async def update_job(self, job: JobSpec) -> None:
        await self.call_leader(requests.UpdateJob(job), type(None))

    async def set_job_status(self, status: JobStatus) -> None:
        await self.call_leader(requests.SetJobStatus(status), type(None))

    async def change_roster(self, signed_roster: SignedRoster) -> None:
        await self.call_leader(requests.ChangeRoster(signed_roster), type(None))
