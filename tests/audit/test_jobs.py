"""Each test plants one error in a correct history of a slow job beside a fast one."""

import pytest
from msgspec.structs import replace

from padsum import events
from padsum.protocol.log import AggregatesPruned, JobChanged, LogRecovered
from tests.audit.histories import (
    FAST_JOB_ID,
    SLOW_JOB_ID,
    TwoJobHistoryBuilder,
    assert_violation,
    create_key_id,
)


@pytest.fixture
def history(tmp_path):
    return TwoJobHistoryBuilder(tmp_path)


def insert_before(history, node_name, event_type, round_id, *new_events):
    index, _ = history.find_event(node_name, event_type, round_id=round_id)
    history.events[node_name][index:index] = new_events


def test_interleaved_jobs_show_every_promise(history):
    for verification in (history.verify(), history.verify_summaries()):
        assert (verification.violations, verification.gaps) == ([], [])
        assert verification.get_failure_reason() is None
        assert verification.promises["P5"].checked_count == 24


def test_saves_of_one_job_out_of_order(history):
    log = history.events["coordinator-0"]
    index, _ = history.find_event("coordinator-0", events.RoundSaveCommitted, round_id=9)
    log += [log.pop(index - 1), log.pop(index - 1)]
    assert_violation(history, "P4", "saved round_id=9 after round_id=17 of the same job")


def test_version_rolls_back_within_a_job_after_a_restart(history):
    history.events["hospital-4"] += [
        events.NodeStarted("hospital-4"),
        events.VersionAdopted(24, b"model24", FAST_JOB_ID),
        events.VersionAdopted(9, b"model9", SLOW_JOB_ID),
    ]
    assert_violation(history, "P4", "adopted round_id=9 after round_id=17")


def test_version_from_before_the_upgrade_precedes_every_job(history):
    history.events["hospital-4"] += [events.VersionAdopted(30, b""), events.VersionAdopted(29, b"", "c")]
    assert_violation(history, "P4", "adopted round_id=29 after round_id=30")


def test_plan_at_the_version_of_its_job(history):
    _, plan = history.find_event("hospital-4", events.PlanAccepted, round_id=17)
    history.events["hospital-4"] += [events.NodeStarted("hospital-4"), plan]
    assert_violation(history, "P1", "accepted round_id=17 at version round_id=17")


def test_round_id_that_one_process_accepts_in_two_jobs(history):
    _, plan = history.find_event("hospital-4", events.PlanAccepted, round_id=24)
    history.events["hospital-4"].append(replace(plan, job_id=SLOW_JOB_ID))
    assert_violation(history, "P1", "accepted round_id=24 twice", ["P2"])


def test_round_that_is_saved_for_another_job(history):
    history.change_plans(17, job_id="c")
    assert_violation(history, "P2", "round_id=17 and its key belong to two jobs")


def test_key_in_two_jobs(history):
    history.replace_key_id(create_key_id(2, 0, 1), create_key_id(1, 0, 1), list(history.events))
    assert_violation(history, "P2", "was used twice")


@pytest.mark.parametrize(("name", "round_id", "found_round_id"), [("hospital-4", 1, 9), ("hospital-4", 8, 11)])
def test_pad_outlives_its_saved_round(history, name, round_id, found_round_id):
    _, receipt = history.find_event(name, events.PadsReceived, round_id=round_id)
    insert_before(history, name, events.PadsReceived, round_id, replace(receipt, peer_ids=(5,), key_ids=(bytes(16),)))
    assert_violation(history, "P2", f"still held 1 pads of round_id={round_id} in round_id={found_round_id}")


def test_absent_event_of_a_slow_round_is_proven_only_by_its_own_job(history):
    """A power failure cuts the log while round 17 is open, although later rounds of the fast job have ended."""
    index, _ = history.find_event("hospital-4", events.ListConfirmed, round_id=17)
    del history.events["hospital-4"][index:]
    history.remove_event("hospital-4", events.ListConfirmed, round_id=9)
    verification = history.verify()
    message = "P1: in round_id={}, hospital-4 counts as a signer, but recorded no confirmation"
    assert (verification.violations, verification.gaps) == ([message.format(9)], [message.format(17)])


