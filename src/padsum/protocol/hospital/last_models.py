"""Asks for the last models of the ended jobs that the leader no longer offers, one job at a time."""

from collections.abc import Callable, Collection, Mapping
from typing import Final

from padsum.protocol.costs import SiteCosts
from padsum.protocol.hospital.participant import JobParticipant
from padsum.protocol.messages import Subscribe

# A leader of an earlier release answers as if the site had the model.
ARCHIVE_CLUSTER_VERSION: Final = 2
# A leader that cannot read a model does not answer.
ANSWER_TIMEOUT_S: Final = 60.0
# The offers that the site has declined, which count towards MAX_JOB_COUNT until the session ends.
MAX_DECLINED_COUNT: Final = 16


def _has_taken_part(costs: SiteCosts) -> bool:
    """Return whether a closed round of an ended job lists the site. Only the leader knows whether that was saved."""
    return costs.state != "open" and bool(costs.listed_ids)


class LastModelRequests:
    """A request is a Subscribe with the number 0. The leader answers with the job's offer, or with JobRemoved."""

    def __init__(self, get_stored_digest: Callable[[str], bytes | None]) -> None:
        self._get_stored_digest = get_stored_digest
        # The jobs whose request has ended with JobRemoved, in any session.
        self._answered_ids: set[str] = set()
        # Of this session.
        self._unasked_ids: list[str] = []
        self._asked_ids: set[str] = set()
        self._last_request: tuple[str, float] | None = None

    def start_session(self, job_costs: Mapping[str, SiteCosts], served_ids: Collection[str]) -> None:
        excluded_ids = self._answered_ids.union(served_ids)
        self._unasked_ids = [
            key for key, costs in job_costs.items() if _has_taken_part(costs) and key not in excluded_ids
        ]
        self._asked_ids, self._last_request = set(), None

    def handle_removal(self, job_id: str, costs: SiteCosts) -> None:
        """The leader also removes a job whose model the site is still receiving."""
        if job_id in self._asked_ids:
            self._answered_ids.add(job_id)
        elif _has_taken_part(costs) and job_id not in self._unasked_ids:
            self._unasked_ids.append(job_id)

    def build_next_request(self, jobs: Mapping[str, JobParticipant], now: float) -> Subscribe | None:
        """Return that for the latest remaining job, unless the last one is still in progress."""
        if not self._unasked_ids or self._is_waiting(jobs, now):
            return None
        while self._unasked_ids and len(self._asked_ids & jobs.keys()) < MAX_DECLINED_COUNT:
            job_id = self._unasked_ids.pop()
            if job_id not in jobs and (digest := self._get_stored_digest(job_id)) is not None:
                self._asked_ids.add(job_id)
                self._last_request = job_id, now
                return Subscribe(job_id, model_digest=digest)
        return None

    def _is_waiting(self, jobs: Mapping[str, JobParticipant], now: float) -> bool:
        if self._last_request is None or (job_id := self._last_request[0]) in self._answered_ids:
            return False
        is_declined = job_id in jobs and jobs[job_id].subscription.refusal is not None
        return not is_declined and now < self._last_request[1] + ANSWER_TIMEOUT_S
