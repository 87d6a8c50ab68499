"""Polling for tests. The timeout is generous, because it only has to end a test that would hang."""

import asyncio
import inspect
import time

WAIT_TIMEOUT_S = 180.0


def wait_until(get_result, description, timeout_s=WAIT_TIMEOUT_S):
    """Return the first true result of `get_result()`."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={timeout_s} passed before {description}")
        time.sleep(0.1)
    return result


async def wait_until_async(get_result, description="the condition held"):
    """Like `wait_until`, on an event loop. `get_result` may return an awaitable."""
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while True:
        result = get_result()
        if result := (await result if inspect.isawaitable(result) else result):
            return result
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={WAIT_TIMEOUT_S} passed before {description}")
        await asyncio.sleep(0.01)
