"""An operator's commands for several jobs, against a running cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

from padsum import api
from tests.support.cluster import run_padsum, start_cluster


def test_jobs_run_beside_each_other_and_a_queued_one_follows(tmp_path):
    with start_cluster(tmp_path, {"job": None, "rounds": {"interval_s": 0, "max_active_jobs": 2}}) as cluster:
        directory = cluster.directory

        def start_job(name, *settings):
            options = (f"--set={item}" for item in (f"name={name}", "parameter_count=500", *settings))
            return run_padsum("job", "start", directory, "--data", tmp_path / "dataset", *options).stdout

        with ThreadPoolExecutor() as executor:
            outputs = executor.map(lambda name: start_job(name, "rounds=8", "interval_s=3600"), ("first", "second"))
            assert all("Started job" in output for output in outputs)
        assert "Queued job 'third'" in start_job("third", "rounds=6", "weight=2")
        error = run_padsum("job", "pause", directory, expected_exit_code=2).stderr
        assert all(text in error for text in ("--job", "'first'", "'second'", "'third'"))

        run_padsum("job", "pause", directory, "--job", "first")
        run_padsum("job", "update", directory, "--job", "second", "--set", "interval_s=0")
        assert api.wait_for_job(directory, 120, job="second").revision == 0
        run_padsum("job", "update", directory, "--job", "first", "--set", "interval_s=0.1")
        api.resume_job(directory, job="first")
        run_padsum("job", "wait", directory, "--job", 3, "--timeout", 120)
        api.wait_for_job(directory, 120, job="first")

        jobs = {job["name"]: job for job in json.loads(run_padsum("job", "list", directory, "--json").stdout)}
        assert {name: (job["status"], job["round_count"], job["differing_settings"]) for name, job in jobs.items()} == {
            "first": ("finished", 8, {"interval_s": 0.1, "weight": 1}),
            "second": ("finished", 8, {"interval_s": 0, "weight": 1}),
            "third": ("finished", 6, {"interval_s": None, "weight": 2}),
        }
        for name, job in jobs.items():
            assert api.fetch_model(directory, job["job_id"]).job.name == name
            assert api.build_report(directory, name).origin.job_number == job["number"]
