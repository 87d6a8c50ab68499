"""Arguments and blocking calls that the commands of an operator share."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

if TYPE_CHECKING:
    from padsum.operations.client import OperatorClient
    from padsum.operations.results import ResultSource

Client = TypeVar("Client")
Result = TypeVar("Result")

ResultsArgument = Annotated[
    Path, typer.Argument(metavar="DIR", help="An operator's bundle, a backup, or the output of init, demo or bench.")
]
JobOption = Annotated[
    str | None, typer.Option("--job", help="A number, ID or name from `padsum job list`. Default: the latest job.")
]


def call_coordinators(directory: Path, call: Callable[["OperatorClient"], Awaitable[Result]]) -> Result:
    """Run `call` with the operator client of `directory`."""
    from padsum.config.nodes import load_operator_config
    from padsum.operations.client import OperatorClient

    return _run_with_client(OperatorClient(load_operator_config(directory)), call)


def read_results(directory: Path, call: Callable[["ResultSource"], Awaitable[Result]]) -> Result:
    """Run `call` with the backup in `directory`, or else with its operator client."""
    from padsum.operations.results import open_results

    return _run_with_client(open_results(directory), call)


def _run_with_client(
    context: AbstractAsyncContextManager[Client], call: Callable[[Client], Awaitable[Result]]
) -> Result:
    import asyncio

    async def run_call() -> Result:
        async with context as client:
            return await call(client)

    return asyncio.run(run_call())
