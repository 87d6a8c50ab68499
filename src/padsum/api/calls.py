"""Blocking calls to the coordinators, and checks that the API's functions share."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path
from typing import TypeAlias, TypeVar

from padsum.config.nodes import load_operator_config
from padsum.errors import ConfigError
from padsum.operations.client import OperatorClient
from padsum.operations.results import ResultSource, open_results

PathLike: TypeAlias = str | os.PathLike[str]
Client = TypeVar("Client")
Result = TypeVar("Result")


def call_coordinators(directory: PathLike, call: Callable[[OperatorClient], Awaitable[Result]]) -> Result:
    """Run `call` with the operator client of `directory`."""
    return _run_with_client(OperatorClient(load_operator_config(Path(directory))), call)


def read_results(directory: PathLike, call: Callable[[ResultSource], Awaitable[Result]]) -> Result:
    """Run `call` with the backup in `directory`, or else with its operator client."""
    return _run_with_client(open_results(Path(directory)), call)


def check_output_path(path: PathLike, overwrite: bool) -> Path:
    """Return the absolute path."""
    output_path = Path(path).absolute()
    if not output_path.parent.is_dir() or output_path.is_dir():
        raise ConfigError(f"--output={path} is not a file in an existing directory")
    if output_path.exists() and not overwrite:
        raise ConfigError(f"--output={path} exists; pass --overwrite to replace it")
    return output_path


def _run_with_client(
    context: AbstractAsyncContextManager[Client], call: Callable[[Client], Awaitable[Result]]
) -> Result:
    async def run_call() -> Result:
        async with context as client:
            return await call(client)

    async def run_until_interrupt() -> Result:
        def cancel_task(_: object) -> None:
            with suppress(RuntimeError):  # The loop has ended.
                task.get_loop().call_soon_threadsafe(task.cancel)

        task = asyncio.create_task(run_call())
        caller_exit.add_done_callback(cancel_task)
        return await task

    if not _is_event_loop_running():
        return asyncio.run(run_call())
    caller_exit: Future[None] = Future()
    with ThreadPoolExecutor(1) as executor:  # A notebook's thread has an event loop of its own.
        try:
            return executor.submit(asyncio.run, run_until_interrupt()).result()
        finally:
            caller_exit.set_result(None)


def _is_event_loop_running() -> bool:
    try:
        return asyncio.get_running_loop().is_running()
    except RuntimeError:
        return False
