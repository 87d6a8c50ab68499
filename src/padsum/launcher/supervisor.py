"""Restarts the nodes of a local cluster, as systemd does in a deployment."""

import contextlib
import signal
import time
from collections.abc import Callable

from padsum.config.nodes import CONFIG_FILE_NAME
from padsum.errors import PadsumError
from padsum.launcher.cluster import LocalCluster, list_daemon_names

RESTART_DELAY_S = 2.0
CONFIG_ERROR_EXIT_CODE = 2


def interrupt_on_termination() -> None:
    """Make SIGTERM and SIGHUP unwind the stack like Ctrl-C, so that the nodes stop in order."""
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        # nohup ignores SIGHUP on purpose.
        if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, signal.default_int_handler)


class Supervisor:
    def __init__(self, cluster: LocalCluster, report: Callable[[str], object]) -> None:
        self._cluster = cluster
        self._report = report
        self._restart_times: dict[str, float] = {}
        # By node: the node.toml that it has refused.
        self._refused_configs: dict[str, bytes | None] = {}
        self._start_errors: dict[str, str] = {}

    def restart_exited_nodes(self) -> None:
        """Restart each node RESTART_DELAY_S after its exit, unless it has refused its present configuration."""
        for name, node in self._cluster.nodes.items():
            if node.is_running:
                continue
            if name in self._refused_configs:
                if self._read_config(name) != self._refused_configs[name]:
                    del self._refused_configs[name]
                    self._report(f"Starting {name}, whose {CONFIG_FILE_NAME} has changed.")
                    node.start()
            elif node.exit_code == CONFIG_ERROR_EXIT_CODE:
                self._refused_configs[name] = self._read_config(name)
                self._report(f"{name} refused its configuration and stays down: {node.read_log_tail(1)}")
            elif name not in self._restart_times:
                self._restart_times[name] = time.monotonic() + RESTART_DELAY_S
                self._report(f"{name} exited with code {node.exit_code} and will restart; see {node.log_path}")
            elif time.monotonic() >= self._restart_times[name]:
                del self._restart_times[name]
                node.start()

    def start_new_nodes(self) -> None:
        """Start the bundles that are new since the last call. An invalid one is reported once, and tried again."""
        for name in list_daemon_names(self._cluster.directory):
            if name in self._cluster.nodes:
                continue
            try:
                self._cluster.start([name])
            except (PadsumError, OSError) as error:
                if self._start_errors.get(name) != str(error):
                    self._start_errors[name] = str(error)
                    self._report(f"{name} cannot start: {error}")
            else:
                self._report(f"Started {name}.")

    def _read_config(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError):
            return (self._cluster.directory / name / CONFIG_FILE_NAME).read_bytes()
        return None
