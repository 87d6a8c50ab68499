"""Runs the fault injector against sleeping processes."""

import asyncio
import contextlib
from unittest.mock import Mock

import psutil
import pytest

from padsum.bench import faults as faults_module
from padsum.bench.control import read_control
from padsum.bench.faults import FaultInjector
from padsum.bench.layout import parse_role
from padsum.bench.nodes import Node
from padsum.bench.proxy import Network
from padsum.bench.resources import ResourceMeter
from padsum.bench.scenario import Fault, FederationSection, Scenario
from padsum.clock import get_monotonic_time
from padsum.launcher.process import ProcessManager
from tests.support.waiting import wait_until_async

NAMES = ["hospital-0", "hospital-1", "hospital-2", "coordinator-0", "coordinator-1", "coordinator-2", "key-server-0"]


@pytest.fixture
def nodes(tmp_path):
    with ProcessManager() as manager:
        nodes = {}
        for name in NAMES:
            process = manager.create_process(name, ["sleep", "600"], tmp_path / f"{name}.log")
            process.start()
            (tmp_path / name).mkdir()
            nodes[name] = Node(parse_role(name), process, tmp_path / name, tmp_path / f"{name}.json", ResourceMeter())
        yield nodes


@contextlib.asynccontextmanager
async def inject_faults(nodes, tmp_path, *faults, elapsed_s=0.0):
    async def find_leader():
        return "coordinator-1"

    scenario = Scenario(federation=FederationSection(hospitals=3), faults=faults)
    records = []
    injector = FaultInjector(
        scenario, nodes, Network(lambda _: {}, can_cut=False), tmp_path / "copies", find_leader, records.append
    )
    task = asyncio.create_task(injector.run(get_monotonic_time() - elapsed_s))
    yield records
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def is_stopped(node):
    return psutil.Process(node.process.pid).status() == psutil.STATUS_STOPPED


async def test_node_that_is_down_is_not_drawn_again(nodes, tmp_path, monkeypatch):
    # Each draw of targets creates one generator.
    create_generator = Mock(wraps=faults_module.create_generator)
    monkeypatch.setattr(faults_module, "create_generator", create_generator)
    async with inject_faults(nodes, tmp_path, Fault(at_s=0, repeat_every_s=0.1, action="kill")) as records:
        await wait_until_async(lambda: create_generator.call_count >= 5)
        assert sorted(record.targets for record in records) == [("hospital-0",), ("hospital-1",), ("hospital-2",)]
        assert [name for name, node in nodes.items() if not node.process.is_running] == NAMES[:3]


async def test_leader_and_followers_follow_the_clusters_status(nodes, tmp_path):
    faults = Fault(at_s=0, action="pause", target="leader"), Fault(at_s=0, action="kill", target="follower", count=2)
    async with inject_faults(nodes, tmp_path, *faults):
        await wait_until_async(lambda: is_stopped(nodes["coordinator-1"]))
        await wait_until_async(
            lambda: not any(nodes[name].process.is_running for name in ("coordinator-0", "coordinator-2"))
        )


async def test_machine_that_learns_the_leader_late_does_not_hit_its_successor(nodes, tmp_path):
    started_at = get_monotonic_time()
    late_lookup = asyncio.Future()
    pending_lookups = [late_lookup]

    async def find_leader():
        return await pending_lookups.pop() if pending_lookups else "coordinator-1"

    faults = Fault(at_s=0.1, action="kill", target="leader"), Fault(at_s=3, action="pause", target="leader")
    scenario, records = Scenario(federation=FederationSection(hospitals=3), faults=faults), []
    network = Network(lambda _: {}, can_cut=False)
    injector = FaultInjector(
        scenario, nodes, network, tmp_path / "copies", find_leader, records.append, has_other_machines=True
    )
    task = asyncio.create_task(injector.run(started_at))
    await wait_until_async(lambda: is_stopped(nodes["coordinator-1"]))
    assert late_lookup.cancelled()
    assert [(record.action, record.targets) for record in records] == [("pause", ("coordinator-1",))]
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)


async def test_overlapping_faults_hold_until_the_last_is_undone(nodes, tmp_path):
    node = nodes["hospital-0"]
    first_pid = node.process.pid
    faults = Fault(at_s=0, action="pause", indexes=(0,)), Fault(at_s=0, duration_s=0.1, action="kill", indexes=(0,))
    async with inject_faults(nodes, tmp_path, *faults):
        await wait_until_async(lambda: node.process.pid not in (first_pid, None) and is_stopped(node))


async def test_restart_finds_an_old_or_empty_disk(nodes, tmp_path, monkeypatch):
    copied_names, copy_data_directory = [], faults_module._copy_data_directory

    async def copy_and_record(node, output_directory):
        await copy_data_directory(node, output_directory)
        copied_names.append(node.name)

    monkeypatch.setattr(faults_module, "_copy_data_directory", copy_and_record)
    first_pids = {name: nodes[name].process.pid for name in NAMES[:2]}
    for name in first_pids:
        (tmp_path / name / "version").write_text("old")
    faults = (
        Fault(at_s=6, age_s=6, duration_s=0, action="restore_old_disk", indexes=(0,)),
        Fault(at_s=0, duration_s=0, action="wipe_disk", indexes=(1,)),
    )
    async with inject_faults(nodes, tmp_path, *faults):
        await wait_until_async(lambda: "hospital-0" in copied_names and not nodes["hospital-0"].is_down)
        (tmp_path / "hospital-0/version").write_text("new")
        (tmp_path / "hospital-0/later").write_text("new")
        await wait_until_async(
            lambda: all(nodes[name].process.pid not in (pid, None) for name, pid in first_pids.items())
        )
    assert {path.name: path.read_text() for path in (tmp_path / "hospital-0").iterdir()} == {"version": "old"}
    assert list((tmp_path / "hospital-1").iterdir()) == []


async def test_link_faults_add_up_and_are_undone_separately(nodes, tmp_path):
    control_path = tmp_path / "key-server-0.json"
    faults = (
        Fault(at_s=0, action="link_rate", target="hospital", indexes=(2,), factor=0.5),
        Fault(at_s=0, duration_s=0.05, action="link_rate", target="link", count=3, factor=0.0),
        Fault(at_s=0, action="corrupt_key", target="link", indexes=((1, 0),)),
    )
    async with inject_faults(nodes, tmp_path, *faults) as records:
        await wait_until_async(lambda: len(records) == 3)
        await wait_until_async(lambda: read_control(control_path).link_factors == (((0, 2), 0.5), ((1, 2), 0.5)))
        assert read_control(control_path).corrupt_links == ((0, 1),)


async def test_restarted_harness_applies_only_the_faults_in_force(nodes, tmp_path):
    faults = (
        Fault(at_s=10, duration_s=5, action="kill", indexes=(0,)),
        Fault(at_s=10, duration_s=100, action="wipe_disk", indexes=(1,)),
        Fault(at_s=10, action="slow_training", indexes=(2,), training_s=9),
    )
    async with inject_faults(nodes, tmp_path, *faults, elapsed_s=50) as records:
        await wait_until_async(lambda: records)
        assert [record.action for record in records] == ["slow_training"]
        assert read_control(tmp_path / "hospital-2.json").training_s == 9
