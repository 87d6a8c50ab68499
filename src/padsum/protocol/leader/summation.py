"""The payloads of an open round at the leader. It has no timers."""

from collections.abc import Collection
from dataclasses import dataclass

from padsum.masking.coder import MaskedSum
from padsum.masking.errors import FieldError, TagError
from padsum.masking.scheme import Scheme
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.effects import Commit
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.leader.listing import Listing
from padsum.protocol.manifests import verify_manifest
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Upload


@dataclass
class _ReceivedUpload:
    # Decoded symbols can take twice the memory, and are needed again only if the sender is not listed.
    payload: bytes
    # The aggregator that has the payload, if any.
    aggregator_id: int | None = None


class Summation(Listing):
    """Adds the uploads of one round, and writes what it learns about hospitals to `observations`."""

    def __init__(self, plan: RoundPlan, scheme: Scheme, observations: RoundObservations) -> None:
        super().__init__(plan, scheme, observations)
        self._uploads: dict[int, _ReceivedUpload] = {}
        self._masked_sum = MaskedSum(self._coder)

    def add_upload(self, hospital_id: int, upload: Upload, aggregator_id: int | None = None) -> bool:
        """Add the first upload of a hospital. Return False if it has wrong symbols; the hospital remains a holder.

        With `aggregator_id`, that aggregator has verified and added the upload.
        """
        manifest = upload.manifest
        if manifest.sender_id != hospital_id:
            raise ProtocolError(f"hospital_id={hospital_id} sent the manifest of sender_id={manifest.sender_id}")
        verify_manifest(manifest, self._plan, self._scheme)
        if aggregator_id is None:
            try:
                self._masked_sum.add_upload(hospital_id, manifest.skipped_ids, manifest.tags, upload.payload)
            except (FieldError, TagError) as error:
                self._observations.record_fault(hospital_id, "upload", self._plan.round_id, error)
                return False
        self._uploads[hospital_id] = _ReceivedUpload(upload.payload, aggregator_id)
        self.add_manifest(manifest)
        return True

    def group_remote_senders(self) -> dict[int, tuple[int, ...]]:
        """Return the listed hospitals whose payloads are at aggregators, by aggregator ID."""
        sender_ids: dict[int, list[int]] = {}
        for sender_id in self.participant_ids:
            if (aggregator_id := self._uploads[sender_id].aggregator_id) is not None:
                sender_ids.setdefault(aggregator_id, []).append(sender_id)
        return {aggregator_id: tuple(group) for aggregator_id, group in sender_ids.items()}

    def build_closed_commit(self, partial_sums: Collection[bytes] = ()) -> Commit:
        """Return the RoundClosed commit. `partial_sums` has one item for each group of `group_remote_senders`."""
        if len(partial_sums) != (group_count := len(self.group_remote_senders())):
            raise ProtocolError(f"only {len(partial_sums)} of {group_count} aggregators returned their partial sums")
        for partial_sum in partial_sums:
            self._masked_sum.merge_partial_sum(partial_sum)
        for sender_id in self._uploads.keys() - set(self.participant_ids):
            if (upload := self._uploads[sender_id]).aggregator_id is None:
                self._masked_sum.remove_upload(sender_id, self.manifests[sender_id].skipped_ids, upload.payload)
        return self.build_closed_commit_from(self._masked_sum.encode())

    def release_payloads(self) -> None:
        """Free the uploads' memory once the round is closed or lost. Acknowledgements may still be added."""
        for upload in self._uploads.values():
            upload.payload = b""
        self._masked_sum = MaskedSum(self._coder)  # Its pages are not allocated until they are written.
