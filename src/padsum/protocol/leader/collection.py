"""The leader's side of an open round: Upload, Acknowledge and the choice of the participant list."""

import math
from collections.abc import Collection, Set
from dataclasses import dataclass

from padsum.masking.scheme import Scheme
from padsum.protocol.aggregate import encode_aggregate
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.effects import Commit, Effect, Send
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.leader.latency import LatencyHistory, PhaseTimer
from padsum.protocol.log import RoundClosed
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import Acknowledge, Decline, Manifests, SignedManifest, Upload
from padsum.protocol.signing import compute_digest

# The rest of the plan's timeout is for unmasking, a failover included.
OPEN_TIMEOUT_FRACTION = 0.5
# Each batch of manifests costs every holder one request per key server.
MANIFEST_BATCH_INTERVAL_S = 0.25


@dataclass
class _ReceivedUpload:
    # Decoded symbols can take twice the memory, and are needed again only if the sender is not listed.
    payload: bytes
    skipped_ids: tuple[int, ...]
    recipient_ids: frozenset[int]


class OpenRound:
    def __init__(
        self,
        plan: RoundPlan,
        scheme: Scheme,
        roster: Roster,
        connected_ids: Collection[int],
        latencies: tuple[LatencyHistory, LatencyHistory],
        now: float,
    ) -> None:
        self.plan = plan
        self.opened_at = now
        self.observations = RoundObservations(len(plan.layout.member_ids))
        self.uploads: dict[int, _ReceivedUpload] = {}
        self.masked_sum = scheme.create_masked_sum()
        self.holder_ids = set(plan.layout.holder_ids).intersection(connected_ids)
        self._scheme = scheme
        self._roster = roster
        upload_latencies, self._acknowledge_latencies = latencies
        self._upload_timer = PhaseTimer(upload_latencies, set(plan.layout.contributor_ids) & set(connected_ids), now)
        self._acknowledge_timer: PhaseTimer | None = None
        self._unsent_manifests: list[SignedManifest] = []
        self._send_manifests_at = math.inf
        self._answered_ids: dict[int, set[int]] = {holder_id: set() for holder_id in plan.layout.holder_ids}
        self._usable_ids: dict[int, set[int]] = {holder_id: set() for holder_id in plan.layout.holder_ids}
        self._timeout_at = now + plan.timeout_s * OPEN_TIMEOUT_FRACTION
        self._is_decided = False
        self.deadline = self._timeout_at
        self.failure_reason: str | None = None

    def handle_upload(self, hospital_id: int, upload: Upload, now: float) -> None:
        """A late upload is dropped; its pads are never subtracted, so it stays hidden."""
        if self._acknowledge_timer is None and not self._is_decided and hospital_id not in self.uploads:
            manifest = upload.signed_manifest.manifest
            if manifest.sender_id != hospital_id:
                raise ProtocolError(f"hospital_id={hospital_id} sent the manifest of sender_id={manifest.sender_id}")
            recipient_ids = verify_manifest(upload.signed_manifest, self.plan, self._scheme, self._roster)
            received = _ReceivedUpload(upload.payload, manifest.skipped_ids, frozenset(recipient_ids))
            self._add_upload(hospital_id, received, sign=1)
            self.uploads[hospital_id] = received
            self._unsent_manifests.append(upload.signed_manifest)
            self._send_manifests_at = min(self._send_manifests_at, now + MANIFEST_BATCH_INTERVAL_S)
        self._upload_timer.record_arrival(hospital_id, now)

    def handle_acknowledgement(self, holder_id: int, message: Acknowledge, now: float) -> None:
        sender_ids = {*message.verified_ids, *message.missing_ids, *message.corrupt_ids}
        if holder_id not in self._answered_ids or not sender_ids <= self.uploads.keys():
            raise ProtocolError(f"hospital_id={holder_id} acknowledged manifests that it was not sent")
        self._answered_ids[holder_id] |= sender_ids
        self._usable_ids[holder_id].update(message.verified_ids)
        for ids, pads in (
            (message.verified_ids, self.observations.verified_pads),
            (message.missing_ids, self.observations.missing_pads),
            (message.corrupt_ids, self.observations.corrupt_pads),
        ):
            pads.update(
                (sender_id, holder_id) for sender_id in ids if holder_id in self.uploads[sender_id].recipient_ids
            )
        if self._acknowledge_timer is not None and len(self._answered_ids[holder_id]) == len(self.uploads):
            self._acknowledge_timer.record_arrival(holder_id, now)

    def handle_decline(self, hospital_id: int, message: Decline, now: float) -> None:
        if not self._is_decided:
            self.observations.failures.setdefault(hospital_id, message.reason)
        self._upload_timer.remove(hospital_id, now)
        if not message.is_holding:
            self.handle_disconnect(hospital_id, now)

    def handle_disconnect(self, hospital_id: int, now: float) -> None:
        if not self._is_decided:
            self.holder_ids.discard(hospital_id)
        self._upload_timer.remove(hospital_id, now)
        if self._acknowledge_timer is not None:
            self._acknowledge_timer.remove(hospital_id, now)

    def has_sent_manifests(self, holder_id: int) -> bool:
        """Return whether this holder has been sent every manifest, without which it cannot confirm a list."""
        return holder_id in self.holder_ids or len(self._answered_ids.get(holder_id, ())) == len(self.uploads)

    def get_overdue_ids(self) -> set[int]:
        """Return the holders that still owe an acknowledgement."""
        return set() if self._acknowledge_timer is None else self._acknowledge_timer.pending_ids

    def get_complete_holder_ids(self, participant_ids: Collection[int]) -> set[int]:
        """Return the connected holders that have acknowledged every pad of this list."""
        return {holder_id for holder_id in self.holder_ids if self._usable_ids[holder_id].issuperset(participant_ids)}

    def poll(self, silent_ids: Set[int], now: float) -> list[Effect]:
        """Return the effects that are due. A round ends with a Commit of its list, or with a `failure_reason`.

        A phase ends once it awaits only `silent_ids`. Until then their messages count like any others.
        """
        effects: list[Effect] = []
        if self._is_decided:
            return effects
        if self._acknowledge_timer is None:
            has_minimum = len(self.uploads) >= self.plan.policy.min_participants
            # Part of the timeout is kept for the acknowledgements.
            latest_at = self.opened_at + 0.7 * (self._timeout_at - self.opened_at)
            ends_at = min(self._upload_timer.get_deadline(), latest_at)
            if self._upload_timer.pending_ids <= silent_ids:
                ends_at = now
            elif not has_minimum:
                ends_at = latest_at
            if now >= ends_at and not has_minimum:
                minimum = self.plan.policy.min_participants
                self._finish(f"upload_count={len(self.uploads)} is below min_participants={minimum}")
                return effects
            if self._unsent_manifests and now >= min(ends_at, self._send_manifests_at):
                effects.append(
                    Send(tuple(self.holder_ids), Manifests(self.plan.round_id, tuple(self._unsent_manifests)))
                )
                self._unsent_manifests, self._send_manifests_at = [], math.inf
            if now < ends_at:
                self.deadline = min(ends_at, self._send_manifests_at)
                return effects
            self._upload_timer.finish()
            awaited_ids = [
                holder_id for holder_id in self.holder_ids if len(self._answered_ids[holder_id]) < len(self.uploads)
            ]
            answered_count = len(self.holder_ids) - len(awaited_ids)
            self._acknowledge_timer = PhaseTimer(self._acknowledge_latencies, awaited_ids, now, answered_count)
        self.deadline = min(self._acknowledge_timer.get_deadline(), self._timeout_at)
        expected_ids = self._acknowledge_timer.pending_ids - silent_ids
        # A holder whose upload is overdue gets a second timeout only if no list exists without it.
        if expected_ids - self._upload_timer.pending_ids and now < self.deadline:
            return effects
        if (participant_ids := self._select_participants()) is not None:
            return [*effects, self._close(participant_ids)]
        if expected_ids and now < self._timeout_at:
            self.deadline = self._timeout_at
        else:
            self._finish(self._explain_missing_list())
        return effects

    def _add_upload(self, sender_id: int, upload: _ReceivedUpload, sign: int) -> None:
        length = self._scheme.get_upload_length(sender_id, upload.skipped_ids)
        symbols = self._scheme.field.decode(upload.payload, length)
        self._scheme.add_upload(self.masked_sum, sender_id, symbols, upload.skipped_ids, sign)

    def _explain_missing_list(self) -> str:
        layout = self.plan.layout
        full_count = sum(not upload.skipped_ids for upload in self.uploads.values())
        return (
            "too few holders have the pads of any safe participant list: "
            f"{len(self.holder_ids)} of {len(layout.holder_ids)} holders are connected, "
            f"{len(self.get_complete_holder_ids(self.uploads))} have every pad, spare_count={layout.spare_count}, "
            f"{full_count} of {len(self.uploads)} uploads skip no link"
        )

    def _select_participants(self) -> tuple[int, ...] | None:
        if len(self.holder_ids) < self.plan.confirmation_threshold:
            return None
        return self._scheme.select_participants(
            {sender_id: upload.skipped_ids for sender_id, upload in self.uploads.items()},
            {
                holder_id: self.uploads.keys() - self._usable_ids[holder_id]
                for holder_id in sorted(self.holder_ids)
                if self._answered_ids[holder_id]
            },
            self.plan.policy.min_participants,
            margin=self.plan.layout.spare_count,
        )

    def _close(self, participant_ids: tuple[int, ...]) -> Commit:
        for sender_id in self.uploads.keys() - set(participant_ids):
            self._add_upload(sender_id, self.uploads[sender_id], sign=-1)
        blob = encode_aggregate(self._scheme.reduce(self.masked_sum))
        self._finish()
        return Commit(
            RoundClosed(self.plan.round_id, self.plan.plan_hash, participant_ids, compute_digest(blob)), (blob,)
        )

    def _finish(self, failure_reason: str | None = None) -> None:
        self._is_decided, self.failure_reason = True, failure_reason
        self.deadline = math.inf
        self._upload_timer.finish()
        if self._acknowledge_timer is not None:
            self._acknowledge_timer.finish()
        for upload in self.uploads.values():
            upload.payload = b""
