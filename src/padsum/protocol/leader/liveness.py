"""Keeps the scheduler's availability table in step with the sessions."""

from collections import defaultdict
from collections.abc import Iterable, Set

from padsum.protocol.leader.sessions import Sessions
from padsum.protocol.leader.timing import Timing
from padsum.scheduling.availability import AvailabilityTable, HospitalState


class Liveness:
    """Only hospitals that are marked as changed are looked at, so a poll costs nothing for the others."""

    def __init__(self, sessions: Sessions, timing: Timing, availability: AvailabilityTable) -> None:
        # The hospitals that can hold pads.
        self.live_ids: set[int] = set()
        self._sessions = sessions
        self._timing = timing
        self._availability = availability
        self._changed_ids: set[int] = set()
        self._overdue_ids: Set[int] = frozenset()

    def reset_members(self, now: float) -> None:
        self._availability.set_members(self._sessions.member_ids, now)
        self.live_ids.intersection_update(self._sessions.member_ids)
        self._changed_ids.update(self._sessions.member_ids)

    def mark_changed(self, hospital_ids: Iterable[int]) -> None:
        self._changed_ids.update(hospital_ids)

    def set_overdue_ids(self, overdue_ids: Set[int]) -> None:
        """`overdue_ids` have let a message of an active round go unanswered."""
        self._changed_ids.update(overdue_ids ^ self._overdue_ids)
        self._overdue_ids = overdue_ids

    def update_states(self, task_id: str, now: float) -> None:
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

    def _get_state(self, hospital_id: int, task_id: str) -> HospitalState:
        session = self._sessions.get_session(hospital_id)
        if self._sessions.abstentions.get(hospital_id) == "left":
            return HospitalState.REMOVED
        if session is None or hospital_id in self._timing.silent_since:
            return HospitalState.ABSENT
        status = session.status
        if status is None or hospital_id in self._overdue_ids or not self._sessions.is_up_to_date(session, status):
            return HospitalState.BUSY
        is_claimed = status.plan_round_id < session.contributor_round_id
        if status.is_ready and status.task_id == task_id and not is_claimed:
            # Its answers as a holder would queue behind the rest of its last upload.
            is_uploading = session.upload_request is not None and hospital_id in self._timing.transferring_ids
            return HospitalState.BUSY if is_uploading else HospitalState.READY
        return HospitalState.ABSTAINING if status.abstention or status.problem else HospitalState.TRAINING
