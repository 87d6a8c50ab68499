import asyncio

import pytest

from padsum import tasks
from padsum.errors import ConfigError
from padsum.tasks import Alarm, unwrap_task_errors, wait_for_event
from tests.support.virtual_loop import VirtualLoop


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


def test_alarm_wakes_once_at_the_earliest_deadline():
    async def list_wake_times():
        loop = asyncio.get_running_loop()
        alarm, wake_times = Alarm(loop.time), []
        for deadline in (5, 3, 4):
            loop.call_later(1, alarm.advance_deadline, deadline)
        for deadline, earlier_deadline in ((10, 20), (10, 6), (10, 20)):
            alarm.advance_deadline(earlier_deadline)
            await alarm.wait(deadline)
            wake_times.append(loop.time())
        return wake_times

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(list_wake_times()) == pytest.approx([3, 6, 10], abs=0.002)