@pytest.mark.parametrize(
    "event",
    [
        events.JobDataReceived(SLOW_JOB_ID),
        events.VersionAdopted(17, b"model17", SLOW_JOB_ID),
        events.VersionShown(17, b"model17", SLOW_JOB_ID),
    ],
)
def test_sum_or_model_outside_the_cohort(history, event):
    history.events["hospital-12"].append(event)
    assert_violation(history, "P1", rf"job_id={SLOW_JOB_ID} reached hospital_ids=\[12\]")


def test_update_from_outside_the_cohort(history):
    insert_before(history, "hospital-12", events.ListConfirmed, 9, events.UpdateMasked(9, 99, 1, ()))
    assert_violation(history, "P1", r"round_id=9 has updates of hospital_ids=\[12\]")


def test_wrong_sum_of_the_slow_job(history):
    history.updates[3][9][0] ^= 1
    assert_violation(history, "P5", "round_id=9 differs")


@pytest.mark.parametrize(
    "bodies",
    [
        [AggregatesPruned(20, 20, FAST_JOB_ID)],
        [LogRecovered(99, True), JobChanged("stopped", b"fast", False, FAST_JOB_ID)],
    ],
    ids=["prune", "recovery"],
)
def test_released_aggregates_of_the_fast_job_excuse_none_of_the_slow_job(history, bodies):
    for coordinator_id, blobs in history.blobs.items():
        history.log_bodies[coordinator_id] += bodies
        del blobs[9], blobs[10]
    for verification in (history.verify(), history.verify_summaries()):
        [violation] = verification.violations
        assert violation.startswith("P3: the saved round_id=9 is on disk only at coordinator_ids=[]")


def charge_slow_job(history):
    """Hospital 4 reveals 3 of the slow job's budget of 4, under a lifetime limit of 10."""
    history.events["hospital-4"].insert(0, events.JobAdmitted(SLOW_JOB_ID, 4, 10))
    for round_id in (1, 9, 17):
        insert_before(
            history, "hospital-4", events.UpdateMasked, round_id, events.UploadCharged(SLOW_JOB_ID, "train", 1)
        )


RESTART = events.NodeStarted("hospital-4")


@pytest.mark.parametrize(
    "later_events",
    [
        [events.JobAdmitted("c", 6, 10), events.UploadCharged(SLOW_JOB_ID, "test", 4)],
        [events.AccountClosed(SLOW_JOB_ID, 3), events.JobAdmitted("c", 7, 10)],
        [events.JobAdmitted("c", 100, None)],
        [events.JobAdmitted("c", 6, 10, "first"), events.JobAdmitted("d", 6, 10, "second")],
        # The first upload is in no list, so a ledger that is restored from the log rightly lacks it.
        [events.UploadCharged(SLOW_JOB_ID, "train", 1), RESTART, events.JobAdmitted(SLOW_JOB_ID, 4, 10)] * 2,
    ],
)
def test_budgets_within_their_limits(history, later_events):
    charge_slow_job(history)
    history.events["hospital-4"] += later_events
    assert history.verify().violations == []


@pytest.mark.parametrize(
    ("later_events", "pattern"),
    [
        ([events.JobAdmitted("c", 7, 10)], "may cost 11, above lifetime_limit=10"),
        ([events.JobAdmitted("c", 3, 10, "first"), events.JobAdmitted("d", 4, 10, "first")], "may cost 11, above"),
        ([RESTART, events.JobAdmitted("c", 8, 10)], "may cost 11, above lifetime_limit=10"),
        ([events.UploadCharged(SLOW_JOB_ID, "train", 1.5)], "charged 4.5 .* above its budget=4"),
        ([events.UploadCharged("c", "train", 1)], "without admitting it"),
        ([events.AccountClosed(SLOW_JOB_ID, 2)], "at cost=2, but had revealed 3"),
        ([events.AccountClosed(SLOW_JOB_ID, 3), events.UploadCharged(SLOW_JOB_ID, "train", 1)], "after it had closed"),
    ],
)
def test_budget_is_exceeded(history, later_events, pattern):
    charge_slow_job(history)
    history.events["hospital-4"] += later_events
    assert_violation(history, "P7", pattern)
