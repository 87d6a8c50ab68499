"""The control content of an open round at the leader: manifests, acknowledgements and the participant list.

It has no timers and no payloads. Sets of senders are bitmaps, so no step visits each (sender, holder) pair.
"""

from collections.abc import Collection, Set
from itertools import islice, repeat

import numpy as np

from padsum.masking.coder import RoundCoder
from padsum.masking.id_sets import convert_from_mask, convert_to_mask, pack_ids
from padsum.masking.scheme import Groups, Scheme
from padsum.protocol.errors import ProtocolError
from padsum.protocol.leader.decoding import ClosedSum
from padsum.protocol.leader.effects import Commit, Send
from padsum.protocol.leader.health import RoundObservations
from padsum.protocol.log import RoundClosed
from padsum.protocol.manifests import NO_PAD_MAC, split_manifests
from padsum.protocol.plan import RoundPlan
from padsum.protocol.round_messages import Acknowledge, Manifest, Manifests
from padsum.protocol.signing import compute_digest, encode_canonically


class Listing:
    """Writes what it learns about links to `observations`."""

    def __init__(self, plan: RoundPlan, scheme: Scheme, observations: RoundObservations) -> None:
        self.participant_ids: tuple[int, ...] = ()
        # By sender ID, in the order of arrival.
        self.manifests: dict[int, Manifest] = {}
        self._groups: Groups = ()
        self._plan = plan
        self._scheme = scheme
        self._observations = observations
        self._coder = RoundCoder(scheme, plan.checksum_context)
        self._uploader_mask = 0
        # By the index of its first manifest: where each batch ends, and its message for each holder.
        self._batches: dict[int, tuple[int, dict[int, Manifests]]] = {}
        # By holder ID: the senders that drew a pad for it, that it has answered, and that it can respond for.
        self._pad_masks = dict.fromkeys(plan.layout.holder_ids, 0)
        self._answered_masks = dict.fromkeys(plan.layout.holder_ids, 0)
        self._usable_masks = dict.fromkeys(plan.layout.holder_ids, 0)
        self._indexed_manifest_count = 0

    @property
    def uploader_ids(self) -> Set[int]:
        return self.manifests.keys()

    def add_manifest(self, manifest: Manifest) -> None:
        """Add a sender's first manifest. It has passed `verify_manifest`, and its payload has been added."""
        self.manifests[manifest.sender_id] = manifest
        self._uploader_mask |= 1 << manifest.sender_id
        if any(map(bytes.endswith, manifest.key_ids, repeat(NO_PAD_MAC))):
            recipient_ids = self._scheme.get_recipient_ids(manifest.sender_id, manifest.skipped_ids)
            self._observations.withheld_pads.update(
                (manifest.sender_id, holder_id)
                for holder_id, reference in zip(recipient_ids, manifest.key_ids, strict=True)
                if reference.endswith(NO_PAD_MAC)
            )

    def build_manifest_messages(self, holder_ids: Collection[int], start: int, stop: int) -> list[Send]:
        """Return each holder's parts of the manifests from index `start` to `stop`, in the order of arrival.

        A batch is split once. A holder that reconnects asks for several earlier batches together.
        """
        messages = []
        while start < stop:
            if start not in self._batches:
                manifests = list(islice(self.manifests.values(), start, stop))
                batch = split_manifests(self._plan.round_id, manifests, self._scheme, self._pad_masks)
                self._batches[start] = stop, batch
            start, batch = self._batches[start]
            messages += [Send([holder_id], message) for holder_id, message in batch.items() if holder_id in holder_ids]
        return messages

    def add_acknowledgement(self, holder_id: int, message: Acknowledge) -> None:
        failed_ids = {*message.missing_ids, *message.corrupt_ids}
        verified_mask = convert_to_mask(message.verified_ids)
        is_expected = self.manifests.keys() >= failed_ids and not verified_mask & ~self._uploader_mask
        if holder_id not in self._answered_masks or not is_expected:
            raise ProtocolError(f"hospital_id={holder_id} acknowledged manifests that it was not sent")
        self._index_pads()
        self._answered_masks[holder_id] |= verified_mask | sum(1 << sender_id for sender_id in failed_ids)
        self._usable_masks[holder_id] |= verified_mask
        observations, pad_mask = self._observations, self._pad_masks[holder_id]
        observations.verified_pads.add_senders(holder_id, verified_mask & pad_mask)
        observations.missing_pads.update((key, holder_id) for key in message.missing_ids if pad_mask >> key & 1)
        observations.corrupt_pads.update((key, holder_id) for key in message.corrupt_ids if pad_mask >> key & 1)

    def has_acknowledged_all(self, holder_id: int) -> bool:
        """Return whether the holder has answered the manifest of every upload so far."""
        return self._answered_masks.get(holder_id, 0) == self._uploader_mask

    def select_complete_holders(self, holder_ids: Collection[int], participant_ids: Collection[int]) -> set[int]:
        """Return those of `holder_ids` that have acknowledged every pad of this list."""
        listed_mask = convert_to_mask(participant_ids)
        return {holder_id for holder_id in holder_ids if not listed_mask & ~self._usable_masks[holder_id]}

    def select_list(self, holder_ids: Collection[int], excluded_ids: Collection[int] = (), min_count: int = 0) -> bool:
        """Set `participant_ids` to a safe list of `min_count` or more that `holder_ids` can unmask, or return False."""
        if len(holder_ids) < self._plan.confirmation_threshold:
            return False
        candidate_mask = self._uploader_mask & ~convert_to_mask(excluded_ids)
        selection = self._scheme.select_participants(
            {key: manifest.skipped_ids for key, manifest in self.manifests.items() if key not in excluded_ids},
            {
                holder_id: set(convert_from_mask(candidate_mask & ~self._usable_masks[holder_id]))
                for holder_id in sorted(holder_ids)
                if self._answered_masks[holder_id]
            },
            self._plan.policy.min_participants,
            margin=self._plan.layout.spare_count,
        )
        if selection is None or len(selection[0]) < min_count:
            return False
        self.participant_ids, self._groups = selection
        return True

    def compute_response_tags(self, sender_ids: Collection[int]) -> bytes:
        return self._coder.compute_response_tags(
            {sender_id: self.manifests[sender_id].skipped_ids for sender_id in sender_ids},
            {sender_id: self.manifests[sender_id].tags for sender_id in sender_ids},
        )

    def build_closed_commit(self, masked_sum: bytes, response_tags: bytes) -> Commit:
        """Return the RoundClosed commit. Both arguments cover exactly the listed uploads."""
        plan, manifests = self._plan, [self.manifests[sender_id] for sender_id in self.participant_ids]
        pad_count = sum(len(manifest.key_ids) for manifest in manifests)
        blob = encode_canonically(ClosedSum(self._groups, response_tags, memoryview(masked_sum), pad_count=pad_count))
        body = RoundClosed(plan.round_id, plan.plan_hash, pack_ids(self.participant_ids), compute_digest(blob), plan)
        return Commit(body, (blob,))

    def explain_missing_list(self, holder_ids: Collection[int]) -> str:
        """Return why `select_list` has returned False."""
        layout = self._plan.layout
        max_skip_count = max((len(manifest.skipped_ids) for manifest in self.manifests.values()), default=0)
        return (
            "too few holders have the pads of any safe participant list: "
            f"{len(holder_ids)} of {len(layout.holder_ids)} holders are connected, "
            f"{len(self.select_complete_holders(holder_ids, self.manifests))} have every pad, "
            f"spare_count={layout.spare_count}, "
            f"{len(self.manifests)} uploads skip up to {max_skip_count} links, skip_limit={layout.skip_limit}"
        )

    def _index_pads(self) -> None:
        """Bring `_pad_masks` up to date."""
        if self._indexed_manifest_count == len(self.manifests):
            return
        manifests = islice(self.manifests.values(), self._indexed_manifest_count, None)
        skips = {manifest.sender_id: manifest.skipped_ids for manifest in manifests}
        sender_ids, has_pad = np.array(list(skips)), self._scheme.build_pad_matrix(skips)
        is_sender = np.zeros((has_pad.shape[1], sender_ids.max() + 1), bool)
        is_sender[:, sender_ids] = has_pad.T
        for holder_id, row in zip(self._pad_masks, np.packbits(is_sender, axis=1, bitorder="little"), strict=True):
            self._pad_masks[holder_id] |= int.from_bytes(row.tobytes(), "little")
        self._indexed_manifest_count = len(self.manifests)
