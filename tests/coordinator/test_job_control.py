import asyncio
import math
from unittest import mock

import pytest
from msgspec.structs import replace

from padsum.coordinator import model_loading, requests
from padsum.coordinator.model_loading import list_missing_models
from padsum.coordinator.models import summarize_job
from padsum.coordinator.monitoring.jobs import build_report
from padsum.errors import ConfigError
from padsum.learning.job import PrivacySettings
from padsum.learning.model import create_model, load_model, sign_update
from padsum.protocol import log
from padsum.protocol.history import ModelUpdateError
from padsum.protocol.messages import BudgetReport
from padsum.replication.errors import BlobUnavailableError
from tests.protocol.test_log import close_round
from tests.support.learning import advance_to, build_job
from tests.support.statuses import create_status
from tests.support.terms import HOSPITAL_COUNT, MemoryLog, create_job, run_term, start_job
from tests.support.waiting import wait_until_async

NO_PRIVACY = PrivacySettings(enabled=False)


async def set_status(control, model, status):
    await control.change_job(requests.SetJobStatus(status, model.job_id), lambda: True)


async def update_job(control, model, **changes):
    progress = control.term.get_model(model.job_id).progress
    request = requests.UpdateJob(sign_update(progress, replace(progress.job, **changes), None))
    return await control.change_job(request, lambda: True)


async def finish_job(control, model):
    model = model.replace_progress(replace(model.progress, round_count=model.job.rounds))
    summary = summarize_job(model, control.term.leader.state.jobs[model.job_id].number, model.job.name)
    await control.term.commit_change(log.JobChanged("running", model.digest, False, model.job_id, summary), model)


async def wait_for_statuses(control, *expected):
    async with asyncio.timeout(30):
        await control.term.jobs_changed.wait_until(lambda: list_statuses(control) == list(expected))


def list_statuses(control):
    return ["finished" if job.is_finished else job.status for job in control.term.leader.state.jobs.values()]


def report_budgets(control, remaining_cost, hospital_ids=range(HOSPITAL_COUNT)):
    control.term.leader.sessions.budgets.update(dict.fromkeys(hospital_ids, BudgetReport(remaining_cost)))


async def test_concurrent_starts_get_distinct_numbers_and_respect_the_limit():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=3) as control:
        await asyncio.gather(*(start_job(control) for _ in range(8)))
        assert sorted(job.number for job in memory_log.state.jobs.values()) == list(range(1, 9))
        assert list_statuses(control) == ["running"] * 3 + ["queued"] * 5


async def test_queued_jobs_start_in_order_when_a_job_finishes_or_stops_but_not_when_it_pauses():
    async with run_term(MemoryLog(), max_active_jobs=1) as control:
        first, second, third, _ = [await start_job(control) for _ in range(4)]
        with pytest.raises(requests.JobStateError, match="is queued"):
            await set_status(control, third, "running")
        await finish_job(control, first)
        await wait_for_statuses(control, "finished", "running", "queued", "queued")
        await set_status(control, second, "paused")
        await set_status(control, third, "stopped")
        assert list_statuses(control) == ["finished", "paused", "stopped", "queued"]
        await set_status(control, second, "stopped")
        await wait_for_statuses(control, "finished", "stopped", "stopped", "running")


async def test_queued_job_survives_a_forced_recovery_and_starts_once_the_log_is_verified():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        first, second = await start_job(control), await start_job(control)
    memory_log.apply_body(log.LogRecovered(1000, is_forced=True))
    async with run_term(memory_log, is_verified := mock.Mock(return_value=False), max_active_jobs=1) as control:
        report_budgets(control, math.inf)
        await set_status(control, first, "stopped")
        await control.change_job(requests.ScheduleJob(second.job_id, weight=2), lambda: True)
        await control._start_queued_job(second.job_id)
        assert is_verified.called and list_statuses(control) == ["stopped", "queued"]
        is_verified.return_value = True
        await wait_for_statuses(control, "stopped", "running")
    assert [costs.state for costs in memory_log.state.privacy_costs.jobs.values()] == ["lost", "open"]


