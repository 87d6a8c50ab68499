"""Answers Hello and Subscribe messages, a bounded number in each poll, and bounded bytes in each session."""

from collections import deque
from collections.abc import Iterable, Mapping

from msgspec import UNSET

from padsum.protocol.costs import PrivacyCosts, SiteCosts
from padsum.protocol.leader.effects import Effect, Fence, Send, set_job_id
from padsum.protocol.leader.job import JobCoordinator
from padsum.protocol.leader.publisher import MAX_QUICK_CATCH_UP_BYTES
from padsum.protocol.leader.sessions import Session
from padsum.protocol.leader.shared import SharedState
from padsum.protocol.log import Entry, LogState
from padsum.protocol.messages import JobRemoved, ModelSnapshot, SessionAccepted, Subscribe, compute_costs_digest

# A restarted hospital is sent whole models and the costs of all jobs. Hundreds in one poll would delay the heartbeats.
MAX_TRANSFERS_PER_POLL = 16
# The other answers are short.
MAX_ANSWERS_PER_POLL = 1024
# The catch-ups of one session take this much at a time, or else go one by one.
CATCH_UP_WINDOW_BYTES = 128 * 2**20
# No catch-up waits for one that is more than this many times as large.
MAX_CATCH_UP_RATIO = 2


class Acceptor:
    """`jobs` is a live view of the leader's. Methods return their effects."""

    def __init__(self, shared: SharedState, jobs: Mapping[str, JobCoordinator]) -> None:
        self._shared = shared
        self._sessions = shared.sessions
        self._jobs = jobs
        self._unconfirmed_sessions: dict[int, Session] = {}
        self._fenced_sessions: list[Session] | None = None
        # Without a job ID, the session itself awaits its answer.
        self._queue: deque[tuple[Session, str | None]] = deque()
        # By hospital ID: the sessions with requests that wait for their catch-ups in progress.
        self._waiting_sessions: dict[int, Session] = {}
        self._hashed_costs: tuple[PrivacyCosts, bytes] | None = None

    @property
    def has_work(self) -> bool:
        return bool(self._queue)

    def handle_session(self, session: Session) -> None:
        if session.hello.is_confirmed:
            # Inherited rounds wait for their holders' sessions, and for no subscription.
            self._queue.appendleft((session, None))
        else:
            self._unconfirmed_sessions[session.hospital_id] = session

    def handle_fence(self) -> None:
        self._queue += [(session, None) for session in self._fenced_sessions or ()]
        self._fenced_sessions = None

    def handle_request(self, session: Session, request: Subscribe) -> None:
        if request.job_id not in session.requests:
            self._queue.append((session, request.job_id))
        session.requests[request.job_id] = request

    def handle_job(self, job_id: str) -> None:
        """Answer the requests that have waited for the leader to load this job's model."""
        self._queue += [(item, job_id) for item in self._sessions.get_accepted_sessions() if job_id in item.requests]

    def poll(self, state: LogState) -> list[Effect]:
        effects: list[Effect] = []
        transfer_count = answer_count = 0
        self._resume_sessions()
        while self._queue and transfer_count < MAX_TRANSFERS_PER_POLL and answer_count < MAX_ANSWERS_PER_POLL:
            session, job_id = self._queue.popleft()
            if self._sessions.get_session(session.hospital_id) is not session:
                continue
            answer = self._accept_session(session, state) if job_id is None else self._answer(session, job_id, state)
            transfer_count += any(isinstance(item, Send) and _is_transfer(item.message) for item in answer)
            answer_count += len(answer) or 1
            effects += answer
        if self._fenced_sessions is None and self._unconfirmed_sessions:
            self._fenced_sessions, self._unconfirmed_sessions = list(self._unconfirmed_sessions.values()), {}
            effects.append(Fence())
        return effects

    def build_acceptance(self, session: Session, state: LogState) -> Send:
        """Call this at the start of the session, and after a roster change."""
        sessions, hospital_id = self._sessions, session.hospital_id

        def select_entry(entry: Entry | None) -> Entry | None:
            return entry if entry and (entry.term, entry.index) > session.hello.witness_position else None

        job_ids, has_all_costs = (
            self._list_job_ids(hospital_id, state),
            session.hello.costs_digest != self._hash_costs(state),
        )
        acceptance = SessionAccepted(
            version_position=state.version.position,
            signed_roster=state.signed_roster if session.roster_version < sessions.roster.version else None,
            report_interval_s=sessions.report_interval_s,
            stock_lifetime_s=sessions.stock_lifetime_s,
            witness_entry=select_entry(state.witness_entry),
            head_entry=select_entry(state.version_entry),
            roster_version=sessions.roster.version,
            job_ids=job_ids,
            active_round_ids=self._select_active_ids(session, state),
            heartbeat_interval_s=sessions.heartbeat_interval_s,
            planned_draws=self._shared.stock.buffers.planned_draws[hospital_id],
            job_costs=self._select_costs(
                session, state, self._shared.get_all_costs(state) if has_all_costs else job_ids
            ),
            has_all_costs=has_all_costs,
            restrictions=sessions.restrictions.get(hospital_id, state.get_restrictions(hospital_id)) or UNSET,
        )
        session.roster_version, session.round_ids = sessions.roster.version, set(acceptance.active_round_ids)
        subscribed_ids = {request.job_id for request in session.hello.subscriptions}
        inclusions = {
            job_id: job.included_round_ids[hospital_id]
            for job_id, job in state.jobs.items()
            if job_id not in subscribed_ids and hospital_id in job.included_round_ids
        }
        sent_round_id = self._shared.senders.get_round_id(hospital_id, state)
        return Send([hospital_id], acceptance.add_round_ids(inclusions, sent_round_id))

    def _accept_session(self, session: Session, state: LogState) -> list[Effect]:
        hospital_id, session.is_accepted = session.hospital_id, True
        self._shared.stock.start_session(hospital_id)
        effects: list[Effect] = [self.build_acceptance(session, state)]
        for request in session.hello.subscriptions:
            self.handle_request(session, request)
        for job in self._jobs.values():
            with job.boundary:
                effects += set_job_id(job.handle_session(session), job.job_id)
        return effects

    def _answer(self, session: Session, job_id: str, state: LogState) -> list[Effect]:
        if job_id not in session.requests or (job_id in state.jobs and job_id not in self._jobs):
            return []
        if job_id in self._jobs and not self._reserve_window(session, self._jobs[job_id], state):
            self._waiting_sessions[session.hospital_id] = session
            return []
        request = session.requests.pop(job_id)
        if job_id not in self._jobs:
            costs = self._shared.get_all_costs(state).get(job_id)
            if costs and costs.select_site_costs(session.site_ids).listed_ids:
                self._sessions.archive_requests[session.hospital_id, job_id] = session, request
                return []
            return [Send([session.hospital_id], JobRemoved(job_id), job_id)]
        with self._jobs[job_id].boundary:
            return set_job_id(self._jobs[job_id].handle_request(session, request, state), job_id)
        return []

    def _reserve_window(self, session: Session, job: JobCoordinator, state: LogState) -> bool:
        """Return whether the requested catch-up of `job` may start now."""
        steps = job.history.get_steps_since(session.requests[job.job_id].model_digest) if job.history else ()
        size_bytes = state.jobs[job.job_id].model_bytes if steps is None else sum(len(item.aggregate) for item in steps)
        if size_bytes <= MAX_QUICK_CATCH_UP_BYTES:
            return True
        self._release_window(session)
        used_bytes = sum(item for item in session.catch_up_bytes.values() if item <= MAX_CATCH_UP_RATIO * size_bytes)
        if used_bytes and used_bytes + size_bytes > CATCH_UP_WINDOW_BYTES:
            return False
        session.catch_up_bytes[job.job_id] = size_bytes
        return True

    def _release_window(self, session: Session) -> None:
        """A catch-up ends with the hospital's Status, or with its subscription. The waiting requests then try again."""
        ended_ids = [job_id for job_id in session.catch_up_bytes if not self._is_catching_up(session, job_id)]
        for job_id in ended_ids:
            del session.catch_up_bytes[job_id]
        if ended_ids and session.hospital_id in self._waiting_sessions:
            del self._waiting_sessions[session.hospital_id]
            self._queue += [(session, job_id) for job_id in session.requests]

    def _is_catching_up(self, session: Session, job_id: str) -> bool:
        if job_id not in self._jobs or job_id in session.requests:
            return False
        subscription = self._jobs[job_id].subscriptions.by_hospital.get(session.hospital_id)
        return subscription is not None and subscription.status is None

    def _resume_sessions(self) -> None:
        for hospital_id, session in list(self._waiting_sessions.items()):
            if self._sessions.get_session(hospital_id) is session:
                self._release_window(session)
            else:
                del self._waiting_sessions[hospital_id]

    def _select_active_ids(self, session: Session, state: LogState) -> tuple[int, ...]:
        """A closed round stays active while the leader is loading its job's model."""
        active_ids = session.round_ids & self._shared.rounds.keys()
        if active_ids != session.round_ids:
            for job_id in state.jobs.keys() - self._jobs.keys():
                active_ids |= session.round_ids.intersection(state.jobs[job_id].active_round_ids)
        return tuple(sorted(active_ids))

    def _list_job_ids(self, hospital_id: int, state: LogState) -> tuple[str, ...]:
        served_ids = [job_id for job_id, job in self._jobs.items() if hospital_id in job.subscriptions.cohort_ids]
        loading_ids = sorted(filter(None, state.jobs.keys() - self._jobs.keys()))
        return *served_ids, *(job_id for job_id in loading_ids if state.jobs[job_id].has_member(hospital_id))

    def _hash_costs(self, state: LogState) -> bytes:
        if self._hashed_costs is None or self._hashed_costs[0] is not state.privacy_costs:
            self._hashed_costs = state.privacy_costs, compute_costs_digest(self._shared.get_all_costs(state))
        return self._hashed_costs[1]

    def _select_costs(self, session: Session, state: LogState, job_ids: Iterable[str]) -> dict[str, SiteCosts]:
        logged, site_ids = self._shared.get_all_costs(state), session.site_ids
        job_costs = {job_id: logged[job_id].select_site_costs(site_ids) for job_id in job_ids if job_id in logged}
        for round_ in self._shared.rounds.values():
            # The upload of an earlier process can still be listed after this message.
            if round_.has_unlisted_upload(session.hospital_id):
                job = self._jobs[round_.plan.job_id]
                cost = job.model.get_round_cost(round_.plan.encoding or b"")
                import_id = round_.import_ids[session.hospital_id]
                job_costs[cost.job_id] = job_costs.get(cost.job_id, SiteCosts()).add_upload(cost, import_id)
        return job_costs


def _is_transfer(message: object) -> bool:
    if isinstance(message, SessionAccepted):
        return len(message.job_costs) > MAX_ANSWERS_PER_POLL // MAX_TRANSFERS_PER_POLL
    return isinstance(message, ModelSnapshot)
