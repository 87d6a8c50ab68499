"""The data path on real processes: planned restarts, crashes, and a hospital's disk."""

import asyncio
import os
import threading
import traceback

import pytest

from padsum.config.nodes import load_hospital_config
from padsum.hospital.daemon import run_hospital
from tests.support.cluster import run_padsum, start_cluster
from tests.support.waiting import WAIT_TIMEOUT_S

SERVER_NAMES = ("aggregator-0", "coordinator-0", "coordinator-1", "coordinator-2")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {"hospital_count": 14, "aggregator_count": 1, "rounds": {"aggregator_count": 3}}
    with start_cluster(tmp_path_factory.mktemp("data-path"), overrides) as cluster:
        yield cluster


def wait_until_spread(cluster):
    return cluster.wait_for_status(
        lambda status: (
            status.saved_round_count
            and all(item.is_connected for item in status.aggregators)
            and sum(item.session_count > 0 for item in status.aggregators) == 3
        ),
        "three aggregators have sessions",
    )


def count_abandoned_rounds(cluster):
    return sum(cluster.nodes[name].log_path.read_text().count("round abandoned") for name in SERVER_NAMES)


def test_rolling_restart_abandons_no_round(cluster):
    wait_until_spread(cluster)
    cluster.wait_for_rounds(2)
    abandoned_count = count_abandoned_rounds(cluster)
    for name in SERVER_NAMES:
        cluster.nodes[name].stop(WAIT_TIMEOUT_S)
        assert cluster.nodes[name].exit_code == 0
        cluster.wait_for_rounds()
        cluster.start([name])
        # A slow machine may never keep the interval.
        cluster.wait_for_status(
            lambda status: all(item.cause == "job_late" for item in status.health.problems), f"{name} is back"
        )
    cluster.wait_for_rounds(2)
    assert count_abandoned_rounds(cluster) == abandoned_count


def test_hospitals_of_a_paused_aggregator_go_on_through_others(cluster):
    wait_until_spread(cluster)
    cluster.nodes["aggregator-0"].pause()
    cluster.wait_for_status(lambda status: sum(item.session_count for item in status.aggregators[:3]) == 14, "all move")
    cluster.wait_for_rounds(2)
    cluster.nodes["aggregator-0"].resume()
    wait_until_spread(cluster)


def test_hospital_never_fsyncs_on_its_event_loop_during_rounds(cluster, monkeypatch):
    config, is_stopping, stacks = load_hospital_config(cluster.directory / "hospital-1"), threading.Event(), []

    def record_call(descriptor):
        stacks.append(traceback.format_stack() if threading.current_thread() is thread else None)

    async def serve():
        daemon = asyncio.create_task(run_hospital(config))
        await asyncio.to_thread(is_stopping.wait)
        daemon.cancel()
        await asyncio.wait([daemon])

    cluster.nodes[config.name].kill()
    thread = threading.Thread(target=asyncio.run, args=(serve(),))
    thread.start()
    try:
        cluster.wait_for_inclusion(1)
        with monkeypatch.context() as patch:
            for name in ("fsync", "fdatasync"):
                patch.setattr(os, name, record_call)
            for _ in range(2):
                cluster.wait_for_inclusion(1)
    finally:
        is_stopping.set()
        thread.join()
        cluster.start([config.name])
    assert stacks
    assert not any(stacks)


def test_history_is_valid(cluster):
    run_padsum("job", "pause", cluster.directory)
    run_padsum("verify", cluster.directory)
