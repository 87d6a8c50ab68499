"""The workers that a hospital's jobs share, on a virtual clock."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from padsum.errors import PadsumError
from padsum.hospital.environment import HospitalEnvironment
from padsum.hospital.job_runner import JobRunner
from padsum.hospital.training import TrainingExecutor
from tests.support.virtual_loop import VirtualLoop

SHORT_CALL_S = 2


@pytest.fixture
def run_calls(monkeypatch):
    """Return a function that requests calls in turn, and returns the time at which each result is released."""

    async def run_call(executor, busy_s, expected_s=None, padded_s=0, delay_s=0, stop_s=None, error=None):
        def compute(_):
            if error:
                raise error

        loop = asyncio.get_running_loop()
        contributor = SimpleNamespace(
            compute=compute,
            estimate_duration=lambda _: busy_s if expected_s is None else expected_s,
            choose_duration=lambda _, duration_s: max(duration_s, padded_s),
        )
        environment = HospitalEnvironment(
            start_thread=lambda function: loop.call_later(busy_s, function), get_training_delay=lambda _: delay_s
        )
        runner = JobRunner(contributor, executor, environment, lambda: None)
        if stop_s is not None:
            loop.call_later(stop_s, runner.release_worker)
        result = await runner.compute_contribution(SimpleNamespace(job_id="0"))
        assert isinstance(result, PadsumError) == bool(error)
        return loop.time()

    async def gather_calls(worker_count, calls):
        executor = TrainingExecutor(worker_count, SHORT_CALL_S)
        return await asyncio.gather(*(run_call(executor, **call) for call in calls))

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        monkeypatch.setattr("padsum.hospital.job_runner.get_monotonic_time", runner.get_loop().time)
        yield lambda worker_count, *calls: runner.run(gather_calls(worker_count, calls))


def test_long_calls_take_turns_and_leave_a_worker_for_short_ones(run_calls):
    assert run_calls(3, *[{"busy_s": 100}] * 3, *[{"busy_s": 1}] * 2) == [100, 100, 200, 1, 2]


def test_first_call_of_a_plugin_counts_as_long(run_calls):
    assert run_calls(2, {"busy_s": 100}, {"busy_s": 1, "expected_s": math.inf}) == [100, 101]


def test_short_call_that_hangs_delays_others_only_briefly_and_admits_no_long_one(run_calls):
    hang = {"busy_s": 900, "expected_s": 1}
    assert run_calls(2, {"busy_s": 100}, hang, {"busy_s": 1}, {"busy_s": 50}) == [100, 900, SHORT_CALL_S + 1, 950]


@pytest.mark.parametrize("busy_s", [3, 9])
def test_next_job_does_not_reveal_a_hidden_duration(run_calls, busy_s):
    hidden = {"busy_s": busy_s, "expected_s": 10, "padded_s": 10}
    assert run_calls(2, hidden, {"busy_s": 5}) == [10, 15]
    assert run_calls(2, hidden | {"stop_s": 4}, {"busy_s": 5}) == [25, 24]


def test_job_that_is_refused_while_it_waits_still_gets_its_result(run_calls):
    assert run_calls(2, {"busy_s": 10}, {"busy_s": 5, "stop_s": 1}) == [10, 15]


def test_delay_occupies_no_worker(run_calls):
    assert run_calls(2, *[{"busy_s": 4, "delay_s": 60}] * 2) == [64, 68]


@pytest.mark.parametrize("error", [PadsumError("refused"), OSError(), MemoryError()])
def test_failed_call_frees_its_worker(run_calls, error):
    assert run_calls(2, {"busy_s": 3, "error": error}, {"busy_s": 5}) == [3, 8]
