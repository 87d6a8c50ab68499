"""A backup holds the rounds that the coordinators have pruned, and two of its models are damaged."""

import asyncio
import shutil

import pytest

from padsum.operations.backup_files import BackupLog
from padsum.protocol.leader.machine import CHECKPOINT_PERIOD
from padsum.protocol.log import AggregatesPruned, JobChanged
from tests.support.cluster import BACKBONE, FEATURE_COUNT, run_padsum, start_cluster


@pytest.mark.parametrize("is_stopped", [False, True])
def test_restore_and_export_rebuild_models_from_the_pruned_rounds(tmp_path, is_stopped):
    def find_blob(directory, digest):
        return next(directory.glob(f"blobs/*/{digest.hex()}"))

    backup_directory = tmp_path / "backup"
    with start_cluster(tmp_path, {"rounds": {"interval_s": 0}, "job": {"rounds": 8}}) as cluster:
        run_padsum("job", "wait", cluster.directory, "--timeout", 300)
        settings = {"backbone": BACKBONE, "feature_count": FEATURE_COUNT, "parameter_count": 1000, "rounds": 100_000}
        run_padsum("job", "start", cluster.directory, *(f"--set={key}={value}" for key, value in settings.items()))
        for _ in range(CHECKPOINT_PERIOD // 10 + 1):
            cluster.wait_for_rounds(10)
        if is_stopped:
            run_padsum("job", "stop", cluster.directory, "--yes")
        run_padsum("backup", cluster.directory, backup_directory, "--retention-days", 0)
        run_padsum("backup", cluster.directory, backup_directory)
        first_job, last_job = cluster.call_operator(lambda client: client.list_jobs())
    bodies = [entry.body for entry in asyncio.run(BackupLog(backup_directory).read_entries(1, 10**6))]
    [prune] = [body for body in bodies if isinstance(body, AggregatesPruned) and body.job_id == last_job.job_id]
    job_changes = [body for body in bodies if isinstance(body, JobChanged)]
    checkpoint = job_changes[-1] if is_stopped else bodies[prune.checkpoint_index - 1]
    digests = first_job.version_digest, checkpoint.model_digest
    expected_contents = [find_blob(backup_directory, digest).read_bytes() for digest in digests]
    for digest in digests:
        find_blob(backup_directory, digest).write_bytes(b"damage")
    data_directory = cluster.directory / "coordinator-0/data"
    shutil.rmtree(data_directory)

    run_padsum("restore", data_directory.parent, backup_directory)
    run_padsum("export", backup_directory, "--job", 1, "-o", tmp_path / "model")

    assert [find_blob(data_directory / "replica", digest).read_bytes() for digest in digests] == expected_contents
