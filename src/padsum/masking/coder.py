"""The payloads of one round: from an update to an upload, from pads to a response, and from both to the exact sum.

The *tag* of a row is the linear hash of its stripe part plus its last `tag_length` symbols. A sender fills those
symbols so that every stripe has the tag zero, and publishes the tags of its pads. The schemes are linear, so these tags
determine the tags of every upload and response, and each is verified by itself. docs/protocol.md has the proof that
tags reveal nothing.
"""

from collections.abc import Collection, Mapping, Sequence
from functools import lru_cache
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.checksum import CHECKSUM_LENGTH, ChecksumContext
from padsum.masking.errors import ChecksumError, FieldError, MaskedSumError, SelfCheckError, TagError
from padsum.masking.field import Field, Symbols
from padsum.masking.hashing import LinearHash
from padsum.masking.scheme import Scheme, Skips
from padsum.masking.syndromes import compute_syndromes, correct_wraps
from padsum.masking.task import IntegerVector

# One array for each segment.
Segmented: TypeAlias = Sequence[Symbols]


def get_payload_size(scheme: Scheme, row_count: int) -> int:
    return sum(segment.field.get_encoded_size(row_count * segment.row_length) for segment in scheme.segments)


@lru_cache(maxsize=8)
def get_tag_size(scheme: Scheme) -> int:
    """Return the bytes of one row's tags in all segments."""
    return sum(segment.tag_length * segment.field.dtype.itemsize for segment in scheme.segments)


