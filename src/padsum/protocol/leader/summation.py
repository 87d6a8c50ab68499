"""The content of an open round at the leader: uploads, acknowledgements and the participant list. It has no timers."""

from collections.abc import Collection, Set
from dataclasses import dataclass

from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.masking.errors import FieldError, TagError
from padsum.masking.scheme import Scheme
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.decoding import ClosedSum
from padsum.protocol.leader.effects import Commit
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.log import RoundClosed
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.plan import RoundPlan
from padsum.protocol.roster import Roster
from padsum.protocol.round_messages import Acknowledge, Manifest, Upload
from padsum.protocol.signing import compute_digest, encode_canonically


@dataclass
class _ReceivedUpload:
    # Decoded symbols can take twice the memory, and are needed again only if the sender is not listed.
    payload: bytes
    manifest: Manifest
    recipient_ids: frozenset[int]
    # The aggregator that has the payload, if any.
    aggregator_id: int | None = None


class Summation:
    """Adds the uploads of one round, and writes what it learns about hospitals and links to `observations`."""

    def __init__(self, plan: RoundPlan, scheme: Scheme, roster: Roster, observations: RoundObservations) -> None:
        self.participant_ids: tuple[int, ...] = ()
        self._groups: tuple[tuple[int, ...], ...] = ()
        self._plan = plan
        self._scheme = scheme
        self._roster = roster
        self._observations = observations
        self._uploads: dict[int, _ReceivedUpload] = {}
        self._coder = RoundCoder(scheme, plan.checksum_context)
        self._masked_sum = MaskedSum(self._coder)
        self._answered_ids: dict[int, set[int]] = {holder_id: set() for holder_id in plan.layout.holder_ids}
        self._usable_ids: dict[int, set[int]] = {holder_id: set() for holder_id in plan.layout.holder_ids}

    @property
    def uploader_ids(self) -> Set[int]:
        return self._uploads.keys()

    def add_upload(self, hospital_id: int, upload: Upload, aggregator_id: int | None = None) -> bool:
        """Add the first upload of a hospital. Return False if it has wrong symbols; the hospital remains a holder.

        With `aggregator_id`, that aggregator has verified and added the upload.
        """
        manifest = upload.signed_manifest.manifest
        if manifest.sender_id != hospital_id:
            raise ProtocolError(f"hospital_id={hospital_id} sent the manifest of sender_id={manifest.sender_id}")
        if aggregator_id is not None:
            recipient_ids = self._scheme.get_recipient_ids(hospital_id, manifest.skipped_ids)
            self._uploads[hospital_id] = _ReceivedUpload(b"", manifest, frozenset(recipient_ids), aggregator_id)
            return True
        recipient_ids = verify_manifest(upload.signed_manifest, self._plan, self._scheme, self._roster)
        try:
            self._masked_sum.add_upload(hospital_id, manifest.skipped_ids, manifest.tags, upload.payload)
        except (FieldError, TagError) as error:
            self._observations.record_fault(hospital_id, "upload", self._plan.round_id, error)
            return False
        self._uploads[hospital_id] = _ReceivedUpload(upload.payload, manifest, frozenset(recipient_ids))
        return True

    def add_acknowledgement(self, holder_id: int, message: Acknowledge) -> None:
        sender_ids = {*message.verified_ids, *message.missing_ids, *message.corrupt_ids}
        if holder_id not in self._answered_ids or not sender_ids <= self._uploads.keys():
            raise ProtocolError(f"hospital_id={holder_id} acknowledged manifests that it was not sent")
        self._answered_ids[holder_id] |= sender_ids
        self._usable_ids[holder_id].update(message.verified_ids)
        for ids, pads in (
            (message.verified_ids, self._observations.verified_pads),
            (message.missing_ids, self._observations.missing_pads),
            (message.corrupt_ids, self._observations.corrupt_pads),
        ):
            pads.update(
                (sender_id, holder_id) for sender_id in ids if holder_id in self._uploads[sender_id].recipient_ids
            )

    def has_acknowledged_all(self, holder_id: int) -> bool:
        """Return whether the holder has answered the manifest of every upload so far."""
        return len(self._answered_ids.get(holder_id, ())) == len(self._uploads)

    def select_complete_holders(self, holder_ids: Collection[int], participant_ids: Collection[int]) -> set[int]:
        """Return those of `holder_ids` that have acknowledged every pad of this list."""
        return {holder_id for holder_id in holder_ids if self._usable_ids[holder_id].issuperset(participant_ids)}

    def select_list(self, holder_ids: Collection[int]) -> bool:
        """Set `participant_ids` to a safe list that `holder_ids` can unmask. Return False if none exists."""
        if len(holder_ids) < self._plan.confirmation_threshold:
            return False
        selection = self._scheme.select_participants(
            {sender_id: upload.manifest.skipped_ids for sender_id, upload in self._uploads.items()},
            {
                holder_id: self._uploads.keys() - self._usable_ids[holder_id]
                for holder_id in sorted(holder_ids)
                if self._answered_ids[holder_id]
            },
            self._plan.policy.min_participants,
            margin=self._plan.layout.spare_count,
        )
        if selection is not None:
            self.participant_ids, self._groups = selection
        return selection is not None

    def group_remote_senders(self) -> dict[int, tuple[int, ...]]:
        """Return the listed hospitals whose payloads are at aggregators, by aggregator ID."""
        sender_ids: dict[int, list[int]] = {}
        for sender_id in self.participant_ids:
            if (aggregator_id := self._uploads[sender_id].aggregator_id) is not None:
                sender_ids.setdefault(aggregator_id, []).append(sender_id)
        return {aggregator_id: tuple(group) for aggregator_id, group in sender_ids.items()}

    def build_closed_commit(self, partial_sums: Collection[bytes] = ()) -> Commit:
        """Return the RoundClosed commit. `partial_sums` has one item for each group of `group_remote_senders`."""
        participant_ids, groups = self.participant_ids, self._groups
        if len(partial_sums) != (group_count := len(self.group_remote_senders())):
            raise ProtocolError(f"only {len(partial_sums)} of {group_count} aggregators returned their partial sums")
        for partial_sum in partial_sums:
            self._masked_sum.merge_partial_sum(partial_sum)
        for sender_id in self._uploads.keys() - set(participant_ids):
            if (upload := self._uploads[sender_id]).aggregator_id is None:
                self._masked_sum.remove_upload(sender_id, upload.manifest.skipped_ids, upload.payload)
        manifests = [self._uploads[sender_id].manifest for sender_id in participant_ids]
        response_tags = self._coder.compute_response_tags(
            {manifest.sender_id: manifest.skipped_ids for manifest in manifests},
            {manifest.sender_id: manifest.tags for manifest in manifests},
        )
        blob = encode_canonically(ClosedSum(groups, response_tags, memoryview(self._masked_sum.encode())))
        body = RoundClosed(self._plan.round_id, self._plan.plan_hash, participant_ids, compute_digest(blob), self._plan)
        return Commit(body, (blob,))

    def explain_missing_list(self, holder_ids: Collection[int]) -> str:
        """Return why `select_list` has returned False."""
        layout = self._plan.layout
        max_skip_count = max((len(upload.manifest.skipped_ids) for upload in self._uploads.values()), default=0)
        return (
            "too few holders have the pads of any safe participant list: "
            f"{len(holder_ids)} of {len(layout.holder_ids)} holders are connected, "
            f"{len(self.select_complete_holders(holder_ids, self._uploads))} have every pad, "
            f"spare_count={layout.spare_count}, "
            f"{len(self._uploads)} uploads skip up to {max_skip_count} links, skip_limit={layout.skip_limit}"
        )

    def release_payloads(self) -> None:
        """Free the uploads' memory once the round is closed or lost. Acknowledgements may still be added."""
        for upload in self._uploads.values():
            upload.payload = b""
        self._masked_sum = MaskedSum(self._coder)  # Its pages are not allocated until they are written.
