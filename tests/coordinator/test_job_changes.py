"""How a leader ends the jobs after a forced recovery, and what `padsum recover` predicts of that."""

import contextlib
from unittest import mock

import pytest

from padsum.coordinator import job_changes
from padsum.coordinator.archive import Archive
from padsum.coordinator.log_summary import predict_outcomes
from padsum.coordinator.maintenance_requests import ModelLoss
from padsum.operations.backup_files import FORMAT_VERSION, BackupManifest
from padsum.operations.job_list import describe_job
from padsum.operations.restore import _report_damage
from padsum.protocol.log import JobChanged, JobSchedule, JobScheduled
from padsum.replication.errors import BlobUnavailableError
from tests.support.job_log import JobLog


@pytest.fixture
async def log(tmp_path, monkeypatch):
    monkeypatch.setattr(job_changes, "MISSING_BLOB_DELAY_S", 0.0)
    async with JobLog(tmp_path / "replica") as log:
        yield log


async def run_job(log, round_count, remaining_count):
    """Return the job's ID and the digest of each version. Only the first `remaining_count` can be rebuilt."""
    job_id = await log.start_job("a")
    digests = [log.state.jobs[job_id].version.digest]
    blob_digests = list(digests)
    for _ in range(round_count):
        digests.append((body := (await log.save_round(job_id)).body).model_digest)
        blob_digests.append(body.aggregate_digest)
    log.blobs.delete_blobs(blob_digests[remaining_count:][:1])
    return job_id, digests


def get_result(log, job_id):
    return log.state.jobs[job_id].status, log.state.jobs[job_id].version.digest


@pytest.mark.parametrize("status", ["paused", "stopped"])
async def test_lost_checkpoint_is_stored_again_if_earlier_blobs_give_the_same_model(log, status):
    job_id, (_, digest) = await run_job(log, 1, 2)
    await log.commit(JobChanged(status, digest, False, job_id))
    await log.force_recovery()

    await log.end_jobs(ModelLoss())

    assert get_result(log, job_id) == ("stopped", digest)
    assert await log.read_blob(digest) == log.models[digest].serialize()


@pytest.mark.parametrize("listed_index", [None, 2, 1])
async def test_job_returns_to_no_earlier_model_than_the_recovery_has_listed(log, listed_index):
    job_id, digests = await run_job(log, 2, 1)
    await log.force_recovery()
    with pytest.raises(BlobUnavailableError):
        await log.end_jobs(ModelLoss((digests[listed_index],) if listed_index else ()))
    assert get_result(log, job_id) == ("running", digests[2])

    await log.end_jobs(ModelLoss((digests[0],)))
    assert get_result(log, job_id) == ("stopped", digests[0])


@pytest.mark.parametrize(("discarded_index", "remaining_count"), [(None, 0), (1, 0), (2, 1), (2, 0)])
async def test_job_loses_its_model_only_if_it_is_discarded_and_has_none(log, discarded_index, remaining_count):
    job_id, digests = await run_job(log, 2, remaining_count)
    await log.force_recovery()
    with contextlib.suppress(BlobUnavailableError):
        await log.end_jobs(ModelLoss((), (digests[discarded_index],) if discarded_index else ()))
    expected_digest = digests[2] if discarded_index != 2 else digests[0] if remaining_count else b""
    assert log.state.jobs[job_id].version.digest == expected_digest


@pytest.mark.parametrize(("listed_index", "is_accepted"), [(1, True), (3, False), (0, False), (None, False)])
async def test_job_returns_to_a_later_model_than_this_recovery_has_listed(log, listed_index, is_accepted):
    job_id, digests = await run_job(log, 0, 1)
    # An earlier recovery has returned to the first model.
    await log.force_recovery()
    await log.commit(JobChanged("running", digests[0], False, job_id))
    bodies = [(await log.save_round(job_id)).body for _ in range(4)]
    digests += [body.model_digest for body in bodies]
    log.blobs.delete_blobs([bodies[2].aggregate_digest])
    await log.force_recovery()

    with contextlib.suppress(BlobUnavailableError):
        await log.end_jobs(ModelLoss(() if listed_index is None else (digests[listed_index],)))

    assert get_result(log, job_id) == (("stopped", digests[2]) if is_accepted else ("running", digests[4]))


