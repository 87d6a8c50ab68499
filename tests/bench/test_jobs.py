"""A scenario's jobs: their cohorts, the times of their requests, and their figures in the report."""

import asyncio
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from padsum import events
from padsum.bench import records
from padsum.bench.job_driver import JobDriver
from padsum.bench.job_report import format_jobs, summarize_jobs
from padsum.bench.jobs import list_jobs
from padsum.bench.layout import RunLayout
from padsum.bench.provision import build_federation, build_job_specs
from padsum.bench.recorder import Recorder
from padsum.bench.rounds import Interval, Save
from padsum.bench.scenario import FederationSection, JobGroup, Scenario, read_scenario
from padsum.clock import get_monotonic_time
from padsum.errors import ConfigError
from padsum.learning.job import JobSpec
from padsum.transport.rpc import RpcUnavailableError
from tests.bench.test_report import START_TIME, write_events, write_lines

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
CONSORTIUM = read_scenario(SCENARIO_DIRECTORY / "consortium.toml")


def summarize(layout, scenario, saves=(), refused_names=(), final_round_ids=()):
    """`saves` has (job name, elapsed_s, participant IDs) for the rounds from ID 1 on. A job's ID is its name."""
    layout.write_scenario(scenario)
    samples = [
        records.JobRefused(START_TIME, job.name, "too large")
        if job.name in refused_names
        else records.JobStarted(START_TIME, job.name, job.name)
        for job in list_jobs(scenario)
    ]
    saves = [Save(key, name, tuple(ids), START_TIME + elapsed_s) for key, (name, elapsed_s, ids) in enumerate(saves, 1)]
    interval = Interval(START_TIME, START_TIME + scenario.duration_s - 1e-7)
    return summarize_jobs(layout, interval, saves, samples, final_round_ids)


def build_scenario(*jobs):
    return Scenario(duration_s=35, federation=FederationSection(hospitals=20), jobs=jobs)


@pytest.fixture
def layout(tmp_path):
    return RunLayout(tmp_path)


def test_cohorts_depend_on_the_seed_and_share_one_ranking():
    jobs = list_jobs(CONSORTIUM)
    assert jobs == list_jobs(CONSORTIUM) != list_jobs(replace(CONSORTIUM, seed=1))
    assert [job.name for job in jobs[:3]] == ["network", "adapter-0", "adapter-1"]
    assert Counter(len(set(job.hospital_ids)) for job in jobs) == {36: 1, 26: 4, 28: 13, 22: 12, 40: 2}
    assert len({job.hospital_ids for job in jobs}) == 31
    head_counts, linear_counts = (
        np.bincount([key for job in jobs if job.name.startswith(name) for key in job.hospital_ids], minlength=40)
        for name in ("head", "linear")
    )
    assert np.corrcoef(head_counts, linear_counts)[0, 1] > 0.5


def test_job_table_applies_to_every_job(layout):
    scenario = replace(CONSORTIUM, job={"privacy": {"epsilon": 2}})
    specs = build_job_specs(scenario, layout)
    assert len(specs) == 32
    for job, spec in specs.items():
        assert (spec.name, spec.parameter_count, spec.privacy.epsilon) == (job.name, job.parameters, 2)
        assert (spec.hospital_ids or tuple(range(40))) == job.hospital_ids
    assert build_federation(scenario, {}, "test").job is None
    with pytest.raises(ConfigError, match="bit = 4: unknown key"):
        build_job_specs(replace(scenario, job={"bit": 4}), layout)


def test_capacity_groups_reach_the_federation(layout):
    layout.write_scenario(read_scenario(SCENARIO_DIRECTORY / "shared_capacity.toml"))
    key = build_federation(layout.read_scenario(), {}, "test").key
    assert (key.site_bytes_per_s, [trunk.bytes_per_s for trunk in key.trunks]) == (50_000, [35_000])


def test_consortium_has_420_intervals(layout):
    assert "0.0% of 420 intervals" in "\n".join(format_jobs(summarize(layout, CONSORTIUM)))


