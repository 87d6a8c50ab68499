"""The manual tells operators to repeat a command that was interrupted."""

import asyncio
import contextlib

import pytest

from padsum.config.federation import Federation
from padsum.config.nodes import load_operator_config
from padsum.coordinator import requests
from padsum.errors import PadsumError
from padsum.learning.job import create_vector_job
from padsum.operations.client import OperatorClient
from padsum.operations.jobs import start_job
from padsum.operations.provision import provision_federation
from tests.operations.test_succession import fresh_sessions
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.terms import MemoryLog, run_term

__all__ = ["fresh_sessions"]


class LocalClient(OperatorClient):
    """With `is_interrupted`, the command is cancelled between the commit of its job and the reply."""

    def __init__(self, config, control, is_interrupted):
        super().__init__(config)
        self._control, self._is_interrupted = control, is_interrupted

    async def call_leader(self, request, *_):
        match request:
            case requests.GetRoster():
                return self._control.term.leader.sessions.roster
            case requests.ReserveJobNumber():
                return await self._control.reserve_number()
            case requests.StartJob():
                reply = await self._control.start_job(request)
                if self._is_interrupted:
                    raise asyncio.CancelledError
                return reply
        raise NotImplementedError(request)


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="each call of `padsum job start` draws a new job ID")
async def test_repetition_of_an_interrupted_start_spends_no_second_budget(tmp_path):
    provision_federation(Federation(hospital_count=12), tmp_path)
    config, job = load_operator_config(tmp_path), create_vector_job(10)
    async with run_term(memory_log := MemoryLog()) as control:
        with pytest.raises(asyncio.CancelledError):
            await start_job(LocalClient(config, control, is_interrupted=True), job, None, print)
        assert len(memory_log.state.jobs) == 1
        with contextlib.suppress(PadsumError):
            await start_job(LocalClient(config, control, is_interrupted=False), job, None, print)
    with mark_known_issue():
        assert len(memory_log.state.jobs) == 1
