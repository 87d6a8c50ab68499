"""The content of a closed round at the leader: confirmations, responses and the sum. It has no timers."""

from collections.abc import Mapping, Set
from dataclasses import dataclass
from functools import partial

import msgspec

from padsum.errors import check_format_version
from padsum.masking.coder import RoundCoder, Segmented
from padsum.masking.errors import ChecksumError, FieldError, MaskedSumError, TagError
from padsum.masking.layout import get_pad_bytes, get_responder_ids
from padsum.masking.scheme import Groups, Scheme
from padsum.masking.task import IntegerVector
from padsum.protocol.aggregate import MAGIC, encode_aggregate, verify_aggregate
from padsum.protocol.calculations import CalculationQueue
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.effects import Commit
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.leader.latency import MAJORITY_FRACTION
from padsum.protocol.log import Entry, RoundClosed, RoundSaved
from padsum.protocol.macs import MAC_BYTES, get_mac
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Acknowledge, Close, Confirm, Reject, Response, Unmask
from padsum.protocol.signing import compute_digest

CLOSED_SUM_FORMAT_VERSION = 2
# Small responses are verified together, because the calls cost far more than the arithmetic.
MAX_UNVERIFIED_BYTES = 2**18


class ClosedSum(msgspec.Struct, frozen=True):
    """The blob of a RoundClosed entry, in MessagePack. `pad_count` covers the listed hospitals."""

    groups: Groups
    response_tags: bytes
    masked_sum: memoryview
    format_version: int = CLOSED_SUM_FORMAT_VERSION
    pad_count: int = 0


