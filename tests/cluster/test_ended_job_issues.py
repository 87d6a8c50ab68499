"""Open bugs in what commands, the status and the dashboard say about several jobs, some of which have ended."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from padsum.dashboard.server import get_dashboard_url
from tests.support.browser import open_page
from tests.support.cluster import run_padsum, start_cluster
from tests.support.known_issues import KnownIssueError, mark_known_issue


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def start_job(cluster, name, *settings):
    options = (f"--set={item}" for item in (f"name={name}", "parameter_count=500", "interval_s=0", *settings))
    run_padsum("job", "start", cluster.directory, "--data", cluster.directory.parent / "dataset", *options)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A job of all 13 hospitals has finished, and then one without hospital 12. No job runs."""
    trunk = {"side_a": [0, 1, 2], "side_b": list(range(3, 13)), "bytes_per_s": 50_000}
    overrides = {"hospital_count": 13, "job": None, "key": {"trunk": [trunk]}}
    with start_cluster(tmp_path_factory.mktemp("ended-jobs"), overrides) as running:
        running.wait_for_status(lambda status: all(item.state == "idle" for item in status.hospitals), "all connect")
        for name, *settings in (("whole", "rounds=30"), ("cohort", "rounds=5", f"hospital_ids={list(range(12))}")):
            start_job(running, name, *settings)
            run_padsum("job", "wait", running.directory, "--timeout", 400)
        yield running


@pytest.fixture
def page(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as opened:
        yield opened


def select_job(page, name):
    page.locator("#jobs").get_by_role("button", name=name).click()
    expect(page.locator("#figures")).to_contain_text(name)


def get_figure(page, heading):
    return page.locator("#figures > div").filter(has_text=heading).inner_text()


@expect_failure("the last round ID is that of the latest job")
def test_hospital_of_the_selected_job_has_a_last_round(page):
    select_job(page, "whole")
    row = page.locator("#hospitals tr").filter(has_text="hospital-12")
    expect(row).to_contain_text(re.compile(r"[1-9][\d.]*%"))
    with mark_known_issue():
        assert "none" not in row.inner_text()


@expect_failure("the figure counts the whole roster")
def test_available_hospitals_are_those_of_the_selected_cohort(page):
    select_job(page, "cohort")
    with mark_known_issue():
        assert "of 12" in get_figure(page, "Hospitals available")


def test_nothing_limits_the_key_while_no_job_runs(cluster):
    assert cluster.get_status().limiting_groups == ()


@expect_failure("the figure for all jobs has the selected job's model age")
def test_figure_for_all_jobs_has_nothing_of_one_job(page):
    select_job(page, "whole")
    with mark_known_issue():
        assert "model changed" not in get_figure(page, "Saved rounds, all jobs")


@expect_failure("the coordinator chooses the latest running job anew")
def test_pause_of_the_shown_job_keeps_it_shown(cluster, page):
    def run_command(*arguments):
        with ThreadPoolExecutor(1) as executor:  # A page's thread cannot run another event loop.
            executor.submit(*arguments).result()

    for name in ("earlier", "later"):
        run_command(start_job, cluster, name, "rounds=100000", "interval_s=1", "privacy.epsilon=2")
    expect(page.locator("#figures")).to_contain_text("later")
    run_command(run_padsum, "job", "pause", cluster.directory, "--job", "later")
    expect(page.locator("#job-count")).to_contain_text("1 paused")
    with mark_known_issue():
        assert "later" in page.locator("#figures").inner_text()
