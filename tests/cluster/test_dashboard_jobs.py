"""The status, the metrics and the dashboard with several jobs on shared key devices."""

import json
import re

import pytest
from playwright.sync_api import expect

from padsum.dashboard.metrics import render_metrics
from padsum.dashboard.server import get_dashboard_url
from tests.support.browser import open_page
from tests.support.cluster import run_padsum, start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("dashboard-jobs")
    # The unpaced job must wait for this trunk.
    trunk = {"side_a": [0, 1, 2], "side_b": list(range(3, 12)), "bytes_per_s": 10_000}
    with start_cluster(directory, {"job": None, "key": {"trunk": [trunk], "initial_age_s": 1}}) as running_cluster:
        for settings in (("name=<b>working", "interval_s=0"), ("name=blocked", "interval_s=1", "dataset=absent")):
            options = (f"--set={item}" for item in ("parameter_count=20000", "rounds=5000", *settings))
            run_padsum("job", "start", running_cluster.directory, "--data", directory / "dataset", *options)
        running_cluster.wait_for_status(
            lambda status: status.jobs[0].round_count and status.jobs[1].is_late and status.limiting_groups,
            "one job runs and one is late",
        )
        yield running_cluster


def test_status_and_metrics_show_each_job(cluster):
    text = run_padsum("status", cluster.directory).stdout
    assert "DEGRADED" in text and "in job 2: only 0 of 12 hospitals can contribute" in text
    assert "unpaced, 100.0% of the key" in text and "every 1 s, LATE, 0.0% of the key" in text
    assert "limited by trunk" in text
    status = json.loads(run_padsum("status", cluster.directory, "--json", "--job", "<b>working").stdout)
    assert status["job"]["job"]["name"] == "<b>working"
    assert "is no number, ID or name" in run_padsum("status", cluster.directory, "--job=3", expected_exit_code=2).stderr
    assert b'padsum_job_late{job_name="blocked",job_number="2"} 1.0' in render_metrics(cluster.get_status())


def test_name_selects_a_job_on_the_dashboard(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        expect(page.locator("#job-count")).to_have_text("1 running, 1 late")
        expect(page.locator("#figures")).to_contain_text("blocked")
        expect(page.locator("#key-limit")).to_contain_text("trunk")
        page.locator("#unfinished-jobs").get_by_text("<b>working").click()
        expect(page.locator("#figures")).to_contain_text("<b>working")
        expect(page.locator("#figures")).to_contain_text(re.compile(r"Updates per hour[1-9]"))
