import sys

from padsum.config.federation import parse_federation
from padsum.launcher.cluster import LocalCluster, list_daemon_names
from padsum.launcher.supervisor import Supervisor
from tests.support.waiting import wait_until


def create_cluster(directory, script):
    cluster = LocalCluster(directory, build_command=lambda role, bundle_directory: [sys.executable, "-c", script])
    cluster.provision_federation(parse_federation({"hospital_count": 11}, "test"))
    return cluster


def test_invalid_new_bundle_is_reported_once_and_started_when_it_is_valid(tmp_path):
    with create_cluster(tmp_path, "import signal; signal.pause()") as cluster:
        config_path = tmp_path / "hospital-10" / "node.toml"
        valid_config = config_path.read_text()
        config_path.write_text("version = 2")
        cluster.start(list_daemon_names(tmp_path)[:-1])
        reports = []
        supervisor = Supervisor(cluster, reports.append)

        supervisor.start_new_nodes()
        supervisor.start_new_nodes()
        assert len(reports) == 1
        assert "version = 2 is not supported" in reports[0]

        config_path.write_text(valid_config)
        supervisor.start_new_nodes()
        assert cluster.is_running("hospital-10")


def test_node_that_refuses_its_configuration_is_restarted_only_with_another(tmp_path, monkeypatch):
    monkeypatch.setattr("padsum.launcher.supervisor.RESTART_DELAY_S", 0)
    with create_cluster(tmp_path, "print('error: wrong key'); raise SystemExit(2)") as cluster:
        cluster.start(["hospital-0"])
        wait_until(lambda: not cluster.is_running("hospital-0"), "the node exits")
        reports = []
        supervisor = Supervisor(cluster, reports.append)

        for _ in range(3):
            supervisor.restart_exited_nodes()

        assert reports == ["hospital-0 refused its configuration and stays down: error: wrong key"]
        assert cluster.nodes["hospital-0"].exit_code == 2

        # This is how the bundle of a retired coordinator is used again.
        config_path = tmp_path / "hospital-0" / "node.toml"
        config_path.write_text(config_path.read_text() + "\n")
        supervisor.restart_exited_nodes()
        assert reports[1:] == ["Starting hospital-0, whose node.toml has changed."]
