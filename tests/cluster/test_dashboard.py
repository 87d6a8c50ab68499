"""The dashboard, the metrics and `padsum status` of a running cluster."""

import json
import re
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from padsum.dashboard.server import get_dashboard_url
from padsum.learning.model import load_model
from padsum.learning.privacy.accounting import compute_spent_epsilon
from tests.support.browser import open_page
from tests.support.cluster import run_padsum, start_cluster
from tests.support.waiting import wait_until

JOB_NAME = "<img src=x>job"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {"job": {"name": JOB_NAME, "evaluation_interval": 2}}
    with start_cluster(tmp_path_factory.mktemp("dashboard"), overrides) as running_cluster:
        running_cluster.wait_for_rounds(3)
        yield running_cluster


def get_path(cluster, coordinator_id, path, token=None, method="GET"):
    config = cluster.load_operator_config()
    headers = {"Authorization": f"Bearer {config.load_dashboard_token() if token is None else token}"}
    request = urllib.request.Request(
        f"http://{config.dashboard_addresses[coordinator_id]}{path}", None, headers, method=method
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return response.read().decode()


@pytest.mark.parametrize("path", ["/api/snapshot", "/api/history", "/health", "/metrics"])
def test_data_needs_the_token_and_is_read_only(cluster, path):
    for token in ("", "wrong"):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            get_path(cluster, 0, path, token)
    with pytest.raises(urllib.error.HTTPError, match="405"):
        get_path(cluster, 0, path, method="POST")


@pytest.mark.parametrize("coordinator_id", range(3))
def test_liveness_needs_no_token(cluster, coordinator_id):
    assert get_path(cluster, coordinator_id, "/live", token="") == "ok\n"


@pytest.mark.parametrize("coordinator_id", range(3))
def test_every_coordinator_serves_the_leaders_view(cluster, coordinator_id):
    def get_complete_snapshot():
        snapshot = json.loads(get_path(cluster, coordinator_id, "/api/snapshot"))
        return snapshot if snapshot["status"]["is_leader"] else None

    snapshot = wait_until(get_complete_snapshot, "the leader answers")
    assert len(snapshot["status"]["hospitals"]) == 12
    assert len(snapshot["links"]["groups"]) == 12


def test_history_has_the_epsilon_of_each_stored_model(cluster):
    leader_id = cluster.wait_for_rounds().replication.leader_id
    columns = json.loads(get_path(cluster, leader_id, "/api/history"))["columns"]
    columns = [column for column in columns if not column["bucket"]["abandoned_count"]]
    for column in (columns[0], columns[1], columns[-1]):
        round_id = column["bucket"]["last_round_id"]
        stored = cluster.call_operator(lambda client, round_id=round_id: client.get_model(round_id))
        assert column["epsilon"] == compute_spent_epsilon(load_model(stored.model).progress)


@pytest.mark.parametrize("file_name", ["alerts.yml", "grafana-dashboard.json"])
def test_metrics_cover_the_alerts_and_the_grafana_dashboard(cluster, file_name):
    status = cluster.wait_for_rounds()
    families = text_string_to_metric_families(get_path(cluster, status.replication.leader_id, "/metrics"))
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert values["padsum_rounds_saved_total"] >= status.saved_round_count
    assert 0 < values["padsum_epsilon"] <= 8
    text = (Path(__file__).parents[2] / "deploy" / file_name).read_text()
    queried_names = set(re.findall(r"(?:padsum|process)_\w+", text))
    assert "padsum_health" in queried_names
    assert queried_names <= {*values, "padsum_problems"}


def test_status_command(cluster):
    text = run_padsum("status", cluster.directory).stdout
    assert "patient-level epsilon" in text
    assert "leader" in text
    status = json.loads(run_padsum("status", cluster.directory, "--json", "--links").stdout)
    assert status["saved_round_count"] >= 3
    assert len(status["links"]) == 66


def test_login_recovers_from_bad_tokens(cluster):
    url = get_dashboard_url(cluster.load_operator_config())
    with open_page(url.partition("#")[0]) as page:
        page.fill("#token", "x" * 9000)
        page.keyboard.press("Enter")
        expect(page.locator("#login-error")).to_contain_text("16 to 1,000")
        page.goto(url)
        expect(page.locator("#figures")).to_contain_text(JOB_NAME)
        expect(page.locator("#jobs")).to_contain_text(JOB_NAME)
        assert "token" not in page.url
        page.goto(url + "x")
        expect(page.locator("#login-error")).to_contain_text("is wrong")
        expect(page.locator("main")).to_be_hidden()


def test_keyboard_selection_and_theme_survive_updates(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        expect(page.locator("#jobs")).to_contain_text(JOB_NAME)
        page.focus("#links")
        for key in ("Home", "ArrowRight", "ArrowDown", "ArrowDown"):
            page.keyboard.press(key)
        page.locator("#hospitals td").nth(1).select_text()
        expect(page.locator("#jobs")).not_to_have_text(page.locator("#jobs").text_content())
        expect(page.locator("#tooltip")).to_contain_text("hospital-2 ↔ hospital-1")
        assert page.evaluate("getSelection().anchorNode.nodeName") == "TD"
        page.select_option("#theme", "dark")
        page.reload()
        expect(page.locator("body")).to_have_css("background-color", "rgb(16, 21, 28)")


def test_each_tap_selects_its_cell_and_no_table_is_cut_on_a_phone(cluster):
    phone = {"has_touch": True, "is_mobile": True, "viewport": {"width": 360, "height": 740}}
    with open_page(get_dashboard_url(cluster.load_operator_config()), **phone) as page:
        expect(page.locator("#jobs")).to_contain_text(JOB_NAME)
        expect(page.locator("#figures")).to_contain_text(re.compile(r"Updates per hour[1-9]"))
        page.tap("summary")
        expect(page.locator("#slowest-links tbody tr")).to_have_count(12)
        box = page.locator("#links").bounding_box()
        for row, column in ((2, 1), (7, 9), (11, 0)):
            x, y = 40 + (box["width"] - 52) * (column + 0.5) / 12, 8 + (box["height"] - 30) * (row + 0.5) / 12
            page.tap("#links", position={"x": x, "y": y})
            expect(page.locator("#tooltip")).to_be_visible()
            expect(page.locator("#tooltip")).to_contain_text(f"hospital-{row} ↔ hospital-{column}")
        assert page.locator("td").evaluate_all(
            "cells => cells.every(cell => cell.getBoundingClientRect().right <= 360)"
        )


def alter_snapshots(page, alter_status):
    def answer(route):
        snapshot = route.fetch().json()
        alter_status(snapshot["status"])
        route.fulfill(json=snapshot)

    page.route("**/api/snapshot*", answer)


def start_next_job(status):
    status["job"]["job_id"] = "0" * 16


def fill_own_disk(status):
    status["replication"]["replicas"][0] |= {"state": "disk full", "commit_index": 1}


def lose_leader(status):
    status["is_leader"] = False


@pytest.mark.parametrize("alter_status", [start_next_job, fill_own_disk, lose_leader])
def test_history_that_does_not_belong_to_the_snapshot_gives_no_rates(cluster, alter_status):
    rate = re.compile(r"Updates per hour[1-9]")
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        expect(page.locator("#figures")).to_contain_text(rate)
        expect(page.locator("#figures")).to_contain_text("Key per update, all jobs")
        alter_snapshots(page, alter_status)
        expect(page.locator("#figures")).not_to_contain_text(rate)
        if alter_status is not lose_leader:
            expect(page.locator("#jobs")).not_to_contain_text(JOB_NAME)
        page.unroute_all(behavior="ignoreErrors")


def test_tab_that_returns_with_old_data_is_out_of_date_at_once(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        expect(page.locator("#jobs")).to_contain_text(JOB_NAME)
        expect(page.locator("#level")).not_to_contain_text("Out of date")
        # One synchronous script, so that no reply arrives in between.
        level = page.evaluate(
            """() => {
                const now = Date.now() + 30000;
                Date.now = () => now;
                document.dispatchEvent(new Event("visibilitychange"));
                return document.getElementById("level").textContent;
            }"""
        )
        assert "Out of date" in level


def test_frozen_hospitals_are_critical_everywhere(cluster):
    frozen_nodes = [cluster.nodes[f"hospital-{index}"] for index in (3, 4, 5)]
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        try:
            for node in frozen_nodes:
                node.pause()
            expect(page.locator("#headline")).to_contain_text("only 9 of 12 hospitals can contribute")
            expect(page.locator("#hospitals td").nth(1)).to_have_text("hospital-3")
            expect(page.locator("#waiting")).to_contain_text("hospitals")
            assert "CRITICAL" in run_padsum("status", cluster.directory).stdout.splitlines()[0]
            with pytest.raises(urllib.error.HTTPError, match="503"):
                get_path(cluster, 1, "/health")
        finally:
            for node in frozen_nodes:
                node.resume()
        expect(page.locator("#figures")).to_contain_text("12 of 12")


def test_dead_key_server_is_named_first(cluster):
    cluster.nodes["key-server-0"].kill()
    try:
        status = cluster.wait_for_status(
            lambda status: status.health.level == "critical" and "key-server-0" in status.waiting_for,
            "the key server is named",
        )
        assert status.waiting_cause == "key_source_unreachable"
        assert not re.search(r"Error|Errno", str(status.health.problems))
        assert 'subject="key-server-0' in get_path(cluster, status.replication.leader_id, "/metrics")
    finally:
        cluster.nodes["key-server-0"].start()


def test_page_of_a_frozen_coordinator_looks_old_and_leads_to_another(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        expect(page.locator("#replicas a")).to_have_count(2)
        page.locator("#jobs").scroll_into_view_if_needed()
        cluster.nodes["coordinator-0"].pause()
        try:
            expect(page.locator("#level")).to_contain_text("Out of date")
            expect(page.locator("#level")).to_be_in_viewport()
            expect(page.locator("#replicas")).not_to_contain_text("leader")
            page.locator("#alternatives a").first.click()
            expect(page.locator("#problems")).to_contain_text("coordinator-0 is unreachable")
        finally:
            cluster.nodes["coordinator-0"].resume()


def test_missing_coordinators_are_problems_without_a_leader(cluster):
    def list_summaries():
        health = json.loads(get_path(cluster, 2, "/api/snapshot"))["status"]["health"]
        return {problem["summary"] for problem in health["problems"] if health["level"] == "critical"}

    cluster.nodes["coordinator-0"].kill()
    cluster.nodes["coordinator-1"].kill()
    expected_summaries = {"coordinator-0 is unreachable", "coordinator-1 is unreachable"}
    wait_until(lambda: expected_summaries <= list_summaries(), "the dashboard names both")
    cluster.nodes["coordinator-0"].start()
    cluster.nodes["coordinator-1"].start()
    cluster.wait_for_rounds()
