"""The hospitals that follow this leader, and what they last reported."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from padsum.protocol.errors import ProtocolError
from padsum.protocol.history import ModelHistory
from padsum.protocol.log import LogState
from padsum.protocol.messages import Hello, Status, StockReport, Welcome
from padsum.protocol.plan import RoundPlan
from padsum.scheduling.settings import RoundSettings

MIN_REPORT_INTERVAL_S = 0.4
MAX_REPORTS_PER_S = 400
# A hospital is not planned for after this many report intervals of silence.
MAX_SILENT_INTERVALS = 8
DUPLICATE_NOTICE_S = 30.0


@dataclass
class Session:
    """`model_digest` and `roster_version` are what the hospital has once it has read all messages sent to it."""

    hello: Hello
    heard_at: float
    model_digest: bytes
    roster_version: int
    is_welcomed: bool = False
    status: Status | None = None
    duplicate_seen_at: float | None = None

    def has_duplicate(self, now: float) -> bool:
        return self.duplicate_seen_at is not None and now < self.duplicate_seen_at + DUPLICATE_NOTICE_S


class Sessions:
    def __init__(self, state: LogState, settings: RoundSettings) -> None:
        self.expired_key_bytes = 0
        # Connected hospitals from which no byte arrives, not even a part of an upload.
        self.silent_ids: set[int] = set()
        self._settings = settings
        self._sessions: dict[int, Session] = {}
        # By hospital ID: the boot nonce of the process that reported last, and its count of expired bytes.
        self._expiry_reports: dict[int, tuple[bytes, int]] = {}
        self.set_roster(state)

    def set_roster(self, state: LogState) -> None:
        if state.signed_roster is None:
            raise ValueError("the log has no roster")
        self.roster = state.signed_roster.roster
        self.member_ids = sorted(self.roster.hospital_ids)
        self._sessions = {key: session for key, session in self._sessions.items() if key in self.roster.hospital_ids}
        self._report_interval_s = max(MIN_REPORT_INTERVAL_S, len(self.member_ids) / MAX_REPORTS_PER_S)
        self._max_silence_s = MAX_SILENT_INTERVALS * self._report_interval_s

    def get(self, hospital_id: int) -> Session | None:
        return self._sessions.get(hospital_id)

    def check_admission(self, hospital_id: int, hello: Hello, now: float) -> None:
        """Of two running copies of a hospital, the first keeps the session for as long as it is heard from."""
        if hospital_id not in self.roster.hospital_ids:
            raise ProtocolError(f"hospital_id={hospital_id} is not in roster version={self.roster.version}")
        session = self._sessions.get(hospital_id)
        if session and session.hello.boot_nonce != hello.boot_nonce and now < session.heard_at + self._max_silence_s:
            session.duplicate_seen_at = now
            raise ProtocolError(f"another copy of hospital_id={hospital_id} is connected")

    def add(self, hospital_id: int, hello: Hello, now: float) -> None:
        self._sessions[hospital_id] = Session(hello, now, hello.model_digest, hello.roster_version)
        self.silent_ids.discard(hospital_id)

    def record_silence(self, silences_s: Mapping[int, float], min_timeout_s: float) -> None:
        timeout_s = max(self._max_silence_s, min_timeout_s)
        self.silent_ids = {hospital_id for hospital_id, silence_s in silences_s.items() if silence_s >= timeout_s}

    def record_expired_key(self, hospital_id: int, expired_bytes: int) -> None:
        """`expired_bytes` counts from the start of the hospital's process. The total never decreases."""
        boot_nonce = self._sessions[hospital_id].hello.boot_nonce
        previous_nonce, previous_bytes = self._expiry_reports.get(hospital_id, (b"", 0))
        self.expired_key_bytes += max(expired_bytes - (previous_bytes if previous_nonce == boot_nonce else 0), 0)
        self._expiry_reports[hospital_id] = boot_nonce, expired_bytes

    def remove(self, hospital_id: int) -> bool:
        return self._sessions.pop(hospital_id, None) is not None

    def get_welcomed_ids(self) -> list[int]:
        return [hospital_id for hospital_id, session in self._sessions.items() if session.is_welcomed]

    def get_pending_hellos(self) -> list[tuple[int, Hello]]:
        return [(key, session.hello) for key, session in self._sessions.items() if not session.is_welcomed]

    def get_boot_nonces(self, hospital_ids: Iterable[int]) -> dict[int, bytes]:
        return {hospital_id: self._sessions[hospital_id].hello.boot_nonce for hospital_id in sorted(hospital_ids)}

    def select_planned_ids(self, plan: RoundPlan) -> list[int]:
        """Return the members of `plan` that are connected and have not restarted since."""
        return [
            hospital_id
            for hospital_id, nonce in plan.boot_nonces.items()
            if (session := self._sessions.get(hospital_id))
            and session.is_welcomed
            and session.hello.boot_nonce == nonce
        ]

    def get_live_statuses(self, state: LogState, now: float) -> dict[int, Status]:
        """A hospital that paused during a round is not live until it has seen that round end."""
        ended_round_id, model_digest = state.ended_round_id, state.version.digest
        return {
            hospital_id: status
            for hospital_id, session in self._sessions.items()
            if (status := session.status) is not None
            and status.ended_round_id == ended_round_id
            and status.model_digest == model_digest
            and now < session.heard_at + self._max_silence_s
        }

    def announce_model(self, model_digest: bytes) -> list[int]:
        """Return the recipients of a round's outcome, and note the model that it leaves them with."""
        hospital_ids = self.get_welcomed_ids()
        for hospital_id in hospital_ids:
            self._sessions[hospital_id].model_digest = model_digest
        return hospital_ids

    def build_welcome(self, hospital_id: int, state: LogState, history: ModelHistory | None) -> Welcome:
        session = self._sessions[hospital_id]
        missed = history.get_steps_since(session.model_digest) if history is not None else ()
        welcome = Welcome(
            version=state.version,
            version_entry=state.version_entry,
            missed=missed or (),
            snapshot=history.model.serialize() if history is not None and missed is None else None,
            signed_roster=state.signed_roster if session.roster_version < self.roster.version else None,
            is_job_running=state.job_status == "running",
            ended_round_id=state.ended_round_id,
            closed_round_count=state.job_closed_round_count,
            included_round_id=state.last_included_round_ids.get(hospital_id, 0),
            report_interval_s=self._report_interval_s,
            stock_lifetime_s=self._settings.stock_lifetime_s,
            # It must not displace the RoundClosed entry of an active round from a hospital's disk.
            witness_entry=state.witness_entry if state.plan is None else None,
        )
        session.is_welcomed, session.status = True, None
        session.model_digest, session.roster_version = state.version.digest, self.roster.version
        return welcome


def decode_stock_report(report: StockReport, link_count: int) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return (stock_bytes, rates_bytes_per_s)."""
    if not len(report.stock_bytes) == len(report.rates_bytes_per_s) == 4 * link_count:
        raise ProtocolError(f"the stock report does not have link_count={link_count} values")
    values = np.frombuffer(report.stock_bytes + report.rates_bytes_per_s, dtype="<f4")
    if not (np.isfinite(values) & (values >= 0)).all():
        raise ProtocolError("the stock report has a negative or non-finite value")
    return values[:link_count], values[link_count:]
