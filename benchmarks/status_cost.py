"""Times the leader's work for a status and a dashboard snapshot, with a real leader and scripted hospitals."""

import argparse
import tempfile
import time
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from padsum.clock import get_monotonic_time
from padsum.config.federation import parse_federation
from padsum.config.nodes import load_coordinator_config
from padsum.coordinator.monitoring.builder import StatusBuilder
from padsum.dashboard.link_grid import build_link_grid
from padsum.dashboard.metrics import render_metrics
from padsum.dashboard.snapshot import build_snapshot
from padsum.launcher.cluster import LocalCluster
from padsum.learning.job import JobSpec
from padsum.learning.model import create_model
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import JobState, LogState
from padsum.protocol.messages import BudgetReport, Hello, SiteStatus, Status, StockReport, Subscribe
from padsum.replication.messages import ReplicaStatus, ReplicationStatus

REPEAT_COUNT = 5


def time_operation(description, operation):
    durations_ms = []
    for _ in range(REPEAT_COUNT):
        started_at = time.thread_time()
        result = operation()
        durations_ms.append(1000 * (time.thread_time() - started_at))
    print(f"{description}: {min(durations_ms):.1f} to {max(durations_ms):.1f} ms of CPU time")
    return result


def create_leader(config, hospital_count, hub_count):
    model, now, generator = create_model(JobSpec()), get_monotonic_time() + 3600, np.random.default_rng(0)
    state = LogState(signed_roster=config.signed_roster, jobs={model.job_id: JobState("running")})
    leader = Leader(1, state, {model.job_id: ModelHistory(model)}, {}, config.policy, config.rounds, now)
    leader.is_scheduling_paused = True
    for hospital_id in range(hospital_count):
        leader.handle_hello(hospital_id, Hello(1, bytes(16), True, 1, (Subscribe(model.job_id, 1, model.digest),)), now)
        leader.poll(now)
        status = SiteStatus(budget=BudgetReport(generator.uniform(1, 9)))
        rates = generator.uniform(5e3, 15e3, (hospital_count - 1 - hospital_id) * (hospital_id < hub_count))
        report = StockReport((), 1, *(values.astype("<f4").tobytes() for values in (100 * rates, rates)))
        for message in (status, Status(model.job_id, 0, model.task.task_id, True), report):
            leader.handle_message(hospital_id, message, now)
    job = leader.jobs[model.job_id]
    time_operation(
        "plan a round, for comparison",
        lambda: job.planner.plan_round(1, model, job.get_live_ids(now), 25.0, now),
    )
    return leader


# A large roster's status would otherwise come from the cache.
@mock.patch("padsum.coordinator.monitoring.builder.REUSE_FACTOR", 0)
def run_benchmark(directory, hospital_count, hub_count):
    table = {"hospital_count": hospital_count, "key": {"hub_count": hub_count}, "rounds": {"interval_s": 0}}
    with LocalCluster(directory) as cluster:
        cluster.provision_federation(parse_federation(table, "benchmark"))
    config = load_coordinator_config(directory / "coordinator-0")
    leader = create_leader(config, hospital_count, hub_count)
    replicas = (ReplicaStatus(coordinator_id=0, state="leader"),)
    replication = ReplicationStatus(
        coordinator_id=0, leader_id=0, generation=1, term=1, commit_index=0, waiting_for=None, replicas=replicas
    )
    builder = StatusBuilder(config, mock.Mock(state=leader.state, get_status=lambda: replication))
    term = mock.Mock(leader=leader, key_relay=mock.Mock(get_problems=list))

    def build_uncached_status():
        builder.links = None
        return builder.build_status(term, include_links=False)

    status = time_operation("status, with a new link analysis", build_uncached_status)
    assert status.health.level == "healthy" and len(builder.links.network.hospital_ids) == hospital_count
    time_operation("status", lambda: builder.build_status(term, include_links=False))
    grid = time_operation(
        "link grid", lambda: build_link_grid(builder.links.network, 1, list(range(hospital_count)), ())
    )
    content = time_operation("encode the snapshot", lambda: msgspec.json.encode(build_snapshot(status, grid)))
    time_operation("metrics", lambda: render_metrics(status))
    print(f"snapshot: {len(content)} bytes")
    return content


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=1000)
    parser.add_argument("--hubs", type=int, default=64)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        run_benchmark(Path(directory_name) / "federation", arguments.hospitals, arguments.hubs)
