"""The striped scheme: a Reed-Solomon share of the update for each holder, under the pad of the link to it.

Holder j owns the point j. A sender's polynomial has degree below `response_threshold`. Its highest coefficients are
the stripes. The others are fixed by zero at each skipped holder, and by minus the pad at the first few recipients. The
masked share of those "implicit" recipients is therefore zero, and is not uploaded. docs/protocol.md has the proof.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from padsum.masking import selection
from padsum.masking.errors import SchemeError
from padsum.masking.field import BLOCK_ELEMENTS, Field, Floats, Symbols
from padsum.masking.polynomials import (
    build_coefficient_matrix,
    build_lagrange_matrix,
    build_lagrange_rows,
    build_power_matrix,
)
from padsum.masking.scheme import MAX_PARTICIPANT_COUNT, Groups, Skips, check_layout, check_shape
from padsum.masking.segments import VectorFormat
from padsum.masking.spanning import SpanningRule


class _SenderPoints(NamedTuple):
    """A partition of the holders' points. `own` is empty if the sender is no holder."""

    skipped: tuple[int, ...]
    implicit: tuple[int, ...]
    uploaded: tuple[int, ...]
    own: tuple[int, ...]


@lru_cache(maxsize=16)
def _build_stripe_powers(field: Field, holder_count: int, lowest_power: int, stripe_count: int) -> Floats:
    """Return the matrix from the stripes to their terms' sum at each holder's point."""
    return build_power_matrix(field, range(holder_count), lowest_power + stripe_count)[lowest_power:].T


@lru_cache(maxsize=256)
def _build_parity_checks(field: Field, holder_count: int, term_count: int, omitted_point: int) -> Floats:
    """Return the matrix that is zero on the values of polynomials with `term_count` terms. Row j checks the point j.

    It predicts each value from the first `term_count` others than `omitted_point`, which is at most `term_count`.
    """
    anchors = [point for point in range(term_count + 1) if point != omitted_point]
    targets = [omitted_point, *range(term_count + 1, holder_count)]
    matrix = np.zeros((holder_count, holder_count), field.float_dtype)
    matrix[np.ix_(targets, anchors)], matrix[targets, targets] = build_lagrange_matrix(field, anchors, targets), -1
    return matrix


@lru_cache(maxsize=64)
def _build_encoder(field: Field, points: _SenderPoints, stripe_count: int) -> Floats:
    """Return the matrix from the stripes and the implicit recipients' pads to the uploaded shares and the own share."""
    anchors, targets = [*points.implicit, *points.skipped], [*points.uploaded, *points.own]
    powers = _build_stripe_powers(field, len(anchors) + len(targets), len(anchors), stripe_count)
    negated_lagrange = -build_lagrange_matrix(field, anchors, targets)
    stripe_columns = field.multiply_matrices(negated_lagrange, powers[anchors], powers[targets])
    return np.hstack([stripe_columns, negated_lagrange[:, : len(points.implicit)]]).astype(field.float_dtype)


@lru_cache(maxsize=64)
def _build_decoder(field: Field, points: tuple[int, ...], stripe_count: int) -> Floats:
    """Return the matrix from the shares at `points` to the stripes. The check of a sum's tags repeats its points."""
    return build_coefficient_matrix(field, points, stripe_count).astype(field.float_dtype)


