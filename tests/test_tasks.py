import asyncio

import pytest

from padsum import tasks
from padsum.errors import ConfigError
from padsum.tasks import unwrap_task_errors, wait_for_event


async def test_wait_for_event_tells_a_timeout_from_a_set_event():
    event = asyncio.Event()
    assert not await wait_for_event(event, 0.001)
    asyncio.get_running_loop().call_soon(event.set)
    assert await wait_for_event(event, None)


def test_error_of_a_nested_task_group_is_raised_by_itself():
    with pytest.raises(ConfigError, match="port=0"), unwrap_task_errors():
        raise ExceptionGroup("outer", [ExceptionGroup("inner", [ConfigError("port=0")])])


def test_unexpected_error_is_not_hidden_by_an_operational_one():
    with pytest.raises(ExceptionGroup) as caught, unwrap_task_errors():
        raise ExceptionGroup("tasks", [ConfigError("port=0"), KeyError("index")])
    assert caught.group_contains(KeyError)


async def test_drain_ends_before_a_supervisor_would_kill_the_process(monkeypatch):
    monkeypatch.setattr(tasks, "MAX_DRAIN_S", 0.01)
    task = asyncio.create_task(tasks.run_until_cancelled(asyncio.sleep(1000), asyncio.Event().wait))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task], timeout=30)
    assert task.cancelled()
