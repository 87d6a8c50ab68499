"""Carries one round from its committed plan to the entry that ends it."""

import math
from collections.abc import Collection, Set

from padsum.events import RoundCloseCommitted
from padsum.masking.errors import ChecksumError
from padsum.masking.layout import build_scheme, count_key_bytes
from padsum.protocol.leader.collection import OpenRound
from padsum.protocol.leader.decoding import Decoder
from padsum.protocol.leader.effects import Commit, Effect, Record
from padsum.protocol.leader.health import Health, RoundObservations
from padsum.protocol.leader.latency import LatencyHistory
from padsum.protocol.leader.summation import Summation
from padsum.protocol.leader.unmasking import ClosedRound
from padsum.protocol.log import Entry, LogState, RoundAbandoned
from padsum.protocol.model import Model, RoundSummary
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import (
    Acknowledge,
    Confirm,
    Decline,
    HospitalRoundMessage,
    Response,
    Upload,
    truncate_text,
)
from padsum.scheduling.decisions import RoundResult

CHECKPOINT_PERIOD = 100
RECONNECT_TIMEOUT_S = 1.0
MIN_UNMASK_TIMEOUT_S = 3.0
# Unmasking moves less data than the open phase, so a multiple of that phase's duration is a safe timeout.
UNMASK_TIMEOUT_FACTOR = 4
# A new leader has measured nothing, and the holders have yet to find it.
INHERITED_RECONNECT_TIMEOUT_S = 3.0
INHERITED_UNMASK_TIMEOUT_S = 8.0


