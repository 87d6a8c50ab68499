"""Keeps one job's availability table in step with the sessions."""

from collections import defaultdict
from collections.abc import Iterable, Set

from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.subscriptions import Subscriptions
from padsum.protocol.leader.traffic import Traffic
from padsum.scheduling.availability import HospitalState
from padsum.scheduling.scheduler import Scheduler


class Liveness:
    """Only hospitals that are marked as changed are looked at, so a poll costs nothing for the others."""

    def __init__(
        self, sessions: Sessions, subscriptions: Subscriptions, traffic: Traffic, scheduler: Scheduler
    ) -> None:
        # The hospitals that can hold pads.
        self.live_ids: set[int] = set()
        # By hospital ID, why it would refuse the policy of this job's plans.
        self.policy_shortfalls: dict[int, str] = {}
        self._sessions = sessions
        self._subscriptions = subscriptions
        self._traffic = traffic
        self._scheduler = scheduler
        self._availability = scheduler.availability
        self._changed_ids: set[int] = set()
        self._overdue_ids: Set[int] = frozenset()

    def reset_members(self, now: float) -> None:
        self._availability.set_members(self._sessions.member_ids, now, self._subscriptions.cohort_ids)
        self.live_ids.intersection_update(self._sessions.member_ids)
        self._changed_ids.update(self._sessions.member_ids)

    def mark_changed(self, hospital_ids: Iterable[int]) -> None:
        self._changed_ids.update(hospital_ids)

    def set_overdue_ids(self, overdue_ids: Set[int]) -> None:
        """`overdue_ids` have let a message of an active round go unanswered."""
        self._changed_ids.update(overdue_ids ^ self._overdue_ids)
        self._overdue_ids = overdue_ids

    def update_states(self, task_id: str, now: float) -> None:
        self._compare_policies()
        ids_by_state: defaultdict[HospitalState, list[int]] = defaultdict(list)
        for hospital_id in self._changed_ids & self._sessions.roster.hospital_ids:
            ids_by_state[self._get_state(hospital_id, task_id)].append(hospital_id)
        self._changed_ids.clear()
        for state, hospital_ids in ids_by_state.items():
            self._availability.set_states(hospital_ids, state, now)
            if state >= HospitalState.ABSTAINING:
                self.live_ids.update(hospital_ids)
            else:
                self.live_ids.difference_update(hospital_ids)

    def _compare_policies(self) -> None:
        """A plan's minimum grows with its contributors, so a site's higher one may be met while enough others are."""
        sessions, shortfalls = self._sessions, {}
        if sessions.stricter_policies:
            policy = self._scheduler.get_strictest_policy(
                sum(key in sessions for key in self._subscriptions.cohort_ids)
            )
            for hospital_id, required in sessions.stricter_policies.items():
                if shortfall := policy.find_shortfall(required):
                    shortfalls[hospital_id] = shortfall
        self._changed_ids.update(shortfalls.keys() ^ self.policy_shortfalls.keys())
        self.policy_shortfalls = shortfalls

    def _get_state(self, hospital_id: int, task_id: str) -> HospitalState:
        if self._sessions.abstentions.get(hospital_id) == "left" or hospital_id in self.policy_shortfalls:
            return HospitalState.REMOVED
        session, subscriptions = self._sessions.get_session(hospital_id), self._subscriptions
        if session is None or hospital_id in self._traffic.silent_since:
            return HospitalState.ABSENT
        if hospital_id not in subscriptions.cohort_ids or hospital_id in subscriptions.refusals:
            is_overdue = hospital_id in self._overdue_ids or hospital_id in subscriptions.probed_round_ids
            if session.is_accepted and not is_overdue:
                return HospitalState.ABSTAINING
            return HospitalState.BUSY
        subscription = subscriptions.by_hospital.get(hospital_id)
        if subscription is None or (status := subscription.status) is None:
            return HospitalState.BUSY
        if hospital_id in self._overdue_ids or not self._subscriptions.is_up_to_date(subscription, status):
            return HospitalState.BUSY
        is_claimed = status.plan_round_id < subscription.contributor_round_id
        if status.is_ready and status.task_id == task_id and not is_claimed:
            # Its answers as a holder would queue behind the rest of its last upload.
            is_uploading = subscription.upload_request is not None and hospital_id in self._traffic.transferring_ids
            return HospitalState.BUSY if is_uploading else HospitalState.READY
        return HospitalState.ABSTAINING if status.abstention or status.problem else HospitalState.TRAINING
