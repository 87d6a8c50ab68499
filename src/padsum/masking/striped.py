"""The striped scheme: a Reed-Solomon share of the update for each holder, under the pad of the link to it.

Holder j owns the point j and stripe s owns the point holder_count + s. A sender's polynomial has degree below
`response_threshold`. It is fixed by the stripes, by zero at each skipped holder, and by minus the pad at the first
few recipients. The masked share of those "implicit" recipients is therefore zero, and is not uploaded.
docs/protocol.md has the privacy argument.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from padsum.masking.errors import SchemeError, UnsafeParticipantsError
from padsum.masking.field import BLOCK_ELEMENTS, Field, Symbols
from padsum.masking.lagrange import build_lagrange_matrix
from padsum.masking.scheme import MAX_PARTICIPANT_COUNT, MaskedSum, Skips, check_layout, check_shape, sum_rows


class _SenderPoints(NamedTuple):
    """A partition of the holders' points, other than the sender's own."""

    skipped: list[int]
    implicit: list[int]
    uploaded: list[int]


def _split_runs(points: list[int]) -> Iterator[tuple[int, int]]:
    """Yield the maximal ranges [start, stop) of consecutive values in the sorted `points`."""
    start = 0
    for index, point in enumerate(points):
        if index + 1 == len(points) or points[index + 1] != point + 1:
            yield points[start], point + 1
            start = index + 1


class StripedScheme:
    """Any `response_threshold` responses decode the sum. Any hospital may send, whether or not it is a holder."""

    def __init__(
        self,
        field: Field,
        vector_length: int,
        collusion_threshold: int,
        holder_ids: Iterable[int],
        spare_count: int,
        skip_limit: int = 0,
    ) -> None:
        self.field = field
        self.vector_length = vector_length
        self.collusion_threshold = collusion_threshold
        self.holder_ids = tuple(holder_ids)
        self.spare_count = spare_count
        self.skip_limit = skip_limit
        check_layout(vector_length, collusion_threshold, self.holder_ids)
        if spare_count < 0 or skip_limit < 0:
            raise SchemeError(f"spare_count={spare_count} and skip_limit={skip_limit} must not be negative")
        holder_count = len(self.holder_ids)
        self.response_threshold = holder_count - spare_count
        self.stripe_count = self.response_threshold - collusion_threshold - skip_limit
        if self.stripe_count < 1:
            raise SchemeError(
                f"holder_count={holder_count} leaves no stripe after spare_count={spare_count}, "
                f"collusion_threshold={collusion_threshold} and skip_limit={skip_limit}"
            )
        if field.prime < holder_count + self.stripe_count:
            raise SchemeError(
                f"prime={field.prime} is below holder_count={holder_count} plus stripe_count={self.stripe_count}"
            )
        self.pad_length = self.response_length = -(-vector_length // self.stripe_count)
        self.masked_sum_length = holder_count * self.pad_length
        self._points = {holder_id: point for point, holder_id in enumerate(self.holder_ids)}
        self._stripe_points = list(range(holder_count, holder_count + self.stripe_count))
        self._block_width = max(1, BLOCK_ELEMENTS // holder_count)

    def get_recipient_ids(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        points = self._assign_points(sender_id, skipped_ids)
        return tuple(self.holder_ids[point] for point in points.implicit + points.uploaded)

    def get_sender_ids(self, holder_id: int, skips_by_participant: Skips) -> tuple[int, ...]:
        self._get_point(holder_id)
        return tuple(
            sender_id
            for sender_id, skipped_ids in skips_by_participant.items()
            if sender_id != holder_id and holder_id not in skipped_ids
        )

    def get_upload_length(self, sender_id: int, skipped_ids: Collection[int]) -> int:
        return len(self._assign_points(sender_id, skipped_ids).uploaded) * self.pad_length

    def mask_update(
        self, sender_id: int, vector: Symbols, pads: Symbols, skipped_ids: Collection[int]
    ) -> tuple[Symbols, Symbols]:
        skipped, implicit, uploaded = self._assign_points(sender_id, skipped_ids)
        check_shape("vector", vector, (self.vector_length,))
        check_shape("pads", pads, (len(implicit) + len(uploaded), self.pad_length))
        own_points = [self._points[sender_id]] if sender_id in self._points else []
        encoder = build_lagrange_matrix(self.field, self._stripe_points + implicit + skipped, uploaded + own_points)
        encoder = encoder[:, : self.stripe_count + len(implicit)]
        encoder[:, self.stripe_count :] *= -1
        stripes = np.zeros((self.stripe_count, self.pad_length), self.field.dtype)
        stripes.reshape(-1)[: self.vector_length] = vector
        upload = np.empty((len(uploaded), self.pad_length), self.field.dtype)
        own_share = np.empty((len(own_points), self.pad_length), self.field.dtype)
        for columns in self._split_columns():
            inputs = np.concatenate([stripes[:, columns], pads[: len(implicit), columns]], dtype=np.float64)
            upload[:, columns] = self.field.multiply(encoder[: len(uploaded)], inputs, pads[len(implicit) :, columns])
            own_share[:, columns] = self.field.multiply(encoder[len(uploaded) :], inputs)
            inputs.fill(0)
        return upload.reshape(-1), own_share.reshape(-1)

    def create_masked_sum(self) -> MaskedSum:
        fits_int32 = self.field.prime * (MAX_PARTICIPANT_COUNT + 1) < 2**31
        return np.zeros(self.masked_sum_length, np.int32 if fits_int32 else np.int64)

    def add_upload(
        self, masked_sum: MaskedSum, sender_id: int, upload: Symbols, skipped_ids: Collection[int], sign: int = 1
    ) -> None:
        uploaded = self._assign_points(sender_id, skipped_ids).uploaded
        check_shape("upload", upload, (len(uploaded) * self.pad_length,))
        check_shape("masked_sum", masked_sum, (self.masked_sum_length,))
        operation = {1: np.add, -1: np.subtract}[sign]
        if upload.dtype == np.uint32:
            upload = upload.view(np.int32)  # NumPy would add uint32 to int32 in int64.
        offset = 0
        for start, stop in _split_runs(uploaded):
            target = masked_sum[start * self.pad_length : stop * self.pad_length]
            operation(target, upload[offset : offset + len(target)], out=target)
            offset += len(target)

    def reduce(self, masked_sum: MaskedSum) -> Symbols:
        return self.field.reduce(masked_sum)

    def check_participants(self, skips_by_participant: Skips) -> None:
        if len(skips_by_participant) > MAX_PARTICIPANT_COUNT:
            raise SchemeError(f"participant_count={len(skips_by_participant)} exceeds {MAX_PARTICIPANT_COUNT}")
        for sender_id, skipped_ids in skips_by_participant.items():
            self._check_skips(sender_id, skipped_ids)
        full_degree_count = sum(not skipped_ids for skipped_ids in skips_by_participant.values())
        if full_degree_count <= self.collusion_threshold:
            raise UnsafeParticipantsError(
                f"{full_degree_count} participants skip no link, "
                f"but collusion_threshold={self.collusion_threshold} requires {self.collusion_threshold + 1}"
            )

    def compute_response(
        self, holder_id: int, participant_ids: Collection[int], received_pads: Symbols, retained: Symbols | None
    ) -> Symbols:
        self._get_point(holder_id)
        response = -sum_rows(received_pads, self.pad_length)
        if holder_id in participant_ids:
            if retained is None:
                raise SchemeError(f"holder_id={holder_id} is listed but has not retained its own share")
            check_shape("retained", retained, (self.pad_length,))
            response += retained
        return self.field.reduce(response)

    def can_unmask(self, participant_ids: Collection[int], responder_ids: Collection[int]) -> bool:
        return len(self._points.keys() & responder_ids) >= self.response_threshold

    def unmask_sum(
        self, masked_sum: MaskedSum | Symbols, participant_ids: Collection[int], responses: Mapping[int, Symbols]
    ) -> Symbols:
        """Decode from the first `response_threshold` entries of `responses`."""
        check_shape("masked_sum", masked_sum, (self.masked_sum_length,))
        if len(responses) < self.response_threshold:
            raise SchemeError(f"response_count={len(responses)} is below response_threshold={self.response_threshold}")
        responder_ids = list(responses)[: self.response_threshold]
        points = [self._get_point(holder_id) for holder_id in responder_ids]
        for holder_id in responder_ids:
            check_shape(f"the response of holder_id={holder_id}", responses[holder_id], (self.response_length,))
        response_rows = np.stack([responses[holder_id] for holder_id in responder_ids])
        masked_rows = masked_sum.reshape(-1, self.pad_length)
        decoder = build_lagrange_matrix(self.field, points, self._stripe_points)
        stripes = np.empty((self.stripe_count, self.pad_length), self.field.dtype)
        for columns in self._split_columns():
            shares = np.add(masked_rows[points, columns], response_rows[:, columns], dtype=np.float64)
            stripes[:, columns] = self.field.multiply(decoder, self.field.reduce_floats(shares))
        return stripes.reshape(-1)[: self.vector_length]

    def select_participants(
        self,
        skips_by_uploader: Skips,
        missing_by_holder: Mapping[int, Collection[int]],
        min_participants: int,
        margin: int = 0,
    ) -> tuple[int, ...] | None:
        listed_ids = set(skips_by_uploader)
        full_degree_ids = {sender_id for sender_id in listed_ids if not skips_by_uploader[sender_id]}
        # Holders grouped by the senders that must leave the list before they can respond. A holder that names
        # itself has lost its own share.
        holder_counts = Counter(
            frozenset(
                sender_id
                for sender_id in listed_ids.intersection(missing_ids)
                if holder_id not in skips_by_uploader[sender_id]
            )
            for holder_id, missing_ids in missing_by_holder.items()
            if holder_id in self._points
        )

        def can_drop(sender_ids: frozenset[int]) -> bool:
            return (
                len(listed_ids) - len(sender_ids) >= min_participants
                and len(full_degree_ids - sender_ids) > self.collusion_threshold
            )

        if holder_counts.total() < self.response_threshold or not can_drop(frozenset()):
            return None
        while (complete_count := holder_counts[frozenset()]) < self.response_threshold + margin:
            is_decodable = complete_count >= self.response_threshold
            deficit = self.response_threshold + (margin if is_decodable else 0) - complete_count
            gains = {
                candidate: sum(count for missing, count in holder_counts.items() if missing and missing <= candidate)
                for candidate in holder_counts
                if candidate and can_drop(candidate)
            }
            scores = {ids: (min(gain, deficit) / len(ids), gain, -len(ids)) for ids, gain in gains.items()}
            dropped_ids = max(scores, key=scores.__getitem__, default=None)
            if dropped_ids is None or (is_decodable and scores[dropped_ids][0] < 1):
                return tuple(sorted(listed_ids)) if is_decodable else None
            listed_ids -= dropped_ids
            full_degree_ids -= dropped_ids
            holder_counts = Counter(missing - dropped_ids for missing in holder_counts.elements())
        return tuple(sorted(listed_ids))

    def _get_point(self, holder_id: int) -> int:
        if holder_id not in self._points:
            raise SchemeError(f"holder_id={holder_id} is not a holder of this round")
        return self._points[holder_id]

    def _check_skips(self, sender_id: int, skipped_ids: Collection[int]) -> None:
        if len(skipped_ids) > self.skip_limit:
            raise SchemeError(f"sender_id={sender_id} skips {len(skipped_ids)} links, skip_limit={self.skip_limit}")
        if sender_id in skipped_ids or len(self._points.keys() & skipped_ids) != len(skipped_ids):
            raise SchemeError(f"skipped_ids={tuple(skipped_ids)} are not distinct holders other than {sender_id=}")

    def _assign_points(self, sender_id: int, skipped_ids: Collection[int]) -> _SenderPoints:
        self._check_skips(sender_id, skipped_ids)
        excluded_ids = {sender_id, *skipped_ids}
        recipients = [point for holder_id, point in self._points.items() if holder_id not in excluded_ids]
        implicit_count = self.collusion_threshold + self.skip_limit - len(skipped_ids)
        skipped = [self._points[holder_id] for holder_id in skipped_ids]
        return _SenderPoints(skipped, recipients[:implicit_count], recipients[implicit_count:])

    def _split_columns(self) -> Iterator[slice]:
        return (slice(start, start + self._block_width) for start in range(0, self.pad_length, self._block_width))
