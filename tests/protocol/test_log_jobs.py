"""The log's state with many jobs."""

import msgspec
import pytest
from msgspec.structs import replace

from padsum.coordinator.cost_archive import build_archive_entry
from padsum.protocol import log
from padsum.protocol.errors import LogError
from padsum.protocol.roster import Member, sign_roster
from tests.protocol.test_log import (
    JOB_ID,
    ROSTER,
    SIGNER,
    abandon_round,
    apply_bodies,
    close_round,
    extend_log,
    save_round,
)
from tests.support.known_issues import KnownIssueError, mark_known_issue


def add_job(job_id, status="running", **summary):
    return log.JobChanged(status, b"model", True, job_id, log.JobSummary(**summary))


def list_cost_states(state):
    return {job_id: costs.state for job_id, costs in state.privacy_costs.jobs.items()}


def test_start_closes_only_the_costs_of_finished_jobs():
    state = apply_bodies(add_job("b2"), close_round(1), replace(save_round(1), is_last=True), add_job("c3", "queued"))
    assert state.jobs[JOB_ID].is_ended and list_cost_states(state) == {JOB_ID: "open", "b2": "open"}
    extension = replace(add_job(JOB_ID), is_new_job=False)
    assert extend_log(state, extension).jobs[JOB_ID].is_running
    state = extend_log(state, replace(add_job("c3"), is_new_job=False))
    assert list_cost_states(state) == {JOB_ID: "closed", "b2": "open", "c3": "open"}
    with pytest.raises(LogError, match="cannot be extended"):
        extend_log(state, extension)


@pytest.mark.parametrize(
    ("model_bytes", "expected_count"), [(1000, log.MAX_ENDED_JOB_COUNT), (log.MAX_ENDED_MODEL_BYTES // 2, 2)]
)
def test_state_keeps_all_unfinished_jobs_but_only_the_last_ended_ones(model_bytes, expected_count):
    state, ended_ids = apply_bodies(close_round(2), save_round(2)), [f"e{index}" for index in range(100)]
    for job_id in ended_ids:
        start = add_job(job_id, model_bytes=model_bytes)
        state = extend_log(state, start, replace(start, status="stopped", is_new_job=False))
    state = extend_log(state, add_job("f1"))
    assert list(state.jobs) == [JOB_ID, *ended_ids[-expected_count:], "f1"]
    assert state.version == log.ModelVersion(2, state.index, b"model")
    with pytest.raises(LogError, match="already been started"):
        extend_log(state, add_job(ended_ids[0]))


def queue_large_jobs(job_ids, cluster_version):
    roster = sign_roster(replace(ROSTER, cluster_version=cluster_version), SIGNER)
    starts = (add_job(job_id, "queued", model_bytes=log.MAX_ENDED_MODEL_BYTES // 2) for job_id in job_ids)
    return apply_bodies(log.RosterChanged(roster), log.RoundsReserved(4, 100), *starts)


@pytest.mark.parametrize("cluster_version", [1, 2])
def test_forced_recovery_names_the_sites_that_a_lost_round_may_list(cluster_version):
    hospitals = tuple(Member(key, f"hospital-{key}", SIGNER.public_key) for key in range(2))
    roster = replace(ROSTER, hospitals=hospitals, next_hospital_id=2, cluster_version=cluster_version)
    state = apply_bodies(log.RosterChanged(sign_roster(roster, SIGNER)), add_job("b2", cohort_ids=(1,)))
    costs = extend_log(state, log.LogRecovered(200, is_forced=True)).privacy_costs
    expected_ids = [[JOB_ID], [JOB_ID, "b2"], []] if cluster_version > 1 else [[], [], []]
    for hospital_id, job_ids in enumerate(expected_ids):
        assert [key for key, item in costs.select_site_costs([hospital_id]).items() if item.costs] == job_ids
    assert (b"lost_cohort_ids" in msgspec.msgpack.encode(costs)) == (cluster_version > 1)


@pytest.mark.parametrize("has_later_round", [False, True])
def test_forced_recovery_names_a_site_whose_enrollment_it_has_lost(has_later_round):
    state = extend_log(queue_large_jobs([], 2), log.LogRecovered(200, is_forced=True))
    if has_later_round:
        state = finish_job(extend_log(state, log.RoundsReserved(201, 100), add_job("b2")), "b2", 201)
    hospitals = (Member(0, "hospital-0", SIGNER.public_key),)
    lost_roster = replace(ROSTER, version=2, hospitals=hospitals, next_hospital_id=1, cluster_version=2)
    state = extend_log(state, log.RosterChanged(sign_roster(lost_roster, SIGNER)))
    assert bool(state.privacy_costs.select_site_costs([0])[JOB_ID].costs) != has_later_round


def change_status(state, job_id, status):
    return extend_log(state, log.JobChanged(status, b"model", False, job_id))


def finish_job(state, job_id, round_id):
    return extend_log(state, close_round(round_id, job_id), replace(save_round(round_id, job_id=job_id), is_last=True))


@pytest.mark.parametrize(("cluster_version", "ended_count"), [(1, 10), (2, 3)])
def test_draining_queue_keeps_only_the_last_ended_jobs(cluster_version, ended_count):
    state = queue_large_jobs(job_ids := [f"e{index}" for index in range(10)], cluster_version)
    for round_id, job_id in enumerate(job_ids, 1):
        state = finish_job(change_status(state, job_id, "running"), job_id, round_id)
    assert list(state.jobs) == [JOB_ID, *job_ids[-ended_count:]]


def test_stops_evict_neither_an_extendable_job_nor_the_highest_version_or_round_id():
    state = queue_large_jobs(job_ids := [f"e{index}" for index in range(10)], cluster_version=2)
    for job_id in job_ids[:3]:
        state = change_status(state, job_id, "running")
    state = extend_log(finish_job(finish_job(state, "e0", 1), "e1", 2), abandon_round(3, "e2"))
    for job_id in ["e1", "e2", *job_ids[:2:-1]]:
        previous, state = state, change_status(state, job_id, "stopped")
        assert state.version.position >= previous.version.position
    assert (list(state.jobs), state.last_round_id) == ([JOB_ID, "e0", "e1", "e2", "e3", "e4", "e9"], 3)


def measure_state_growth(has_prunes):
    """Return the ratio of the state's largest size around 600 ended jobs to that around 300."""
    state, sizes_bytes = queue_large_jobs([], 2), []
    for index in range(600):
        start = add_job(f"{index:016x}")
        state = extend_log(state, start, replace(start, status="stopped", is_new_job=False))
        state = extend_log(state, *[log.AggregatesPruned(state.index, 0, start.job_id)] * has_prunes)
        state = extend_log(state, *filter(None, [build_archive_entry(state)]))
        sizes_bytes.append(len(msgspec.msgpack.encode(state)))
    return max(sizes_bytes[-50:]) / max(sizes_bytes[250:300])


def test_state_does_not_grow_with_ended_jobs():
    assert measure_state_growth(has_prunes=False) < 1.05


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the state keeps the index of every job's prune")
def test_state_does_not_grow_with_pruned_jobs():
    growth = measure_state_growth(has_prunes=True)
    with mark_known_issue():
        assert growth < 1.05
