"""`padsum recover`: what it would keep and lose, and the request that does exactly that."""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Collection, Iterator

from msgspec import Struct
from msgspec.structs import replace

from padsum.clock import get_monotonic_time
from padsum.coordinator.lineage import build_entry_summary
from padsum.coordinator.maintenance_requests import ForceRecovery, ModelLoss
from padsum.coordinator.requests import JobInfo, JobOutcome, ListJobs, LogSummary
from padsum.formatting import format_ids, format_wall_time, replace_control_characters
from padsum.learning.feature_statistic.identity import is_same_statistic
from padsum.operations.authority import sign_operator_key
from padsum.operations.client import (
    REQUEST_TIMEOUT_S,
    CoordinatorsUnavailableError,
    NoLeaderError,
    OperatorClient,
    describe_problem,
    find_leader_status,
    select_summary,
)
from padsum.operations.maintenance import POLL_INTERVAL_S, REJOIN_TIMEOUT_S
from padsum.protocol.log import JobChanged, JobScheduled, RoundClosed, RoundSaved
from padsum.replication.errors import ReplicationError
from padsum.replication.machine.ordering import lacks_entry
from padsum.replication.machine.quorum import get_majority
from padsum.replication.machine.recovery import build_permit
from padsum.replication.machine.replica import FORCE_DURATION_S
from padsum.replication.messages import ForcePermit
from padsum.transport.rpc import RemoteError, RpcUnavailableError

# A coordinator may not have heard yet of a peer that has just started, or of a leader's veto or end.
REFUSAL_TIMEOUT_S = 3.0


class RecoveryPlan(Struct, frozen=True):
    """`kept` is the newest of `summaries`, which describe the logs of all coordinators that answer."""

    kept: LogSummary
    summaries: Collection[LogSummary]
    absent_ids: Collection[int] = ()

    @property
    def permit(self) -> ForcePermit:
        return build_permit(self.kept.report, [summary.report for summary in self.summaries])

    @property
    def witnessed_job_ids(self) -> set[str]:
        """The jobs of which a hospital has shown a model version to any coordinator."""
        return set[str]().union(*(summary.witnessed_job_ids for summary in self.summaries))

    @property
    def outcomes(self) -> list[JobOutcome]:
        """Those of `kept`. The leader also ends a queued job that has started in the lost entries."""
        started_ids = self.witnessed_job_ids
        return [
            replace(item, is_ended=True) if item.job.status == "queued" and item.job.job_id in started_ids else item
            for item in self.kept.outcomes
        ]

    @property
    def discarded_jobs(self) -> list[JobInfo]:
        """The jobs of which no model remains."""
        return [outcome.job for outcome in self.kept.outcomes if not outcome.has_model]

    @property
    def ended_jobs(self) -> list[JobInfo]:
        """The other jobs that the recovery ends, each as of its last model that remains."""
        return [
            item.job if item.earlier_round_count is None else replace(item.job, round_count=item.earlier_round_count)
            for item in self.outcomes
            if item.is_ended and item.has_model
        ]

    @property
    def loses_model(self) -> bool:
        return any(not item.has_model or item.earlier_round_count is not None for item in self.kept.outcomes)

    @property
    def model_loss(self) -> ModelLoss:
        remaining_digests = tuple(item.remaining_digest for item in self.kept.outcomes if item.remaining_digest)
        return ModelLoss(remaining_digests, tuple(job.version_digest for job in self.discarded_jobs))


async def plan_recovery(client: OperatorClient, may_discard_job: bool = False) -> RecoveryPlan:
    summaries = await client.get_log_summaries(includes_jobs=True)
    if len(summaries) < get_majority(len(client.coordinators)):
        raise ReplicationError(
            f"only {len(summaries)} of {len(client.coordinators)} coordinators answer: start replacements first, "
            "with empty disks if need be"
        )
    kept = select_summary(summaries.values())
    plan = RecoveryPlan(kept, list(summaries.values()), client.coordinators.keys() - summaries.keys())
    if plan.discarded_jobs and not may_discard_job:
        names = format_ids("job", [job.number for job in plan.discarded_jobs])
        raise ReplicationError(
            f"no reachable coordinator has an intact model of {names} in the log of coordinator "
            f"{kept.report.replica_id}: start one that has it, or restore a backup there; if none has it, pass "
            "--discard-job"
        )
    return plan


