"""A benchmark from its scenario to its report, on one machine or on several."""

import re
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import uvloop

from padsum.audit.checker import verify_history
from padsum.bench.harness import Harness
from padsum.bench.layout import RunLayout
from padsum.bench.provision import provision_local_run
from padsum.bench.report import Report, build_report
from padsum.bench.scenario import Scenario
from padsum.errors import ConfigError
from padsum.launcher.cluster import list_daemon_names
from padsum.launcher.daemon import raise_open_file_limit
from padsum.replication.etcd.installation import find_etcd
from padsum.storage import create_directory, lock_directory

ShowProgress = Callable[[str], None]


def run_benchmark(scenario: Scenario, directory: Path, show_progress: ShowProgress = lambda _: None) -> Report:
    """Run `scenario` on this machine, check its history, and write and return the report."""
    find_etcd(None)
    raise_open_file_limit()
    layout = RunLayout(directory.absolute())
    harness = Harness(layout, show_progress)
    with harness.cluster:
        federation = provision_local_run(scenario, layout, harness.cluster.port_allocator)
        node_names = list_daemon_names(layout.cluster_directory)
        show_progress(f"Starting {len(node_names)} nodes. Watch them with: padsum status {directory}")

        async def run_nodes() -> None:
            await harness.add_proxies(federation)
            await harness.run(node_names)

        uvloop.run(run_nodes())
    show_progress("Checking the history.")
    return write_report(layout)


def run_machine(
    layout: RunLayout, selectors: Sequence[str], start_time: float, data_root: Path | None, show_progress: ShowProgress
) -> None:
    """Run some nodes of a prepared run. With `data_root`, their data directories lie there, apart from the history."""
    layout.read_scenario()
    node_names = select_nodes(list_daemon_names(layout.cluster_directory), selectors)
    if any(name.startswith("coordinator-") for name in node_names):
        find_etcd(None)
    raise_open_file_limit()
    if data_root is not None:
        for name in node_names:
            _link_directory(layout.get_data_directory(name), data_root.absolute() / name)
    harness = Harness(layout, show_progress)
    with lock_directory(layout.history_directory / node_names[0]), harness.cluster:
        uvloop.run(harness.run(node_names, start_time))


def _link_directory(link: Path, target: Path) -> None:
    create_directory(target)
    if not link.is_symlink() and not link.exists():
        link.symlink_to(target)
    if link.resolve() != target.resolve():
        raise ConfigError(f"the node already keeps its data in {link.resolve()}, not in {target}")


def select_nodes(node_names: Sequence[str], selectors: Sequence[str]) -> list[str]:
    """Return the names that match a selector: "hospital-7", the range "hospital-0..19", or the role "hospital"."""
    selected_names: set[str] = set()
    for selector in selectors:
        if match := re.fullmatch(r"(.+)-(\d{1,5})\.\.(\d{1,5})", selector):
            names = [f"{match[1]}-{node_id}" for node_id in range(int(match[2]), int(match[3]) + 1)]
        else:
            names = [name for name in node_names if selector in (name, name.rpartition("-")[0])]
        if not names or not set(names) <= set(node_names):
            raise ConfigError(
                f"{selector!r} is not a node, a range or a role of this run; "
                "examples: coordinator-0, hospital-0..9, key-server"
            )
        selected_names.update(names)
    return [name for name in node_names if name in selected_names]


def write_report(layout: RunLayout) -> Report:
    # A power loss can leave copies for `restore_old_disk`, which the check would take for further replicas.
    for directory in layout.control_directory.glob(layout.get_snapshot_directory("*").name):
        shutil.rmtree(directory)
    report = build_report(layout, verify_history(layout.directory))
    layout.report_path.write_bytes(msgspec.json.format(msgspec.json.encode(report), indent=2) + b"\n")
    return report


def remove_history(layout: RunLayout) -> None:
    """Delete the large parts of a checked run. The report, the samples and the logs stay."""
    shutil.rmtree(layout.history_directory)
    for name in list_daemon_names(layout.cluster_directory):
        shutil.rmtree(layout.get_data_directory(name), ignore_errors=True)
