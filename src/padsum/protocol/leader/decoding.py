"""The content of a closed round at the leader: confirmations, responses and the sum. It has no timers."""

from collections.abc import Set
from dataclasses import dataclass

from padsum.masking.checksum import verify_checksum
from padsum.masking.field import Symbols
from padsum.masking.layout import count_key_bytes, get_responder_ids
from padsum.masking.scheme import Scheme
from padsum.masking.task import IntegerVector
from padsum.protocol.aggregate import decode_aggregate, encode_aggregate
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.effects import Commit
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.log import Entry, RoundClosed, RoundSaved
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import Close, Confirm, Response, Unmask
from padsum.protocol.signing import compute_digest


@dataclass(frozen=True)
class DecodedSum:
    """The exact sum of the listed updates, and its stored form."""

    total: IntegerVector
    aggregate: bytes


class Decoder:
    """Needs only the RoundClosed `entry` and its blob `masked_sum`, so any leader can finish the round."""

    def __init__(
        self,
        plan: RoundPlan,
        scheme: Scheme,
        roster: Roster,
        observations: RoundObservations,
        entry: Entry,
        masked_sum: bytes,
    ) -> None:
        if not isinstance(entry.body, RoundClosed):
            raise TypeError(f"entry index={entry.index} is not a closed round")
        self.participant_ids = entry.body.participant_ids
        self.close_message = Close(plan.round_id, entry)
        self.unmask_message: Unmask | None = None
        self._plan = plan
        self._scheme = scheme
        self._roster = roster
        self._observations = observations
        self._masked_sum = decode_aggregate(masked_sum)
        self._responder_ids = get_responder_ids(plan.layout, self.participant_ids)
        self._responses: dict[int, Symbols] = {}
        self._signatures: dict[int, bytes] = {}
        self._incomplete_ids: set[int] = set()
        self._answered_ids: set[int] = set()

    def add_confirmation(self, holder_id: int, message: Confirm) -> Unmask | None:
        """Return `unmask_message` if this confirmation has completed it."""
        self._require_holder(holder_id)
        if not message.can_respond:
            self._incomplete_ids.add(holder_id)
        if self.unmask_message is not None:
            return None
        statement = (self._plan.plan_hash, self.participant_ids)
        self._roster.verify_hospital_signature(holder_id, "list", statement, message.signature)
        self._signatures[holder_id] = message.signature
        if len(self._signatures) >= self._plan.confirmation_threshold:
            self.unmask_message = Unmask(self._plan.round_id, self._signatures)
        return self.unmask_message

    def add_response(self, holder_id: int, message: Response) -> None:
        self._require_holder(holder_id)
        if holder_id in self._responder_ids and not self.can_decode():
            self._responses[holder_id] = self._scheme.field.decode(message.payload, self._scheme.response_length)
        self._answered_ids.add(holder_id)

    def get_unanswered_ids(self) -> set[int]:
        """Return the holders without a valid response or, before Unmask, without a confirmation."""
        if self.unmask_message is None:
            return set(self._plan.layout.holder_ids) - self._signatures.keys()
        return set(self._responder_ids) - self._answered_ids

    def can_finish(self, reachable_ids: Set[int]) -> bool:
        """Return whether the answers so far and those that `reachable_ids` may still send suffice."""
        responder_ids = (reachable_ids - self._incomplete_ids) | self._responses.keys()
        return (
            self._scheme.can_unmask(self.participant_ids, responder_ids)
            and len(reachable_ids | self._signatures.keys()) >= self._plan.confirmation_threshold
        )

    def can_decode(self) -> bool:
        return self._scheme.can_unmask(self.participant_ids, self._responses.keys())

    def decode_sum(self) -> DecodedSum:
        """Raise ChecksumError unless the result is the exact sum. Requires `can_decode`."""
        field = self._scheme.field
        symbols = self._scheme.unmask_sum(self._masked_sum, self.participant_ids, self._responses)
        aggregate = encode_aggregate(field.convert_to_signed(verify_checksum(symbols, field, self._plan.plan_hash)))
        return DecodedSum(decode_aggregate(aggregate), aggregate)

    def build_saved_commit(
        self, decoded: DecodedSum, next_model: Model, closed_round_count: int, has_checkpoint: bool
    ) -> Commit:
        """Return the RoundSaved commit. `next_model` is the result of applying `decoded.total`."""
        layout = self._plan.layout
        body = RoundSaved(
            self._plan.round_id,
            self.participant_ids,
            closed_round_count,
            compute_digest(decoded.aggregate),
            next_model.digest,
            has_checkpoint,
            used_key_bytes=count_key_bytes(layout, self._scheme, self.participant_ids),
            drawn_key_bytes=count_key_bytes(layout, self._scheme, layout.contributor_ids),
        )
        return Commit(body, (decoded.aggregate, next_model.serialize()) if has_checkpoint else (decoded.aggregate,))

    def _require_holder(self, hospital_id: int) -> None:
        if hospital_id not in self._plan.layout.holder_ids:
            raise ProtocolError(f"hospital_id={hospital_id} is not a holder of round_id={self._plan.round_id}")