def describe_loss(plan: RecoveryPlan) -> list[str]:
    """Compare the log that stays with the other ones, and with what hospitals have shown to any coordinator."""
    kept = plan.kept
    lines = ["The remaining log has no job."]
    if kept.wall_time is not None:
        lines = [f"The remaining log ends at {format_wall_time(kept.wall_time)}, with round {kept.round_id}."]
    lines.append("Lost, if they exist: all later rounds, and every later start, update, pause or stop of a job.")
    if plan.absent_ids:
        lines.append(f"- The log of {format_ids('coordinator', plan.absent_ids)} could not be read, and may have some.")
    lines += [*_describe_other_logs(plan), *_describe_witnessed_entries(plan), *_describe_witnessed_jobs(plan)]
    for outcome in plan.outcomes:
        lines += _describe_outcome(outcome)
    if plan.discarded_jobs or _list_lost_jobs(plan) or plan.ended_jobs:
        lines.append(
            "Privacy: a hospital whose daemon has run since it joined an ended job counts its own uploads. Any other "
            "one in the cohort may have joined, and counts the job's whole budget until `padsum site confirm-ledger`."
        )
        if _may_lose_statistic(plan):
            lines.append(
                "Features: if only lost models have the feature statistic, the hospitals supply it to the next job "
                "that needs it. Jobs that start before `padsum cluster-version --commit` train unwhitened."
            )
    # The job IDs are the hospitals' texts.
    return list(map(replace_control_characters, lines))


async def force_recovery(client: OperatorClient, plan: RecoveryPlan) -> bool:
    """Return once the coordinators have a leader: whether that took the forced recovery."""
    await _send_permit(client, plan)
    recovery_term = plan.kept.report.local.lineage.recovery.term
    deadline, idle_since = get_monotonic_time() + FORCE_DURATION_S + REJOIN_TIMEOUT_S, get_monotonic_time()
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        statuses, now = await client.get_replica_statuses(), get_monotonic_time()
        problem, leader = describe_problem(statuses), find_leader_status(statuses)
        is_forced = any(
            status.recovery_term > recovery_term for status in statuses.values() if status.leader_id is not None
        )
        # Any coordinator's permit can depose a leader whose log is unverified.
        deciding = statuses.values() if leader is None or leader.unverified_reason else [leader]
        if any(status.is_forcing for status in deciding):
            idle_since = now
        elif problem is None:
            if is_forced and plan.loses_model:
                await _wait_for_model(client, plan)
            return is_forced
        elif now > idle_since + FORCE_DURATION_S:
            outcome = "The recovery has taken effect" if is_forced else "No recovery has taken effect"
            raise ReplicationError(f"{outcome}, and rounds still wait: {problem}")
        if now > deadline:
            raise ReplicationError(f"the recovery is still in progress; check with `padsum status`: {problem}")


async def read_median_time(client: OperatorClient) -> float:
    """Return the median of this machine's clock and the coordinators', on which one wrong clock has no effect."""
    statuses = await client.get_replica_statuses()
    return statistics.median([time.time(), *(item.wall_time for item in statuses.values() if item.wall_time)])


async def _wait_for_model(client: OperatorClient, plan: RecoveryPlan) -> None:
    """Return once a leader has committed `plan.model_loss`, before which it answers no query."""
    deadline = get_monotonic_time() + REJOIN_TIMEOUT_S
    while True:
        try:
            await client.call_leader(ListJobs(), list[JobInfo])
            return
        except (NoLeaderError, CoordinatorsUnavailableError) as error:
            if get_monotonic_time() > deadline:
                raise ReplicationError(f"The recovery has taken effect, and rounds still wait: {error}") from None
            if isinstance(error, NoLeaderError):
                # A restarted coordinator has forgotten `model_loss`, and records it even if it refuses the permit.
                with contextlib.suppress(ReplicationError, CoordinatorsUnavailableError):
                    await _send_permit(client, plan)
        await asyncio.sleep(POLL_INTERVAL_S)


async def _send_permit(client: OperatorClient, plan: RecoveryPlan) -> None:
    permit = replace(plan.permit, wall_time=await read_median_time(client))
    request = ForceRecovery(permit, sign_operator_key(client.config), plan.model_loss)

    async def find_refusal(replica_id: int) -> str | None:
        """A request without a reply may have been accepted."""
        deadline = get_monotonic_time() + REFUSAL_TIMEOUT_S
        while True:
            try:
                with contextlib.suppress(RpcUnavailableError):
                    await client.coordinators[replica_id].call(request, type(None), REQUEST_TIMEOUT_S)
                return None
            except RemoteError as error:
                if get_monotonic_time() > deadline:
                    return str(error)
            await asyncio.sleep(POLL_INTERVAL_S)

    refusals = await asyncio.gather(*(find_refusal(summary.report.replica_id) for summary in plan.summaries))
    if all(refusals):
        raise ReplicationError(
            f"Nothing was changed: {'; '.join(filter(None, refusals))}. The listed log is that of coordinator "
            f"{plan.kept.report.replica_id}. If the coordinators cannot all reach each other and this operator, "
            "connect them, or stop one whose log is to be given up. Then run this command again"
        )


