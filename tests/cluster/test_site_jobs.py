"""A site's administrator and two concurrent first jobs, with their own cohorts and data sets."""

import json

from padsum.config.nodes import load_hospital_config
from padsum.hospital.metrics import encode_metrics
from padsum.hospital.model_store import list_model_paths
from padsum.hospital.status_text import format_site_status
from padsum.operations.site import change_settings, decide_job, read_site_status, set_state
from padsum.operations.site_resources import add_dataset
from tests.support.cluster import BACKBONE, FEATURE_COUNT, run_padsum, start_cluster, write_dataset
from tests.support.waiting import wait_until


def start_job(cluster, **settings):
    settings |= {"backbone": BACKBONE, "feature_count": FEATURE_COUNT, "parameter_count": 1000, "rounds": 100_000}
    return run_padsum("job", "start", cluster.directory, *(f"--set={key}={value}" for key, value in settings.items()))


def read_jobs(config):
    return {job.name: job for job in read_site_status(config).jobs}


def wait_for_versions(config, *names):
    counts = {name: job.round_count for name, job in read_jobs(config).items()}
    wait_until(lambda: all(read_jobs(config)[name].round_count >= counts[name] + 3 for name in names), "new versions")


def count_updates(config, name):
    lines = run_padsum("site", "sent", config.bundle_directory, "--json", "--job", name).stdout.splitlines()
    return sum(json.loads(line)["kind"] == "update" for line in lines)


def test_administrator_controls_each_job(tmp_path):
    with start_cluster(tmp_path, {"hospital_count": 14, "rounds": {"interval_s": 0.2}, "job": None}) as cluster:
        configs = [load_hospital_config(cluster.directory / f"hospital-{key}") for key in range(14)]
        reviewer, member, outsider = configs[0], configs[1], configs[13]
        change_settings(reviewer.bundle_directory, require_approval=True)
        assert "rounds=1" in start_job(cluster, name="adults", dataset="adults", hospital_ids=list(range(13))).stdout
        start_job(cluster, name="all", dataset="adults")
        wait_until(lambda: len(read_jobs(member)) == len(read_jobs(reviewer)) == 2, "both jobs are offered")
        wait_until(
            lambda: "no data set for job.dataset='adults'" in str(read_site_status(member).problems), "a refusal"
        )

        write_dataset(directory := tmp_path / "adults")
        run_padsum("site", "add-dataset", reviewer.bundle_directory, "adults", directory)
        for config in configs[1:12] + configs[13:]:
            add_dataset(config, "adults", directory)
        wait_for_versions(member, "adults", "all")
        assert [job.round_count for job in read_jobs(configs[12]).values()] == [0, 0]
        assert not list_model_paths(configs[12].data_directory)
        add_dataset(configs[12], "adults", directory)
        wait_for_versions(configs[12], "adults", "all")
        first, second = (cluster.call_operator(lambda client, n=n: client.get_progress(n)).statistic for n in (1, 2))
        assert first == second is not None
        assert list(read_jobs(outsider)) == ["all"]
        status = wait_until(lambda: (item := read_site_status(outsider)).job_standings and item, "the standings")
        [standing] = status.job_standings.values()
        assert standing.interval_s == 0.2 and standing.interval_count and 0 < standing.key_share < 1
        assert "intervals of 0.2 s" in format_site_status(status) and b"jobs_key_share{" in encode_metrics(status)
        assert [(job.abstention, job.round_count) for job in read_jobs(reviewer).values()] == [
            ("awaiting approval", 0)
        ] * 2

        assert (
            "2 jobs are unfinished"
            in run_padsum("site", "refuse", reviewer.bundle_directory, expected_exit_code=2).stderr
        )
        review = run_padsum("site", "review", reviewer.bundle_directory, "--job", "adults").stdout
        assert "13 hospitals, IDs 0-12" in review
        decide_job(reviewer, review.split()[-1])
        decide_job(reviewer, None, "2")
        wait_until(lambda: count_updates(reviewer, "adults"), "the approved job gets an update")
        set_state(reviewer, "paused")

        run_padsum("site", "pause", member.bundle_directory, "--job", "all")
        counts = [count_updates(member, name) for name in ("adults", "all")]
        wait_for_versions(member, "adults", "all")
        assert count_updates(member, "adults") > counts[0] and count_updates(member, "all") == counts[1]
        assert read_jobs(reviewer)["all"].round_count == 0
        assert encode_metrics(read_site_status(member)).count(b"padsum_site_jobs_rounds{") == 2
        set_state(member, "active")
        wait_until(lambda: count_updates(member, "all") > counts[1], "the paused job gets an update")
