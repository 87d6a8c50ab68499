"""The manual tells operators to repeat a command that was interrupted."""

import asyncio
import errno
import threading
import time
from contextlib import suppress
from dataclasses import replace as replace_field
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum import api
from padsum.api.calls import call_coordinators
from padsum.cli.job import _submit_job
from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.coordinator import requests
from padsum.errors import PadsumError
from padsum.learning.job import create_vector_job
from padsum.learning.model import create_model
from padsum.learning.weights import get_weights
from padsum.operations.client import CoordinatorsUnavailableError, OperatorClient
from padsum.operations.jobs import start_job
from padsum.operations.provision import provision_federation
from padsum.operations.study_jobs import build_count_job
from padsum.operations.submissions import SUBMISSIONS_DIRECTORY_NAME
from tests.operations.test_succession import fresh_sessions
from tests.support.learning import build_job
from tests.support.terms import MemoryLog, run_term

__all__ = ["fresh_sessions"]

JOB = create_vector_job(10)


class LocalClient(OperatorClient):
    """Like a real request, a start goes on at the leader if its command is cancelled."""

    def __init__(self, config, control):
        super().__init__(config)
        self._control, self.starts, self.has_sent, self.may_reply = control, [], asyncio.Event(), asyncio.Event()
        self.may_reply.set()
        self.status = mock.Mock(dataset_revisions={}, read_import_ids={})

    async def get_status(self, **_):
        return self.status

    @property
    def jobs(self):
        return self._control.term.leader.state.jobs

    async def call_leader(self, request, *_):
        match request:
            case requests.GetRoster():
                return self._control.term.leader.sessions.roster
            case requests.ListJobs():
                return [
                    requests.JobInfo(job.number, 0, job_id=key, status=job.status) for key, job in self.jobs.items()
                ]
            case requests.GetModel(None, number):
                (job_id,) = (key for key, job in self.jobs.items() if job.number == number)
                return requests.StoredModel(0, (await self._control.term.load_whole_model(job_id)).serialize())
            case requests.ReserveJobNumber():
                return await self._control.reserve_number()
            case requests.StartJob():
                self.starts.append(asyncio.create_task(self._control.start_job(request)))
                self.has_sent.set()
                reply = await asyncio.shield(self.starts[-1])
                await self.may_reply.wait()
                return reply
        raise NotImplementedError(request)

    async def start_and_interrupt(self, job):
        self.may_reply.clear()
        command = asyncio.create_task(start_job(self, job, None, print))
        await self.has_sent.wait()
        command.cancel()
        await asyncio.wait([command])
        self.may_reply.set()


@pytest.fixture
def config(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path)
    return load_operator_config(tmp_path)


async def test_repetition_of_an_interrupted_start_spends_no_second_budget(config):
    async with run_term(MemoryLog()) as control:
        await (client := LocalClient(config, control)).start_and_interrupt(JOB)
        await client.starts[0]
        submission = await start_job(client, JOB, None, (messages := []).append)
        assert list(client.jobs) == [submission.model.job_id]
        assert messages == ["An interrupted command has already started this job as number 1."]
        assert (await start_job(client, JOB, None, print)).number == 2


async def test_repetition_waits_for_a_commit_that_is_in_progress(config, monkeypatch):
    async def commit_slowly(*arguments):
        has_begun.set()
        await may_commit.wait()
        return await commit_change(*arguments)

    async with run_term(MemoryLog()) as control:
        has_begun, may_commit, commit_change = asyncio.Event(), asyncio.Event(), control.term.commit_change
        monkeypatch.setattr(control.term, "commit_change", commit_slowly)
        await (client := LocalClient(config, control)).start_and_interrupt(JOB)
        await has_begun.wait()
        client.has_sent.clear()
        repetition = asyncio.create_task(start_job(client, JOB, None, print))
        await client.has_sent.wait()
        await asyncio.wait(client.starts[1:], timeout=10)
        may_commit.set()
        assert [(await repetition).model.job_id] == list(client.jobs)


async def test_repetition_starts_a_job_whose_request_was_lost(config):
    async with run_term(MemoryLog()) as control:
        await (client := LocalClient(config, control)).start_and_interrupt(JOB)
        await client.starts[0]
    async with run_term(MemoryLog()) as control:
        submission = await start_job(client := LocalClient(config, control), JOB, None, pytest.fail)
        assert list(client.jobs) == [submission.model.job_id]


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_start_with_other_settings_or_after_a_stop_is_no_repetition(config, is_stopped):
    async with run_term(MemoryLog()) as control:
        await (client := LocalClient(config, control)).start_and_interrupt(JOB)
        await client.starts[0]
        if is_stopped:
            await control.change_job(requests.SetJobStatus("stopped"), lambda: True)
        submission = await start_job(client, JOB if is_stopped else replace(JOB, name="other"), None, pytest.fail)
        assert submission.number == 2