def test_interval_needs_a_round_with_nine_tenths_of_the_cohort(layout):
    scenario = build_scenario(
        JobGroup(name="paced", interval_s=10, start_s=5),
        JobGroup(name="stopped", interval_s=10, stop_s=19, hospital_ids=tuple(range(10))),
        JobGroup(name="unpaced", interval_s=0),
    )
    saves = [("paced", 6, range(18)), ("paced", 14, range(12)), ("paced", 16, range(17)), ("paced", 34, range(20))]
    report = summarize(layout, scenario, [*saves, ("stopped", 3, range(10)), ("unpaced", 1, range(13))])
    paced, stopped, unpaced = report["jobs"]
    assert (paced["missed_intervals"], paced["gap_max_s"], paced["updates"]) == ([1], 18, 67)
    assert paced["rounds_per_hospital"] == [4] * 12 + [3] * 5 + [2, 1, 1]
    assert (stopped["on_time_fraction"], stopped["gap_max_s"], unpaced["on_time_fraction"]) == (1, 16, None)
    assert (report["on_time_fraction"], report["min_job_on_time_fraction"]) == (3 / 4, 2 / 3)
    assert report["mean_cohort_fraction"] == pytest.approx((80 / 20 + 1) / 6)


def test_refused_job_misses_all_intervals_and_a_finished_one_has_no_further_ones(layout):
    scenario = build_scenario(JobGroup(count=2, interval_s=10))
    saves = [("job-0", 1, range(20)), ("job-0", 11, range(20))]
    report = summarize(layout, scenario, saves, refused_names=["job-1"], final_round_ids=[2])
    assert (report["on_time_fraction"], report["min_job_on_time_fraction"]) == (1 / 4, 0)
    assert format_jobs(report)[-1].endswith("job-1: too large")


@pytest.mark.parametrize(
    ("action", "role", "duration_s", "expected_indexes"),
    [
        ("pause", "hospital", 3, [1, 2]),
        ("kill", "hospital", 3, [2]),
        ("pause", "hospital", None, []),
        ("kill", "coordinator", None, [0, 1, 2]),
    ],
)
def test_only_a_hospitals_fault_and_restart_excuse_it(layout, action, role, duration_s, expected_indexes):
    names = tuple(f"{role}-{index}" for index in range(3))
    fault = records.FaultRecord(START_TIME + 6, 0, 0, action, names, duration_s)
    write_lines(layout.history_directory / "faults-a.jsonl", fault)
    for name in names:
        for index, elapsed_s in enumerate((-5, 11)):
            write_events(layout, f"{name}/events-{index}.jsonl", (elapsed_s, events.NodeStarted(name)))
    saves = [("job", elapsed_s, range(3, 20)) for elapsed_s in (1, 19, 21)]
    [job] = summarize(layout, build_scenario(JobGroup(interval_s=10)), saves)["jobs"]
    assert job["missed_intervals"] == expected_indexes


def test_listed_member_that_is_not_eligible_replaces_no_eligible_one(layout):
    fault = records.FaultRecord(START_TIME + 6, 0, 0, "pause", ("hospital-0",), 1)
    write_lines(layout.history_directory / "faults-a.jsonl", fault)
    assert summarize(layout, build_scenario(JobGroup()), [("job", 1, range(18))])["on_time_fraction"] == 0


def test_update_counts_by_the_values_that_were_sent(layout):
    recorder = Recorder(layout.history_directory / "hospital-0")
    for round_id, length in ((1, 300_000), (2, 75_000), (3, 150_000)):
        recorder.record_update(round_id, np.zeros(length, np.int8))
    recorder.close()
    report = summarize(layout, build_scenario(JobGroup()), [("job", 1, range(15)), ("job", 2, range(10))])
    assert report["weighted_updates_per_hour"] == 3600


async def test_jobs_start_together_and_once_although_a_reply_is_lost(monkeypatch):
    jobs = list_jobs(build_scenario(JobGroup(count=100, stop_s=0.01)))
    barrier, started, samples = asyncio.Barrier(len(jobs)), [], []

    async def start_job(client, spec, *_):
        await barrier.wait()
        if (name := spec.name) == "job-1":
            raise ConfigError("too large")
        started.append(info := SimpleNamespace(name=name, job_id=f"id-{name}"))
        if name == "job-2":
            raise RpcUnavailableError("the leader has failed")
        return SimpleNamespace(model=info)

    monkeypatch.setattr("padsum.bench.job_driver.start_job", start_job)
    client = mock.AsyncMock(**{"list_jobs.return_value": started})
    driver = JobDriver(client, get_monotonic_time(), False, samples.append, print)
    await asyncio.gather(*(driver.run_job(job, JobSpec(job.name)) for job in jobs))
    expected_ids = sorted(f"id-{job.name}" for job in jobs if job.name != "job-1")
    assert sorted(sample.job_id for sample in samples if isinstance(sample, records.JobStarted)) == expected_ids
    assert sorted(call.args[1] for call in client.set_job_status.call_args_list) == expected_ids
    assert [sample.name for sample in samples if isinstance(sample, records.JobRefused)] == ["job-1"]