def _describe_outcome(outcome: JobOutcome) -> Iterator[str]:
    job, privacy, earlier_count = outcome.job, outcome.privacy, outcome.earlier_round_count
    if not outcome.has_model:
        yield (
            f"Job {job.number} is discarded, because no reachable coordinator has a model of it. Its privacy "
            "budget stays spent. Hospitals keep their last model: see `padsum job list BUNDLE` and "
            "`padsum export BUNDLE --job ID`."
        )
        return
    name = f"Job {job.number} ({job.name!r})"
    has_budget = outcome.is_ended and privacy is not None and privacy.enabled
    budget = f" Its budget in that log is epsilon {privacy.epsilon:g}." if privacy and has_budget else ""
    if job.status == "queued":
        yield (
            f"{name} ends: it has started since that log, and all its rounds are lost.{budget} A hospital keeps its "
            f"last model: `padsum export BUNDLE --job {job.job_id}`."
            if outcome.is_ended
            else f"{name} stays queued, with the settings in that log. It ends instead if a hospital shows that it has "
            "been started, updated or stopped since."
        )
        return
    if earlier_count is not None:
        yield (
            f"{name} ends after {earlier_count} of {job.planned_round_count} rounds, because no reachable "
            f"coordinator has the files of its model after {job.round_count} rounds.{budget}"
        )
    elif outcome.is_ended:
        yield (
            f"{name} ends after {job.round_count} of {job.planned_round_count} rounds. "
            f"A new job can continue from its model.{budget}"
        )
    if job.job_id and (earlier_count is not None or not job.is_finished):
        yield (
            "  A hospital that has a later model of that job keeps it: "
            f"`padsum export BUNDLE --job {job.job_id}.replaced`. If `padsum job list BUNDLE` lacks that ID, no "
            "earlier model has replaced the hospital's, which still has the plain ID."
        )


def _describe_other_logs(plan: RecoveryPlan) -> Iterator[str]:
    ids_by_text: dict[str, list[int]] = {}
    for summary in plan.summaries:
        if lacks_entry(plan.kept.report.local, summary.report.local.lineage.last_model_entry):
            text = f"ends at {format_wall_time(summary.wall_time or 0.0)}, with round {summary.round_id}"
            kept_versions = {(job.version_digest, job.status) for job in plan.kept.jobs}
            for job in summary.jobs:
                if (job.version_digest, job.status) not in kept_versions:
                    text += f" and job {job.number} ({job.name!r}) {job.status} after {job.round_count} rounds"
            ids_by_text.setdefault(text, []).append(summary.report.replica_id)
    for text, replica_ids in ids_by_text.items():
        names = format_ids("coordinator", replica_ids)
        yield f"- The log of {names} differs, and {text}. Its own entries are lost, and move to replica/replaced/."


def _describe_witnessed_entries(plan: RecoveryPlan) -> Iterator[str]:
    kept = plan.kept
    entries = [
        entry
        for summary in plan.summaries
        for entry in summary.unknown_entries
        if summary is kept or lacks_entry(kept.report.local, build_entry_summary(entry))
    ]
    entries.sort(key=lambda entry: entry.index, reverse=True)
    for entry in entries:
        if isinstance(entry.body, RoundSaved | RoundClosed):
            yield f"- Hospitals have seen round {entry.body.round_id}, at {format_wall_time(entry.wall_time)}."
            break
    # A hospital presents only its latest entry, which may have no round ID.
    if entries and not isinstance(body := (entry := entries[0]).body, RoundSaved | RoundClosed):
        description = f"log entry {entry.index}"
        if isinstance(body, JobChanged | JobScheduled):
            name = next((f"job {job.number}" for job in kept.jobs if job.job_id == body.job_id), "a job")
            description = f"{name} as {body.status}"
        line = f"- Hospitals have seen {description}, at {format_wall_time(entry.wall_time)}."
        if entry.index > (last_index := kept.report.local.last.index) + 1:
            line += f" That is entry {entry.index}; the remaining log ends at {last_index}. Rounds between are lost."
        yield line


def _may_lose_statistic(plan: RecoveryPlan) -> bool:
    """Each backbone has its own. That of a lost job is unknown, and that of a discarded one may be."""
    kept_keys = [outcome.job.statistic_key for outcome in plan.kept.outcomes if outcome.has_statistic]
    jobs = [*plan.discarded_jobs, *(job for job in plan.ended_jobs if job.statistic_key)]
    return bool(_list_lost_jobs(plan)) or not all(
        any(is_same_statistic(job.statistic_key, key) for key in kept_keys) for job in jobs
    )


def _list_lost_jobs(plan: RecoveryPlan) -> list[str]:
    """Return the IDs of the hospitals' jobs that the remaining log lacks."""
    known_jobs = (*plan.kept.jobs, *(outcome.job for outcome in plan.kept.outcomes))
    return sorted(filter(None, plan.witnessed_job_ids - {job.job_id for job in known_jobs}))


def _describe_witnessed_jobs(plan: RecoveryPlan) -> Iterator[str]:
    for job_id in _list_lost_jobs(plan):
        yield (
            f"- The job with ID {job_id} is lost, and its privacy budget stays spent. "
            f"A hospital can still run `padsum export BUNDLE --job {job_id}`."
        )