def _decode_closed_sum(blob: bytes) -> ClosedSum:
    if blob[: len(MAGIC)] == MAGIC:
        # Format 1. No process of this release has pads of that round, so it gets no response and is abandoned.
        return ClosedSum((), b"", memoryview(b""))
    closed_sum = msgspec.msgpack.decode(blob, type=ClosedSum)
    check_format_version("masked sum", closed_sum.format_version, CLOSED_SUM_FORMAT_VERSION, ProtocolError)
    return closed_sum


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
        observations: RoundObservations,
        calculations: CalculationQueue,
        entry: Entry,
        masked_sum: bytes,
    ) -> None:
        if not isinstance(entry.body, RoundClosed):
            raise TypeError(f"entry index={entry.index} is not a closed round")
        self.participant_ids = tuple(entry.body.participant_ids)
        self._closed_body = entry.body
        self._closed_sum = _decode_closed_sum(masked_sum)
        self.close_message = Close(plan.round_id, entry, self._closed_sum.groups)
        self._plan = plan
        self._scheme = scheme
        self._observations = observations
        self._calculations = calculations
        self._coder = RoundCoder(scheme, plan.checksum_context)
        self._responder_ids = get_responder_ids(plan.layout, self.participant_ids)
        self.confirmer_ids = plan.get_recording_ids(self.participant_ids).union(plan.layout.holder_ids)
        self.has_quorum = False
        self._responses: dict[int, Segmented] = {}
        # By holder ID. They count as answers until they are found wrong.
        self._unverified_payloads: dict[int, bytes] = {}
        self._confirmations: dict[int, bytes] = {}
        # By holder ID: the holders whose MACs it has found invalid.
        self._rejected_ids: dict[int, tuple[int, ...]] = {}
        self._incomplete_ids: set[int] = set()
        self._answered_ids: set[int] = set()

    @property
    def holder_ids(self) -> tuple[int, ...]:
        return self._plan.layout.holder_ids

    @property
    def is_verifying(self) -> bool:
        return self._calculations.is_busy

    @property
    def has_most_responses(self) -> bool:
        return len(self._answered_ids) >= MAJORITY_FRACTION * len(self._responder_ids)

    def add_acknowledgement(self, holder_id: int, message: Acknowledge) -> None:
        """A holder confirms with `can_respond` while it still fetches pads. It never responds if that fetch fails."""
        if not {*message.missing_ids, *message.corrupt_ids}.isdisjoint(self.participant_ids):
            self._incomplete_ids.add(holder_id)

    def add_confirmation(self, hospital_id: int, message: Confirm) -> None:
        if hospital_id not in self.confirmer_ids:
            self._require_holder(hospital_id)
        if len(message.macs) != MAC_BYTES * len(self.holder_ids):
            raise ProtocolError(f"the confirmation of hospital_id={hospital_id} does not have one MAC per holder")
        if not message.can_respond:
            self._incomplete_ids.add(hospital_id)
        self._confirmations[hospital_id] = message.macs
        self.has_quorum = self.has_quorum or self._plan.has_quorum(self._confirmations.keys(), self.participant_ids)

    def add_rejection(self, holder_id: int, message: Reject) -> None:
        self._require_holder(holder_id)
        self._rejected_ids[holder_id] = message.sender_ids

    def build_unmask(self, holder_id: int) -> Unmask | None:
        """Return the confirmations for this holder, or None if those that it has not rejected are too few."""
        valid_ids = self._confirmations.keys() - self._rejected_ids.get(holder_id, ())
        if not self._plan.has_quorum(valid_ids, self.participant_ids):
            return None
        index = self._plan.layout.holder_ids.index(holder_id)
        return Unmask(self._plan.round_id, {key: get_mac(macs, index) for key, macs in self._confirmations.items()})

    def add_response(self, holder_id: int, message: Response) -> None:
        self._require_holder(holder_id)
        if holder_id in self._unverified_payloads:
            self.verify_responses()
        if holder_id in self._responder_ids and holder_id not in self._answered_ids:
            self._unverified_payloads[holder_id] = message.payload
            self._answered_ids.add(holder_id)
            if sum(map(len, self._unverified_payloads.values())) >= MAX_UNVERIFIED_BYTES:
                self.verify_responses()

    def poll_responses(self) -> None:
        """Verify the responses once they would suffice."""
        if self._unverified_payloads and self._scheme.can_unmask(self.participant_ids, self._answered_ids):
            self.verify_responses()

    def verify_responses(self) -> None:
        """A response with wrong symbols counts as absent, and its holder is named."""
        payloads, self._unverified_payloads = self._unverified_payloads, {}
        if payloads:
            self._calculations.submit(partial(self._decode_payloads, payloads), self._add_responses)

    def _decode_payloads(self, payloads: dict[int, bytes]) -> Mapping[int, Segmented | str]:
        """Return by holder ID the symbols, or why they are wrong."""
        try:
            return self._coder.decode_responses(payloads, self._closed_sum.response_tags)
        except (FieldError, TagError) as error:
            if len(payloads) == 1:
                return dict.fromkeys(payloads, str(error))
        return {key: self._decode_payloads({key: payload})[key] for key, payload in payloads.items()}

    def _add_responses(self, responses: Mapping[int, Segmented | str]) -> None:
        for holder_id, response in responses.items():
            if isinstance(response, str):
                self._reject_response(holder_id, response)
            elif not self.can_decode():
                self._responses[holder_id] = response

    def _reject_response(self, holder_id: int, reason: str) -> None:
        self._observations.record_fault(holder_id, "response", self._plan.round_id, reason)
        self._answered_ids.discard(holder_id)
        self._incomplete_ids.add(holder_id)
        if not self._scheme.can_unmask(self.participant_ids, self._responder_ids - self._incomplete_ids):
            self._observations.fatal_fault_ids.add(holder_id)

    def get_unanswered_ids(self) -> set[int]:
        """Return the holders without a valid response or, before Unmask, without a confirmation."""
        if not self.has_quorum:
            return set(self._plan.layout.holder_ids) - self._confirmations.keys()
        return set(self._responder_ids) - self._answered_ids

    def can_finish(self, reachable_ids: Set[int]) -> bool:
        """Return whether the answers so far and those that `reachable_ids` may still send suffice."""
        responder_ids = ((reachable_ids & set(self.holder_ids)) - self._incomplete_ids) | self._answered_ids
        return self._scheme.can_unmask(self.participant_ids, responder_ids) and self._plan.has_quorum(
            reachable_ids | self._confirmations.keys(), self.participant_ids
        )

    def can_decode(self) -> bool:
        return self._scheme.can_unmask(self.participant_ids, self._responses.keys())

    def can_decode_with_fewer(self, response_count: int) -> bool:
        """Return whether fewer than `response_count` responses may suffice."""
        responder_ids = sorted(self._responder_ids)[: max(response_count - 1, 0)]
        return self._scheme.can_unmask(self.participant_ids, responder_ids)

    def decode_sum(self) -> DecodedSum:
        """Raise ChecksumError unless the result is the exact sum. Requires `can_decode`."""
        masked_sum = self._closed_sum.masked_sum
        try:
            total, checksums = self._coder.decode_sum(masked_sum, self.participant_ids, self._responses)
        except ChecksumError as error:
            if not self._scheme.vector_format.wrap_capacity and not isinstance(error, MaskedSumError):
                self._observations.wrong_sum_ids = self.participant_ids
            raise
        self._observations.has_exact_sum = True
        aggregate = encode_aggregate(total, self._coder.context, checksums)
        del total
        # The model is built from the stored bytes, as at every other node, so damage during encoding costs one round.
        try:
            return DecodedSum(verify_aggregate(aggregate, self._plan.round_id, self.participant_ids), aggregate)
        except ProtocolError as error:
            raise ChecksumError(str(error)) from None

    def build_saved_commit(
        self, decoded: DecodedSum, next_model: Model, closed_round_count: int, has_checkpoint: bool
    ) -> Commit:
        """Return the RoundSaved commit. `next_model` is the result of applying `decoded.total`."""
        body = RoundSaved(
            self._plan.round_id,
            self._closed_body.participant_ids,
            closed_round_count,
            compute_digest(decoded.aggregate),
            next_model.digest,
            has_checkpoint,
            used_key_bytes=self._closed_sum.pad_count * get_pad_bytes(self._scheme),
            drawn_key_bytes=self._plan.count_key_bytes(self._scheme),
            job_round_count=next_model.round_count,
            job_spent_cost=float(next_model.spent_cost),
            is_last=next_model.is_finished,
        )
        return Commit(body, (decoded.aggregate, next_model.serialize()) if has_checkpoint else (decoded.aggregate,))

    def _require_holder(self, hospital_id: int) -> None:
        if hospital_id not in self._plan.layout.holder_ids:
            raise ProtocolError(f"hospital_id={hospital_id} is not a holder of round_id={self._plan.round_id}")
