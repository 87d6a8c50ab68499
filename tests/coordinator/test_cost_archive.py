"""The costs of closed jobs leave the log's state, and every leader still has them."""

from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator import cost_archive, requests
from padsum.coordinator.cost_archive import build_archive_entry, read_archived_costs
from padsum.protocol import log
from padsum.protocol.costs import JobCosts, PrivacyCosts
from padsum.protocol.errors import LogError
from padsum.replication.errors import DamagedLogError, ReplicationError
from tests.coordinator.test_job_control import set_status
from tests.coordinator.test_lost_starts import change_roster
from tests.support.terms import MemoryLog, run_term, start_job
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def poll_often(monkeypatch):
    monkeypatch.setattr(cost_archive, "INTERVAL_S", 0.001)


async def wait_for_archive(memory_log):
    await wait_until_async(lambda: build_archive_entry(memory_log.state) is None, "no batch of costs is due")


def build_log(job_count, cluster_version=2):
    change_roster(memory_log := MemoryLog(), cluster_version=cluster_version)
    add_stopped_jobs(memory_log, job_count)
    return memory_log


def add_stopped_jobs(memory_log, job_count):
    for _ in range(job_count):
        memory_log.apply_body(start := log.JobChanged("running", b"", True, f"{memory_log.state.index:016x}"))
        memory_log.apply_body(replace(start, status="stopped", is_new_job=False))


async def test_archived_job_cannot_start_again_at_this_leader_or_the_next():
    async with run_term(memory_log := build_log(0)) as control:
        await set_status(control, model := await start_job(control), "stopped")
    add_stopped_jobs(memory_log, 100)
    for _ in range(2):
        async with run_term(memory_log) as control:
            await wait_for_archive(memory_log)
            assert model.job_id not in memory_log.state.privacy_costs.jobs
            assert len(control.term.leader.all_costs) == 101
            with pytest.raises(requests.JobStateError, match="already been started"):
                await control.start_job(requests.StartJob(model.serialize()))


def test_no_costs_are_archived_while_a_coordinator_of_the_previous_release_may_follow():
    assert build_archive_entry(build_log(100, cluster_version=1).state) is None


@pytest.mark.parametrize("fault", ["other costs", "unknown job", "current job", "skipped entry"])
def test_log_refuses_an_archive_that_would_change_or_hide_costs(fault):
    memory_log = build_log(100)
    memory_log.apply_body(build_archive_entry(memory_log.state))
    body, costs = build_archive_entry(memory_log.state), memory_log.state.privacy_costs.jobs
    current_id = next(iter(memory_log.state.jobs))
    jobs = {
        "other costs": {next(iter(costs)): JobCosts("closed", budget=1.0)},
        "unknown job": {"ff": JobCosts("closed")},
        "current job": {current_id: costs[current_id]},
    }
    body = replace(body, privacy_costs=PrivacyCosts(jobs[fault])) if fault in jobs else replace(body, previous_index=0)
    with pytest.raises(LogError, match="archived"):
        memory_log.apply_body(body)


@pytest.mark.parametrize("result", [DamagedLogError(1), []])
async def test_no_leader_starts_without_the_archived_costs(result):
    memory_log = build_log(100)
    memory_log.apply_body(build_archive_entry(memory_log.state))
    with pytest.raises(ReplicationError, match="privacy costs of ended jobs"):
        await read_archived_costs(mock.AsyncMock(**{"read_entries.side_effect": [result]}), memory_log.state)