class LeaderRound:
    def __init__(self, plan: RoundPlan, roster: Roster, health: Health) -> None:
        self.plan = plan
        self.scheme = build_scheme(plan.layout, plan.task, plan.policy)
        self.observations = RoundObservations(len(plan.layout.member_ids))
        self.open_phase: OpenRound | None = None
        self.closed_phase: ClosedRound | None = None
        self.next_model: Model | None = None
        self._roster = roster
        self._health = health
        self._failed_ids: set[int] = set()
        self._is_decided = False

    @property
    def deadline(self) -> float:
        phase = self.closed_phase or self.open_phase
        return math.inf if phase is None or self._is_decided else phase.deadline

    def start_collection(
        self, connected_ids: Collection[int], latencies: tuple[LatencyHistory, LatencyHistory], now: float
    ) -> None:
        summation = Summation(self.plan, self.scheme, self._roster, self.observations)
        self.open_phase = OpenRound(self.plan, summation, self.observations, connected_ids, latencies, now)

    def start_unmasking(
        self, entry: Entry, masked_sum: bytes, connected_ids: Collection[int], min_timeout_s: float, now: float
    ) -> list[Effect]:
        """Continue after the RoundClosed `entry`, which this leader or an earlier one has committed."""
        timeout_s, reconnect_timeout_s = INHERITED_UNMASK_TIMEOUT_S, INHERITED_RECONNECT_TIMEOUT_S
        if self.open_phase is not None:
            timeout_s = max(MIN_UNMASK_TIMEOUT_S, UNMASK_TIMEOUT_FACTOR * (now - self.open_phase.opened_at))
            reconnect_timeout_s = RECONNECT_TIMEOUT_S
        timeout_at = now + min(max(timeout_s, min_timeout_s), self.plan.timeout_s)
        reconnect_timeout_s = max(reconnect_timeout_s, min_timeout_s)
        decoder = Decoder(self.plan, self.scheme, self._roster, self.observations, entry, masked_sum)
        phase = self.closed_phase = ClosedRound(decoder, timeout_at, reconnect_timeout_s)
        effects = self.add_holders(connected_ids)
        if self.open_phase is not None:
            effects.insert(0, Record(RoundCloseCommitted(self.plan.round_id, phase.participant_ids)))
        return effects

    def handle_message(self, hospital_id: int, message: HospitalRoundMessage, now: float) -> list[Effect]:
        """Messages may arrive after the round has ended; they still inform the timeouts and the spare count."""
        match message:
            case Upload() if self.open_phase is not None:
                self.open_phase.handle_upload(hospital_id, message, now)
            case Acknowledge() if self.open_phase is not None:
                self.open_phase.handle_acknowledgement(hospital_id, message, now)
            case Decline():
                if self.open_phase is not None:
                    self.open_phase.handle_decline(hospital_id, message, now)
                if not message.is_holding:
                    self.handle_disconnect(hospital_id, now)
            case Confirm() if self.closed_phase is not None:
                effects = self.closed_phase.handle_confirmation(hospital_id, message)
                return [] if self._is_decided else effects
            case Response() if self.closed_phase is not None:
                self.closed_phase.decoder.add_response(hospital_id, message)
        return []

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        self._failed_ids.add(hospital_id)
        if self.open_phase is not None:
            self.open_phase.handle_disconnect(hospital_id, now)
        if self.closed_phase is not None:
            self.closed_phase.handle_disconnect(hospital_id)

    def add_holders(self, connected_ids: Collection[int]) -> list[Effect]:
        """Bring holders into a closed round. One that was cut off from the manifests could only refuse the list."""
        holder_ids = set(self.plan.layout.holder_ids).intersection(connected_ids)
        if self.open_phase is not None:
            holder_ids = set(filter(self.open_phase.has_sent_manifests, holder_ids))
        return self.closed_phase.add_holders(holder_ids) if self.closed_phase is not None and holder_ids else []

    def poll(self, state: LogState, model: Model, silent_ids: Set[int], now: float) -> list[Effect]:
        """Return the effects that are due. No commit may be in progress."""
        effects: list[Effect] = []
        if self.closed_phase is not None:
            if self.closed_phase.decoder.can_decode():
                return self._decode_sum(self.closed_phase.decoder, state, model)
            reason = self.closed_phase.get_failure_reason(silent_ids, now)
        elif self.open_phase is not None:
            effects = self.open_phase.poll(silent_ids, now)
            reason = self.open_phase.failure_reason
        else:
            reason = "the leader changed while the round was open"
        return effects if reason is None else [*effects, self._abandon(reason)]

    def get_unanswered_ids(self) -> set[int]:
        """Return the connected holders that have not answered the last message to them, and have not failed before."""
        if self.closed_phase is None:
            return set()
        overdue_ids = set() if self.open_phase is None else self.open_phase.get_overdue_ids()
        return self.closed_phase.decoder.get_unanswered_ids() - self._failed_ids - overdue_ids

    def get_result(self) -> RoundResult:
        uploader_ids = tuple(sorted(self.open_phase.summation.uploader_ids)) if self.open_phase is not None else ()
        if self.closed_phase is not None:
            participant_ids, failed_ids = (
                self.closed_phase.participant_ids,
                self.closed_phase.decoder.get_unanswered_ids(),
            )
        else:
            participant_ids, failed_ids = uploader_ids, set(self.plan.layout.holder_ids)
            if self.open_phase is not None:
                failed_ids -= self.open_phase.get_complete_holder_ids(uploader_ids)
        return RoundResult(self.next_model is not None, participant_ids, tuple(sorted(failed_ids)))

    def _decode_sum(self, decoder: Decoder, state: LogState, model: Model) -> list[Effect]:
        try:
            decoded = decoder.decode_sum()
        except ChecksumError as error:
            return [self._abandon(str(error))]
        self._is_decided = True
        summary = RoundSummary(self.plan.round_id, len(decoder.participant_ids), state.job_closed_round_count)
        model = self.next_model = model.apply_aggregate(decoded.total, summary)
        has_checkpoint = (state.saved_round_count + 1) % CHECKPOINT_PERIOD == 0 or model.is_finished
        return [decoder.build_saved_commit(decoded, model, summary.closed_round_count, has_checkpoint)]

    def _abandon(self, reason: str) -> Commit:
        self._is_decided = True
        return Commit(RoundAbandoned(self.plan.round_id, truncate_text(reason), self._count_drawn_key_bytes()))

    def _count_drawn_key_bytes(self) -> int:
        return count_key_bytes(self.plan.layout, self.scheme, self.plan.layout.contributor_ids)
