"""What the hospitals' privacy ledgers know of the rounds, revisions and jobs that a forced recovery has lost."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from padsum.clock import get_monotonic_time
from padsum.coordinator.requests import JobStateError
from padsum.learning.model import GlobalModel
from padsum.learning.progress import FORMAT_VERSION, SPLITS, JobProgress
from padsum.learning.signed_job import JobId, Split
from padsum.protocol.leader.machine import Leader
from padsum.protocol.log import LogState
from padsum.protocol.messages import LedgerSummary
from padsum.protocol.weights import can_afford_limit

# Hospitals dial a coordinator that was down every 2 s.
REPORT_TIMEOUT_S = 8.0
_REPORT_POLL_INTERVAL_S = 0.2


def collect_summaries(leader: Leader) -> dict[int, LedgerSummary]:
    """Return the connected hospitals' summaries by ID. Without a forced recovery the log lacks nothing."""
    if not leader.state.forced_recovery_term:
        return {}
    sessions = {member_id: leader.sessions.get_session(member_id) for member_id in leader.sessions.member_ids}
    return {key: item.status.ledger for key, item in sessions.items() if item and item.status and item.status.ledger}


def add_lost_costs(leader: Leader, progress: JobProgress) -> JobProgress:
    """Return `progress` with the costs that hospitals have seen.

    Once rounds run again, a ledger is ahead of its job's model by active rounds and forfeited reservations, so that
    job is omitted. The recovery of a model of an earlier format has committed no costs, however long ago it was.
    Jobs that have started since the last recovery have lost nothing.
    """
    is_earlier_format = progress.format_version < FORMAT_VERSION
    is_job_included = is_earlier_format or (not leader.rounds and _needs_cost_reconciliation(leader.state, progress))
    complete_ids = _select_complete_jobs(leader.state, progress)
    reports: dict[str, list[Mapping[str, float]]] = defaultdict(list)
    for summary in collect_summaries(leader).values():
        for job_id, costs in (summary.unlogged_costs | {summary.job_id: summary.costs}).items():
            if job_id not in complete_ids and (is_job_included or job_id != progress.job_id):
                reports[job_id].append(costs)
    costs_by_job = {
        job_id: _choose_costs(items, progress.budget if job_id == progress.job_id else 0.0)
        for job_id, items in reports.items()
        if _is_job_id(job_id)
    }
    if not costs_by_job:
        return progress
    settled = progress.charge_unsaved_rounds(leader.state.job_closed_round_count)
    raised = settled.merge_costs(costs_by_job)
    return progress if raised == settled else raised


def record_job_start(leader: Leader, model: GlobalModel) -> GlobalModel:
    """Return the first version `model` of a new job, with the `start_recovery_terms` of this log."""
    if not (term := leader.state.forced_recovery_term):
        return model
    previous = leader.history.model if leader.history is not None else None
    terms = _select_complete_jobs(leader.state, previous.progress) if isinstance(previous, GlobalModel) else {}
    terms[model.progress.job_id] = term
    return model.replace_progress(msgspec.structs.replace(model.progress, start_recovery_terms=terms))


def get_reported_progress(leader: Leader, progress: JobProgress) -> JobProgress:
    """Return the committed `progress`, which a backup has too. Only a model of an earlier format gets no commit."""
    return progress if progress.format_version == FORMAT_VERSION else add_lost_costs(leader, progress)


def is_recovery_recent(state: LogState) -> bool:
    """Return whether no round has been saved since a forced recovery, which gives the model a higher version."""
    last_saved_id = max(state.last_included_round_ids.values(), default=0) if state.forced_recovery_term else None
    return last_saved_id is not None and last_saved_id < state.version.round_id


def awaits_lost_costs(leader: Leader) -> bool:
    """Return whether the next round must wait for a commit of costs, whose reports would be ignored after it."""
    model = leader.history.model if leader.history is not None else None
    is_unsettled = isinstance(model, GlobalModel) and _needs_cost_reconciliation(leader.state, model.progress)
    return is_unsettled and build_reconciled_model(leader) is not None


def build_reconciled_model(leader: Leader) -> GlobalModel | None:
    """Return the current model with the lost costs that it lacks, if there are any."""
    model = leader.history.model if leader.history is not None else None
    if not isinstance(model, GlobalModel) or model.progress.format_version < FORMAT_VERSION:
        return None
    progress = add_lost_costs(leader, model.progress)
    return None if progress is model.progress else model.replace_progress(progress)


