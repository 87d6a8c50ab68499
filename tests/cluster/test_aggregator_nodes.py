"""Aggregator nodes and moved coordinators, as an operator handles them. No hospital is edited or restarted."""

import json
import shutil
import urllib.request

import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from padsum.config.nodes import load_aggregator_config
from padsum.dashboard.server import get_dashboard_url
from tests.support.browser import open_page
from tests.support.cluster import run_padsum, start_cluster
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {"aggregator_count": 1, "rounds": {"aggregator_count": 5}}
    with start_cluster(tmp_path_factory.mktemp("aggregators"), overrides) as cluster:
        yield cluster


def wait_for_sessions(cluster, name):
    cluster.wait_for_status(
        lambda status: any(item.name == name and item.session_count for item in status.aggregators),
        f"hospitals use {name}",
    )
    cluster.wait_for_rounds(2)


def list_problems(status):
    return [(problem.cause, problem.subject) for problem in status.health.problems]


def read_metrics(bundle_directory):
    address = load_aggregator_config(bundle_directory).metrics_address
    with urllib.request.urlopen(f"http://{address}/live") as reply:
        assert reply.read() == b"ok\n"
    with urllib.request.urlopen(f"http://{address}/metrics") as reply:
        families = text_string_to_metric_families(reply.read().decode())
        return {sample.name: sample.value for family in families for sample in family.samples}


def test_aggregator_has_a_status_row_metrics_and_checks(cluster):
    wait_for_sessions(cluster, "aggregator-0")
    assert "aggregator-0 serves" in run_padsum("status", cluster.directory).stdout
    wait_until(
        lambda: read_metrics(cluster.directory / "aggregator-0")["padsum_aggregator_uploads_total"], "it adds an upload"
    )
    log_text = cluster.nodes["aggregator-0"].log_path.read_text()
    for name, check in (("aggregator-0", "coordinators"), ("hospital-0", "aggregators")):
        findings = json.loads(run_padsum("doctor", cluster.directory / name, "--json").stdout)
        assert [item["severity"] for item in findings if item["check"] == check] == ["ok"]
    assert "no connection" not in cluster.nodes["aggregator-0"].log_path.read_text()[len(log_text) :]
    assert not [path for name in ("data", "audit") for path in cluster.directory.glob(f"aggregator-0/{name}/*")]


def test_dashboard_lists_the_aggregator(cluster):
    with open_page(get_dashboard_url(cluster.load_operator_config())) as page:
        expect(page.locator("#aggregators")).to_contain_text("aggregator-0")


def test_failed_aggregator_is_replaced(cluster):
    cluster.nodes["aggregator-0"].kill()
    cluster.wait_for_status(lambda status: ("aggregator", "aggregator-0") in list_problems(status), "it is reported")
    cluster.wait_for_rounds(2)

    run_padsum("member", "add", cluster.directory, "--aggregator")
    run_padsum("member", "remove", cluster.directory, "aggregator-0")
    cluster.start(["aggregator-1"])

    wait_for_sessions(cluster, "aggregator-1")
    assert ("aggregator", "aggregator-0") not in list_problems(cluster.get_status())


def test_hospitals_follow_a_moved_coordinator(cluster):
    cluster.nodes["coordinator-0"].kill()
    shutil.rmtree(cluster.directory / "coordinator-0/data")
    cluster.wait_for_rounds()

    run_padsum("move-coordinator", cluster.directory, 0, cluster.port_allocator.allocate_address())
    for name in ("coordinator-1", "coordinator-2"):
        cluster.nodes[name].kill()
    cluster.start(["coordinator-0", "coordinator-1", "coordinator-2"])

    def is_connected_to_all():
        status = json.loads(run_padsum("status", cluster.directory / "hospital-3", "--json").stdout)
        return [item["is_connected"] for item in status["coordinators"]] == [True] * 3

    wait_until(is_connected_to_all, "a hospital reaches the new address")
    cluster.wait_for_rounds(2)
    wait_until(
        lambda: read_metrics(cluster.directory / "aggregator-1")["padsum_aggregator_coordinators_connected"] == 3,
        "the aggregator reaches the new address",
    )
