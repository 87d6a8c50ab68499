"""Faults that need each replica in a process of its own."""

import os
import shutil
import signal
import sys

import msgspec
import psutil
import pytest

from padsum.config.federation import Federation
from padsum.launcher.cluster import LocalCluster
from padsum.protocol.log import Entry
from tests.support.cluster import is_process_alive
from tests.support.waiting import wait_until


def read_saved_entries(cluster):
    lines = [line for path in cluster.directory.glob("*/saved.hex") for line in path.read_bytes().split(b"\n")[:-1]]
    entries = [msgspec.msgpack.decode(bytes.fromhex(line.decode()), type=tuple[float, Entry])[1] for line in lines]
    return sorted(entries, key=lambda entry: entry.index)


def wait_for_entry(cluster, is_expected):
    return wait_until(lambda: next(filter(is_expected, read_saved_entries(cluster)), None), "a round was saved")


@pytest.fixture
def processes(tmp_path, pytestconfig):
    def build_command(_, bundle_directory):
        script = f"import runpy, sys; sys.path.insert(0, {str(pytestconfig.rootpath)!r}); "
        script += "runpy.run_module('tests.support.replica_process', run_name='__main__')"
        return [sys.executable, "-c", script, str(bundle_directory), "2000", "0.1"]

    with LocalCluster(tmp_path / "federation", build_command=build_command) as cluster:
        cluster.provision_federation(Federation(hospital_count=11))
        cluster.start([f"coordinator-{key}" for key in range(3)])
        yield cluster
    shutil.rmtree(cluster.directory)


def test_hung_leader_is_replaced_and_its_etcd_member_dies_with_it(processes):
    first = wait_for_entry(processes, lambda entry: entry.body.round_id >= 5)
    leader = psutil.Process(processes.nodes[f"coordinator-{first.coordinator_id}"].pid)

    os.kill(leader.pid, signal.SIGSTOP)
    second = wait_for_entry(processes, lambda entry: entry.term > first.term)
    os.kill(leader.pid, signal.SIGCONT)

    wait_for_entry(processes, lambda entry: entry.body.round_id >= second.body.round_id + 10)
    entries = read_saved_entries(processes)
    for values in ([entry.index for entry in entries], [entry.body.round_id for entry in entries]):
        assert values == sorted(set(values))
    assert [entry.term for entry in entries] == sorted(entry.term for entry in entries)
    (etcd,) = wait_until(leader.children, "etcd was running")
    leader.kill()
    wait_until(lambda: not is_process_alive(etcd), "etcd had ended")
