"""One hospital's part in one round, as a contributor, a holder or both. Its pads exist only in this object."""

import math
import os
from collections.abc import Callable, Collection, Mapping
from functools import cached_property
from typing import Literal, NamedTuple

from padsum.compatibility import SNAPSHOT_CLUSTER_VERSION
from padsum.events import ListConfirmed, MessageRefused, PadsDestroyed, PadsReceived, PadsUsed, ResponseSent
from padsum.masking.coder import RoundCoder, Segmented
from padsum.masking.field import compute_magnitude
from padsum.masking.id_sets import pack_ids
from padsum.masking.layout import build_scheme, get_pad_bytes, get_responder_ids
from padsum.masking.pad import Pad, check_expiry, consume_pads
from padsum.masking.segments import get_pad_format
from padsum.masking.task import IntegerVector
from padsum.protocol.errors import ProtocolError
from padsum.protocol.hospital.checks import check_list, compute_list_digest, verify_confirmations
from padsum.protocol.hospital.effects import (
    DrawPads,
    Effect,
    FetchPads,
    RecordEvent,
    RecordRelease,
    RecordUpdate,
    Send,
    VoidPads,
)
from padsum.protocol.log import RoundClosed
from padsum.protocol.macs import Authenticator
from padsum.protocol.manifests import UPLOAD_ID_BYTES, authenticate_manifest, read_manifest_parts
from padsum.protocol.model import Model
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import (
    Acknowledge,
    Close,
    Confirm,
    Manifest,
    Manifests,
    Reject,
    Response,
    Unmask,
    Upload,
    truncate_text,
)
from padsum.protocol.signing import Signer, compute_digest, encode_canonically


def record_pad_receipt(request: DrawPads | FetchPads, pads: Mapping[int, Pad]) -> RecordEvent:
    key_ids = tuple(pad.key_id for pad in pads.values())
    operation: Literal["enc_keys", "dec_keys"] = "enc_keys" if isinstance(request, DrawPads) else "dec_keys"
    request_times: tuple[float, ...] = ()
    if any(pad.requested_at is not None for pad in pads.values()):
        request_times = tuple(
            request.requested_at if pad.requested_at is None else pad.requested_at for pad in pads.values()
        )
    return RecordEvent(
        PadsReceived(request.round_id, operation, tuple(pads), key_ids, request.requested_at, request_times)
    )


def destroy_pads(round_id: int, pads: list[Pad]) -> list[Effect]:
    for pad in pads:
        pad.destroy()
    return [RecordEvent(PadsDestroyed(round_id, tuple(pad.key_id for pad in pads)))] if pads else []


def _get_expiry_time(pads: list[Pad]) -> float:
    return min((pad.expires_at for pad in pads), default=math.inf)


def _zero_symbols(arrays: Segmented) -> None:
    for symbols in arrays:
        symbols.fill(0)


class _UploadContent(NamedTuple):
    vector: IntegerVector
    skipped_ids: tuple[int, ...]
    recipient_ids: tuple[int, ...]
    # It is chosen after the other fields, so two runs from a memory snapshot share it only if they share those.
    nonce: bytes


