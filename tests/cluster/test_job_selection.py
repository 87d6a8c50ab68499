"""What commands, the status and the dashboard say about several jobs, some of which have ended."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from padsum.dashboard.server import get_dashboard_url
from tests.support.browser import open_page
from tests.support.cluster import run_padsum, start_cluster
from tests.support.waiting import wait_until


def run_command(*arguments):
    with ThreadPoolExecutor(1) as executor:  # A page's thread cannot run another event loop.
        return executor.submit(*arguments).result()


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


def test_hospital_of_the_selected_job_has_a_last_round(page):
    select_job(page, "whole")
    row = page.locator("#hospitals tr").filter(has_text="hospital-12")
    expect(row).to_contain_text(re.compile(r"[1-9][\d.]*%"))
    assert "none" not in row.inner_text()


def test_available_hospitals_are_those_of_the_selected_cohort(page):
    select_job(page, "cohort")
    assert "of 12" in get_figure(page, "Hospitals available")


def test_nothing_limits_the_key_while_no_job_runs(cluster):
    assert cluster.get_status().limiting_groups == ()


def test_figure_for_all_jobs_has_nothing_of_one_job(page):
    select_job(page, "whole")
    assert "model changed" not in get_figure(page, "Saved rounds, all jobs")


def test_hospital_that_has_joined_after_a_job_has_no_share_of_it(cluster, page):
    run_command(run_padsum, "member", "add", cluster.directory)
    select_job(page, "whole")
    expect(page.locator("#hospitals tr").filter(has_text="hospital-12")).to_contain_text("%")
    expect(row := page.locator("#hospitals tr").filter(has_text="hospital-13")).to_be_visible()
    assert "%" not in row.inner_text()


def test_finished_evaluation_has_no_figures_of_a_training(cluster, page, tmp_path):
    run_command(
        run_padsum, "export", cluster.directory, "--job", "whole", "--output", path := tmp_path / "m.safetensors"
    )
    settings = "--set=name=validation", "--set=interval_s=0", f"--set=hospital_ids={list(range(13))}"
    run_command(run_padsum, "job", "evaluate", cluster.directory, path, *settings)
    select_job(page, "validation")
    assert not re.search("no evaluation yet|model changed", page.locator("#figures").inner_text())


def test_pause_of_the_shown_job_keeps_it_shown(cluster, page):
    for name in ("earlier", "later"):
        run_command(start_job, cluster, name, "rounds=100000", "interval_s=1", "privacy.epsilon=2")
    expect(page.locator("#figures")).to_contain_text("later")
    run_command(run_padsum, "job", "pause", cluster.directory, "--job", "later")
    expect(page.locator("#job-count")).to_contain_text("1 paused")
    assert "later" in page.locator("#figures").inner_text()


def test_refusals_count_only_in_their_job_and_the_focus_stays_with_its_job(cluster, page):
    for name in ("first", "refused", "last"):
        settings = "rounds=100000", "interval_s=3600", "privacy.epsilon=1", f"hospital_ids={list(range(12))}"
        run_command(start_job, cluster, name, *settings)
    for name in ("hospital-0", "hospital-1"):
        wait_until(
            lambda name=name: "refused" in run_padsum("job", "list", cluster.directory / name).stdout, "it is listed"
        )
        run_command(run_padsum, "site", "refuse", cluster.directory / name, "--job", "refused")
    page.locator("#unfinished-jobs").get_by_role("button", name="refused").click()
    expect(page.locator("#figures")).to_contain_text("10 of 12")
    expect(page.locator("#hospitals tr").filter(has_text="hospital-0")).to_contain_text("refused")
    expect(page.locator("#unfinished-jobs tr").filter(has_text="refused").first).to_contain_text("lacks hospitals")

    run_command(run_padsum, "job", "stop", cluster.directory, "--job", "first")
    expect(page.locator("#unfinished-jobs").get_by_role("button", name="first")).to_have_count(0)
    assert page.evaluate("document.activeElement.textContent") == "refused"
    select_job(page, "last")
    expect(page.locator("#figures")).to_contain_text("12 of 12")