class StripedScheme:
    """Any `response_threshold` responses decode the sum. Any hospital may send, whether or not it is a holder."""

    def __init__(
        self,
        vector_format: VectorFormat,
        collusion_threshold: int,
        holder_ids: Iterable[int],
        spare_count: int,
        skip_limit: int = 0,
    ) -> None:
        self.vector_format = vector_format
        self.collusion_threshold = collusion_threshold
        self.holder_ids = tuple(holder_ids)
        self.spare_count = spare_count
        self.skip_limit = skip_limit
        check_layout(collusion_threshold, self.holder_ids)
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
        self.segments = vector_format.build_segments(self.stripe_count)
        self.masked_row_count = holder_count
        primes = tuple(segment.field.prime for segment in self.segments)
        self.spanning_rule = SpanningRule(primes, self.holder_ids, skip_limit, collusion_threshold)
        self._points = {holder_id: point for point, holder_id in enumerate(self.holder_ids)}

    def get_recipient_ids(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        """The order is that of the points: the implicit recipients come first."""
        self._check_skips(sender_id, skipped_ids)
        recipient_ids = list(self.holder_ids)
        for holder_id in (sender_id, *skipped_ids) if sender_id in self._points else skipped_ids:
            recipient_ids.remove(holder_id)
        return tuple(recipient_ids)

    def build_pad_matrix(self, skips_by_sender: Skips) -> NDArray[np.bool_]:
        has_pad = np.ones((len(skips_by_sender), len(self.holder_ids)), bool)
        rows = np.repeat(np.arange(len(has_pad)), list(map(len, skips_by_sender.values())))
        has_pad[rows, list(map(self._points.__getitem__, chain.from_iterable(skips_by_sender.values())))] = False
        for row, sender_id in enumerate(skips_by_sender):
            if sender_id in self._points:
                has_pad[row, self._points[sender_id]] = False
        return has_pad

    def get_sender_ids(self, holder_id: int, skips_by_participant: Skips) -> tuple[int, ...]:
        self._get_point(holder_id)
        return tuple(
            sender_id
            for sender_id, skipped_ids in skips_by_participant.items()
            if sender_id != holder_id and holder_id not in skipped_ids
        )

    def get_upload_rows(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        return self._assign_points(sender_id, skipped_ids).uploaded

    def replace_withheld_pads(
        self,
        field: Field,
        sender_id: int,
        stripes: Symbols,
        pads: Symbols,
        skipped_ids: Collection[int],
        withheld_rows: Sequence[int],
    ) -> None:
        """The first other pads fix the polynomial. Each withheld one becomes minus its share, so its row is zero."""
        points = self._assign_points(sender_id, skipped_ids)
        recipients, implicit_count = points.implicit + points.uploaded, len(points.implicit)
        rows = [row for row in range(len(recipients)) if row not in withheld_rows]
        if len(rows) < implicit_count:
            raise SchemeError(f"pad_count={len(rows)} is below the {implicit_count} that the polynomial needs")
        anchor_rows, target_rows = rows[:implicit_count], [*withheld_rows, *rows[implicit_count:]]
        implicit, uploaded = (tuple(recipients[row] for row in group) for group in (anchor_rows, target_rows))
        encoder = _build_encoder(field, points._replace(implicit=implicit, uploaded=uploaded), self.stripe_count)
        for columns in self._split_columns(stripes.shape[-1]):
            inputs = np.concatenate([stripes[:, columns], pads[anchor_rows, columns]], dtype=field.float_dtype)
            pads[list(withheld_rows), columns] = field.multiply_matrices(-encoder[: len(withheld_rows)], inputs)
            inputs.fill(0)

    def mask_stripes(
        self, field: Field, sender_id: int, stripes: Symbols, pads: Symbols, skipped_ids: Collection[int]
    ) -> tuple[Symbols, Symbols]:
        points = self._assign_points(sender_id, skipped_ids)
        implicit_count, uploaded_count, row_length = len(points.implicit), len(points.uploaded), stripes.shape[-1]
        check_shape("stripes", stripes, (self.stripe_count, row_length))
        check_shape("pads", pads, (implicit_count + uploaded_count, row_length))
        encoder = _build_encoder(field, points, self.stripe_count)
        upload = np.empty((uploaded_count, row_length), field.dtype)
        own_share = np.empty((len(points.own), row_length), field.dtype)
        for columns in self._split_columns(row_length):
            inputs = np.concatenate([stripes[:, columns], pads[:implicit_count, columns]], dtype=field.float_dtype)
            upload[:, columns] = field.multiply_matrices(
                encoder[:uploaded_count], inputs, pads[implicit_count:, columns]
            )
            own_share[:, columns] = field.multiply_matrices(encoder[uploaded_count:], inputs)
            inputs.fill(0)
        return upload, own_share

    def check_participants(self, skips_by_participant: Skips, groups: Groups) -> None:
        if len(skips_by_participant) > MAX_PARTICIPANT_COUNT:
            raise SchemeError(f"participant_count={len(skips_by_participant)} exceeds {MAX_PARTICIPANT_COUNT}")
        for sender_id, skipped_ids in skips_by_participant.items():
            self._check_skips(sender_id, skipped_ids)
        self.spanning_rule.check_groups(skips_by_participant, groups)

    def compute_response(
        self,
        field: Field,
        holder_id: int,
        participant_ids: Collection[int],
        pad_sum: NDArray[np.int64],
        retained: Symbols | None,
    ) -> Symbols:
        self._get_point(holder_id)
        if holder_id not in participant_ids:
            return field.reduce(-pad_sum)
        if retained is None:
            raise SchemeError(f"holder_id={holder_id} is listed but has not retained its own share")
        check_shape("retained", retained, (1, len(pad_sum)))
        return field.reduce(retained[0] - pad_sum)

    def are_upload_tags_valid(
        self, field: Field, sender_id: int, skipped_ids: Collection[int], pad_tags: Symbols, upload_tags: Symbols
    ) -> bool:
        """Without stripes, the shares lie on a polynomial of T + S terms. That check does not depend on the skips."""
        points, holder_count = self._assign_points(sender_id, skipped_ids), len(self.holder_ids)
        term_count = self.collusion_threshold + self.skip_limit
        recipient_shares = np.negative(pad_tags, dtype=field.float_dtype)
        recipient_shares[len(points.implicit) :] += upload_tags
        shares = np.zeros((holder_count, pad_tags.shape[1]), field.float_dtype)
        shares[list(points.implicit + points.uploaded)] = recipient_shares
        checks = _build_parity_checks(field, holder_count, term_count, min((*points.own, term_count)))
        residuals = field.multiply_matrices(checks, shares)
        residuals[list(points.own)] = 0
        return not residuals.any()

    def compute_response_tags(self, field: Field, skips_by_participant: Skips, pad_tags: Symbols) -> Symbols:
        has_pad = self.build_pad_matrix(skips_by_participant)
        tags = np.zeros((*has_pad.shape, pad_tags.shape[1]), pad_tags.dtype)
        tags[has_pad] = pad_tags
        totals = -tags.sum(axis=0, dtype=np.int64)
        # A listed holder adds its own share, which follows from its implicit and skipped points.
        rows = [row for row, sender_id in enumerate(skips_by_participant) if sender_id in self._points]
        if rows:
            points = [self._assign_points(*item) for item in skips_by_participant.items() if item[0] in self._points]
            anchors = np.array([item.implicit + item.skipped for item in points])
            own_points = np.array([item.own[0] for item in points])
            weights = build_lagrange_rows(field, anchors, own_points).astype(np.int64)
            totals[own_points] -= np.einsum("ra,rak->rk", weights, tags[np.array(rows)[:, None], anchors])
        return field.reduce(totals)

    def can_unmask(self, participant_ids: Collection[int], responder_ids: Collection[int]) -> bool:
        return len(self._points.keys() & responder_ids) >= self.response_threshold

    def unmask_stripes(
        self, field: Field, masked_sum: Symbols, participant_ids: Collection[int], responses: Mapping[int, Symbols]
    ) -> Symbols:
        """Decode from the first `response_threshold` entries of `responses`."""
        row_length = masked_sum.shape[-1]
        check_shape("masked_sum", masked_sum, (self.masked_row_count, row_length))
        if len(responses) < self.response_threshold:
            raise SchemeError(f"response_count={len(responses)} is below response_threshold={self.response_threshold}")
        responder_ids = list(responses)[: self.response_threshold]
        points = [self._get_point(holder_id) for holder_id in responder_ids]
        for holder_id in responder_ids:
            check_shape(f"the response of holder_id={holder_id}", responses[holder_id], (row_length,))
        response_rows = np.stack([responses[holder_id] for holder_id in responder_ids])
        decoder = _build_decoder(field, tuple(points), self.stripe_count)
        stripes = np.empty((self.stripe_count, row_length), field.dtype)
        for columns in self._split_columns(row_length):
            shares = np.add(masked_sum[points, columns], response_rows[:, columns], dtype=field.float_dtype)
            shares -= field.prime
            stripes[:, columns] = field.multiply_matrices(decoder, shares)
        return stripes

    def select_participants(
        self,
        skips_by_uploader: Skips,
        missing_by_holder: Mapping[int, Collection[int]],
        min_participants: int,
        margin: int = 0,
    ) -> selection.Selection | None:
        return selection.select_participants(
            self.spanning_rule, self.response_threshold, skips_by_uploader, missing_by_holder, min_participants, margin
        )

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
        skipped = tuple(self._points[holder_id] for holder_id in skipped_ids)
        own = (self._points[sender_id],) if sender_id in self._points else ()
        recipients = list(self._points.values())
        for point in sorted(skipped + own, reverse=True):
            del recipients[point]
        implicit_count = self.collusion_threshold + self.skip_limit - len(skipped)
        return _SenderPoints(skipped, tuple(recipients[:implicit_count]), tuple(recipients[implicit_count:]), own)

    def _split_columns(self, row_length: int) -> Iterator[slice]:
        width = max(1, BLOCK_ELEMENTS // len(self.holder_ids))
        return (slice(start, start + width) for start in range(0, row_length, width))
