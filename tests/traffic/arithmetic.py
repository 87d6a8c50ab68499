"""The striped scheme as docs/protocol.md states it, in plain integer arithmetic.

padsum supplies the encodings: of key bytes as symbols, of an update as stripes with their checksums and tags, and of
symbols as a payload. The polynomials, the masks and the ranks are computed here.
"""

import math
from functools import lru_cache

import numpy as np

from padsum.masking.coder import RoundCoder
from padsum.masking.layout import build_scheme, get_pad_bytes
from padsum.masking.pad import Pad, consume_pads
from padsum.masking.segments import get_pad_format
from tests.support.keys import is_withheld


def reduce_matrix(matrix, prime):
    """Return the reduced row echelon form modulo `prime`, and the rank."""
    matrix, rank = np.array(matrix, np.int64) % prime, 0
    for column in range(matrix.shape[1]):
        if len(pivots := rank + np.flatnonzero(matrix[rank:, column])):
            matrix[[rank, pivots[0]]] = matrix[[pivots[0], rank]]
            pivot_row = matrix[rank] * pow(int(matrix[rank, column]), -1, prime) % prime
            matrix = (matrix - np.outer(matrix[:, column], pivot_row)) % prime
            matrix[rank] = pivot_row
            rank += 1
    return matrix, rank


@lru_cache(maxsize=1024)
def build_powers(prime, point_count, term_count):
    return np.array([[pow(point, power, prime) for power in range(term_count)] for point in range(point_count)])


@lru_cache(maxsize=65536)
def build_evaluator(prime, point_count, term_count, anchors):
    """Return the matrix from a polynomial's values at `anchors` and its other, highest coefficients to all values."""
    powers = build_powers(prime, point_count, term_count)
    known = np.vstack([powers[list(anchors)], np.eye(term_count, dtype=np.int64)[len(anchors) :]])
    inverse = reduce_matrix(np.hstack([known, np.eye(term_count, dtype=np.int64)]), prime)[0][:, term_count:]
    return (powers @ inverse % prime).astype(np.float64)


class RoundArithmetic:
    """A row is a list with one array of symbols for each segment."""

    def __init__(self, plan):
        self._layout = layout = plan.layout
        self._scheme = build_scheme(layout, plan.task, plan.policy)
        self._coder = RoundCoder(self._scheme, plan.checksum_context)
        self._primes = [segment.field.prime for segment in self._scheme.segments]
        self._term_count = len(layout.holder_ids) - layout.spare_count
        self._anchor_count = plan.policy.collusion_threshold + layout.skip_limit
        self.pad_bits = sum(item.row_length * math.log2(item.field.prime) for item in self._scheme.segments)

    def list_recipients(self, manifest):
        return [key for key in self._layout.holder_ids if key != manifest.sender_id and key not in manifest.skipped_ids]

    def compute_upload(self, manifest, update, materials):
        """Return the payload, and by segment what each holder's response gains if the sender is listed."""
        holder_ids, size_bytes = self._layout.holder_ids, get_pad_bytes(self._scheme)
        points = [holder_ids.index(key) for key in self.list_recipients(manifest)]
        skipped_points = [holder_ids.index(key) for key in manifest.skipped_ids]
        implicit_count = self._anchor_count - len(skipped_points)
        withheld_points = [point for point, item in zip(points, manifest.key_ids, strict=True) if is_withheld(item)]
        anchors = (*skipped_points, *[point for point in points if point not in withheld_points][:implicit_count])
        pads = [Pad(b"", bytearray(material[:size_bytes]), math.inf) for material in materials]
        symbols = consume_pads(pads, get_pad_format(self._scheme.segments), 0.0, are_copies=True)
        uploads, terms = [], []
        for segment, pad_rows, stripes in zip(
            self._scheme.segments, symbols, self._coder.build_stripes(manifest.sender_id, update), strict=True
        ):
            prime, term = segment.field.prime, np.zeros((len(holder_ids), segment.row_length), np.int64)
            term[points] -= pad_rows
            evaluator = build_evaluator(prime, len(holder_ids), self._term_count, anchors)
            shares = (evaluator @ np.vstack([term[list(anchors)], stripes])).astype(np.int64)
            term[withheld_points] = shares[withheld_points]
            uploads.append(((shares - term)[points[implicit_count:]] % prime).astype(segment.field.dtype))
            if manifest.sender_id in holder_ids:
                term[holder_ids.index(manifest.sender_id)] = shares[holder_ids.index(manifest.sender_id)]
            terms.append(term)
        return self._coder.encode_rows(uploads), terms

    def compute_responses(self, listed_terms):
        """Return the payload of each holder."""
        totals = [
            (sum(terms) % segment.field.prime).astype(segment.field.dtype)
            for segment, terms in zip(self._scheme.segments, zip(*listed_terms, strict=True), strict=True)
        ]
        return {
            holder_id: self._coder.encode_rows([total[point : point + 1] for total in totals])
            for point, holder_id in enumerate(self._layout.holder_ids)
        }

    def is_spanning_group(self, skip_lists):
        """Return whether the polynomials that are zero on one of `skip_lists` span all of degree below S."""
        if not (limit := self._layout.skip_limit) or not all(skip_lists):
            return bool(skip_lists)
        for prime in self._primes:
            rows = [np.zeros(limit, np.int64)]
            for skipped_ids in skip_lists:
                product = np.ones(1, np.int64)
                for holder_id in skipped_ids:
                    product = np.convolve(product, [-self._layout.holder_ids.index(holder_id), 1]) % prime
                shift_count = limit - len(skipped_ids)
                rows += [np.pad(product, (shift, shift_count - 1 - shift)) for shift in range(shift_count)]
            if reduce_matrix(rows, prime)[1] < limit:
                return False
        return True