async def test_concurrent_starts_of_equal_jobs_are_no_repetitions(config):
    async with run_term(MemoryLog()) as control:
        client = LocalClient(config, control)
        await asyncio.gather(*(start_job(client, JOB, None, pytest.fail) for _ in range(3)))
        assert len(client.jobs) == 3
    assert not list((config.data_directory / SUBMISSIONS_DIRECTORY_NAME).iterdir())


async def test_start_that_cannot_be_recorded_says_so(config):
    config.data_directory.write_text("no directory")
    async with run_term(MemoryLog()) as control:
        assert (await start_job(LocalClient(config, control), JOB, None, (messages := []).append)).number == 1
    assert "check `padsum job list`" in messages[0]


async def test_command_that_is_interrupted_before_its_output_can_be_repeated(config, monkeypatch):
    def call_coordinators(_, call):
        return asyncio.run_coroutine_threadsafe(call(client), loop).result()

    def print_until_hangup(text):
        if text.startswith("Started"):
            raise OSError(errno.EIO, "hangup")

    async with run_term(MemoryLog()) as control:
        client, loop = LocalClient(config, control), asyncio.get_running_loop()
        monkeypatch.setattr("padsum.api.calls.call_coordinators", call_coordinators)
        submit_job = partial(asyncio.to_thread, _submit_job, config.bundle_directory, JOB, None, False)
        for _ in range(2):
            with monkeypatch.context() as patch, pytest.raises(OSError, match="hangup"):
                patch.setattr("typer.echo", print_until_hangup)
                await submit_job()
        assert [await submit_job()] == list(client.jobs)


async def test_api_call_that_is_interrupted_after_the_reply_can_be_repeated(config, monkeypatch):
    def call_coordinators(_, call):
        submission = asyncio.run_coroutine_threadsafe(call(client), loop).result()
        if len(client.starts) == 1 and not messages:
            raise InterruptedError
        return submission

    async with run_term(MemoryLog()) as control:
        client, loop, messages = LocalClient(config, control), asyncio.get_running_loop(), []
        monkeypatch.setattr("padsum.api.federation.call_coordinators", call_coordinators)
        call_api = partial(asyncio.to_thread, api.start_job, config.bundle_directory, JOB, None, messages.append)
        with pytest.raises(InterruptedError):
            await call_api()
        assert [(await call_api()).job_id] == list(client.jobs)
        await call_api()
        assert len(client.jobs) == 2


async def test_interrupt_in_a_notebook_cancels_the_call(config, monkeypatch):
    async def wait_for_reply(_):
        try:
            has_begun.set()
            await asyncio.sleep(20)
        except asyncio.CancelledError:
            is_cancelled.set()
            raise

    def raise_interrupt(_):
        assert has_begun.wait(20)
        raise KeyboardInterrupt

    has_begun, is_cancelled = threading.Event(), threading.Event()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("concurrent.futures.Future.result", raise_interrupt)
        call_coordinators(config.bundle_directory, wait_for_reply)
    assert is_cancelled.is_set()


@pytest.mark.parametrize(
    ("error", "job_count"),
    [(InterruptedError, 1), (TimeoutError, 1), (CoordinatorsUnavailableError, 1), (PadsumError, 2)],
)
@pytest.mark.parametrize("is_count", [False, True])
async def test_repeated_study_awaits_the_job_of_an_interrupted_wait(config, monkeypatch, is_count, error, job_count):
    """Another PadsumError is the job's result, as for a failed plug-in, so a repetition must start a new job."""

    def call_coordinators(_, call):
        return asyncio.run_coroutine_threadsafe(call(client), loop).result()

    monkeypatch.setattr("padsum.api.federation.call_coordinators", call_coordinators)
    monkeypatch.setattr("padsum.api.study.choose_example_job", lambda *_: build_job())
    outcomes = [error("no result"), mock.Mock(), mock.Mock()]
    monkeypatch.setattr("padsum.api.study.wait_for_report", mock.Mock(side_effect=outcomes))
    study = api.count_cases if is_count else partial(api.evaluate_model, model=get_weights(create_model(build_job())))
    call_api = partial(asyncio.to_thread, study, config.bundle_directory, report_warning=print)
    async with run_term(MemoryLog()) as control:
        client, loop = LocalClient(config, control), asyncio.get_running_loop()
        with pytest.raises(error):
            await call_api()
        await call_api()
        assert len(client.jobs) == job_count
        await call_api()
        assert len(client.jobs) == job_count + 1


