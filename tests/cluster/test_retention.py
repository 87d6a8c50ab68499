"""A finished job is followed by one that passes two checkpoints."""

import json
import resource
import shutil
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from padsum.learning.weights import load_weights
from tests.support.cluster import BACKBONE, FEATURE_COUNT, run_padsum, start_cluster
from tests.support.waiting import wait_until


def count_blobs(cluster, coordinator_id):
    return len(list(cluster.directory.glob(f"coordinator-{coordinator_id}/data/replica/blobs/*/*")))


def read_results(directory, output_path):
    run_padsum("export", directory, "--job", 1, "-o", output_path, "--overwrite")
    report = json.loads(run_padsum("report", directory, "--job", 1, "--json").stdout)
    return load_weights(output_path).parameters.tobytes(), report


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {"rounds": {"interval_s": 0}, "job": {"rounds": 20}}
    with start_cluster(tmp_path_factory.mktemp("retention"), overrides) as cluster:
        run_padsum("job", "wait", cluster.directory, "--timeout", 300)
        settings = {"backbone": BACKBONE, "feature_count": FEATURE_COUNT, "parameter_count": 1000, "rounds": 100_000}
        run_padsum("job", "start", cluster.directory, *(f"--set={key}={value}" for key, value in settings.items()))
        for _ in range(11):
            cluster.wait_for_rounds(20)
        run_padsum("job", "pause", cluster.directory)
        yield cluster


def test_prune_keeps_the_model_and_report_of_a_finished_job(cluster, tmp_path):
    expected_results, blob_count = read_results(cluster.directory, tmp_path / "model"), count_blobs(cluster, 0)
    run_padsum("prune", cluster.directory, "--before-round", 150, "--yes")
    wait_until(lambda: all(count_blobs(cluster, key) < blob_count - 90 for key in range(3)), "blobs are deleted")
    run_padsum("export", cluster.directory, "--round", 20, "-o", tmp_path / "pruned", expected_exit_code=1)
    assert read_results(cluster.directory, tmp_path / "model") == expected_results
    # A backup and a replaced coordinator that are newer than the prune get the model too.
    run_padsum("backup", cluster.directory, tmp_path / "backup")
    assert read_results(tmp_path / "backup", tmp_path / "model") == expected_results
    cluster.nodes["coordinator-0"].kill()
    shutil.rmtree(cluster.directory / "coordinator-0/data")
    cluster.start()
    cluster.wait_for_status(lambda status: status.replication.replicas[0].state == "follower", "it has caught up")
    name = cluster.call_operator(lambda client: client.list_jobs())[0].version_digest.hex()
    assert len(list(cluster.directory.glob(f"coordinator-*/data/replica/blobs/*/{name}"))) == 3


def test_backup_export_and_prune_work_with_two_full_disks(cluster, tmp_path):
    status, blob_count = cluster.wait_for_rounds(0), count_blobs(cluster, 0)
    processes = [psutil.Process(cluster.nodes[f"coordinator-{key}"].pid) for key in range(2)]
    for process in processes:
        process.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    run_padsum("job", "resume", cluster.directory, expected_exit_code=None)
    wait_until(lambda: "disk" in cluster.get_status().waiting_for, "the full disks are noticed")

    with ThreadPoolExecutor() as executor:
        backup = executor.submit(run_padsum, "backup", cluster.directory, tmp_path / "backup")
        run_padsum("export", cluster.directory, "-o", tmp_path / "model")
        assert f"holds {status.saved_round_count} saved rounds" in backup.result().stdout
        assert load_weights(tmp_path / "model").round_count == status.job.round_count

        prune = executor.submit(run_padsum, "prune", cluster.directory, "--before-round", 10**6, "--yes")
        wait_until(lambda: all(count_blobs(cluster, key) < blob_count - 90 for key in range(2)), "space is freed")
        assert not prune.done()
        for process in processes:
            process.rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        assert "keep the aggregates from round" in prune.result().stdout
    run_padsum("job", "resume", cluster.directory)
    cluster.wait_for_rounds()
