"""Collects a FederationStatus from the replica and the leader."""

from collections.abc import Callable

from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.config.nodes import CoordinatorConfig
from padsum.coordinator.lost_starts import describe_awaited_hospitals
from padsum.coordinator.model_loading import list_missing_models
from padsum.coordinator.monitoring.findings import JobFindings, LeaderFindings
from padsum.coordinator.monitoring.hospitals import describe_hospitals, merge_hospitals
from padsum.coordinator.monitoring.jobs import add_progress, build_report, choose_default_job, describe_job
from padsum.coordinator.monitoring.links import LinkAnalysis, analyze_links
from padsum.coordinator.monitoring.recent_rounds import RecentRounds
from padsum.coordinator.monitoring.verdict import judge_federation
from padsum.coordinator.replica import RoundReplica
from padsum.coordinator.status import ActiveRound, FederationStatus, HospitalStatus, LinkProblem, Verdict
from padsum.coordinator.term import LeaderTerm
from padsum.datapath.routes import LARGE_ROSTER_SIZE
from padsum.datapath.status import AggregatorStatus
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
        self._cached: tuple[object, float, dict[str, FederationStatus]] | None = None
        # Behind the last status of a leader: the log's state, and the cohort of each active job.
        self._state, self._cohorts = LogState(), dict[str, tuple[HospitalStatus, ...]]()
        self._config = config
        self._list_aggregators = list_aggregators
        self._replica = replica

    def build_status(self, term: LeaderTerm | None, include_links: bool, job_id: str | None = None) -> FederationStatus:
        """`term` must have been confirmed just before. An unknown `job_id` selects the default job."""
        # The leader's own disk may lag behind its commits.
        state = self._replica.state if term is None else term.leader.state
        if term is None or len(term.leader.sessions.member_ids) < LARGE_ROSTER_SIZE:
            statuses = self._build_statuses(term, state)
        else:
            job_statuses = [(key, job.status, job.is_finished) for key, job in state.jobs.items()]
            key, started_at = (
                (term.leader.term, job_statuses, term.leader.sessions.roster.version),
                get_monotonic_time(),
            )
            if self._cached is None or self._cached[0] != key or started_at >= self._cached[1]:
                statuses, now = self._build_statuses(term, state), get_monotonic_time()
                self._cached = key, now + REUSE_FACTOR * (now - started_at), statuses
            statuses = self._cached[2]
        status = statuses[job_id if job_id is not None and job_id in statuses else choose_default_job(state)]
        if term is not None and job_id is not None:
            status = replace(
                status,
                read_import_ids=state.privacy_costs.jobs.get(job_id, JobCosts()).import_ids,
                dataset_revisions={key: item.dataset_revisions for key, item in term.leader.sessions.budgets.items()},
            )
        if term is None or not include_links:
            return status
        return replace(status, links=tuple(term.leader.stock.get_links(get_monotonic_time())))

    def describe_job_hospitals(self, status: FederationStatus) -> tuple[HospitalStatus, ...]:
        """Return the hospitals of the last `status` with their last round in its job, and their state in that."""
        job = self._state.get_job(status.job_id)
        cohort = {item.hospital_id: item for item in self._cohorts.get(status.job_id, ())}
        return tuple(
            cohort.get(key := item.hospital_id)
            or replace(item, last_included_round_id=job.get_included_round_id(key) or None)
            for item in status.hospitals
        )

    def _build_statuses(self, term: LeaderTerm | None, state: LogState) -> dict[str, FederationStatus]:
        """Return by job ID the status that describes that job."""
        status, now = self._describe_replica(state), get_monotonic_time()
        if leader := term and term.leader:
            status = replace(
                _add_leader_fields(status, leader, now),
                aggregators=tuple(self._list_aggregators()),
                limiting_groups=self._get_links(leader, now).limiting_groups,
            )
        views = {}
        for job_id in state.jobs or [choose_default_job(state)]:
            if (entry := state.get_job(job_id).version_entry) is not None:
                self.recent_rounds.observe_version(entry)
            view = describe_job(status, state, job_id, self.recent_rounds.get_model_time(job_id))
            views[job_id] = add_progress(view, leader, now) if leader else view
        job_ids = sorted(state.jobs, key=lambda job_id: state.jobs[job_id].number)
        reports = tuple(build_report(views[job_id], state, leader or None, now) for job_id in job_ids)
        if term is None:
            self.links = None
            verdict, _ = judge_federation(status, LeaderFindings())
            return {job_id: replace(view, health=verdict, jobs=reports) for job_id, view in views.items()}
        judged_ids = [key for key, job in state.jobs.items() if job.is_active] or [choose_default_job(state)]
        findings = self._collect_findings(term, [views[job_id] for job_id in judged_ids], now)
        self._state, self._cohorts = state, {job.status.job_id: job.status.hospitals for job in findings.jobs}
        # No round can lower the count of a job that is not running.
        cohorts = (
            cohort if state.get_job(key).is_running else [replace(item, missed_round_count=0) for item in cohort]
            for key, cohort in self._cohorts.items()
        )
        hospitals = merge_hospitals([findings.other_hospitals, *cohorts])
        verdict, waits = judge_federation(status, findings)
        reports = tuple(replace(report, **waits.get(report.job_id, {})) for report in reports)
        return {
            job_id: replace(view, health=verdict, hospitals=hospitals, jobs=reports, **waits.get(job_id, {}))
            for job_id, view in views.items()
        }

    def _describe_replica(self, state: LogState) -> FederationStatus:
        config, replication = self._config, self._replica.get_status()
        roster = (state.signed_roster or config.signed_roster).roster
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
            version_round_id=0,
            saved_round_count=state.saved_round_count,
            abandoned_round_count=state.abandoned_round_count,
            closed_round_count=0,
            update_count=state.update_count,
            used_key_bytes=state.used_key_bytes,
            drawn_key_bytes=state.drawn_key_bytes,
            job_status=None,
            waiting_cause="replication" if replication.waiting_for else "leader",
            waiting_for=replication.waiting_for or f"{config.name} does not lead, and no leader has answered",
            certificate_expires_at=read_certificate(config.credentials.certificate_path).not_valid_after_utc,
            member_expiry_times={name: item for name, item in get_peer_expiry_times().items() if name in member_names},
        )

    def _get_links(self, leader: Leader, now: float) -> LinkAnalysis:
        if self.links is None or self.links.term != leader.term or now > self.links.expires_at:
            self.links = analyze_links(leader, now)
        return self.links

    def _collect_findings(self, term: LeaderTerm, views: list[FederationStatus], now: float) -> LeaderFindings:
        leader = term.leader
        jobs = [self._examine_job(leader, view, now) for view in views]
        other_ids = leader.sessions.roster.hospital_ids - {
            item.hospital_id for job in jobs for item in job.status.hospitals
        }
        other_hospitals = describe_hospitals(leader, None, other_ids, now)
        models = list_missing_models(leader.state, term.load_errors)
        models = [text for text in models if text != self._replica.model_problem]
        queued_id = next((key for key, job in leader.state.jobs.items() if job.status == "queued"), "")
        return LeaderFindings(
            term.key_relay.get_problems(),
            self._get_links(leader, now).summary,
            jobs,
            other_hospitals,
            models,
            describe_awaited_hospitals(leader, self._config.policy, queued_id),
        )

    def _examine_job(self, leader: Leader, view: FederationStatus, now: float) -> JobFindings:
        sessions, job, job_state = leader.sessions, leader.get_job(view.job_id), leader.state.get_job(view.job_id)
        cohort_ids = sessions.roster.hospital_ids.intersection(job_state.cohort_ids or sessions.member_ids)
        connected_ids, is_running = sessions.select_accepted_ids(cohort_ids), view.job_state == "running"
        training_s = job.subscriptions.get_training_duration(connected_ids) if connected_ids else 0.0
        return JobFindings(
            replace(view, hospitals=describe_hospitals(leader, view.job_id, cohort_ids, now)),
            job_state.number,
            rare_inclusions=self.recent_rounds.find_rarely_included(view.job_id, connected_ids),
            key_shortage=select_shortage(job.wait, job.scheduler) if is_running else None,
            lateness=job.lateness.find_lateness(now) if is_running else None,
            is_above_share=leader.opener.allocator.is_above_share(view.job_id),
            # The stock lifetime covers the timeout of a plan.
            stall_timeout_s=STALL_CYCLE_COUNT * (max(job.timing.period_s, sessions.stock_lifetime_s) + training_s),
            failure=job.model_problem if view.job_state == "paused" else "",
        )


