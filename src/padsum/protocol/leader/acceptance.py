"""The messages that bring a hospital up to date at the start of a session."""

from collections.abc import Mapping

from padsum.protocol.costs import SiteCosts
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.rounds import LeaderRound
from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.subscriptions import Subscription
from padsum.protocol.log import JobState, LogState
from padsum.protocol.messages import LeaderMessage, SessionAccepted, Status

# A returning hospital that lacks no more than this is planned for without waiting for its first Status.
MAX_QUICK_CATCH_UP_BYTES = 2**19


def build_acceptance(
    sessions: Sessions,
    hospital_id: int,
    state: LogState,
    job: JobState,
    subscription: Subscription,
    history: ModelHistory | None,
    rounds: Mapping[int, LeaderRound],
) -> list[LeaderMessage]:
    """Return the SessionAccepted, preceded by the snapshot and the steps that it refers to."""
    session = sessions.get_session(hospital_id)
    assert session is not None
    snapshot, steps = (None, ()) if history is None else history.get_catch_up(subscription.model_digest)
    witness_entry = state.witness_entry
    if witness_entry is not None and (witness_entry.term, witness_entry.index) <= session.hello.witness_position:
        witness_entry = None
    job_costs = state.privacy_costs.select_site_costs({hospital_id, *session.hello.former_hospital_ids})
    for round_ in rounds.values():
        # The upload of an earlier process can still be listed after this message.
        if history is not None and round_.has_unlisted_upload(hospital_id):
            cost = history.model.get_round_cost(round_.plan.encoding or b"")
            job_costs[cost.job_id] = job_costs.get(cost.job_id, SiteCosts()).add_upload(cost)
    acceptance = SessionAccepted(
        version=job.version,
        version_entry=job.version_entry,
        signed_roster=state.signed_roster if session.roster_version < sessions.roster.version else None,
        is_job_running=job.status == "running",
        is_job_paused=job.status == "paused",
        ended_round_id=job.ended_round_id,
        closed_round_count=job.closed_round_count,
        included_round_id=job.get_included_round_id(hospital_id),
        earlier_included_round_ids=job.included_round_ids.get(hospital_id, ())[:-1],
        report_interval_s=sessions.report_interval_s,
        stock_lifetime_s=sessions.stock_lifetime_s,
        witness_entry=witness_entry,
        step_count=len(steps),
        roster_version=sessions.roster.version,
        active_round_ids=tuple(rounds),
        heartbeat_interval_s=sessions.heartbeat_interval_s,
        job_costs=job_costs,
        import_ids=_get_import_ids(job, hospital_id, session.hello.import_id),
    )
    subscription.model_digest, subscription.status = job.version.digest, None
    hello = sessions.record_acceptance(hospital_id)
    is_nearly_current = snapshot is None and sum(len(step.aggregate) for step in steps) <= MAX_QUICK_CATCH_UP_BYTES
    if hello is not None and hello.ready_task_id and is_nearly_current:
        subscription.status = Status(job.ended_round_id, hello.ready_task_id, is_ready=True)
    return [*([] if snapshot is None else [snapshot]), *steps, acceptance]


def _get_import_ids(job: JobState, hospital_id: int, import_id: str) -> tuple[str, ...]:
    """A site that has joined again has read its data set `import_id` under a former hospital ID."""
    if own_ids := job.import_ids.get(hospital_id):
        return own_ids
    return (import_id,) if any(import_id in ids for ids in job.import_ids.values()) else ()
