"""The state of the federation, as one coordinator sees it."""

from datetime import datetime

import msgspec

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.replica import RoundReplica
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.accounting import compute_spent_epsilon
from padsum.learning.progress import JobProgress
from padsum.masking.policy import Policy
from padsum.protocol.leader.machine import Leader
from padsum.protocol.roster import Member
from padsum.replication.messages import ReplicationStatus
from padsum.scheduling.decisions import LinkStatus
from padsum.transport.pem import read_certificate


class HospitalStatus(msgspec.Struct, frozen=True):
    """`state` is ready, training, idle, silent, left out or disconnected."""

    hospital_id: int
    name: str
    state: str
    last_included_round_id: int | None
    problem: str


class LinkProblem(msgspec.Struct, frozen=True):
    link: tuple[int, int]
    reason: str
    retry_in_s: float


class FederationStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Only a reply with `is_leader` has the fields from `job` on."""

    federation_name: str
    is_leader: bool
    replication: ReplicationStatus
    policy: Policy
    scheme: str
    roster_version: int
    version_round_id: int
    saved_round_count: int
    abandoned_round_count: int
    closed_round_count: int
    update_count: int
    used_key_bytes: int
    drawn_key_bytes: int
    job_status: str | None
    waiting_cause: str
    waiting_for: str
    certificate_expires_at: datetime
    job: JobProgress | None = None
    # The job's record-level epsilon so far, or None without privacy.
    epsilon: float | None = None
    is_job_finished: bool = False
    expired_key_bytes: int = 0
    hospitals: tuple[HospitalStatus, ...] = ()
    link_problems: tuple[LinkProblem, ...] = ()
    links: tuple[LinkStatus, ...] = ()


def build_status(
    config: CoordinatorConfig, replica: RoundReplica, leader: Leader | None, include_links: bool
) -> FederationStatus:
    state, replication = replica.state, replica.get_status()
    roster = (state.signed_roster or config.signed_roster).roster
    cause, reason = _describe_wait(replication, leader)
    status = FederationStatus(
        federation_name=roster.federation_name,
        is_leader=leader is not None,
        replication=replication,
        policy=config.policy,
        scheme=config.rounds.scheme,
        roster_version=roster.version,
        version_round_id=state.version.round_id,
        saved_round_count=state.saved_round_count,
        abandoned_round_count=state.abandoned_round_count,
        closed_round_count=state.job_closed_round_count,
        update_count=state.update_count,
        used_key_bytes=state.used_key_bytes,
        drawn_key_bytes=state.drawn_key_bytes,
        job_status=state.job_status,
        waiting_cause=cause,
        waiting_for=reason,
        certificate_expires_at=read_certificate(config.credentials.certificate_path).not_valid_after_utc,
    )
    if leader is None:
        return status
    now = get_monotonic_time()
    model = leader.history.model if leader.history is not None else None
    progress = model.progress if isinstance(model, GlobalModel) else None
    live_ids = leader.get_live_ids(now)
    status = msgspec.structs.replace(
        status,
        job=progress,
        is_job_finished=model is not None and model.is_finished,
        expired_key_bytes=leader.sessions.expired_key_bytes,
        hospitals=tuple(
            _describe_hospital(member, leader, member.member_id in live_ids, now) for member in roster.hospitals
        ),
        link_problems=tuple(
            LinkProblem(link, penalty.reason, max(penalty.ends_at - now, 0.0))
            for link, penalty in sorted(leader.health.link_penalties.items())
            if penalty.reason
        ),
        links=tuple(leader.scheduler.get_link_table(now)) if include_links else (),
    )
    if progress is None or not progress.job.privacy.enabled:
        return status
    epsilon = compute_spent_epsilon(progress, state.job_closed_round_count)
    return msgspec.structs.replace(status, epsilon=epsilon)


def _describe_wait(replication: ReplicationStatus, leader: Leader | None) -> tuple[str, str]:
    if replication.waiting_for:
        return "replication", replication.waiting_for
    if leader is None:
        return "leader", "this coordinator does not lead, and the leader has not answered"
    if leader.storage_problem:
        return "replication", leader.storage_problem
    if leader.round is not None:
        phase = "collecting uploads" if leader.round.closed_phase is None else "unmasking the sum"
        return "round", f"round {leader.round.plan.round_id} is {phase}"
    if leader.history is None:
        return "job", "no job has been started; run `padsum job start`"
    if leader.history.model.is_finished:
        return "job", "the job has finished"
    if leader.state.job_status != "running":
        return "job", f"the job is {leader.state.job_status}"
    return (
        ("round", "the next round is opening") if leader.wait is None else (leader.wait.cause.value, leader.wait.reason)
    )


def _describe_hospital(member: Member, leader: Leader, is_live: bool, now: float) -> HospitalStatus:
    session = leader.sessions.get(member.member_id)
    penalty = leader.health.hospital_penalties.get(member.member_id)
    problems = [penalty.reason] if penalty is not None else []
    if session is None:
        state = "disconnected"
    elif penalty is not None and now < penalty.ends_at:
        state = "left out"
    elif session.status is None or not is_live:
        state = "silent"
    elif session.status.is_ready:
        state = "ready"
    else:
        is_finished = leader.history is None or leader.history.model.is_finished
        state = "idle" if is_finished or leader.state.job_status != "running" or session.status.problem else "training"
    if session is not None and session.status is not None and session.status.problem:
        problems.append(session.status.problem)
    if session is not None and session.has_duplicate(now):
        problems.append("a second copy of this hospital is running")
    last_round_id = leader.state.last_included_round_ids.get(member.member_id)
    return HospitalStatus(member.member_id, member.name, state, last_round_id, "; ".join(problems))
