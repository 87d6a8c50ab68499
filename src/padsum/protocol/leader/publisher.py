"""Decides who gets one job's description, sums and models.

Its cohort gets the description. Only the members that have subscribed get sums and models. Every other hospital gets
the head of the log, which holds neither.
"""

from collections.abc import Iterable

from padsum.protocol.costs import get_import_revision
from padsum.protocol.history import ModelHistory
from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.leader.sessions import Session
from padsum.protocol.leader.shared import SharedState
from padsum.protocol.leader.subscriptions import Subscription, Subscriptions
from padsum.protocol.log import JobState
from padsum.protocol.messages import HolderProbe, JobAccepted, JobOffer, JobRemoved, LogHead, Publish, Status, Subscribe
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Abandon

# A returning hospital that lacks no more than this is planned for without waiting for its first Status.
MAX_QUICK_CATCH_UP_BYTES = 2**19


class JobPublisher:
    """Methods return their effects."""

    def __init__(self, job_id: str, shared: SharedState, subscriptions: Subscriptions) -> None:
        self._job_id = job_id
        self._shared = shared
        self._sessions = shared.sessions
        self._subscriptions = subscriptions
        self._offer: JobOffer | None = None
        # The hospitals that have been sent a snapshot, and have yet to report on it.
        self._loading_ids: set[int] = set()

    def handle_report(self, hospital_id: int, history: ModelHistory) -> None:
        """A snapshot takes as much memory as its model, so it is released once all of its recipients have it."""
        if hospital_id in self._loading_ids:
            self._loading_ids.remove(hospital_id)
            if not self._loading_ids:
                history.release_snapshot()

    def offer_job(self, hospital_ids: Iterable[int]) -> list[Effect]:
        member_ids = sorted(self._subscriptions.cohort_ids.intersection(hospital_ids))
        return [Send(member_ids, self._offer)] if self._offer is not None and member_ids else []

    def renew_offer(self, job: JobState, history: ModelHistory) -> list[Effect]:
        final_version = job.version if job.is_ended else None
        self._offer = JobOffer(self._job_id, history.model.describe_job(), job.status, final_version)
        return self.offer_job(self._list_other_ids())

    def publish_change(self, job: JobState, history: ModelHistory, former_member_ids: Iterable[int]) -> list[Effect]:
        """Call this once `subscriptions` has the job's new cohort."""
        subscribers, removed_ids = (
            self._subscriptions.by_hospital,
            self._sessions.select_accepted_ids(former_member_ids),
        )
        for hospital_id in [key for key, item in subscribers.items() if _is_other_revision(item.revision, history)]:
            del subscribers[hospital_id]
        effects = self.renew_offer(job, history)
        if removed_ids:
            effects.append(Send(removed_ids, JobRemoved(self._job_id)))
        for hospital_id, subscription in subscribers.items():
            effects += self._build_catch_up(hospital_id, subscription, job, history, "")
        return effects

    def subscribe_hospital(
        self, session: Session, request: Subscribe, job: JobState, history: ModelHistory
    ) -> list[Effect]:
        """The last model of an ended job is only for the sites that a saved round has listed."""
        hospital_id, subscriptions = session.hospital_id, self._subscriptions
        subscriptions.remove_hospital(hospital_id)
        is_late = job.is_ended and job.included_round_ids.keys().isdisjoint(session.site_ids)
        if hospital_id not in subscriptions.cohort_ids or is_late:
            return [Send([hospital_id], JobRemoved(self._job_id))]
        if job.status == "queued":
            return [Send([hospital_id], JobRemoved(self._job_id)), *self.offer_job([hospital_id])]
        if _is_other_revision(request.revision, history):
            return self.offer_job([hospital_id])
        subscription = subscriptions.add_subscription(hospital_id, request)
        return self._build_catch_up(hospital_id, subscription, job, history, request.ready_task_id)

    def publish_outcome(self, plan: RoundPlan, outcome: Publish | Abandon) -> list[Effect]:
        """Call this after `Subscriptions.record_round_end`."""
        sessions, subscriber_ids = self._sessions, self._subscriptions.by_hospital.keys()
        informed_ids = subscriber_ids | plan.layout.member_ids
        effects: list[Effect]
        if isinstance(outcome, Abandon):
            # The next plan needs a new stock report from every hospital that reports links.
            informed_ids.update(sessions.member_ids[: self._shared.stock.count_hubs(sessions.member_ids)])
            effects = [Send(sessions.select_accepted_ids(informed_ids), outcome)]
        else:
            effects = [Send(list(subscriber_ids), outcome)]
            if holder_ids := sessions.select_accepted_ids(informed_ids - subscriber_ids):
                effects.append(Send(holder_ids, LogHead(outcome.entry)))
            self._shared.heads.set_head(outcome.entry, informed_ids)
        if probed_ids := [key for key, item in self._subscriptions.probed_round_ids.items() if item == plan.round_id]:
            effects.append(Send(probed_ids, HolderProbe(self._job_id, plan.round_id)))
        return effects

    def _list_other_ids(self) -> list[int]:
        return [key for key in self._sessions.get_accepted_ids() if key not in self._subscriptions.by_hospital]

    def _build_catch_up(
        self, hospital_id: int, subscription: Subscription, job: JobState, history: ModelHistory, ready_task_id: str
    ) -> list[Effect]:
        """Return the JobAccepted, preceded by the snapshot and the steps that it refers to."""
        snapshot, steps = history.get_catch_up(subscription.model_digest)
        if snapshot is not None:
            self._loading_ids.add(hospital_id)
        acceptance = JobAccepted(
            self._job_id,
            subscription.number,
            job.version,
            job.version_entry,
            job.status,
            ended_round_id=job.ended_round_id,
            closed_round_count=job.closed_round_count,
            included_round_ids=job.included_round_ids.get(hospital_id, ()),
            import_ids=_get_import_ids(job, hospital_id, subscription.import_id),
            step_count=len(steps),
        )
        subscription.model_digest, subscription.status = job.version.digest, None
        is_nearly_current = snapshot is None and sum(len(step.aggregate) for step in steps) <= MAX_QUICK_CATCH_UP_BYTES
        if ready_task_id and is_nearly_current:
            subscription.status = Status(self._job_id, job.ended_round_id, ready_task_id, is_ready=True)
        return [Send([hospital_id], message) for message in (snapshot, *steps, acceptance) if message is not None]


def _is_other_revision(approved_revision: int | None, history: ModelHistory) -> bool:
    return approved_revision is not None and approved_revision != history.model.revision


def _get_import_ids(job: JobState, hospital_id: int, import_id: str) -> tuple[str, ...]:
    """A site that has joined again has read its data set `import_id` under a former hospital ID."""
    if own_ids := job.import_ids.get(hospital_id):
        return own_ids
    revision = get_import_revision(import_id)
    logged_revisions = (get_import_revision(item) for ids in job.import_ids.values() for item in ids)
    return (revision,) if revision and revision in logged_revisions else ()