@pytest.mark.parametrize("is_killed", [False, True])
async def test_record_of_a_study_is_from_before_its_wait(config, monkeypatch, tmp_path, is_killed):
    """A kill leaves the records as they are during the wait. An export may replace the model's file meanwhile."""

    def call_coordinators(_, call):
        return asyncio.run_coroutine_threadsafe(call(client), loop).result()

    def interrupt_wait(*_):
        paths.extend((config.data_directory / SUBMISSIONS_DIRECTORY_NAME).iterdir())
        if not is_killed:
            api.save_model(replace_field(weights, parameters=weights.parameters * 2), model_path, overwrite=True)
            raise InterruptedError

    paths, weights = [], get_weights(create_model(build_job()))
    api.save_model(weights, model_path := tmp_path / "model.safetensors")
    monkeypatch.setattr("padsum.api.federation.call_coordinators", call_coordinators)
    monkeypatch.setattr("padsum.api.study.wait_for_report", interrupt_wait)
    call_api = partial(asyncio.to_thread, api.evaluate_model, config.bundle_directory, model_path, report_warning=print)
    async with run_term(MemoryLog()) as control:
        client, loop = LocalClient(config, control), asyncio.get_running_loop()
        for _ in range(2):
            for path in paths if is_killed else ():
                path.touch()
            with suppress(InterruptedError):
                await call_api()
        assert len(client.jobs) == (1 if is_killed else 2)


@pytest.mark.parametrize(
    ("age_s", "hospital_ids", "has_removal", "expected_number"),
    [
        (3600, None, False, 1),
        (30 * 86_400, None, False, 2),
        (3600, None, True, 2),
        (3600, tuple(range(11)), True, 1),
    ],
)
async def test_finished_study_answers_no_call_much_later_or_for_another_cohort(
    config, age_s, hospital_ids, has_removal, expected_number
):
    job = replace(build_count_job(build_job(), {}), hospital_ids=hospital_ids)
    async with run_term(MemoryLog()) as control:
        await (client := LocalClient(config, control)).start_and_interrupt(job)
        await client.starts[0]
        (info,), roster = await client.list_jobs(), await client.get_roster()
        info = replace(info, round_count=1, planned_round_count=1, roster_indexes=(1,))
        client.list_jobs = mock.AsyncMock(return_value=[info])
        client.get_rounds = mock.AsyncMock(return_value=[requests.RoundInfo(1, 2, time.time() - age_s, (), 0, None)])
        current_roster = replace(roster, hospitals=roster.hospitals[: 11 if has_removal else None])
        client.get_roster = mock.AsyncMock(side_effect=lambda index=None: roster if index else current_roster)
        assert (await start_job(client, job, None, print)).number == expected_number


@pytest.mark.parametrize(
    ("first", "read", "current", "expected_number"),
    [
        pytest.param("a", ("a.token",), "a", 1, id="same import"),
        pytest.param("a", ("a",), "b", 2, id="new import"),
        pytest.param("a", ("b",), "b", 1, id="import before the round"),
        pytest.param("a", ("a", "b"), "b", 2, id="import between two rounds"),
        pytest.param("a", (), "a", 1, id="refusal"),
        pytest.param("a", (), "b", 2, id="import after a refusal"),
        pytest.param("", (), "b", 2, id="first import"),
        pytest.param("", ("a",), "", 1, id="release 0.5.0"),
    ],
)
async def test_finished_study_answers_no_call_after_a_new_import(config, first, read, current, expected_number):
    """Hospital 11 is not in the cohort, and the job does not read the data set "other"."""

    def set_revisions(revision, unread_revision):
        own_revisions = {"other": unread_revision} | ({"default": revision} if revision else {})
        client.status.dataset_revisions = {0: own_revisions, 11: {"default": unread_revision}}

    job = replace(build_count_job(build_job(), {}), hospital_ids=tuple(range(11)))
    async with run_term(MemoryLog()) as control:
        client = LocalClient(config, control)
        set_revisions(first, "x")
        await client.start_and_interrupt(job)
        await client.starts[0]
        (info,) = await client.list_jobs()
        info = replace(info, round_count=1, planned_round_count=1, roster_indexes=(1,))
        client.list_jobs = mock.AsyncMock(return_value=[info])
        client.get_rounds = mock.AsyncMock(return_value=[requests.RoundInfo(1, 2, time.time(), (), 0, None)])
        set_revisions(current, "y")
        client.status.read_import_ids = {0: read} if read else {}
        assert (await start_job(client, job, None, print)).number == expected_number
