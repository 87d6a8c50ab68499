"""The hospitals that follow this leader, and what they have reported for all jobs."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from padsum.masking.policy import Policy
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.key_totals import ReportedKeyTotals
from padsum.protocol.leader.latency import MIN_STRAGGLER_TIMEOUT_S
from padsum.protocol.log import LogState
from padsum.protocol.messages import (
    MIN_HEARTBEAT_INTERVAL_S,
    Abstention,
    BudgetReport,
    Heartbeat,
    Hello,
    SessionIntervals,
    Subscribe,
)
from padsum.protocol.plan import RoundPlan
from padsum.protocol.restrictions import SignedRestrictions
from padsum.scheduling.availability import SAMPLE_COUNT
from padsum.scheduling.network import Floats
from padsum.scheduling.settings import RoundSettings

# The leader's budget for heartbeats, and again for stock reports.
MAX_MESSAGES_PER_S = 400
# A stock report costs CPU time and requests to the key servers. Only rounds that wait for key gain by frequent ones.
MIN_REPORT_INTERVAL_S = 0.8
MIN_KEY_LIMITED_REPORT_INTERVAL_S = 0.4
# A hospital that is silent for this long has failed, whatever has been measured. Large rosters scale it up.
MIN_SILENCE_LIMIT_S = 3.2
SILENCE_LIMIT_HEARTBEAT_COUNT = 8


class KeyLifetimes(NamedTuple):
    """The time that key has left on delivery. It is infinite where no connected hospital tells."""

    by_hospital_s: Floats
    # What `min_participants` hospitals have, and the least of any link that can serve a plan of `rounds.timeout_s`.
    quorum_s: float
    shortest_s: float


@dataclass
class Session:
    """`roster_version` and `round_ids` are what the hospital has once it has read all messages."""

    hospital_id: int
    hello: Hello
    heard_at: float
    roster_version: int
    round_ids: set[int]
    is_accepted: bool = False
    has_duplicate_until: float = -math.inf
    # By job ID, those without an answer.
    requests: dict[str, Subscribe] = field(default_factory=dict)
    # By job ID, the size of each large catch-up on which the hospital has yet to report.
    catch_up_bytes: dict[str, int] = field(default_factory=dict)
    # The jobs that have left the log's state, and that the daemon has offered from its archive.
    archived_job_ids: set[str] = field(default_factory=set)

    @property
    def site_ids(self) -> set[int]:
        """The hospital IDs that this site has had."""
        return {self.hospital_id, *self.hello.former_hospital_ids}

    def has_duplicate(self, now: float) -> bool:
        return now < self.has_duplicate_until


class Sessions:
    def __init__(self, state: LogState, policy: Policy, settings: RoundSettings) -> None:
        self.key_totals = ReportedKeyTotals()
        self.stock_lifetime_s = settings.stock_lifetime_s
        # What each hospital last reported for all jobs, also after its session has ended.
        self.abstentions: dict[int, Abstention | None] = {}
        self.restrictions: dict[int, SignedRestrictions | None] = {}
        # By hospital ID and job ID, the requests for last models that only the daemon's archive has.
        self.archive_requests: dict[tuple[int, str], tuple[Session, Subscribe]] = {}
        # Of the connected hospitals. The policies are those that are stricter than the federation's.
        self.budgets: dict[int, BudgetReport] = {}
        self.stricter_policies: dict[int, Policy] = {}
        self._policy = policy
        self._settings = settings
        self._sessions: dict[int, Session] = {}
        self._receiving_until: dict[int, float] = {}
        self._key_lifetimes: KeyLifetimes | None = None
        self.set_roster(state)
        # Whether a job has recently waited for key. Call `update_intervals` after a change.
        self.is_key_limited = False
        self.update_intervals(state)

    def __contains__(self, hospital_id: object) -> bool:
        return hospital_id in self._sessions

    def __len__(self) -> int:
        return len(self._sessions)

    def set_roster(self, state: LogState) -> None:
        if state.signed_roster is None:
            raise ValueError("the log has no roster")
        self.roster = state.signed_roster.roster
        self.member_ids, self._key_lifetimes = sorted(self.roster.hospital_ids), None

    def update_intervals(self, state: LogState) -> SessionIntervals:
        """Set the intervals for the roster, and for the running job with the shortest interval."""
        settings, budget_s = self._settings, len(self.member_ids) / MAX_MESSAGES_PER_S
        intervals_s = {job.interval_s for job in state.jobs.values() if job.is_running} or {None}
        interval_s = min(settings.interval_s if item is None else item for item in intervals_s)
        straggler_timeout_s = replace(settings, interval_s=interval_s).straggler_timeout_s
        self.max_silence_s = max(SILENCE_LIMIT_HEARTBEAT_COUNT * budget_s, MIN_SILENCE_LIMIT_S)
        # Paced rounds wait for `straggler_timeout_s` anyway, so they need to notice a silence no sooner.
        paced_s = min(straggler_timeout_s, MIN_SILENCE_LIMIT_S) / SILENCE_LIMIT_HEARTBEAT_COUNT
        self.heartbeat_interval_s = max(MIN_HEARTBEAT_INTERVAL_S, budget_s, paced_s)
        min_interval_s = MIN_KEY_LIMITED_REPORT_INTERVAL_S if self.is_key_limited else MIN_REPORT_INTERVAL_S
        self.report_interval_s = max(min_interval_s, budget_s, straggler_timeout_s / 2)
        return SessionIntervals(self.report_interval_s, self.heartbeat_interval_s)

    def get_session(self, hospital_id: int) -> Session | None:
        return self._sessions.get(hospital_id)

    def check_admission(self, hospital_id: int, hello: Hello, now: float) -> None:
        """Of two running copies of a hospital, the first keeps the session for as long as it is heard from."""
        if hospital_id not in self.roster.hospital_ids:
            raise ProtocolError(f"hospital_id={hospital_id} is not in roster version={self.roster.version}")
        session = self._sessions.get(hospital_id)
        if session and session.hello.boot_nonce != hello.boot_nonce and now < session.heard_at + self.max_silence_s:
            session.has_duplicate_until = now + SAMPLE_COUNT * self.max_silence_s
            raise ProtocolError(f"another copy of hospital_id={hospital_id} is connected")

    def add_session(self, hospital_id: int, hello: Hello, now: float) -> Session:
        session = self._sessions[hospital_id] = Session(
            hospital_id, hello, now, hello.roster_version, {*hello.round_ids}
        )
        self.abstentions[hospital_id] = hello.abstention
        if hello.policy is not None and self._policy.find_shortfall(hello.policy):
            self.stricter_policies[hospital_id] = hello.policy
        self._key_lifetimes = None
        return session

    def record_heartbeat(self, hospital_id: int, heartbeat: Heartbeat, now: float) -> None:
        if heartbeat.is_receiving:
            self._receiving_until[hospital_id] = now + 2 * self.heartbeat_interval_s + MIN_STRAGGLER_TIMEOUT_S
        else:
            self._receiving_until.pop(hospital_id, None)

    def remove_session(self, hospital_id: int) -> bool:
        self.budgets.pop(hospital_id, None)
        self.stricter_policies.pop(hospital_id, None)
        self._receiving_until.pop(hospital_id, None)
        self._key_lifetimes = None
        return self._sessions.pop(hospital_id, None) is not None

    def get_accepted_ids(self) -> list[int]:
        return [hospital_id for hospital_id, session in self._sessions.items() if session.is_accepted]

    def get_accepted_sessions(self) -> list[Session]:
        return [session for session in self._sessions.values() if session.is_accepted]

    def select_accepted_ids(self, hospital_ids: Iterable[int]) -> list[int]:
        return sorted(key for key in hospital_ids if key in self._sessions and self._sessions[key].is_accepted)

    def get_receiving_ids(self, now: float) -> set[int]:
        self._receiving_until = {key: until for key, until in self._receiving_until.items() if now < until}
        return set(self._receiving_until)

    def get_boot_nonces(self, hospital_ids: Iterable[int]) -> dict[int, bytes]:
        return {hospital_id: self._sessions[hospital_id].hello.boot_nonce for hospital_id in sorted(hospital_ids)}

    def get_key_lifetimes(self) -> KeyLifetimes:
        if self._key_lifetimes is None:
            hellos = [session.hello for session in self._sessions.values()]
            by_hospital_s = np.full(max(self.member_ids, default=0) + 1, math.inf)
            by_hospital_s[list(self._sessions)] = usual_s = [hello.key_lifetime_s for hello in hellos]
            quorum_s = min(sorted(usual_s)[-self._policy.min_participants :], default=math.inf)
            links_s = [*usual_s, *(hello.min_key_lifetime_s or 0.0 for hello in hellos)]
            shortest_s = min([quorum_s, *(item for item in links_s if item > self._settings.stock_lifetime_s)])
            self._key_lifetimes = KeyLifetimes(by_hospital_s, quorum_s, shortest_s)
        return self._key_lifetimes

    def record_plan(self, plan: RoundPlan) -> None:
        for hospital_id in plan.layout.member_ids:
            self._sessions[hospital_id].round_ids.add(plan.round_id)

    def has_plan(self, hospital_id: int, plan: RoundPlan) -> bool:
        """Return whether the hospital is connected, has received `plan`, and has not restarted since."""
        session = self._sessions.get(hospital_id)
        return session is not None and session.is_accepted and plan.round_id in session.round_ids

    def select_planned_ids(self, plan: RoundPlan) -> list[int]:
        return [hospital_id for hospital_id in sorted(plan.layout.member_ids) if self.has_plan(hospital_id, plan)]

    def record_round_end(self, plan: RoundPlan) -> None:
        for hospital_id in self._sessions.keys() & plan.layout.member_ids:
            self._sessions[hospital_id].round_ids.discard(plan.round_id)