def select_shortage(wait: Wait | None, scheduler: Scheduler) -> Wait | None:
    """Return a shortage from when it delays a round until a round opens on time, or ahead of time if it is endless.

    Between paced rounds the links may lack key that arrives in time, and during a round nothing waits for key.
    """
    if wait is not None and (wait.cause is WaitCause.KEY_SHORTAGE or wait.is_endless):
        return wait
    if (expected := scheduler.expected_shortage) is not None and expected.is_endless:
        return expected
    # A round has opened since, so that shortage has not been endless.
    last = scheduler.last_shortage
    return None if last is None or last.is_endless else last


def _add_leader_fields(status: FederationStatus, leader: Leader, now: float) -> FederationStatus:
    problem = status.replication.waiting_for or leader.storage_problem
    return replace(
        status,
        is_leader=True,
        waiting_cause="replication" if problem else "job",
        waiting_for=problem,
        expired_key_bytes=leader.sessions.key_totals.expired_bytes,
        discarded_key_bytes=leader.sessions.key_totals.discarded_bytes,
        buffered_key_bytes=leader.sessions.key_totals.buffered_bytes,
        active_rounds=tuple(
            ActiveRound(
                round_id,
                "collecting uploads" if round_.closed_phase is None else "unmasking the sum",
                len(round_.plan.layout.contributor_ids),
                now - round_.started_at,
                round_.plan.job_id,
            )
            for round_id, round_ in leader.rounds.items()
        ),
        link_problems=tuple(
            LinkProblem(link, penalty.reason, max(penalty.ends_at - now, 0.0))
            for link, penalty in sorted(leader.health.link_penalties.items())
            if penalty.reason
        ),
    )