async def test_change_waits_only_for_its_own_job():
    async with run_term(memory_log := MemoryLog()) as control:
        busy, idle, large = await start_job(control), await start_job(control), await create_job(control)
        memory_log.gates[large.digest] = asyncio.Event()
        with mock.patch.object(control.term.leader, "is_job_idle", lambda job_id: job_id != busy.job_id):
            changes = asyncio.gather(
                set_status(control, busy, "stopped"), control.start_job(requests.StartJob(large.serialize()))
            )
            await set_status(control, idle, "paused")
            await start_job(control)
            assert list_statuses(control) == ["running", "paused", "running"]
            assert not control.term.leader.is_scheduling_paused
        memory_log.gates[large.digest].set()
        await changes
        assert list_statuses(control) == ["stopped", "paused", "running", "running"]


async def test_pause_and_schedule_store_no_model_and_only_resumption_or_interval_moves_the_grid():
    async with run_term(memory_log := MemoryLog()) as control:
        model = await start_job(control)
        first = memory_log.state.jobs[model.job_id]
        times = [first.scheduled_wall_time]
        for request in (
            requests.ScheduleJob(model.job_id, weight=3),
            requests.ScheduleJob(model.job_id, interval_s=0),
            requests.SetJobStatus("paused"),
            requests.SetJobStatus("running"),
        ):
            await control.change_job(request, lambda: True)
            times.append((job := memory_log.state.jobs[model.job_id]).scheduled_wall_time)
    assert (job.version, job.schedule) == (first.version, log.JobSchedule(0, 3))
    assert times[0] == times[1] < times[2] == times[3] < times[4]


@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_model_of_a_halted_job_has_the_epsilon_of_its_abandoned_rounds(status):
    async with run_term(memory_log := MemoryLog()) as control:
        model = await start_job(control, rounds=100)
    memory_log.apply_body(log.RoundsReserved(1000, 2))
    for round_id in (1000, 1001):
        memory_log.apply_body(replace(close_round(round_id, model.job_id), cost=model.get_round_cost(b"")))
        memory_log.apply_body(log.RoundAbandoned(round_id, "timeout", job_id=model.job_id))
    async with run_term(memory_log) as control:
        await set_status(control, model, status)
        halted = control.term.get_model(model.job_id)
    expected_cost = pytest.approx(model.progress.charge_attempts(2).spent_cost)
    assert halted.spent_cost == memory_log.state.privacy_costs.get_job_cost(model.job_id) == expected_cost
    assert (halted.progress.closed_round_count, memory_log.blobs[halted.digest]) == (2, halted.serialize())


async def test_stopped_job_can_be_signed_again_but_not_changed():
    async with run_term(MemoryLog()) as control:
        await set_status(control, model := await start_job(control), "stopped")
        with pytest.raises(requests.JobEndedError, match="is stopped"):
            await update_job(control, model, learning_rate=0.123)
        await update_job(control, model)
        assert (list_statuses(control), control.term.get_model(model.job_id).progress.revision) == (["stopped"], 1)


async def test_finished_job_can_be_extended_until_another_starts():
    async with run_term(MemoryLog()) as control:
        await finish_job(control, model := await start_job(control, rounds=10))
        await update_job(control, model, rounds=20)
        assert list_statuses(control) == ["running"]
        await finish_job(control, control.term.get_model(model.job_id))
        await start_job(control)
        with pytest.raises(requests.JobEndedError, match="before a later job started"):
            await update_job(control, model, rounds=30)


@pytest.mark.parametrize(("job_id", "message"), [("f1", "job_id=f1 has ended"), (None, "2 jobs are unfinished")])
async def test_change_of_an_unknown_or_ambiguous_job_is_refused(job_id, message):
    async with run_term(MemoryLog()) as control:
        await asyncio.gather(start_job(control), start_job(control))
        with pytest.raises(requests.JobStateError, match=message):
            await control.change_job(requests.SetJobStatus("stopped", job_id), lambda: True)
        assert list_statuses(control) == ["running", "running"]


async def test_repeated_job_id_or_number_is_refused():
    async with run_term(MemoryLog()) as control:
        model = await start_job(control)
        with pytest.raises(requests.JobStateError, match="already been started"):
            await control.start_job(requests.StartJob(model.serialize()))
        with pytest.raises(requests.JobNumberTakenError):
            await control.start_job(requests.StartJob(create_model(model.job, job_number=1).serialize()))


