"""Measures, by matrix rank, what a coalition learns from the messages that it has obtained.

Every message is linear in the updates and the pads. The product's own stripes, tags, masks and responses are probed
as black boxes with unit vectors, which gives each message as rows of a matrix. The pads are uniform and independent,
so the coalition learns exactly those combinations of rows from which all unknown pads cancel.

    view = View()
    uploads = [view.add_upload(scheme, sender_id) for sender_id in range(9)]
    for holder_id in scheme.holder_ids:
        view.add_response(holder_id, uploads[:7])
    assert view.count_leaked_symbols(colluder_ids=[0, 1], allowed_sums=[uploads[:7]]) == 0

Probing costs one call per input symbol, so keep the length near the stripe count. Uploads under different plans
can share a View if their schemes share a field.
"""

from dataclasses import dataclass

import numpy as np

from padsum.masking.checksum import ChecksumContext
from padsum.masking.coder import RoundCoder


def eliminate_columns(matrix, column_count, prime):
    """Run Gaussian elimination on the first `column_count` columns. Return the pivot count and the other rows."""
    matrix = matrix % prime
    is_free = np.ones(len(matrix), bool)
    for column in range(column_count):
        rows = np.flatnonzero(is_free & (matrix[:, column] != 0))
        if rows.size:
            pivot, others = rows[0], rows[1:, None]
            is_free[pivot] = False
            support = np.flatnonzero(matrix[pivot])
            normalized = matrix[pivot, support] * pow(int(matrix[pivot, column]), -1, prime) % prime
            matrix[others, support] = (matrix[others, support] - matrix[others, column] * normalized) % prime
    return int((~is_free).sum()), matrix[is_free, column_count:]


def compute_rank(matrix, prime):
    return eliminate_columns(matrix, matrix.shape[1], prime)[0]


def is_spanning(zero_sets, skip_limit, prime=65521):
    """The definition: the polynomials of degree below `skip_limit` with each member's zeros span all of that degree."""
    rows = [np.zeros(skip_limit, np.int64)]
    for zeros in zero_sets:
        coefficients = np.ones(1, np.int64)
        for zero in zeros:
            coefficients = np.convolve(coefficients, [-zero, 1]) % prime
        slack = skip_limit - len(zeros)
        rows += [np.pad(coefficients, (shift, slack - 1 - shift)) for shift in range(slack)]
    return bool(zero_sets) and compute_rank(np.array(rows), prime) == skip_limit


def create_coder(scheme, plan_hash=b"plan"):
    return RoundCoder(scheme, ChecksumContext(plan_hash, round_id=1, bound=127))


def probe_linear_map(function, input_length, field):
    """Return the matrix of `function`, after checking on a random input that it is linear."""
    matrix = np.stack([function(unit) for unit in np.eye(input_length, dtype=field.dtype)], axis=1).astype(np.int64)
    sample = np.random.default_rng(input_length).integers(0, field.prime, input_length)
    assert np.array_equal(function(sample.astype(field.dtype)), matrix @ sample % field.prime), "the map is not linear"
    return matrix


@dataclass(eq=False)
class Upload:
    """One call of `mask_stripes`. The variables are column indexes of the View's matrix."""

    scheme: object
    sender_id: int
    skipped_ids: tuple
    update_variables: np.ndarray
    pad_variables: dict  # recipient ID -> variables
    input_variables: np.ndarray
    retained_shape: tuple
    retained_matrix: np.ndarray


