"""The interface of a masking scheme. Every method is a pure function, and every message is linear in its inputs."""

from collections.abc import Collection, Mapping
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.errors import SchemeError
from padsum.masking.field import Field, Symbols

# Hospital ID -> IDs of the peers whose links that hospital did not use.
Skips: TypeAlias = Mapping[int, Collection[int]]
# Flat, unreduced sum of uploads.
MaskedSum: TypeAlias = NDArray[np.signedinteger[Any]]

MAX_PARTICIPANT_COUNT = 4096


class Scheme(Protocol):
    """One round's masking. Vectors, uploads and responses are flat arrays of symbols."""

    field: Field
    vector_length: int
    collusion_threshold: int
    holder_ids: tuple[int, ...]
    pad_length: int
    response_length: int
    masked_sum_length: int

    def get_recipient_ids(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        """Return the peers for which the sender draws a pad. Raise SchemeError if the skips are not allowed."""

    def get_sender_ids(self, holder_id: int, skips_by_participant: Skips) -> tuple[int, ...]:
        """Return the participants that drew a pad for the holder. A response needs the pads of all of them."""

    def get_upload_length(self, sender_id: int, skipped_ids: Collection[int]) -> int:
        """Return the number of symbols in the sender's upload."""

    def mask_update(
        self, sender_id: int, vector: Symbols, pads: Symbols, skipped_ids: Collection[int]
    ) -> tuple[Symbols, Symbols]:
        """Return (upload, retained). `pads` has one row per recipient, in the order of `get_recipient_ids`.

        `retained` is secret. The sender keeps it for `compute_response` and zeroes it when the round ends.
        """

    def create_masked_sum(self) -> MaskedSum:
        """Return a zero accumulator for up to MAX_PARTICIPANT_COUNT uploads."""

    def add_upload(
        self, masked_sum: MaskedSum, sender_id: int, upload: Symbols, skipped_ids: Collection[int], sign: int = 1
    ) -> None:
        """Add an upload to `masked_sum` in place, or remove it with `sign=-1`."""

    def reduce(self, masked_sum: MaskedSum) -> Symbols:
        """Return `masked_sum` as `masked_sum_length` symbols, for storing."""

    def check_participants(self, skips_by_participant: Skips) -> None:
        """Raise SchemeError unless unmasking this list reveals only its sum to `collusion_threshold` hospitals."""

    def compute_response(
        self, holder_id: int, participant_ids: Collection[int], received_pads: Symbols, retained: Symbols | None
    ) -> Symbols:
        """Return the holder's response to a list that has passed `check_participants`.

        `received_pads` has one row, in any order, for each ID of `get_sender_ids`. `retained` is required if the
        holder is listed, and ignored otherwise.
        """

    def can_unmask(self, participant_ids: Collection[int], responder_ids: Collection[int]) -> bool:
        """Return whether the responses of `responder_ids` determine the sum."""

    def unmask_sum(
        self, masked_sum: MaskedSum | Symbols, participant_ids: Collection[int], responses: Mapping[int, Symbols]
    ) -> Symbols:
        """Return the sum of the participants' vectors. `masked_sum` holds exactly their uploads, reduced or not."""

    def select_participants(
        self,
        skips_by_uploader: Skips,
        missing_by_holder: Mapping[int, Collection[int]],
        min_participants: int,
        margin: int = 0,
    ) -> tuple[int, ...] | None:
        """Return a large safe list, sorted, for which enough holders have every pad, or None. The search is greedy.

        `missing_by_holder` has one entry per acknowledging holder: the uploaders whose pads it lacks. Entries for
        uploaders that drew no pad for that holder are ignored. `margin` is the number of spare holders to keep
        where that costs at most one participant each.
        """


def check_layout(vector_length: int, collusion_threshold: int, holder_ids: tuple[int, ...]) -> None:
    """Validate the parameters that both schemes have."""
    if vector_length < 1:
        raise SchemeError(f"vector_length={vector_length} is below 1")
    if collusion_threshold < 1:
        raise SchemeError(f"collusion_threshold={collusion_threshold} is below 1")
    if len(holder_ids) > MAX_PARTICIPANT_COUNT:
        raise SchemeError(f"holder_count={len(holder_ids)} exceeds {MAX_PARTICIPANT_COUNT}")
    if len(set(holder_ids)) != len(holder_ids):
        raise SchemeError(f"holder_ids={holder_ids} contains a duplicate")


def check_shape(name: str, array: NDArray[Any], expected_shape: tuple[int, ...]) -> None:
    """Raise unless `array` is an integer array of `expected_shape`; broadcasting would reuse a pad."""
    if array.shape != expected_shape or array.dtype.kind not in "iu":
        raise SchemeError(f"{name} has shape={array.shape} and dtype={array.dtype}, expected {expected_shape} integers")


def sum_rows(rows: Symbols, row_length: int) -> NDArray[np.int64]:
    """Return the unreduced sum of a matrix of pads, which may have no row."""
    check_shape("pads", rows, (len(rows), row_length))
    total: NDArray[np.int64] = rows.sum(axis=0, dtype=np.int64)
    return total
