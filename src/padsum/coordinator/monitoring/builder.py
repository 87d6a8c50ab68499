"""Collects a FederationStatus from the replica and the leader."""

import time
from collections.abc import Callable

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.monitoring.hospitals import describe_hospitals
from padsum.coordinator.monitoring.links import LinkAnalysis, analyze_links
from padsum.coordinator.monitoring.recent_rounds import RecentRounds
from padsum.coordinator.monitoring.verdict import LeaderFindings, add_verdict
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.status import ActiveRound, FederationStatus, LinkProblem, Verdict
from padsum.coordinator.term import LeaderTerm
from padsum.datapath.routes import LARGE_ROSTER_SIZE
from padsum.datapath.status import AggregatorStatus
from padsum.learning.job import PrivacySettings
from padsum.learning.model import GlobalModel
from padsum.learning.privacy.accounting import compute_epsilon
from padsum.protocol.costs import JobCosts
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import LogState
from padsum.scheduling.decisions import Wait, WaitCause
from padsum.scheduling.scheduler import Scheduler
from padsum.transport.pem import read_certificate
from padsum.transport.sessions import get_peer_expiry_times

# A running job has stalled if it has saved nothing for this many cycles of training, waiting and a round.
STALL_CYCLE_COUNT = 3
# The status of a large roster takes 0.1 s per 1,000 hospitals, in which no round advances. It is reused for this
# multiple of that time.
REUSE_FACTOR = 30


class StatusBuilder:
    def __init__(
        self,
        config: CoordinatorConfig,
        replica: RoundReplica,
        list_aggregators: Callable[[], list[AggregatorStatus]] = list,
    ) -> None:
        # The links behind the last status, or None if that was a follower's.
        self.links: LinkAnalysis | None = None
        self.recent_rounds = RecentRounds(replica)
        self._cached: tuple[object, float, FederationStatus] | None = None
        self._config = config
        self._list_aggregators = list_aggregators
        self._replica = replica

    def build_status(self, term: LeaderTerm | None, include_links: bool) -> FederationStatus:
        """`term` must have been confirmed just before."""
        if term is None or include_links or len(term.leader.sessions.member_ids) < LARGE_ROSTER_SIZE:
            return self._build_status(term, include_links)
        leader, started_at = term.leader, get_monotonic_time()
        key = leader.term, leader.state.job.status, leader.sessions.roster.version
        if self._cached is None or self._cached[0] != key or started_at >= self._cached[1]:
            status, now = self._build_status(term, include_links), get_monotonic_time()
            self._cached = key, now + REUSE_FACTOR * (now - started_at), status
        return self._cached[2]

    def _build_status(self, term: LeaderTerm | None, include_links: bool) -> FederationStatus:
        # The leader's own disk may lag behind its commits.
        state = self._replica.state if term is None else term.leader.state
        if state.job.version_entry is not None:
            self.recent_rounds.observe_version(state.job.version_entry)
        status, now = self._describe_replica(state), get_monotonic_time()
        if term is None:
            self.links = None
            return add_verdict(status, LeaderFindings())
        status = _add_leader_fields(status, term.leader, include_links, now)
        status = replace(status, aggregators=tuple(self._list_aggregators()))
        if not status.replication.waiting_for:
            cause, reason = _describe_wait(status, term.leader, now)
            status = replace(status, waiting_cause=cause, waiting_for=reason)
        return add_verdict(status, self._collect_findings(term, status.job_state == "running", now))

    def _describe_replica(self, state: LogState) -> FederationStatus:
        config, replication = self._config, self._replica.get_status()
        roster = (state.signed_roster or config.signed_roster).roster
        now, model_wall_time = time.time(), self.recent_rounds.model_wall_time
        member_names = {
            *(f"hospital-{hospital_id}" for hospital_id in roster.hospital_ids),
            *(f"aggregator-{aggregator_id}" for aggregator_id in roster.aggregator_ids),
            *(member.name for member in roster.coordinators if member.name != config.name),
        }
        return FederationStatus(
            federation_name=roster.federation_name,
            health=Verdict("critical"),
            is_leader=False,
            replication=replication,
            policy=config.policy,
            scheme=config.rounds.scheme,
            round_interval_s=config.rounds.interval_s,
            roster_version=roster.version,
            version_round_id=state.job.version.round_id,
            saved_round_count=state.saved_round_count,
            abandoned_round_count=state.abandoned_round_count,
            closed_round_count=state.job.closed_round_count,
            update_count=state.update_count,
            used_key_bytes=state.used_key_bytes,
            drawn_key_bytes=state.drawn_key_bytes,
            job_status=state.job.status,
            waiting_cause="replication" if replication.waiting_for else "leader",
            waiting_for=replication.waiting_for or f"{config.name} does not lead, and no leader has answered",
            certificate_expires_at=read_certificate(config.credentials.certificate_path).not_valid_after_utc,
            version_age_s=None if state.job.version_entry is None else max(now - state.job.version_entry.wall_time, 0),
            model_age_s=None if model_wall_time is None else max(now - model_wall_time, 0),
            member_expiry_times={name: item for name, item in get_peer_expiry_times().items() if name in member_names},
        )

    def _collect_findings(self, term: LeaderTerm, is_running: bool, now: float) -> LeaderFindings:
        leader, sessions = term.leader, term.leader.sessions
        if self.links is None or self.links.term != leader.term or now >= self.links.expires_at:
            self.links = analyze_links(leader, now)
        connected_ids = sessions.get_accepted_ids()
        training_s = leader.job.subscriptions.get_training_duration(connected_ids) if connected_ids else 0.0
        return LeaderFindings(
            key_source_problems=term.key_relay.get_problems(),
            links=self.links.summary,
            rare_inclusions=self.recent_rounds.find_rarely_included(connected_ids),
            key_shortage=select_shortage(leader.job.wait, leader.job.scheduler) if is_running else None,
            lateness=leader.job.lateness.find_lateness(now) if is_running else None,
            # The stock lifetime covers the timeout of a plan.
            stall_timeout_s=STALL_CYCLE_COUNT
            * (max(leader.job.timing.period_s, sessions.stock_lifetime_s) + training_s),
        )


