"""The dashboard, the metrics and `padsum status` of a running cluster."""

import json
import os
import re
import shutil
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from padsum.dashboard.server import get_dashboard_url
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


@pytest.mark.parametrize("path", ["/api/snapshot", "/metrics"])
def test_data_needs_the_token_and_is_read_only(cluster, path):
    for token in ("", "wrong"):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            get_path(cluster, 0, path, token)
    with pytest.raises(urllib.error.HTTPError, match="405"):
        get_path(cluster, 0, path, method="POST")


@pytest.mark.parametrize("coordinator_id", range(3))
def test_every_coordinator_serves_the_leaders_view(cluster, coordinator_id):
    def get_complete_snapshot():
        snapshot = json.loads(get_path(cluster, coordinator_id, "/api/snapshot"))
        return snapshot if snapshot["status"]["is_leader"] else None

    snapshot = wait_until(get_complete_snapshot, "the leader answers")
    assert len(snapshot["status"]["hospitals"]) == 12
    assert max(len(item["participant_ids"]) for item in snapshot["rounds"]) >= 11
    assert len(snapshot["stock_bytes"]) == 66 * 4 * 4 // 3


def test_metrics_cover_the_example_alerts(cluster):
    status = cluster.wait_for_rounds()
    families = text_string_to_metric_families(get_path(cluster, status.replication.leader_id, "/metrics"))
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert values["padsum_rounds_saved_total"] >= status.saved_round_count
    assert 0 < values["padsum_epsilon"] <= 8
    alerts = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    assert set(re.findall(r"padsum_\w+", alerts)) <= values.keys()


def test_status_command(cluster):
    text = run_padsum("status", cluster.directory).stdout
    assert "record-level epsilon" in text
    assert "leader" in text
    status = json.loads(run_padsum("status", cluster.directory, "--json", "--links").stdout)
    assert status["saved_round_count"] >= 3
    assert len(status["links"]) == 66


@pytest.mark.skipif(shutil.which("chromium") is None, reason="needs Chromium")
def test_page_renders_in_a_browser(cluster, tmp_path):
    def render_page(url):
        flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
        flags += " --disable-component-update --disable-sync --virtual-time-budget=1500 --dump-dom"
        command = ["chromium", *flags.split(), f"--user-data-dir={tmp_path}", url]
        command += ["--no-sandbox"] if os.geteuid() == 0 else []
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    url = get_dashboard_url(cluster.load_operator_config())
    page = wait_until(
        lambda: "<td>leader</td>" in (dom := render_page(url).replace(' class=""', "")) and dom, "it renders"
    )
    assert "&lt;img src=x&gt;job" in page
    assert JOB_NAME not in page
    assert "<li>" in page  # The last part of the page, so no chart has raised an error.
    assert "<td>" not in render_page(url.partition("#")[0] + "#token=wrong")


def test_missing_coordinators_are_problems_without_a_leader(cluster):
    cluster.nodes["coordinator-0"].kill()
    cluster.nodes["coordinator-1"].kill()
    expected_problems = {"coordinator-0 is unreachable", "coordinator-1 is unreachable"}
    wait_until(
        lambda: expected_problems <= set(json.loads(get_path(cluster, 2, "/api/snapshot"))["problems"]),
        "the dashboard names both",
    )
    cluster.nodes["coordinator-0"].start()
    cluster.nodes["coordinator-1"].start()
    cluster.wait_for_rounds()
