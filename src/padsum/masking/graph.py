"""The graph scheme: each edge carries one full-length pad, which the sender adds and the recipient subtracts.

The upload is empty. The response is the update, masked over the edges between listed hospitals, so every listed
hospital must respond.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from padsum.masking.connectivity import find_cut, iterate_vertices
from padsum.masking.errors import SchemeError, UnsafeParticipantsError
from padsum.masking.field import Field, Symbols
from padsum.masking.scheme import Groups, Skips, check_layout, check_shape
from padsum.masking.segments import VectorFormat


class GraphScheme:
    """`recipients` maps each sender to the peers for which it draws a pad. Every hospital is a holder."""

    def __init__(
        self,
        vector_format: VectorFormat,
        collusion_threshold: int,
        holder_ids: Iterable[int],
        recipients: Mapping[int, Iterable[int]],
    ) -> None:
        self.vector_format = vector_format
        self.stripe_count = 1
        self.segments = vector_format.build_segments(self.stripe_count)
        self.masked_row_count = 0
        self.collusion_threshold = collusion_threshold
        self.holder_ids = tuple(holder_ids)
        check_layout(collusion_threshold, self.holder_ids)
        self._vertices = {holder_id: vertex for vertex, holder_id in enumerate(self.holder_ids)}
        if unknown_ids := recipients.keys() - self._vertices.keys():
            raise SchemeError(f"sender_ids={sorted(unknown_ids)} are not holders of this round")
        self.recipients = {sender_id: tuple(recipients.get(sender_id, ())) for sender_id in self.holder_ids}
        for sender_id, peer_ids in self.recipients.items():
            if sender_id in peer_ids or len(self._vertices.keys() & peer_ids) != len(peer_ids):
                raise SchemeError(f"recipient_ids={peer_ids} are not distinct holders other than {sender_id=}")
            self.recipients[sender_id] = tuple(sorted(peer_ids, key=self._vertices.__getitem__))

    def get_recipient_ids(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        if sender_id not in self.recipients:
            raise SchemeError(f"hospital_id={sender_id} is not a holder of this round")
        planned_ids = self.recipients[sender_id]
        recipient_ids = tuple(peer_id for peer_id in planned_ids if peer_id not in skipped_ids)
        if len(recipient_ids) + len(skipped_ids) != len(planned_ids):
            raise SchemeError(f"skipped_ids={tuple(skipped_ids)} are not distinct recipients of {sender_id=}")
        return recipient_ids

    def build_pad_matrix(self, skips_by_sender: Skips) -> NDArray[np.bool_]:
        has_pad = np.zeros((len(skips_by_sender), len(self.holder_ids)), bool)
        for row, (sender_id, skipped_ids) in zip(has_pad, skips_by_sender.items(), strict=True):
            row[[self._vertices[peer_id] for peer_id in self.get_recipient_ids(sender_id, skipped_ids)]] = True
        return has_pad

    def get_sender_ids(self, holder_id: int, skips_by_participant: Skips) -> tuple[int, ...]:
        return tuple(
            sender_id
            for sender_id, skipped_ids in skips_by_participant.items()
            if holder_id in self.get_recipient_ids(sender_id, skipped_ids)
        )

    def get_upload_rows(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        self.get_recipient_ids(sender_id, skipped_ids)
        return ()

    def replace_withheld_pads(
        self,
        field: Field,
        sender_id: int,
        stripes: Symbols,
        pads: Symbols,
        skipped_ids: Collection[int],
        withheld_rows: Sequence[int],
    ) -> None:
        """The upload has no rows. The sender must not respond to a list with the recipient of a withheld pad."""

    def mask_stripes(
        self, field: Field, sender_id: int, stripes: Symbols, pads: Symbols, skipped_ids: Collection[int]
    ) -> tuple[Symbols, Symbols]:
        """Retain the one stripe, then one row per planned recipient; the row of a skipped recipient is zero."""
        recipient_ids, row_length = self.get_recipient_ids(sender_id, skipped_ids), stripes.shape[-1]
        check_shape("stripes", stripes, (1, row_length))
        check_shape("pads", pads, (len(recipient_ids), row_length))
        planned_ids = self.recipients[sender_id]
        retained = np.zeros((1 + len(planned_ids), row_length), field.dtype)
        retained[:1] = stripes
        retained[[1 + planned_ids.index(peer_id) for peer_id in recipient_ids]] = pads
        return np.zeros((0, row_length), field.dtype), retained

    def check_participants(self, skips_by_participant: Skips, groups: Groups) -> None:
        neighbors = self._build_neighbors(skips_by_participant)
        connectivity = self.collusion_threshold + 1
        if len(neighbors) <= connectivity:
            raise UnsafeParticipantsError(f"participant_count={len(neighbors)} cannot be {connectivity}-connected")
        if cut := find_cut(neighbors, connectivity):
            raise UnsafeParticipantsError(
                f"the participants are not {connectivity}-connected: removing hospital_ids="
                f"{self._list_ids(cut.separator)} isolates hospital_ids={self._list_ids(cut.side)}"
            )

    def compute_response(
        self,
        field: Field,
        holder_id: int,
        participant_ids: Collection[int],
        pad_sum: NDArray[np.int64],
        retained: Symbols | None,
    ) -> Symbols:
        if holder_id not in participant_ids or retained is None:
            raise SchemeError(f"holder_id={holder_id} is not listed or has not retained its update")
        planned_ids = self.get_recipient_ids(holder_id, ())
        check_shape("retained", retained, (1 + len(planned_ids), len(pad_sum)))
        response = retained[0] - pad_sum
        sent_pads = [pad for peer_id, pad in zip(planned_ids, retained[1:], strict=True) if peer_id in participant_ids]
        for pad in sent_pads:
            response += pad
        return field.reduce(response)

    def are_upload_tags_valid(
        self, field: Field, sender_id: int, skipped_ids: Collection[int], pad_tags: Symbols, upload_tags: Symbols
    ) -> bool:
        return len(upload_tags) == 0

    def compute_response_tags(self, field: Field, skips_by_participant: Skips, pad_tags: Symbols) -> Symbols:
        totals = np.zeros((len(self.holder_ids), pad_tags.shape[1]), np.int64)
        edges = (
            (sender_id, peer_id)
            for sender_id, skipped_ids in skips_by_participant.items()
            for peer_id in self.get_recipient_ids(sender_id, skipped_ids)
        )
        for (sender_id, peer_id), tag in zip(edges, pad_tags, strict=True):
            if peer_id in skips_by_participant:
                totals[self._vertices[sender_id]] += tag
                totals[self._vertices[peer_id]] -= tag
        return field.reduce(totals)

    def can_unmask(self, participant_ids: Collection[int], responder_ids: Collection[int]) -> bool:
        return set(participant_ids).issubset(responder_ids)

    def unmask_stripes(
        self, field: Field, masked_sum: Symbols, participant_ids: Collection[int], responses: Mapping[int, Symbols]
    ) -> Symbols:
        if missing_ids := set(participant_ids) - responses.keys():
            raise SchemeError(f"the responses of hospital_ids={sorted(missing_ids)} are missing")
        total = np.zeros(masked_sum.shape[-1], np.int64)
        for holder_id in participant_ids:
            check_shape(f"the response of holder_id={holder_id}", responses[holder_id], total.shape)
            total += responses[holder_id]
        return field.reduce(total)[None]

    def select_participants(
        self,
        skips_by_uploader: Skips,
        missing_by_holder: Mapping[int, Collection[int]],
        min_participants: int,
        margin: int = 0,
    ) -> tuple[tuple[int, ...], Groups] | None:
        """This scheme has no spare holder, so `margin` has no effect, and a bad link costs one of its ends."""
        listed_ids = skips_by_uploader.keys() & missing_by_holder.keys()
        listed_ids -= {holder_id for holder_id in listed_ids if holder_id in missing_by_holder[holder_id]}
        bad_links = [
            (sender_id, holder_id)
            for sender_id in sorted(listed_ids)
            for holder_id in self.get_recipient_ids(sender_id, skips_by_uploader[sender_id])
            if holder_id in listed_ids and sender_id in missing_by_holder[holder_id]
        ]
        while bad_links:
            [(dropped_id, _)] = Counter(end for link in bad_links for end in link).most_common(1)
            listed_ids.remove(dropped_id)
            bad_links = [link for link in bad_links if dropped_id not in link]
        neighbors = self._build_neighbors({sender_id: skips_by_uploader[sender_id] for sender_id in listed_ids})
        while len(neighbors) >= max(min_participants, self.collusion_threshold + 2):
            vertices = sum(1 << vertex for vertex in neighbors)
            cut = find_cut(neighbors, self.collusion_threshold + 1)
            if cut is None:
                return self._list_ids(vertices), ()
            vertices = max(cut.side | cut.separator, vertices & ~cut.side, key=int.bit_count)
            neighbors = {vertex: neighbors[vertex] & vertices for vertex in iterate_vertices(vertices)}
        return None

    def _build_neighbors(self, skips_by_participant: Skips) -> dict[int, int]:
        """Return the adjacency masks of the graph whose edges carry a pad between two participants."""
        edges = {
            sender_id: self.get_recipient_ids(sender_id, skipped_ids)
            for sender_id, skipped_ids in skips_by_participant.items()
        }
        neighbors = {self._vertices[sender_id]: 0 for sender_id in edges}
        for sender_id, recipient_ids in edges.items():
            sender = self._vertices[sender_id]
            for recipient in map(self._vertices.__getitem__, recipient_ids):
                if recipient in neighbors:
                    neighbors[sender] |= 1 << recipient
                    neighbors[recipient] |= 1 << sender
        return neighbors

    def _list_ids(self, vertices: int) -> tuple[int, ...]:
        return tuple(sorted(self.holder_ids[vertex] for vertex in iterate_vertices(vertices)))
