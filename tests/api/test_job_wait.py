import pytest
from msgspec.structs import replace

from padsum.api import federation
from padsum.coordinator.requests import JobInfo
from padsum.errors import PadsumError
from padsum.learning.job import JobSpec
from padsum.learning.progress import JobProgress

FIRST_JOB = JobInfo(1, 1.0, "first", "01", round_count=5, planned_round_count=5)
AWAITED_JOB = JobInfo(2, 2.0, "awaited", "02", round_count=1, planned_round_count=5)
OTHER_JOB = JobInfo(2, 3.0, "other", "03", round_count=5, planned_round_count=5)


def build_history(directory, number):
    return JobProgress(JobSpec(), number, 1.0)


def patch_recovery_terms(monkeypatch, *terms):
    replies = iter(terms)
    monkeypatch.setattr(federation, "_read_recovery_term", lambda _: next(replies))


@pytest.mark.parametrize("recovered_jobs", [[], [FIRST_JOB], [FIRST_JOB, OTHER_JOB]])
def test_wait_fails_if_a_recovery_has_lost_its_job(monkeypatch, recovered_jobs):
    replies = iter(([FIRST_JOB, AWAITED_JOB], recovered_jobs))
    monkeypatch.setattr(federation, "call_coordinators", lambda *_: next(replies))
    monkeypatch.setattr(federation, "_POLL_INTERVAL_S", 0.0)
    patch_recovery_terms(monkeypatch, 0, 7)
    with pytest.raises(PadsumError, match="a recovery has lost job 'awaited'"):
        federation.wait_for_job("federation")


def test_wait_says_that_its_job_is_paused(monkeypatch):
    replies = iter(([replace(AWAITED_JOB, status="paused")], [replace(AWAITED_JOB, round_count=5)]))
    monkeypatch.setattr(federation, "call_coordinators", lambda *_: next(replies))
    monkeypatch.setattr(federation, "read_history", build_history)
    monkeypatch.setattr(federation, "_POLL_INTERVAL_S", 0.0)
    patch_recovery_terms(monkeypatch, 0)
    with pytest.warns(UserWarning, match="'awaited' is paused after 1 of 5 rounds"):
        federation.wait_for_job("federation")


def test_wait_outlasts_an_old_log_that_no_recovery_has_accepted(monkeypatch):
    replies = iter(([AWAITED_JOB], [FIRST_JOB], [replace(AWAITED_JOB, round_count=5)]))
    monkeypatch.setattr(federation, "call_coordinators", lambda *_: next(replies))
    monkeypatch.setattr(federation, "read_history", build_history)
    monkeypatch.setattr(federation, "_POLL_INTERVAL_S", 0.0)
    patch_recovery_terms(monkeypatch, 7, 7)
    with pytest.warns(UserWarning, match="older log without job 'awaited'"):
        assert federation.wait_for_job("federation").job_id == "2"


def test_wait_blames_no_operator_for_a_job_that_a_recovery_may_have_ended(monkeypatch):
    monkeypatch.setattr(federation, "call_coordinators", lambda *_: [replace(AWAITED_JOB, status="stopped")])
    patch_recovery_terms(monkeypatch, 7)
    with pytest.raises(PadsumError, match="a recovery or an upgrade has stopped job 'awaited' after 1 of 5"):
        federation.wait_for_job("federation")
