import subprocess
import sys

import pytest

from padsum.config.federation import parse_federation
from padsum.operations import swap
from padsum.operations.doctor import check_bundle
from padsum.operations.provision import provision_federation

SWAPS_HEADER = "Filename Type Size Used Priority\n"
SWAPS = SWAPS_HEADER + "/swapfile file 1048572 0 -2\n"
REMOTE_SERVERS = {
    "coordinator": [{"address": f"coordinator-{index}.invalid:7000"} for index in range(3)],
    "key_server": [{"address": "keys.invalid:7000", "listen_address": "127.0.0.1:7000"}],
}
# An unprivileged process has the usual RLIMIT_MEMLOCK and no capability.
NODE_SCRIPT = """
import contextlib, ctypes, pathlib, re, resource, sys
from padsum.config.nodes import NodeConfig, load_node_config
from padsum.launcher.daemon import run_node
from padsum.operations import swap
bundle_directory, swap.SWAPS_PATH = map(pathlib.Path, sys.argv[1:3])
swap.CGROUP_DIRECTORY = bundle_directory
if sys.argv[3] == "False":
    with contextlib.suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_MEMLOCK, (8 << 20, 8 << 20))
    assert not ctypes.CDLL(None).capset((ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)())
async def serve():
    print("locked" if re.search(r"VmLck:\\s+[1-9]", pathlib.Path("/proc/self/status").read_text()) else "unlocked")
run_node(load_node_config(bundle_directory, NodeConfig), serve)
"""


def create_bundle(directory, name, servers):
    provision_federation(parse_federation({"hospital_count": 12} | servers, "test"), directory / "federation")
    return directory / "federation" / name


def run_node(bundle_directory, swaps=SWAPS, is_privileged=False):
    (swaps_path := bundle_directory.parent / "swaps").write_text(swaps)
    command = [sys.executable, "-c", NODE_SCRIPT, bundle_directory, swaps_path, str(is_privileged)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


@pytest.mark.parametrize("name", ["hospital-0", "key-server-0"])
def test_node_with_pads_refuses_swap_until_it_is_declared_encrypted(tmp_path, name):
    bundle_directory = create_bundle(tmp_path, name, REMOTE_SERVERS)
    result = run_node(bundle_directory)
    assert not result.stdout and "ConfigError: pads could reach this machine's swap" in result.stderr
    path = bundle_directory / "node.toml"
    path.write_text(path.read_text().replace("swap_is_encrypted = false", "swap_is_encrypted = true"))
    result = run_node(bundle_directory)
    assert result.stdout == "unlocked\n" and "reach swap" not in result.stderr


@pytest.mark.parametrize(("name", "swaps"), [("coordinator-0", SWAPS), ("key-server-0", SWAPS_HEADER)])
def test_node_without_pads_or_without_swap_needs_no_lock(tmp_path, name, swaps):
    assert run_node(create_bundle(tmp_path, name, REMOTE_SERVERS), swaps).stdout == "unlocked\n"


def test_rehearsal_runs_for_an_unprivileged_user_with_swap(tmp_path):
    result = run_node(create_bundle(tmp_path, "hospital-0", {}))
    assert result.stdout == "unlocked\n" and "pads may reach swap" in result.stderr


def test_node_with_swap_runs_only_with_locked_memory(tmp_path):
    """The lock needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK, so the outcome depends on who runs the test."""
    result = run_node(create_bundle(tmp_path, "key-server-0", REMOTE_SERVERS), is_privileged=True)
    assert result.stdout == ("" if "pads could reach" in result.stderr else "locked\n")


@pytest.mark.parametrize(
    ("limited_name", "expected_severities"), [("a/b", []), ("a", []), ("other", ["warning"]), ("a/b/c", ["warning"])]
)
def test_doctor_warns_unless_a_cgroup_forbids_swap(tmp_path, monkeypatch, limited_name, expected_severities):
    for name, text in (("SWAPS_PATH", SWAPS), ("OWN_CGROUP_PATH", "0::/a/b\n")):
        (tmp_path / name).write_text(text)
        monkeypatch.setattr(swap, name, tmp_path / name)
    monkeypatch.setattr(swap, "CGROUP_DIRECTORY", tmp_path)
    (tmp_path / limited_name).mkdir(parents=True)
    (tmp_path / limited_name / "memory.swap.max").write_text("0\n")
    findings = check_bundle(create_bundle(tmp_path, "hospital-0", REMOTE_SERVERS), is_offline=True)
    assert [finding.severity for finding in findings if finding.check == "swap"] == expected_severities
