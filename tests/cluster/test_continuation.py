"""The commands that continue a job after the roster has changed."""

from tests.support.cluster import run_padsum, start_cluster
from tests.support.costs import continue_job


def test_continuation_omits_a_removed_member_of_the_cohort(tmp_path):
    with start_cluster(tmp_path, {"hospital_count": 13, "job": {"hospital_ids": list(range(12))}}) as cluster:
        directory = cluster.directory
        cluster.wait_for_rounds(2)
        run_padsum("job", "stop", directory, "--yes")
        cluster.nodes["hospital-11"].stop()
        run_padsum("member", "remove", directory, "hospital-11", "--yes")

        continue_job(run_padsum("job", "resume", directory, expected_exit_code=1).stderr, tmp_path)
        cluster.wait_for_rounds(2)
        job = cluster.call_operator(lambda client: client.list_jobs())[-1]
        assert (job.number, job.hospital_ids) == (2, tuple(range(11)))

        (model_path,) = tmp_path.glob("*.safetensors")
        start = ["job", "start", directory, "--initial-model", model_path, "--same-settings", "--dry-run"]
        assert "The cohort omits hospital 11" in run_padsum(*start, "--set=name=other").stdout
        result = run_padsum(*start, f"--set=hospital_ids={list(range(13))}", expected_exit_code=2)
        assert "job.hospital_ids has hospital 11" in result.stderr