async def test_recovery_ends_all_started_jobs_and_no_lost_model_delays_a_queued_one(log):
    (lost_id, lost_digests), (paused_id, _), (running_id, _) = [await run_job(log, 2, count) for count in (2, 3, 3)]
    await log.commit(JobScheduled(paused_id, "paused", JobSchedule()))
    queued_id = await log.start_job("b", "queued")
    outcomes = await predict_outcomes(Archive(log, log.directory), log.state, log.state)
    assert [(item.is_ended, item.earlier_round_count) for item in outcomes] == [
        (True, log.models[lost_digests[1]].round_count),
        (True, None),
        (True, None),
        (False, None),
    ]

    await log.force_recovery()
    await log.end_jobs(ModelLoss())

    assert [job.status for job in log.state.jobs.values()] == ["stopped"] * 3 + ["queued"]
    costs = log.state.privacy_costs.jobs
    assert {key: item.state for key, item in costs.items()} == dict.fromkeys((lost_id, paused_id, running_id), "lost")
    # The operator has accepted no loss, so the last model returns with its blob.
    assert log.state.jobs[lost_id].version.digest == lost_digests[2] and queued_id not in costs


async def test_stopped_job_that_loses_its_model_after_a_recovery_delays_no_leader(log):
    job_id, (digest,) = await run_job(log, 0, 1)
    await log.commit(JobChanged("stopped", digest, False, job_id), [log.models[digest].serialize()])
    await log.force_recovery()
    log.blobs.delete_blobs([digest])

    await log.end_jobs(ModelLoss())

    assert get_result(log, job_id) == ("stopped", digest)


async def test_discarded_queued_job_may_have_run(log):
    job_id = await log.start_job("a", "queued")
    log.blobs.delete_blobs([digest := log.state.jobs[job_id].version.digest])
    await log.force_recovery()

    await log.end_jobs(ModelLoss((), (digest,)))

    assert (get_result(log, job_id), log.state.privacy_costs.jobs[job_id].state) == (("stopped", b""), "lost")


@pytest.mark.parametrize(
    ("is_start_committed", "remaining_count", "has_model"), [(True, 0, False), (True, 1, True), (False, 0, True)]
)
async def test_unconfirmed_entry_hides_no_loss_of_all_models(log, is_start_committed, remaining_count, has_model):
    committed_state = log.state
    job_id, _ = await run_job(log, 0, remaining_count)
    committed_state = log.state if is_start_committed else committed_state
    log.blobs.delete_blobs([(await log.save_round(job_id)).body.aggregate_digest])
    (outcome,) = await predict_outcomes(Archive(log, log.directory), log.state, committed_state)
    assert outcome.has_model == has_model


async def finish_job(log):
    """Return the job's ID and the entry of its only round."""
    entry = await log.save_round(job_id := await log.start_job("a", rounds=1))
    assert log.state.jobs[job_id].is_finished
    return job_id, entry


@pytest.mark.parametrize("expected_status", ["finished", "stopped", "ended"])
async def test_finished_job_stays_finished_only_with_its_last_model(log, expected_status):
    job_id, entry = await finish_job(log)
    first_digest, archive = log.state.jobs[job_id].checkpoint.digest, Archive(log, log.directory)
    await archive.list_jobs()
    lost_digests = {"finished": [], "stopped": [entry.body.aggregate_digest], "ended": [first_digest]}
    log.blobs.delete_blobs(lost_digests[expected_status])
    await log.force_recovery()

    await log.end_jobs(ModelLoss((first_digest,), (entry.body.model_digest,)))

    (job,) = await archive.list_jobs()
    assert (describe_job(job)["status"], job.number, job.name) == (expected_status, 1, "a")
    assert log.state.jobs[job_id].is_finished == (expected_status == "finished")


async def test_backup_after_a_recovery_names_the_last_saved_round(log):
    _, entry = await finish_job(log)
    await log.force_recovery()
    manifest = BackupManifest(FORMAT_VERSION, federation_name="test", authority_public_key=b"")
    assert manifest.replace_end(log.state).round_id == entry.body.round_id


async def test_restore_names_an_earlier_job_whose_last_model_is_lost(log):
    _, entry = await finish_job(log)
    await log.start_job("b")
    store = mock.Mock(damaged_segments=(), damaged_blobs={entry.body.aggregate_digest: entry})
    with pytest.warns(UserWarning, match="the last model of the ended job 1 remains only at the hospitals"):
        await _report_damage(log, store, "1 file is missing", allows_incomplete_model=False)


@pytest.mark.usefixtures("job_boundaries")
@pytest.mark.parametrize("target", ["apply_aggregate", "serialize"])
async def test_recovered_job_whose_model_fails_is_stopped_without_it(log, target):
    job_id, (_, digest) = await run_job(log, 1, 2)
    await log.force_recovery()
    with mock.patch(f"padsum.learning.model.GlobalModel.{target}", side_effect=MemoryError):
        await log.end_jobs(ModelLoss())
    assert get_result(log, job_id) == ("stopped", digest)
