"""Blocking calls to the coordinators, for the commands of an operator."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from padsum.errors import PadsumError

if TYPE_CHECKING:
    from padsum.coordinator.client import OperatorClient
    from padsum.learning.progress import JobProgress

Result = TypeVar("Result")


def call_coordinators(directory: Path, call: Callable[["OperatorClient"], Awaitable[Result]]) -> Result:
    """Run `call` with the operator client of `directory`."""
    import asyncio

    from padsum.config.nodes import load_operator_config
    from padsum.coordinator.client import OperatorClient

    async def run_call() -> Result:
        async with OperatorClient(load_operator_config(directory)) as client:
            return await call(client)

    return asyncio.run(run_call())


async def fetch_progress(client: "OperatorClient") -> "JobProgress":
    from padsum.coordinator.requests import GetStatus
    from padsum.coordinator.status import FederationStatus

    status = await client.call_leader(GetStatus(), FederationStatus)
    if status.job is None:
        raise PadsumError(f"the job is not available: {status.waiting_for}")
    return status.job
