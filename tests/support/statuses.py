"""Statuses and link tables without a cluster."""

from datetime import UTC, datetime, timedelta

import numpy as np
from msgspec.structs import replace

from padsum.coordinator.monitoring.findings import JobFindings, LeaderFindings
from padsum.coordinator.monitoring.hospitals import describe_hospitals
from padsum.coordinator.monitoring.jobs import build_report, choose_default_job
from padsum.coordinator.monitoring.links import LinkSummary
from padsum.coordinator.monitoring.verdict import judge_federation
from padsum.coordinator.status import FederationStatus, HospitalStatus, Verdict
from padsum.masking.policy import Policy
from padsum.protocol.log import LogState
from padsum.replication.messages import ReplicaStatus, ReplicationStatus
from padsum.scheduling.network import Network

HOSPITAL_COUNT = 20


def create_status(states=(), etcd_versions=("3.5.30",) * 3, **changes):
    """Return a leader's status between two paced rounds. The first hospitals have `states`, and the rest are ready."""
    states = [*states, *["ready"] * (HOSPITAL_COUNT - len(states))]
    replicas = tuple(
        ReplicaStatus(coordinator_id=index, state="follower" if index else "leader", etcd_version=version)
        for index, version in enumerate(etcd_versions)
    )
    status = FederationStatus(
        federation_name="test",
        health=Verdict("healthy"),
        is_leader=True,
        replication=ReplicationStatus(
            coordinator_id=0, leader_id=0, generation=1, term=1, commit_index=9, waiting_for=None, replicas=replicas
        ),
        policy=Policy(2, 12),
        scheme="striped",
        roster_version=1,
        version_round_id=1,
        saved_round_count=1,
        abandoned_round_count=0,
        closed_round_count=1,
        update_count=HOSPITAL_COUNT,
        used_key_bytes=1,
        drawn_key_bytes=1,
        job_status="running",
        waiting_cause="pacing",
        waiting_for="the next round is due in 94 s",
        certificate_expires_at=datetime.now(UTC) + timedelta(days=365),
        hospitals=tuple(HospitalStatus(index, f"hospital-{index}", state, 1, "") for index, state in enumerate(states)),
    )
    status = replace(status, **changes)
    return replace(status, jobs=status.jobs or (build_report(status, LogState(), None, 0.0),))


def add_verdict(status, key_source_problems=(), links=None, **job_findings):
    """Judge a status with one job."""
    findings = LeaderFindings(key_source_problems, links or LinkSummary(), [JobFindings(status, **job_findings)])
    verdict, waits = judge_federation(status, findings)
    return replace(status, health=verdict, **waits.get(status.job_id, {}))


def describe_roster(leader, now):
    return describe_hospitals(leader, choose_default_job(leader.state), leader.sessions.member_ids, now)


def create_network(hospital_ids, hub_count, dead_cells=()):
    """Each link holds 500 bytes and reports no rate, except for `dead_cells`, which are pairs of hub indexes."""
    is_reported = ~np.eye(len(hospital_ids), hub_count, dtype=bool)
    stock_bytes = 500.0 * is_reported
    for cell in dead_cells:
        stock_bytes[cell] = stock_bytes[cell[::-1]] = 0
    is_ready = np.ones(len(hospital_ids), bool)
    return Network(np.array(hospital_ids, int), is_ready, stock_bytes, 0 * stock_bytes, stock_bytes, is_reported)