def select_shortage(wait: Wait | None, scheduler: Scheduler) -> Wait | None:
    """Return a shortage from when it delays a round until a round opens on time, or ahead of time if it is endless.

    Between paced rounds the links may lack key that arrives in time, and during a round nothing waits for key.
    """
    if wait is not None and wait.cause is WaitCause.KEY_SHORTAGE:
        return wait
    if (expected := scheduler.expected_shortage) is not None and expected.is_endless:
        return expected
    # A round has opened since, so that shortage has not been endless.
    last = scheduler.last_shortage
    return None if last is None or last.is_endless else last


def _add_leader_fields(status: FederationStatus, leader: Leader, include_links: bool, now: float) -> FederationStatus:
    model = leader.job.history.model if leader.job.history is not None else None
    progress = model.progress if isinstance(model, GlobalModel) else None
    privacy = PrivacySettings() if progress is None else progress.job.privacy
    job_cost, is_epsilon_bound = 0.0, False
    if progress is not None:
        costs = leader.state.privacy_costs
        is_epsilon_bound = costs.jobs.get(progress.job_id, JobCosts()).state == "lost"
        job_cost = max(costs.get_job_cost(progress.job_id), progress.budget * is_epsilon_bound)
    return replace(
        status,
        is_leader=True,
        job=progress,
        epsilon=compute_epsilon(job_cost, privacy.delta) if progress and privacy.enabled else None,
        is_epsilon_bound=is_epsilon_bound,
        is_job_finished=model is not None and model.is_finished,
        expired_key_bytes=leader.sessions.key_totals.expired_bytes,
        discarded_key_bytes=leader.sessions.key_totals.discarded_bytes,
        buffered_key_bytes=leader.sessions.key_totals.buffered_bytes,
        active_rounds=tuple(
            ActiveRound(
                round_id,
                "collecting uploads" if round_.closed_phase is None else "unmasking the sum",
                len(round_.plan.layout.contributor_ids),
                now - round_.started_at,
            )
            for round_id, round_ in leader.rounds.items()
        ),
        field_bits=leader.job.field_bits,
        hospitals=describe_hospitals(leader, now),
        link_problems=tuple(
            LinkProblem(link, penalty.reason, max(penalty.ends_at - now, 0.0))
            for link, penalty in sorted(leader.health.link_penalties.items())
            if penalty.reason
        ),
        links=tuple(leader.job.scheduler.get_link_table(now)) if include_links else (),
    )


def _describe_wait(status: FederationStatus, leader: Leader, now: float) -> tuple[str, str]:
    if leader.storage_problem:
        return "replication", leader.storage_problem
    if status.active_rounds:
        return "round", ", ".join(f"round {item.round_id} is {item.phase}" for item in status.active_rounds)
    if status.job_state is None:
        return "job", "no job has been started; run `padsum job start`"
    if status.job_state != "running":
        return "job", "the job has finished" if status.is_job_finished else f"the job is {status.job_state}"
    if leader.job.wait is None:
        return "round", "the next round is opening"
    return leader.job.wait.cause.value, leader.job.wait.get_reason(now)