async def test_new_leader_serves_other_jobs_beside_a_slow_and_a_lost_model():
    async with run_term(memory_log := MemoryLog()) as control:
        slow, lost, healthy = [await start_job(control) for _ in range(3)]
    memory_log.apply_body(log.RoundsReserved(1000, 1))
    memory_log.apply_body(close_round(1000, lost.job_id))
    memory_log.gates[slow.digest] = asyncio.Event()
    del memory_log.blobs[lost.digest]
    async with run_term(memory_log) as control:
        await set_status(control, healthy, "paused")
        with pytest.raises(BlobUnavailableError):
            await control.term.wait_for_model(lost.job_id)
        assert list(control.term.leader.jobs) == [healthy.job_id]
        [problem] = list_missing_models(memory_log.state, control.term.load_errors)
        assert "in job 2, the current model cannot be rebuilt" in problem
        await set_status(control, lost, "stopped")
        assert not memory_log.state.closed_entries and not memory_log.state.privacy_costs.is_open(lost.job_id)
        memory_log.gates[slow.digest].set()
        assert (await control.term.wait_for_model(slow.job_id)).digest == slow.digest


@pytest.mark.parametrize(("interval_s", "age_s", "is_late"), [(10, 15, False), (10, 25, True), (0, 25, False)])
async def test_job_with_a_lost_model_is_late_once_it_has_missed_an_interval(interval_s, age_s, is_late):
    async with run_term(memory_log := MemoryLog()) as control:
        lost = await start_job(control)
    del memory_log.blobs[lost.digest]
    async with run_term(memory_log) as control:
        await wait_until_async(lambda: control.term.load_errors)
        status = create_status(job_id=lost.job_id, round_interval_s=interval_s, version_age_s=age_s)
        assert build_report(status, memory_log.state, control.term.leader, 0.0).is_late == is_late


async def test_lost_model_blocks_the_replica_only_until_it_is_stopped_or_another_job_runs(monkeypatch):
    monkeypatch.setattr(model_loading, "RETRY_INTERVAL_S", 0.001)
    async with run_term(memory_log := MemoryLog()) as control:
        healthy, lost = await start_job(control), await start_job(control)
    del memory_log.blobs[lost.digest]
    async with run_term(memory_log) as control:
        await wait_until_async(lambda: control.term.load_errors)
        assert memory_log.model_problem is None
        await set_status(control, healthy, "paused")
        await wait_until_async(lambda: memory_log.model_problem)
        assert "in job 2, the current model cannot be rebuilt" in memory_log.model_problem
        await set_status(control, lost, "stopped")
        await wait_until_async(lambda: memory_log.model_problem is None)
        assert not list_missing_models(memory_log.state, control.term.load_errors)


async def start_job_with_closed_round(memory_log):
    async with run_term(memory_log) as control:
        model = await start_job(control, rounds=10)
    memory_log.apply_body(log.RoundsReserved(1000, 1))
    memory_log.apply_body(close_round(1000, model.job_id))
    return model


def build_change(model, status):
    """Without `status`, return an extension."""
    if status is None:
        return requests.UpdateJob(sign_update(model.progress, replace(model.job, rounds=20), None))
    return requests.SetJobStatus(status, model.job_id)


@pytest.mark.parametrize("status", [None, "paused", "stopped"])
async def test_change_follows_the_inherited_round_of_a_job_that_is_still_loading(status):
    async def commit_round_end(body, blobs):
        await asyncio.sleep(0.1)
        return memory_log.apply_body(body)

    model = await start_job_with_closed_round(memory_log := MemoryLog())
    memory_log.gates[model.digest], memory_log.commit = asyncio.Event(), commit_round_end
    async with run_term(memory_log) as control:
        asyncio.get_running_loop().call_soon(memory_log.gates[model.digest].set)
        await control.change_job(build_change(model, status), lambda: True)
    round_end, change = (entry.body for entry in memory_log.entries[-2:])
    assert isinstance(round_end, log.RoundAbandoned) and change.status == (status or "running")
    assert "model is unavailable" not in round_end.reason


