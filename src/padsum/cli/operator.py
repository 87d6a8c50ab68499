"""Blocking calls to the coordinators, for the commands of an operator."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from padsum.errors import PadsumError

if TYPE_CHECKING:
    from padsum.config.nodes import OperatorConfig
    from padsum.learning.progress import JobProgress
    from padsum.operations.client import OperatorClient
    from padsum.operations.maintenance import MaintenanceClient

Client = TypeVar("Client")
Result = TypeVar("Result")


def call_coordinators(directory: Path, call: Callable[["OperatorClient"], Awaitable[Result]]) -> Result:
    """Run `call` with the operator client of `directory`."""
    from padsum.operations.client import OperatorClient

    return _run_with_client(OperatorClient, directory, call)


def call_replicas(directory: Path, call: Callable[["MaintenanceClient"], Awaitable[Result]]) -> Result:
    """Run `call` with the maintenance client of `directory`, which addresses each replica."""
    from padsum.operations.maintenance import MaintenanceClient

    return _run_with_client(MaintenanceClient, directory, call)


def _run_with_client(
    create_client: Callable[["OperatorConfig"], AbstractAsyncContextManager[Client]],
    directory: Path,
    call: Callable[[Client], Awaitable[Result]],
) -> Result:
    import asyncio

    from padsum.config.nodes import load_operator_config

    async def run_call() -> Result:
        async with create_client(load_operator_config(directory)) as client:
            return await call(client)

    return asyncio.run(run_call())


async def fetch_progress(client: "OperatorClient") -> "JobProgress":
    from padsum.coordinator.requests import GetStatus
    from padsum.coordinator.status import FederationStatus

    status = await client.call_leader(GetStatus(), FederationStatus)
    if status.job is None:
        raise PadsumError(f"the job is not available: {status.waiting_for}")
    return status.job
