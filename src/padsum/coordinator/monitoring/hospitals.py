"""The state of each hospital, from the leader's sessions and penalties."""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from itertools import chain

import numpy as np
from msgspec.structs import replace

from padsum.compatibility import describe_outdated_release
from padsum.coordinator.monitoring.recent_rounds import MIN_JUDGED_ROUND_COUNT
from padsum.coordinator.status import STRICTER_POLICY_PREFIX, HospitalStatus
from padsum.learning.job import MAX_EPSILON
from padsum.learning.privacy.accounting import compute_cost_limit
from padsum.protocol.leader.job import JobCoordinator
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import JobState
from padsum.protocol.roster import Member
from padsum.protocol.weights import can_afford_limit
from padsum.scheduling.network import Floats
from padsum.scheduling.settings import MAX_ROUND_TIMEOUT_S
from padsum.transport.records import PROTOCOL_VERSION
from padsum.transport.sessions import get_peer_cluster_versions, get_peer_protocol_versions

MIN_TABLE_EPSILON = 0.005
EPSILON_TABLE_LENGTH = 128
# Rounds stop waiting much sooner. A stall of a busy machine must not change the verdict.
MIN_REPORTED_SILENCE_S = 3.0
_RELEASES = {1: "padsum 0.1.0", 2: "padsum 0.2.0", 3: "padsum 0.3.0", 4: "padsum 0.4.0"}


def describe_hospitals(
    leader: Leader, job_id: str | None, hospital_ids: Iterable[int], now: float
) -> tuple[HospitalStatus, ...]:
    """Return the states of these members of the job's cohort, or with None, of hospitals that only hold pads."""
    job, members = leader.get_job(job_id), leader.sessions.roster.hospitals_by_id
    job_state, live_ids = JobState() if job_id is None else leader.state.get_job(job_id), job.get_live_ids(now)
    holder_problems = _find_holder_problems(leader, now)
    hospitals = (
        _describe_hospital(members[key], leader, job, job_state, key in live_ids, holder_problems.get(key, ""), now)
        for key in sorted(hospital_ids)
    )
    versions, cluster_versions = get_peer_protocol_versions(), get_peer_cluster_versions()
    committed_version = leader.sessions.roster.cluster_version

    def add_versions(item: HospitalStatus) -> HospitalStatus:
        name = f"hospital-{item.hospital_id}"
        if problem := describe_outdated_release(cluster_versions.get(name, committed_version), committed_version):
            return replace(item, state="outdated", problem=problem)
        return add_release(item, versions.get(name, PROTOCOL_VERSION))

    return tuple(map(add_versions, hospitals))


def merge_hospitals(cohorts: Iterable[Iterable[HospitalStatus]]) -> tuple[HospitalStatus, ...]:
    """Return one item per hospital, with its best state in any job and its problems in all of them."""
    groups = defaultdict(list)
    for hospital in chain.from_iterable(cohorts):
        groups[hospital.hospital_id].append(hospital)
    return tuple(
        replace(
            max(group, key=lambda item: (item.is_available, item.state == "ready")),
            last_included_round_id=max(item.last_included_round_id or 0 for item in group) or None,
            problem="; ".join(dict.fromkeys(item.problem for item in group if item.problem)),
            is_faulty=any(item.is_faulty for item in group),
            missed_round_count=max(item.missed_round_count for item in group),
        )
        for _, group in sorted(groups.items())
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


def _find_holder_problems(leader: Leader, now: float) -> dict[int, str]:
    """Return, by hospital ID, why a running job leaves out a holder that is not in its cohort."""
    return {
        hospital_id: f"it is left out as a holder for other hospitals: {penalty.reason}"
        for job_id, job in leader.jobs.items()
        for hospital_id, penalty in job.health.hospital_penalties.items()
        if now < max(penalty.ends_at, penalty.avoided_until)
        and hospital_id not in job.subscriptions.cohort_ids
        and leader.state.get_job(job_id).is_running
    }


def _describe_hospital(
    member: Member,
    leader: Leader,
    job: JobCoordinator,
    job_state: JobState,
    is_live: bool,
    holder_problem: str,
    now: float,
) -> HospitalStatus:
    session = leader.sessions.get_session(member.member_id)
    report = job.subscriptions.get_status(member.member_id)
    penalty = job.health.get_penalty(member.member_id)
    abstention = leader.sessions.abstentions.get(member.member_id) or job.subscriptions.abstentions.get(
        member.member_id
    )
    budget = leader.sessions.budgets.get(member.member_id)
    refusal = job.subscriptions.refusals.get(member.member_id)
    shortfall = job.policy_shortfalls.get(member.member_id)
    is_finished = job.history is None or job.history.model.is_finished
    has_ended = is_finished or job_state.status == "stopped"
    if job_state.status == "stopped" and abstention in ("refused", "awaiting approval"):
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
    elif (refusal and refusal.problem) or (report is None and session.is_accepted and has_ended):
        state = "idle"
    elif report is None or not is_live:
        state = "catching up"
    elif report.is_ready:
        state = "ready"
    else:
        state = "idle" if is_finished or job_state.status != "running" or report.problem else "training"
    problems = [
        shortfall and STRICTER_POLICY_PREFIX + shortfall,
        (penalty and penalty.reason) or holder_problem,
        report and report.problem,
        refusal and refusal.problem,
    ]
    if report and not (has_ended or abstention) and not can_afford_limit(report.weight, job.planner.weight_limit):
        problems.append("it has spent too much of this job's privacy budget to send a useful update")
    lag_count = 0 if report is None else job.subscriptions.count_lag(report)
    if state == "catching up" and lag_count >= MIN_JUDGED_ROUND_COUNT:
        problems.append("it receives versions more slowly than they are saved: raise rounds.interval_s")
    if session is not None and job.health.is_disk_too_slow(member.member_id, now):
        problems.append("its disk is slow and it has missed a list, so rounds do without it if they can")
    # A failed disk also delays the uploads, but no timeout helps then.
    has_working_disk = member.member_id not in leader.health.reported_penalties
    if session is not None and has_working_disk and (upload_s := job.scheduler.get_slow_upload(member.member_id)):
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
        job_state.get_included_round_id(member.member_id) or None,
        "; ".join(str(problem) for problem in problems if problem),
        is_faulty=penalty is not None and now < penalty.reported_until,
        missed_round_count=job_state.count_missed_rounds(member.member_id),
        remaining_epsilon=None if budget is None else interpolate_epsilon(budget.highest_cost, budget.delta),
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