@pytest.mark.parametrize("error", [BlobUnavailableError("planted"), ModelUpdateError("planted")])
@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_only_a_pause_or_stop_abandons_the_inherited_round_of_a_job_that_fails_to_load(status, error):
    model = await start_job_with_closed_round(memory_log := MemoryLog())
    memory_log.read_blob = mock.AsyncMock(side_effect=error)
    async with run_term(memory_log) as control:
        with pytest.raises(type(error), match="planted"):
            await control.change_job(build_change(model, None), lambda: True)
        assert memory_log.state.closed_entries
        await set_status(control, model, status)
        assert (list_statuses(control), memory_log.state.closed_entries) == ([status], ())


@pytest.mark.parametrize(
    ("hospital_ids", "message"),
    [
        (range(20, 32), r"has hospital.*30.*31, which"),
        (range(10), "has 10 hospitals, but a round needs policy.min_participants=11"),
        (range(12, 28), "differ by 1 hospitals"),
    ],
)
async def test_invalid_cohort_is_refused_and_uses_no_job_number(hospital_ids, message):
    async with run_term(memory_log := MemoryLog()) as control:
        await start_job(control, hospital_ids=tuple(range(12, 27)), privacy=NO_PRIVACY)
        with pytest.raises(ConfigError, match=message):
            await start_job(control, hospital_ids=tuple(hospital_ids), privacy=NO_PRIVACY)
        await start_job(control, hospital_ids=tuple(range(12, 28)))
    assert memory_log.state.last_job_number == 2


async def test_budget_check_covers_only_the_cohort_and_counts_queued_jobs():
    async with run_term(memory_log := MemoryLog(), max_active_jobs=1) as control:
        budget = (await start_job(control)).progress.budget
        report_budgets(control, 1.5 * budget)
        report_budgets(control, 0.0, [0])
        await start_job(control, hospital_ids=tuple(range(15, 30)))
        with pytest.raises(ConfigError, match="lifetime_epsilon"):
            await start_job(control, hospital_ids=tuple(range(10, 25)))
        index, replies = memory_log.state.index, []
        for first_id in (0, 1):
            model = await create_job(control, hospital_ids=tuple(range(first_id, 15)))
            replies.append(await control.start_job(requests.StartJob(model.serialize(), is_dry_run=True)))
    assert [(reply.status, len(reply.warnings)) for reply in replies] == [("queued", 1), ("queued", 0)]
    assert memory_log.state.index == index


async def test_dry_run_shows_that_the_job_reuses_the_feature_statistic():
    source, model = advance_to(create_model(build_job()), "training"), create_model(build_job(), job_number=1)
    assert model.progress.kind == "centering"
    with mock.patch("padsum.coordinator.job_control.attach_statistic", return_value=model.reuse_statistic(source)):
        async with run_term(memory_log := MemoryLog()) as control:
            reply = await control.start_job(requests.StartJob(model.serialize(), is_dry_run=True))
    assert load_model(reply.model).progress.kind == "training"
    assert not memory_log.state.jobs


async def test_budget_check_follows_each_data_set_with_stable_patient_ids():
    async with run_term(MemoryLog(), max_active_jobs=1) as control:
        fields = {
            "backbone": "test",
            "feature_count": 8,
            "labels": ("mass",),
            "trainer": "builtin",
            "parameter_count": 100,
        }
        budget = (await start_job(control)).progress.budget
        report = BudgetReport(0.0, dataset_costs={"adults": 1.5 * budget, "children": 1.5 * budget})
        control.term.leader.sessions.budgets.update(dict.fromkeys(range(HOSPITAL_COUNT), report))
        await start_job(control, dataset="adults", **fields)
        for refused_fields in ({"dataset": "adults", **fields}, fields, {"dataset": "children"}):
            with pytest.raises(ConfigError, match="lifetime_epsilon"):
                await start_job(control, **refused_fields)
        await start_job(control, dataset="children", **fields)


async def test_concurrent_starts_do_not_share_one_budget():
    async with run_term(MemoryLog()) as control:
        models = [await create_job(control) for _ in range(3)]
        report_budgets(control, 2.5 * models[0].progress.budget)
        with mock.patch.object(control.term, "commit_change", lambda *_: asyncio.Future()):
            starts = [asyncio.create_task(control.start_job(requests.StartJob(item.serialize()))) for item in models]
            [refused], pending = await asyncio.wait(starts, timeout=10, return_when=asyncio.FIRST_COMPLETED)
        assert "lifetime_epsilon" in str(refused.exception())
        for task in pending:
            task.cancel()
        await asyncio.wait(pending)
        await start_job(control)
