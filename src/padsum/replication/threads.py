"""Starts a blocking call in a thread pool that may be unable to start a thread."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import TypeVar

Result = TypeVar("Result")


def submit_call(executor: Executor | None, function: Callable[[], Result]) -> "asyncio.Future[Result]":
    """Like `run_in_executor`. After a MemoryError, `function` has not run and never will.

    A pool queues the call before it starts a thread. If that fails, another thread would make the call at any later
    time, and so could overwrite a later write.
    """
    started, outcome = threading.Lock(), Future[Result]()

    def call_once() -> Result:
        if not started.acquire(blocking=False):
            raise MemoryError("the call has been withdrawn")
        try:
            outcome.set_result(function())
        except BaseException as error:
            outcome.set_exception(error)
        return outcome.result()

    try:
        return asyncio.get_running_loop().run_in_executor(executor, call_once)
    except (RuntimeError, MemoryError) as error:
        if started.acquire(blocking=False):
            raise MemoryError(f"cannot start a thread: {error}") from error
        return asyncio.wrap_future(outcome)