class View:
    """The messages that the coordinators have obtained, in one segment. Without tags, probing is much faster."""

    def __init__(self, has_tags=True, segment_index=0):
        self._has_tags, self._segment_index = has_tags, segment_index
        self._owner_ids_by_variable = []
        self._is_pad = []
        self._messages = []  # (variables, matrix with one column per variable)
        self._primes = set()

    def add_upload(self, scheme, sender_id, skipped_ids=(), *, update_of=None, pads_of=None, tag_coders=None):
        """Mask a new update with new pads. `update_of` and `pads_of` reuse those of an earlier Upload instead.

        `tag_coders` has a coder for the tag of each pad, in place of the plan's.
        """
        index, coder = self._segment_index, create_coder(scheme)
        field, length, row_length = self._get_shape(scheme)
        self._primes.add(field.prime)
        update_variables = update_of.update_variables if update_of else self._allocate(length, {sender_id}, False)
        pad_variables = {
            peer_id: pads_of.pad_variables[peer_id]
            if pads_of
            else self._allocate(row_length, {sender_id, peer_id}, True)
            for peer_id in scheme.get_recipient_ids(sender_id, skipped_ids)
        }
        variables = np.concatenate([update_variables, *pad_variables.values()])

        def mask(inputs):
            pads = inputs[length:].reshape(-1, row_length)
            if not self._has_tags:
                stripes = np.zeros((scheme.stripe_count, row_length), field.dtype)
                stripes.flat[:length] = inputs[:length]
                return scheme.mask_stripes(field, sender_id, stripes, pads, skipped_ids)
            tags = coder.compute_segment_tags(index, pads)
            for row, tag_coder in enumerate(tag_coders or ()):
                tags[row] = tag_coder.compute_segment_tags(index, pads)[row]
            stripes = coder.split_stripes(index, inputs[:length])
            return tags, *scheme.mask_stripes(field, sender_id, stripes, pads, skipped_ids)

        retained = mask(np.zeros(len(variables), field.dtype))[-1]
        matrix = probe_linear_map(lambda inputs: np.concatenate(mask(inputs), axis=None), len(variables), field)
        public_count = len(matrix) - retained.size
        self._messages.append((variables, matrix[:public_count]))
        return Upload(
            scheme,
            sender_id,
            tuple(skipped_ids),
            update_variables,
            pad_variables,
            variables,
            retained.shape,
            matrix[public_count:],
        )

    def add_response(self, holder_id, listed_uploads, *, omitted_ids=()):
        """Add the holder's response to a list. `omitted_ids` leaves out pads, which no correct holder does."""
        scheme = listed_uploads[0].scheme
        field, _, row_length = self._get_shape(scheme)
        uploads = {upload.sender_id: upload for upload in listed_uploads}
        skips = {sender_id: upload.skipped_ids for sender_id, upload in uploads.items()}
        sender_ids = [
            sender_id for sender_id in scheme.get_sender_ids(holder_id, skips) if sender_id not in omitted_ids
        ]
        variables = [uploads[sender_id].pad_variables[holder_id] for sender_id in sender_ids]
        pad_size = len(sender_ids) * row_length
        own = uploads.get(holder_id)

        def respond(inputs):
            retained = inputs[pad_size:].reshape(own.retained_shape) if own else None
            pads = inputs[:pad_size].reshape(-1, row_length)
            return scheme.compute_response(field, holder_id, list(uploads), pads.sum(axis=0, dtype=np.int64), retained)

        if own:
            matrix = probe_linear_map(respond, pad_size + len(own.retained_matrix), field)
            matrix = np.hstack([matrix[:, :pad_size], matrix[:, pad_size:] @ own.retained_matrix])
            self._messages.append((np.concatenate([*variables, own.input_variables]), matrix))
        elif sender_ids:
            self._messages.append((np.concatenate(variables), probe_linear_map(respond, pad_size, field)))

    def count_visible_symbols(self, colluder_ids):
        """Return the dimension of all that the coordinators and `colluder_ids` learn about the honest updates."""
        return self.count_leaked_symbols(colluder_ids, allowed_sums=())

    def count_leaked_symbols(self, colluder_ids, allowed_sums):
        """Return the dimension of what they learn beyond the sum over each list of Uploads in `allowed_sums`."""
        [prime] = self._primes
        is_unknown = np.array([owner_ids.isdisjoint(colluder_ids) for owner_ids in self._owner_ids_by_variable])
        pad_columns = np.flatnonzero(is_unknown & self._is_pad)
        update_columns = np.flatnonzero(is_unknown & ~np.array(self._is_pad))
        matrix = self._build_matrix(self._messages)[:, np.concatenate([pad_columns, update_columns])]
        _, visible = eliminate_columns(matrix, len(pad_columns), prime)
        sums = [
            (
                np.concatenate([upload.update_variables for upload in uploads]),
                np.tile(np.eye(len(uploads[0].update_variables), dtype=np.int64), len(uploads)),
            )
            for uploads in allowed_sums
        ]
        allowed = self._build_matrix(sums)[:, update_columns]
        return compute_rank(np.vstack([allowed, visible]), prime) - compute_rank(allowed, prime)

    def _get_shape(self, scheme):
        segment = scheme.segments[self._segment_index]
        return segment.field, segment.value_count, segment.row_length if self._has_tags else segment.stripe_length

    def _allocate(self, count, owner_ids, is_pad):
        self._owner_ids_by_variable += [owner_ids] * count
        self._is_pad += [is_pad] * count
        return np.arange(len(self._owner_ids_by_variable) - count, len(self._owner_ids_by_variable))

    def _build_matrix(self, messages):
        matrix = np.zeros((sum(len(rows) for _, rows in messages), len(self._owner_ids_by_variable)), np.int64)
        start = 0
        for variables, rows in messages:
            np.add.at(matrix[start : start + len(rows)], (slice(None), variables), rows)
            start += len(rows)
        return matrix