class RoundCoder:
    """Applies `scheme` to both segments. It has no state, and all members of a round build the same one."""

    def __init__(self, scheme: Scheme, context: ChecksumContext) -> None:
        self.scheme = scheme
        self.context = context
        self.tag_size = get_tag_size(scheme)
        self._segments = scheme.segments
        self._fields = [segment.field for segment in scheme.segments]
        # Tags under hashes that differ between holders would leak, so the seed is the plan hash alone.
        self._hashes = [
            LinearHash(field, stripe_length, tag_length, b"padsum tag %d" % index + context.plan_hash)
            for index, (field, _, stripe_length, tag_length) in enumerate(scheme.segments)
        ]

    def build_stripes(self, sender_id: int, update: IntegerVector) -> Segmented:
        """Return the secret matrices that the sender masks, with one row per stripe."""
        vectors = self._compute_vectors(sender_id, update, self.scheme.vector_format.wrap_capacity)
        stripes = [self.split_stripes(index, vector) for index, vector in enumerate(vectors)]
        # The leader finds any fault from here on, but no tag shows whether both segments describe the same update.
        # So they are computed twice. One or two wrong inputs in a block change one of its first two syndromes.
        for segment, rows, vector in zip(
            self._segments, stripes, self._compute_vectors(sender_id, update, 1), strict=True
        ):
            count = min(len(vector), segment.value_count)
            if not np.array_equal(rows[:, : segment.stripe_length].reshape(-1)[:count], vector[:count]):
                raise SelfCheckError("faulty: two encodings of the same update differ")
        return stripes

    def _compute_vectors(self, sender_id: int, update: IntegerVector, wrap_capacity: int) -> Segmented:
        checksums = self.context.compute_checksums(update, [sender_id])
        syndromes = compute_syndromes(update, min(wrap_capacity, self.scheme.vector_format.wrap_capacity))
        return self._fields[0].convert_to_symbols(update), np.concatenate([checksums, syndromes], axis=None)

    def split_stripes(self, segment_index: int, vector: Symbols) -> Symbols:
        """Return the symbols of one segment as rows whose tags are zero."""
        segment = self._segments[segment_index]
        field, length = segment.field, segment.stripe_length
        stripes = np.zeros((self.scheme.stripe_count, segment.row_length), field.dtype)
        full_count, remainder = divmod(len(vector), length)
        stripes[:full_count, :length] = vector[: full_count * length].reshape(-1, length)
        stripes[full_count : full_count + 1, :remainder] = vector[full_count * length :]
        stripes[:, length:] = field.reduce(field.prime - self._hashes[segment_index].hash_rows(stripes[:, :length]))
        return stripes

    def compute_segment_tags(self, segment_index: int, rows: Symbols) -> Symbols:
        field, _, length, _ = self._segments[segment_index]
        return field.reduce(self._hashes[segment_index].hash_rows(rows[:, :length]) + rows[:, length:].astype(np.int64))

    def compute_tags(self, matrices: Segmented) -> bytes:
        """Return `tag_size` bytes for each row."""
        return self._encode_tags([self.compute_segment_tags(index, rows) for index, rows in enumerate(matrices)])

    def get_tag(self, tags: bytes, row_index: int) -> bytes:
        return tags[row_index * self.tag_size : (row_index + 1) * self.tag_size]

    def replace_withheld_pads(
        self, sender_id: int, update: IntegerVector, pads: Segmented, skipped_ids: Collection[int], rows: Sequence[int]
    ) -> None:
        """Call this before the tags of `pads` are computed."""
        for field, stripes, segment_pads in zip(self._fields, self.build_stripes(sender_id, update), pads, strict=True):
            self.scheme.replace_withheld_pads(field, sender_id, stripes, segment_pads, skipped_ids, rows)

    def mask_update(
        self, sender_id: int, update: IntegerVector, pads: Segmented, skipped_ids: Collection[int]
    ) -> tuple[bytes, Segmented]:
        """Return the upload's payload, and the secret arrays that the sender retains for its own response."""
        results = [
            self.scheme.mask_stripes(field, sender_id, stripes, segment_pads, skipped_ids)
            for field, stripes, segment_pads in zip(
                self._fields, self.build_stripes(sender_id, update), pads, strict=True
            )
        ]
        return self.encode_rows([upload for upload, _ in results]), [retained for _, retained in results]

    def verify_upload(self, sender_id: int, skipped_ids: Collection[int], pad_tags: bytes, upload: Segmented) -> None:
        """Raise TagError unless the upload's tags are those of stripes with zero tags under pads with `pad_tags`."""
        for index, (field, tags) in enumerate(zip(self._fields, self._decode_tags(pad_tags), strict=True)):
            upload_tags = self.compute_segment_tags(index, upload[index])
            if not self.scheme.are_upload_tags_valid(field, sender_id, skipped_ids, tags, upload_tags):
                raise TagError("the symbols do not match the tags of the pads")

    def compute_response(
        self, holder_id: int, participant_ids: Collection[int], pads: Sequence[Segmented], retained: Segmented | None
    ) -> bytes:
        """Return the response's payload. `pads` has one item for each ID of the scheme's `get_sender_ids`."""
        return self.encode_rows(
            [
                self.scheme.compute_response(
                    segment.field,
                    holder_id,
                    participant_ids,
                    _add_rows([pad[index] for pad in pads], segment.row_length),
                    None if retained is None else retained[index],
                )
                for index, segment in enumerate(self._segments)
            ]
        )

    def compute_response_tags(self, skips_by_participant: Skips, pad_tags_by_participant: Mapping[int, bytes]) -> bytes:
        """Return the tag that each holder's response to this list must have, in the order of `holder_ids`."""
        tags = self._decode_tags(b"".join(pad_tags_by_participant[sender_id] for sender_id in skips_by_participant))
        return self._encode_tags(
            [
                self.scheme.compute_response_tags(field, skips_by_participant, segment_tags)
                for field, segment_tags in zip(self._fields, tags, strict=True)
            ]
        )

    def has_valid_tags(self, masked_sum: bytes, sender_ids: Collection[int], response_tags: bytes) -> bool:
        """Return whether `masked_sum` is well formed, and is the sum of exactly these senders' uploads.

        Unmasking its tags with those of the responses must give zero, from the first holders and from the last.
        """
        try:
            matrices = self.decode_rows(masked_sum, self.scheme.masked_row_count)
        except FieldError:
            return False
        for index, (field, tags) in enumerate(zip(self._fields, self._decode_tags(response_tags), strict=True)):
            sum_tags = self.compute_segment_tags(index, matrices[index])
            responses = list(zip(self.scheme.holder_ids, tags, strict=True))
            for ordered in (responses, responses[::-1]):
                if self.scheme.unmask_stripes(field, sum_tags, sender_ids, dict(ordered)).any():
                    return False
        return True

    def decode_responses(self, payloads: Mapping[int, bytes], response_tags: bytes) -> dict[int, Segmented]:
        """Return the symbols by holder ID. Raise FieldError or TagError if one response is malformed or wrong."""
        for payload in payloads.values():
            self._check_size(payload, 1)
        matrices = self._split_segments(np.frombuffer(b"".join(payloads.values()), np.uint8), len(payloads), 1)
        expected_tags = (self.get_tag(response_tags, self.scheme.holder_ids.index(key)) for key in payloads)
        if self.compute_tags(matrices) != b"".join(expected_tags):
            raise TagError("the symbols do not match the tags of the pads")
        return dict(zip(payloads, zip(*matrices, strict=True), strict=True))

    def decode_sum(
        self, masked_sum: bytes | memoryview, participant_ids: Collection[int], responses: Mapping[int, Segmented]
    ) -> tuple[NDArray[np.int32], Symbols]:
        """Return the exact sum of the participants' updates and its checksums, or raise ChecksumError."""
        masked_rows = self.decode_rows(masked_sum, self.scheme.masked_row_count)
        values, checks = (
            self._unmask_segment(index, rows, participant_ids, responses) for index, rows in enumerate(masked_rows)
        )
        field, _, wrap_capacity = self.scheme.vector_format
        total, checksums = field.convert_to_signed(values), checks[:CHECKSUM_LENGTH]
        if wrap_capacity:
            correct_wraps(total, checks[CHECKSUM_LENGTH:].reshape(2 * wrap_capacity, -1), field.prime)
        try:
            self.context.verify_sum(total, participant_ids, checksums)
        except ChecksumError as error:
            if wrap_capacity:
                raise ChecksumError(f"the sum does not fit prime={field.prime} with {wrap_capacity=}") from error
            raise
        return total, checksums

    def _unmask_segment(
        self, index: int, masked_rows: Symbols, participant_ids: Collection[int], responses: Mapping[int, Segmented]
    ) -> Symbols:
        segment, rows = self._segments[index], {holder_id: item[index] for holder_id, item in responses.items()}
        stripes = self.scheme.unmask_stripes(segment.field, masked_rows, participant_ids, rows)
        # Unlike the checksums, the tags also show an error that is a multiple of CHECK_FIELD's prime.
        if self.compute_segment_tags(index, stripes).any():
            raise MaskedSumError("the sum fails its tags: a coordinator has added or decoded it wrongly")
        return stripes[:, : segment.stripe_length].reshape(-1)[: segment.value_count]

    def encode_rows(self, matrices: Segmented) -> bytes:
        return b"".join(field.encode(rows) for field, rows in zip(self._fields, matrices, strict=True))

    def decode_rows(self, payload: bytes | memoryview, row_count: int) -> Segmented:
        """Return matrices of `row_count` rows, which may be views of `payload`. Raise FieldError if it is malformed."""
        self._check_size(payload, row_count)
        return self._split_segments(np.frombuffer(payload, np.uint8), 1, row_count)

    def _check_size(self, payload: bytes | memoryview, row_count: int) -> None:
        if len(payload) != (expected_size := get_payload_size(self.scheme, row_count)):
            raise FieldError(f"size={len(payload)} bytes, expected {expected_size} for row_count={row_count}")

    def _split_segments(self, content: NDArray[np.uint8], payload_count: int, row_count: int) -> Segmented:
        """Decode payloads of `row_count` rows each, which lie back to back, into one matrix per segment."""
        matrices, remaining = [], content if payload_count == 1 else content.reshape(payload_count, -1)
        for segment in self._segments:
            symbol_count = row_count * segment.row_length
            size = segment.field.get_encoded_size(symbol_count)
            matrices.append(segment.field.decode(remaining[..., :size], symbol_count).reshape(-1, segment.row_length))
            remaining = remaining[..., size:]
        return matrices

    def _encode_tags(self, tags: Segmented) -> bytes:
        return np.hstack([rows.astype(rows.dtype.newbyteorder("<"), "C").view(np.uint8) for rows in tags]).tobytes()

    def _decode_tags(self, data: bytes) -> Segmented:
        tags, remaining = [], np.frombuffer(data, np.uint8).reshape(-1, self.tag_size)
        for field, _, _, tag_length in self._segments:
            size = tag_length * field.dtype.itemsize
            tags.append(remaining[:, :size].copy().view(field.dtype.newbyteorder("<")))
            remaining = remaining[:, size:]
            if tags[-1].max(initial=0) >= field.prime:
                raise FieldError(f"a tag is not below prime={field.prime}")
        return tags


