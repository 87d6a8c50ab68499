"""The dashboard and the report of a job whose members change, and that is late, paused and stopped."""

import re
from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from padsum import api
from padsum.dashboard.server import get_dashboard_url
from tests.support.browser import open_page
from tests.support.cluster import run_padsum, start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """No machine saves a round in each of these intervals."""
    overrides = {
        "name": "lakeside",
        "hospital": [{"name": f"Clinic {letter}"} for letter in "ABCDEFGHIJKL"],
        "rounds": {"interval_s": 0.001},
        "job": {"evaluation_interval": 2},
    }
    with start_cluster(tmp_path_factory.mktemp("pages"), overrides) as running_cluster:
        running_cluster.wait_for_inclusion(3)
        running_cluster.wait_for_rounds(6)
        yield running_cluster


def list_late_problems(status):
    return [problem for problem in status.health.problems if problem.cause == "job_late"]


def test_late_job_is_degraded_until_it_is_paused(cluster):
    status = cluster.wait_for_status(list_late_problems, "the job is late")
    assert status.health.level == "degraded"
    assert list_late_problems(status)[0].subject == status.job.job.name
    run_padsum("job", "pause", cluster.directory)
    assert not list_late_problems(cluster.get_status())
    run_padsum("job", "resume", cluster.directory)


def test_named_hospital_is_found_by_its_id(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        for text, name in (("7", "Clinic H"), ("hospital-0", "Clinic A"), ("Hospital 11", "Clinic L")):
            page.fill("#hospital-filter", text)
            expect(page.locator("#hospitals")).to_contain_text(name)


def test_rates_omit_a_pause_and_counts_explain_a_probe(cluster):
    def lengthen_pause(route):
        history = route.fetch().json()
        columns = history["columns"]
        count = sum(column["bucket"]["last_round_id"] <= paused.version_round_id for column in columns)
        for column in columns[:count]:
            column["bucket"]["end_wall_time"] -= 10 * 86400
        route.fulfill(json=history | {"columns": columns[: count + 3] if len(columns) > count else []})

    run_padsum("job", "pause", cluster.directory)
    paused = cluster.wait_for_status(lambda status: status.job_status == "paused", "the job is paused")
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        applied_count = paused.job.round_count
        expect(page.locator("#jobs td[data-heading^=Applied]")).to_have_text(f"{applied_count:,} of 100,000")
        expect(page.locator("#jobs td[data-heading^=Probes]")).to_have_text(
            f"{paused.saved_round_count - applied_count}"
        )
    run_padsum("job", "resume", cluster.directory)
    with open_page("about:blank") as page:
        page.route("**/api/history", lengthen_pause)
        page.goto(get_dashboard_url(cluster.load_operator_config()))
        expect(page.locator("#figures")).to_contain_text(re.compile(r"over the last \d+ (s|min)"))
        page.unroute_all(behavior="ignoreErrors")


def test_report_identifies_a_stopped_job_and_counts_each_hospital_only_as_a_member(cluster, tmp_path):
    run_padsum("member", "add", cluster.directory, "--name", "Newcomer")
    run_padsum("member", "remove", cluster.directory, 3)
    cluster.wait_for_rounds(5)
    run_padsum("job", "stop", cluster.directory)

    report = api.build_report(cluster.directory)

    removed, added, round_count = report.hospitals[3], report.hospitals[12], report.progress.round_count
    assert (removed.name, added.name) == ("Clinic D", "Newcomer")
    assert "Newcomer" not in report.statistic_rounds[0].missing_hospitals
    assert report.statistic_rounds[-1].missing_hospitals == ("Newcomer",)
    assert 0 < removed.round_count <= removed.member_round_count < round_count
    assert 0 == added.round_count < added.member_round_count < round_count
    api.save_report(report, tmp_path / "report.html")
    with open_page((tmp_path / "report.html").as_uri()) as page:
        expect(page.locator("body")).to_contain_text(f"The job was stopped after {round_count} of 100000 rounds.")
        federation, number, job_id, *dates = page.locator("table").first.locator("td").all_text_contents()
    assert (federation, number, job_id) == ("lakeside", "1", report.progress.job_id)
    assert datetime.fromisoformat(dates[0]) <= datetime.fromisoformat(dates[1]) <= datetime.now(UTC)
