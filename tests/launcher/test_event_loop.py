import asyncio
import threading

import pytest
import uvloop

from padsum.launcher import event_loop
from padsum.launcher.event_loop import DaemonLoop


def test_threads_return_results_and_errors_and_end_with_the_loop():
    async def call_threads():
        with pytest.raises(ZeroDivisionError):
            await asyncio.to_thread(divmod, 1, 0)
        with pytest.raises(RuntimeError, match="StopIteration"):
            await asyncio.to_thread(next, iter(()))
        return {await asyncio.to_thread(threading.current_thread) for _ in range(20)}

    [thread] = uvloop.run(call_threads(), loop_factory=DaemonLoop)
    thread.join(60)
    assert not thread.is_alive()


def test_blocked_call_delays_no_other():
    async def call_threads():
        barrier = threading.Barrier(3, timeout=60)
        return await asyncio.gather(*(asyncio.to_thread(barrier.wait) for _ in range(3)))

    assert sorted(uvloop.run(call_threads(), loop_factory=DaemonLoop)) == [0, 1, 2]


def test_call_that_is_cancelled_in_the_queue_does_not_run(monkeypatch):
    monkeypatch.setattr(event_loop, "MAX_WORKER_COUNT", 1)
    calls, is_released = [], threading.Event()

    async def call_threads():
        loop = asyncio.get_running_loop()
        loop.run_in_executor(None, is_released.wait, 60)
        loop.run_in_executor(None, calls.append, "cancelled").cancel()
        is_released.set()
        await loop.run_in_executor(None, calls.append, "later")

    uvloop.run(call_threads(), loop_factory=DaemonLoop)
    assert calls == ["later"]
