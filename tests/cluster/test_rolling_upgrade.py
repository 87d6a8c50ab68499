"""Two builds in one federation. The next one writes advisory values at once, and a new field after the commit."""

import asyncio
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

import padsum
from padsum.compatibility import CLUSTER_VERSION
from padsum.config.federation import parse_federation
from padsum.launcher.cluster import list_daemon_names
from padsum.operations.backup_files import BackupLog
from padsum.protocol.log import RoundClosed
from tests.support.cluster import RunningCluster, build_federation_table, run_padsum
from tests.support.refusals import read_unexpected_refusals

NEXT_VERSION = CLUSTER_VERSION + 1
ADVISORY = {"build": "next", "load": 0.5}
WRITTEN_BY_DEFAULT = f"    advisory: dict = msgspec.field(default_factory=lambda: {ADVISORY})\n"
# By file, a line and what the next build has instead.
CHANGES = {
    "compatibility.py": [(f"\nCLUSTER_VERSION = {CLUSTER_VERSION}\n", f"\nCLUSTER_VERSION = {NEXT_VERSION}\n")],
    "protocol/round_messages.py": [("tag=True):\n    pass\n", f"tag=True, kw_only=True):\n{WRITTEN_BY_DEFAULT}")],
    "coordinator/requests.py": [("tag=True):\n    pass\n", f"tag=True, kw_only=True):\n{WRITTEN_BY_DEFAULT}")],
    "protocol/assignments.py": [("    plan = RoundPlan(\n", f"    plan = RoundPlan(\n        advisory={ADVISORY},\n")],
    "protocol/log.py": [
        (
            "    is_last: bool = False\n",
            "    is_last: bool = False\n    gated_count: int | msgspec.UnsetType = msgspec.UNSET\n",
        ),
        (
            "    entry = Entry(\n",
            f"    if isinstance(body, RoundSaved) and state.signed_roster.roster.cluster_version >= {NEXT_VERSION}:\n"
            "        body = replace(body, gated_count=1)\n    entry = Entry(\n",
        ),
        ("    return replace(entry, signature=signer", f"    entry = replace(entry, advisory={ADVISORY})\n@"),
    ],
}
# It runs the next build if the file in its first argument exists.
LAUNCHER = """
import os, sys
marker_path, source_directory = sys.argv.pop(1), sys.argv.pop(1)
sys.path[:0] = [source_directory] * os.path.exists(marker_path)
from padsum.cli.main import main
main()
"""


def create_next_build(directory):
    shutil.copytree(Path(padsum.__file__).parent, directory / "padsum")
    for name, changes in CHANGES.items():
        text = (path := directory / "padsum" / name).read_text()
        for line, replacement in changes:
            assert text.count(line) == 1, f"{name} no longer has one {line!r}"
            text = text.replace(line, replacement.replace("@", line))
        path.write_text(text)


@pytest.mark.filterwarnings("ignore:cannot read roster")
def test_nodes_upgrade_one_by_one_in_mid_job_and_then_commit_the_cluster_version(tmp_path):
    def build_command(role, bundle_directory):
        marker_path = tmp_path / f"{bundle_directory.name}.upgraded"
        return [
            sys.executable,
            "-P",
            "-c",
            LAUNCHER,
            *map(str, (marker_path, source_directory, role, bundle_directory)),
        ]

    def run_next_build(*arguments, expected_exit_code=0):
        command = [sys.executable, "-P", "-c", LAUNCHER, *map(str, (tmp_path, source_directory, *arguments))]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
        return result.stdout + result.stderr

    def upgrade_node(name):
        cluster.nodes[name].stop()
        (tmp_path / f"{name}.upgraded").touch()
        cluster.start([name])
        if name.startswith("hospital-"):
            return cluster.wait_for_inclusion(int(name.removeprefix("hospital-")), excludes_active_rounds=True)
        cluster.wait_for_status(
            lambda status: all(item.state in ("leader", "follower") for item in status.replication.replicas), "all vote"
        )
        return cluster.wait_for_rounds(2)

    create_next_build(source_directory := tmp_path / "next")
    table = build_federation_table(tmp_path, {"hospital_count": 13, "aggregator_count": 1})
    with RunningCluster(tmp_path / "federation", build_command=build_command) as cluster:
        cluster.provision_federation(parse_federation(table, "test federation"))
        cluster.start()
        for hospital_id in range(13):
            before = cluster.wait_for_inclusion(hospital_id)
        shutil.copytree(cluster.directory / "operator-admin", (office := tmp_path / "office") / "operator-admin")
        (cluster.directory / "authority").rename(office / "authority")
        commit = "cluster-version", office, "--commit"
        assert "coordinator-0" in run_next_build(*commit, "--leave-behind", expected_exit_code=1).splitlines()[-1]

        # Each build leads, and follows, among nodes of both.
        names = ["hospital-0", "hospital-1", "coordinator-0"]
        for name in names:
            upgrade_node(name)
        for leader_id in (0, 1):
            run_padsum("handover", cluster.directory, "--to", leader_id)
            cluster.wait_for_inclusion(0)
            cluster.wait_for_inclusion(12)
        for name in list_daemon_names(cluster.directory):
            if name not in (*names, "hospital-12"):
                upgrade_node(name)
        after = cluster.wait_for_inclusion(12)

        run_padsum("backup", cluster.directory, tmp_path / "backup")
        backup = BackupLog(tmp_path / "backup")
        entries = asyncio.run(backup.read_entries(1, backup.state.index))
        plans = [entry.body.plan for entry in entries if isinstance(entry.body, RoundClosed)]
        for items in (entries, plans):
            assert items[0].advisory is msgspec.UNSET and items[-1].advisory == ADVISORY
        assert after.abandoned_round_count == before.abandoned_round_count
        assert not read_unexpected_refusals(cluster.directory)

        assert "hospital-12 have not reported" in run_next_build(*commit, expected_exit_code=1)
        assert f"The cluster has version {NEXT_VERSION}.\n" in run_next_build(*commit, "--leave-behind")

        cluster.wait_for_rounds(2)
        status = cluster.wait_for_status(lambda status: status.hospitals[12].state == "outdated", "it is outdated")
        assert "needs a later padsum" in status.hospitals[12].problem
        result = run_padsum("backup", cluster.directory, backup.directory, expected_exit_code=1)
        assert "needs a later padsum" in result.stderr
        upgrade_node("hospital-12")
        run_next_build("backup", cluster.directory, backup.directory)
        assert any(b"gated_count" in path.read_bytes() for path in backup.directory.glob("log/*"))
        run_next_build("verify", cluster.directory)
