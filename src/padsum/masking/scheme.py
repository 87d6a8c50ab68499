"""The interface of a masking scheme. Every method is a pure function, and every message is linear in its inputs."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from padsum.masking.errors import SchemeError
from padsum.masking.field import Field, Symbols
from padsum.masking.segments import Segment, VectorFormat

# Hospital ID -> IDs of the peers whose links that hospital did not use.
Skips: TypeAlias = Mapping[int, Collection[int]]
# Disjoint sets of participants that prove a list safe. The graph scheme needs none.
Groups: TypeAlias = tuple[tuple[int, ...], ...]

MAX_PARTICIPANT_COUNT = 4096


class Scheme(Protocol):
    """One round's masking. The arithmetic acts on each column separately, in the field of either segment."""

    vector_format: VectorFormat
    segments: tuple[Segment, ...]
    collusion_threshold: int
    holder_ids: tuple[int, ...]
    stripe_count: int
    masked_row_count: int

    def __hash__(self) -> int:
        """A scheme never changes, so caches may use it as a key."""

    def get_recipient_ids(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        """Return the peers for which the sender draws a pad. Raise SchemeError if the skips are not allowed.

        They are in the order of `holder_ids`.
        """

    def build_pad_matrix(self, skips_by_sender: Skips) -> NDArray[np.bool_]:
        """Return by sender and holder index whether a pad is drawn. The skips must be allowed."""

    def get_sender_ids(self, holder_id: int, skips_by_participant: Skips) -> tuple[int, ...]:
        """Return the participants that drew a pad for the holder. A response needs the pads of all of them."""

    def get_upload_rows(self, sender_id: int, skipped_ids: Collection[int]) -> tuple[int, ...]:
        """Return, in increasing order, the rows of the masked sum to which the rows of the sender's upload add."""

    def replace_withheld_pads(
        self,
        field: Field,
        sender_id: int,
        stripes: Symbols,
        pads: Symbols,
        skipped_ids: Collection[int],
        withheld_rows: Sequence[int],
    ) -> None:
        """Overwrite `withheld_rows` of `pads`, which no recipient has, so that the others alone hide the stripes."""

    def mask_stripes(
        self, field: Field, sender_id: int, stripes: Symbols, pads: Symbols, skipped_ids: Collection[int]
    ) -> tuple[Symbols, Symbols]:
        """Return the matrices (upload, retained). `pads` has one row for each ID of `get_recipient_ids`, in order.

        `retained` is secret. The sender keeps it for `compute_response` and zeroes it when the round ends.
        """

    def check_participants(self, skips_by_participant: Skips, groups: Groups) -> None:
        """Raise SchemeError unless unmasking this list reveals only its sum. `groups` is untrusted."""

    def compute_response(
        self,
        field: Field,
        holder_id: int,
        participant_ids: Collection[int],
        pad_sum: NDArray[np.int64],
        retained: Symbols | None,
    ) -> Symbols:
        """Return the holder's response, one row, to a list that has passed `check_participants`.

        `pad_sum` adds the pads of `get_sender_ids`. `retained` is required if the holder is listed, and else ignored.
        """

    def are_upload_tags_valid(
        self, field: Field, sender_id: int, skipped_ids: Collection[int], pad_tags: Symbols, upload_tags: Symbols
    ) -> bool:
        """Return whether `mask_stripes` makes `upload_tags` from stripes of zeros and the pads `pad_tags`."""

    def compute_response_tags(self, field: Field, skips_by_participant: Skips, pad_tags: Symbols) -> Symbols:
        """Return every holder's response if all stripes are zero. `pad_tags` stacks the participants' pads."""

    def can_unmask(self, participant_ids: Collection[int], responder_ids: Collection[int]) -> bool:
        """Return whether the responses of `responder_ids` determine the sum."""

    def unmask_stripes(
        self, field: Field, masked_sum: Symbols, participant_ids: Collection[int], responses: Mapping[int, Symbols]
    ) -> Symbols:
        """Return the sum of the participants' stripes. `masked_sum` holds exactly their uploads."""

    def select_participants(
        self,
        skips_by_uploader: Skips,
        missing_by_holder: Mapping[int, Collection[int]],
        min_participants: int,
        margin: int = 0,
    ) -> tuple[tuple[int, ...], Groups] | None:
        """Return a large safe list, sorted, for which enough holders have every pad, and its groups; or None.

        `missing_by_holder` has one entry per acknowledging holder: the uploaders whose pads it lacks. Entries for
        uploaders that drew no pad for that holder are ignored. `margin` is the number of spare holders to keep
        where that costs at most one participant each.
        """


def check_layout(collusion_threshold: int, holder_ids: tuple[int, ...]) -> None:
    """Validate the parameters that both schemes have."""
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