async def wait_for_summaries(leader: Leader, progress: JobProgress, min_participants: int) -> None:
    """Raise JobStateError if the recovered job could go on without two participants of its last lost round.

    One of them may have lost its ledger. A later report could not be told from the costs of the new rounds.
    """
    required_count = len(leader.sessions.member_ids) - min_participants + 2
    needs_summaries = progress.job.privacy.enabled and _needs_cost_reconciliation(leader.state, progress)
    if required_count <= min_participants or not needs_summaries:
        return
    deadline = get_monotonic_time() + REPORT_TIMEOUT_S
    while (count := len(collect_summaries(leader))) < required_count:
        if get_monotonic_time() >= deadline:
            raise JobStateError(
                f"only hospitals know what the rounds that the recovery has lost have cost, and {count} of the "
                f"required {required_count} are connected; start more of them, or export job {progress.job.name!r} "
                "and start a new one with `padsum job start --initial-model`"
            )
        await asyncio.sleep(_REPORT_POLL_INTERVAL_S)


def check_revision(leader: Leader, progress: JobProgress, min_participants: int) -> None:
    """Raise JobStateError if so many hospitals have accepted a later revision that no round could open."""
    summaries = collect_summaries(leader).values()
    revisions = [item.revision for item in summaries if item.job_id == progress.job_id]
    later_count = sum(revision > progress.revision for revision in revisions)
    if later_count and len(leader.sessions.member_ids) - later_count < min_participants:
        raise JobStateError(
            f"a recovery has returned job {progress.job.name!r} to revision={progress.revision}, but {later_count} "
            f"hospitals have accepted up to revision={max(revisions)}; first repeat the lost changes, such as a "
            "lowered epsilon, with `padsum job update`"
        )


def check_remaining_budget(state: LogState, progress: JobProgress) -> None:
    """Raise JobStateError if the rounds that a recovery has lost leave the job's training under half of its weight."""
    if not _needs_cost_reconciliation(state, progress) or "train" not in progress.lost_costs.get(progress.job_id, {}):
        return
    # An extended job may have had a low weight before. Lost rounds list no hospital.
    bounds = progress.participation.get("train")
    logged_remainder = progress.budget - max(bounds.listed_costs.values() if bounds else (), default=0.0)
    if logged_remainder <= 0:
        return
    weight_ratio = math.sqrt((progress.budget - progress.get_spent_cost("train")) / logged_remainder)
    if not can_afford_limit(max(weight := progress.remaining_training_weight, weight_ratio), 1.0):
        raise JobStateError(
            f"the saved rounds and those that the recovery has lost have spent most of the privacy budget of job "
            f"{progress.job.name!r}, so its remaining {progress.remaining_round_count} rounds would train at "
            f"weight={weight:.2f}; a hospital can export the later model with `padsum export BUNDLE --job "
            f"{progress.job_id}.replaced`, from which `padsum job start --initial-model` continues after "
            f"`padsum job stop`; or use `padsum job update` to end the training (rounds={progress.round_count + 1}) "
            "or to raise `privacy.epsilon`"
        )


def _needs_cost_reconciliation(state: LogState, progress: JobProgress) -> bool:
    """Return whether no round has followed a forced recovery, but those of releases that committed no lost costs."""
    has_only_earlier_rounds = progress.round_count > 0 and progress.abandoned_round_count is None
    return is_recovery_recent(state) or (bool(state.forced_recovery_term) and has_only_earlier_rounds)


def _select_complete_jobs(state: LogState, progress: JobProgress) -> dict[str, int]:
    """Return the `start_recovery_terms` of the jobs that no forced recovery has followed."""
    return {
        key: term for key, term in (progress.start_recovery_terms or {}).items() if term == state.forced_recovery_term
    }


def _choose_costs(reports: list[Mapping[str, float]], trusted_cost: float) -> dict[Split, float]:
    """Return the highest reported costs. Beyond `trusted_cost`, one hospital can invent none and at most double one."""
    costs = {}
    for split in SPLITS:
        second, highest = sorted([0.0, *(report.get(split, 0.0) for report in reports)])[-2:]
        costs[split] = min(highest, max(2 * second, trusted_cost))
    return costs


def _is_job_id(text: str) -> bool:
    try:
        msgspec.convert(text, JobId)
    except msgspec.ValidationError:
        return False
    return True