class HospitalRound:
    """`clock` is read again after the arithmetic, so that a pause cannot carry a result past a pad's expiry."""

    def __init__(
        self,
        hospital_id: int,
        plan: RoundPlan,
        roster: Roster,
        signer: Signer,
        clock: Callable[[], float],
        min_key_timeout_s: float = 0.0,
    ) -> None:
        self.plan = plan
        self.round_id = plan.round_id
        self.timeout_at = clock() + plan.timeout_s
        self.is_holder = hospital_id in plan.layout.holder_ids
        self._hospital_id = hospital_id
        self._authenticator = Authenticator(hospital_id, signer, roster, plan.plan_hash)
        self._clock = clock
        self._min_key_timeout_s = min_key_timeout_s
        self._scheme = build_scheme(plan.layout, plan.task, plan.policy)
        self.prime = self._scheme.vector_format.field.prime
        self._pad_format = get_pad_format(self._scheme.segments)
        self._pad_bytes = get_pad_bytes(self._scheme)
        self.max_held_bytes = self._pad_bytes * len(plan.layout.contributor_ids) * self.is_holder
        self._has_upload_ids = roster.cluster_version >= SNAPSHOT_CLUSTER_VERSION
        self._unmasked: _UploadContent | None = None
        self._own_upload_id = b""
        # In a graph, the peers whose edge has no pad.
        self._withheld_ids: set[int] = set()
        self._drawn_pads: list[Pad] = []
        self._retained: Segmented | None = None
        # By the sender of an authentic manifest.
        self._skips: dict[int, tuple[int, ...]] = {}
        self._upload_ids: dict[int, bytes] = {}
        self._tags: dict[int, bytes] = {}
        self._unfetched_key_ids: dict[int, bytes] = {}
        # A held pad has been converted to its symbols, and remains for its key ID and its expiry.
        self._held_pads: dict[int, Pad] = {}
        self._held_symbols: dict[int, Segmented] = {}
        self._participant_ids: tuple[int, ...] | None = None
        self._list_digest = b""
        self._signer_ids: tuple[int, ...] | None = None
        self._response: Send | None = None

    @property
    def is_drawing(self) -> bool:
        return self._unmasked is not None

    @cached_property
    def _coder(self) -> RoundCoder:
        """Its memory grows with the plan's vector, so a refused plan must not create it."""
        return RoundCoder(self._scheme, self.plan.checksum_context)

    def check_skips(self, skipped_ids: tuple[int, ...]) -> tuple[int, ...]:
        """Return the peers that need a pad. Raise PadsumError if the scheme cannot do without `skipped_ids`."""
        peer_ids = self._scheme.get_recipient_ids(self._hospital_id, skipped_ids)
        # In a graph, all edges of a hospital may be drawn by its peers.
        if skipped_ids and not peer_ids:
            raise ProtocolError("the plan skips every link")
        return peer_ids

    def request_pads(self, vector: IntegerVector, skipped_ids: tuple[int, ...]) -> DrawPads:
        """Fix the upload's content before any pad exists, so that a copy of this process cannot mask other values."""
        if vector.shape != (self.plan.task.length,) or compute_magnitude(vector) > self.plan.task.bound:
            raise ProtocolError("the quantized update does not fit the task's length and bound")
        plan, peer_ids = self.plan, self.check_skips(skipped_ids)
        self._unmasked = _UploadContent(vector, skipped_ids, peer_ids, os.urandom(UPLOAD_ID_BYTES))
        implicit_count, spare_count = 0, len(peer_ids)
        if plan.layout.scheme == "striped":
            implicit_count = len(peer_ids) - len(self._scheme.get_upload_rows(self._hospital_id, skipped_ids))
            spare_count = plan.layout.spare_count
        return DrawPads(
            self.round_id,
            peer_ids,
            self._pad_bytes,
            plan.timeout_s,
            self._clock(),
            plan.plan_hash,
            self._min_key_timeout_s,
            implicit_count,
            spare_count,
        )

    def mask_update(self, pads: Mapping[int, Pad], model: Model) -> list[Effect]:
        """Consume `pads` and return the upload for the job of `model`. A failure also consumes the update."""
        if self._unmasked is None:
            raise ProtocolError(f"round_id={self.round_id} has no update to mask")
        (vector, skipped_ids, recipient_ids, nonce), self._unmasked = self._unmasked, None
        if missing_ids := set(recipient_ids) - pads.keys():
            raise ProtocolError(f"the links to peer_ids={sorted(missing_ids)} have no key")
        ordered_pads = [pads[peer_id] for peer_id in recipient_ids]
        key_ids = tuple(pad.key_id for pad in ordered_pads)
        pad_symbols = consume_pads(ordered_pads, self._pad_format, self._clock())
        withheld_rows = [row for row, pad in enumerate(ordered_pads) if pad.is_withheld]
        if self.plan.layout.scheme == "graph":
            self._withheld_ids = {recipient_ids[row] for row in withheld_rows}
        try:
            if withheld_rows:
                self._coder.replace_withheld_pads(self._hospital_id, vector, pad_symbols, skipped_ids, withheld_rows)
            tags = self._coder.compute_tags(pad_symbols)
            payload, self._retained = self._coder.mask_update(self._hospital_id, vector, pad_symbols, skipped_ids)
        finally:
            _zero_symbols(pad_symbols)
        self._drawn_pads = ordered_pads
        references = tuple(pad.reference for pad in ordered_pads)
        if self._has_upload_ids:
            self._own_upload_id = compute_digest(encode_canonically((nonce, references)))[:UPLOAD_ID_BYTES]
        manifest = Manifest(self.plan.plan_hash, self._hospital_id, skipped_ids, references, tags, self._own_upload_id)
        upload = Upload(self.round_id, authenticate_manifest(manifest, self._scheme, self._authenticator), payload)
        used_at = self._clock()
        check_expiry(ordered_pads, used_at)
        expires_at = _get_expiry_time(ordered_pads)
        return [
            RecordUpdate(self.round_id, vector),
            RecordEvent(PadsUsed(self.round_id, "mask", recipient_ids, key_ids, used_at, expires_at)),
            Send(upload, expires_at=expires_at, model=model, is_release=bool(self.plan.site_count)),
        ]

    def handle_manifests(self, message: Manifests) -> list[Effect]:
        self._require_holder()
        parts, unauthentic_ids = read_manifest_parts(message, self.plan, self._scheme, self._authenticator)
        effects: list[Effect] = [self._record_invalid_macs("manifest", unauthentic_ids)] if unauthentic_ids else []
        # A sender's first authentic part stands, so no second pad is ever fetched for it.
        parts = {sender_id: part for sender_id, part in parts.items() if sender_id not in self._skips}
        unauthentic_ids -= self._skips.keys()
        key_ids = {sender_id: part.key_id for sender_id, part in parts.items() if part.key_id}
        self._skips |= {sender_id: part.skipped_ids for sender_id, part in parts.items()}
        self._upload_ids |= {sender_id: part.upload_id for sender_id, part in parts.items()}
        self._tags |= {sender_id: parts[sender_id].tag for sender_id in key_ids}
        self._unfetched_key_ids |= key_ids
        if parts or unauthentic_ids:
            padless_ids = tuple(parts.keys() - key_ids.keys())
            effects.append(
                FetchPads(
                    self.round_id,
                    key_ids,
                    self._pad_bytes,
                    self._clock(),
                    padless_ids,
                    tuple(unauthentic_ids),
                    self._min_key_timeout_s,
                )
            )
        return effects

    def handle_fetched_pads(self, request: FetchPads, pads: Mapping[int, Pad]) -> list[Effect]:
        self._held_pads |= pads
        expected_tags = {sender_id: self._tags.pop(sender_id) for sender_id in request.key_ids_by_peer}
        for sender_id in pads:
            del self._unfetched_key_ids[sender_id]
        matrices = consume_pads(list(pads.values()), self._pad_format, self._clock(), are_copies=True)
        tags = self._coder.compute_tags(matrices)
        verified_ids, corrupt_ids = [], []
        for index, sender_id in enumerate(pads):
            symbols = [matrix[index] for matrix in matrices]
            if self._coder.get_tag(tags, index) == expected_tags[sender_id]:
                self._held_symbols[sender_id] = symbols
                verified_ids.append(sender_id)
            else:
                _zero_symbols(symbols)
                corrupt_ids.append(sender_id)
        missing_ids = tuple(request.key_ids_by_peer.keys() - pads.keys())
        usable_ids = pack_ids((*verified_ids, *request.padless_ids))
        return [
            *destroy_pads(self.round_id, [self._held_pads.pop(sender_id) for sender_id in corrupt_ids]),
            Send(Acknowledge(self.round_id, usable_ids, missing_ids, (*corrupt_ids, *request.unauthentic_ids))),
        ]

    def confirm_list(self, message: Close) -> list[Effect]:
        """This process confirms one list per plan, and no other process has the plan's boot nonce."""
        body = message.entry.body
        if not isinstance(body, RoundClosed) or (body.round_id, body.plan_hash) != (self.round_id, self.plan.plan_hash):
            raise ProtocolError("the participant list belongs to another plan")
        participant_ids = tuple(body.participant_ids)
        if self._participant_ids not in (None, participant_ids):
            raise ProtocolError("this holder has already confirmed another list for this plan")
        is_recording = self._hospital_id in self.plan.get_recording_ids(participant_ids)
        if self.is_holder or not is_recording:
            self._require_holder()
            check_list(participant_ids, message.groups, self.plan, self._scheme, self._skips)
        self._participant_ids = participant_ids
        self._list_digest = compute_list_digest(participant_ids, self._upload_ids)
        event = ListConfirmed(self.round_id, self.plan.plan_hash, participant_ids, message.groups)
        macs = (self._authenticator.create_mac("list", key, self._list_digest) for key in self.plan.layout.holder_ids)
        # A pad whose tag is still pending is being fetched.
        can_respond = self._response is not None or self._find_sender_ids(self._tags.keys()) is not None
        confirmation = RecordEvent(event), Send(Confirm(self.round_id, b"".join(macs), can_respond))
        return (
            [RecordRelease(self.plan.plan_hash, participant_ids, confirmation)] if is_recording else list(confirmation)
        )

    def handle_unmask(self, message: Unmask) -> list[Effect]:
        self._require_holder()
        if self._participant_ids is None:
            raise ProtocolError("this holder has confirmed no list")
        signer_ids = verify_confirmations(
            message.macs, self._participant_ids, self._list_digest, self.plan, self._authenticator
        )
        if not self.plan.has_quorum(set(signer_ids), self._participant_ids):
            rejected_ids = tuple(message.macs.keys() - signer_ids)
            return [self._record_invalid_macs("list", rejected_ids), Send(Reject(self.round_id, rejected_ids))]
        self._signer_ids = signer_ids
        if self._response is not None:
            return [self._response] if self._clock() < self._response.expires_at else []
        return self.compute_response()

    def compute_response(self) -> list[Effect]:
        """Return the one response of this round if it is due and can be complete, and otherwise nothing."""
        if self._participant_ids is None or self._signer_ids is None or self._response is not None:
            return []
        if (sender_ids := self._find_sender_ids(())) is None:
            return []
        # The pads stay listed until the last check has passed, so that a failure records their destruction.
        pads = [self._held_pads[sender_id] for sender_id in sender_ids]
        symbols = [self._held_symbols[sender_id] for sender_id in sender_ids]
        payload = self._coder.compute_response(self._hospital_id, self._participant_ids, symbols, self._retained)
        used_at = self._clock()
        check_expiry(pads + self._drawn_pads, used_at)
        for sender_id in sender_ids:
            del self._held_pads[sender_id]
        destruction = self._destroy_secrets()
        key_ids, expires_at = tuple(pad.key_id for pad in pads), _get_expiry_time(pads + self._drawn_pads)
        self._response = Send(Response(self.round_id, payload), expires_at=expires_at)
        return [
            RecordEvent(PadsUsed(self.round_id, "response", sender_ids, key_ids, used_at, expires_at)),
            RecordEvent(ResponseSent(self.round_id, self.plan.plan_hash, self._participant_ids, self._signer_ids)),
            self._response,
            *destruction,
        ]

    def check_saved_list(self, participant_ids: Collection[int]) -> None:
        """Raise ProtocolError if this hospital has confirmed another list."""
        if self._participant_ids not in (None, tuple(participant_ids)):
            raise ProtocolError(f"the published list of round_id={self.round_id} is not the confirmed one")

    def end(self) -> list[Effect]:
        return [*self._destroy_secrets(), VoidPads(self.round_id, self._unfetched_key_ids)]

    def _record_invalid_macs(self, purpose: str, sender_ids: Collection[int]) -> RecordEvent:
        reason = f"the {purpose} MAC is invalid for hospital_ids={sorted(sender_ids)}"
        return RecordEvent(MessageRefused("leader", self.round_id, truncate_text(reason)))

    def _find_sender_ids(self, expected_ids: Collection[int]) -> tuple[int, ...] | None:
        """Return whose pads the response needs, or None if a pad or this hospital's own share is missing."""
        participant_ids = self._participant_ids or ()
        if self._hospital_id not in get_responder_ids(self.plan.layout, participant_ids):
            return None
        if self._hospital_id in participant_ids and (
            self._retained is None
            or self._upload_ids[self._hospital_id] != self._own_upload_id
            or not self._withheld_ids.isdisjoint(participant_ids)
        ):
            return None
        skips = {sender_id: self._skips[sender_id] for sender_id in participant_ids}
        sender_ids = self._scheme.get_sender_ids(self._hospital_id, skips)
        available_ids = {*self._held_symbols, *expected_ids}
        return sender_ids if available_ids.issuperset(sender_ids) else None

    def _destroy_secrets(self) -> list[Effect]:
        for symbols in (self._retained or (), *self._held_symbols.values()):
            _zero_symbols(symbols)
        pads = list(self._held_pads.values())
        self._held_pads, self._held_symbols, self._retained = {}, {}, None
        return destroy_pads(self.round_id, pads)

    def _require_holder(self) -> None:
        if not self.is_holder:
            raise ProtocolError(f"this hospital is not a holder of round_id={self.round_id}")
