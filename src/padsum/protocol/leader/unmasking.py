"""The leader's side of a closed round: Confirm, Unmask and decoding. It needs only the log and the masked sum."""

import math
from collections.abc import Collection, Set

from padsum.masking.checksum import verify_checksum
from padsum.masking.field import Symbols
from padsum.masking.layout import get_responder_ids
from padsum.masking.scheme import Scheme
from padsum.masking.task import IntegerVector
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.effects import Effect, Send
from padsum.protocol.log import Entry, RoundClosed
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import Close, Confirm, Response, Unmask


class ClosedRound:
    """The round is lost at `timeout_at`, or when the reachable holders have been too few for `reconnect_timeout_s`."""

    def __init__(
        self,
        plan: RoundPlan,
        scheme: Scheme,
        roster: Roster,
        entry: Entry,
        masked_sum: Symbols,
        timeout_at: float,
        reconnect_timeout_s: float,
    ) -> None:
        if not isinstance(entry.body, RoundClosed):
            raise TypeError(f"entry index={entry.index} is not a closed round")
        self.plan = plan
        self.scheme = scheme
        self.participant_ids = entry.body.participant_ids
        self.responses: dict[int, Symbols] = {}
        self.deadline = self._timeout_at = timeout_at
        self._roster = roster
        self._close = Close(plan.round_id, entry)
        self._masked_sum = masked_sum
        self._reconnect_timeout_s = reconnect_timeout_s
        self._responder_ids = get_responder_ids(plan.layout, self.participant_ids)
        self._connected_ids: set[int] = set()
        self._incomplete_ids: set[int] = set()
        self._answered_ids: set[int] = set()
        self._signatures: dict[int, bytes] = {}
        self._unmask: Unmask | None = None
        self._too_few_since = math.inf

    def add_holders(self, holder_ids: Collection[int]) -> list[Effect]:
        """Return the messages so far, for holders that are connected with the boot nonce of the plan."""
        self._connected_ids.update(holder_ids)
        return [Send(tuple(holder_ids), message) for message in (self._close, self._unmask) if message is not None]

    def handle_disconnect(self, hospital_id: int) -> None:
        self._connected_ids.discard(hospital_id)

    def handle_confirmation(self, holder_id: int, message: Confirm) -> list[Effect]:
        self._require_holder(holder_id)
        if not message.can_respond:
            self._incomplete_ids.add(holder_id)
        if self._unmask is not None:
            return []
        statement = (self.plan.plan_hash, self.participant_ids)
        self._roster.verify_hospital_signature(holder_id, "list", statement, message.signature)
        self._signatures[holder_id] = message.signature
        if len(self._signatures) < self.plan.confirmation_threshold:
            return []
        self._unmask = Unmask(self.plan.round_id, self._signatures)
        return [Send(tuple(self._connected_ids), self._unmask)]

    def handle_response(self, holder_id: int, message: Response) -> None:
        self._require_holder(holder_id)
        if holder_id in self._responder_ids and not self.can_unmask():
            self.responses[holder_id] = self.scheme.field.decode(message.payload, self.scheme.response_length)
        self._answered_ids.add(holder_id)

    def can_unmask(self) -> bool:
        return self.scheme.can_unmask(self.participant_ids, self.responses.keys())

    def unmask_total(self) -> IntegerVector:
        """Return the exact sum of the listed updates, or raise ChecksumError."""
        symbols = self.scheme.unmask_sum(self._masked_sum, self.participant_ids, self.responses)
        return self.scheme.field.convert_to_signed(verify_checksum(symbols, self.scheme.field, self.plan.plan_hash))

    def get_unanswered_ids(self) -> set[int]:
        """Return the holders that owe their response or, before Unmask, their confirmation."""
        if self._unmask is None:
            return set(self.plan.layout.holder_ids) - self._signatures.keys()
        return set(self._responder_ids) - self._answered_ids

    def get_failure_reason(self, silent_ids: Set[int], now: float) -> str | None:
        """Return why the round is lost, or None while it may still finish. Updates `deadline`."""
        reachable_ids = self._connected_ids - silent_ids
        possible_responder_ids = (reachable_ids - self._incomplete_ids) | self.responses.keys()
        is_possible = (
            self.scheme.can_unmask(self.participant_ids, possible_responder_ids)
            and len(reachable_ids | self._signatures.keys()) >= self.plan.confirmation_threshold
        )
        self._too_few_since = math.inf if is_possible else min(self._too_few_since, now)
        self.deadline = min(self._timeout_at, self._too_few_since + self._reconnect_timeout_s)
        if now < self.deadline:
            return None
        kind = "confirmation" if self._unmask is None else "response"
        return f"too few holders answered: no {kind} from hospital_ids={sorted(self.get_unanswered_ids())}"

    def _require_holder(self, hospital_id: int) -> None:
        if hospital_id not in self.plan.layout.holder_ids:
            raise ProtocolError(f"hospital_id={hospital_id} is not a holder of round_id={self.plan.round_id}")
