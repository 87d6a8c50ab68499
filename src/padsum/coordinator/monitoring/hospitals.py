"""The state of each hospital, from the leader's sessions and penalties."""

import math
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from padsum.coordinator.monitoring.recent_rounds import MIN_JUDGED_ROUND_COUNT
from padsum.coordinator.status import HospitalStatus
from padsum.learning.job import MAX_EPSILON
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.protocol.leader.machine import Leader
from padsum.protocol.roster import Member
from padsum.protocol.weights import can_afford_limit
from padsum.scheduling.network import Floats
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S
from padsum.transport.records import PROTOCOL_VERSION
from padsum.transport.sessions import get_peer_protocol_versions

MIN_TABLE_EPSILON = 0.005
EPSILON_TABLE_LENGTH = 128
# Rounds stop waiting much sooner. A stall of a busy machine must not change the verdict.
MIN_REPORTED_SILENCE_S = 3.0
_RELEASES = {1: "padsum 0.1.0", 2: "padsum 0.2.0", 3: "padsum 0.3.0", 4: "padsum 0.4.0"}


def describe_hospitals(leader: Leader, now: float) -> tuple[HospitalStatus, ...]:
    live_ids = leader.job.get_live_ids(now)
    members = leader.sessions.roster.hospitals
    hospitals = (_describe_hospital(member, leader, member.member_id in live_ids, now) for member in members)
    versions = get_peer_protocol_versions()
    return tuple(
        add_release(item, versions.get(f"hospital-{item.hospital_id}", PROTOCOL_VERSION)) for item in hospitals
    )


def add_release(hospital: HospitalStatus, protocol_version: int) -> HospitalStatus:
    """Explain the missing session of a hospital whose last connection had another protocol version."""
    if hospital.state != "disconnected" or protocol_version == PROTOCOL_VERSION:
        return hospital
    release = _RELEASES.get(protocol_version, "a later release")
    problem = f"it runs {release}, with protocol_version={protocol_version}; the coordinators have {PROTOCOL_VERSION}"
    return replace(
        hospital, state="outdated" if protocol_version < PROTOCOL_VERSION else hospital.state, problem=problem
    )


def _describe_hospital(member: Member, leader: Leader, is_live: bool, now: float) -> HospitalStatus:
    session = leader.sessions.get_session(member.member_id)
    report = leader.job.subscriptions.get_status(member.member_id)
    penalty = leader.job.health.get_penalty(member.member_id)
    abstention = leader.sessions.abstentions.get(member.member_id) or leader.job.subscriptions.abstentions.get(
        member.member_id
    )
    budget = leader.sessions.budgets.get(member.member_id)
    refusal = leader.job.subscriptions.refusals.get(member.member_id)
    shortfall = leader.job.policy_shortfalls.get(member.member_id)
    is_finished = leader.job.history is None or leader.job.history.model.is_finished
    has_ended = is_finished or leader.state.job.status == "stopped"
    if leader.state.job.status == "stopped" and abstention in ("refused", "awaiting approval"):
        # Neither decision applies to the next job.
        abstention = None
    if abstention == "left":
        state = "left"
    elif session is None:
        state = "disconnected"
    elif shortfall or (penalty is not None and now < penalty.ends_at):
        state = "left out"
    elif now - leader.traffic.silent_since.get(member.member_id, now) >= MIN_REPORTED_SILENCE_S:
        state = "silent"
    elif abstention is not None:
        state = abstention
    elif report is None and session.is_accepted and (has_ended or not leader.state.job.has_member(member.member_id)):
        state = "idle"
    elif report is None or not is_live:
        state = "catching up"
    elif report.is_ready:
        state = "ready"
    else:
        state = "idle" if is_finished or leader.state.job.status != "running" or report.problem else "training"
    problems = [
        shortfall and f"its policy is stricter: {shortfall}",
        penalty and penalty.reason,
        report and report.problem,
        refusal and refusal.problem,
    ]
    if (
        report
        and not (has_ended or abstention)
        and not can_afford_limit(report.weight, leader.job.planner.weight_limit)
    ):
        problems.append("it has spent too much of this job's privacy budget to send a useful update")
    lag_count = 0 if report is None else leader.job.subscriptions.count_lag(report)
    if state == "catching up" and lag_count >= MIN_JUDGED_ROUND_COUNT:
        problems.append("it receives versions more slowly than they are saved: raise rounds.interval_s")
    if session is not None and (upload_s := leader.job.scheduler.get_slow_upload(member.member_id)):
        # Uploads may take a little over a third of `timeout_s`.
        timeout_s = 3 * math.ceil(upload_s)
        advice = (
            f"set rounds.timeout_s to {timeout_s}" if timeout_s <= MAX_ROUND_TIMEOUT_S else "its uplink is too slow"
        )
        problems.append(f"its uploads take {upload_s:.0f} s, longer than rounds wait: {advice}")
    if session is not None and session.has_duplicate(now):
        problems.append("a second copy of this hospital is running")
    return HospitalStatus(
        member.member_id,
        member.name,
        state,
        leader.state.job.get_included_round_id(member.member_id) or None,
        "; ".join(str(problem) for problem in problems if problem),
        is_faulty=penalty is not None and now < penalty.reported_until,
        missed_round_count=leader.state.job.count_missed_rounds(member.member_id),
        remaining_epsilon=None if budget is None else interpolate_epsilon(budget.remaining_cost, budget.delta),
    )


def interpolate_epsilon(cost: float, delta: float) -> float | None:
    """Return `compute_epsilon` to three digits. Its bisection would block the leader for too long per hospital."""
    if not 0 < cost < math.inf:
        return 0.0 if cost <= 0 else None
    log_epsilon = np.interp(math.log(cost), *_tabulate_epsilon(delta), left=-math.inf)
    return float(f"{math.exp(log_epsilon):.3g}")


@lru_cache(maxsize=16)
def _tabulate_epsilon(delta: float) -> tuple[Floats, Floats]:
    epsilons = np.geomspace(MIN_TABLE_EPSILON, MAX_EPSILON, EPSILON_TABLE_LENGTH)
    return np.log([compute_cost_limit(epsilon, delta) for epsilon in epsilons.tolist()]), np.log(epsilons)
