import pytest

from padsum.coordinator.requests import JobInfo, JobOutcome, LogSummary
from padsum.operations.recovery import RecoveryPlan, describe_loss
from padsum.protocol.log import Entry, JobChanged, RoundSaved
from padsum.replication.messages import LocalState, Report
from padsum.replication.records import LogPosition

PAUSE_ENTRY = Entry(300, b"", 1, 0, 0.0, JobChanged("paused", b"", False))


def describe_unknown_entries(*entries, job_ids=(), outcomes=()):
    report = Report(replica_id=0, incarnation=1, local=LocalState(last=LogPosition(50, b"")))
    summary = LogSummary(
        report=report,
        wall_time=0.0,
        round_id=20,
        jobs=[outcome.job for outcome in outcomes],
        outcomes=list(outcomes),
        unknown_entries=entries,
        witnessed_job_ids=set(job_ids),
    )
    return "\n".join(describe_loss(RecoveryPlan(summary, [summary])))


def test_lost_pause_is_listed_with_the_entries_before_it():
    text = describe_unknown_entries(PAUSE_ENTRY)
    assert "Hospitals have seen a job as paused" in text
    assert "That is entry 300; the remaining log ends at 50. Rounds between are lost." in text


def test_lost_pause_does_not_hide_a_round_that_another_hospital_holds():
    round_entry = Entry(298, b"", 1, 0, 0.0, RoundSaved(140, (1,), 1, b"", b"", False))
    assert "Hospitals have seen round 140" in describe_unknown_entries(PAUSE_ENTRY, round_entry)


def test_loss_of_a_job_warns_of_the_feature_statistic_since_its_backbone_is_unknown():
    kept = JobOutcome(JobInfo(1, 0.0, statistic_key="builtin-v1/576"), False, has_statistic=True)
    assert "train unwhitened" in describe_unknown_entries(job_ids=["a1"])
    assert "train unwhitened" in describe_unknown_entries(job_ids=["a1"], outcomes=[kept])
    assert "train unwhitened" not in describe_unknown_entries(outcomes=[kept])
    assert "train unwhitened" not in describe_unknown_entries()


@pytest.mark.parametrize("has_model", [True, False])
@pytest.mark.parametrize(("statistic_key", "expects_warning"), [("builtin-v1/576", False), ("onnx:1@32/16", True)])
def test_only_a_statistic_of_the_same_backbone_prevents_the_warning(statistic_key, expects_warning, has_model):
    kept = JobOutcome(JobInfo(1, 0.0, statistic_key="builtin-v1/576"), False, has_statistic=True)
    ended = JobOutcome(JobInfo(2, 0.0, statistic_key=statistic_key), True, has_model)
    assert ("train unwhitened" in describe_unknown_entries(outcomes=[kept, ended])) == expects_warning


def test_export_advice_covers_a_hospital_that_misses_the_recovery():
    text = describe_unknown_entries(outcomes=[JobOutcome(JobInfo(1, 0.0, job_id="a1"), True)])
    # Whether a hospital takes the earlier model does not depend on when it returns, so only its own list tells.
    assert "--job a1.replaced`. If `padsum job list BUNDLE` lacks that ID" in text and "has the plain ID" in text
    assert "offline" not in text
