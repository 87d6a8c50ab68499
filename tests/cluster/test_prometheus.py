"""The files in deploy/, with a Prometheus server that scrapes a cluster as docs/monitoring.md says."""

import contextlib
import json
import re
import shutil
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from padsum.operations.ports import PortAllocator
from tests.support.cluster import run_padsum, start_cluster
from tests.support.waiting import wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]
DEPLOY_DIRECTORY = ROOT_DIRECTORY / "deploy"


class Prometheus:
    def __init__(self, address):
        self._address = address

    def call_api(self, path, **parameters):
        url = f"http://{self._address}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
            return json.load(response)["data"]

    def query_values(self, expression):
        return [float(item["value"][1]) for item in self.call_api("query", query=expression)["result"]]

    def list_summaries(self, alert_name):
        """Include pending alerts. tests/dashboard/alert_cases.yml checks how long each takes to fire."""
        alerts = self.call_api("alerts")["alerts"]
        return [alert["annotations"]["summary"] for alert in alerts if alert["labels"]["alertname"] == alert_name]


@contextlib.contextmanager
def start_prometheus(directory, operator_config):
    directory.mkdir()
    shutil.copy(DEPLOY_DIRECTORY / "alerts.yml", directory)
    shutil.copy(operator_config.bundle_directory / "dashboard.token", directory)
    documented_config = re.search(
        r"```yaml\n(rule_files.*?)```", (ROOT_DIRECTORY / "docs/monitoring.md").read_text(), re.S
    )[1]
    targets = json.dumps(list(map(str, operator_config.dashboard_addresses.values())))
    (directory / "prometheus.yml").write_text(
        "global: {scrape_interval: 2s, evaluation_interval: 1s}\n"
        + documented_config.replace('["127.0.0.1:7403"]', targets)
    )
    with contextlib.closing(PortAllocator()) as ports:
        address = ports.allocate_address()
        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        process = subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=directory)
        prometheus = Prometheus(address)

        def is_scraping():
            assert process.poll() is None
            with contextlib.suppress(OSError):
                return prometheus.query_values("sum(up)") == [len(operator_config.dashboard_addresses)]

        try:
            wait_until(is_scraping, "Prometheus has scraped each coordinator")
            yield prometheus
        finally:
            process.kill()
            process.wait()


def run_backup_unit(bundle_directory, backup_directory):
    unit = (DEPLOY_DIRECTORY / "systemd/padsum-backup.service").read_text()
    paths = {"/var/lib/padsum/operator": bundle_directory, "/var/lib/padsum-backup": backup_directory}
    backup_directory.mkdir()  # As StateDirectory does.
    return run_padsum(*(paths.get(word, word) for word in re.search("ExecStart=(.*)", unit)[1].split()[1:]))


def list_dashboard_queries():
    panels = json.loads((DEPLOY_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]
    return [target["expr"].replace("$job", "padsum") for panel in panels for target in panel["targets"]]


@pytest.mark.skipif(shutil.which("prometheus") is None, reason="needs prometheus")
def test_alerts_and_dashboard_follow_a_cluster(tmp_path):
    with (
        start_cluster(tmp_path, {"read_only_operators": ["backup"]}) as cluster,
        start_prometheus(tmp_path / "prometheus", cluster.load_operator_config()) as prometheus,
    ):
        cluster.wait_for_rounds(2)
        wait_until(lambda: prometheus.list_summaries("PadsumBackupOverdue"), "the lack of a backup alerts")
        assert run_backup_unit(cluster.directory / "operator-backup", tmp_path / "backup").stderr == ""
        wait_until(lambda: not prometheus.list_summaries("PadsumBackupOverdue"), "the backup resolves its alert")
        wait_until(lambda: not prometheus.query_values('ALERTS{severity="page"}'), "nothing pages")

        # A healthy federation has no series of `padsum_problems`.
        cluster.nodes["key-server-0"].stop()
        wait_until(
            lambda: "key-server-0" in "".join(prometheus.list_summaries("PadsumCritical")), "the key server is named"
        )
        for expression in list_dashboard_queries():
            wait_until(lambda query=expression: prometheus.query_values(query), f"{expression} has a value")

        for coordinator_id in (0, 1):
            cluster.nodes[f"coordinator-{coordinator_id}"].stop()
        wait_until(lambda: prometheus.list_summaries("PadsumNoLeader"), "the lack of a leader alerts")
        wait_until(lambda: len(prometheus.list_summaries("PadsumReplicaMissing")) >= 2, "both replicas alert")
        (group,) = prometheus.call_api("rules")["groups"]
        assert {rule["health"] for rule in group["rules"]} == {"ok"}


@pytest.mark.skipif(shutil.which("systemd-analyze") is None, reason="needs systemd-analyze")
def test_backup_units_are_valid(tmp_path):
    for path in (DEPLOY_DIRECTORY / "systemd").iterdir():
        # The check needs an installed program.
        (tmp_path / path.name).write_text(path.read_text().replace("/opt/padsum/bin/padsum", shutil.which("true")))
    paths = [tmp_path / "padsum-backup.service", tmp_path / "padsum-backup.timer"]
    result = subprocess.run(["systemd-analyze", "verify", *paths], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