def _add_rows(rows: Sequence[Symbols], row_length: int) -> NDArray[np.int64]:
    # MAX_PARTICIPANT_COUNT symbols of up to 2 bytes fit the faster type.
    total: Symbols = np.zeros(row_length, np.int32 if rows and rows[0].itemsize <= 2 else np.int64)
    for row in rows:
        total += row
    return total.astype(np.int64)


def _choose_sum_type(field: Field) -> type[np.signedinteger[Any]]:
    """Return the narrowest type that needs a reduction only after 32 terms or more."""
    return np.int16 if field.prime <= 2**10 else np.int32


class MaskedSum:
    """A sum of verified uploads. Sums of disjoint sets of uploads, made in any process, merge into one."""

    def __init__(self, coder: RoundCoder) -> None:
        self._coder = coder
        self._scheme = coder.scheme
        self._totals = [
            np.zeros((coder.scheme.masked_row_count, segment.row_length), _choose_sum_type(segment.field))
            for segment in coder.scheme.segments
        ]
        # Since the last reduction, by segment. The magnitude of each total is below that many times its prime.
        self._term_counts = [0] * len(self._totals)

    def add_upload(self, sender_id: int, skipped_ids: Collection[int], pad_tags: bytes, payload: bytes) -> None:
        """Raise FieldError or TagError, and add nothing, if the payload is malformed or has wrong symbols."""
        row_indexes = self._scheme.get_upload_rows(sender_id, skipped_ids)
        upload = self._coder.decode_rows(payload, len(row_indexes))
        self._coder.verify_upload(sender_id, skipped_ids, pad_tags, upload)
        self._combine_rows(np.add, row_indexes, upload)

    def remove_upload(self, sender_id: int, skipped_ids: Collection[int], payload: bytes) -> None:
        row_indexes = self._scheme.get_upload_rows(sender_id, skipped_ids)
        self._combine_rows(np.subtract, row_indexes, self._coder.decode_rows(payload, len(row_indexes)))

    def merge_partial_sum(self, encoded_sum: bytes) -> None:
        row_count = self._scheme.masked_row_count
        self._combine_rows(np.add, range(row_count), self._coder.decode_rows(encoded_sum, row_count))

    def get_symbols(self) -> Segmented:
        """Return the totals themselves, reduced. The next term changes them."""
        for index in range(len(self._totals)):
            self._reduce_total(index)
        return self._totals

    def encode(self) -> bytes:
        return self._coder.encode_rows(self.get_symbols())

    def _reduce_total(self, index: int) -> None:
        self._scheme.segments[index].field.reduce_in_place(self._totals[index])
        self._term_counts[index] = 1

    def _combine_rows(self, operation: np.ufunc, row_indexes: Sequence[int], matrices: Segmented) -> None:
        """Apply `operation` in place, to one run of consecutive `row_indexes` at a time."""
        count = len(row_indexes)
        stops = [stop for stop in range(1, count + 1) if stop == count or row_indexes[stop] > row_indexes[stop - 1] + 1]
        for index, (total, rows) in enumerate(zip(self._totals, matrices, strict=True)):
            field = self._scheme.segments[index].field
            if (self._term_counts[index] + 1) * field.prime > 2 ** (8 * total.itemsize - 1):
                self._reduce_total(index)
            self._term_counts[index] += 1
            if rows.itemsize == total.itemsize:
                rows = rows.view(total.dtype)  # NumPy would add unsigned to signed integers in a wider type.
            for start, stop in zip([0, *stops], stops, strict=False):
                target = total[row_indexes[start] : row_indexes[stop - 1] + 1]
                operation(target, rows[start:stop], out=target)
