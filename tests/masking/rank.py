"""Measures, by matrix rank, what a coalition learns from the messages that it has obtained.

Every message is linear in the updates and the pads. The product's own `mask_update` and `compute_response` are probed
as black boxes with unit vectors, which gives each message as rows of a matrix. The pads are uniform and independent,
so the coalition learns exactly those combinations of rows from which all unknown pads cancel.

    view = View()
    uploads = [view.add_upload(scheme, sender_id) for sender_id in range(9)]
    for holder_id in scheme.holder_ids:
        view.add_response(holder_id, uploads[:7])
    assert view.count_leaked_symbols(colluder_ids=[0, 1], allowed_sums=[uploads[:7]]) == 0

Probing costs one call per input symbol, so keep `vector_length` near the stripe count. Uploads under different plans
can share a View if their schemes share a field.
"""

from dataclasses import dataclass

import numpy as np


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


def probe_linear_map(function, input_length, field):
    """Return the matrix of `function`, after checking on a random input that it is linear."""
    matrix = np.stack([function(unit) for unit in np.eye(input_length, dtype=field.dtype)], axis=1).astype(np.int64)
    sample = np.random.default_rng(input_length).integers(0, field.prime, input_length)
    assert np.array_equal(function(sample.astype(field.dtype)), matrix @ sample % field.prime), "the map is not linear"
    return matrix


@dataclass(eq=False)
class Upload:
    """One call of `mask_update`. The variables are column indexes of the View's matrix."""

    scheme: object
    sender_id: int
    skipped_ids: tuple
    update_variables: np.ndarray
    pad_variables: dict  # recipient ID -> variables
    input_variables: np.ndarray
    retained_shape: tuple
    retained_matrix: np.ndarray


class View:
    """The messages that the coordinators have obtained."""

    def __init__(self):
        self._knowers = []  # For each variable, the hospitals that know it.
        self._is_pad = []
        self._messages = []  # (variables, matrix with one column per variable)
        self._primes = set()

    def add_upload(self, scheme, sender_id, skipped_ids=(), *, update_of=None, pads_of=None):
        """Mask a new update with new pads. `update_of` and `pads_of` reuse those of an earlier Upload instead."""
        self._primes.add(scheme.field.prime)
        length = scheme.vector_length
        update_variables = update_of.update_variables if update_of else self._allocate(length, {sender_id}, False)
        pad_variables = {
            peer_id: pads_of.pad_variables[peer_id]
            if pads_of
            else self._allocate(scheme.pad_length, {sender_id, peer_id}, True)
            for peer_id in scheme.get_recipient_ids(sender_id, skipped_ids)
        }
        variables = np.concatenate([update_variables, *pad_variables.values()])

        def mask(inputs):
            pads = inputs[length:].reshape(-1, scheme.pad_length)
            return scheme.mask_update(sender_id, inputs[:length], pads, skipped_ids)

        upload, retained = mask(np.zeros(len(variables), scheme.field.dtype))
        matrix = probe_linear_map(lambda inputs: np.concatenate(mask(inputs), axis=None), len(variables), scheme.field)
        self._messages.append((variables, matrix[: len(upload)]))
        return Upload(
            scheme,
            sender_id,
            tuple(skipped_ids),
            update_variables,
            pad_variables,
            variables,
            retained.shape,
            matrix[len(upload) :],
        )

    def add_response(self, holder_id, listed_uploads, *, omitted_ids=()):
        """Add the holder's response to a list. `omitted_ids` leaves out pads, which no correct holder does."""
        scheme = listed_uploads[0].scheme
        uploads = {upload.sender_id: upload for upload in listed_uploads}
        skips = {sender_id: upload.skipped_ids for sender_id, upload in uploads.items()}
        sender_ids = [
            sender_id for sender_id in scheme.get_sender_ids(holder_id, skips) if sender_id not in omitted_ids
        ]
        variables = [uploads[sender_id].pad_variables[holder_id] for sender_id in sender_ids]
        pad_size = len(sender_ids) * scheme.pad_length
        own = uploads.get(holder_id)

        def respond(inputs):
            retained = inputs[pad_size:].reshape(own.retained_shape) if own else None
            pads = inputs[:pad_size].reshape(-1, scheme.pad_length)
            return scheme.compute_response(holder_id, list(uploads), pads, retained)

        if own:
            matrix = probe_linear_map(respond, pad_size + len(own.retained_matrix), scheme.field)
            matrix = np.hstack([matrix[:, :pad_size], matrix[:, pad_size:] @ own.retained_matrix])
            self._messages.append((np.concatenate([*variables, own.input_variables]), matrix))
        elif sender_ids:
            self._messages.append((np.concatenate(variables), probe_linear_map(respond, pad_size, scheme.field)))

    def count_visible_symbols(self, colluder_ids):
        """Return the dimension of all that the coordinators and `colluder_ids` learn about the honest updates."""
        return self.count_leaked_symbols(colluder_ids, allowed_sums=())

    def count_leaked_symbols(self, colluder_ids, allowed_sums):
        """Return the dimension of what they learn beyond the sum over each list of Uploads in `allowed_sums`."""
        [prime] = self._primes
        is_unknown = np.array([knowers.isdisjoint(colluder_ids) for knowers in self._knowers])
        pad_columns = np.flatnonzero(is_unknown & self._is_pad)
        update_columns = np.flatnonzero(is_unknown & ~np.array(self._is_pad))
        matrix = self._build_matrix(self._messages)[:, np.concatenate([pad_columns, update_columns])]
        _, visible = eliminate_columns(matrix, len(pad_columns), prime)
        sums = [
            (
                np.concatenate([upload.update_variables for upload in uploads]),
                np.tile(np.eye(uploads[0].scheme.vector_length, dtype=np.int64), len(uploads)),
            )
            for uploads in allowed_sums
        ]
        allowed = self._build_matrix(sums)[:, update_columns]
        return compute_rank(np.vstack([allowed, visible]), prime) - compute_rank(allowed, prime)

    def _allocate(self, count, knowers, is_pad):
        self._knowers += [knowers] * count
        self._is_pad += [is_pad] * count
        return np.arange(len(self._knowers) - count, len(self._knowers))

    def _build_matrix(self, messages):
        matrix = np.zeros((sum(len(rows) for _, rows in messages), len(self._knowers)), np.int64)
        start = 0
        for variables, rows in messages:
            np.add.at(matrix[start : start + len(rows)], (slice(None), variables), rows)
            start += len(rows)
        return matrix
